//! What a merged file changes apart from its conflict.

use std::collections::BTreeSet;

use ogv_core::{ConflictId, FileView, Result};

use crate::deciding::contest::{Contest, find_conflict, sides};
use crate::drafting::draft::has_lines;
use crate::drafting::hunks::{FileDraft, require_whole};
use crate::predict::items;
use crate::{diff_lines, held_name};

/// The gaps of the tree's file that `merged` would spend, outside the held contenders' stretches.
pub fn changes_beside(view: &FileView, conflict: ConflictId, merged: &[u8]) -> Result<Vec<usize>> {
    require_whole(view)?;
    let (conflict, contest) = (find_conflict(view, conflict)?, Contest::new(view, &FileDraft::default()));
    let carried = contest.carried(&Vec::from_iter(&conflict.contenders));
    let deletes = matches!(held_name(view, conflict.id), Some((_, None)));
    if view.gaps.is_empty()
        || !has_lines(view, merged)
        || !deletes && carried.iter().all(|each| sides(each).is_empty())
    {
        return Ok(Vec::new());
    }
    let mut is_contested = vec![false; view.total_lines as usize + 1];
    for side in carried.into_iter().filter(|each| !each.in_tree).flat_map(sides) {
        is_contested[side.at.start as usize..=side.at.end as usize].fill(true);
    }
    let changes = diff_lines(&view.lines.text, merged).into_iter();
    Ok(changes.flat_map(|it| it.before.start..=it.before.end).filter(|&gap| !is_contested[gap]).collect())
}

/// The first of some `gaps` of `view` that is where the file has changed since it was as in `then`.
pub fn first_disturbed(view: &FileView, gaps: &[usize], then: &FileView) -> Option<usize> {
    let makers = BTreeSet::from_iter(then.gaps.iter().map(|run| then.source(run.edit).edit));
    let is_new =
        Vec::from_iter(items(&view.gaps).map(|(maker, _)| !makers.contains(&view.source(maker).edit)));
    gaps.iter().copied().find(|&gap| is_new[gap])
}
