//! What goes on around the load: sweeping for conflicts, metering the nodes, reporting, and the last checks.

use std::fs::File;
use std::io::Write;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use ogv_client::Client;
use ogv_core::api::Filter;
use ogv_core::{Digests, Result, Wanted};
use tokio::time::{Instant, sleep, sleep_until};

use crate::meter::{Meter, Usage};
use crate::record::{Count, Line, Slice};
use crate::run::Run;
use crate::summary::Moment;
use crate::{Event, Watcher, decide, hot, setup};

const SWEEP: Duration = Duration::from_millis(200);
const METER: Duration = Duration::from_secs(5);
/// No conflict may show for this long, as an edit can be displaced by one that is still on its way.
const QUIET: Duration = Duration::from_millis(600);
const LONGEST_DRAIN: Duration = Duration::from_secs(30);
/// A digest hashes every file that changed since the last.
const DIGEST_PATIENCE: Duration = Duration::from_secs(600);

/// Has held edits decided, during `load` and then until nothing is open. Gives how long after the last
/// arrival that was, and what is still open.
pub async fn sweep_beside(run: &Arc<Run>, load: impl Future<Output = ()>) -> (Option<Duration>, u64) {
    let (mut open, ended) = (0, OnceLock::new());
    let sweeping = async {
        sleep_until(run.start).await;
        let mut clear_since = None;
        loop {
            let began = Instant::now();
            let swept = run.note("listing conflicts", decide::sweep(run).await);
            let now = Instant::now();
            open = swept.unwrap_or(open);
            clear_since = (swept == Some(0)).then(|| clear_since.unwrap_or(now));
            match clear_since.zip(ended.get()) {
                Some((since, &ended)) if now - since.max(ended) >= QUIET && run.is_idle() => {
                    return since.saturating_duration_since(run.end);
                }
                // A long list is asked for less often, so that it leaves the nodes time to shorten it.
                _ => {
                    sleep(
                        (if now < run.end { SWEEP } else { SWEEP / 2 })
                            .max((2 * (now - began)).min(8 * SWEEP)),
                    )
                    .await
                }
            }
        }
    };
    let giving_up = async {
        load.await;
        ended.get_or_init(Instant::now);
        sleep(LONGEST_DRAIN).await;
    };
    let drained = tokio::select! {
        drained = sweeping => Some(drained),
        () = giving_up => None,
    };
    (drained, open)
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
            let slice = run.slices.lock()[self.reported].clone();
            run.note("writing the report", self.next(run, slice));
        }
    }

    pub fn flush(&mut self, run: &Run, slices: &[Slice]) -> Result<()> {
        slices[self.reported..].iter().try_for_each(|slice| self.next(run, slice.clone()))
    }

    fn next(&mut self, run: &Run, slice: Slice) -> Result<()> {
        let second = self.reported as u32 * run.slice_seconds;
        self.reported += 1;
        if second < run.load.seconds {
            let moment = Moment::of(&slice, second, run.slice_seconds.min(run.load.seconds - second));
            (self.watcher)(Event::Running { load: &run.load, moment });
        }
        self.write(&Line::Slice(slice))
    }
}

pub async fn count_operations(sponsor: &Client) -> Result<u64> {
    sponsor.latest().await?;
    Ok(sponsor.with_timeout(DIGEST_PATIENCE).digest().await?.0.operations)
}

/// Every region's digests at one cut, which holds all that was acknowledged. They must be equal.
pub async fn compare_regions(run: &Run) -> Result<Digests> {
    run.agents.iter().try_for_each(|agent| run.sponsor.observe(&agent.client.token()))?;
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

/// Counts, up to `most`, the operations that keys outside the load have signed since `stamp`.
pub async fn count_others(sponsor: &Client, stamp: u64, most: u64) -> Result<u64> {
    let names = sponsor.all_authors().await?.into_iter().map(|author| author.grant.name);
    let mut found = 0;
    for name in
        std::collections::BTreeSet::from_iter(names.filter(|name| setup::client_number(name).is_none()))
    {
        let filter = Filter { author: Some(name), stamps: Some(stamp..u64::MAX), ..Filter::default() };
        found +=
            sponsor.log(filter).take((most - found) as usize).try_fold(0, async |sum, _| Ok(sum + 1)).await?;
    }
    Ok(found)
}

/// Once nothing is open, the log has each of this process's appends exactly once.
pub async fn check_log(run: &Run) -> Result<()> {
    let (view, _) = run.agents[0].read(run, run.files.log, Wanted::default()).await?;
    run.check(hot::check_log(&view, run.nonce, run.total(Count::HotLanded), run.total(Count::Failed)));
    Ok(())
}
