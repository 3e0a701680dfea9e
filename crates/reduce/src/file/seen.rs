//! Which edits a delete has not seen.

use alloc::vec::Vec;

use ogv_core::{Format, Result};

use super::reader::Reader;
use crate::Set;
use crate::track::Lookup;
use crate::track::record::{Record, Ref, Standing};

impl Reader<'_> {
    /// Of a content track: the makers of live gaps that `delete` has not seen, by ascending id.
    pub fn unseen_by(&mut self, delete: &Record) -> Result<Vec<Ref>> {
        let name = delete.shape.name.as_deref().expect("a delete makes a name slot");
        let mut unseen = Vec::new();
        for maker in self.sorted(self.track.runs.iter().map(|run| run.maker))? {
            unseen.extend((!name.has_seen(self.header(maker)?.source.edit)).then_some(maker));
        }
        if let Some(&first) = unseen.iter().min().filter(|_| delete.header.format >= Format::Three) {
            // What needs an edit came after it. A short id cannot be looked up, so each later edit is tried.
            let mut needed = Set::default();
            for edit in (first + 1..self.track.records.count()).rev() {
                if needed.contains(&edit) || name.has_seen(self.header(edit)?.source.edit) {
                    let record = self.record(edit)?;
                    needed.extend(record.shape.needs().filter(|_| record.standing != Standing::Rewound));
                }
            }
            unseen.retain(|maker| !needed.contains(maker));
        }
        Ok(unseen)
    }
}
