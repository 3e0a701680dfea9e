//! What a file takes of a node's memory, for admission to go by.

use ogv_core::{Result, TrackKind};

use super::Contents;
use crate::files::File;
use crate::storage::FileIx;

/// What a file's track weighed, and how many bytes the file had logged by then.
#[derive(Clone, Copy, Default)]
pub struct Weighing {
    weight: u64,
    logged_bytes: u64,
}

impl Contents {
    /// No less than its track weighs, about. It loads nothing, and goes by all that was logged since the last weighing.
    pub fn most_weight(&self, ix: FileIx, file: &File) -> u64 {
        let last = super::loads::is_large(file).then(|| self.weighings.lock().get(&ix).copied());
        let Weighing { weight, logged_bytes } = last.flatten().unwrap_or_default();
        weight + file.logged_bytes.saturating_sub(logged_bytes)
    }

    /// What its track weighs now, without its open conflicts. Those must not keep it from being edited and decided.
    pub fn weigh(&self, ix: FileIx) -> Result<u64> {
        let (file, now) = self.now(ix);
        let weight = self.visit(ix, &now)?.track(TrackKind::Content).0.lasting_weight() as u64;
        self.weighings.lock().insert(ix, Weighing { weight, logged_bytes: file.logged_bytes });
        Ok(weight)
    }
}
