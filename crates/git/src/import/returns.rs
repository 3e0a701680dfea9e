//! The return from a visit to a tag, which an interrupted import has not made.
//!
//! Each file goes from [what the import has left of it](super::remains) to what it was in the last exact commit. As with any
//! commit, what clashes with people's work is held.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{FileId, Result};

use super::blame::Blame;
use super::combine::holds;
use super::importer::Importer;
use super::remains::Remains;
use crate::record::Record;
use crate::remote;
use crate::source::Version;

impl Importer<'_> {
    /// `home` is the last exact commit.
    pub(super) async fn end_visits(
        &mut self,
        files: BTreeMap<FileId, Remains>,
        home: &Record,
        signer: &str,
    ) -> Result<()> {
        let commits = files.values().map(|it| it.commit).filter(|&commit| self.git.has(commit));
        for commit in BTreeSet::from_iter(commits) {
            self.find_owners(&self.git.changes(self.tree, self.git.tree(Some(commit))?)?.files).await?;
        }
        self.touch(files.keys().copied().collect()).await?;
        let then = self.client.at(home.token(self.client));
        for (id, remains) in files {
            let (before, mut was_gits) = (self.stretch.files[&id].before.clone(), true);
            if let Some(Version { entry, blob }) = &before {
                let view = remote::view(&then, id).await?;
                let has_its_lines = holds(&view, &self.git.blob(*blob)?);
                // The lines that come back have the writers that they had before the visit.
                if let Some(blames) = self.ancestry.get_mut(home.commit).filter(|_| has_its_lines) {
                    blames.insert_mut(entry.path.clone(), (*blob, Blame::of_view(&view)));
                }
                was_gits = has_its_lines && view.entry.as_ref() == Some(entry);
            }
            let file = self.stretch.files.get_mut(&id).expect("it was touched");
            file.is_diverged = !was_gits || !remains.is_untouched || file.start.view.open_conflicts > 0;
            if file.is_diverged {
                self.measure_from(id, &remains).await?;
            }
        }
        // It is the end of the interrupted run.
        let since = std::mem::replace(&mut self.since, home.since());
        self.go_through(&[], home.commit, signer).await?;
        self.since = since;
        // Only the cluster knows which paths were free.
        self.reload(home.token(self.client)).await
    }
}
