//! The conflicts that a session has met lately. So a caller that has only an id, or a stored [`Seen`], need not have the
//! region searched for the conflict, or have it read again.

use std::collections::VecDeque;
use std::sync::Arc;

use ogv_core::{ConflictId, FileId};
use parking_lot::Mutex;

use crate::Seen;
use crate::reading::Reading;

const PLACES: usize = 32;
pub(crate) const READINGS: usize = 2;
/// The most text in a reading that is kept.
pub(crate) const READING_BYTES: usize = 4 << 20;

/// Newest first.
#[derive(Default)]
pub(crate) struct Met {
    places: Mutex<VecDeque<(ConflictId, FileId)>>,
    pub read: Mutex<VecDeque<Seen>>,
}

impl Met {
    pub fn note_place(&self, id: ConflictId, file: FileId) {
        let mut places = self.places.lock();
        places.truncate(PLACES - 1);
        places.push_front((id, file));
    }

    /// A file in which the conflict was open.
    pub fn place(&self, id: ConflictId) -> Option<FileId> {
        self.places.lock().iter().find(|(known, _)| *known == id).map(|(_, file)| *file)
    }

    /// What reading `seen` at its cut would give.
    pub fn reading(&self, seen: &Seen) -> Option<Arc<Reading>> {
        let is_it = |it: &&Seen| (it.conflict, it.file, &it.token) == (seen.conflict, seen.file, &seen.token);
        self.read.lock().iter().find(is_it)?.reading.clone()
    }
}
