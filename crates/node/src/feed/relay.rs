//! A leader's side of its followers' feed: the slices that its view took last, in the order of applying.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ogv_core::{Cut, NodeId, Position, Result, ShardSet, codec};
use ogv_view::Slice;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::feed::Feeds;

/// A leader with nothing to send says so after this long.
const RELAY_WAIT: Duration = Duration::from_millis(500);
/// A leader stops vouching for a group that it has failed to reach for this long, or has waited far longer for.
/// That it or the stores are busy is no reason to: its followers would only add to the stores' work.
const LATE: Duration = Duration::from_secs(3);
const STUCK: Duration = Duration::from_secs(30);
/// A follower keeps its turn at the stores for as long as it asks this often.
const TURN: Duration = Duration::from_secs(3);
const ANSWER_BYTES: usize = 1 << 20;
const RUN_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
pub struct Relayed {
    pub next: Next,
    /// What the leader has, and the follower will still lack.
    pub ahead: Cut,
    pub is_ready: bool,
    /// The groups that the leader is not current with.
    pub late: Vec<usize>,
    pub layout_version: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Next {
    /// Each an encoded `Vec<Slice>`.
    Batches { batches: Vec<Bytes>, more: bool },
    /// The follower needs the stores, and may go to them if it is its turn.
    Forgotten { may_pull: bool },
}

#[derive(Default)]
pub struct Relay {
    /// Only a view that may have to feed others keeps one.
    ring: Mutex<Option<Ring>>,
    grown: Notify,
    /// When each group's feed last answered, and for how long after that it is vouched for.
    heard: Mutex<BTreeMap<usize, (Instant, Duration)>>,
    /// The follower that is catching up from the stores, and when it last asked.
    straggler: Mutex<Option<(NodeId, Instant)>>,
}

#[derive(Default)]
struct Ring {
    /// The cut before the oldest run.
    base: Cut,
    runs: VecDeque<Run>,
    /// No follower has been sent the newest run, so it may still grow.
    is_open: bool,
    bytes: usize,
}

/// Batches that are sent together. Each is encoded once for all followers.
struct Run {
    batches: Vec<Bytes>,
    /// The cut that they lead to, which is often larger than they are.
    end: Cut,
    bytes: usize,
}

impl Ring {
    fn at(cut: &Cut) -> Ring {
        Ring { base: cut.clone(), ..Ring::default() }
    }

    fn end(&self) -> &Cut {
        self.runs.back().map_or(&self.base, |run| &run.end)
    }

    fn push(&mut self, batch: Bytes, positions: impl Iterator<Item = Position>, room: usize) {
        let mut bytes = size_of::<Bytes>() + batch.len();
        if !self.is_open {
            let end = self.end().clone();
            bytes += size_of::<Run>() + size_of::<Position>() * end.iter().len();
            self.runs.push_back(Run { batches: Vec::new(), end, bytes: 0 });
        }
        let run = self.runs.back_mut().expect("an open ring has a run");
        run.batches.push(batch);
        run.end.extend(positions);
        (run.bytes, self.bytes) = (run.bytes + bytes, self.bytes + bytes);
        self.is_open = run.bytes < RUN_BYTES.min(room / 4);
        while self.bytes > room
            && let Some(oldest) = self.runs.pop_front()
        {
            (self.bytes, self.base) = (self.bytes - oldest.bytes, oldest.end);
        }
    }

    /// The next batches for a view at `cut`, unless they are forgotten, and what is left beyond them.
    fn after(&mut self, cut: &Cut) -> (Option<Vec<Bytes>>, Cut) {
        if !cut.covers(&self.base) {
            return (None, self.end().beyond(cut));
        }
        self.is_open = false;
        let (mut batches, mut bytes, mut reached) = (Vec::new(), 0, cut);
        for run in self.runs.range(self.runs.partition_point(|run| cut.covers(&run.end))..) {
            if bytes >= ANSWER_BYTES {
                break;
            }
            (bytes, reached) = (bytes + run.bytes, &run.end);
            batches.extend_from_slice(&run.batches);
        }
        (Some(batches), self.end().beyond(reached))
    }
}

impl Relay {
    /// Notes what a view at `cut` applies next. With no `room`, nothing is kept.
    pub fn record(&self, cut: &Cut, slices: &[Slice], room: Option<usize>) {
        let Some(room) = room else { return *self.ring.lock() = None };
        if !slices.is_empty() {
            let batch = Bytes::copy_from_slice(&codec::encode(&slices));
            let positions = slices.iter().map(|slice| slice.position);
            self.ring.lock().get_or_insert_with(|| Ring::at(cut)).push(batch, positions, room);
            self.grown.notify_waiters();
        }
    }

    pub fn hear_from(&self, group: usize) {
        self.heard.lock().insert(group, (Instant::now(), STUCK));
    }

    /// No holder of `group` could be reached.
    pub fn miss(&self, group: usize) {
        self.heard.lock().entry(group).and_modify(|(_, grace)| *grace = LATE);
    }

    fn late(&self, groups: usize) -> Vec<usize> {
        let (heard, now) = (self.heard.lock(), Instant::now());
        (0..groups).filter(|group| heard.get(group).is_none_or(|&(at, grace)| now > at + grace)).collect()
    }

    fn next_for(&self, follower: NodeId, batches: Option<Vec<Bytes>>, more: bool) -> Next {
        let mut straggler = self.straggler.lock();
        straggler.take_if(|(id, asked)| *id == follower || asked.elapsed() > TURN);
        match batches {
            Some(batches) => Next::Batches { batches, more },
            None => Next::Forgotten {
                may_pull: straggler.get_or_insert((follower, Instant::now())).0 == follower,
            },
        }
    }
}

impl Feeds {
    /// Answers a `follower` whose view of `shards` is at `cut`.
    pub async fn relay(&self, follower: NodeId, shards: ShardSet, cut: Cut) -> Result<Relayed> {
        let leader = self.of(shards)?;
        let next = || match &mut *leader.relay.ring.lock() {
            Some(ring) => ring.after(&cut),
            None => Ring::at(&leader.live.view.cut()).after(&cut),
        };
        let grown = leader.relay.grown.notified();
        let (mut batches, mut ahead) = next();
        if batches.as_ref().is_some_and(Vec::is_empty) && timeout(RELAY_WAIT, grown).await.is_ok() {
            (batches, ahead) = next();
        }
        let topology = self.peers.topology();
        Ok(Relayed {
            next: leader.relay.next_for(follower, batches, !ahead.is_empty()),
            ahead,
            is_ready: leader.live.is_ready(),
            late: leader.relay.late(topology.layout().groups.len()),
            layout_version: topology.layout().version,
        })
    }
}

#[cfg(test)]
mod tests {
    use ogv_core::StreamId;

    use super::*;

    fn pack(number: u64) -> Position {
        Position { stream: StreamId(1), number }
    }

    #[test]
    fn a_ring_gives_what_comes_after_a_cut_until_it_forgets() {
        let (mut ring, batch) = (Ring::default(), |number: u64| Bytes::from(vec![number as u8; 100]));
        let mut sent = Vec::new();
        for number in 1..=100 {
            ring.push(batch(number), [pack(number)].into_iter(), 4000);
            if number % 10 == 0 {
                sent.extend(ring.after(&Cut::from_iter([pack(number - 10)])).0.unwrap());
            }
        }
        assert_eq!(sent, Vec::from_iter((1..=100).map(batch)));
        assert!(ring.bytes <= 4000);
        assert_eq!(ring.after(&Cut::from_iter([pack(10)])), (None, Cut::from_iter([pack(100)])));
    }

    #[tokio::test(start_paused = true)]
    async fn a_group_is_late_once_it_cannot_be_reached_and_not_for_being_slow() {
        let relay = Relay::default();
        (0..2).for_each(|group| relay.hear_from(group));
        relay.miss(1);
        assert_eq!(relay.late(3), [2]);
        tokio::time::advance(2 * LATE).await;
        assert_eq!(relay.late(3), [1, 2]);
        tokio::time::advance(STUCK).await;
        assert_eq!(relay.late(3), [0, 1, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn forgotten_followers_take_turns_at_the_stores() {
        let relay = Relay::default();
        let may_pull = |id| relay.next_for(NodeId(id), None, true) == Next::Forgotten { may_pull: true };
        assert_eq!([1, 2, 3, 1].map(may_pull), [true, false, false, true]);
        relay.next_for(NodeId(1), Some(Vec::new()), false);
        assert_eq!([3, 2].map(may_pull), [true, false]);
        tokio::time::advance(2 * TURN).await;
        assert_eq!([2, 3].map(may_pull), [true, false]);
    }
}
