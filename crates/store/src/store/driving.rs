//! Feeds the replicas, and does what they say. Whichever task has an input runs the step, so nothing is
//! handed to another thread except a sync.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ogv_core::{NodeId, Position, Result, StreamId, fail};
use tokio::time::{Instant, sleep_until, timeout};

use super::{State, Store, Trouble, count};
use crate::log::{INLINE_BYTES, by_size};
use crate::message::{self, Answer, Message, Report, Telling, Word};
use crate::record::{Record, total_bytes};
use crate::replica::{Input, Output};

/// These only free what a lost call holds. Replicas stop counting on a call much sooner.
const TELL_TIMEOUT: Duration = Duration::from_secs(5);
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
const PROGRESS_PERIOD: Duration = Duration::from_millis(200);
/// A fetch on the connection that pushes and votes use asks for this share of a bulk one.
const SMALL_FETCH_SHARE: usize = 16;

impl Store {
    pub(super) fn step(&self, group: u16, input: Input) {
        let Some(store) = self.this.upgrade() else { return };
        let mut state = self.state.lock();
        let State { replicas, tally, .. } = &mut *state;
        let replica = replicas.get_mut(&group).expect("replicas are never removed");
        let written = if let Input::Written { stream, .. } = input { Some(stream) } else { None };
        let mut outputs = replica.step(self.started.elapsed(), input);
        if let Some(tally) = tally.as_mut().filter(|_| replica.is_seated()) {
            tally.follow(group, replica, written);
        }
        let (mut grew, mut own_grew) = (false, false);
        let is_quick =
            |it: &mut Output| matches!(it, Output::Saved(_) | Output::Reply { .. } | Output::Witnessed);
        for output in outputs.extract_if(.., is_quick) {
            match output {
                Output::Saved(position) => {
                    state.frontier.add(position);
                    let reached =
                        state.awaited.extract_if(Position { number: 0, ..position }..=position, |_, _| true);
                    reached.flat_map(|(_, waiters)| waiters).for_each(|waiter| _ = waiter.send(()));
                    (grew, own_grew) = (true, own_grew || position.stream == self.stream);
                }
                Output::Reply { ticket, report, word } => {
                    _ = state.tickets.remove(&ticket).map(|it| it.send((report, word)))
                }
                _ => grew = true,
            }
        }
        drop(state);
        for output in outputs {
            tokio::spawn(store.clone().perform(group, output));
        }
        if grew {
            self.changed.notify_waiters();
        }
        if own_grew {
            self.room.notify_waiters();
        }
    }

    async fn perform(self: Arc<Self>, group: u16, output: Output) {
        match output {
            Output::Tell { call, report, push } => {
                let (report, word) = self.tell(call.to, Telling { group, report, push }).await.ok().unzip();
                self.step(group, Input::Answered { call, report, word: word.unwrap_or(Word::None) });
            }
            Output::Fetch { from, stream, first, bulk } => {
                let records = self.keep_fetching(group, from, Position { stream, number: first }, bulk).await;
                self.step(group, Input::Fetched { stream, first, records });
            }
            Output::Write { stream, at, records, live } => {
                let end = at.past_all(&records);
                let outcome = async {
                    let log = self.open(stream)?.log;
                    log.write(at, records).await?;
                    if stream == self.stream && self.has_one_seat(stream) {
                        log.note_saved(end.packs)?;
                    }
                    Ok(log)
                };
                self.state.lock().writing.insert(stream, Instant::now());
                let outcome = outcome.await;
                self.state.lock().writing.remove(&stream);
                count(&self.counters.syncs, 1);
                if live {
                    self.unpack_queued(stream).await;
                }
                self.watch(Trouble::Write(stream), &outcome);
                self.step(group, Input::Written { stream, synced: outcome.is_ok() });
                self.written.notify_waiters();
                if stream == self.stream {
                    self.room.notify_waiters();
                }
                if let Ok(log) = outcome
                    && end.bytes - at.bytes < INLINE_BYTES as u64
                {
                    log.pad(end).await;
                }
            }
            Output::TickAt(time) => {
                sleep_until(self.started + time).await;
                self.step(group, Input::Tick);
            }
            Output::Catalogue => self.catalog_due.notify_one(),
            Output::Reconnect(to) => self.peers.reconnect(to),
            Output::Saved(_) | Output::Reply { .. } | Output::Witnessed => {
                unreachable!("done within the step")
            }
        }
    }

    async fn tell(&self, to: NodeId, telling: Telling) -> Result<(Report, Word)> {
        let labels = telling.pushed().map(|pack| self.label(pack)).collect();
        let message = message::encode(&Message::Tell(telling, self.layout_version(), labels));
        let answer = within(TELL_TIMEOUT, to, self.peers.call(to, message)).await?;
        let Answer { report, word, layout_version } = message::decode(&answer)?;
        Ok((report, if self.compare_layouts(to, layout_version) { word } else { Word::None }))
    }

    /// Fetches for a replica, and tells it while the answer is arriving. It gives no records if it fails.
    async fn keep_fetching(&self, group: u16, from: NodeId, first: Position, bulk: bool) -> Vec<Record> {
        let (mut fetch, began) = (pin!(self.fetch(from, first, bulk)), Instant::now());
        let mut moved = began;
        while moved.elapsed() < FETCH_TIMEOUT {
            if let Ok(records) = timeout(PROGRESS_PERIOD, &mut fetch).await {
                return records.unwrap_or_default();
            }
            // What passes on the usual connection may as well be pushes, which never end.
            if self.peers.is_transferring(from, bulk) && (bulk || began.elapsed() < TELL_TIMEOUT) {
                moved = Instant::now();
                self.step(group, Input::Arriving { stream: first.stream, first: first.number });
            }
        }
        Vec::new()
    }

    /// Sound records from `first` on. There are none if that node lacks the first.
    pub(super) async fn fetch(
        &self,
        from: NodeId,
        Position { stream, number: first }: Position,
        bulk: bool,
    ) -> Result<Vec<Record>> {
        let ask = |max_bytes| message::encode(&Message::Fetch { stream, first, max_bytes: max_bytes as u32 });
        let answer = match bulk {
            true => self.peers.call_for_bulk(from, ask(self.tuning.fetch_bytes)),
            false => self.peers.call(from, ask(self.tuning.fetch_bytes / SMALL_FETCH_SHARE)),
        };
        let answer = answer.await?;
        let records = by_size(answer.len(), move || {
            let records: Vec<Record> = message::decode(&answer)?;
            message::check_records(stream, &records).map(|()| records)
        });
        let records = records.await?;
        if records.first().is_some_and(|record| record.number != first) {
            fail!(Unavailable, "node {} did not give pack {first} of stream {stream:?}", from.0);
        }
        count(&self.counters.bytes_fetched, total_bytes(&records));
        Ok(records)
    }

    /// Puts the records that wait for the disk among the recent packs. Those in a run whose start went by
    /// unseen are left for readers to take from the disk.
    pub(super) async fn unpack_queued(&self, stream: StreamId) {
        let (Ok(open), Some(store)) = (self.open(stream), self.this.upgrade()) else { return };
        let first = open.unpacker.lock().unfollowed();
        let queued = self.state.lock().replica_of(stream).map(|(_, it)| it.queued_from(stream, first));
        let records = queued.unwrap_or_default();
        by_size(total_bytes(&records), move || {
            let mut unpacker = open.unpacker.lock();
            for pack in records.iter().filter_map(|record| unpacker.follow(record)) {
                store.recent.lock().add(pack);
            }
        })
        .await
    }
}

pub(super) async fn within<T>(
    patience: Duration,
    to: NodeId,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    match timeout(patience, call).await {
        Ok(answer) => answer,
        Err(_) => fail!(Unavailable, "node {} did not answer", to.0),
    }
}
