//! Which gaps between a file's lines a conversation has seen.
//!
//! Text cannot tell that two like records were swapped, or that someone made the same edit first. The gaps that an edit
//! spends can, and they are what a node would check if the edit were signed against the text that was shown.

use std::ops::{Range, RangeInclusive};

use ogv_core::{EditId, FileView};
use rustc_hash::FxHashMap;

/// Whether the line above a gap, and the line below it, have been shown since the gap was made.
type Sides = [bool; 2];

/// The gaps that others have made since the first read, by their numbers in one view, until both sides are shown.
#[derive(Clone, Default)]
pub struct Unseen(Vec<(u32, Sides)>);

fn ids(view: &FileView) -> impl Iterator<Item = (EditId, u32)> {
    view.gaps
        .iter()
        .flat_map(|run| (run.start..run.start + run.count).map(|gap| (view.source(run.edit).edit, gap)))
}

impl Unseen {
    /// The same in a later view. A new gap is seen only if it `is_own`.
    pub fn carried(&self, old: &FileView, new: &FileView, is_own: impl Fn(EditId) -> bool) -> Self {
        let known = FxHashMap::from_iter(ids(old).zip(0..).map(|(id, number)| {
            let place = self.0.binary_search_by_key(&number, |(gap, _)| *gap);
            (id, place.map_or([true; 2], |place| self.0[place].1))
        }));
        let sides = |id: (EditId, u32)| known.get(&id).copied().unwrap_or([is_own(id.0); 2]);
        Self((0..).zip(ids(new).map(sides)).filter(|(_, sides)| *sides != [true; 2]).collect())
    }

    /// Notes that these lines, of `total`, were shown.
    pub fn show(&mut self, lines: &Range<usize>, total: usize) {
        self.0.retain_mut(|(gap, [above, below])| {
            let gap = *gap as usize;
            let (is_above, is_below) = (gap > 0 && lines.contains(&(gap - 1)), lines.contains(&gap));
            *above |= is_above || gap == 0 && (is_below || total == 0);
            *below |= is_below || gap == total && (is_above || total == 0);
            !(*above && *below)
        });
    }

    /// The first of `gaps` that a change may not spend. One that quotes what it replaces needs only one side.
    pub fn first_among(&self, gaps: RangeInclusive<usize>, is_quoted: bool) -> Option<usize> {
        let later = self.0[self.0.partition_point(|(gap, _)| (*gap as usize) < *gaps.start())..].iter();
        let mut within =
            later.map(|&(gap, sides)| (gap as usize, sides)).take_while(|(gap, _)| gap <= gaps.end());
        within.find(|(_, sides)| !is_quoted || *sides == [false; 2]).map(|(gap, _)| gap)
    }
}
