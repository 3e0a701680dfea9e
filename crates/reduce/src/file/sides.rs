//! A contender's version of the stretches of the file that it touches.
//!
//! On a scratch copy of the runs, the hunks in its way are taken out, which gives the base. Its own are then
//! put in, after any held ones under them. The lines that stay through all of that divide the stretches.

use alloc::{vec, vec::Vec};
use core::ops::Range;

use ogv_core::{Proposal, Result, Side, Span};

use super::reader::{Reader, Sources};
use crate::Set;
use crate::track::Lookup;
use crate::track::record::{CREATE, Ref, Shape};
use crate::track::runs::{NONE, Run, Runs};

/// What one read may spend on sides: bytes of text, and as much again as these for each step.
pub const BUDGET: usize = 48 << 20;
const HUNK_COST: usize = 128;
const RUNS_FOR_A_BYTE: usize = 2;

/// An edit, and the index of one of its hunks.
type HunkRef = (Ref, u32);

#[derive(Default)]
struct Plan {
    /// Applied hunks to take out.
    undo: Vec<HunkRef>,
    /// Hunks to put in afterwards.
    redo: Vec<HunkRef>,
    /// The makers of the gaps involved, by their lowest byte. A false match only costs time.
    makers: [u64; 4],
}

impl Plan {
    fn note(&mut self, maker: Ref) {
        self.makers[maker as usize / 64 % 4] |= 1 << (maker % 64);
    }

    fn involves(&self, maker: Ref) -> bool {
        self.makers[maker as usize / 64 % 4] & 1 << (maker % 64) != 0
    }
}

struct Stretch {
    at: Range<u32>,
    base: Vec<Span<Ref>>,
    lines: Vec<Span<Ref>>,
    own: Vec<Range<u32>>,
}

fn charge(budget: &mut usize, cost: usize) -> bool {
    *budget = budget.saturating_sub(cost);
    *budget > 0
}

impl Reader<'_> {
    pub fn hunks_of(&mut self, edit: Ref, budget: &mut usize, sources: &mut Sources) -> Result<Proposal> {
        let record = self.record(edit)?;
        let Ok(total) = u32::try_from(self.track.runs.line_count() + 1) else { return Ok(Proposal::Omitted) };
        let stretches = if edit == CREATE {
            let lines: Vec<_> = record.shape.origins(0..u32::MAX).collect();
            let own = record.shape.hunks.iter().map(|hunk| 0..hunk.lines).collect();
            vec![Stretch { at: 0..total - 1, base: Vec::new(), lines, own }]
        } else {
            let Some(plan) = self.plan(edit, budget)? else { return Ok(Proposal::Omitted) };
            let Some([base, side]) = self.carry_out(plan)? else { return Ok(Proposal::Malformed) };
            divide(&base, &side, edit, &record.shape)
        };
        for &span in stretches.iter().flat_map(|stretch| stretch.base.iter().chain(&stretch.lines)) {
            if !charge(budget, self.text(span)?.len()) {
                return Ok(Proposal::Omitted);
            }
        }
        let sides = stretches.into_iter().map(|Stretch { at, base, lines, own }| {
            Ok(Side { at, base: self.lines(&base, sources)?, lines: self.lines(&lines, sources)?, own })
        });
        sides.collect::<Result<_>>().map(Proposal::Hunks)
    }

    fn plan(&mut self, edit: Ref, budget: &mut usize) -> Result<Option<Plan>> {
        let record = self.record(edit)?;
        let mut todo: Vec<HunkRef> = (0..record.shape.hunks.len() as u32).map(|hunk| (edit, hunk)).collect();
        let mut seen: Set<HunkRef> = todo.iter().copied().collect();
        let mut plan = Plan::default();
        charge(budget, self.track.runs.len() / RUNS_FOR_A_BYTE);
        while let Some((each, index)) = todo.pop() {
            if !charge(budget, HUNK_COST) {
                return Ok(None);
            }
            let record = self.record(each)?;
            let hunk = &record.shape.hunks[index as usize];
            let mut reach = |hunk: HunkRef| todo.extend(seen.insert(hunk).then_some(hunk));
            plan.note(each);
            if each == edit || !record.applied() {
                plan.redo.push((each, index));
            }
            if record.applied() {
                plan.undo.push((each, index));
                record.spent_among(hunk.gaps(each)).for_each(|spent| reach((spent.by, spent.hunk)));
                continue;
            }
            for &span in record.shape.spends_of(hunk) {
                let maker = self.record(span.edit)?;
                plan.note(span.edit);
                maker.spent_among(span).for_each(|spent| reach((spent.by, spent.hunk)));
                if !maker.applied() {
                    reach((span.edit, maker.shape.hunk_of(span.start) as u32));
                }
            }
        }
        Ok(Some(plan))
    }

    /// The file at the base, and with the contender's change. There, `at` is a line's number in the file as it
    /// is now. `None` if the contender contradicts what it is built on.
    fn carry_out(&mut self, mut plan: Plan) -> Result<Option<[Runs; 2]>> {
        let (mut runs, mut number) = (Vec::<Run>::new(), 0);
        for run in self.track.runs.iter() {
            match runs.last_mut() {
                _ if plan.involves(run.maker) => runs.push(Run { at: number, ..*run }),
                Some(filler) if filler.maker == NONE => filler.count += run.count,
                _ => runs.push(Run { maker: NONE, gap: 0, origin: NONE, line: 0, at: number, ..*run }),
            }
            number += run.count;
        }
        let (mut runs, mut new) = (Runs::new(runs), Vec::new());
        plan.undo.sort_unstable();
        for &(edit, index) in plan.undo.iter().rev() {
            let record = self.record(edit)?;
            let hunk = &record.shape.hunks[index as usize];
            new.clear();
            for &span in record.shape.spends_of(hunk) {
                self.record(span.edit)?.shape.lay_out(span, &mut new);
            }
            runs.replace(&[hunk.gaps(edit)], &new).expect("applied edits always fit");
        }
        let base = runs.clone();
        plan.redo.sort_unstable();
        for (edit, index) in plan.redo {
            let record = self.record(edit)?;
            let hunk = &record.shape.hunks[index as usize];
            new.clear();
            record.shape.lay_out(hunk.gaps(edit), &mut new);
            if runs.replace(record.shape.spends_of(hunk), &new).is_none() {
                return Ok(None);
            }
        }
        Ok(Some([base, runs]))
    }
}

/// Cuts both versions at the lines that `side` shares with the file as it is. The file's end is one of those.
fn divide(base: &Runs, side: &Runs, edit: Ref, shape: &Shape) -> Vec<Stretch> {
    let starting = |line| Stretch { at: line..line, base: Vec::new(), lines: Vec::new(), own: Vec::new() };
    let (mut stretches, mut stretch, mut length) = (Vec::new(), starting(0), 0);
    let mut base = base.iter().copied().peekable();
    for run in side.iter() {
        let shared = run.at != NONE;
        if run.maker == edit {
            let gaps = run.gap..run.gap + if shared { 1 } else { run.count };
            let hunks =
                shape.hunks[shape.hunk_of(run.gap)..].iter().take_while(|hunk| hunk.first_gap < gaps.end);
            for hunk in hunks.filter(|hunk| gaps.contains(&hunk.first_gap)) {
                let first = length + (hunk.first_gap - run.gap);
                stretch.own.push(first..first + hunk.lines);
            }
        }
        if !shared {
            stretch.lines.push(run.lines());
            length += run.count;
            continue;
        }
        stretch.at.end = run.at;
        while let Some(&old) = base.peek() {
            let (from, to) = match old.at {
                NONE => (0, old.count),
                at => (stretch.at.start.saturating_sub(at), run.at.saturating_sub(at).min(old.count)),
            };
            if from < to {
                stretch.base.push(old.slice(from, to - from).lines());
            }
            if to < old.count {
                break;
            }
            base.next();
        }
        let done = core::mem::replace(&mut stretch, starting(run.at + run.count));
        length = 0;
        if !(done.at.is_empty() && done.base.is_empty() && done.lines.is_empty()) {
            stretches.push(done);
        }
    }
    stretches
}
