//! A move between files whose cut and paste are two changes of one author's.
//!
//! Nothing in either file leads to the other, so the author's [nearest changes](crate::Related::Around) are read. That is
//! too dear for every decision. It is done for a hunk that looks like one end of a move: it mostly adds, or mostly removes.
//! And it is done last, once ids have chosen the lines, and only if the decision takes that hunk back.

use std::collections::BTreeSet;

use bytes::Bytes;
use ogv_core::{Edit, Hunk, OpId, Piece, split_lines};
use rustc_hash::FxHashSet;

use crate::branch::WorkEdit;
use crate::counting::merged_file::counted;
use crate::deciding::contest::{in_tree, sides};
use crate::deciding::held_versions::Version;
use crate::moves::across_files::{LineMoves, Move, Step};
use crate::moves::changed_texts::changed;
use crate::moves::company::{indent, pasted_in};
use crate::moves::elsewhere::{edit_in, taken};
use crate::moves::in_decision::{ByText, shown};
use crate::plan::facts::{Facts, Planning, Related, all};
use crate::plan::operations::{Work, deletes, work_of};
use crate::predict::items;
use crate::text::line::{Line, is_worded};
use crate::{Case, Draft, Findings};

/// On a branch, the other end is sought in so many of the author's works before this one, and as many after it.
pub const NEAREST_WORKS: usize = 8;
/// The changes around more than so many edits of one conflict are not read.
pub const MOST_ENDS: usize = 8;

/// An edit that may have made one end of a move.
#[derive(Clone, Debug, Default)]
pub(crate) struct Suspect {
    /// What it does, if the conflict shows that.
    pub shown: Option<Step>,
    /// It may have cut a line that the decision brings back. Otherwise it matters only if its own lines go.
    pub is_remover: bool,
}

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
/// operation `kept`, or else combines all. Each is given as its sides show it.
pub(crate) fn rivals_at_an_end(case: &Case, kept: Option<OpId>) -> Vec<Step> {
    let mut found = Vec::new();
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
        let hunk = |side| {
            let version = Version::of(view, side);
            let [added, removed] = changed(&version);
            [removed, added].map(|lines| lines.iter().map(|it| Bytes::copy_from_slice(&it.text)).collect())
        };
        found.extend(rivals.map(|it| Step {
            edit: view.source(it.source).edit,
            file: view.file,
            hunks: sides(it).iter().map(hunk).collect(),
        }));
    }
    found
}

fn worded(lines: &[Bytes]) -> Texts<'_> {
    lines.iter().map(|it| counted(it)).filter(|it| is_worded(it)).collect()
}

impl Step {
    /// The texts that its hunks have cut, and those that they have pasted. A text that it has moved within its file is none of
    /// another file's.
    fn ends(&self, is_for_its_file: bool) -> [Vec<End<'_>>; 2] {
        [0, 1].map(|side| {
            let hunks = self.hunks.iter().filter(|_| !is_for_its_file);
            let elsewhere = Texts::from_iter(hunks.flat_map(|it| worded(&it[1 - side])));
            let end = |hunk: &'_ [Vec<Bytes>; 2]| (hunk[side].len(), hunk[1 - side].len());
            let ends = self.hunks.iter().map(|hunk| {
                let (own, other) = end(hunk);
                End {
                    lines: &hunk[side],
                    texts: &(&worded(&hunk[side]) - &worded(&hunk[1 - side])) - &elsewhere,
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
            self.ends(false).map(|ends| Vec::from_iter(ends.into_iter().filter(|it| it.is_plain)));
        let is_cut = |line: &[u8]| cuts.iter().any(|it| it.texts.contains(counted(line)));
        let writes_one = |edit: &Edit| {
            edit.pieces().any(|it| matches!(it, Piece::Text(text) if split_lines(text).any(is_cut)))
        };
        // Whoever has written a line in both files has not moved it from one to the other.
        let here = edits.iter().filter(|(id, edit)| edit.file(**id) == self.file && writes_one(edit));
        let sources = BTreeSet::from_iter(here.map(|(id, _)| id.op));
        edits.retain(|id, edit| {
            // Work on a branch spends no gaps.
            let may_be_cut = |it: &Hunk| {
                let is_enough = |paste: &End| removed_by(it) > usize::from(paste.texts.len() > 1);
                it.spends.is_empty()
                    || removed_by(it) > 0 && it.lines.is_empty()
                    || pastes.iter().any(is_enough)
            };
            let removes = || deletes(edit) || edit.hunks().iter().any(may_be_cut);
            edit.file(*id) != self.file
                && edit.settles().is_empty()
                && (!pastes.is_empty() && removes() || !sources.contains(&id.op) && writes_one(edit))
        });
        edits
    }
}

/// What one hunk removes, or what it adds.
struct End<'s> {
    lines: &'s [Bytes],
    texts: Texts<'s>,
    /// It does nothing else.
    is_bare: bool,
    /// It does little else.
    is_plain: bool,
}

impl End<'_> {
    /// Whether deeper lines follow one with this text, as they do the first of a function.
    fn is_headed_by(&self, text: &[u8]) -> bool {
        self.lines.windows(2).any(|it| counted(&it[0]) == text && indent(counted(&it[1])) > indent(text))
    }
}

impl LineMoves {
    /// Takes in what an edit has moved together with one of `others`, which are of other changes.
    ///
    /// Two changes often have some line in common. So one hunk must have most of the edit's, or be wholly a part of it,
    /// or share [much](pasted_in) with it.
    pub fn add_in_two_changes<'s>(&mut self, own: &Step, others: impl IntoIterator<Item = &'s Step>) {
        let ends = [false, true].map(|it| own.ends(it));
        for other in others {
            let is_here = own.file == other.file;
            let ends = &ends[usize::from(is_here)];
            let (theirs, [here, there]) = (other.ends(is_here), [own, other].map(|it| (it.edit, it.file)));
            for (side, (left, arrived)) in [(here, there), (there, here)].into_iter().enumerate() {
                let plain = ends[side].iter().filter(|it| it.is_plain || is_here);
                for (end, far) in plain.flat_map(|end| theirs[1 - side].iter().map(move |far| (end, far))) {
                    let shared = &end.texts & &far.texts;
                    let is_much = |it: &End| {
                        (shared.len() > 1 || shared.iter().any(|text| it.is_headed_by(text)))
                            && pasted_in(it.lines.iter().map(|it| &it[..]), |it| shared.contains(it))
                                .is_some()
                    };
                    let is_within = far.is_bare && shared == far.texts;
                    if 2 * shared.len() > end.texts.len() || is_within || is_much(end) || is_much(far) {
                        let is_clean = is_within && (is_here || end.is_bare && end.texts == shared);
                        let found =
                            Move { left: vec![left], arrived: vec![arrived], is_clean, is_reset: false };
                        shared.into_iter().for_each(|text| self.add_one(text, found.clone()));
                    }
                }
            }
        }
    }
}

impl Draft {
    /// Adds the other ends of those [suspects](Suspect) that the decision takes back.
    pub(crate) fn find_other_ends(&mut self, facts: &Facts) -> Planning<()> {
        let (Findings { ends, moves, .. }, tally) = (&mut *self.findings, &self.deciding.tally);
        let writers = tally.writers();
        let at_stake =
            ends.iter().filter(|(id, end)| writers.contains(id) || end.is_remover && tally.has_gains());
        let at_stake = all(at_stake
            .map(|(id, end)| Ok(edit_in(facts, *id)?.is_some_and(may_cut_or_paste).then_some((id, end)))))?;
        let found = all(at_stake.into_iter().flatten().take(MOST_ENDS).map(|(id, end)| {
            let around = facts.related(Related::Around(id.op))?;
            if around.is_empty() {
                return Ok(None);
            }
            let own = end.shown.as_ref().map_or_else(|| facts.step(*id), Ok)?;
            Ok(Some((own, all(own.other_ends(work_of(around)).into_keys().map(|id| facts.step(id)))?)))
        }))?;
        found.into_iter().flatten().for_each(|(own, others)| moves.add_in_two_changes(own, others));
        ends.clear();
        Ok(())
    }
}
