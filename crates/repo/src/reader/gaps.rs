//! Which gaps between a file's lines a conversation has seen.
//!
//! Text cannot tell that two like records were swapped, or that someone made the same edit first. The gaps that an edit
//! spends can, and they are what a node would check if the edit were signed against the text that was shown.

use std::ops::{Range, RangeInclusive};

use ogv_core::{EditId, FileView};

/// Whether the line above a gap, and the line below it, have been shown since the gap was made.
type Sides = [bool; 2];

/// The gaps that others have made since the first read, by their numbers in one view, until both sides are shown.
#[derive(Clone, Default)]
pub struct Unseen(Vec<(u32, Sides)>);

/// The maker of each run of gaps, their numbers in that edit, and the number of the first in the view.
fn runs(view: &FileView) -> impl Iterator<Item = (EditId, Range<u32>, u32)> {
    view.gaps.iter().scan(0, |next, run| {
        let first = std::mem::replace(next, *next + run.count);
        Some((view.source(run.edit).edit, run.start..run.start + run.count, first))
    })
}

impl Unseen {
    /// The same in a later view. A new gap is seen only if it `is_own`.
    pub fn carried(&self, old: &FileView, new: &FileView, is_own: impl Fn(EditId) -> bool) -> Self {
        self.carried_over(runs(old).collect(), runs(new), is_own)
    }

    fn carried_over(
        &self,
        mut old: Vec<(EditId, Range<u32>, u32)>,
        new: impl Iterator<Item = (EditId, Range<u32>, u32)>,
        is_own: impl Fn(EditId) -> bool,
    ) -> Self {
        old.sort_unstable_by_key(|(edit, gaps, _)| (*edit, gaps.start));
        let mut unseen = Vec::new();
        for (edit, gaps, first) in new {
            let (number, mut next) = (|gap: u32| first + gap - gaps.start, gaps.start);
            let made = |those: Range<u32>| {
                if is_own(edit) { 0..0 } else { those }.map(|gap| (number(gap), [false; 2]))
            };
            let later = &old[old.partition_point(|it| (it.0, it.1.end) <= (edit, gaps.start))..];
            for (_, had, then) in later.iter().take_while(|it| it.0 == edit && it.1.start < gaps.end) {
                let shared = had.start.max(gaps.start)..had.end.min(gaps.end);
                unseen.extend(made(next..shared.start));
                let place = |gap: u32| self.0.partition_point(|it| it.0 < then + gap - had.start);
                let kept = &self.0[place(shared.start)..place(shared.end)];
                unseen.extend(kept.iter().map(|&(was, sides)| (number(had.start + was - then), sides)));
                next = shared.end;
            }
            unseen.extend(made(next..gaps.end));
        }
        Self(unseen)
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

#[test]
fn runs_are_carried_as_each_gap_would_be() {
    use rand::prelude::*;
    let mut rng = StdRng::seed_from_u64(2);
    for _ in 0..2000 {
        let [old, new] = [(); 2].map(|()| {
            let all =
                (0..3).flat_map(|index| (0..8).map(move |gap| (EditId { index, ..EditId::default() }, gap)));
            let mut gaps = Vec::from_iter(all.filter(|_| rng.gen_bool(0.7)));
            let turn = rng.gen_range(0..=gaps.len());
            gaps.rotate_left(turn);
            gaps
        });
        let runs = |gaps: &[(EditId, u32)]| {
            let (runs, mut next) = (gaps.chunk_by(|a, b| (a.0, a.1 + 1) == *b), 0);
            Vec::from_iter(runs.map(|run| {
                next += run.len() as u32;
                (run[0].0, run[0].1..run[0].1 + run.len() as u32, next - run.len() as u32)
            }))
        };
        let unseen = |sides: Vec<Sides>| Vec::from_iter((0..).zip(sides).filter(|it| it.1 != [true; 2]));
        let before = Vec::from_iter(old.iter().map(|_| rng.r#gen::<Sides>()));
        let is_own = |edit: EditId| edit.index == 1;
        let sides = |gap: &(EditId, u32)| {
            old.iter().position(|it| it == gap).map_or([is_own(gap.0); 2], |at| before[at])
        };
        let expected = unseen(new.iter().map(sides).collect());
        assert_eq!(
            Unseen(unseen(before)).carried_over(runs(&old), runs(&new).into_iter(), is_own).0,
            expected
        );
    }
}
