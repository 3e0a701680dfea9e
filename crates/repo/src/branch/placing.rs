//! Where a pick puts a new file, if its directory has another name in the tree that takes it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use ogv_core::api::{Listed, Target};
use ogv_core::{OpId, RepoPath, Result};
use ogv_edit::branch::WorkEdit;

use super::at::if_found;
use super::pick::Changes;
use crate::log::no_lines;
use crate::{Left, Snapshot};

/// How many files of a directory are asked where they are.
const NEIGHBOURS: usize = 64;

impl Snapshot {
    /// Has each new path of the changes of `op` follow the files that were beside it. Gives those whose neighbours are apart here.
    pub(super) async fn place_beside(&self, op: OpId, changes: &mut Changes) -> Result<Vec<Left>> {
        let (mut homes, mut left) = (BTreeMap::new(), Vec::new());
        if !changes.values().any(|it| it.changes_name()) {
            return Ok(left);
        }
        let Some(source) = self.tree_before(op).await? else { return Ok(left) };
        for sides in changes.values_mut() {
            let Some(view) = sides.ours.as_mut().filter(|it| it.entry.is_some()) else { continue };
            let path = view.last_entry.path.clone();
            if sides.base.is_some() {
                continue;
            }
            for directory in Vec::from_iter(path.directories()).into_iter().rev() {
                if !homes.contains_key(&directory) {
                    homes.insert(directory.clone(), self.homes_of(&directory, &source).await?);
                }
                match &homes[&directory][..] {
                    [] => continue,
                    [home] => {
                        view.last_entry.path = path.moved(&directory, home);
                        view.entry = Some(view.last_entry.clone());
                    }
                    _ => {
                        let reason = format!(
                            "the other files of {directory:?} are in several directories here; move it to one"
                        );
                        left.push(Left { path, line: None, reason });
                    }
                }
                break;
            }
        }
        Ok(left)
    }

    /// Main, or a release line's tag, as the change was made on it.
    async fn tree_before(&self, op: OpId) -> Result<Option<Snapshot>> {
        let (main, signed) = (self.on_main(), self.operation(op).await?);
        Ok(match WorkEdit::of(&signed, 0) {
            Some(edit) => self.as_left_by(&[edit]).await?.map(|it| it.base),
            None => main.cuts_around(main.change_of(op).await?.id).await?.into_iter().next(),
        })
    }

    /// The directories of this tree that stand for one of `source`.
    async fn homes_of(&self, directory: &RepoPath, source: &Snapshot) -> Result<Vec<RepoPath>> {
        let listed: Vec<Listed> = source.list(directory.clone(), true).take(NEIGHBOURS).try_collect().await?;
        let files = Vec::from_iter(listed.into_iter().filter_map(|it| Some((it.file?.0, it.path))));
        let reads = Vec::from_iter(files.iter().map(|it| (Target::File(it.0), no_lines())));
        let mut homes = BTreeSet::new();
        for (view, (_, path)) in self.read_each(reads).await?.into_iter().zip(files) {
            let (entry, rest) = (if_found(view)?.and_then(|it| it.entry), &path.0[directory.0.len()..]);
            let home =
                entry.as_ref().filter(|_| !rest.is_empty()).and_then(|it| it.path.0.strip_suffix(rest));
            homes.extend(home.map(RepoPath::new));
        }
        Ok(if homes.contains(directory) { vec![directory.clone()] } else { Vec::from_iter(homes) })
    }
}
