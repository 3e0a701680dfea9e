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

    /// Whether the files that have or await its paths may bear on what is signed.
    pub fn contends_for_paths(&self) -> bool {
        !self.tolerant.is_empty() || self.restated().next().is_some()
    }

    /// Has a claim keep one of those ahead of the files that wait for its path.
    pub fn keep_ahead(&mut self, file: FileId) {
        if let Some(file) = self.changed.get_mut(&file) {
            file.is_awaited = true;
            // The draft itself may name one of them.
            self.not_before = self.not_before.max(file.stays_since.map_or(0, |it| it.saturating_add(1)));
        }
    }

    /// Signs each such name as a part of the claim, with the stamp of the name that it replaces.
    /// A name that defers gets a part too, so that a decision can tell it by its operation from a rival in the same claim.
    pub(crate) fn sign_senior_names(
        &mut self,
        signer: &Signer,
        about: &About,
    ) -> Result<Option<Vec<Outgoing>>> {
        let mut parts = Vec::new();
        let gives_several = self.edits().filter_map(Edit::entry).nth(1).is_some();
        for file in self.changed.values_mut().filter(|file| file.entry().is_some()) {
            let defers = gives_several && file.defers();
            let senior = file.stays_since.filter(|_| file.is_awaited);
            let Some(stamp) = senior.or(defers.then_some(about.stamp)) else { continue };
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
