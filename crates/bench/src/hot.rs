//! The agents that all work on one file: editing it in a few places, or appending to it.

use std::sync::Arc;

use futures::future::try_join;
use ogv_core::{FileView, Result, Wanted, split_lines};
use ogv_edit::Draft;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::Instant;

use crate::check::Verdict;
use crate::land::{Change, is_sent_twice, land};
use crate::run::Run;
use crate::text::Writer;
use crate::tree::HOT_LINES;

const PLACES: u32 = 5;
const PLACE_LINES: u32 = 60;
/// The share of edits that fall in those places. The rest fall anywhere.
const CROWDED: f64 = 0.7;
/// Lines read on each side of an edit.
pub const MARGIN: u32 = 50;

/// Replaces about two lines, so that the file keeps its size.
pub async fn edit(run: &Arc<Run>, who: usize, rng: &mut SmallRng) -> Result<Instant> {
    let agent = &run.agents[who];
    let line = if rng.gen_bool(CROWDED) {
        (2 * rng.gen_range(0..PLACES) + 1) * HOT_LINES / (2 * PLACES) + rng.gen_range(0..PLACE_LINES)
    } else {
        rng.gen_range(0..HOT_LINES)
    };
    let mut window = Some(line.saturating_sub(MARGIN)..line + MARGIN);
    let context = run.files.numbered[run.skew.file(run.skew.project(rng), rng) as usize];
    let previous = agent.previous();
    let read = agent.read(run, run.files.hot, Wanted { lines: window.clone(), ..Wanted::default() });
    let ((mut view, _), _) = try_join(read, agent.read(run, context, Wanted::default())).await?;
    if view.first_line == view.total_lines {
        // The file has shrunk to end before the window.
        window = tail(view.total_lines);
        (view, _) =
            agent.read(run, run.files.hot, Wanted { lines: window.clone(), ..Wanted::default() }).await?;
    }

    let (added, total) = (rng.gen_range(1..=3), view.total_lines);
    let removed = added + u32::from(total > HOT_LINES) - u32::from(total < HOT_LINES);
    let mut draft = Draft::new();
    draft.splice(
        &view,
        line.min(total)..(line + removed).min(total),
        Writer::new(rng.r#gen()).lines(added),
    )?;
    land(run, who, Change { draft, views: vec![view], window }, previous, is_sent_twice(run, rng)).await
}

/// The end of the log, from a little before where it was last seen.
pub fn tail(total: u32) -> Option<std::ops::Range<u32>> {
    Some(total.saturating_sub(MARGIN)..u32::MAX)
}

/// Adds one line, which is like no other, to the end of the log.
pub async fn append(run: &Arc<Run>, who: usize, rng: &mut SmallRng) -> Result<Instant> {
    let (agent, mut total) = (&run.agents[who], run.desk.log_lines());
    let previous = agent.previous();
    let view = loop {
        let (view, _) =
            agent.read(run, run.files.log, Wanted { lines: tail(total), ..Wanted::default() }).await?;
        total = view.total_lines;
        if view.first_line < total {
            break view;
        }
    };
    let mut draft = Draft::new();
    draft.splice(&view, total..total, format!("{:016x} {:016x}\n", run.nonce, rng.r#gen::<u64>()))?;
    land(
        run,
        who,
        Change { draft, views: vec![view], window: tail(total) },
        previous,
        is_sent_twice(run, rng),
    )
    .await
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
