//! Reads from the logs, and repairs what they find damaged.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::Duration;

use ogv_core::{NodeId, Pack, Position, Result, StreamId, fail};
use ogv_disk::blocking;
use tokio::time::{Instant, timeout_at};

use super::driving::within;
use super::{DISK_READS_AT_ONCE, PATIENCE, Store, Trouble, count};
use crate::log::Log;
use crate::packing::Unpacker;
use crate::recent::weight;
use crate::record::{Mark, Record};
use crate::replica::Input;

/// A walk reads this much first, which covers most runs, and then twice as much each time.
const FIRST_READ: usize = 32 << 10;
const LARGEST_READ: usize = 1 << 20;
/// Whoever asks for more packs at once goes through a log, and will not come back to them.
const MOST_REREAD: u64 = 128;
const LARGEST_FETCH: usize = 16 << 20;
const REPAIR_PATIENCE: Duration = Duration::from_secs(3);
const REPAIR_REST: Duration = Duration::from_millis(100);

/// What a walk gathered, and the place of the damaged record that stopped it, if one did.
type Walked<T> = (Vec<T>, Option<Mark>);

/// Shows `visit` each record from the start of the run that holds `first`, until it breaks.
fn walk(
    log: &Log,
    first: u64,
    end: Mark,
    mut visit: impl FnMut(Record) -> Result<ControlFlow<()>>,
) -> Result<Option<Mark>> {
    let (mut at, mut size) = (log.locate(first, end), FIRST_READ);
    while at.packs < end.packs {
        // A sector that cannot be read is repaired like one that reads wrong.
        let records = log.read(at, end.bytes, size).unwrap_or_default();
        if records.is_empty() {
            return Ok(Some(at));
        }
        at = at.past_all(&records);
        for record in records {
            if visit(record)?.is_break() {
                return Ok(None);
            }
        }
        size = LARGEST_READ.min(size * 2);
    }
    Ok(None)
}

fn stop_if(done: bool) -> Result<ControlFlow<()>> {
    Ok(if done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
}

impl Store {
    /// A saved pack, if it is among the newest or has just been read.
    pub fn in_memory(&self, at: Position) -> Option<Arc<Pack>> {
        let is_saved = self.state.lock().frontier.contains(at);
        self.recent.lock().get(at.stream, at.number..at.number + 1, 0).pop().filter(|_| is_saved)
    }

    /// Saved packs from `packs.start` on, until they come to `max_bytes`: at least one if there is one.
    pub async fn read(
        &self,
        stream: StreamId,
        packs: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Arc<Pack>>> {
        let packs = packs.start.max(1)..packs.end.min(self.state.lock().frontier.get(stream) + 1);
        let recent = || self.recent.lock().get(stream, packs.clone(), max_bytes);
        let found = recent();
        if packs.is_empty() || !found.is_empty() {
            return Ok(found);
        }
        let deadline = Instant::now() + PATIENCE;
        loop {
            let written = self.written.notified();
            if packs.start <= self.state.lock().kept(stream).end.packs {
                break;
            }
            // The other seats have saved it, and this one's disk is slow.
            self.unpack_queued(stream).await;
            if let found @ [_, ..] = &recent()[..] {
                return Ok(found.into());
            }
            if timeout_at(deadline, written).await.is_err() {
                fail!(Unavailable, "this node's disk is not keeping up; ask another node");
            }
        }
        let mut repaired = None;
        loop {
            match self.read_from_disk(stream, packs.clone(), max_bytes).await? {
                (found, Some(at)) if found.is_empty() => {
                    if repaired.replace(at.packs) >= Some(at.packs) {
                        fail!(
                            Unavailable,
                            "this node's disk does not keep what is written to it; replace it"
                        );
                    }
                    self.repair(stream, at).await?;
                }
                (found, _) => return Ok(found),
            }
        }
    }

    async fn read_from_disk(
        &self,
        stream: StreamId,
        packs: Range<u64>,
        max_bytes: usize,
    ) -> Result<Walked<Arc<Pack>>> {
        let (first, is_few) = (packs.start, packs.end - packs.start <= MOST_REREAD);
        let spare = self.unpackers.lock().pop();
        let read = move |log: &Log, end| {
            let mut unpacker = spare.map_or_else(|| Unpacker::new(stream), |it| it.turn_to(stream));
            let (mut found, mut bytes) = (Vec::new(), 0);
            let damage = walk(log, first, end, |record| {
                let (pack, is_wanted) = (unpacker.unpack(&record)?, record.number >= first);
                bytes += if is_wanted { weight(&pack) } else { 0 };
                // With a damaged index, the walk may begin far back.
                if record.starts_run() && record.number <= first {
                    found.clear();
                }
                found.push(pack);
                stop_if(is_wanted && (bytes >= max_bytes || record.number + 1 >= packs.end))
            })?;
            Ok((found, damage, unpacker))
        };
        let (mut found, damage, unpacker) = self.on_disk(stream, read).await?;
        let mut spares = self.unpackers.lock();
        if spares.len() < DISK_READS_AT_ONCE {
            spares.push(unpacker);
        }
        drop(spares);
        if is_few {
            self.recent.lock().add_reread(found.iter().cloned());
        }
        found.retain(|pack| pack.position.number >= first);
        Ok((found, damage))
    }

    /// Synced records, saved or not. A peer never waits for a repair, which might be waiting for it.
    pub(super) async fn records_for_peer(
        &self,
        stream: StreamId,
        first: u64,
        max_bytes: usize,
    ) -> Result<Vec<Record>> {
        let max_bytes = max_bytes.min(LARGEST_FETCH);
        {
            let state = self.state.lock();
            if state.unclaimed.is_none() {
                fail!(Unavailable, "this node has not read its logs yet");
            }
            let unsaved =
                state.replica_of(stream).map(|(_, replica)| replica.unsaved_from(stream, first, max_bytes));
            let unsaved = unsaved.unwrap_or_default();
            if !unsaved.is_empty() || first > state.kept(stream).end.packs {
                return Ok(unsaved);
            }
        }
        let gather = move |log: &Log, end| {
            let (mut found, mut bytes) = (Vec::new(), 0);
            let damage = walk(log, first, end, |record| {
                if record.number >= first {
                    bytes += record.bytes.len();
                    found.push(record);
                }
                stop_if(!found.is_empty() && bytes >= max_bytes)
            })?;
            Ok((found, damage))
        };
        let (found, damage) = self.on_disk(stream, gather).await?;
        if let (Some(at), Some(store)) = (damage, self.this.upgrade()) {
            tokio::spawn(store.repair_unasked(stream, at));
        }
        Ok(found)
    }

    /// One at a time and with a rest, or peers with the same damage would set each other off without end.
    async fn repair_unasked(self: Arc<Self>, stream: StreamId, at: Mark) {
        if let Ok(_turn) = self.unasked_repair.try_lock() {
            self.repair(stream, at).await.ok();
            tokio::time::sleep(REPAIR_REST).await;
        }
    }

    /// Runs `work` on a log and its synced end, off the threads that answer requests.
    pub(super) async fn on_disk<T: Send + 'static>(
        &self,
        stream: StreamId,
        work: impl FnOnce(&Log, Mark) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let _turn = self.disk_reads.acquire().await;
        let (log, end) = (self.open(stream)?.log, self.state.lock().kept(stream).end);
        count(&self.counters.disk_reads, 1);
        blocking(move || work(&log, end)).await
    }

    /// Overwrites the damaged record at `at`, and some after it, with a peer's.
    pub(super) async fn repair(&self, stream: StreamId, at: Mark) -> Result<()> {
        let damaged = Position { stream, number: at.packs + 1 };
        let group = self.state.lock().replica_of(stream).map(|(group, _)| group);
        if let Some(group) = group {
            self.step(group, Input::Damaged { stream, at });
        }
        if self.state.lock().kept(stream).saved < damaged.number {
            fail!(
                Unavailable,
                "pack {} of stream {stream:?} is damaged, and was never saved",
                damaged.number
            );
        }
        let outcome = self.copy_over(damaged, at).await;
        self.watch(Trouble::Damage(damaged), &outcome);
        outcome
    }

    async fn copy_over(&self, damaged: Position, at: Mark) -> Result<()> {
        let Position { stream, number } = damaged;
        let found = self.find_at_peers(damaged).await;
        {
            let packs = &mut self.state.lock().beyond_repair;
            _ = if matches!(found, Ok(None)) { packs.insert(damaged) } else { packs.remove(&damaged) };
        }
        let (from, mut records) = match found {
            Ok(Some(found)) => found,
            Ok(None) => fail!(
                Unavailable,
                "pack {number} of stream {stream:?} is damaged, and no other node has it; \
                 restore from a backup, or accept the loss"
            ),
            Err(_) => fail!(
                Unavailable,
                "pack {number} of stream {stream:?} is damaged, and no peer within reach has it; \
                 bring the group's other nodes back, or restore from a backup"
            ),
        };
        records.truncate(self.state.lock().kept(stream).end.packs.saturating_sub(at.packs) as usize);
        if let Err(cause) = self.open(stream)?.log.rewrite(at, records).await {
            fail!(
                Unavailable,
                "pack {number} of stream {stream:?} is damaged, and cannot be rewritten: {cause}"
            );
        }
        tracing::warn!("pack {number} of stream {stream:?} was damaged; repaired it from node {}", from.0);
        count(&self.counters.repairs, 1);
        self.state.lock().repaired_at = Some(Instant::now());
        Ok(())
    }

    /// A holder that can give a sound copy of `pack` now. It is `None` only if every holder has answered.
    pub async fn holder_of(&self, pack: Position) -> Result<Option<NodeId>> {
        if !self.records_for_peer(pack.stream, pack.number, 1).await?.is_empty() {
            return Ok(Some(self.stream.writer()));
        }
        Ok(self.find_at_peers(pack).await?.map(|(holder, _)| holder))
    }

    /// Some records from `pack` on, and who gave them. Those that are known to hold it are asked first.
    async fn find_at_peers(&self, pack: Position) -> Result<Option<(NodeId, Vec<Record>)>> {
        let holders = {
            let state = self.state.lock();
            let likely = state.replica_of(pack.stream).map(|(_, it)| it.sources(pack.stream, pack.number));
            let (likely, group) = (likely.unwrap_or_default(), state.layout.group_of(pack.stream));
            let all = group.into_iter().flat_map(|group| state.layout.groups[group].holders());
            let others = Vec::from_iter(all.filter(|id| *id != self.stream.writer() && !likely.contains(id)));
            [likely, others].concat()
        };
        let mut outcome = Ok(None);
        for holder in holders {
            match within(REPAIR_PATIENCE, holder, self.fetch(holder, pack, false)).await {
                Ok(records) if records.is_empty() => {}
                Ok(records) => return Ok(Some((holder, records))),
                Err(silence) => outcome = Err(silence),
            }
        }
        outcome
    }
}
