//! What a push builds on of those that it goes on from. Some files it must make anew from its base.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::Snapshot;
use ogv_core::api::{Changed, Target};
use ogv_core::{EditId, FileId, OpId, RepoPath, Result, Wanted};
use ogv_edit::diff_lines;

use super::changes::Trees;

/// The pushes that one goes on from.
pub struct Earlier {
    pub works: BTreeSet<OpId>,
    /// Reads the base with them.
    pub tree: Snapshot,
    /// The files in which the branch has a conflict now.
    pub contested: BTreeSet<FileId>,
}

#[derive(Default)]
pub struct Footing {
    /// The paths at which it starts from their tree.
    pub touched: BTreeSet<RepoPath>,
    /// Their edits of the other files.
    pub given_up: BTreeMap<FileId, Vec<EditId>>,
}

fn ends(file: &Changed) -> BTreeSet<&RepoPath> {
    file.before.iter().chain(&file.after).map(|it| &it.path).collect()
}

impl Trees<'_> {
    pub(super) async fn footing(&self, earlier: &Earlier) -> Result<Footing> {
        let at = earlier.tree.branch_at().await?;
        let own = |file| at.branch().edits(file).filter(|it| earlier.works.contains(&it.id.op));
        let moves_directories = at.branch().files().flat_map(own).any(|it| it.edit.leads_to().is_some());
        let changed = earlier.tree.changed_from(self.then, RepoPath::default()).await?;
        let mut users = BTreeMap::<_, usize>::new();
        changed.iter().flat_map(ends).for_each(|path| *users.entry(path).or_default() += 1);
        // Its edits can go without a change to any other file, and with no move that it would have to follow.
        let is_apart = |file: &Changed| {
            ends(file).iter().all(|path| users[path] == 1)
                && (!moves_directories || file.after.is_some() && file.before == file.after)
        };
        let apart = Vec::from_iter(changed.iter().filter(|it| it.before.is_some() && is_apart(it)));
        let reads = Vec::from_iter(apart.iter().map(|it| (Target::File(it.file), Wanted::default())));
        let (old, pushed) =
            futures::try_join!(self.then.read_all(reads.clone()), earlier.tree.read_all(reads))?;

        let mut anew = BTreeSet::from_iter(at.contested().await?.into_iter().map(|it| it.0));
        anew.retain(|&file| changed.iter().find(|it| it.file == file).map_or(!moves_directories, is_apart));
        for ((file, old), pushed) in apart.into_iter().zip(old).zip(pushed) {
            let mut found = None;
            for entry in file.before.iter().chain(&file.after) {
                found = self.local.file(self.tip, &entry.path)?.or(found);
            }
            let is_as_pushed = match &found {
                Some(new) => self.is_same(&pushed, new)?,
                None => file.after.is_none(),
            };
            // A line that is written again would get another author, and its first edit would still clash with main.
            let brings_back = || -> Result<bool> {
                let Some(new) = &found else { return Ok(false) };
                let removed = |text: &[u8]| {
                    BTreeSet::from_iter(
                        diff_lines(&old.lines.text, text).into_iter().flat_map(|it| it.before),
                    )
                };
                Ok(file.after.is_none()
                    || self.is_same(&old, new)?
                    || old.lines.blob.is_none()
                        && !removed(&pushed.lines.text).is_subset(&removed(&self.local.object(new.blob)?)))
            };
            if !is_as_pushed && (earlier.contested.contains(&file.file) || brings_back()?) {
                anew.insert(file.file);
            }
        }
        let touched = changed.iter().filter(|it| !anew.contains(&it.file)).flat_map(ends).cloned().collect();
        let given_up = anew.into_iter().map(|file| (file, own(file).map(|it| it.id).collect())).collect();
        Ok(Footing { touched, given_up })
    }
}
