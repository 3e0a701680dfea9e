//! What one file adds to the digests.

use alloc::vec::Vec;
use core::ops::ControlFlow;

use blake3::Hasher;
use ogv_core::{Age, ConflictId, EditId, Entry, Hash, Leaves, Mode, OpId, Result, WantedConflicts};

use super::Reading;
use crate::track::record::CREATE;
use crate::track::{change_id, waiting_file_id};

/// A conflict as it is hashed: its id, the edits in the tree, and those that wait.
type Hashed = (ConflictId, [Vec<EditId>; 2]);

fn put_edit(hasher: &mut Hasher, id: EditId) {
    hasher.update(&id.op.0).update(&id.index.to_le_bytes());
}

fn with_path(tag: &[u8; 8], entry: &Entry) -> Hasher {
    let (mut hasher, path) = (Hasher::new(), entry.path.as_bytes());
    hasher.update(tag).update(&(path.len() as u32).to_le_bytes()).update(path);
    hasher
}

fn finish(hasher: &Hasher) -> Hash {
    Hash(hasher.finalize().into())
}

pub fn tree_leaf(entry: &Entry, content: Hash) -> Hash {
    let mode = match entry.mode {
        Mode::File => 0,
        Mode::Executable => 1,
        Mode::Symlink => 2,
        Mode::Note => 3,
    };
    finish(with_path(b"ogv1 tr:", entry).update(&[mode]).update(&content.0))
}

/// Takes the operation that wrote each run of lines, and how many it has.
pub fn attribution_leaf(entry: &Entry, runs: Vec<(OpId, u32)>) -> Hash {
    let mut bytes = Vec::with_capacity(40 * runs.len());
    for stretch in runs.chunk_by(|a, b| a.0 == b.0) {
        bytes.extend(stretch[0].0.0);
        bytes.extend(stretch.iter().map(|run| u64::from(run.1)).sum::<u64>().to_le_bytes());
    }
    finish(with_path(b"ogv1 at:", entry).update(&bytes))
}

impl Reading<'_> {
    pub fn leaves(&mut self) -> Result<Leaves> {
        let entry = self.entry().filter(|it| self.rival.is_none() && !it.is_note()).cloned();
        let tree = entry.as_ref().map(|entry| tree_leaf(entry, self.content_hash()));
        let attribution =
            entry.map(|entry| self.writers().map(|runs| attribution_leaf(&entry, runs))).transpose()?;
        Ok(Leaves { tree, attribution, conflicts: self.conflicts_leaf()? })
    }

    fn content_hash(&self) -> Hash {
        // BLAKE3 is several times faster on large pieces than on single runs.
        const PIECE: usize = 64 << 10;
        self.content.track.blob().map(|blob| blob.hash).unwrap_or_else(|| {
            let (mut hasher, mut piece) = (Hasher::new(), Vec::new());
            for text in self.content.track.text() {
                piece.extend_from_slice(text);
                if piece.len() >= PIECE {
                    hasher.update(&piece);
                    piece.clear();
                }
            }
            finish(hasher.update(&piece))
        })
    }

    fn writers(&mut self) -> Result<Vec<(OpId, u32)>> {
        let mut runs = Vec::new();
        for run in self.content.track.line_runs() {
            let header = self.content.header(run.origin)?;
            for (credit, lines) in header.writers(run.line..run.line + run.count) {
                runs.push((
                    credit.map_or(header.source.edit, |credit| credit.lines.edit).op,
                    lines.len() as u32,
                ));
            }
        }
        Ok(runs)
    }

    pub fn conflicts_leaf(&mut self) -> Result<Option<Hash>> {
        if self.open_conflicts() == 0 {
            return Ok(None);
        }
        let mut hasher = Hasher::new();
        put_edit(hasher.update(b"ogv1 cf:"), self.file.0);
        let mut put = |(id, members): Hashed| {
            hasher.update(&id.0);
            for mut ids in members {
                ids.dedup();
                hasher.update(&(ids.len() as u32).to_le_bytes());
                ids.into_iter().for_each(|id| put_edit(&mut hasher, id));
            }
        };
        let (reported, mut waiting) = self.waiting_file()?.unzip();
        self.each_conflict(&WantedConflicts::Outline, |reading, conflict| {
            let mut members = reading.ids(&conflict)?;
            match waiting.take_if(|(id, _)| *id <= conflict.id) {
                // A claim that was signed by hand can have the age of the file's operation.
                Some((id, more)) if id == conflict.id => {
                    members.iter_mut().zip(more).for_each(|(ids, more)| {
                        ids.extend(more);
                        ids.sort_unstable();
                    })
                }
                earlier => earlier.into_iter().for_each(&mut put),
            }
            if Some(conflict.id) != reported {
                put((conflict.id, members));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        waiting.into_iter().for_each(put);
        Ok(Some(finish(&hasher)))
    }

    /// If the file's `Create` waits under another id than the digests have: that id, and what they have.
    fn waiting_file(&mut self) -> Result<Option<(ConflictId, Hashed)>> {
        let age = Age { stamp: self.names.header(CREATE)?.source.stamp, first: self.file.0.op };
        let (reported, hashed, mut found) = (waiting_file_id(age, self.file), change_id(age), None);
        if reported != hashed {
            self.each_conflict(&WantedConflicts::Only(reported), |reading, conflict| {
                found = Some((reported, (hashed, reading.ids(&conflict)?)));
                Ok(ControlFlow::Break(()))
            })?;
        }
        Ok(found)
    }
}
