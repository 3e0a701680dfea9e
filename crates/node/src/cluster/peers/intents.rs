//! What nodes have said that they are about to seal.
//!
//! A sealed pack may be saved much later, when its node is back from a crash or a cut. A `Void` in it would
//! then take out of the tree what had landed meanwhile. So its node first tells those whom any other would ask.
//! So does one that refuses an expired key's operation for good, of which another may be sent a copy later.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ogv_core::OpId;
use ogv_core::periods::{CLAIM_STALLED, FRESH};
use parking_lot::Mutex;
use tokio::time::Instant;

/// So many claims are remembered, and so many refusals.
const REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub struct Intents {
    /// Operations whose grant has expired. To refuse one is to void it, and to take it is to publish it.
    expired: Mutex<Latest<OpId, Ending>>,
    /// The packer holds this from its look until it has sealed.
    pub bars: tokio::sync::Mutex<Bars>,
}

/// Operations that some node was about to refuse for good, each with when it last said so.
#[derive(Default)]
pub struct Bars(Latest<OpId, Option<Instant>>);

impl Bars {
    pub fn add(&mut self, refused: Vec<OpId>) {
        refused.into_iter().for_each(|op| *self.0.entry(op) = Some(Instant::now()));
    }

    pub fn has(&self, op: OpId) -> bool {
        self.0.values.contains_key(&op)
    }

    /// Whether a check of `op` that began then may have missed the reason for its refusal.
    pub fn stop(&self, op: OpId, checked: Instant) -> bool {
        self.0.values.get(&op).copied().flatten().is_some_and(|refused| checked < refused + FRESH)
    }
}

#[derive(Default)]
struct Ending {
    is_voided: bool,
    published: Option<Instant>,
}

/// A map that forgets its oldest keys.
struct Latest<K, V> {
    values: BTreeMap<K, V>,
    order: VecDeque<(K, Instant)>,
    /// It has every key that was added after this.
    whole_since: Instant,
}

impl<K, V> Default for Latest<K, V> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), order: VecDeque::new(), whole_since: Instant::now() }
    }
}

impl<K: Ord + Copy, V: Default> Latest<K, V> {
    fn entry(&mut self, key: K) -> &mut V {
        if !self.values.contains_key(&key) {
            self.order.push_back((key, Instant::now()));
        }
        for (oldest, added) in self.order.drain(..self.order.len().saturating_sub(REMEMBERED)) {
            self.values.remove(&oldest);
            self.whole_since = added;
        }
        self.values.entry(key).or_default()
    }
}

impl Latest<OpId, Ending> {
    fn publish(&mut self, op: OpId) -> bool {
        let ending = self.entry(op);
        if !ending.is_voided {
            ending.published = Some(Instant::now());
        }
        ending.is_voided
    }

    fn void(&mut self, mut voided: Vec<OpId>) -> Vec<OpId> {
        voided.retain(|&op| {
            let ending = self.entry(op);
            ending.is_voided = true;
            ending.published.is_some_and(|at| at.elapsed() < CLAIM_STALLED)
        });
        voided
    }
}

impl Intents {
    /// Says whether `op` may have been refused for good in the time for which its grant has been `expired`.
    pub fn note_taking(&self, op: OpId, expired: Duration) -> bool {
        let mut known = self.expired.lock();
        known.whole_since.elapsed() < expired || known.publish(op)
    }

    /// Gives those of them that some node may be taking.
    pub fn note_refusals(&self, refused: Vec<OpId>) -> Vec<OpId> {
        self.expired.lock().void(refused)
    }
}
