//! What some work would do to a branch, with nothing saved.

use std::collections::BTreeSet;

use ogv_core::{FileView, Result};

use crate::{Client, Plan};

impl Client {
    /// Each file that the branch changes with this plan or without it, before and after. Giving up an edit changes a file
    /// too, so the branch is laid both ways.
    pub(crate) async fn files_around_work(&self, mut plan: Plan) -> Result<Vec<[Option<FileView>; 2]>> {
        self.know_fresh_rules(&plan).await?;
        self.anchor(&mut plan).await?;
        let before = self.live().branch_at().await?;
        let after = before.with(&self.seal_work(plan, "")?.sealed);
        let (old, new) = futures::try_join!(before.laid(), after.laid())?;
        let files =
            Vec::from_iter(BTreeSet::from_iter(old.1.files.keys().chain(new.1.files.keys()).copied()));
        let (old, new) = futures::try_join!(before.files(&files), after.files(&files))?;
        Ok(old.into_iter().zip(new).map(|(old, new)| [old.view, new.view]).collect())
    }
}
