//! A move between files whose cut and paste are two changes of one author's.
//!
//! Nothing in either file leads to the other, so the author's [nearest changes](crate::Related::Around) are read. That is
//! too dear for every decision. It is done for a hunk that looks like one end of a move: it mostly adds, or mostly removes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::{Edit, EditId, Hunk, OpId, Piece, split_lines};
use rustc_hash::FxHashSet;

use crate::Case;
use crate::branch::WorkEdit;
use crate::counting::merged_file::counted;
use crate::deciding::contest::{in_tree, sides};
use crate::deciding::held_versions::Version;
use crate::moves::across_files::{LineMoves, Move, Step};
use crate::moves::changed_texts::changed;
use crate::moves::elsewhere::{edit_in, taken};
use crate::moves::in_decision::{ByText, shown};
use crate::plan::facts::{Facts, Planning, Related, all, both};
use crate::plan::operations::{Work, deletes, work_of};
use crate::predict::items;
use crate::text::line::{Line, is_worded};

/// The other end is sought in so many of the author's changes before this one, and as many after it.
/// With 8, reading them took a third of the nodes' time under the benchmark's peak.
pub const NEAREST_CHANGES: usize = 4;
/// The same for the works of one branch, which are at hand.
pub const NEAREST_WORKS: usize = 8;
/// A change to more files than this is not read for that.
pub const MOST_FILES: usize = 32;
/// Nor are the changes around more than so many edits of one conflict.
pub const MOST_ENDS: usize = 8;

type Texts<'s> = FxHashSet<&'s [u8]>;

fn mostly(these: usize, others: usize) -> bool {
    these > 2 * others
}

fn removed_by(hunk: &Hunk) -> usize {
    hunk.spends.iter().map(|span| span.count as usize).sum::<usize>().saturating_sub(1)
}

/// Given how many lines each of its hunks removes.
fn is_lopsided(edit: &Edit, removed: impl Iterator<Item = usize>) -> bool {
    let added = edit.hunks().iter().map(|hunk| hunk.lines.iter().map(|it| it.line_count() as usize).sum());
    edit.settles().is_empty()
        && added.zip(removed).any(|(added, removed)| mostly(added, removed) || mostly(removed, added))
}

/// Whether an edit of main has a hunk that mostly adds lines, or mostly removes them.
pub fn may_cut_or_paste(edit: &Edit) -> bool {
    is_lopsided(edit, edit.hunks().iter().map(removed_by))
}

impl WorkEdit<'_> {
    /// As [`may_cut_or_paste`].
    pub fn may_cut_or_paste(&self) -> bool {
        is_lopsided(self.edit, self.anchor.rows.iter().map(|row| items(&row.removes).count()))
    }
}

/// The rivals whose sides show a paste that a decision takes out, or a cut that it takes back. It keeps the held
/// operation `kept`, or else combines all.
pub(crate) fn rivals_at_an_end(case: &Case, kept: Option<OpId>) -> BTreeSet<EditId> {
    let mut found = BTreeSet::new();
    for (view, conflict) in case.files() {
        let ours = std::cell::LazyCell::new(|| shown(view, &taken(view, conflict, kept)[0]));
        let is_at_stake = |version: Version| {
            let [added, removed] = changed(&version);
            let (is_paste, is_cut) = (mostly(added.len(), removed.len()), mostly(removed.len(), added.len()));
            if !(is_cut || is_paste && kept.is_some()) {
                return false;
            }
            let [base, side] = ours.each_ref().map(|it| ByText::of(it));
            // To combine them brings back only what a held edit has moved.
            let is_back = |line: &Line| side.like(line).any(|it| kept.is_some() || !base.has_this(it));
            let mut lines = if is_cut { removed } else { added }.into_iter().filter(|it| is_worded(&it.text));
            lines.any(|line| if is_cut { is_back(line) } else { !side.has(line) })
        };
        let rivals = in_tree(conflict).filter(|rival| {
            rival.settles.is_empty() && sides(rival).iter().map(|it| Version::of(view, it)).any(is_at_stake)
        });
        found.extend(rivals.map(|it| view.source(it.source).edit));
    }
    found
}

fn worded(lines: &[Bytes]) -> Texts<'_> {
    lines.iter().map(|it| counted(it)).filter(|it| is_worded(it)).collect()
}

impl Step {
    /// The texts that its hunks have cut, and those that they have pasted.
    fn ends(&self) -> [Vec<End<'_>>; 2] {
        [0, 1].map(|side| {
            let elsewhere = Texts::from_iter(self.hunks.iter().flat_map(|it| worded(&it[1 - side])));
            let end = |hunk: &'_ [Vec<Bytes>; 2]| (hunk[side].len(), hunk[1 - side].len());
            let ends = self.hunks.iter().map(|hunk| {
                let (own, other) = end(hunk);
                End {
                    texts: &worded(&hunk[side]) - &elsewhere,
                    is_bare: other == 0,
                    is_plain: mostly(own, other),
                }
            });
            ends.filter(|it| !it.texts.is_empty()).collect()
        })
    }

    /// Those of some edits of other files that may have the other end of a cut or a paste of this one's.
    pub fn other_ends<'w>(&self, mut edits: Work<'w>) -> Work<'w> {
        let [cuts, pastes] =
            self.ends().map(|ends| Vec::from_iter(ends.into_iter().filter(|it| it.is_plain)));
        let is_cut = |line: &[u8]| cuts.iter().any(|it| it.texts.contains(counted(line)));
        let writes_one = |edit: &Edit| {
            edit.pieces().any(|it| matches!(it, Piece::Text(text) if split_lines(text).any(is_cut)))
        };
        // Whoever has written a line in both files has not moved it from one to the other.
        let here = edits.iter().filter(|(id, edit)| edit.file(**id) == self.file && writes_one(edit));
        let sources = BTreeSet::from_iter(here.map(|(id, _)| id.op));
        edits.retain(|id, edit| {
            // Work on a branch spends no gaps.
            let removes =
                || deletes(edit) || edit.hunks().iter().any(|it| it.spends.is_empty() || removed_by(it) > 0);
            edit.file(*id) != self.file
                && edit.settles().is_empty()
                && (!pastes.is_empty() && removes() || !sources.contains(&id.op) && writes_one(edit))
        });
        edits
    }
}

/// What one hunk removes, or what it adds.
struct End<'s> {
    texts: Texts<'s>,
    /// It does nothing else.
    is_bare: bool,
    /// It does little else.
    is_plain: bool,
}

impl LineMoves {
    /// Takes in what an edit has moved together with one of `others`, which are of other changes and files.
    ///
    /// Two changes often have some line in common. So one hunk must have most of the edit's, or be wholly a part of it.
    pub fn add_in_two_changes<'s>(&mut self, own: &Step, others: impl IntoIterator<Item = &'s Step>) {
        let ends = own.ends();
        for other in others {
            let (theirs, [here, there]) = (other.ends(), [own, other].map(|it| (it.edit, it.file)));
            for (side, (left, arrived)) in [(here, there), (there, here)].into_iter().enumerate() {
                let plain = ends[side].iter().filter(|it| it.is_plain);
                for (end, far) in plain.flat_map(|end| theirs[1 - side].iter().map(move |far| (end, far))) {
                    let shared = &end.texts & &far.texts;
                    if 2 * shared.len() > end.texts.len() || far.is_bare && shared == far.texts {
                        let is_clean = end.is_bare && far.is_bare && end.texts == far.texts;
                        let found =
                            Move { left: vec![left], arrived: vec![arrived], is_clean, is_reset: false };
                        shared.into_iter().for_each(|text| self.add_one(text, found.clone()));
                    }
                }
            }
        }
    }
}

impl Facts {
    /// For each of some edits that may cut or paste, its step and those of the edits that may have the other end.
    pub(crate) fn steps_around(&self, edits: &BTreeSet<EditId>) -> Planning<Vec<(&Step, Vec<&Step>)>> {
        let edits = BTreeMap::from_iter(all(edits.iter().map(|id| Ok((*id, edit_in(self, *id)?))))?);
        let ends = edits.into_iter().filter(|(_, edit)| edit.is_some_and(may_cut_or_paste)).take(MOST_ENDS);
        all(ends.map(|(id, _)| {
            let (own, around) = (self.step(id), self.related(Related::Around(id.op)));
            let (own, around) = both(own, around)?;
            Ok((own, all(own.other_ends(work_of(around)).into_keys().map(|id| self.step(id)))?))
        }))
    }
}
