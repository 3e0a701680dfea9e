//! The table's rows. A commit collects them as they were when it began, while packs go on being applied.

use ogv_core::{Result, ShardSet, codec};
use rustc_hash::FxHashMap;

use super::calm::NOT_CALM;
use super::{File, FileIx, Files};
use crate::rows::{Key, Rows};

impl Files {
    pub fn load(rows: &Rows, shards: ShardSet) -> Result<Files> {
        let mut files = Files { shards, epoch: 1, ..Files::default() };
        let mut claims = Vec::new();
        for row in rows.committed::<(File, bool)>(Key::File(0), Key::File(FileIx::MAX)) {
            let (file, was_calm) = row?;
            let ix = files.add(file.id);
            claims.extend(file.paths().map(|path| (path.clone(), ix)));
            let calm = file.hashed.as_ref().filter(|hashed| hashed.leaves.conflicts.is_none());
            let calm_at = was_calm.then(|| file.touched()).or(calm.and_then(|hashed| hashed.of));
            if file.shared && files.serves(ix) {
                files.shared.push(ix);
            }
            files.slots.at_mut(ix).file = file;
            if files.serves(ix) {
                files.set_restless(ix);
                calm_at.inspect(|&touched| files.set_calm(ix, touched));
            }
        }
        claims.sort_unstable();
        let by_path = claims.chunk_by(|a, b| a.0 == b.0);
        files.claimants =
            by_path.map(|same| (same[0].0.clone(), same.iter().map(|(_, ix)| *ix).collect())).collect();
        Ok(files)
    }

    /// The next commit saves the change.
    pub fn change(&mut self, ix: FileIx) -> &mut File {
        let changed_in = std::mem::replace(&mut self.slots.at_mut(ix).changed_in, self.epoch);
        if changed_in != self.epoch {
            self.changed.push(ix);
            if changed_in + 1 == self.epoch && self.before.is_some() {
                let row = self.row(ix);
                self.before.get_or_insert_default().insert(ix, row);
            }
        }
        &mut self.slots.at_mut(ix).file
    }

    pub fn are_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Gives the files whose rows a commit must save. It can collect them while packs are applied.
    pub fn begin_commit(&mut self) -> Vec<FileIx> {
        (self.epoch, self.before) = (self.epoch + 1, Some(FxHashMap::default()));
        std::mem::take(&mut self.changed)
    }

    /// As it was when the commit began.
    pub fn row_to_commit(&self, ix: FileIx) -> Vec<u8> {
        self.before.as_ref().and_then(|before| before.get(&ix).cloned()).unwrap_or_else(|| self.row(ix))
    }

    pub fn end_commit(&mut self) {
        self.before = None;
    }

    /// The file, and whether it is known to have no conflict of its own.
    fn row(&self, ix: FileIx) -> Vec<u8> {
        codec::encode(&(self.get(ix), self.is_calm_since(ix, NOT_CALM - 1)))
    }
}
