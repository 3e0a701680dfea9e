//! Work in the background: recovery at the start, ticks, the catalog and the scrub.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ogv_core::{Code, Cut, Error, Position, Result, StreamId, fail};
use ogv_disk::blocking;
use tokio::time::{sleep, timeout};

use super::{OpenLog, Store, Trouble, UNMARKED, count};
use crate::catalog::Catalog;
use crate::log::Log;
use crate::record::Mark;
use crate::replica::{Input, Replica, TICK};

const RETRY: Duration = Duration::from_millis(500);
/// A fenced node that is still called at its address takes its place back well within this.
const REPLACED: Duration = Duration::from_secs(4);
/// The scrub reads this much and then rests for `SCRUB_REST`: 4 MiB a second.
const SCRUB_BYTES: usize = 256 << 10;
const SCRUB_REST: Duration = Duration::from_micros(62_500);

pub async fn run(store: Weak<Store>, mut catalog: Catalog) {
    // Peers get no answer before this is done, since the first report must list all that the disk holds.
    loop {
        let Some(store) = store.upgrade() else { return };
        let outcome = store.recover(&mut catalog).await;
        store.watch(Trouble::Start, &outcome);
        if outcome.is_ok() {
            let mut state = store.state.lock();
            state.unclaimed = Some(catalog);
            store.join_groups(&mut state);
            break;
        }
        sleep(RETRY).await;
    }
    tokio::spawn(keep_catalog(store.clone()));
    tokio::spawn(scrub(store.clone()));
    while store.upgrade().map(|store| store.tick()).is_some() {
        sleep(TICK).await;
    }
}

async fn keep_catalog(store: Weak<Store>) {
    let mut written = Catalog::default();
    while let Some((period, due)) =
        store.upgrade().map(|it| (it.tuning.catalog_period, it.catalog_due.clone()))
    {
        timeout(period, due.notified()).await.ok();
        let Some(store) = store.upgrade() else { return };
        let (disk, unused) = (store.disk.clone(), store.recent.lock().tidy());
        drop(unused);
        store.watch(Trouble::Gone, &blocking(move || Ok(disk.check_lasting()?)).await);
        store.watch(Trouble::Empty, &store.check_founded());
        let catalog = store.catalog();
        if catalog != written {
            store.uncache(&catalog).await;
            let outcome = store.write_catalog(catalog.clone()).await;
            store.watch(Trouble::Catalog, &outcome);
            for (&group, _) in catalog.incarnations.iter().filter(|(_, known)| !known.is_empty()) {
                store.step(group, Input::Catalogued);
            }
            written = outcome.map_or_else(|_| Catalog::default(), |()| catalog);
        }
    }
}

/// Reads every saved record again and again, slowly, so that damage is found while peers have sound copies.
async fn scrub(store: Weak<Store>) -> Option<()> {
    sleep(RETRY).await;
    loop {
        let (on_disk, mut sound) = (store.upgrade()?.saved_on_disk(), true);
        for last in on_disk.iter() {
            let mut at = Mark::default();
            while at.packs < last.number {
                let step = store.upgrade()?.scrub_from(last.stream, at).await;
                let Ok(next) = step else {
                    sound = false;
                    break;
                };
                let share =
                    if next == at { 1.0 } else { (next.bytes - at.bytes) as f64 / SCRUB_BYTES as f64 };
                sleep(SCRUB_REST.mul_f64(share)).await;
                at = next;
            }
        }
        let pause = store.upgrade()?.tuning.scrub_pause;
        count(&store.upgrade()?.counters.scrubs, usize::from(sound));
        sleep(if sound { pause } else { pause.min(RETRY * 10) }).await;
    }
}

impl Store {
    async fn recover(&self, catalog: &mut Catalog) -> Result<()> {
        for stream in Log::list(&*self.disk)? {
            catalog.streams.entry(stream).or_default();
        }
        let is_empty = catalog.streams.is_empty() && catalog.incarnations.values().all(Vec::is_empty);
        if is_empty && catalog.began_empty.is_none() {
            let disk = self.disk.clone();
            blocking(move || Catalog::note_empty_beginning(&*disk)).await?;
            catalog.began_empty.get_or_insert_default();
        }
        for (&stream, kept) in &mut catalog.streams {
            let log = self.open(stream)?.log;
            kept.end = log.recover(kept.end).await?;
            if self.has_one_seat(stream) {
                let end = kept.end;
                kept.saved = kept.saved.max(blocking(move || log.once_saved(end)).await?);
                if kept.saved > end.packs {
                    let (first, last) = (end.packs + 1, kept.saved);
                    tracing::error!(
                        "acknowledged packs {first} to {last} of stream {stream:?} are damaged or missing on this disk; \
                         unless another node has a copy, restore from a backup"
                    );
                }
            }
        }
        Ok(())
    }

    pub(super) fn has_one_seat(&self, stream: StreamId) -> bool {
        let layout = &self.state.lock().layout;
        layout.group_of(stream).is_some_and(|group| layout.groups[group].seats.len() == 1)
    }

    fn tick(&self) {
        let groups: Vec<u16> = {
            let mut state = self.state.lock();
            state.awaited.retain(|_, waiters| {
                waiters.retain(|waiter| !waiter.is_closed());
                !waiters.is_empty()
            });
            let mut fenced = state.replicas.values().filter_map(|replica| replica.fenced_since());
            let is_replaced = fenced.any(|since| since + REPLACED < self.started.elapsed());
            self.is_replaced.store(is_replaced, Ordering::Relaxed);
            state.replicas.keys().copied().collect()
        };
        groups.into_iter().for_each(|group| self.step(group, Input::Tick));
    }

    /// Fails while a seat of this node waits for an admin to say what its empty disk is.
    fn check_founded(&self) -> Result<()> {
        if self.state.lock().replicas.values().any(|it| it.lacks_founding()) {
            fail!(
                Unavailable,
                "no disk within reach has this node's replica group, and most of its seats' disks are not marked as new";
                "mount the volumes and restart, or start the other holders. Only if the cluster is new or those disks are gone \
                 for good, run each seat's `ogv node FOLDER [--data DIR]` once with `--new-disk`"
            );
        }
        Ok(())
    }

    /// What an admin must say of the disks, if a start waits for that.
    pub fn awaited_mark(&self) -> Option<Error> {
        let is_stuck = |it: &Replica| it.awaits_mark() && !it.can_secure(self.started.elapsed());
        let is_stuck = self.state.lock().replicas.values().any(is_stuck);
        self.check_founded().err().or_else(|| is_stuck.then(|| Error::new(Code::Unavailable, UNMARKED)))
    }

    /// Takes an admin's word, given while this store runs. See [`Config::is_new_disk`](crate::Config::is_new_disk).
    pub fn note_new_disk(&self) {
        let groups = {
            let mut state = self.state.lock();
            state.is_new_disk = true;
            Vec::from_iter(state.replicas.keys().copied())
        };
        groups.into_iter().for_each(|group| self.step(group, Input::Marked));
    }

    fn saved_on_disk(&self) -> Cut {
        let state = self.state.lock();
        let synced =
            |last: Position| Position { number: state.kept(last.stream).end.packs.min(last.number), ..last };
        state.frontier.iter().map(synced).collect()
    }

    async fn uncache(&self, catalog: &Catalog) {
        let with_end =
            |(stream, open): (_, &OpenLog)| Some((open.log.clone(), catalog.streams.get(stream)?.end));
        let logs: Vec<_> = self.logs.lock().iter().filter_map(with_end).collect();
        blocking(move || logs.iter().for_each(|(log, end)| log.uncache(*end))).await
    }

    fn catalog(&self) -> Catalog {
        let state = self.state.lock();
        let mut catalog = state.unclaimed.clone().unwrap_or_default();
        for (group, replica) in &state.replicas {
            catalog.streams.extend(replica.all_kept());
            catalog.incarnations.insert(*group, replica.incarnations().to_vec());
            catalog.closed.extend(replica.closed_at().map(|cut| (*group, cut.clone())));
        }
        catalog
    }

    async fn write_catalog(&self, catalog: Catalog) -> Result<()> {
        let logs: Vec<Arc<Log>> = self.logs.lock().values().map(|open| open.log.clone()).collect();
        for log in logs {
            log.sync_index().await?;
        }
        let disk = self.disk.clone();
        blocking(move || catalog.write(&*disk)).await
    }

    /// Checks some records and their index entries, or repairs the first. Says where to go on from.
    async fn scrub_from(&self, stream: StreamId, at: Mark) -> Result<Mark> {
        let check = move |log: &Log, end: Mark| {
            let records = log.read(at, end.bytes, SCRUB_BYTES).unwrap_or_default();
            log.index_runs(at, &records)?;
            Ok(at.past_all(&records))
        };
        let next = self.on_disk(stream, check).await?;
        if next == at {
            self.repair(stream, at).await?;
        }
        let past = |mark: Mark| Trouble::Damage(Position { stream, number: mark.packs + 1 });
        self.state.lock().alarms.extract_if(past(at)..past(next), |_, _| true).for_each(drop);
        Ok(next)
    }
}
