//! Large and uneven work, done beside the load.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use ogv_client::{Change, Landed, Parcel, Wish};
use ogv_core::api::Target;
use ogv_core::{FileView, Hash, RepoPath, Result, Wanted};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use crate::agent::{Agent, Sought};
use crate::land::Work;
use crate::load::Beside;
use crate::record::{Count, Timing};
use crate::run::Run;
use crate::schedule::replaced;
use crate::text::Writer;
use crate::{checkout, held, tree};

/// About 3 KB a file, so 190 MB in all at full size.
const REFORMATTED_LINES: u32 = 250;
const BINARY_BYTES: usize = 200 << 20;
const LINE_BYTES: usize = 3 << 20;
const REVERSED: usize = 2000;
const BURST: usize = 100;
const READS_AT_ONCE: usize = 256;
/// The files of a large change that are read back.
const CHECKED: usize = 100;
const MESSAGE: &str = "Work beside the load";

/// Repeats the work through the middle half of the run, resting as long as each round took.
pub async fn repeat(run: Arc<Run>, work: Beside) {
    let (quarter, mut rng) = ((run.end - run.start) / 4, SmallRng::seed_from_u64(run.nonce));
    let who = run.agents.len() - 1;
    sleep_until(run.start + quarter).await;
    while Instant::now() < run.end - quarter {
        let began = Instant::now();
        let marking = async {
            loop {
                run.count(Count::BesideActive);
                sleep(Duration::from_millis(100)).await;
            }
        };
        let outcome = tokio::select! {
            never = marking => never,
            outcome = once(&run, who, work, &mut rng) => outcome,
        };
        if run.note("the work beside the load", outcome).is_some() {
            run.time(Timing::Beside, began.elapsed());
        }
        sleep_until((Instant::now() + began.elapsed()).min(run.end - quarter)).await;
    }
}

async fn once(run: &Arc<Run>, who: usize, work: Beside, rng: &mut SmallRng) -> Result<()> {
    let agent = &run.agents[who];
    let path = RepoPath::new(format!("{}/beside/{:016x}", tree::ROOT, rng.r#gen::<u64>()));
    match work {
        Beside::Reformat | Beside::Move => large_change(run, who, work, rng).await,
        Beside::Binary => {
            let mut rng = SmallRng::seed_from_u64(rng.r#gen());
            let random = move || {
                let mut bytes = vec![0; BINARY_BYTES];
                rng.fill_bytes(&mut bytes[1..]);
                bytes
            };
            whole_file(run, agent, path, aside(random).await).await.map(drop)
        }
        Beside::LongLine => {
            let mut line = Writer::new(rng.r#gen()).lines((LINE_BYTES / 30) as u32);
            line.retain(|&byte| byte != b'\n');
            line.truncate(LINE_BYTES);
            let file = whole_file(run, agent, path, line.clone()).await?;
            line[LINE_BYTES / 2] = b'$';
            let plan = agent.client.plan(vec![Change::To(file, Wish::Write(line.into()))]).await?;
            agent.note(run, &agent.client.land(plan, MESSAGE).await?);
            Ok(())
        }
        Beside::Reversed => reversed(run, agent, path).await,
        Beside::Checkouts => {
            let (due, seeds) = (Instant::now(), Vec::from_iter((0..BURST).map(|_| rng.r#gen())));
            let take =
                |seed| async move { checkout::checkout(run, due, &mut SmallRng::seed_from_u64(seed)).await };
            try_join_all(seeds.into_iter().map(take)).await.map(drop)
        }
    }
}

/// Keeps long computing off the threads that the small writers' times depend on.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("the work does not panic")
}

/// Lands it on a thread of its own, as signing it takes long.
async fn land(run: &Arc<Run>, agent: &Agent, work: &mut Work) -> Result<Landed> {
    work.is_large = true;
    let (plan, client, runtime) =
        (work.plan(agent).await?, agent.client.clone(), tokio::runtime::Handle::current());
    let landed = aside(move || runtime.block_on(client.land(plan, MESSAGE))).await?;
    agent.note(run, &landed);
    Ok(landed)
}

async fn large_change(run: &Arc<Run>, who: usize, kind: Beside, rng: &mut SmallRng) -> Result<()> {
    let (agent, count, mut work) = (&run.agents[who], run.load.beside_files, Work::default());
    let (first, directory) =
        (rng.gen_range(0..=run.load.files - count), format!("moved{:08x}", rng.next_u32()));
    let lines = (kind == Beside::Move).then_some(0..0);
    for files in Vec::from_iter(first..first + count).chunks(READS_AT_ONCE) {
        let sought = files.iter().map(|&file| Sought { lines: lines.clone(), ..run.files.numbered(file) });
        for (&file, view) in files.iter().zip(agent.read(run, &Vec::from_iter(sought)).await?) {
            if kind == Beside::Move {
                work.rename(&view, Some(tree::path_in(&directory, file)));
            } else {
                let added = run.load.lines(file).min(REFORMATTED_LINES);
                let at = replaced(view.total_lines, added, run.load.lines(file), rng);
                work.splice(&view, [(at, Writer::new(rng.r#gen()).lines(added))]);
            }
        }
    }
    let landed = land(run, agent, &mut work).await?;
    run.slice().add(Count::BesideHeld, landed.held.into());
    held::after_landing(run, who, &landed);
    work.check_sample(run, agent, &landed, CHECKED).await
}

/// Adds a file, and reads all of it back.
async fn whole_file(run: &Arc<Run>, agent: &Agent, path: RepoPath, bytes: Vec<u8>) -> Result<Arc<FileView>> {
    let (hash, bytes) = aside(move || (Hash::of(&bytes), bytes)).await;
    let mut work = Work::default();
    work.create(path.clone(), bytes);
    land(run, agent, &mut work).await?;
    let view = agent.client.read(Target::Path(path.clone()), Wanted::default()).await?;
    let found = match &view.lines.blob {
        // The client checks the chunks against this hash.
        Some(blob) => agent.client.blob(blob).try_for_each(|_| async { Ok(()) }).await.map(|()| blob.hash)?,
        None => Hash::of(&view.lines.text),
    };
    run.check(if found == hash { Ok(()) } else { Err(format!("{path} came back with other bytes")) });
    Ok(Arc::new(view))
}

/// A chain of operations that each rewrite the last one's lines. All are sent at once, the newest first.
async fn reversed(run: &Arc<Run>, agent: &Agent, path: RepoPath) -> Result<()> {
    let (mut chain, mut writer) = (Vec::<Parcel>::new(), Writer::new(run.nonce));
    let mut view = whole_file(run, agent, path.clone(), writer.lines(20)).await?;
    for _ in 0..REVERSED {
        let change = Change::To(view.clone(), Wish::Splice(0..20, writer.lines(20).into()));
        let parcel = agent.client.sign(agent.client.plan(vec![change]).await?, MESSAGE)?;
        view = Arc::new(parcel.applied_to(&view)?);
        chain.push(parcel);
        tokio::task::yield_now().await;
    }
    for landed in try_join_all(Vec::from_iter(chain.iter().rev().map(|it| agent.client.deliver(it)))).await? {
        agent.note(run, &landed);
    }
    if agent.client.cat(path.clone()).await? != view.lines.text {
        run.slice().note_wrong(format!("{path} is not as the last of a chain of operations left it"));
    }
    Ok(())
}
