//! One node, as a client sees it: a connection, the keys proved on it, and whether it has been answering.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::{Approach, Call, Frame, Request, Response, Submission};
use ogv_core::{PublicKey, Purpose, Result, SecretKey, codec};
use ogv_net::{Link, Rpc};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::liveness::Liveness;
use crate::reply;

const BULK_FILES: usize = 16;
const BULK_BYTES: usize = 256 << 10;

pub(crate) struct Peer {
    pub(crate) link: Link,
    slots: Mutex<Option<Slots>>,
    /// Where several keys share the connection, megabytes travel on a second, so that no small call waits behind them.
    bulk: (Link, Mutex<Option<Slots>>),
    /// Kept apart from writes, because a node with a stalled disk or group still answers reads.
    pub(crate) reads: Liveness,
    pub(crate) writes: Liveness,
    /// How long it last said that new work must wait, and when.
    toll: Mutex<Option<(Duration, Instant)>>,
}

/// The keys that one connection has proved.
struct Slots {
    rpc: Rpc,
    by_key: FxHashMap<PublicKey, Arc<OnceCell<u32>>>,
}

impl Peer {
    pub(crate) fn new(link: Link) -> Arc<Self> {
        let (slots, reads, writes, toll) = Default::default();
        Arc::new(Self { bulk: (link.twin(), Mutex::default()), link, slots, reads, writes, toll })
    }

    /// Unless it is older than `age`.
    pub(crate) fn toll(&self, age: Duration) -> Option<Duration> {
        self.toll.lock().filter(|(_, heard)| heard.elapsed() < age).map(|(toll, _)| toll)
    }

    pub(crate) fn note_toll(&self, toll: Duration) {
        *self.toll.lock() = Some((toll, Instant::now()));
    }

    pub(crate) async fn call(
        &self,
        key: &SecretKey,
        approach: Approach,
        request: &Request,
        spacing: Duration,
    ) -> Result<Response> {
        let is_shared = || self.slots.lock().as_ref().is_some_and(|slots| slots.by_key.len() > 1);
        let (link, slots) = match is_bulky(&request.call) && is_shared() {
            true => (&self.bulk.0, &self.bulk.1),
            false => (&self.link, &self.slots),
        };
        let rpc = link.rpc().await?;
        let slot = *slot_of(slots, &rpc, key.public()).get_or_try_init(|| prove(&rpc, key)).await?;
        codec::decode(&rpc.call_spaced(request_frame(slot, approach, request), spacing).await?)?
    }
}

pub(crate) fn bytes_of(ops: &[Submission]) -> usize {
    ops.iter().map(|submission| submission.op.len()).sum()
}

fn is_bulky(call: &Call) -> bool {
    match call {
        Call::Contents { files } => files.len() >= BULK_FILES,
        Call::Submit(ops) => bytes_of(ops) >= BULK_BYTES,
        _ => false,
    }
}

fn slot_of(slots: &Mutex<Option<Slots>>, rpc: &Rpc, key: PublicKey) -> Arc<OnceCell<u32>> {
    let mut slots = slots.lock();
    slots.take_if(|slots| !slots.rpc.same_connection(rpc));
    let slots = slots.get_or_insert_with(|| Slots { rpc: rpc.clone(), by_key: FxHashMap::default() });
    slots.by_key.entry(key).or_default().clone()
}

async fn prove(rpc: &Rpc, key: &SecretKey) -> Result<u32> {
    let hello = Frame::Hello { key: key.public(), signature: key.sign(Purpose::Connection, rpc.binding()) };
    let answer: Result<Response> = codec::decode(&rpc.call(codec::encode(&hello).into()).await?)?;
    Ok(reply!(answer?.reply, Slot))
}

/// The encoding of `Frame::Request`, without a copy of the request.
fn request_frame(slot: u32, approach: Approach, request: &Request) -> Bytes {
    const VARIANT: u32 = 1;
    codec::encode(&(VARIANT, slot, approach, request)).into()
}

#[test]
fn a_borrowed_request_is_encoded_as_its_frame() {
    let request = Request { token: Default::default(), exact: true, call: Call::Cut };
    let approach = Approach { waited_ms: 1000, has_choice: true };
    assert_eq!(
        request_frame(300, approach, &request),
        codec::encode(&Frame::Request { slot: 300, approach, request })
    );
}
