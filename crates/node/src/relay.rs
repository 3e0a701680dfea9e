//! A leader's side of its followers' feed: the slices that its view took last, in the order of applying.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ogv_core::{Cut, Position, Result, ShardSet, codec};
use ogv_view::Slice;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::Node;

/// A leader with nothing to send says so after this long, so that silence means trouble.
pub const RELAY_WAIT: Duration = Duration::from_millis(200);
/// A leader stops vouching for a group that it has not heard from, or for all if it cannot keep up.
const LATE: Duration = Duration::from_secs(1);
const ANSWER_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub struct Relayed {
    /// Each an encoded `Vec<Slice>`. `None` if the leader has forgotten what comes next.
    pub batches: Option<Vec<Bytes>>,
    /// What the leader has, and the follower will still lack.
    pub ahead: Cut,
    pub is_ready: bool,
    /// The groups that the leader is not current with.
    pub late: Vec<usize>,
    pub layout_version: u64,
}

#[derive(Default)]
pub struct Relay {
    /// Only a view that has followers keeps one.
    ring: Mutex<Option<Ring>>,
    grown: Notify,
    /// When each group's feed last answered.
    heard: Mutex<BTreeMap<usize, Instant>>,
    /// Since when there has always been more to apply.
    busy_since: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Ring {
    /// The cut before the oldest batch.
    base: Cut,
    /// Each is encoded once for all followers, and has the cut that it leads to.
    batches: VecDeque<(Cut, Bytes)>,
    bytes: usize,
}

fn weight((end, batch): &(Cut, Bytes)) -> usize {
    64 + size_of::<Position>() * end.iter().len() + batch.len()
}

impl Ring {
    fn end(&self) -> &Cut {
        self.batches.back().map_or(&self.base, |(end, _)| end)
    }

    fn push(&mut self, slices: &[Slice], room: usize) {
        let mut end = self.end().clone();
        end.extend(slices.iter().map(|slice| slice.position));
        let batch = (end, Bytes::copy_from_slice(&codec::encode(&slices)));
        self.bytes += weight(&batch);
        self.batches.push_back(batch);
        while self.bytes > room
            && let Some(oldest) = self.batches.pop_front()
        {
            self.bytes -= weight(&oldest);
            self.base = oldest.0;
        }
    }

    /// The next batches for a view at `cut`, and what is left beyond them.
    fn after(&self, cut: &Cut) -> (Option<Vec<Bytes>>, Cut) {
        if !cut.covers(&self.base) {
            return (None, self.end().beyond(cut));
        }
        let (mut batches, mut bytes, mut reached) = (Vec::new(), 0, cut);
        for (end, batch) in self.batches.range(self.batches.partition_point(|(end, _)| cut.covers(end))..) {
            if bytes >= ANSWER_BYTES {
                break;
            }
            (bytes, reached) = (bytes + batch.len(), end);
            batches.push(batch.clone());
        }
        (Some(batches), self.end().beyond(reached))
    }
}

impl Relay {
    /// Notes what a view at `cut` applies next, which is nothing once it has caught up. With no `room`,
    /// nothing is kept.
    pub fn record(&self, cut: &Cut, slices: &[Slice], room: Option<usize>) {
        if slices.is_empty() {
            return *self.busy_since.lock() = None;
        }
        self.busy_since.lock().get_or_insert_with(Instant::now);
        let mut ring = self.ring.lock();
        let Some(room) = room else { return *ring = None };
        ring.get_or_insert_with(|| Ring { base: cut.clone(), ..Ring::default() }).push(slices, room);
        drop(ring);
        self.grown.notify_waiters();
    }

    pub fn hear_from(&self, group: usize) {
        self.heard.lock().insert(group, Instant::now());
    }

    fn late(&self, groups: usize) -> Vec<usize> {
        let is_swamped = self.busy_since.lock().is_some_and(|since| since.elapsed() > LATE);
        let heard = self.heard.lock();
        let is_silent = |group: &usize| heard.get(group).is_none_or(|at| at.elapsed() > LATE);
        (0..groups).filter(|group| is_swamped || is_silent(group)).collect()
    }
}

impl Node {
    /// Answers a follower whose view of `shards` is at `cut`.
    pub(crate) async fn relay(self: &Arc<Self>, shards: ShardSet, cut: Cut) -> Result<Relayed> {
        let leader = self.views.kept(shards)?;
        let next = || match &*leader.relay.ring.lock() {
            Some(ring) => ring.after(&cut),
            None => Ring { base: Cut::clone(&leader.view.cut()), ..Ring::default() }.after(&cut),
        };
        let grown = leader.relay.grown.notified();
        let (mut batches, mut ahead) = next();
        if batches.as_ref().is_some_and(Vec::is_empty) && timeout(RELAY_WAIT, grown).await.is_ok() {
            (batches, ahead) = next();
        }
        let topology = self.topology();
        let (late, layout_version) =
            (leader.relay.late(topology.layout().groups.len()), topology.layout().version);
        Ok(Relayed { batches, ahead, is_ready: leader.is_ready(), late, layout_version })
    }
}
