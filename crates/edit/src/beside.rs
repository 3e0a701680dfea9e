//! What a merged file changes apart from its conflict.

use std::collections::BTreeSet;
use std::ops::Range;

use ogv_core::{ConflictId, FileView, Result};

use crate::contest::{Contest, find_conflict, sides};
use crate::diff_lines;
use crate::draft::has_lines;
use crate::hunks::{FileDraft, require_whole};
use crate::predict::items;

/// The lines of the tree's file that `merged` replaces, where they touch no contested line.
pub fn changes_beside(view: &FileView, conflict: ConflictId, merged: &[u8]) -> Result<Vec<Range<usize>>> {
    require_whole(view)?;
    let (conflict, contest) = (find_conflict(view, conflict)?, Contest::new(view, &FileDraft::default()));
    let carried = contest.carried(&Vec::from_iter(&conflict.contenders));
    if view.gaps.is_empty() || !has_lines(view, merged) || carried.iter().all(|each| sides(each).is_empty()) {
        return Ok(Vec::new());
    }
    let mut contested = vec![false; view.total_lines as usize + 1];
    for side in carried.into_iter().filter(|each| !each.in_tree).flat_map(sides) {
        contested[side.at.start as usize..=side.at.end as usize].fill(true);
    }
    let changes = diff_lines(&view.lines.text, merged).into_iter().map(|change| change.before);
    Ok(changes.filter(|lines| !contested[lines.start..=lines.end].contains(&true)).collect())
}

/// The first of some `changes` to `view` that is where the file has changed since it was as in `then`.
pub fn first_disturbed(view: &FileView, changes: &[Range<usize>], then: &FileView) -> Option<usize> {
    let makers = BTreeSet::from_iter(then.gaps.iter().map(|run| then.source(run.edit).edit));
    let is_new =
        Vec::from_iter(items(&view.gaps).map(|(maker, _)| !makers.contains(&view.source(maker).edit)));
    changes.iter().find(|lines| is_new[lines.start..=lines.end].contains(&true)).map(|lines| lines.start)
}
