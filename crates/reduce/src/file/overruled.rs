//! The applied edits that a decision takes back, where they have no line to lose: removals, names and deletes.

use alloc::vec::Vec;

use ogv_core::{OpId, Result};

use super::gone::LineId;
use super::reader::Reader;
use crate::Set;
use crate::track::Lookup;
use crate::track::record::{Hunk, Name, Record, Ref};

/// Whether two names differ in their paths, in their modes, and in deleting the file.
fn differences(one: &Name, other: &Name) -> [bool; 3] {
    [one.entry.path != other.entry.path, one.entry.mode != other.entry.mode, one.deletes != other.deletes]
}

impl Reader<'_> {
    /// The rivals of `settled` that had removed a line which `op` puts back, as it was or as one of those rewrote it.
    pub(super) fn removals_overruled_by(
        &mut self,
        op: OpId,
        settled: impl Iterator<Item = Ref>,
    ) -> Result<Vec<Ref>> {
        let (mut added, mut taken_out, mut filled) = (Set::default(), Vec::new(), Set::default());
        for edit in self.edits_of(op)? {
            let record = self.record(edit)?;
            for hunk in record.shape.hunks.iter().filter(|_| record.applied()) {
                for gap in hunk.first_gap..hunk.last_gap() {
                    added.insert(
                        self.identify(record.shape.line_after(edit, gap).expect("a hunk has its lines"))?,
                    );
                }
                taken_out.extend(self.lines_taken_by(&record, hunk)?);
                let spent = record.shape.spends_of(hunk).iter().filter(|_| hunk.lines > 0);
                filled.extend(spent.map(|span| (span.edit, span.start)));
            }
        }
        taken_out.iter().for_each(|line| _ = added.remove(line));
        let (mut rivals, mut rewritten) = (Vec::new(), Set::default());
        for edit in settled.filter(|_| !added.is_empty()) {
            let record = self.record(edit)?;
            self.spenders(record.shape.spends.iter().copied(), &mut rivals)?;
            for hunk in record.shape.hunks.iter().filter(|hunk| hunk.lines > 0) {
                rewritten.extend(self.lines_taken_by(&record, hunk)?);
            }
        }
        let mut overruled = Vec::new();
        for rival in self.sorted(rivals)? {
            let record = self.record(rival)?;
            for hunk in record.shape.hunks.iter().filter(|hunk| hunk.lines == 0 && record.id().op != op) {
                let is_filled = filled.contains(&(rival, hunk.first_gap));
                let is_back = |line| added.contains(line) || is_filled && rewritten.contains(line);
                overruled.extend(self.lines_taken_by(&record, hunk)?.iter().any(is_back).then_some(rival));
            }
        }
        Ok(overruled)
    }

    fn lines_taken_by(&mut self, record: &Record, hunk: &Hunk) -> Result<Vec<LineId>> {
        self.removed_by(record, hunk)?.into_iter().map(|line| self.identify(line)).collect()
    }

    /// The rivals of `settled` that had changed what `op` changes again, and the delete of a file that it restores.
    pub(super) fn names_overruled_by(
        &mut self,
        op: OpId,
        settled: impl Iterator<Item = Ref>,
    ) -> Result<Vec<Ref>> {
        let (mut rivals, mut overruled) = (Vec::new(), Vec::from_iter(self.restoring_by(op)?.map(|it| it.1)));
        for edit in settled {
            let record = self.record(edit)?;
            self.spenders(record.shape.spends.iter().copied(), &mut rivals)?;
        }
        for own in self.edits_of(op)? {
            let Some((_, changed)) = self.renaming(own)? else { continue };
            for &rival in rivals.iter().filter(|&&rival| rival < own) {
                let theirs = self.renaming(rival)?.into_iter().flat_map(|it| it.1);
                overruled.extend(theirs.zip(changed).any(|it| it == (true, true)).then_some(rival));
            }
        }
        Ok(overruled)
    }

    /// The edit with which `op` has restored the file, and the one that had deleted it.
    pub(super) fn restoring_by(&mut self, op: OpId) -> Result<Option<(Ref, Ref)>> {
        for own in self.edits_of(op)? {
            if let Some((mut delete, [.., true])) = self.renaming(own)?
                && self.record(own)?.shape.name.as_ref().is_some_and(|name| !name.deletes)
            {
                while let Some((before, [.., false])) = self.renaming(delete)? {
                    delete = before;
                }
                return Ok(Some((own, delete)));
            }
        }
        Ok(None)
    }

    /// Of an applied edit that names the file: the one that had named it before, and their [`differences`].
    fn renaming(&mut self, edit: Ref) -> Result<Option<(Ref, [bool; 3])>> {
        let record = self.record(edit)?;
        let Some(slot) = record.shape.spends.first().filter(|_| record.applied()) else { return Ok(None) };
        let before = self.record(slot.edit)?;
        let names = record.shape.name.as_deref().zip(before.shape.name.as_deref());
        Ok(names.map(|(new, old)| (slot.edit, differences(new, old))))
    }
}
