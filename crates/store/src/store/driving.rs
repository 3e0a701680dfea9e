//! Feeds the replicas, and does what they say. Whichever task has an input runs the step, so nothing is
//! handed to another thread except a sync.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::{NodeId, Position, Result, StreamId, fail};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::{OpenLog, Store, Trouble, count};
use crate::log::by_size;
use crate::message::{self, Message};
use crate::record::{Mark, Record, total_bytes};
use crate::replica::{Input, Output};

/// These only free what a lost call holds. Replicas stop counting on a call much sooner.
const TELL_TIMEOUT: Duration = Duration::from_secs(5);
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);

impl Store {
    pub(super) fn step(&self, group: u16, input: Input) {
        let Some(store) = self.this.upgrade() else { return };
        let mut state = self.state.lock();
        let replica = state.replicas.get_mut(&group).expect("replicas are never removed");
        let mut outputs = replica.step(self.started.elapsed(), input);
        let (mut grew, mut own_grew) = (false, false);
        for output in outputs.extract_if(.., |it| matches!(it, Output::Saved(_) | Output::Reply { .. })) {
            match output {
                Output::Saved(position) => {
                    state.frontier.add(position);
                    let reached =
                        state.awaited.extract_if(Position { number: 0, ..position }..=position, |_, _| true);
                    reached.flat_map(|(_, waiters)| waiters).for_each(|waiter| _ = waiter.send(()));
                    (grew, own_grew) = (true, own_grew || position.stream == self.stream);
                }
                Output::Reply { ticket, report } => {
                    _ = state.tickets.remove(&ticket).map(|it| it.send(report))
                }
                _ => {}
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
                let report = self.call(call.to, &Message::Tell { group, report, push }, TELL_TIMEOUT).await;
                self.step(group, Input::Answered { call, report: report.ok() });
            }
            Output::Fetch { from, stream, first } => {
                let records = self.fetch(from, stream, first, FETCH_TIMEOUT).await.unwrap_or_default();
                self.step(group, Input::Fetched { stream, first, records });
            }
            Output::Write { stream, at, records, live } => {
                let outcome = self.write(stream, at, records, live).await;
                self.watch(Trouble::Write(stream), &outcome);
                self.step(group, Input::Written { stream, synced: outcome.is_ok() });
                if stream == self.stream {
                    self.room.notify_waiters();
                }
            }
            Output::Reconnect(to) => self.peers.reconnect(to),
            Output::Saved(_) | Output::Reply { .. } => unreachable!("done within the step"),
        }
    }

    async fn call<T: DeserializeOwned>(
        &self,
        to: NodeId,
        message: &Message,
        patience: Duration,
    ) -> Result<T> {
        match timeout(patience, self.peers.call(to, message::encode(message))).await {
            Ok(reply) => message::decode(&reply?),
            Err(_) => fail!(Unavailable, "node {} did not answer", to.0),
        }
    }

    /// Sound records from `first` on: at least one.
    pub(super) async fn fetch(
        &self,
        from: NodeId,
        stream: StreamId,
        first: u64,
        patience: Duration,
    ) -> Result<Vec<Record>> {
        let message = Message::Fetch { stream, first, max_bytes: self.tuning.fetch_bytes as u32 };
        let records: Vec<Record> = self.call(from, &message, patience).await?;
        message::check_records(stream, &records)?;
        if records.first().is_none_or(|record| record.number != first) {
            fail!(Unavailable, "node {} does not have pack {first} of stream {stream:?}", from.0);
        }
        count(&self.counters.bytes_fetched, total_bytes(&records));
        Ok(records)
    }

    async fn write(
        self: &Arc<Self>,
        stream: StreamId,
        at: Mark,
        records: Vec<Record>,
        live: bool,
    ) -> Result<()> {
        let OpenLog { log, unpacker } = self.open(stream)?;
        log.write(at, records.clone()).await?;
        count(&self.counters.syncs, 1);
        if live {
            let store = self.clone();
            by_size(total_bytes(&records), move || {
                let mut unpacker = unpacker.lock();
                // Records in a run whose start went by unseen are left for readers to take from the disk.
                for pack in records.iter().filter_map(|record| unpacker.unpack(record).ok()) {
                    store.recent.lock().add(pack);
                }
            })
            .await;
        }
        Ok(())
    }
}
