//! Adding patches to a track: entering their edits, and moving edits into and out of the tree.

use alloc::collections::{BTreeSet, BinaryHeap};
use alloc::{sync::Arc, vec::Vec};

use ogv_core::{Edit, EditId, Patch, Receipt, Result, Span};

use super::record::{CREATE, Header, Rank, Record, Ref, Standing};
use super::runs::{NONE, Run, Runs};
use super::spending::Spent;
use super::{Lookup, Track, form};
use crate::{Archive, claim::source_of};

pub struct Work<'a> {
    pub track: &'a mut Track,
    pub archive: &'a dyn Archive,
    /// The edits to apply, or to find a witness for.
    pub unplaced: BinaryHeap<(Rank, Ref)>,
    /// The edits that may have opened, closed, or moved to another conflict.
    pub touched: BTreeSet<Ref>,
    /// Some live lines are not in the pool.
    lacks_text: bool,
    scratch: Vec<Run>,
}

impl Lookup for Work<'_> {
    fn record(&mut self, edit: Ref) -> Result<Arc<Record>> {
        self.load(edit)
    }
}

impl<'a> Work<'a> {
    pub fn new(track: &'a mut Track, archive: &'a dyn Archive) -> Self {
        let (unplaced, touched, scratch) = Default::default();
        Self { track, archive, unplaced, touched, lacks_text: false, scratch }
    }

    pub fn load(&mut self, edit: Ref) -> Result<Arc<Record>> {
        self.track.records.load(edit, self.archive)
    }

    pub fn change(&mut self, edit: Ref) -> Result<&mut Record> {
        self.track.records.change(edit, self.archive)
    }

    /// Where these lines are in the pool, once they are.
    pub fn place_of(&mut self, lines: Span<Ref>) -> Result<u32> {
        let Track { records, pool, .. } = &mut *self.track;
        match pool.find(lines) {
            Some(at) => Ok(at),
            None => pool.fetch(lines, &*records.header(lines.edit, self.archive)?, self.archive),
        }
    }

    /// Records a patch's edits, and applies those that nothing stands against.
    pub fn enter(&mut self, patch: &Patch, receipt: Receipt, locator: u64) -> Result<()> {
        let (file, kind, first) =
            (self.track.records.file, self.track.records.kind, self.track.records.count());
        let edits = patch.edits.iter().filter(|(index, edit)| {
            let creates = matches!(edit, Edit::Create { .. });
            edit.is_on(kind)
                && edit.file(EditId { op: patch.op, index: *index }) == file
                && creates == (first == 0)
        });
        let siblings = first..first + edits.clone().count() as Ref;
        if siblings.is_empty() {
            return Ok(());
        }
        let (depth, records) = (self.depth_of(patch)?, &self.track.records);
        let known = match records.has_all_from(depth) {
            true => records.resident_group(patch.op, self.archive)?,
            false => records.group(patch.op, self.archive)?,
        };
        if known.is_some() {
            return Ok(());
        }
        let sharers = edits.clone().filter(|(_, edit)| !edit.hunks().is_empty()).count();
        for (own, (index, edit)) in siblings.clone().zip(edits) {
            let shape = form::shape_of(self, patch, edit, sharers)?;
            if let Some(shape) = &shape {
                if !shape.pieces.is_empty() {
                    self.track.pool.store(own, edit);
                }
                for &dropped in shape.settles.iter().filter(|_| shape.hunks.is_empty()) {
                    self.change(dropped)?.dropped_by.push(own);
                }
            }
            let decides = shape.as_ref().is_some_and(|shape| !shape.settles.is_empty());
            let source = source_of(patch, *index, receipt);
            let header = Header { source, depth, decides, siblings: siblings.clone(), locator };
            let (rank, malformed) = (header.rank(), shape.is_none());
            self.track.records.push(Record::new(header, shape, own - self.track.deepest));
            self.consider_deepest(own)?;
            if malformed {
                self.touched.insert(own);
            } else if self.is_uncontested(own)? {
                self.apply(own)?;
            } else {
                self.touched.insert(own);
                self.unplaced.push((rank, own));
            }
        }
        Ok(())
    }

    pub fn consider_deepest(&mut self, edit: Ref) -> Result<()> {
        let rank = |edit| self.track.records.header(edit, self.archive).map(|header| header.rank());
        if rank(edit)? > rank(self.track.deepest)? {
            self.track.deepest = edit;
        }
        Ok(())
    }

    /// Makes the track true again for all that was entered.
    pub fn finish(mut self) -> Result<()> {
        while let Some((rank, edit)) = self.unplaced.pop() {
            self.place(edit, rank)?;
        }
        if self.lacks_text {
            let mut runs = core::mem::take(&mut self.track.runs);
            for run in runs.iter_mut().filter(|run| run.at == NONE && run.has_lines()) {
                run.at = self.place_of(run.lines())?;
            }
            self.track.runs = runs;
        }
        while let Some(edit) = self.touched.pop_first() {
            self.refile(edit)?;
        }
        Ok(())
    }

    /// Most parents are on other files, so they are looked up only if one could be deeper than those in memory.
    fn depth_of(&self, patch: &Patch) -> Result<u32> {
        let (records, mut depth) = (&self.track.records, 0);
        for &parent in &patch.parents {
            depth =
                depth.max(records.resident_group(parent, self.archive)?.map_or(0, |group| group.depth + 1));
        }
        if !records.has_all_from(depth) {
            for &parent in &patch.parents {
                depth = depth.max(records.group(parent, self.archive)?.map_or(0, |group| group.depth + 1));
            }
        }
        Ok(depth)
    }

    fn is_uncontested(&mut self, edit: Ref) -> Result<bool> {
        let record = self.load(edit)?;
        for need in record.shape.needs() {
            if !self.load(need)?.applied() {
                return Ok(false);
            }
        }
        for slots in record.shape.others_slots() {
            if self.load(slots.edit)?.spenders(slots).next().is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Puts an edit into the tree. All that it needs is there, and none of its slots is spent.
    pub fn apply(&mut self, edit: Ref) -> Result<()> {
        self.change(edit)?.standing = Standing::Applied;
        let record = self.load(edit)?;
        let shape = &record.shape;
        for (index, hunk) in (0..).zip(&shape.hunks) {
            shape.lay_out(hunk.gaps(edit), &mut self.scratch);
            self.splice(shape.spends_of(hunk))?;
            for &span in shape.spends_of(hunk) {
                self.touch_copies_of(span.edit)?;
                let spent = Spent { start: span.start, count: span.count, by: edit, hunk: index };
                self.change(span.edit)?.spent.insert(spent);
            }
        }
        for &settled in &shape.settles {
            self.change(settled)?.settled_by = Some(edit);
        }
        for &kept in &shape.keeps {
            self.change(kept)?.kept_by.push(edit);
        }
        self.touch_around(edit, &record);
        Ok(())
    }

    /// Takes an edit out of the tree. No applied edit needs it.
    pub fn unapply(&mut self, edit: Ref) -> Result<()> {
        let record = self.load(edit)?;
        let shape = &record.shape;
        for hunk in &shape.hunks {
            for &span in shape.spends_of(hunk) {
                self.load(span.edit)?.shape.lay_out(span, &mut self.scratch);
                self.change(span.edit)?.spent.remove(span.start, span.count);
                self.touch_copies_of(span.edit)?;
            }
            self.splice(&[hunk.gaps(edit)])?;
        }
        for &settled in &shape.settles {
            self.change(settled)?.settled_by = None;
        }
        for &kept in &shape.keeps {
            let kept_by = &mut self.change(kept)?.kept_by;
            kept_by.swap_remove(kept_by.iter().rposition(|&by| by == edit).expect("it was applied"));
        }
        self.touch_around(edit, &record);
        self.touched.insert(edit);
        Ok(())
    }

    /// Puts the runs in `scratch` in place of these gaps.
    fn splice(&mut self, old: &[Span<Ref>]) -> Result<()> {
        let last = self.scratch.len() - 1;
        for (index, run) in self.scratch.iter_mut().enumerate() {
            // The very last line is one that stays.
            if index < last || run.count > 1 {
                run.at = self.track.pool.find(run.lines()).unwrap_or(NONE);
                self.lacks_text |= run.at == NONE;
                // Reads count on having the author of every live line in memory.
                if !self.track.records.is_resident(run.origin) {
                    self.track.records.load(run.origin, self.archive)?;
                }
            }
        }
        if old.is_empty() {
            self.track.runs = Runs::new(core::mem::take(&mut self.scratch));
        } else {
            self.track.runs.replace(old, &self.scratch).expect("applied edits always fit");
            self.scratch.clear();
        }
        Ok(())
    }

    /// Notes whose standing in a conflict may change when this edit comes or goes.
    fn touch_around(&mut self, edit: Ref, record: &Record) {
        let ledger = &self.track.ledger;
        self.touched.extend(record.shape.settles.iter().chain(&record.dropped_by));
        self.touched.extend(ledger.entry(edit).map(|_| edit));
        self.touched.extend(ledger.referring_to(edit));
        for slots in record.shape.others_slots() {
            ledger.spending(slots, |held| _ = self.touched.insert(held));
        }
    }

    /// Copies of an edit are quiet only while none of its gaps is spent. Call this when none is.
    fn touch_copies_of(&mut self, edit: Ref) -> Result<()> {
        if edit != CREATE && !self.track.ledger.is_empty() {
            let record = self.load(edit)?;
            if let Some(&gaps) = record.shape.spends.first().filter(|_| record.spent.is_empty()) {
                self.track.ledger.spending(gaps, |held| _ = self.touched.insert(held));
            }
        }
        Ok(())
    }
}
