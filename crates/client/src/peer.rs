//! One node, as a client sees it: a connection, the keys proved on it, and whether it has been answering.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::{Frame, Request, Response};
use ogv_core::{PublicKey, Purpose, Result, SecretKey, codec};
use ogv_net::{Link, Rpc};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::reply;

/// How long a node is tried last. By then its link has noticed if it is frozen or cut off.
const SUSPICION: Duration = Duration::from_secs(2);

pub(crate) struct Peer {
    pub(crate) link: Link,
    slots: Mutex<Option<Slots>>,
    /// Kept apart from writes, because a node with a stalled disk or group still answers reads.
    pub(crate) reads: Liveness,
    pub(crate) writes: Liveness,
}

/// The keys that one connection has proved.
struct Slots {
    rpc: Rpc,
    by_key: FxHashMap<PublicKey, Arc<OnceCell<u32>>>,
}

#[derive(Default)]
pub(crate) struct Liveness {
    answers: AtomicU64,
    /// The count of answers when it fell under suspicion, and until when.
    suspected: Mutex<Option<(u64, Instant)>>,
}

impl Liveness {
    pub(crate) fn answers(&self) -> u64 {
        self.answers.load(Relaxed)
    }

    pub(crate) fn note_answer(&self) {
        self.answers.fetch_add(1, Relaxed);
    }

    pub(crate) fn suspect(&self) {
        *self.suspected.lock() = Some((self.answers(), Instant::now() + SUSPICION));
    }

    /// Any answer clears a node.
    pub(crate) fn is_suspect(&self) -> bool {
        self.suspected
            .lock()
            .is_some_and(|(answers, until)| answers == self.answers() && Instant::now() < until)
    }
}

impl Peer {
    pub(crate) fn new(link: Link) -> Arc<Self> {
        let (slots, reads, writes) = Default::default();
        Arc::new(Self { link, slots, reads, writes })
    }

    pub(crate) async fn call(&self, key: &SecretKey, request: &Request) -> Result<Response> {
        let rpc = self.link.rpc().await?;
        let slot = *self.slot(&rpc, key.public()).get_or_try_init(|| prove(&rpc, key)).await?;
        codec::decode(&rpc.call(request_frame(slot, request)).await?)?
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
fn request_frame(slot: u32, request: &Request) -> Bytes {
    const VARIANT: u32 = 1;
    codec::encode(&(VARIANT, slot, request)).into()
}

#[test]
fn a_borrowed_request_is_encoded_as_its_frame() {
    let request = Request { token: Default::default(), exact: true, call: ogv_core::api::Call::Cut };
    assert_eq!(request_frame(300, &request), codec::encode(&Frame::Request { slot: 300, request }));
}
