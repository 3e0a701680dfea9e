//! Other versions of a file that has entries, made by taking hunks back and carrying others out.
//!
//! [`base`](super::base) cannot find its stretches there, since a gap no longer tells which line is before it. An entry
//! that none of those hunks removes stays in every version, so no decision takes it away.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{sync::Arc, vec, vec::Vec};

use ogv_core::{Result, Span};

use super::base::NO_FILE;
use super::budget::Budget;
use super::gone::{added_by, may_be_old};
use super::reader::Reader;
use crate::Set;
use crate::track::Lookup;
use crate::track::record::{CREATE, Ending, Record, Ref};
use crate::track::runs::{NONE, Run, Runs};
use crate::track::weave::{Weave, Woven};

/// Weaving a hunk costs about as much as laying out this many runs.
const STEPS_FOR_A_HUNK: usize = 16;
/// Passing over this many runs costs one step.
const RUNS_FOR_A_STEP: usize = 16;

fn covers(span: Span<Ref>, (edit, number): (Ref, u32)) -> bool {
    span.edit == edit && number.wrapping_sub(span.start) < span.count
}

struct Version<'a, 'r> {
    reader: &'a mut Reader<'r>,
    runs: &'a mut Runs,
    budget: &'a mut Budget,
}

impl Lookup for Version<'_, '_> {
    fn record(&mut self, edit: Ref) -> Result<Arc<Record>> {
        self.reader.record(edit)
    }
}

impl Woven for Reader<'_> {
    fn runs(&self) -> &Runs {
        &self.track.runs
    }
}

impl Woven for Version<'_, '_> {
    fn runs(&self) -> &Runs {
        self.runs
    }
}

impl Weave for Version<'_, '_> {
    fn replace(&mut self, old: &[Span<Ref>], new: Vec<Run>) -> Result<()> {
        self.runs.replace(old, &new).expect("the gaps stand in a row");
        Ok(())
    }

    /// The entries among them lose their numbers, so that they do not part one hunk into several sides.
    fn note_lines(&mut self, gaps: impl Iterator<Item = Span<Ref>>) {
        let ends = gaps
            .flat_map(|it| [it.start, it.start + it.count - 1].map(|gap| self.runs.position(it.edit, gap)));
        let (mut at, last) =
            ends.flatten().fold((u64::MAX, 0), |(first, last), at| (first.min(at), last.max(at)));
        while at <= last && self.budget.spend(1, 0) {
            let run = self.runs.rest_from(at);
            let run = run.slice(0, (last + 1 - at).min(run.count.into()) as u32);
            at += u64::from(run.count);
            if run.at != NONE {
                let next = self.runs.rest_from(at).slice(0, 1);
                let new = [Run { at: NONE, ..run }, next];
                self.runs.replace(&[run.gaps(), next.gaps()], &new).expect("the gaps stand in a row");
            }
        }
    }
}

impl Reader<'_> {
    /// The file without the applied ones among `hunks`, the hunks that spend `roots`, and all that is built on either.
    /// A line that stays has its number in the file as its `at`. `None` if the budget is spent.
    pub(super) fn woven_base(
        &mut self,
        hunks: &[(Ref, u32)],
        roots: &[Span<Ref>],
        budget: &mut Budget,
    ) -> Result<Option<Runs>> {
        let (mut going, mut todo) = (BTreeSet::new(), Vec::new());
        for &(edit, index) in hunks {
            todo.extend(self.record(edit)?.applied().then_some((edit, index)));
        }
        todo.extend(self.end_of_text()?);
        for &gaps in roots {
            todo.extend(self.record(gaps.edit)?.spent_among(gaps).map(|spent| (spent.by, spent.hunk)));
        }
        loop {
            while let Some((edit, index)) = todo.pop() {
                if going.insert((edit, index)) {
                    if !budget.spend(STEPS_FOR_A_HUNK, 0) {
                        return Ok(None);
                    }
                    let record = self.record(edit)?;
                    let gaps = record.shape.hunks[index as usize].gaps(edit);
                    todo.extend(record.spent_among(gaps).map(|spent| (spent.by, spent.hunk)));
                }
            }
            let (mut runs, count) = self.numbered();
            if !budget.spend(count / RUNS_FOR_A_STEP, 0) {
                return Ok(None);
            }
            for &(edit, index) in going.iter().rev() {
                let fits =
                    Version { reader: self, runs: &mut runs, budget }.weave(edit, index as usize, false)?;
                assert!(fits, "all that was built on it has been taken back");
            }
            todo = self.earlier_placings(&runs, hunks, roots, budget)?;
            todo.extend(self.later_returns(&runs, &going, roots, budget)?);
            todo.retain(|hunk| !going.contains(hunk));
            if todo.is_empty() {
                return Ok(budget.spend(0, 0).then_some(runs));
            }
        }
    }

    /// The hunks by which `base` has a line again that one of `going` had removed.
    ///
    /// In a plain file such a hunk spends the gap that the removal left, and so goes with that. Beside an entry it spends
    /// the entry's. One whose turn is no later than that of a root's maker may be under that root, and stays.
    fn later_returns(
        &mut self,
        base: &Runs,
        going: &BTreeSet<(Ref, u32)>,
        roots: &[Span<Ref>],
        budget: &mut Budget,
    ) -> Result<Vec<(Ref, u32)>> {
        let (mut newest, mut returns) = (0, BTreeMap::<_, BTreeSet<_>>::new());
        for root in roots {
            newest = self.record(root.edit)?.turn().max(newest);
        }
        let contested = base.iter().filter(|run| run.at == NONE).map(|run| run.origin);
        let writers = BTreeSet::from_iter(contested.chain(going.iter().map(|&(edit, _)| edit)));
        for run in base.iter().filter(|run| run.maker != CREATE && writers.contains(&run.origin)) {
            if !budget.spend(1 + run.count as usize / RUNS_FOR_A_STEP, 0) {
                break;
            }
            let maker = self.record(run.maker)?;
            for gap in run.gap..run.gap + run.count {
                let Some(line) = maker.shape.line_after(run.maker, gap) else { continue };
                let placer = self.record(line.maker)?;
                if placer.turn() > newest && may_be_old(&placer, &line) {
                    let hunk =
                        (line.maker, placer.shape.hunk_of(placer.shape.gap_before(line.number)) as u32);
                    returns.entry(self.identify(line)?).or_default().insert((placer.turn(), hunk));
                }
            }
        }
        let mut found = Vec::new();
        for &(edit, index) in going.iter().take_while(|_| !returns.is_empty()) {
            let record = self.record(edit)?;
            for line in self.removed_by(&record, &record.shape.hunks[index as usize])? {
                let all = returns.get(&self.identify(line)?).into_iter().flatten();
                found.extend(all.filter(|(turn, _)| *turn > record.turn()).map(|(_, hunk)| hunk));
            }
        }
        Ok(found)
    }

    /// The hunks by which `base` has a line that is gone, and that a held one among `hunks` offers again.
    ///
    /// A decision may put a held line beside an entry, and so spend none of the held edit's gaps. If only the undo of
    /// that were taken back, the line would be in the base, and would pass for one that somebody has removed since.
    fn earlier_placings(
        &mut self,
        base: &Runs,
        hunks: &[(Ref, u32)],
        roots: &[Span<Ref>],
        budget: &mut Budget,
    ) -> Result<Vec<(Ref, u32)>> {
        let (mut copies, mut found) = (Vec::new(), Vec::new());
        for edit in BTreeSet::from_iter(hunks.iter().map(|&(edit, _)| edit)) {
            let record = self.record(edit)?;
            if !record.applied() && record.settled_by.is_none() && record.shape.settles.is_empty() {
                copies.extend(record.shape.pieces.iter().map(|(_, it)| *it).filter(|it| it.edit != edit));
            }
        }
        let has = |spans: &[Span<Ref>], edit, number: u32| spans.iter().any(|&it| covers(it, (edit, number)));
        let is_copied = |run: &&Run| run.at == NONE && copies.iter().any(|it| it.edit == run.origin);
        for run in base.iter().take_while(|_| !copies.is_empty()).filter(is_copied) {
            if !budget.spend(run.count as usize * (copies.len() + roots.len()) / RUNS_FOR_A_STEP, 0) {
                break;
            }
            // One whose gap it spends, it only moves.
            let offered = (0..run.count)
                .filter(|it| has(&copies, run.origin, run.line + it) && !has(roots, run.maker, run.gap + it));
            for offset in offered {
                let line = self.record(run.maker)?.shape.line_after(run.maker, run.gap + offset);
                let Some(line) = line.filter(|it| it.maker != it.origin.0) else { continue };
                let placer = self.record(line.maker)?;
                let (maker, gap) = placer.front_of(line.maker, line.number);
                if self.track.runs.position(maker, gap).is_none() {
                    found.push((
                        line.maker,
                        placer.shape.hunk_of(placer.shape.gap_before(line.number)) as u32,
                    ));
                }
            }
        }
        Ok(found)
    }

    /// The lines of entries that `base` has only since it lacks their removal, which is no part of the contest: a hunk
    /// that did nothing else, and none of whose lines the `edits` touch.
    pub(super) fn withdrawn_entries(
        &mut self,
        base: &Runs,
        edits: &Set<Ref>,
        budget: &mut Budget,
    ) -> Result<BTreeSet<(Ref, u32)>> {
        let mut todo = Vec::new();
        for run in base.iter().filter(|run| run.at == NONE && run.origin != NONE) {
            todo.extend(self.record(run.origin)?.shape.is_entry().then_some(run.gaps()));
        }
        let mut removers = BTreeSet::new();
        while let Some(gaps) = todo.pop().filter(|_| budget.spend(1, 0)) {
            let maker = self.record(gaps.edit)?;
            for spent in maker.spent_among(gaps) {
                let shape = &self.record(spent.by)?.shape;
                let hunk = &shape.hunks[spent.hunk as usize];
                removers.insert((spent.by, spent.hunk));
                // The line after the last gap that it spends stays, behind the last that it makes.
                let last = shape.spends_of(hunk).last().map(|it| (it.edit, it.start + it.count - 1));
                if last.is_some_and(|it| covers(gaps, it)) {
                    todo.push(Span { edit: spent.by, start: hunk.last_gap(), count: 1 });
                }
            }
        }
        let (mut found, mut withdrawals) = (BTreeSet::new(), Vec::new());
        for (edit, index) in removers.into_iter().filter(|(edit, _)| !edits.contains(edit)) {
            let record = self.record(edit)?;
            let hunk = &record.shape.hunks[index as usize];
            let lines = BTreeSet::from_iter(self.removed_by(&record, hunk)?.iter().map(|it| it.origin));
            let has_one = |it: Span<Ref>| {
                lines.range((it.edit, it.start)..).next().is_some_and(|&line| covers(it, line))
            };
            let mut is_apart = hunk.lines == 0;
            for writer in BTreeSet::from_iter(lines.iter().map(|it| it.0)) {
                is_apart &= self.record(writer)?.shape.is_entry();
            }
            for &each in edits {
                let own = self.record(each)?;
                is_apart &= !own.shape.pieces.iter().any(|(_, it)| has_one(*it));
                for hunk in &own.shape.hunks {
                    is_apart = is_apart
                        && budget.spend(1, 0)
                        && !self.removed_by(&own, hunk)?.iter().any(|it| lines.contains(&it.origin));
                }
            }
            if is_apart && !self.track.runs.iter().any(|run| has_one(run.lines())) {
                found.extend(lines);
                withdrawals.push((edit, index));
            }
        }
        Ok(&found - &self.rewritten_after(withdrawals, budget)?)
    }

    /// The lines that have been replaced by the hunks which are built on these.
    fn rewritten_after(
        &mut self,
        mut todo: Vec<(Ref, u32)>,
        budget: &mut Budget,
    ) -> Result<BTreeSet<(Ref, u32)>> {
        let (mut found, mut seen) = (BTreeSet::new(), Set::default());
        while let Some((edit, index)) = todo.pop().filter(|_| budget.spend(1, 0)) {
            let record = self.record(edit)?;
            let hunk = &record.shape.hunks[index as usize];
            if added_by(&record, edit, hunk).iter().any(|line| !may_be_old(&record, line)) {
                found.extend(self.removed_by(&record, hunk)?.iter().map(|it| it.origin));
            }
            let next = record.spent_among(hunk.gaps(edit)).map(|spent| (spent.by, spent.hunk));
            todo.extend(next.filter(|it| seen.insert(*it)));
        }
        Ok(found)
    }

    /// If the file is a blob, the hunk that took the place of its last text. No entry can stand without that text.
    fn end_of_text(&mut self) -> Result<Option<(Ref, u32)>> {
        let (mut gap, mut found) = (self.track.runs.iter().next().map(Run::gaps), None);
        while let Some(Span { edit, start, .. }) = gap {
            let line = self.record(edit)?.shape.line_after(edit, start);
            let Some(blob) = line.filter(|it| it.ending == Ending::Blob && it.maker != CREATE) else { break };
            let shape = &self.record(blob.maker)?.shape;
            let index = shape.hunk_of(shape.gap_before(blob.number));
            (gap, found) =
                (shape.spends_of(&shape.hunks[index]).first().copied(), Some((blob.maker, index as u32)));
        }
        Ok(found)
    }

    /// Carries out a hunk in such a version. `false` if its gaps are not there, or the budget is spent.
    pub(super) fn weave_into(
        &mut self,
        runs: &mut Runs,
        edit: Ref,
        index: u32,
        budget: &mut Budget,
    ) -> Result<bool> {
        if edit != CREATE {
            let fits = Version { reader: self, runs, budget }.weave(edit, index as usize, true)?;
            return Ok(fits && budget.spend(STEPS_FOR_A_HUNK, 0));
        }
        let (shape, mut new) = (&self.record(CREATE)?.shape, Vec::new());
        shape.lay_out(shape.hunks[0].gaps(CREATE), &mut new);
        Ok(runs.replace(&[NO_FILE], &new).is_some())
    }

    /// The file's runs, each with the number of its first line, and how many they are.
    fn numbered(&mut self) -> (Runs, usize) {
        let (track, mut next) = (self.track, 0);
        let numbered = self.numbered.get_or_insert_with(|| {
            let mut runs = Vec::from_iter(track.covered.iter().map(|run| Run { at: NONE, ..*run }));
            for run in track.runs.iter() {
                runs.push(Run { at: next, ..*run });
                next += run.count;
            }
            if runs.is_empty() {
                runs = vec![Run { maker: NO_FILE.edit, gap: 0, count: 1, origin: NONE, line: 0, at: 0 }];
            }
            let count = runs.len();
            (Runs::new(runs), count)
        });
        numbered.clone()
    }
}
