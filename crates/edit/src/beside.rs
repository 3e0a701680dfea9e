//! What a merged file changes apart from its conflict.

use ogv_core::{ConflictId, ConflictKind, FileView, Result, TrackKind};

use crate::contest::{Contest, find_conflict, sides};
use crate::diff_lines;
use crate::draft::has_lines;
use crate::hunks::{FileDraft, require_whole};

/// A change that touches no contested line.
pub struct Beside {
    /// Where it starts in the tree's file, from 0.
    pub line: usize,
    pub end: usize,
    /// Whether it removes a line that is no older than the conflict, by its author's clock.
    pub undoes_newer: bool,
}

/// The view is of the whole file, with `WantedConflicts::All`.
pub fn changes_beside(view: &FileView, conflict: ConflictId, merged: &[u8]) -> Result<Vec<Beside>> {
    require_whole(view)?;
    let (conflict, contest) = (find_conflict(view, conflict)?, Contest::new(view, &FileDraft::default()));
    if conflict.kind != ConflictKind::Contended(TrackKind::Content) || !has_lines(view, merged) {
        return Ok(Vec::new());
    }
    let mut contested = vec![false; view.total_lines as usize + 1];
    for held in contest.carried(&contest.held_in(conflict))? {
        for side in sides(contest.held[&held].contender) {
            contested[side.at.start as usize..=side.at.end as usize].fill(true);
        }
    }
    let began = conflict.contenders.iter().map(|each| view.source(each.source).stamp).min();
    let is_newer = Vec::from_iter(view.authors(&view.lines).map(|author| Some(author.stamp) >= began));
    let changes = diff_lines(&view.lines.text, merged).into_iter().map(|change| change.before);
    let apart = changes.filter(|lines| !contested[lines.start..=lines.end].contains(&true));
    Ok(apart
        .map(|lines| Beside {
            line: lines.start,
            end: lines.end,
            undoes_newer: is_newer[lines].contains(&true),
        })
        .collect())
}

/// Whether the lines that a change beside a conflict replaces, and the gaps around them, were there in `then`.
pub fn stood_in(view: &FileView, change: &Beside, then: &FileView) -> bool {
    let makers =
        std::collections::BTreeSet::from_iter(then.gaps.iter().map(|run| then.source(run.edit).edit));
    let gaps = crate::predict::items(&view.gaps).skip(change.line).take(change.end + 1 - change.line);
    gaps.into_iter().all(|(maker, _)| makers.contains(&view.source(maker).edit))
}
