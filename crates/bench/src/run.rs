//! What the tasks of one run share.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use ogv_client::{Client, Landed};
use ogv_core::{FileView, OpId};
use parking_lot::{MappedMutexGuard, Mutex};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::agent::Agent;
use crate::arbiters::Arbiters;
use crate::check::Verdict;
use crate::checkout::Cuts;
use crate::failure::Failure;
use crate::files::Files;
use crate::held::Desk;
use crate::load::Load;
use crate::probe::Probes;
use crate::record::{Count, Header, Slice, Timing};
use crate::schedule::Skew;
use crate::setup::Staff;
use crate::slices::Slices;
use crate::{Bench, Ledger};

pub struct Run {
    /// For what is no part of the load.
    pub sponsor: Client,
    pub ledger: Option<Arc<Ledger>>,
    pub load: Load,
    pub regions: Vec<String>,
    pub start: Instant,
    /// When the last operation is due.
    pub end: Instant,
    /// Tells this run's new files and appended lines from those of earlier runs with its seed.
    pub nonce: u64,
    /// This process's own, by ascending number.
    pub agents: Vec<Agent>,
    pub arbiters: Arbiters,
    pub inspector: Agent,
    pub files: Files,
    /// The log's length, as last seen.
    pub log_lines: AtomicU32,
    pub skew: Skew,
    pub cuts: Cuts,
    pub desk: Desk,
    pub probes: Probes,
    pub slice_seconds: u32,
    slices: Slices,
    /// Every task that the run spawns, so that none outlives it.
    tasks: Mutex<Option<JoinSet<()>>>,
}

impl Run {
    pub fn new(bench: &Bench, header: &Header, start: Instant, staff: Staff, files: Files) -> Self {
        let load = header.load.clone();
        Self {
            sponsor: bench.sponsor.clone(),
            ledger: bench.ledger.clone(),
            regions: header.regions.clone(),
            start,
            end: start + Duration::from_secs(load.seconds.into()),
            nonce: rand::random(),
            agents: staff.agents,
            arbiters: Arbiters::new(staff.arbiters),
            inspector: staff.inspector,
            files,
            log_lines: AtomicU32::default(),
            skew: Skew::new(load.seed, load.files),
            cuts: Cuts::default(),
            desk: Desk::default(),
            probes: Probes::new(start),
            slice_seconds: header.slice_seconds,
            slices: Slices::default(),
            tasks: Mutex::new(Some(JoinSet::new())),
            load,
        }
    }

    /// Whether this is the process that does what a run does only once.
    pub fn is_first(&self) -> bool {
        self.agents[0].number == 0
    }

    /// Whether operations are still falling due.
    pub fn is_loaded(&self) -> bool {
        Instant::now() < self.end
    }

    /// For choices about an operation, which differ each time that it comes up.
    pub fn dice(&self, op: OpId) -> SmallRng {
        SmallRng::seed_from_u64(u64::from_le_bytes(op.0.as_chunks().0[0]) ^ self.sponsor.cluster().now())
    }

    /// The slice that the present falls in.
    pub fn slice(&self) -> MappedMutexGuard<'_, Slice> {
        self.slices.own(|| self.present())
    }

    fn present(&self) -> usize {
        (self.start.elapsed().as_secs() / u64::from(self.slice_seconds)) as usize
    }

    /// All that has been recorded in one slice.
    pub fn slice_at(&self, number: usize) -> Slice {
        self.slices.merged(number)
    }

    /// The same for each that has any record.
    pub fn slices(&self) -> Vec<Slice> {
        (0..self.slices.len()).map(|number| self.slice_at(number)).collect()
    }

    pub fn count(&self, what: Count) {
        self.slice().add(what, 1);
    }

    /// Takes the answer to a change of any kind.
    pub fn note_if_saved(&self, landed: &Landed) {
        if landed.saved {
            self.count(Count::Acknowledged);
            self.ledger.iter().for_each(|ledger| ledger.add(landed.op));
        }
    }

    pub fn total(&self, what: Count) -> u64 {
        self.slices.total(what)
    }

    pub fn time(&self, what: Timing, time: Duration) {
        self.slice().time(what).record(time);
    }

    /// Records how long a call takes, whether or not it succeeds.
    pub async fn timed<T>(&self, what: Timing, call: impl Future<Output = T>) -> T {
        let began = Instant::now();
        let outcome = call.await;
        self.time(what, began.elapsed());
        outcome
    }

    pub fn count_reads<'a>(&self, views: impl IntoIterator<Item = &'a FileView>) {
        let (reads, bytes) =
            views.into_iter().fold((0, 0), |(reads, bytes), view| (reads + 1, bytes + view.lines.text.len()));
        let mut slice = self.slice();
        slice.add(Count::Reads, reads);
        slice.add(Count::BytesRead, bytes as u64);
    }

    pub fn check<T>(&self, verdict: Verdict<T>) -> Option<T> {
        verdict.map_err(|wrong| self.slice().note_wrong(wrong)).ok()
    }

    /// Counts a failure of anything but an operation of the schedule.
    pub fn note<T>(&self, doing: &str, outcome: Result<T, impl Into<Failure>>) -> Option<T> {
        let count = |failure: Failure| {
            let cause = format!("{doing}: {}", failure.cause());
            self.slice().note_failure(Count::OtherFailed, cause, format!("{doing}: {failure}"));
        };
        outcome.map_err(Into::into).map_err(count).ok()
    }

    /// Records an operation of the schedule. One that did not land counts with the time that it had taken.
    pub fn finish(&self, region: usize, hot: bool, due: Instant, outcome: Outcome) {
        let (now, mut slice) = (Instant::now(), self.slice());
        let is_several = matches!(outcome, Outcome::Landed(Done { is_several: true, .. }));
        match outcome {
            Outcome::Landed(Done { submitted, .. }) => {
                slice.add(if now < self.end { Count::Landed } else { Count::LandedLate }, 1);
                slice.add(Count::HotLanded, hot.into());
                slice.regions.entry(region).or_default().from_submit.record(now - submitted);
            }
            Outcome::Failed(failure) => {
                slice.note_failure(Count::Failed, failure.cause(), failure.to_string())
            }
            Outcome::Missed => slice.add(Count::Missed, 1),
        }
        let times = slice.regions.entry(region).or_default();
        if is_several { &mut times.several_files } else { &mut times.one_file }.record(now - due);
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

/// An operation of the schedule that has landed.
#[derive(Clone, Copy)]
pub struct Done {
    pub submitted: Instant,
    /// Whether it changes several files.
    pub is_several: bool,
}

#[derive(Clone)]
pub enum Outcome {
    Landed(Done),
    Failed(Failure),
    Missed,
}
