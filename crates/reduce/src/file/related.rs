//! Which other edits bear on the lines of some, however much has happened in the file since.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use ogv_core::{Result, Span};

use super::gone::added_by;
use super::reader::Reader;
use crate::Set;
use crate::track::Lookup;
use crate::track::record::{CREATE, Line, Record, Ref};

impl Reader<'_> {
    /// `asked`, and each edit since that has put in or taken out one of their lines or a neighbour of those, or that
    /// was held and meant to.
    pub(super) fn with_related(&mut self, asked: BTreeSet<Ref>) -> Result<BTreeSet<Ref>> {
        let (mut found, mut lines) = (asked.clone(), Set::default());
        for &edit in &asked {
            if let Some(by) = self.record(edit)?.settled_by {
                found.insert(by);
                // An equal edit may have done its work.
                found.extend(self.record(by)?.shape.keeps.iter().filter(|&&kept| kept != CREATE));
            }
        }
        for edit in found.clone() {
            let record = self.record(edit)?;
            let beside = record.shape.hunks.iter().flat_map(|hunk| [hunk.before, hunk.after]).flatten();
            for line in self.changed_by(edit, &record)?.into_iter().chain(beside) {
                lines.insert(self.identify(line)?);
                self.note_ends(line, &mut found)?;
            }
        }
        for edit in asked.first().map_or(0..0, |&first| first + 1..self.track.records.count()) {
            // Most are passed over, and so are not remembered.
            let record = self.track.records.read(edit, self.archive)?;
            if is_plain(edit, &record) {
                continue;
            }
            let beside = record.shape.hunks.iter().flat_map(|hunk| [hunk.before, hunk.after]).flatten();
            let mut changed = self.changed_by(edit, &record)?;
            // An edit that it has taken may be older than all that were asked about.
            for &subject in record.shape.settles.iter().filter(|_| !record.shape.hunks.is_empty()) {
                if Some(&subject) < asked.first() {
                    let held = self.track.records.read(subject, self.archive)?;
                    changed.extend(self.changed_by(subject, &held)?);
                }
            }
            for line in changed.into_iter().chain(beside) {
                if lines.contains(&self.identify(line)?) {
                    found.insert(edit);
                    self.note_ends(line, &mut found)?;
                }
            }
        }
        Ok(found)
    }

    /// The lines that an edit's hunks remove and add.
    fn changed_by(&mut self, edit: Ref, record: &Record) -> Result<Vec<Line>> {
        let mut lines = Vec::new();
        for hunk in &record.shape.hunks {
            lines.extend(self.removed_by(record, hunk)?);
            lines.extend(added_by(record, edit, hunk));
        }
        Ok(lines)
    }

    /// Adds the edit that put a line in this place, and the one that took it out of there.
    fn note_ends(&mut self, line: Line, found: &mut BTreeSet<Ref>) -> Result<()> {
        let (edit, start) = self.record(line.maker)?.front_of(line.maker, line.number);
        found.extend(self.record(edit)?.spent_among(Span { edit, start, count: 1 }).map(|spent| spent.by));
        found.extend((line.maker != CREATE).then_some(line.maker));
        Ok(())
    }
}

/// Whether it was never settled, settles nothing and copies no line. All that such an edit does to others' lines is to
/// spend their gaps, which lead to it.
fn is_plain(edit: Ref, record: &Record) -> bool {
    record.settled_by.is_none()
        && record.shape.settles.is_empty()
        && record.header.credits.is_empty()
        && record.shape.pieces.iter().all(|(_, lines)| lines.edit == edit)
}
