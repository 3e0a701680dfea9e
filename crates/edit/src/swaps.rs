//! Records that have moved.
//!
//! When two like records change places, the shortest diff changes only their names. An edit to the rest of one
//! would then land in the other, with no conflict. So an edit also spends the gaps of what moved with each name.

use std::ops::Range;

use ogv_core::{FileView, split_lines};
use rustc_hash::FxHashMap;

use crate::Change;
use crate::hunks::FileDraft;
use crate::line::lines_of;
use crate::replacement::Replacement;
use crate::rewrite::replacement;

/// The runs of old lines that the diff leaves in place, although they stand beside a line that is there once and
/// has moved, just as they did before. In order, and apart from the changes and each other.
pub(crate) fn moved_records(old: &[u8], new: &[u8], changes: &[Change]) -> Vec<Range<usize>> {
    if changes.len() < 2 {
        return Vec::new();
    }
    let [old, new] = [old, new].map(|text| Vec::from_iter(split_lines(text)));
    let added = FxHashMap::from_iter(changes.iter().flat_map(|it| it.after.clone()).map(|at| (new[at], at)));
    let removed = changes.iter().flat_map(|change| change.before.clone());
    let moved = Vec::from_iter(removed.filter_map(|from| Some((from, *added.get(old[from])?))));
    if moved.is_empty() {
        return Vec::new();
    }
    let mut counts = FxHashMap::<&[u8], u32>::default();
    old.iter().for_each(|line| *counts.entry(line).or_default() += 1);
    let mut follows = vec![false; old.len()];
    for (from, to) in moved.into_iter().filter(|(from, _)| counts[old[*from]] == 1) {
        let is_alike = |&(a, b): &(usize, usize)| old[a] == new[b] && counts[old[a]] > 1;
        let below = (from + 1..old.len()).zip(to + 1..new.len()).take_while(is_alike);
        let above = (0..from).rev().zip((0..to).rev()).take_while(is_alike);
        below.chain(above).for_each(|(at, _)| follows[at] = true);
    }
    changes.iter().for_each(|change| follows[change.before.clone()].fill(false));
    let inserted_at = |at: usize| changes.binary_search_by_key(&at, |change| change.before.start).is_ok();
    let lines = Vec::from_iter((0..old.len()).filter(|&at| follows[at]));
    lines.chunk_by(|a, b| a + 1 == *b && !inserted_at(*b)).map(|run| run[0]..run[0] + run.len()).collect()
}

/// Adds a hunk that copies each of those runs onto itself.
pub(crate) fn spending(
    view: &FileView,
    draft: &mut FileDraft,
    mut replacements: Vec<Replacement>,
    runs: &[Range<usize>],
) -> Vec<Replacement> {
    if !runs.is_empty() {
        let lines = lines_of(view, &view.lines);
        let copy = |run: &Range<usize>| {
            replacement(view, draft, run.start as u32..run.end as u32, &lines[run.clone()])
        };
        replacements.extend(runs.iter().map(copy));
        replacements.sort_by_key(|each| (each.at.start, each.at.end));
    }
    replacements
}
