//! What goes on around the load: draining conflicts, metering the nodes, reporting, and the last checks.

use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ogv_client::Client;
use ogv_core::{Digests, Result};
use tokio::time::{Instant, sleep, sleep_until};

use crate::meter::{Meter, Usage};
use crate::record::{Count, Line, Slice};
use crate::run::Run;
use crate::summary::Moment;
use crate::tree::Shared;
use crate::{Event, Watcher, arbiters, hot};

const SWEEP: Duration = Duration::from_millis(100);
const METER: Duration = Duration::from_secs(5);
/// No conflict may show for this long, as an edit can be displaced by one that is still on its way.
const QUIET: Duration = Duration::from_millis(600);
const LONGEST_DRAIN: Duration = Duration::from_secs(30);
/// A digest hashes every file that changed since the last.
const DIGEST_PATIENCE: Duration = Duration::from_secs(600);

/// Once the load has landed, has conflicts closed until none is open. Gives how long after the last arrival that
/// was, and what is still open.
pub async fn drain(run: &Arc<Run>) -> (Option<Duration>, u64) {
    let mut open = 0;
    let sweeping = async {
        let mut clear_since = None;
        loop {
            let swept = run.note("listing conflicts", arbiters::sweep(run).await);
            let now = Instant::now();
            open = swept.unwrap_or(open);
            run.slice().note_open(open);
            clear_since = (swept == Some(0)).then(|| clear_since.unwrap_or(now));
            if let Some(since) = clear_since.filter(|&since| now - since >= QUIET && run.is_idle()) {
                return since.saturating_duration_since(run.end);
            }
            sleep(SWEEP).await;
        }
    };
    (tokio::time::timeout(LONGEST_DRAIN, sweeping).await.ok(), open)
}

/// What the nodes use from the start of the load to its end. It asks often, as a restart resets their counters.
pub async fn meter(run: &Run) -> Usage {
    let (mut meter, mut next) = (Meter::default(), run.start);
    loop {
        sleep_until(next).await;
        let nodes = run.sponsor.with_timeout(METER).status().await;
        meter.sample(run.note("asking for the nodes' status", nodes).unwrap_or_default());
        if next == run.end {
            return meter.usage;
        }
        next = run.end.min(next + METER);
    }
}

/// Tells the watcher and the report file of each slice, once it is over.
pub struct Reporter {
    file: Option<File>,
    watcher: Watcher,
    reported: usize,
}

impl Reporter {
    pub fn new(file: Option<File>, watcher: Watcher) -> Self {
        Self { file, watcher, reported: 0 }
    }

    pub fn write(&mut self, line: &Line) -> Result<()> {
        let Some(file) = &mut self.file else { return Ok(()) };
        let mut text = serde_json::to_vec(line).expect("a record is plain data");
        text.push(b'\n');
        Ok(file.write_all(&text)?)
    }

    /// Never returns.
    pub async fn follow(&mut self, run: &Run) {
        loop {
            sleep_until(
                run.start + Duration::from_secs((self.reported as u64 + 1) * u64::from(run.slice_seconds)),
            )
            .await;
            drop(run.slice());
            let slice = run.slice_at(self.reported);
            run.note("writing the report", self.next(run, slice));
        }
    }

    pub fn flush(&mut self, run: &Run, slices: &[Slice]) -> Result<()> {
        slices[self.reported..].iter().try_for_each(|slice| self.next(run, slice.clone()))?;
        Ok(run.ledger.iter().try_for_each(|ledger| ledger.write())?)
    }

    fn next(&mut self, run: &Run, slice: Slice) -> Result<()> {
        let second = self.reported as u32 * run.slice_seconds;
        self.reported += 1;
        if second < run.load.seconds {
            let moment = Moment::of(&slice, second, run.slice_seconds.min(run.load.seconds - second));
            (self.watcher)(Event::Running { load: &run.load, moment });
        }
        self.write(&Line::Slice(slice))?;
        Ok(run.ledger.iter().try_for_each(|ledger| ledger.write())?)
    }
}

pub async fn count_operations(sponsor: &Client) -> Result<u64> {
    sponsor.latest().await?;
    Ok(sponsor.with_timeout(DIGEST_PATIENCE).digest().await?.0.operations)
}

/// Every region's digests at one cut, which holds all that was acknowledged. They must be equal.
pub async fn compare_regions(run: &Run) -> Result<Digests> {
    run.agents
        .iter()
        .chain(&run.arbiters.agents)
        .try_for_each(|agent| run.sponsor.observe(&agent.client.token()))?;
    run.sponsor.latest().await?;
    let exact = run.sponsor.snapshot().await?.with_timeout(DIGEST_PATIENCE);
    let regions = exact.cluster().layout().layout.regions();
    let digests = try_join_all(regions.iter().map(|region| exact.digest_in(region))).await?;
    if digests.iter().any(|(each, _)| *each != digests[0].0) {
        let each = Vec::from_iter(regions.iter().zip(digests.iter().map(|(digests, _)| digests)));
        run.slice().note_wrong(format!("the regions' digests differ at {}: {each:?}", exact.token()));
    }
    Ok(digests[0].0)
}

/// Once nothing is open, the log has each of this process's appends exactly once.
pub async fn check_log(run: &Run) -> Result<()> {
    run.sponsor.latest().await?;
    let view = run.sponsor.read_path(Shared::Log.path()).await?;
    run.check(hot::check_log(&view, run.nonce, run.total(Count::HotLanded), run.total(Count::Failed)));
    Ok(())
}
