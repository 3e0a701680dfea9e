//! Which other edits bear on the lines of some, however much has happened in the file since.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use hashbrown::hash_map::Entry;
use ogv_core::{Result, Span};

use super::gone::{LineId, added_by};
use super::reader::Reader;
use crate::track::Lookup;
use crate::track::record::{CREATE, Line, Record, Ref};
use crate::track::threads::{WIDE, follow, thread_of_credited, thread_of_own};
use crate::{Map, Set};

const CHECKED_EDITS: usize = if cfg!(debug_assertions) { 256 } else { 0 };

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
        let Some(&first) = asked.first() else { return Ok(found) };
        let threaded = self.on_threads_of(&lines, first)?;
        // This holds the threads to their definition in every story of the tests.
        for edit in (first + 1..self.track.records.count()).take(CHECKED_EDITS) {
            assert!(threaded.contains(&edit) || self.met_by(edit, first, &lines)?.is_empty());
        }
        for edit in threaded {
            for line in self.met_by(edit, first, &lines)? {
                found.insert(edit);
                self.note_ends(line, &mut found)?;
            }
        }
        Ok(found)
    }

    /// Some edits after `first`, among which are all that have [met](Self::met_by) any of these lines.
    fn on_threads_of(&mut self, lines: &Set<LineId>, first: Ref) -> Result<BTreeSet<Ref>> {
        let (mut threads, mut writers, mut found) = (BTreeSet::from([WIDE]), Map::default(), BTreeSet::new());
        for &(writer, number) in lines {
            let own = match writers.entry(writer) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => *new.insert(self.track.records.find(writer, self.archive)?),
            };
            threads.extend(
                own.map(|own| thread_of_own(own, number)).into_iter().chain([thread_of_credited(writer)]),
            );
        }
        threads.into_iter().try_for_each(|thread| follow(self, thread, first, &mut found)).map(|()| found)
    }

    /// Those of `lines` that an edit changes or has beside it, unless it is plain.
    fn met_by(&mut self, edit: Ref, first: Ref, lines: &Set<LineId>) -> Result<Vec<Line>> {
        let (record, mut met) = (self.record(edit)?, Vec::new());
        if is_plain(edit, &record) {
            return Ok(met);
        }
        let beside = record.shape.hunks.iter().flat_map(|hunk| [hunk.before, hunk.after]).flatten();
        let mut changed = self.changed_by(edit, &record)?;
        // An edit that it has taken may be older than all that were asked about.
        for &subject in
            record.shape.settles.iter().filter(|&&it| it < first && !record.shape.hunks.is_empty())
        {
            let held = self.record(subject)?;
            changed.extend(self.changed_by(subject, &held)?);
        }
        for line in changed.into_iter().chain(beside) {
            met.extend(lines.contains(&self.identify(line)?).then_some(line));
        }
        Ok(met)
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
    record.settled_by.is_none() && record.shape.settles.is_empty() && !record.borrows(edit)
}
