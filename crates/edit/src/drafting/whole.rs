//! What a draft does to a file that must never be blended: it spends every gap, and so contends with any other edit.

use std::collections::BTreeSet;

use ogv_core::{Edit, FileId, FileView, Manner, RepoPath, Result};

use crate::Draft;
use crate::drafting::hunks::{FileDraft, require_whole};
use crate::text::moved_records::spending;

impl Draft {
    /// The files of which it changes some lines and spares others, with their paths.
    pub fn partly_rewritten(&self) -> impl Iterator<Item = (FileId, &RepoPath)> {
        let files = self.changed.iter().filter(|(_, file)| file.spares_lines());
        files.filter_map(|(id, file)| Some((*id, file.path.as_ref()?)))
    }

    /// Whether it settles an edit of the file's lines with lines of its own.
    pub fn decides_lines_of(&self, file: FileId) -> bool {
        let decides = |edit: &Edit| !edit.hunks().is_empty() && !edit.settles().is_empty();
        self.changed.get(&file).is_some_and(|file| file.edits.iter().any(decides))
    }

    /// Whether the lines of a file were changed on a view whose deepest edit is this one's.
    pub fn is_as_deep_as(&self, view: &FileView) -> bool {
        let deepest = view.source(view.deepest_content).edit;
        let mut edits = self.changed.get(&view.file).into_iter().flat_map(|file| &file.edits);
        edits.any(|edit| !edit.hunks().is_empty() && edit.terms().after.contains(&deepest))
    }

    /// Makes its changes to a file's lines one hunk over all of them. The lines that stay are copied, and so keep their
    /// authors. It does nothing unless `view` is the whole file, and has the gaps that those changes spend.
    pub fn spend_whole(&mut self, view: &FileView) -> Result<()> {
        let file =
            self.changed.get_mut(&view.file).filter(|it| it.spares_lines() && require_whole(view).is_ok());
        let Some((changes, file)) = file.and_then(|file| Some((file.replacements(view)?, file))) else {
            return Ok(());
        };
        let narrow = Vec::from_iter(file.edits.extract_if(.., |edit| !edit.hunks().is_empty()));
        file.spent.clear();
        let all = 0..view.total_lines as usize;
        let whole = spending(view, file, changes, &[all]);
        self.replace(view, whole, &[])?;
        let made = self.file(view).edits.iter_mut().find(|edit| !edit.hunks().is_empty());
        if let Some(Edit::Content { settles, keeps, terms, .. }) = made {
            settles.extend(BTreeSet::from_iter(narrow.iter().flat_map(Edit::settles)));
            keeps.extend(narrow.iter().flat_map(Edit::keeps));
            if narrow.iter().any(|edit| edit.terms().manner == Manner::Waits) {
                terms.manner = Manner::Waits;
            }
        }
        Ok(())
    }
}

impl FileDraft {
    fn spares_lines(&self) -> bool {
        !self.surroundings.is_whole && self.edits.iter().any(|edit| !edit.hunks().is_empty())
    }
}
