//! The agents that all work on one file: editing it in a few places, or appending to it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ogv_client::Landed;
use ogv_core::{FileView, Result, split_lines};
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::Instant;

use crate::check::Verdict;
use crate::land::{Work, land};
use crate::run::{Done, Run};
use crate::text::Writer;
use crate::tree::{HOT_LINES, Shared};

const PLACES: u32 = 5;
const PLACE_LINES: u32 = 60;
/// The share of edits that fall in those places. The rest fall anywhere.
const CROWDED: f64 = 0.7;
/// Lines read on each side of an edit.
const MARGIN: u32 = 50;

/// Replaces about two lines, so that the file keeps its size.
pub async fn edit(run: &Arc<Run>, who: usize, due: Instant, rng: &mut SmallRng) -> Result<Done> {
    let (agent, mut work) = (&run.agents[who], Work::default());
    let line = if rng.gen_bool(CROWDED) {
        (2 * rng.gen_range(0..PLACES) + 1) * HOT_LINES / (2 * PLACES) + rng.gen_range(0..PLACE_LINES)
    } else {
        rng.gen_range(0..HOT_LINES)
    };
    let window = Some(line.saturating_sub(MARGIN)..line + MARGIN);
    let context = run.files.numbered(run.skew.file(run.skew.project(rng), rng));
    let mut view = agent.read(run, &[run.files.shared(Shared::Hot, window), context]).await?.remove(0);
    while view.first_line == view.total_lines && view.total_lines > 0 {
        // The file has shrunk to end before the window, and may do so again while a read waits.
        view = agent.read_one(run, run.files.shared(Shared::Hot, tail(view.total_lines))).await?;
    }
    let (added, total) = (rng.gen_range(1..=3), view.total_lines);
    let removed = added + u32::from(total > HOT_LINES) - u32::from(total < HOT_LINES);
    work.splice(
        &view,
        [(line.min(total)..(line + removed).min(total), Writer::new(rng.r#gen()).lines(added))],
    );
    land(run, who, work, due, rng).await.map(|(done, _)| done)
}

/// The end of a file, from a little before where it was last seen.
fn tail(total: u32) -> Option<std::ops::Range<u32>> {
    Some(total.saturating_sub(MARGIN)..u32::MAX)
}

/// Adds one line, which is like no other, to the end of the log.
pub async fn append(run: &Arc<Run>, who: usize, due: Instant, rng: &mut SmallRng) -> Result<(Done, Landed)> {
    let (agent, mut total, mut work) = (&run.agents[who], run.log_lines.load(Relaxed), Work::default());
    let view = loop {
        let view = agent.read_one(run, run.files.shared(Shared::Log, tail(total))).await?;
        total = view.total_lines;
        if view.first_line < total {
            break view;
        }
    };
    run.log_lines.store(total, Relaxed);
    work.splice(&view, [(total..total, format!("{:016x} {:016x}\n", run.nonce, rng.r#gen::<u64>()).into())]);
    land(run, who, work, due, rng).await
}

/// Each of this process's appends is in the log once. Up to `unsure` more may have got there.
pub fn check_log(view: &FileView, nonce: u64, landed: u64, unsure: u64) -> Verdict {
    let mark = format!("{nonce:016x} ");
    let mut own: Vec<&[u8]> =
        split_lines(&view.lines.text).filter(|line| line.starts_with(mark.as_bytes())).collect();
    let found = own.len() as u64;
    own.sort_unstable();
    own.dedup();
    if own.len() as u64 != found || !(landed..=landed + unsure).contains(&found) {
        return Err(format!(
            "{landed} appends landed, and the log has {found}, of which {} differ",
            own.len()
        ));
    }
    Ok(())
}
