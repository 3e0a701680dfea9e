//! This node's own stream.

use std::collections::VecDeque;
use std::time::Duration;

use ogv_core::api::Health;
use ogv_core::periods::PACK_STALLED;
use ogv_core::{NodeId, Result, StreamId, fail};

use super::link::Link;
use super::{Output, Replica};
use crate::message::Push;
use crate::record::Record;

const UNSAVED_PACKS: usize = 4096;
/// Nothing is pushed to a holder that has more than so many packs left to fetch.
const FAR_BEHIND: u64 = 256;
const GATHERING_SHARE: u32 = 8;
/// Holders in one region are never made to wait, as they feed the views that writers read back from.
const SHORTEST_GATHERING: Duration = Duration::from_millis(4);

pub struct Own {
    pub stream: StreamId,
    /// With the time that each was sealed.
    unsaved: VecDeque<(Record, Duration)>,
    unsaved_bytes: usize,
    /// The last pack that has gone to the copies.
    passed_on: u64,
    /// See [`Store::publishing`](crate::Store::publishing): how many such calls are sealing, and the last pack of any.
    publishers: usize,
    last_published: u64,
}

impl Own {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            unsaved: VecDeque::new(),
            unsaved_bytes: 0,
            passed_on: 0,
            publishers: 0,
            last_published: 0,
        }
    }
}

impl Replica {
    /// Whether the next pack may be sealed, or must wait until a write or a vote makes room.
    pub fn may_seal(&self, now: Duration) -> Result<bool> {
        if self.health() == Health::Starting {
            fail!(
                Unavailable,
                "this node has not caught up with its replica group; try again, or another node"
            );
        }
        // After a start on an old disk, its peers may have closed the group on its word.
        if self.links.iter().any(|link| link.seated && link.session.is_retired) {
            fail!(Unavailable, "this node's replica group is retired; try another node");
        }
        if self.may_be_hiding_packs() {
            fail!(
                NoMajority, "most seats of this replica group began on empty disks, so volumes that are not mounted may have its newest work";
                "mount those, or mark the disks: see `ogv cluster status`"
            );
        }
        if !self.can_secure(now) {
            fail!(
                NoMajority, "most seats of this replica group began on empty disks, and no other disk of the group takes writes";
                "try another node, and see `ogv cluster status`"
            );
        }
        let stream = self.streams.get(&self.own.stream);
        let answering = 1 + self.links.iter().filter(|link| link.seated && link.is_reachable(now)).count();
        if answering < self.majority
            || self.own.unsaved.front().is_some_and(|(_, at)| *at + PACK_STALLED <= now)
        {
            fail!(
                NoMajority,
                "fewer than {} of this replica group's {} seats are taking writes; try again, or another node",
                self.majority,
                self.seats
            );
        }
        Ok(stream.is_none_or(|stream| stream.accepted() == stream.end.packs)
            && self.own.unsaved.len() < UNSAVED_PACKS
            && self.own.unsaved_bytes < self.tuning.window_bytes)
    }

    pub fn may_be_saving(&self, now: Duration) -> bool {
        let voters = self.links.iter().filter(|it| it.seated && it.is_reachable(now) && !it.session.is_full);
        !self.is_full() && self.can_secure(now) && 1 + voters.count() >= self.majority
    }

    pub fn reaches_any(&self, holders: &[NodeId], now: Duration) -> bool {
        self.links.iter().any(|link| holders.contains(&link.node) && link.is_reachable(now))
    }

    /// Whether this seat has heard from no majority for so long.
    pub fn has_lacked_majority(&self, time: Duration, now: Duration) -> bool {
        let heard = self.links.iter().filter(|link| link.seated && now < link.answered_at + time);
        self.is_seated() && 1 + heard.count() < self.majority
    }

    /// How long each other seat has not called. Fails if this one may hold a pack that is slow to be saved.
    pub fn silences(&self, now: Duration) -> Result<Vec<(NodeId, Duration)>> {
        let is_slow = |(_, sealed): &(Record, Duration)| *sealed + PACK_STALLED / 2 <= now;
        if self.health() == Health::Starting || self.own.unsaved.front().is_some_and(is_slow) {
            fail!(Unavailable, "this node may hold a pack that is not saved yet");
        }
        let seats = self.links.iter().filter(|link| link.seated);
        Ok(seats.map(|link| (link.node, now.saturating_sub(link.heard_at))).collect())
    }

    /// Whether it has unsaved packs of its own, and all of them have stalled.
    pub(super) fn has_stalled(&self) -> bool {
        self.own.unsaved.back().is_some_and(|(_, sealed)| *sealed + PACK_STALLED <= self.now)
    }

    pub fn begin_publishing(&mut self) {
        self.own.publishers += 1;
    }

    pub fn end_publishing(&mut self, pack: u64) {
        self.own.publishers -= 1;
        self.own.last_published = self.own.last_published.max(pack);
    }

    pub(super) fn is_publishing(&self) -> bool {
        let last = if self.own.publishers > 0 { u64::MAX } else { self.own.last_published };
        self.own
            .unsaved
            .front()
            .is_some_and(|(first, _)| first.number <= last.min(self.held(self.own.stream)))
    }

    /// When the first own pack was sealed that other seats may hold, and that is neither known to be saved nor stalled.
    pub(super) fn unsaved_since(&self) -> Option<Duration> {
        let (first, sealed) = self.own.unsaved.front().filter(|_| !self.has_stalled())?;
        (first.number <= self.held(self.own.stream)).then_some(*sealed)
    }

    pub fn last_unsaved(&self) -> Option<ogv_core::Position> {
        let (last, _) = self.own.unsaved.back()?;
        Some(ogv_core::Position { stream: self.own.stream, number: last.number })
    }

    pub fn unsaved_packs(&self) -> usize {
        self.own.unsaved.len()
    }

    /// Own records from `first` on that are synced and not yet saved. Peers get them from memory, as a
    /// damaged one could not be repaired.
    pub fn unsaved_from(&self, stream: StreamId, first: u64, max_bytes: usize) -> Vec<Record> {
        let (held, mut bytes) = (self.held(stream), 0);
        let unsaved = self.own.unsaved.iter().map(|(record, _)| record).filter(|_| stream == self.own.stream);
        let fits = |record: &&Record| {
            bytes += record.bytes.len();
            record.number <= held && (record.number == first || bytes <= max_bytes)
        };
        unsaved.skip_while(|record| record.number != first).take_while(fits).cloned().collect()
    }

    pub(super) fn sealed(&mut self, record: Record) {
        self.own.unsaved_bytes += record.bytes.len();
        self.own.unsaved.push_back((record.clone(), self.now));

        self.streams.entry(self.own.stream).or_default().accept([record]);
        self.work_on(self.own.stream);
    }

    /// The copies get what is `saved`. A pack counts as unsaved until it is `announced`, which may need a copy.
    pub(super) fn own_saved(&mut self, saved: u64, announced: u64) {
        let Own { unsaved, unsaved_bytes, passed_on, .. } = &mut self.own;
        let new = unsaved.iter().map(|(record, _)| record).skip_while(|it| it.number <= *passed_on);
        let records = Vec::from_iter(new.take_while(|it| it.number <= saved).cloned());
        *passed_on = saved.max(*passed_on);
        while let Some((record, _)) = unsaved.pop_front_if(|(it, _)| it.number <= announced) {
            *unsaved_bytes -= record.bytes.len();
        }
        if !records.is_empty() {
            self.push_to(false, records);
        }
    }

    /// Sends own records to the other seats, or to the copies.
    pub(super) fn push_to(&mut self, seated: bool, records: Vec<Record>) {
        for link in 0..self.links.len() {
            if self.links[link].seated == seated {
                let is_first = self.links[link].gathered.is_empty();
                self.links[link].gathered.extend_from_slice(&records);
                if is_first {
                    self.links[link].push_at = self.links[link].pushed_at + self.gathering(link);
                }
                self.push_if_due(link);
                if is_first && !self.links[link].gathered.is_empty() {
                    self.outputs.push(Output::TickAt(self.links[link].push_at));
                }
            }
        }
    }

    pub(super) fn push_if_due(&mut self, link: usize) {
        let to = &mut self.links[link];
        if to.push_at <= self.now && !to.gathered.is_empty() {
            to.pushed_at = self.now;
            let records = std::mem::take(&mut to.gathered);
            let last = records.last().map_or(0, |record| record.number);
            // It could only drop them, and would have to fetch them by the same link.
            if !to.is_reachable(self.now) || to.holds(self.own.stream) + FAR_BEHIND < to.last_unpushed {
                to.last_unpushed = last;
            } else {
                self.tell(link, Some(Push { stream: self.own.stream, records }));
            }
        }
    }

    /// How long to leave between two pushes to a holder: no time, unless a majority is clearly nearer.
    pub(super) fn gathering(&self, link: usize) -> Duration {
        let to = &self.links[link];
        let is_nearer = |it: &&Link| {
            it.session.voting && it.is_reachable(self.now) && it.distance < to.distance - to.distance / 4
        };
        let is_awaited = self.is_provisional && to.session.is_lasting
            || to.seated && 1 + self.links.iter().filter(is_nearer).count() < self.majority;
        let time = self.tuning.longest_gathering.min(to.distance / GATHERING_SHARE);
        if is_awaited || time < SHORTEST_GATHERING { Duration::ZERO } else { time }
    }
}
