//! Large and uneven work, done beside the load.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::Ack;
use ogv_core::{Entry, FileId, Hash, Mode, RepoPath, Result, Wanted, count_lines};
use ogv_edit::{Draft, Sealed};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

use crate::agent::Agent;
use crate::load::Beside;
use crate::record::{Count, Timing};
use crate::run::Run;
use crate::schedule::replaced;
use crate::text::Writer;
use crate::{check, checkout, tree};

/// About 3 KB a file, so 190 MB in all at full size.
const REFORMATTED_LINES: u32 = 250;
const BINARY_BYTES: usize = 200 << 20;
const LINE_BYTES: usize = 3 << 20;
const REVERSED: usize = 2000;
const BURST: usize = 100;
const READS_AT_ONCE: usize = 64;

/// Repeats the work through the middle half of the run, resting as long as each round took.
pub async fn repeat(run: Arc<Run>, work: Beside) {
    let (quarter, mut rng) = ((run.end - run.start) / 4, SmallRng::seed_from_u64(run.nonce));
    let agent = &run.agents[run.agents.len() - 1];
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
            outcome = once(&run, agent, work, &mut rng) => outcome,
        };
        if run.note("the work beside the load", outcome).is_some() {
            run.time(Timing::Beside, began.elapsed());
        }
        sleep_until((Instant::now() + began.elapsed()).min(run.end - quarter)).await;
    }
}

async fn once(run: &Arc<Run>, agent: &Agent, work: Beside, rng: &mut SmallRng) -> Result<()> {
    let path = RepoPath::new(format!("{}/beside/{:016x}", tree::ROOT, rng.r#gen::<u64>()));
    match work {
        Beside::Reformat | Beside::Move => large_change(run, agent, work, rng).await,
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
            let mut draft = Draft::new();
            draft.write(&agent.read(run, file, Wanted::default()).await?.0, line)?;
            land(run, agent, draft).await.map(drop)
        }
        Beside::Reversed => reversed(run, agent, &path).await,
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

/// Reads back and checks about a hundred of the edits.
async fn land(run: &Arc<Run>, agent: &Agent, draft: Draft) -> Result<Sealed> {
    let client = agent.client.clone();
    let sealed = aside(move || draft.seal(client.signer(), &client.about("Work beside the load"))).await?;
    agent.submit(run, &sealed, false).await?;
    let edits = Vec::from_iter(sealed.edits().map(|(id, edit)| (id, edit.clone())));
    let checks = edits.iter().step_by(1 + edits.len() / 100).map(|(id, edit)| async move {
        let (view, _) =
            agent.read(run, edit.file(*id), Wanted { fates: vec![id.op], ..Wanted::default() }).await?;
        run.check(check::read_back(&view, *id, edit, agent.grant(), false));
        Result::<()>::Ok(())
    });
    try_join_all(Vec::from_iter(checks)).await?;
    Ok(sealed)
}

async fn large_change(run: &Arc<Run>, agent: &Agent, work: Beside, rng: &mut SmallRng) -> Result<()> {
    let count = run.load.beside_files;
    let (first, directory) =
        (rng.gen_range(0..=run.load.files - count), format!("moved{:08x}", rng.next_u32()));
    let lines = (work == Beside::Move).then_some(0..0);
    let read = |file: u32| {
        let wanted = Wanted { lines: lines.clone(), ..Wanted::default() };
        async move {
            agent.read(run, run.files.numbered[file as usize], wanted).await.map(|(view, _)| (file, view))
        }
    };
    let (mut views, mut draft) =
        (stream::iter(first..first + count).map(read).buffered(READS_AT_ONCE), Draft::new());
    while let Some((file, view)) = views.try_next().await? {
        if work == Beside::Move {
            draft.rename(&view, tree::path_in(&directory, file))?;
        } else {
            let added = tree::lines(file).min(REFORMATTED_LINES);
            let at = replaced(view.total_lines, added, tree::lines(file), rng);
            draft.splice(&view, at, Writer::new(rng.r#gen()).lines(added))?;
        }
    }
    land(run, agent, draft).await.map(drop)
}

/// Adds a file, and reads all of it back.
async fn whole_file(run: &Arc<Run>, agent: &Agent, path: RepoPath, bytes: Vec<u8>) -> Result<FileId> {
    let entry = Entry { path: path.clone(), mode: Mode::File };
    let (hash, draft) = aside(move || {
        let (hash, mut draft) = (Hash::of(&bytes), Draft::new());
        (hash, draft.create(entry, bytes).map(|()| draft))
    })
    .await;
    let file = land(run, agent, draft?).await?.created().next().expect("the draft creates a file").1;
    let lines = agent.read(run, file, Wanted::default()).await?.0.lines;
    let found = match &lines.blob {
        // The client checks the chunks against this hash.
        Some(blob) => agent.client.blob(blob).try_for_each(|_| async { Ok(()) }).await.map(|()| blob.hash)?,
        None => Hash::of(&lines.text),
    };
    run.check(if found == hash { Ok(()) } else { Err(format!("{path} came back with other bytes")) });
    Ok(file)
}

/// A chain of operations that each add a file. All are sent at once, the newest first.
async fn reversed(run: &Arc<Run>, agent: &Agent, directory: &RepoPath) -> Result<()> {
    let (mut chain, mut writer) = (Vec::<Sealed>::new(), Writer::new(run.nonce));
    for number in 0..REVERSED {
        let (mut draft, path) = (Draft::new(), RepoPath::new(format!("{directory}/{number}")));
        draft.create(Entry { path, mode: Mode::File }, writer.lines(20))?;
        let previous = chain.last().map(|last| Ack { op: last.op, receipt: Default::default() });
        chain.push(agent.seal(draft, previous)?);
        tokio::task::yield_now().await;
    }
    try_join_all(Vec::from_iter(chain.iter().rev().map(|sealed| agent.submit(run, sealed, false)))).await?;
    let files: Vec<_> = agent.client.checkout(directory.clone()).try_concat().await?;
    let whole = files.iter().filter(
        |file| matches!(&file.content, ogv_core::api::Content::Text(text) if count_lines(text) == 20),
    );
    let found = whole.count();
    run.check(if found == REVERSED {
        Ok(())
    } else {
        Err(format!("{directory} has {found} of {REVERSED} files"))
    });
    Ok(())
}
