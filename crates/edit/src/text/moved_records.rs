//! Records that have moved.
//!
//! When two like records change places, or one is put above its like, the shortest diff changes only their names. An edit to the rest of one
//! would then land in the other, with no conflict. So an edit also spends the gaps of what moved with each name,
//! and a merge of texts takes the whole of such a move for one change.

use std::borrow::Cow;
use std::ops::Range;

use ogv_core::{Contender, FileView, split_lines};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Change;
use crate::deciding::contest::sides;
use crate::drafting::hunks::{FileDraft, replacement};
use crate::moves::changed_texts::moved_by;
use crate::text::diff::diff;
use crate::text::line::{Line, LineId, ids, is_worded, lines_of, own_lines};
use crate::text::replacement::Replacement;

/// The runs of old lines that the diff leaves in place, although they stand beside a line that is there once and
/// has moved, just as they did before. In order, and apart from the changes and each other.
pub(crate) fn moved_records(old: &[u8], new: &[u8], changes: &[Change]) -> Vec<Range<usize>> {
    if changes.len() < 2 {
        return Vec::new();
    }
    let [old, new] = [old, new].map(|text| Vec::from_iter(split_lines(text)));
    moved_among(&old, &new, changes)
}

pub(crate) fn moved_among(old: &[&[u8]], new: &[&[u8]], changes: &[Change]) -> Vec<Range<usize>> {
    if changes.len() < 2 {
        return Vec::new();
    }
    let added = FxHashMap::from_iter(changes.iter().flat_map(|it| it.after.clone()).map(|at| (new[at], at)));
    let removed = changes.iter().flat_map(|change| change.before.clone());
    let mut moved = Vec::from_iter(removed.filter_map(|from| Some((from, *added.get(old[from])?))));
    if moved.is_empty() {
        return Vec::new();
    }
    let (counts, now) = (counts(old), counts(new));
    moved.retain(|(from, _)| counts[old[*from]] == 1);
    let [mut follows, mut names, mut is_changed] = [(); 3].map(|()| vec![false; old.len()]);
    changes.iter().for_each(|change| is_changed[change.before.clone()].fill(true));
    let mut is_swap = vec![false; changes.len()];
    for &(from, to) in &moved {
        (names[from], is_swap[changes.partition_point(|change| change.after.end <= to)]) = (true, true);
    }
    for (from, to) in moved {
        let is_alike = |&(a, b): &(usize, usize)| old[a] == new[b] && counts[old[a]].max(now[new[b]]) > 1;
        let below = (from + 1..old.len()).zip(to + 1..new.len()).take_while(is_alike);
        let above = (0..from).rev().zip((0..to).rev()).take_while(is_alike);
        below.chain(above).for_each(|(at, _)| follows[at] = true);
        // Where another that has moved takes its place, its record may have been edited too, and so end anywhere.
        if is_swap[changes.partition_point(|change| change.before.end <= from)] {
            let belongs = |&at: &usize| !names[at] && (is_changed[at] || counts[old[at]] > 1);
            let (below, above) =
                ((from + 1..old.len()).take_while(belongs), (0..from).rev().take_while(belongs));
            below.chain(above).for_each(|at| follows[at] = true);
        }
    }
    let lines = Vec::from_iter((0..old.len()).filter(|&at| follows[at] && !is_changed[at]));
    lines.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len()).collect()
}

/// What each side has changed in the base, which comes first. If one has moved records where the other has changed
/// one of them, all of that move is one change, so that the two clash.
pub fn changes_to_merge(texts: [&[u8]; 3]) -> [Vec<Change>; 2] {
    let all = texts.map(|text| Vec::from_iter(split_lines(text)));
    with_moves_joined(&all, &[1, 2].map(|side| diff(all[0].iter(), all[side].iter())))
}

/// The same, given what each side has changed.
pub(crate) fn with_moves_joined(
    [base, sides @ ..]: &[Vec<&[u8]>; 3],
    changes: &[Vec<Change>; 2],
) -> [Vec<Change>; 2] {
    [(0, 1), (1, 0)].map(|(own, other)| {
        let (new, made) = (&sides[own], &changes[own]);
        let has = |side: usize, it: &Change, lines: &[&[u8]]| {
            let same = changes[side].binary_search_by_key(&it.before.start, |each| each.before.start);
            same.map(|at| &changes[side][at]).is_ok_and(|same| {
                same.before == it.before && sides[side][same.after.clone()] == lines[it.after.clone()]
            })
        };
        let rivals = Vec::from_iter(changes[other].iter().filter(|it| !has(own, it, &sides[other])));
        let is_touched = |run: &Range<usize>| {
            let next = rivals.get(rivals.partition_point(|it| it.before.end < run.start));
            next.is_some_and(|it| it.before.start <= run.end)
        };
        let runs = moved_among(base, new, made);
        if !runs.iter().any(is_touched) {
            return made.clone();
        }
        let moves = moves_among(base, new, made);
        if moves.iter().all(|it| has(other, it, new)) {
            return made.clone();
        }
        joined(made, runs.iter().chain(moves.iter().map(|it| &it.before)))
    })
}

/// Whether a `joined` move takes in an edit of the second side that is no part of it, and meets no change of the first.
pub(crate) fn takes_in_an_edit(
    [base, _, theirs]: &[Vec<&[u8]>; 3],
    changes: &[Vec<Change>; 2],
    joined: &[Vec<Change>; 2],
) -> bool {
    let meets = |all: &[Change], it: &Change| {
        let next = all.get(all.partition_point(|each| each.before.end < it.before.start));
        next.is_some_and(|next| next.before.start <= it.before.end)
    };
    let is_among = |all: &[Change], it: &Change| {
        all.binary_search_by_key(&it.before.start, |each| each.before.start).is_ok_and(|at| all[at] == *it)
    };
    let moves = Vec::from_iter(moves_among(base, theirs, &changes[1]).into_iter().cloned());
    changes[1].iter().filter(|it| !meets(&changes[0], it)).any(|it| match is_among(&joined[1], it) {
        true => meets(&joined[0], it),
        false => !is_among(&moves, it),
    })
}

/// The changes that remove or add a line which was there once, and has moved.
fn moves_among<'c>(old: &[&[u8]], new: &[&[u8]], changes: &'c [Change]) -> Vec<&'c Change> {
    let counts = counts(old);
    let removed = changes.iter().flat_map(|it| &old[it.before.clone()]).filter(|line| counts[*line] == 1);
    let added = FxHashSet::from_iter(changes.iter().flat_map(|it| &new[it.after.clone()]));
    let moved = FxHashSet::from_iter(removed.filter(|line| added.contains(line)));
    let is_move = |it: &&Change| {
        old[it.before.clone()].iter().chain(&new[it.after.clone()]).any(|line| moved.contains(line))
    };
    changes.iter().filter(is_move).collect()
}

/// The changes, with one in place of all from the first of these runs of old lines to the last. It covers the runs, of
/// which some must be a change's.
pub(crate) fn joined<'r>(changes: &[Change], runs: impl Iterator<Item = &'r Range<usize>>) -> Vec<Change> {
    let Some(lines) = runs.cloned().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)) else {
        return changes.to_vec();
    };
    let (earlier, rest) = changes.split_at(changes.partition_point(|it| it.before.end < lines.start));
    let (within, later) = rest.split_at(rest.partition_point(|it| it.before.start <= lines.end));
    let (first, last) = (&within[0], &within[within.len() - 1]);
    let (above, below) =
        (first.before.start.saturating_sub(lines.start), lines.end.saturating_sub(last.before.end));
    let whole = Change {
        before: first.before.start - above..last.before.end + below,
        after: first.after.start - above..last.after.end + below,
    };
    [earlier, &[whole], later].concat()
}

pub(crate) fn counts<'a>(lines: &[&'a [u8]]) -> FxHashMap<&'a [u8], u32> {
    let mut counts = FxHashMap::default();
    lines.iter().for_each(|line| *counts.entry(*line).or_default() += 1);
    counts
}

/// What some edits have done that leaves in doubt which record a line is in.
#[derive(Default)]
pub(crate) struct Doubts<'a> {
    /// The lines that they have copied onto themselves, to contend with any change to them.
    claimed: FxHashSet<LineId>,
    /// The lines that they have written again elsewhere.
    moved: FxHashSet<LineId>,
    removed: FxHashSet<LineId>,
    /// The text of each line that they have added or removed. Their diff may have taken an equal line for it.
    texts: FxHashSet<Cow<'a, [u8]>>,
}

impl<'a> Doubts<'a> {
    pub fn of(view: &'a FileView, edits: &[&'a Contender]) -> Self {
        let mut doubts = Self::default();
        let originals = edits.iter().filter(|each| each.settles.is_empty());
        doubts.moved.extend(originals.clone().flat_map(|each| moved_by(view, each)));
        for side in originals.flat_map(|each| sides(each)) {
            let [base, lines] =
                [&side.base, &side.lines].map(|lines| FxHashSet::from_iter(lines_of(view, lines)));
            doubts
                .claimed
                .extend(own_lines(view, side).iter().filter(|it| base.contains(it)).filter_map(Line::id));
            doubts.removed.extend(base.difference(&lines).filter_map(Line::id));
            let changed = base.symmetric_difference(&lines).map(|line| line.text.clone());
            doubts.texts.extend(changed.filter(|text| is_worded(text)));
        }
        doubts
    }

    /// Whether `other` changes a line of `base` that may be in another record in `own`, which has these edits.
    pub fn are_about(&self, base: &[Line], own: &[Line], other: &[Line]) -> bool {
        let [old, new] = [base, own].map(|lines| Vec::from_iter(lines.iter().map(|line| &line.text[..])));
        let moved = moved_among(&old, &new, &diff(base.iter(), own.iter()));
        let moved = FxHashSet::from_iter(moved.into_iter().flat_map(|run| ids(&base[run])));
        let is_in_doubt = |line: &Line| {
            line.id().is_some_and(|id| {
                moved.contains(&id)
                    || self.claimed.contains(&id)
                    || self.texts.contains(&line.text[..]) && !self.removed.contains(&id)
            })
        };
        diff(base.iter(), other.iter()).into_iter().any(|Change { before, .. }| {
            let reach = usize::from(before.is_empty());
            let near = &base[before.start.saturating_sub(reach)..(before.end + reach).min(base.len())];
            near.iter().any(is_in_doubt) || ids(&base[before]).any(|id| self.moved.contains(&id))
        })
    }
}

/// Adds a hunk that copies each of those runs of the view's lines onto itself, but for the lines that
/// `replacements` change.
pub(crate) fn spending(
    view: &FileView,
    draft: &mut FileDraft,
    mut replacements: Vec<Replacement>,
    runs: &[Range<usize>],
) -> Vec<Replacement> {
    if !runs.is_empty() {
        let (lines, first) = (lines_of(view, &view.lines), view.first_line);
        let next_from = |line: u32| replacements.get(replacements.partition_point(|it| it.at.end <= line));
        let is_free = |line: &u32| next_from(*line).is_none_or(|next| next.at.start > *line);
        let free = Vec::from_iter(runs.iter().cloned().flatten().map(|at| first + at as u32).filter(is_free));
        let is_whole = |a: &u32, b: &u32| a + 1 == *b && next_from(*a).is_none_or(|next| next.at.start > *b);
        let copy = |run: &[u32]| {
            let at = run[0]..run[0] + run.len() as u32;
            replacement(view, draft, at, &lines[(run[0] - first) as usize..][..run.len()])
        };
        let copies = Vec::from_iter(free.chunk_by(is_whole).map(copy));
        replacements.extend(copies);
        replacements.sort_by_key(|each| (each.at.start, each.at.end));
    }
    replacements
}
