//! What a name track tells every reader while nothing is pending or in conflict there. A busy file is read thousands of
//! times for each change to its name.

use ogv_core::{FileView, Result, TrackKind, Wanted};

use super::FileState;
use crate::{Archive, Track};

pub struct RestingName {
    /// The file as if it had no content and no rival.
    pub(super) view: FileView,
    /// No operation with a later stamp has an edit on the track.
    pub(super) latest: u64,
}

impl RestingName {
    /// `None` unless the track is at rest, and gives its file a path.
    pub fn of(names: &Track, archive: &dyn Archive) -> Result<Option<Self>> {
        if !names.has_path() || !names.ledger.conflicts.is_empty() || !names.pending.is_empty() {
            return Ok(None);
        }
        let content = &Track::new(names.records.file, TrackKind::Content);
        let state =
            FileState { names, content, rival: None, names_archive: archive, content_archive: archive };
        Ok(Some(Self { view: state.begin_reading()?.view(&Wanted::default())?, latest: names.latest() }))
    }

    /// Roughly the bytes that it takes.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.view.sources[..]) + 2 * self.view.last_entry.path.0.len()
    }
}
