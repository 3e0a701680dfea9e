//! Which files no rule has anything to do with, so that admission need not look up their paths.

use ogv_core::{Edit, FileId, Result};

use crate::{Guard, View};

impl View {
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
