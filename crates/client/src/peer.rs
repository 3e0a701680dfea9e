//! One node, as a client sees it: a connection, the keys proved on it, and whether it has been answering.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::{Approach, Frame, Request, Response};
use ogv_core::{PublicKey, Purpose, Result, SecretKey, codec};
use ogv_net::{Link, Rpc};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::liveness::Liveness;
use crate::reply;

pub(crate) struct Peer {
    pub(crate) link: Link,
    slots: Mutex<Option<Slots>>,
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
        Arc::new(Self { link, slots, reads, writes, toll })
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
        let rpc = self.link.rpc().await?;
        let slot = *self.slot(&rpc, key.public()).get_or_try_init(|| prove(&rpc, key)).await?;
        codec::decode(&rpc.call_spaced(request_frame(slot, approach, request), spacing).await?)?
    }

    fn slot(&self, rpc: &Rpc, key: PublicKey) -> Arc<OnceCell<u32>> {
        let mut slots = self.slots.lock();
        slots.take_if(|slots| !slots.rpc.same_connection(rpc));
        let slots = slots.get_or_insert_with(|| Slots { rpc: rpc.clone(), by_key: FxHashMap::default() });
        slots.by_key.entry(key).or_default().clone()
    }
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
    let request = Request { token: Default::default(), exact: true, call: ogv_core::api::Call::Cut };
    let approach = Approach { waited_ms: 1000, has_choice: true };
    assert_eq!(
        request_frame(300, approach, &request),
        codec::encode(&Frame::Request { slot: 300, approach, request })
    );
}
