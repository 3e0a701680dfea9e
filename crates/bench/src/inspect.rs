//! The one client that asks about the whole repository while the load runs.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use ogv_client::{Change, Listing, Undo};
use ogv_core::api::{Filter, Summary};
use ogv_core::{Entry, Mode, RepoPath, Result};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::load::Shape;
use crate::record::{Count, Timing};
use crate::run::Run;
use crate::{setup, tree};

const LISTS: Duration = Duration::from_secs(5);
const DIGESTS: Duration = Duration::from_secs(60);

/// Until the load ends. Only a fleet's is asked for more than the conflicts.
pub async fn inspect(run: &Run) {
    let conflicts = every(run, LISTS, "listing every conflict", || list_conflicts(run));
    if run.load.shape != Shape::Fleet {
        return conflicts.await;
    }
    let digests = every(run, DIGESTS, "taking the digests", || digest(run));
    tokio::join!(conflicts, digests, every(run, DIGESTS, "searching the history", || search(run)));
}

/// First after half a period, or half the run if that is shorter.
async fn every<F: Future<Output = Result<()>>>(
    run: &Run,
    period: Duration,
    doing: &str,
    work: impl Fn() -> F,
) {
    let mut ticks = interval_at(run.start + period.min(run.end - run.start) / 2, period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    while tokio::time::timeout_at(run.end, ticks.tick()).await.is_ok() && run.is_loaded() {
        run.note(doing, work().await);
    }
}

async fn list_conflicts(run: &Run) -> Result<()> {
    let began = Instant::now();
    let mut listing = run.inspector.client.list_conflicts(Listing::default());
    let first = listing.try_next().await?;
    run.time(Timing::FirstConflicts, began.elapsed());
    let open = listing.try_fold(first.is_some().into(), async |open: u64, _| Ok(open + 1)).await?;
    run.time(Timing::AllConflicts, began.elapsed());
    run.slice().note_open(open);
    Ok(())
}

async fn digest(run: &Run) -> Result<()> {
    let client = &run.inspector.client;
    run.timed(Timing::Digest, async { client.latest().await.and(client.digest().await) }).await.map(drop)
}

/// Lands a change with a label and a path of its own, finds it by each and by its author, and undoes it by label.
async fn search(run: &Run) -> Result<()> {
    let mark = format!("{:016x}", rand::random::<u64>());
    let (labels, path) =
        (BTreeMap::from([("inspection".into(), mark.clone())]), format!("{}/{mark}", tree::HOT_ROOT));
    let (client, path) = (&run.inspector.client, RepoPath::new(path));
    let plan = client
        .plan(vec![Change::Create(Entry { path: path.clone(), mode: Mode::File }, mark.into())])
        .await?;
    let op = client.with_labels(labels.clone()).land(plan, "Leave a mark").await?.op;
    run.count(Count::Acknowledged);
    let author = Some(setup::name(run.inspector.number));
    for (timing, filter) in [
        (Timing::LogByAuthor, Filter { author, ..Filter::default() }),
        (Timing::LogByLabel, Filter { labels: labels.clone(), ..Filter::default() }),
        (Timing::LogByPath, Filter { scope: Some(path.clone()), ..Filter::default() }),
    ] {
        let found: Vec<Summary> = run.timed(timing, client.log(filter).boxed().try_collect()).await?;
        if found.iter().all(|each| each.id != op) {
            run.slice().note_wrong(format!("{timing:?} does not find operation {op}"));
        }
    }
    let undo = Undo { labels, ..Undo::default() };
    run.timed(Timing::UndoByLabel, async { client.land(client.plan_undo(&undo).await?, "").await }).await?;
    run.count(Count::Acknowledged);
    if client.has(&path).await? {
        run.slice().note_wrong(format!("{path} is still there after its creation was undone"));
    }
    Ok(())
}
