//! What the tasks of one run share.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ogv_client::Client;
use ogv_core::{Error, FileId, OpId, Token};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::agent::Agent;
use crate::check::Verdict;
use crate::checkout::Cuts;
use crate::decide::Desk;
use crate::load::Load;
use crate::probe::Probes;
use crate::record::{Count, Header, Slice, Timing};
use crate::schedule::Skew;
use crate::setup::Files;

pub struct Run {
    /// For what is no part of the load.
    pub sponsor: Client,
    pub load: Load,
    pub start: Instant,
    /// When the last operation is due.
    pub end: Instant,
    /// Tells this run's new files and appended lines from those of earlier runs with its seed.
    pub nonce: u64,
    /// This process's own, by ascending number.
    pub agents: Vec<Agent>,
    /// For each grant whose held edits this process decides, an index into `agents`.
    pub owners: FxHashMap<OpId, usize>,
    pub files: Files,
    pub skew: Skew,
    /// Files that this process created, oldest first, each with a token that has it. Its deletes take
    /// them, so the tree keeps its size.
    pub created: Mutex<VecDeque<(FileId, Token)>>,
    pub cuts: Cuts,
    pub desk: Desk,
    pub probes: Probes,
    pub slice_seconds: u32,
    pub slices: Mutex<Vec<Slice>>,
    /// Every task that the run spawns, so that none outlives it.
    tasks: Mutex<Option<JoinSet<()>>>,
}

impl Run {
    /// `grants` has every client that any load has had, so that none's held edits are left undecided.
    pub fn new(
        sponsor: Client,
        header: &Header,
        start: Instant,
        agents: Vec<Agent>,
        files: Files,
        grants: &[(OpId, u32)],
    ) -> Self {
        let load = header.load.clone();
        let owner =
            |number: u32| agents.binary_search_by_key(&(number % load.clients), |agent| agent.number).ok();
        Self {
            sponsor,
            start,
            end: start + Duration::from_secs(load.seconds.into()),
            nonce: rand::random(),
            owners: grants.iter().filter_map(|&(grant, number)| Some((grant, owner(number)?))).collect(),
            agents,
            files,
            skew: Skew::new(load.seed, load.files),
            created: Mutex::default(),
            cuts: Cuts::default(),
            desk: Desk::default(),
            probes: Probes::new(start),
            slice_seconds: header.slice_seconds,
            slices: Mutex::default(),
            tasks: Mutex::new(Some(JoinSet::new())),
            load,
        }
    }

    /// The slice that the present falls in.
    pub fn slice(&self) -> MappedMutexGuard<'_, Slice> {
        MutexGuard::map(self.slices.lock(), |slices| {
            let now = (self.start.elapsed().as_secs() / u64::from(self.slice_seconds)) as usize;
            slices.resize_with(slices.len().max(now + 1), Slice::default);
            &mut slices[now]
        })
    }

    pub fn count(&self, what: Count) {
        self.slice().add(what, 1);
    }

    pub fn total(&self, what: Count) -> u64 {
        self.slices.lock().iter().map(|slice| slice.count(what)).sum()
    }

    pub fn time(&self, what: Timing, time: Duration) {
        self.slice().time(what).record(time);
    }

    pub fn check<T>(&self, verdict: Verdict<T>) -> Option<T> {
        verdict.map_err(|wrong| self.slice().note_wrong(wrong)).ok()
    }

    /// Counts a failure of anything but an operation of the schedule.
    pub fn note<T>(&self, doing: &str, outcome: Result<T, Error>) -> Option<T> {
        outcome
            .map_err(|error| self.slice().note_error(Count::OtherFailed, 1, format!("{doing}: {error}")))
            .ok()
    }

    /// Records an operation of the schedule. One that did not land counts with the time that it had taken.
    pub fn finish(&self, region: usize, hot: bool, due: Instant, outcome: Outcome) {
        let (now, mut slice) = (Instant::now(), self.slice());
        match outcome {
            Outcome::Landed { submitted } => {
                slice.add(if now < self.end { Count::Landed } else { Count::LandedLate }, 1);
                slice.add(Count::HotLanded, hot.into());
                slice.regions.entry(region).or_default().from_submit.record(now - submitted);
            }
            Outcome::Failed(error) => slice.note_error(Count::Failed, 1, error.message),
            Outcome::Missed => slice.add(Count::Missed, 1),
        }
        slice.regions.entry(region).or_default().from_due.record(now - due);
        slice.time(if hot { Timing::Hot } else { Timing::Ordinary }).record(now - due);
    }

    pub fn spawn<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        task: impl FnOnce(Arc<Run>) -> F,
    ) {
        if let Some(tasks) = &mut *self.tasks.lock() {
            reap(tasks);
            tasks.spawn(task(self.clone()));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.tasks.lock().as_mut().is_none_or(|tasks| {
            reap(tasks);
            tasks.is_empty()
        })
    }

    /// Ends the spawned tasks, and lets no more begin.
    pub async fn stop(&self) {
        let tasks = self.tasks.lock().take();
        tasks.unwrap_or_default().shutdown().await;
    }
}

fn reap(tasks: &mut JoinSet<()>) {
    while let Some(ended) = tasks.try_join_next() {
        ended.expect("a task of the benchmark does not panic");
    }
}

#[derive(Clone)]
pub enum Outcome {
    Landed { submitted: Instant },
    Failed(Error),
    Missed,
}
