//! Getting each stream's records onto this disk, in order: pushed by their writer, or fetched from any holder.

use std::collections::BTreeMap;
use std::time::Duration;

use ogv_core::{NodeId, Position, StreamId};

use super::{Output, Replica, Ticket, needed};
use crate::catalog::Kept;
use crate::message::Push;
use crate::record::{Mark, Record, total_bytes};

/// While a stream's pushes arrive in order, what a peer has beyond them is taken to be on its way.
const PUSH_GRACE: Duration = Duration::from_millis(100);
/// Records that came before their turn are dropped when no push has come for this long.
const EARLY_LIFE: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(100);
/// A fetch is repeated at another peer after this long, doubled for each failure in a row.
const FETCH_PATIENCE: Duration = Duration::from_millis(300);
/// A stream that lacks this many packs is fetched in bulk, with this much patience.
const BULK_PACKS: u64 = 16;
const BULK_PATIENCE: Duration = Duration::from_secs(3);
/// No more is synced at once, as the small packs of other streams wait for the same disk.
const SYNC_BYTES: usize = 1 << 20;
/// A stream with less than this queued is taken to have caught up, even while it is fetched.
const LIVE_BYTES: usize = 64 << 10;
const STREAMS_FETCHED_AT_ONCE: usize = 8;
/// A pack that is given up is copied if it can be, as its holder may be waiting for a vote on it.
const TRIES_IF_GIVEN_UP: u32 = 16;
const REPLIES_OWED: usize = 4096;

#[derive(Default)]
pub struct Stream {
    /// Of what is synced here.
    pub end: Mark,
    pub saved: u64,
    /// The last pack that [`Output::Saved`] has named.
    pub announced: u64,
    pub changed_at: u64,
    /// The records after `end`. The first `writing` of them are on their way to the disk.
    queue: Vec<Record>,
    queue_bytes: usize,
    writing: usize,
    /// Set while the disk refuses them.
    write_again_at: Option<Duration>,
    /// Pushed records beyond a gap.
    early: BTreeMap<u64, Record>,
    early_bytes: usize,
    early_until: Duration,
    /// Pushes to answer once this pack is synced, with the link that each came by.
    owed: Vec<(u64, usize, Ticket)>,
    fetch_not_before: Duration,
    /// The first pack asked for, and when to give up on it.
    fetching: Option<(u64, Duration)>,
    failed_fetches: u32,
    /// Fetched records are queued.
    is_catching_up: bool,
    /// Its writer has started again, perhaps without its disk.
    is_orphaned: bool,
}

impl Stream {
    pub fn new(kept: Kept) -> Self {
        Self { end: kept.end, saved: kept.saved, ..Self::default() }
    }

    pub fn kept(&self) -> Kept {
        Kept { end: self.end, saved: self.saved }
    }

    /// The last pack that is on the disk or queued for it.
    pub fn accepted(&self) -> u64 {
        self.end.packs + self.queue.len() as u64
    }

    /// Whether its queue is new packs, which views are waiting for, and not history.
    pub fn is_live(&self) -> bool {
        !self.is_catching_up || self.queue_bytes < LIVE_BYTES
    }

    /// Forgets the packs from `at` on, unless one is known to be saved or a write is under way.
    pub fn rewind_unsaved(&mut self, at: Mark) -> bool {
        let rewinds = (self.saved..self.end.packs).contains(&at.packs) && self.queue.is_empty();
        if rewinds {
            self.end = at;
        }
        rewinds
    }

    /// From now on it grows only by what some holder has, so that the writer's successor can learn of all.
    pub fn orphan(&mut self) {
        self.is_orphaned = true;
        self.trim_early(0);
    }

    /// Queues those of `records` that come next, and the early ones that then do.
    pub fn accept(&mut self, records: impl IntoIterator<Item = Record>) {
        records.into_iter().for_each(|record| self.queue_if_next(record));
        while self.early.first_key_value().is_some_and(|(number, _)| *number <= self.accepted() + 1)
            && let Some(record) = self.pop_early()
        {
            self.queue_if_next(record);
        }
    }

    fn queue_if_next(&mut self, record: Record) {
        if record.number == self.accepted() + 1 {
            self.queue_bytes += record.bytes.len();
            self.queue.push(record);
        }
    }

    /// Keeps the newest, since a fetch fills the gap from below.
    fn keep_early(&mut self, records: Vec<Record>, limit: usize) {
        for record in records {
            self.early_bytes += record.bytes.len();
            self.early_bytes -= self.early.insert(record.number, record).map_or(0, |old| old.bytes.len());
        }
        self.trim_early(limit);
    }

    fn trim_early(&mut self, limit: usize) {
        while self.early_bytes > limit && self.pop_early().is_some() {}
    }

    fn pop_early(&mut self) -> Option<Record> {
        let (_, record) = self.early.pop_first()?;
        self.early_bytes -= record.bytes.len();
        Some(record)
    }
}

impl Replica {
    /// The peers within reach that hold a pack, nearest first.
    pub fn sources(&self, stream: StreamId, number: u64) -> Vec<NodeId> {
        let holding =
            self.links.iter().filter(|link| link.holds(stream) >= number && link.is_reachable(self.now));
        let mut holding: Vec<_> = holding.collect();
        holding.sort_by_key(|link| link.distance);
        holding.iter().map(|link| link.node).collect()
    }

    /// The records from `first` on that wait for the disk.
    pub fn queued_from(&self, stream: StreamId, first: u64) -> Vec<Record> {
        let queue = self.streams.get(&stream).map_or(&[][..], |stream| &stream.queue);
        queue[queue.partition_point(|record| record.number < first)..].to_vec()
    }

    /// The last of each of a node's streams that has packs which wait for the disk.
    pub(super) fn unsynced_of(&self, writer: NodeId) -> Vec<Position> {
        let waits = |id: &&StreamId| id.writer() == writer && !self.streams[id].queue.is_empty();
        let last = |&stream| Position { stream, number: self.streams[&stream].accepted() };
        self.busy.iter().filter(waits).map(last).collect()
    }

    /// Whether the disk refuses some packs.
    pub(super) fn is_full(&self) -> bool {
        self.busy.iter().any(|stream| self.streams[stream].write_again_at.is_some())
    }

    /// Packs that a peer holds and this node does not.
    pub fn packs_behind(&self) -> u64 {
        self.busy.iter().map(|&stream| self.on_offer(stream).saturating_sub(self.held(stream))).sum()
    }

    /// Of each stream that has one, the first saved pack that every holder knows of and none has.
    pub fn lost(&self) -> impl Iterator<Item = Position> + '_ {
        self.streams.iter().filter_map(|(&id, stream)| {
            let next = Position { stream: id, number: stream.accepted().max(self.on_offer(id)) + 1 };
            (next.number <= stream.saved && self.links.iter().all(|link| link.lacks_saved(next)))
                .then_some(next)
        })
    }

    /// Says whether the reply waits for the disk.
    pub(super) fn pushed(&mut self, link: usize, ticket: Ticket, push: Push) -> bool {
        let is_taken = push.stream != self.own.stream && self.takes_pushes_of(link);
        let Some(first) = push.records.first().filter(|_| is_taken) else { return false };
        let stream = self.streams.entry(push.stream).or_default();
        let in_turn = first.number <= stream.accepted() + 1;
        if !in_turn {
            stream.keep_early(push.records, self.tuning.window_bytes / 4);
            stream.early_until = self.now + EARLY_LIFE;
        } else if stream.queue_bytes < self.tuning.window_bytes {
            stream.accept(push.records);
            stream.fetch_not_before = self.now + PUSH_GRACE;
        }
        let waits = in_turn && !stream.queue.is_empty() && stream.owed.len() < REPLIES_OWED;
        if waits {
            stream.owed.push((stream.accepted(), link, ticket));
        }
        self.work_on(push.stream);
        waits
    }

    pub(super) fn arriving(&mut self, id: StreamId, first: u64) {
        let fetching = self.streams.get_mut(&id).and_then(|stream| stream.fetching.as_mut());
        if let Some((_, deadline)) = fetching.filter(|(awaited, _)| *awaited == first) {
            *deadline = (self.now + FETCH_PATIENCE).max(*deadline);
            self.arrived_at = Some(self.now);
        }
    }

    /// Whether a backlog is coming in as fast as the link brings it.
    pub fn is_copying(&self, now: Duration) -> bool {
        self.arrived_at.is_some_and(|at| now < at + BULK_PATIENCE) && self.packs_behind() > 0
    }

    pub(super) fn fetched(&mut self, id: StreamId, first: u64, mut records: Vec<Record>) {
        let (is_seated, may_take) = (self.is_seated(), self.may_take(id));
        let offered = self.links.iter().map(|link| link.holds(id)).max().unwrap_or(0);
        let stream = self.streams.entry(id).or_default();
        // The answer may be that of a process which has been replaced since.
        let is_offered = |record: &Record| !stream.is_orphaned || record.number <= offered;
        records
            .retain(|record| is_seated && is_offered(record) || record.number <= stream.saved.min(may_take));
        if stream.fetching.take_if(|(awaited, _)| *awaited == first).is_some() {
            if records.is_empty() {
                stream.failed_fetches += 1;
                stream.fetch_not_before = self.now + RETRY;
            } else {
                stream.failed_fetches = 0;
            }
        }
        let before = stream.accepted();
        stream.accept(records);
        stream.is_catching_up |= stream.accepted() > before;
        self.work_on(id);
        if let Some(&next) = self.busy.iter().find(|other| self.may_fetch(**other)) {
            self.work_on(next);
        }
    }

    pub(super) fn written(&mut self, id: StreamId, synced: bool) {
        let stream = self.streams.entry(id).or_default();
        let count = std::mem::take(&mut stream.writing);
        stream.write_again_at = (!synced).then_some(self.now + RETRY);
        let records: Vec<Record> = stream.queue.drain(..if synced { count } else { 0 }).collect();
        stream.queue_bytes -= total_bytes(&records);
        stream.end = stream.end.past_all(&records);
        stream.is_catching_up &= stream.queue_bytes >= LIVE_BYTES;
        let held = stream.end.packs;
        let due: Vec<_> = stream.owed.extract_if(.., |(number, ..)| !synced || *number <= held).collect();
        if synced {
            self.note_change(id);
            if id == self.own.stream {
                self.push_to(true, records);
            } else if due.is_empty() || self.secures_for_others() {
                self.report_to_all_now();
            }
            self.settle(id, 0);
        }
        due.into_iter().for_each(|(_, link, ticket)| self.reply(link, ticket));
        self.work_on(id);
    }

    /// Starts the write and the fetch that a stream needs, if any.
    pub(super) fn work_on(&mut self, id: StreamId) {
        let now = self.now;
        let stream = self.streams.entry(id).or_default();
        if stream.fetching.take_if(|(_, deadline)| *deadline <= now).is_some() {
            stream.failed_fetches += 1;
        }
        if stream.early_until <= now {
            stream.trim_early(0);
        }
        if self.may_fetch(id) {
            self.fetch(id);
        }
        let on_offer = self.on_offer(id);
        let stream = self.streams.entry(id).or_default();
        if stream.writing == 0 && !stream.queue.is_empty() && stream.write_again_at.is_none_or(|at| at <= now)
        {
            let mut bytes = 0;
            let has_room = |record: &&Record| {
                let before = bytes;
                bytes += record.bytes.len();
                before < SYNC_BYTES
            };
            let records: Vec<Record> = stream.queue.iter().take_while(has_room).cloned().collect();
            stream.writing = records.len();
            let live = id != self.own.stream && stream.is_live();
            self.outputs.push(Output::Write { stream: id, at: stream.end, records, live });
        }
        if on_offer.max(stream.accepted()) > stream.end.packs || !stream.early.is_empty() {
            self.busy.insert(id);
        } else {
            stream.fetching = None;
            self.busy.remove(&id);
        }
    }

    /// The last pack of a stream that we could get and should hold.
    fn on_offer(&self, id: StreamId) -> u64 {
        let held = self.links.iter().map(|link| link.holds(id)).max().unwrap_or(0);
        let is_hopeless = self.streams[&id].failed_fetches > TRIES_IF_GIVEN_UP;
        let held = if is_hopeless {
            needed(&self.given_up, Position { stream: id, number: held }).number
        } else {
            held
        };
        held.min(self.may_take(id))
    }

    fn may_fetch(&self, id: StreamId) -> bool {
        let stream = &self.streams[&id];
        let fetching = || self.busy.iter().filter(|other| self.streams[other].fetching.is_some());
        // History may fill the queues of all streams only so far. One whose writer is pushing is not held up by that.
        let queued = || self.busy.iter().map(|other| self.streams[other].queue_bytes).sum::<usize>();
        stream.fetching.is_none()
            && stream.fetch_not_before <= self.now
            && stream.queue_bytes <= self.tuning.fetch_bytes * 2
            && self.on_offer(id) > stream.accepted()
            && fetching().nth(STREAMS_FETCHED_AT_ONCE - 1).is_none()
            && (!stream.early.is_empty() || queued() <= self.tuning.fetch_bytes * 2)
    }

    fn fetch(&mut self, id: StreamId) {
        let first = self.streams[&id].accepted() + 1;
        let (sources, lacking) = (self.sources(id, first), self.on_offer(id) + 1 - first);
        let stream = self.streams.entry(id).or_default();
        match sources.get(stream.failed_fetches as usize % sources.len().max(1)) {
            Some(&from) => {
                // Only the usual connection is known to lead to the process that made the offer.
                let bulk = lacking >= BULK_PACKS && (stream.failed_fetches as usize) < sources.len();
                let patience =
                    if bulk { BULK_PATIENCE } else { FETCH_PATIENCE * (1 << stream.failed_fetches.min(3)) };
                stream.fetching = Some((first, self.now + patience));
                self.outputs.push(Output::Fetch { from, stream: id, first, bulk });
            }
            None => stream.fetch_not_before = self.now + RETRY,
        }
    }
}
