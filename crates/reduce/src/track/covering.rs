//! A blob is a file's only line. This holds the entries that have raced with one, and what is built on them.
//!
//! The contest takes no notice of that. So they go back in before each change to the track, and out again after it.

use alloc::{collections::BTreeSet, vec::Vec};

use ogv_core::Result;

use super::Track;
use super::record::{CREATE, Ending, Ref, Standing};
use super::runs::{NONE, Run, Runs};
use super::work::Work;
use crate::Archive;

impl<'a> Work<'a> {
    pub fn begin(track: &'a mut Track, archive: &'a dyn Archive) -> Result<Self> {
        let (held, mut work) = (core::mem::take(&mut track.held_by_blob), Self::new(track, archive));
        held.into_iter().rev().try_for_each(|edit| work.apply(edit))?;
        Ok(work)
    }

    pub(super) fn hold_covered(&mut self) -> Result<()> {
        self.cover()?;
        let mut todo = BTreeSet::from_iter(self.track.covered.iter().map(|run| run.maker));
        while let Some(edit) = todo.pop_last() {
            let record = self.load(edit)?;
            let is_covered =
                !record.shape.hunks.is_empty() && self.track.makers_of_blob().all(|it| it != edit);
            let is_needed = edit == CREATE || record.dependents().next().is_some();
            if is_covered && !is_needed {
                self.unapply(edit)?;
                self.change(edit)?.standing = Standing::Covered;
                self.track.held_by_blob.push(edit);
                todo.extend(record.shape.needs());
            }
        }
        if self.track.held_by_blob.is_empty() { Ok(()) } else { self.cover() }
    }

    /// Puts aside any lines that stand before a blob.
    fn cover(&mut self) -> Result<()> {
        let last = self.track.runs.line_count().saturating_sub(1);
        if !self.track.is_woven() || last == 0 {
            return Ok(());
        }
        let [blob, end] = [last, last + 1].map(|at| self.track.runs.rest_from(at));
        let line = self.load(blob.maker)?.shape.line_after(blob.maker, blob.gap);
        if line.is_some_and(|line| line.ending == Ending::Blob) {
            let mut left = last;
            self.track.covered = Vec::from_iter(self.track.runs.iter().map_while(|run| {
                let count = left.min(run.count.into());
                left -= count;
                (count > 0).then(|| run.slice(0, count as u32))
            }));
            self.track.runs = Runs::new(alloc::vec![blob, end]);
            self.note_splice(&[]);
        }
        Ok(())
    }

    pub(super) fn uncover(&mut self) {
        if !self.track.covered.is_empty() {
            let covered = self.track.covered.drain(..).map(|run| Run { at: NONE, ..run });
            self.track.runs = Runs::new(covered.chain(self.track.runs.iter().copied()).collect());
            self.lacks_text = true;
            self.note_splice(&[]);
        }
    }
}

impl Track {
    /// Those of the last two gaps, which are around a blob if there is one.
    fn makers_of_blob(&self) -> impl Iterator<Item = Ref> {
        let end = self.runs.line_count();
        [end - 1, end].into_iter().map(|gap| self.runs.rest_from(gap).maker)
    }
}
