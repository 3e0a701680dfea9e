//! A contender's version of the stretches of the file that it touches.
//!
//! Its hunks, after any held ones under them, are put into the [base](super::base) of those stretches. The lines
//! that the result shares with the file as it is divide the sides.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{vec, vec::Vec};
use core::cell::LazyCell;
use core::ops::Range;

use ogv_core::{Proposal, Result, Side, Span};

use super::base::{NO_FILE, base_of};
use super::budget::{Budget, SOURCE_BYTES};
use super::reader::{Reader, Sources};
use crate::Set;
use crate::track::Lookup;
use crate::track::record::{CREATE, Record, Ref, Shape};
use crate::track::runs::{NONE, Run, Runs};

/// A hunk costs as much as this many runs.
const STEPS_FOR_A_HUNK: usize = 4;

/// An edit, and the index of one of its hunks.
type HunkRef = (Ref, u32);

struct Stretch {
    at: Range<u32>,
    base: Vec<Span<Ref>>,
    lines: Vec<Span<Ref>>,
    own: Vec<Range<u32>>,
}

impl Stretch {
    fn leave_out(&mut self, gone: &BTreeSet<(Ref, u32)>) {
        let each = |it: &Span<Ref>| core::iter::repeat(it.edit).zip(it.start..it.start + it.count);
        let places = self.lines.iter().flat_map(each).zip(0..).filter(|(line, _)| gone.contains(line));
        let places: Vec<u32> = places.map(|(_, at)| at).collect();
        let shifted = |at: u32| at - places.partition_point(|&it| it < at) as u32;
        self.own.iter_mut().for_each(|own| *own = shifted(own.start)..shifted(own.end));
        for spans in [&mut self.base, &mut self.lines] {
            let left = Vec::from_iter(spans.iter().flat_map(each).filter(|line| !gone.contains(line)));
            let runs = left.chunk_by(|a, b| (a.0, a.1 + 1) == *b);
            *spans =
                runs.map(|run| Span { edit: run[0].0, start: run[0].1, count: run.len() as u32 }).collect();
        }
    }
}

impl Reader<'_> {
    /// The sides of an edit that has hunks, if there is room for them.
    pub fn proposal(&mut self, edit: Ref, budget: &mut Budget, sources: &mut Sources) -> Result<Proposal> {
        let (total, shape) = (self.track.runs.line_count(), &self.record(edit)?.shape);
        let Some(hunks) = self.hunks_under(edit, budget)?.filter(|_| total < u64::from(NONE) - 1) else {
            return Ok(Proposal::Omitted);
        };
        let stretches = if edit == CREATE {
            let (own, lines) =
                (shape.hunks.iter().map(|hunk| 0..hunk.lines).collect(), shape.origins(0..NONE).collect());
            vec![Stretch { at: 0..total as u32, base: Vec::new(), lines, own }]
        } else {
            let edits = Set::from_iter(hunks.iter().map(|&(edit, _)| edit));
            match self.carry_out(edit, hunks, &edits, budget)? {
                Some([base, side]) => {
                    let mut stretches = divide(&base, &side, edit, &edits, shape);
                    if self.track.is_woven() {
                        let gone = self.withdrawn_entries(&base, &edits, budget)?;
                        stretches.iter_mut().filter(|_| !gone.is_empty()).for_each(|it| it.leave_out(&gone));
                    }
                    stretches
                }
                None if budget.spend(0, 0) => return Ok(Proposal::Malformed),
                None => return Ok(Proposal::Omitted),
            }
        };
        let mut new = Set::default();
        for &span in stretches.iter().flat_map(|stretch| stretch.base.iter().chain(&stretch.lines)) {
            let text = if budget.has_text { self.text(span)?.len() } else { 0 };
            let source = if !sources.has(span.edit) && new.insert(span.edit) { SOURCE_BYTES } else { 0 };
            if !budget.spend(0, text + source + size_of::<Span<Ref>>()) {
                return Ok(Proposal::Omitted);
            }
        }
        let spell = if budget.has_text { Self::lines } else { Self::origins };
        let sides = stretches.into_iter().map(|Stretch { at, base, lines, own }| {
            let mut spell = |spans| spell(self, spans, u64::from(at.end) < total, sources);
            Ok(Side { base: spell(&base)?, lines: spell(&lines)?, at, own })
        });
        sides.collect::<Result<_>>().map(Proposal::Hunks)
    }

    /// Its own hunks and those of the held edits that it is built on, in an order in which they can be put in.
    /// An applied edit that was cut into parts has those of the parts that go on with it.
    fn hunks_under(&mut self, edit: Ref, budget: &mut Budget) -> Result<Option<Vec<HunkRef>>> {
        let own = 0..self.record(edit)?.shape.hunks.len() as u32;
        let mut hunks = Vec::from_iter(own.map(|hunk| ((edit, hunk), false)));
        let (mut seen, mut next, own) = (Set::from_iter(hunks.iter().copied()), 0, hunks.len());
        while let Some(&((each, index), is_cut_off)) = hunks.get(next) {
            if !budget.spend(STEPS_FOR_A_HUNK, 0) || hunks.len() - own > budget.under {
                return Ok(None);
            }
            let record = self.record(each)?;
            let mut reach = |hunk: HunkRef, is_cut_off| {
                hunks.extend(seen.insert((hunk, is_cut_off)).then_some((hunk, is_cut_off)))
            };
            let is_whole = record.settled_by.is_none() && is_taken_whole(&record, is_cut_off);
            let ends_chain = !is_whole && is_cut_off || each != edit && cuts_off(&record, index as usize);
            for &span in record.shape.spends_of(&record.shape.hunks[index as usize]) {
                let maker = self.record(span.edit)?;
                if !maker.applied() {
                    reach((span.edit, maker.shape.hunk_of(span.start) as u32), ends_chain);
                }
            }
            if record.shape.is_entry() && !self.record(CREATE)?.applied() {
                reach((CREATE, 0), ends_chain);
            }
            // Of any other, such as one that a decision has settled, only what is built on comes back.
            if is_whole {
                reach((each, (index + 1) % record.shape.hunks.len() as u32), false);
            }
            if index as usize + 1 == record.shape.hunks.len() {
                self.next_part(each)?.into_iter().for_each(|part| reach((part, 0), is_cut_off));
            }
            next += 1;
        }
        Ok(Some(Vec::from_iter(BTreeSet::from_iter(hunks.into_iter().map(|(hunk, _)| hunk)))))
    }

    /// The edit of the same claim that spends an applied edit's last gap.
    fn next_part(&mut self, edit: Ref) -> Result<Option<Ref>> {
        let record = self.record(edit)?;
        let last = Span { edit, start: record.shape.gap_count() - 1, count: 1 };
        let Some((_, next)) = record.spenders(last).next().filter(|_| record.is_claimed()) else {
            return Ok(None);
        };
        let claims = Set::from_iter(record.attempts().map(|(claim, ..)| claim));
        Ok(self.record(next)?.attempts().any(|(claim, ..)| claims.contains(&claim)).then_some(next))
    }

    /// The file at the base, and with these hunks. `None` if they contradict what they are built on.
    fn carry_out(
        &mut self,
        edit: Ref,
        hunks: Vec<HunkRef>,
        edits: &Set<Ref>,
        budget: &mut Budget,
    ) -> Result<Option<[Runs; 2]>> {
        let mut roots = Vec::new();
        for &(each, index) in &hunks {
            let shape = &self.record(each)?.shape;
            for &span in shape.spends_of(&shape.hunks[index as usize]) {
                roots.extend(
                    (self.record(span.edit)?.applied() && !edits.contains(&span.edit)).then_some(span),
                );
            }
        }
        let is_woven = self.track.is_woven();
        let base =
            if is_woven { self.woven_base(&hunks, &roots, budget)? } else { base_of(self, &roots, budget)? };
        let Some(mut base) = base else { return Ok(None) };
        let (mut side, mut new) = (base.clone(), Vec::new());
        let mut open = Set::default();
        for (each, index) in hunks {
            let record = self.record(each)?;
            let shape = &record.shape;
            let hunk = &shape.hunks[index as usize];
            new.clear();
            shape.lay_out(hunk.gaps(each), &mut new);
            let spends = if each == CREATE { &[NO_FILE] } else { shape.spends_of(hunk) };
            let put_in = |reader: &mut Self, runs: &mut Runs, budget: &mut Budget| match is_woven {
                true => reader.weave_into(runs, each, index, budget),
                false => Ok(runs.replace(spends, &new).is_some()),
            };
            if !budget.spend(new.len(), 0) || !put_in(self, &mut side, budget)? {
                return Ok(None);
            }
            // What has been decided is no part of this contest, and nor is a decision that only repeats the one in the tree.
            // Its lines may stand in the file by now.
            let is_repeat = !shape.settles.is_empty()
                && !record.applied()
                && self.track.ledger.conflict_of(each).is_none();
            if record.settled_by.is_none() && !is_repeat
                || each == edit
                || spends.iter().any(|span| open.contains(&span.edit))
            {
                open.insert(each);
            } else if !put_in(self, &mut base, budget)? {
                return Ok(None);
            }
        }
        Ok(Some([base, side]))
    }
}

/// Whether this is a settled edit's hunk that removes lines. To take the open edits under it with one that is built on it
/// would settle them without those lines, which nobody has chosen.
pub(super) fn cuts_off(record: &Record, hunk: usize) -> bool {
    let spent = record.shape.spends_of(&record.shape.hunks[hunk]).iter().map(|span| span.count);
    record.settled_by.is_some() && spent.sum::<u32>() > 1
}

/// Whether an open edit is taken whole with one that rests on it. A held change is never taken in part.
pub(super) fn is_taken_whole(record: &Record, is_cut_off: bool) -> bool {
    !is_cut_off || record.is_claimed()
}

/// Cuts both versions at the lines that `side` shares with the file as it is. The file's end is one of those.
fn divide(base: &Runs, side: &Runs, edit: Ref, edits: &Set<Ref>, shape: &Shape) -> Vec<Stretch> {
    let starting = |line| Stretch { at: line..line, base: Vec::new(), lines: Vec::new(), own: Vec::new() };
    let (mut stretches, mut stretch, mut length) = (Vec::new(), starting(0), 0);
    let mut base = base.iter().copied().peekable();
    let spent =
        LazyCell::new(|| BTreeMap::from_iter(shape.spends.iter().map(|it| ((it.edit, it.start), it.count))));
    let is_spent = |gaps: Span<Ref>| {
        let nearest = spent.range((gaps.edit, 0)..(gaps.edit, gaps.start + gaps.count)).next_back();
        nearest.is_some_and(|(&(_, start), count)| gaps.start < start + count)
    };
    // The last gaps of two hunks join in one run if the second only removes, and one line stands between them.
    let apart = |&run: &Run| {
        let step = if run.at != NONE && edits.contains(&run.maker) { 1 } else { run.count };
        (0..run.count).step_by(step.max(1) as usize).map(move |skip| run.slice(skip, step))
    };
    for run in side.iter().flat_map(apart) {
        let shared = run.at != NONE;
        if run.maker == edit {
            let gaps = run.gap..run.gap + if shared { 1 } else { run.count };
            let hunks =
                shape.hunks[shape.hunk_of(run.gap)..].iter().take_while(|hunk| hunk.first_gap < gaps.end);
            for hunk in hunks {
                let [from, to] = [hunk.first_gap, hunk.last_gap()]
                    .map(|gap| length + (gap.clamp(gaps.start, gaps.end) - run.gap));
                // An entry can part a hunk's lines.
                match stretch.own.last_mut() {
                    _ if gaps.contains(&hunk.first_gap) => stretch.own.push(from..to),
                    Some(own) if own.end == from => own.end = to,
                    _ => stretch.own.extend((from < to).then_some(from..to)),
                }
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
                // Entries may stand between the lines that a hunk removes and the gap that it leaves.
                if stretch.own.is_empty() && is_spent(old.slice(from, to - from).gaps()) {
                    stretch.own.push(length..length);
                }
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
    // It may only take back what it is built on. No sides at all would pass for an outline.
    if stretches.is_empty() {
        stretches.push(starting(0));
    }
    stretches
}
