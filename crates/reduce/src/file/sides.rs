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

/// What one read may spend on sides: bytes of text, and hunks taken out or put in.
const BYTES: usize = 48 << 20;
const STEPS: usize = 400_000;
const RUNS_FOR_A_STEP: usize = 64;

/// An edit, and the index of one of its hunks.
type HunkRef = (Ref, u32);

#[derive(Default)]
struct Plan {
    /// Applied hunks to take out.
    undo: Vec<HunkRef>,
    /// Hunks to put in afterwards.
    redo: Vec<HunkRef>,
    /// The makers of the gaps involved.
    makers: Set<Ref>,
}

/// The runs of these makers, with fillers of the right length in place of the others.
fn narrow(runs: impl Iterator<Item = Run>, makers: &Set<Ref>) -> Vec<Run> {
    let mut kept = Vec::<Run>::new();
    for run in runs {
        match kept.last_mut() {
            _ if makers.contains(&run.maker) => kept.push(run),
            Some(filler) if filler.maker == NONE => filler.count += run.count,
            _ => kept.push(Run { maker: NONE, gap: 0, origin: NONE, line: 0, ..run }),
        }
    }
    kept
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
    /// The hunks of each edit, for as many of the first as there is room for.
    pub fn proposals(&mut self, edits: &[Ref], sources: &mut Sources) -> Result<Vec<Proposal>> {
        let (mut steps, mut bytes) = (STEPS, BYTES);
        let mut proposals = vec![Proposal::Omitted; edits.len()];
        let total = self.track.runs.line_count();
        if edits.is_empty() || total >= u64::from(NONE) - 1 {
            return Ok(proposals);
        }
        let mut plans = Vec::new();
        for &edit in edits {
            let Some(plan) = self.plan(edit, &mut steps)? else { break };
            plans.push(plan);
        }
        // One pass over the file serves them all. From here on, `at` is a line's number in the file as it is.
        let makers = plans.iter().flat_map(|plan| &plan.makers).copied().collect();
        let mut number = 0;
        let numbered = self.track.runs.iter().map(|&run| {
            number += run.count;
            Run { at: number - run.count, ..run }
        });
        let runs = narrow(numbered, &makers);

        steps = STEPS;
        for ((&edit, plan), proposal) in edits.iter().zip(plans).zip(&mut proposals) {
            let shape = &self.record(edit)?.shape;
            let stretches = if edit == CREATE {
                let own = shape.hunks.iter().map(|hunk| 0..hunk.lines).collect();
                vec![Stretch {
                    at: 0..total as u32,
                    base: Vec::new(),
                    lines: shape.origins(0..NONE).collect(),
                    own,
                }]
            } else if let Some([base, side]) = self.carry_out(plan, &runs)? {
                divide(&base, &side, edit, shape)
            } else {
                *proposal = Proposal::Malformed;
                continue;
            };
            let Some(sides) = self.spell_out(stretches, &mut bytes, sources)? else { break };
            *proposal = Proposal::Hunks(sides);
            if !charge(&mut steps, runs.len() / RUNS_FOR_A_STEP) {
                break;
            }
        }
        Ok(proposals)
    }

    fn spell_out(
        &mut self,
        stretches: Vec<Stretch>,
        bytes: &mut usize,
        sources: &mut Sources,
    ) -> Result<Option<Vec<Side>>> {
        for &span in stretches.iter().flat_map(|stretch| stretch.base.iter().chain(&stretch.lines)) {
            if !charge(bytes, self.text(span)?.len() + size_of::<Span<Ref>>()) {
                return Ok(None);
            }
        }
        let sides = stretches.into_iter().map(|Stretch { at, base, lines, own }| {
            Ok(Side { at, base: self.lines(&base, sources)?, lines: self.lines(&lines, sources)?, own })
        });
        sides.collect::<Result<_>>().map(Some)
    }

    fn plan(&mut self, edit: Ref, steps: &mut usize) -> Result<Option<Plan>> {
        let record = self.record(edit)?;
        let mut todo: Vec<HunkRef> = (0..record.shape.hunks.len() as u32).map(|hunk| (edit, hunk)).collect();
        let mut seen: Set<HunkRef> = todo.iter().copied().collect();
        let mut plan = Plan::default();
        todo.retain(|_| edit != CREATE);
        while let Some((each, index)) = todo.pop() {
            if !charge(steps, 1) {
                return Ok(None);
            }
            let record = self.record(each)?;
            let hunk = &record.shape.hunks[index as usize];
            let mut reach = |hunk: HunkRef| todo.extend(seen.insert(hunk).then_some(hunk));
            plan.makers.insert(each);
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
                plan.makers.insert(span.edit);
                maker.spent_among(span).for_each(|spent| reach((spent.by, spent.hunk)));
                if !maker.applied() {
                    reach((span.edit, maker.shape.hunk_of(span.start) as u32));
                }
            }
            // An edit is taken whole. But of one that a decision has settled, only what is built on comes back.
            if record.settled_by.is_none() {
                reach((each, (index + 1) % record.shape.hunks.len() as u32));
            }
        }
        Ok(Some(plan))
    }

    /// The file at the base, and with the contender's change. `None` if it contradicts what it is built on.
    fn carry_out(&mut self, mut plan: Plan, runs: &[Run]) -> Result<Option<[Runs; 2]>> {
        let (mut runs, mut new) = (Runs::new(narrow(runs.iter().copied(), &plan.makers)), Vec::new());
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
