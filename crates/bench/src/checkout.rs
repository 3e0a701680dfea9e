//! Checkouts of one project, exactly at a past cut.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::TryStreamExt;
use ogv_client::CheckedOut;
use ogv_core::api::Content;
use ogv_core::{Entry, FileId, FileView, Hash, Result, Token};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::Instant;

use crate::record::{Count, Timing};
use crate::run::Run;
use crate::tree;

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

impl Cuts {
    /// Takes a view of a whole file, every so often.
    pub fn offer(&self, view: &FileView, token: Token) {
        let Some(mut past) = self.past.try_lock() else { return };
        if past.back().is_none_or(|last| last.seen.elapsed() >= SPACING)
            && let Some(number) =
                view.entry.as_ref().filter(|_| view.in_tree).and_then(|at| tree::number(&at.path))
        {
            let (project, text) = (number / tree::PROJECT_FILES, Hash::of(&view.lines.text));
            let checkout = OnceLock::new();
            past.push_back(Arc::new(Past {
                seen: Instant::now(),
                token,
                project,
                file: view.file,
                text,
                checkout,
            }));
            while past.pop_front_if(|first| first.seen.elapsed() > OLDEST).is_some() {}
        }
    }

    fn choose(&self, rng: &mut SmallRng) -> Option<Arc<Past>> {
        let (past, mut last) = (self.past.lock(), self.last_taken.lock());
        if last.is_none() || !rng.gen_bool(REPEATED) {
            *last = past.get(rng.gen_range(0..past.len().max(1))).cloned();
        }
        last.clone()
    }
}

/// Does nothing until some operation has landed.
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
