//! Checkouts of one project, exactly at a past cut.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::TryStreamExt;
use ogv_client::CheckedOut;
use ogv_core::api::{Content, Target};
use ogv_core::{Entry, FileId, Hash, Result, Token, Wanted};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::record::{Count, Timing};
use crate::run::Run;
use crate::{check, tree};

const OLDEST: Duration = Duration::from_secs(300);
const SPACING: Duration = Duration::from_millis(100);
/// The share of checkouts that repeat an earlier one.
const REPEATED: f64 = 0.1;

/// Cuts that reads were answered at, oldest first.
#[derive(Default)]
pub struct Cuts {
    past: Mutex<VecDeque<Arc<Past>>>,
    last_taken: Mutex<Option<Arc<Past>>>,
}

/// A cut, and one file as it was read at that cut when it was the newest.
struct Past {
    seen: Instant,
    token: Token,
    project: u32,
    file: FileId,
    text: Hash,
    /// Of the project's first checkout at this cut.
    checkout: OnceLock<Hash>,
}

/// Reads a popular file every so often, and remembers it with the cut that it was read at.
pub async fn note_cuts(run: Arc<Run>, seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    sleep_until(run.start).await;
    while let Ok(read) = timeout_at(run.end, read_any(&run, &mut rng)).await
        && run.is_loaded()
    {
        if let Some(read) = run.note("reading a file for a later checkout", read) {
            let mut past = run.cuts.past.lock();
            past.push_back(Arc::new(read));
            while past.pop_front_if(|first| first.seen.elapsed() > OLDEST).is_some() {}
        }
        sleep(SPACING).await;
    }
}

async fn read_any(run: &Run, rng: &mut SmallRng) -> Result<Past> {
    let (client, project) = (&run.agents[rng.gen_range(0..run.agents.len())].client, run.skew.project(rng));
    let (file, sent) = (run.files.numbered(run.skew.file(project, rng)).file, client.token());
    let (view, token) = client.read_with_token(Target::File(file), Wanted::default()).await?;
    run.check(check::no_older(&sent, &token));
    let text = Hash::of(&view.lines.text);
    Ok(Past { seen: Instant::now(), token, project, file, text, checkout: OnceLock::new() })
}

impl Cuts {
    fn choose(&self, rng: &mut SmallRng) -> Option<Arc<Past>> {
        let (past, mut last) = (self.past.lock(), self.last_taken.lock());
        if last.is_none() || !rng.gen_bool(REPEATED) {
            *last = past.get(rng.gen_range(0..past.len().max(1))).cloned();
        }
        last.clone()
    }
}

/// Does nothing until some cut has been noted.
pub async fn checkout(run: &Run, due: Instant, rng: &mut SmallRng) -> Result<()> {
    let Some(past) = run.cuts.choose(rng) else { return Ok(()) };
    let agent = &run.agents[rng.gen_range(0..run.agents.len())];
    let files = agent.client.at(past.token.clone()).checkout(tree::project_path(past.project));
    let mut files: Vec<CheckedOut> = files.try_concat().await?;
    run.time(Timing::Checkout, due.elapsed());

    let (mut all, mut numbered, mut known) = (blake3::Hasher::new(), 0, None);
    files.sort_unstable_by_key(|each| each.file);
    for CheckedOut { file, entry: Entry { path, .. }, content } in &files {
        let text = match content {
            Content::Text(text) => Hash::of(text),
            Content::Blob(blob) => blob.hash,
        };
        all.update(path.as_bytes()).update(&text.0);
        numbered += usize::from(tree::number(path).is_some());
        known = known.or((*file == past.file).then_some(text));
    }
    let all = Hash(all.finalize().into());
    if past.checkout.get().is_some() {
        run.count(Count::CheckoutsRepeated);
    }
    let fault = if known != Some(past.text) {
        Some("differs from a read that was answered there")
    } else if numbered < tree::files_of(past.project, run.load.files).len() {
        Some("lacks files")
    } else {
        (*past.checkout.get_or_init(|| all) != all).then_some("did not repeat")
    };
    let wrong = |fault| Err(format!("a checkout of project {} at {} {fault}", past.project, past.token));
    run.check(fault.map_or(Ok(()), wrong));
    Ok(())
}
