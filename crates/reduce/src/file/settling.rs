//! What a decision has done to other people's edits and lines, at a cost that follows the decision.

use alloc::{collections::BTreeMap, vec::Vec};

use ogv_core::{OpId, Result, Source, TrackKind};

use super::reader::Reader;
use super::{FileState, Reading};
use crate::Set;
use crate::track::Lookup;
use crate::track::record::{CREATE, Class, Line, Ref};

/// An applied decision, as far as it is in one file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settlement {
    /// The first of its edits that settles another, or else the one that deletes or restores the file.
    pub by: Source,
    /// The edits that it settles, less those that are quiet copies of an applied one.
    pub settled: Vec<Source>,
    /// The edits whose lines it took out of the tree, or whose removal, name or delete it took back. One for each operation.
    pub removed: Vec<Source>,
    /// It has deleted the file, and not for an edit that asked for that.
    pub ousts: bool,
}

impl FileState<'_> {
    /// Those of `ops` that are applied decisions in this file. One that only deletes or restores it is one if it `ousts` it.
    pub fn settlements(
        &self,
        ops: impl IntoIterator<Item = OpId>,
        ousts: impl Fn(OpId) -> Result<bool>,
    ) -> Result<Vec<Settlement>> {
        let Some(mut reading) = self.reading()? else { return Ok(Vec::new()) };
        ops.into_iter().filter_map(|op| reading.settlement(op, &ousts).transpose()).collect()
    }
}

impl Reading<'_> {
    fn settlement(&mut self, op: OpId, ousts: impl Fn(OpId) -> Result<bool>) -> Result<Option<Settlement>> {
        let (mut by, mut settled) = (None, BTreeMap::new());
        let mut subjects = Vec::new();
        for kind in TrackKind::BOTH {
            let reader = self.reader(kind);
            for edit in reader.edits_of(op)? {
                let record = reader.record(edit)?;
                for &subject in record.shape.settles.iter().filter(|_| record.applied()) {
                    if !reader.repeats_another(subject)? {
                        let source = reader.header(subject)?.source.clone();
                        settled.insert(source.edit, source);
                        subjects.push((kind, subject));
                        by.get_or_insert_with(|| record.header.source.clone());
                    }
                }
            }
        }
        let (deletes, restored) = (self.is_deleted_by(op)?, self.names.restoring_by(op)?);
        let says_so = (deletes || restored.is_some()) && ousts(op)?;
        if by.is_none() && says_so {
            by = Some(self.names.header(restored.map_or(self.named_by, |it| it.0))?.source.clone());
        }
        let Some(by) = by else { return Ok(None) };
        let mut removed = BTreeMap::new();
        for (edit, number) in self.lines_removed_by(op)? {
            let header = self.content.header(edit)?;
            let writer = match header.writers(number..number + 1).next() {
                Some((Some(credit), _)) => credit.source(),
                _ => header.source.clone(),
            };
            removed.entry(writer.edit.op).or_insert(writer);
        }
        for kind in TrackKind::BOTH {
            let (reader, subjects) =
                (self.reader(kind), subjects.iter().filter(|it| it.0 == kind).map(|it| it.1));
            let overruled = match kind {
                TrackKind::Content => reader.removals_overruled_by(op, subjects)?,
                TrackKind::Name => reader.names_overruled_by(op, subjects)?,
            };
            for edit in overruled {
                let source = &reader.header(edit)?.source;
                removed.entry(source.edit.op).or_insert_with(|| source.clone());
            }
        }
        let (settled, removed) = (settled.into_values().collect(), removed.into_values().collect());
        Ok(Some(Settlement { by, settled, removed, ousts: deletes && says_so }))
    }

    /// The origins of the lines that `op` took out and did not put back. If it deleted the file, that is all of them.
    fn lines_removed_by(&mut self, op: OpId) -> Result<Vec<(Ref, u32)>> {
        let (deletes, reader) = (self.is_deleted_by(op)?, &mut self.content);
        let (mut lines, mut put_back) = (Vec::<Line>::new(), Set::default());
        if deletes {
            for run in reader.track.runs.iter() {
                let maker = reader.record(run.maker)?;
                let gaps = run.gap..run.gap + run.count;
                lines.extend(gaps.filter_map(|gap| maker.shape.line_after(run.maker, gap)));
            }
        }
        for edit in reader.edits_of(op)? {
            let record = reader.record(edit)?;
            for hunk in record.shape.hunks.iter().filter(|_| record.applied()) {
                lines.extend(reader.removed_by(&record, hunk)?);
                for gap in (hunk.first_gap..hunk.first_gap + hunk.lines).filter(|_| !deletes) {
                    let line = record.shape.line_after(edit, gap).expect("a hunk has its lines");
                    put_back.insert(reader.identify(line)?);
                }
            }
        }
        let mut removed = Vec::new();
        for line in lines {
            removed.extend((!put_back.contains(&reader.identify(line)?)).then_some(line.origin));
        }
        Ok(removed)
    }

    /// Whether the file is deleted, and was not until `op`.
    fn is_deleted_by(&mut self, op: OpId) -> Result<bool> {
        let naming = self.naming.clone();
        let Some(slot) = naming.shape.spends.first().filter(|_| naming.id().op == op) else {
            return Ok(false);
        };
        let before = self.names.record(slot.edit)?;
        let [is, was] =
            [&naming, &before].map(|it| it.shape.name.as_deref().is_some_and(|name| name.deletes));
        Ok(is && !was)
    }
}

impl Reader<'_> {
    /// Any edit may drop such a copy in passing, and decides nothing by that. Only a decision can be one, or an edit of
    /// format 1 with a twin of that format. Any other equal edit waits in a conflict.
    fn repeats_another(&mut self, edit: Ref) -> Result<bool> {
        let (record, mut spenders) = (self.record(edit)?, Vec::new());
        self.spenders(record.shape.spends.first().copied(), &mut spenders)?;
        match spenders.first() {
            Some(&other) if edit != CREATE => {
                let other = self.record(other)?;
                let is_its_decision = other.shape.settles.contains(&edit);
                let is_quiet = !record.shape.settles.is_empty()
                    || [&record, &other].iter().all(|it| it.header.class == Class::Old);
                Ok(is_quiet && !is_its_decision && self.make_the_same_change(&other, &record)?)
            }
            _ => Ok(false),
        }
    }
}
