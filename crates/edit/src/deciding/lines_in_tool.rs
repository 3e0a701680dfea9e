//! The lines that a merge tool has in its own file already, and where.
//!
//! Rival decisions may each have put a line in a place of their own. A tool goes by text, so it would take one that a
//! held side has at another place for a second line.

use std::ops::Range;

use ogv_core::FileView;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deciding::contest::{contenders, copied_lines, lines_by};
use crate::deciding::held_versions::{Version, weave};
use crate::deciding::repeated_lines::keep_first;
use crate::text::diff::diff;
use crate::text::line::{Line, LineId, ids, is_worded, line_ids};

/// The number of a line of the tree, and how many lines had been given when one was offered above that.
type Place = (u32, usize);
/// The second half of the place of the tree's own line.
const STANDS: usize = usize::MAX;

/// A line has no place if a decision has put it in the tree, and it has gone since.
pub(crate) struct Given(FxHashMap<LineId, Option<Place>>);

impl Given {
    /// The view is of a whole file.
    pub fn new(view: &FileView) -> Self {
        let winners = contenders(view).filter(|each| each.in_tree && !each.settles.is_empty());
        let placed = winners.flat_map(|each| lines_by(view, each)).filter_map(|line| line.id());
        // What an undo has taken out and holds again is on offer once more.
        let held = contenders(view).filter(|each| !each.in_tree && each.settles.is_empty());
        let again = FxHashSet::from_iter(held.flat_map(|each| copied_lines(view, each)));
        let placed = placed.filter(|id| !again.contains(id));
        let standing = line_ids(view, &view.lines).zip((0..).map(|at| Some((at, STANDS))));
        Self(placed.map(|id| (id, None)).chain(standing).collect())
    }

    /// Makes the stretches of one side show no change to the lines that have been given, and notes its others.
    /// `is_built` says that their bases may have the lines of a held edit.
    pub fn offer(&mut self, stretches: &mut [Version], is_built: bool) {
        let old = FxHashSet::from_iter(stretches.iter().flat_map(|version| ids(&version.base)));
        let removed = FxHashSet::from_iter(stretches.iter().flat_map(|it| it.difference()[1].clone()));
        for version in stretches {
            leave_out_repeats(version);
            [&mut version.base, &mut version.lines].into_iter().for_each(keep_first);
            let is_known = |id: LineId| old.contains(&id) || self.0.contains_key(&id);
            let known =
                Vec::from_iter(version.lines.iter().filter(|it| it.id().is_some_and(is_known)).cloned());
            let brings_given = ids(&known).any(|id| !old.contains(&id));
            if brings_given {
                version.base = weave([&version.base[..], &known].into_iter(), &FxHashSet::default()).0;
            }
            if brings_given || is_built {
                self.leave_out_strays(version, &removed);
            }
            self.put_in_order(version);
            self.note(version, &old);
        }
    }

    fn place(&self, line: &Line) -> Option<Place> {
        *self.0.get(&line.id()?)?
    }

    /// Takes out the lines that are outside its stretch by now, unless its side has `removed` them somewhere.
    fn leave_out_strays(&self, Version { at, base, lines, .. }: &mut Version, removed: &FxHashSet<LineId>) {
        let strays = lines.iter().filter(|line| self.place(line).is_some_and(|it| !is_within(&it, at)));
        let strays = &FxHashSet::from_iter(strays.filter_map(Line::id)) - removed;
        [base, lines]
            .into_iter()
            .for_each(|it| it.retain(|line| line.id().is_none_or(|id| !strays.contains(&id))));
    }

    /// Gives its lines the order that they have been given in. Any other stays below the line that it follows.
    fn put_in_order(&self, Version { at, base, lines, .. }: &mut Version) {
        let place = |line: &Line| self.place(line).filter(|it| is_within(it, at));
        // A merge by hand may have taken one of some equal lines for another, so those show no order.
        let mut counts = FxHashMap::<&[u8], usize>::default();
        base.iter().for_each(|line| *counts.entry(line.bare()).or_default() += 1);
        let telling = base.iter().filter(|line| counts[line.bare()] == 1 && is_worded(&line.text));
        let [old, new] = [&*base, &*lines].map(|it| FxHashSet::from_iter(ids(it)));
        let is_moved = !ids(base).filter(|id| new.contains(id)).eq(ids(lines).filter(|id| old.contains(id)));
        // A last line with no newline would be joined to the one that it is put above.
        let is_unfinished = base.iter().chain(&*lines).any(Line::is_unfinished);
        if is_moved || is_unfinished || telling.filter_map(place).is_sorted() {
            return;
        }
        let all = weave([&base[..], lines].into_iter(), &FxHashSet::default()).0;
        let mut blocks = Vec::from_iter(all.chunk_by(|_, next| place(next).is_none()));
        blocks.sort_by_key(|block| place(&block[0]));
        let order = FxHashMap::from_iter(blocks.into_iter().flatten().map(Line::id).zip(0..));
        [base, lines].into_iter().for_each(|it| it.sort_by_key(|line| order[&line.id()]));
    }

    /// A tool that keeps both sides puts a side's new lines after its own.
    fn note(&mut self, Version { at, lines, .. }: &Version, old: &FxHashSet<LineId>) {
        let stands = |line: &Line| self.place(line).filter(|(_, it)| *it == STANDS).map(|(at, _)| at);
        let blocks = lines.split_inclusive(|line| stands(line).is_some());
        let blocks =
            Vec::from_iter(blocks.map(|block| (block, block.last().and_then(stands).unwrap_or(at.end))));
        for (block, below) in blocks {
            for id in ids(block).filter(|id| !old.contains(id)) {
                let count = self.0.len();
                self.0.entry(id).or_insert(Some((below, count)));
            }
        }
    }
}

fn is_within(place: &Place, at: &Range<u32>) -> bool {
    ((at.start, 0)..(at.end, STANDS)).contains(place)
}

/// A lost decision may be shown on a base that has its lines already. It then has those twice.
fn leave_out_repeats(Version { base, lines, .. }: &mut Version) {
    if FxHashSet::from_iter(ids(lines)).len() == lines.len() {
        return;
    }
    let mut is_added = vec![false; lines.len()];
    diff(base.iter(), lines.iter()).into_iter().for_each(|change| is_added[change.after].fill(true));
    let unchanged = lines.iter().zip(&is_added).filter(|(_, is_added)| !**is_added);
    let mut seen = FxHashSet::from_iter(unchanged.map(|(line, _)| line.id()));
    let mut is_added = is_added.into_iter();
    lines.retain(|line| is_added.next() == Some(false) || seen.insert(line.id()));
}
