//! What one file adds to the digests.

use blake3::Hasher;
use ogv_core::{EditId, Entry, Hash, Leaves, Mode, OpId, Result, WantedConflicts};

use super::Reading;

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

impl Reading<'_> {
    pub fn leaves(&mut self) -> Result<Leaves> {
        let entry = self.entry().filter(|_| self.rival.is_none()).cloned();
        let tree = entry.as_ref().map(|entry| self.tree_leaf(entry));
        let attribution = entry.map(|entry| self.attribution_leaf(&entry)).transpose()?;
        Ok(Leaves { tree, attribution, conflicts: self.conflicts_leaf()? })
    }

    fn tree_leaf(&self, entry: &Entry) -> Hash {
        // BLAKE3 is several times faster on large pieces than on single runs.
        const PIECE: usize = 64 << 10;
        let content = self.content.track.blob().map(|blob| blob.hash).unwrap_or_else(|| {
            let (mut hasher, mut piece) = (Hasher::new(), alloc::vec::Vec::new());
            for text in self.content.track.text() {
                piece.extend_from_slice(text);
                if piece.len() >= PIECE {
                    hasher.update(&piece);
                    piece.clear();
                }
            }
            finish(hasher.update(&piece))
        });
        let mode = match entry.mode {
            Mode::File => 0,
            Mode::Executable => 1,
            Mode::Symlink => 2,
        };
        finish(with_path(b"ogv1 tr:", entry).update(&[mode]).update(&content.0))
    }

    fn attribution_leaf(&mut self, entry: &Entry) -> Result<Hash> {
        let mut stretches: alloc::vec::Vec<(OpId, u64)> = alloc::vec::Vec::new();
        for run in self.content.track.line_runs() {
            let header = self.content.header(run.origin)?;
            for (credit, lines) in header.writers(run.line..run.line + run.count) {
                let op = credit.map_or(header.source.edit, |credit| credit.lines.edit).op;
                match stretches.last_mut() {
                    Some((last, count)) if *last == op => *count += lines.len() as u64,
                    _ => stretches.push((op, lines.len() as u64)),
                }
            }
        }
        let mut hasher = with_path(b"ogv1 at:", entry);
        for (op, count) in stretches {
            hasher.update(&op.0).update(&count.to_le_bytes());
        }
        Ok(finish(&hasher))
    }

    fn conflicts_leaf(&mut self) -> Result<Option<Hash>> {
        let mut hasher = Hasher::new();
        put_edit(hasher.update(b"ogv1 cf:"), self.file.0);
        self.each_conflict(&WantedConflicts::Outline, |reading, conflict| {
            hasher.update(&conflict.id.0);
            for mut ids in reading.ids(&conflict)? {
                ids.dedup();
                hasher.update(&(ids.len() as u32).to_le_bytes());
                ids.into_iter().for_each(|id| put_edit(&mut hasher, id));
            }
            Ok(core::ops::ControlFlow::Continue(()))
        })?;
        Ok((self.open_conflicts() > 0).then(|| finish(&hasher)))
    }
}
