//! What the protection of paths asks about a file.

use ogv_core::{Edit, Entry, FileId, Result};

use crate::{Guard, Snapshot, View};

impl View {
    /// The files that want a path which this file, or this note, keeps them from.
    pub fn waiting_behind(&self, file: FileId, snapshot: &Snapshot) -> Result<Vec<(FileId, Entry)>> {
        let (Some(ix), namespace) = (self.files.find(file), &self.namespace) else { return Ok(Vec::new()) };
        let (mut around, mut waiting) = (namespace.paths.clashing_with([ix].into_iter()), Vec::new());
        around.extend(namespace.paths.sites().files_beneath(ix));
        for other in around {
            if namespace.rival(other, snapshot)?.is_some_and(|rival| rival.file == file) {
                let claim = namespace.named(other, snapshot)?.claim.clone();
                waiting.extend(claim.filter(|it| !it.waits).map(|it| (it.file, it.entry)));
            }
        }
        Ok(waiting)
    }

    /// Whether no edit of a file, in the tree or not, gives it a path that `guard` is over.
    pub fn is_clear_of(&self, guard: &Guard, file: FileId) -> Result<bool> {
        let Some(ix) = self.files.find(file) else { return Ok(false) };
        let renamed = self.files.get(ix).renamed;
        if guard.clear.read().get(&ix) == Some(&renamed) {
            return Ok(true);
        }
        let names = self.name_edits(file)?;
        let is_clear = !names.is_empty()
            && names.values().filter_map(Edit::entry).all(|it| guard.over(&it.path).is_none());
        if is_clear {
            guard.clear.write().insert(ix, renamed);
        }
        Ok(is_clear)
    }
}
