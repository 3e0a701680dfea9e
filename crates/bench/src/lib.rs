//! A seeded load of agents on a synthetic monorepo. It uses only the public client, and checks every answer.
//!
//! `setup` imports the `tree` and grants the keys. `drive` follows the `schedule`, and `land`, `hot`,
//! `decide`, `checkout` and `beside` do the work. Each process keeps a [`Record`], and a [`Summary`] adds them up.

mod agent;
mod backlog;
mod beside;
mod check;
mod checkout;
mod decide;
mod drive;
mod histogram;
mod hot;
mod land;
mod load;
mod meter;
mod probe;
mod record;
mod run;
mod schedule;
mod search;
mod setup;
mod summary;
mod text;
mod tree;
mod watch;

use std::fs::File;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ogv_client::Client;
use ogv_core::{Result, fail};
use tokio::time::{Instant, sleep_until};

use crate::agent::Agent;
pub use crate::backlog::Backlog;
pub use crate::histogram::Percentiles;
pub use crate::load::{Beside, Load, Options, Shape, Share};
use crate::meter::own_cpu_seconds;
pub use crate::record::{Count, Record, Timing};
use crate::record::{Ending, Header, Line, RECORD_FORMAT};
use crate::run::Run;
use crate::setup::Survey;
pub use crate::summary::{Figures, Moment, Questions, Step, Summary, Window};
use crate::watch::Reporter;

/// How long a client retries one request: longer than the cuts and restarts that a run should ride out.
const PATIENCE: Duration = Duration::from_secs(120);
/// From the end of the setup to the first arrival, in which the clients' tasks start.
const LEAD_IN: Duration = Duration::from_millis(100);

/// Progress, for whoever is watching.
pub enum Event<'a> {
    Stage(&'static str),
    Importing { done: u64, total: u64 },
    Running { load: &'a Load, moment: Moment },
    Tried(&'a Step),
}

pub type Watcher = Arc<dyn Fn(Event) + Send + Sync>;

pub struct Bench {
    /// A person, who grants the agents. Every process of a run needs the same key.
    pub sponsor: Client,
    pub share: Share,
    /// Whether to compare the regions' digests, and the count of operations, at the end.
    pub digests: bool,
    pub watcher: Watcher,
}

impl Bench {
    /// Grants this share's keys and imports its files, unless they are there.
    pub async fn set_up(&self, load: &Load) -> Result<()> {
        self.own_part(load).await.map(drop)
    }

    async fn own_part(&self, load: &Load) -> Result<(Vec<Agent>, Survey)> {
        (self.watcher)(Event::Stage("granting keys and listing files"));
        let numbers = self.share.clients(load.clients, &self.sponsor.cluster().layout().layout.regions())?;
        let agents = setup::agents(&self.sponsor, &numbers).await?;
        let survey = Survey::take(&self.sponsor, load.files).await?;
        survey.import(load, &agents, &self.watcher).await?;
        Ok((agents, survey))
    }

    /// Makes this share of the load, from `start` or else as soon as it is set up.
    pub async fn run(&self, load: &Load, start: Option<SystemTime>, report: Option<File>) -> Result<Record> {
        let (agents, survey) = self.own_part(load).await?;
        let (files, grants) = setup::complete(&self.sponsor, load, survey, &self.watcher).await?;
        agents.iter().try_for_each(|agent| agent.client.observe(&self.sponsor.token()))?;
        (self.watcher)(Event::Stage("connecting the clients"));
        setup::greet(&agents).await;
        let stamp = self.sponsor.cluster().now();
        let operations =
            if self.digests { Some(watch::count_operations(&self.sponsor).await?) } else { None };
        let header = Header {
            format: RECORD_FORMAT,
            load: load.clone(),
            share: self.share.clone(),
            regions: self.sponsor.cluster().layout().layout.regions(),
            clients: agents.len() as u32,
            slice_seconds: if load.seconds > 300 { 5 } else { 1 },
            operations,
        };
        let mut reporter = Reporter::new(report, self.watcher.clone());
        reporter.write(&Line::Header(header.clone()))?;

        (self.watcher)(Event::Stage("waiting for the start"));
        let run =
            Arc::new(Run::new(self.sponsor.clone(), &header, instant_of(start)?, agents, files, &grants));
        if let Some(late) = Instant::now().checked_duration_since(run.start) {
            run.slice().note_error(
                Count::OtherFailed,
                1,
                format!("a part was ready {late:.1?} after the start"),
            );
        }
        let ending = tokio::select! {
            ending = self.conduct(&run, operations, stamp) => ending,
            () = reporter.follow(&run) => unreachable!("it reports until it is dropped"),
        };
        let slices = run.slices.lock().clone();
        reporter.flush(&run, &slices)?;
        reporter.write(&Line::Ending(ending.clone()))?;
        Ok(Record { header, slices, ending: Some(ending) })
    }

    async fn conduct(&self, run: &Arc<Run>, before: Option<u64>, stamp: u64) -> Ending {
        let servers = async { if run.agents[0].number == 0 { Some(watch::meter(run).await) } else { None } };
        let own_cpu = async {
            sleep_until(run.start).await;
            let at_start = own_cpu_seconds();
            sleep_until(run.end).await;
            (self.watcher)(Event::Stage("waiting for the conflicts to drain"));
            own_cpu_seconds() - at_start
        };
        let ((drained, open_conflicts), servers, generator_cpu_seconds) =
            tokio::join!(watch::sweep_beside(run, drive::drive(run)), servers, own_cpu);
        run.stop().await;
        if run.load.shape == Shape::Append && drained.is_some() {
            run.note("reading the log", watch::check_log(run).await);
        }
        let (mut digests, mut other_operations) = (None, 0);
        if let Some(before) = before {
            (self.watcher)(Event::Stage("comparing the regions"));
            digests = run.note("comparing digests", watch::compare_regions(run).await);
            let surplus =
                digests.map_or(0, |after| after.operations.saturating_sub(before + run.total(Count::Sent)));
            if surplus > 0 && self.share == Share::default() {
                let counted = watch::count_others(&self.sponsor, stamp, surplus).await;
                other_operations = run.note("looking for other writers", counted).unwrap_or(0);
            }
        }
        let drain_ms = drained.map(|time| time.as_millis() as f64);
        Ending { drain_ms, open_conflicts, digests, other_operations, generator_cpu_seconds, servers }
    }
}

/// A start that has passed is kept, so that a late part stays in step with the others and shows its delay.
fn instant_of(start: Option<SystemTime>) -> Result<Instant> {
    match start.map(|start| start.duration_since(SystemTime::now())) {
        None => Ok(Instant::now() + LEAD_IN),
        Some(Ok(wait)) => Ok(Instant::now() + wait),
        Some(Err(past)) if past.duration() < PATIENCE => Ok(Instant::now() - past.duration()),
        Some(Err(past)) => {
            fail!(Invalid, "the start was {:.0?} ago; give a later one, in seconds", past.duration())
        }
    }
}
