//! Of two files that claim one path, the one that was named first has it. A change of mode names a file again, and must
//! not cost it that place.

use ogv_core::{Body, Edit, EditId, FileId, RepoPath, Result};

use crate::{About, Draft, Outgoing, Signer};

impl Draft {
    /// The files in the tree that it names again at their own paths.
    pub fn restated(&self) -> impl Iterator<Item = (FileId, &RepoPath)> {
        let staying = self.changed.iter().filter(|(_, file)| file.stays_since.is_some());
        staying.filter_map(|(id, file)| Some((*id, &file.entry()?.as_ref()?.path)))
    }

    /// Has a claim keep one of those ahead of the files that wait for its path.
    pub fn keep_ahead(&mut self, file: FileId) {
        self.changed.entry(file).and_modify(|file| file.is_awaited = true);
    }

    /// Signs each such name as a part of the claim, with the stamp of the name that it replaces.
    pub(crate) fn sign_senior_names(
        &mut self,
        signer: &Signer,
        about: &About,
    ) -> Result<Option<Vec<Outgoing>>> {
        let mut parts = Vec::new();
        for file in self.changed.values_mut().filter(|file| file.is_awaited && file.entry().is_some()) {
            let Some(stamp) = file.stays_since else { continue };
            let names = file.edits.extract_if(.., |edit| matches!(edit, Edit::Name { change: Some(_), .. }));
            let (body, about) = (Body::Part(names.collect()), About { stamp, ..about.clone() });
            let part = signer.sign_with(body, &about, &[], &file.receipts)?;
            self.claiming.listed.push(EditId { op: part.signed.id, index: 0 });
            file.keeps_name = None;
            parts.push(part);
        }
        Ok(Some(parts).filter(|parts| !parts.is_empty()))
    }
}
