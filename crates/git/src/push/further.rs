//! What a push builds on of those that it goes on from. Some files it must make anew from its base.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_client::{Rules, Snapshot};
use ogv_core::api::{Changed, Target};
use ogv_core::{EditId, Entry, FileId, FileView, OpId, RepoPath, Result, Wanted, fail, split_lines};
use ogv_edit::{Sketch, diff_lines, pair_moves};

use super::changes::Trees;
use crate::source::Version;

/// The pushes that one goes on from.
pub struct Earlier {
    pub works: BTreeSet<OpId>,
    /// Reads the base with them.
    pub tree: Snapshot,
    /// The files in which the branch has a conflict now.
    pub contested: BTreeSet<FileId>,
    pub rules: Arc<Rules>,
}

#[derive(Default)]
pub struct Footing {
    /// The paths at which it starts from their tree.
    pub touched: BTreeSet<RepoPath>,
    /// Their edits of the other files.
    pub given_up: BTreeMap<FileId, Vec<EditId>>,
    /// The paths that they have moved files from.
    pub left: Vec<RepoPath>,
}

fn ends(file: &Changed) -> BTreeSet<&RepoPath> {
    file.before.iter().chain(&file.after).map(|it| &it.path).collect()
}

/// The push then replaces the earlier ones.
pub fn cannot_go_on<T>() -> Result<T> {
    fail!(Invalid, "further work would not merge as one push does")
}

impl Trees<'_> {
    /// As the ends of a move are.
    fn is_like(&self, old: &FileView, new: &Version) -> Result<bool> {
        let path = &new.entry.path;
        let sketches = || {
            Result::<_>::Ok([
                Sketch::new(path, &old.lines.text),
                Sketch::new(path, &self.local.object(new.blob)?),
            ])
        };
        Ok(self.is_same(old, new)?
            || old.lines.blob.is_none()
                && sketches().map(|[old, new]| !pair_moves(&[old], &[new], &[]).is_empty())?)
    }

    pub(super) async fn footing(&self, earlier: &Earlier) -> Result<Footing> {
        let at = earlier.tree.branch_at().await?;
        let own = |file| at.branch().edits(file).filter(|it| earlier.works.contains(&it.id.op));
        let mut moved = Vec::new();
        for edit in at.branch().files().flat_map(own).map(|it| it.edit) {
            let Some((from, to)) = edit.entry().zip(edit.leads_to()) else { continue };
            // Its note would still take along what others add.
            if self.local.has_directory(self.tip, &from.path)? || !self.local.has_directory(self.tip, &to)? {
                return cannot_go_on();
            }
            moved.extend([from.path.clone(), to]);
        }
        let changed = earlier.tree.changed_from(self.then, RepoPath::default()).await?;
        let mut users = BTreeMap::<_, usize>::new();
        changed.iter().flat_map(ends).for_each(|path| *users.entry(path).or_default() += 1);
        // Its edits can go without a change to any other file, and with no move that it would have to follow.
        let is_free = |path: &&RepoPath| users[path] == 1 && !moved.iter().any(|it| path.is_within(it));
        let is_apart = |file: &Changed| ends(file).iter().all(is_free);
        let of_base = Vec::from_iter(changed.iter().filter(|it| it.before.is_some()));
        let reads = Vec::from_iter(of_base.iter().map(|it| (Target::File(it.file), Wanted::default())));
        let (old, pushed) =
            futures::try_join!(self.then.read_all(reads.clone()), earlier.tree.read_all(reads))?;

        let mut anew = BTreeSet::from_iter(at.contested().await?.into_iter().map(|it| it.0));
        anew.retain(|&file| changed.iter().find(|it| it.file == file).map_or(moved.is_empty(), is_apart));
        for ((file, old), pushed) in of_base.into_iter().zip(old).zip(pushed) {
            let at_tip =
                |entry: Option<&Entry>| entry.map_or(Ok(None), |it| self.local.file(self.tip, &it.path));
            let found = match at_tip(file.before.as_ref().filter(|it| users[&it.path] == 1))? {
                // Once it is back at its old path, what has the new one is a copy.
                Some(back) if ends(file).len() == 1 || self.is_like(&old, &back)? => Some(back),
                back => at_tip(file.after.as_ref())?.or(back),
            };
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
                    || file.after != file.before && Some(&new.entry) == file.before.as_ref()
                    || self.is_same(&old, new)?
                    || old.lines.blob.is_none()
                        && !removed(&pushed.lines.text).is_subset(&removed(&self.local.object(new.blob)?)))
            };
            if !is_as_pushed && (earlier.contested.contains(&file.file) || brings_back()?) {
                if !is_apart(file) {
                    return cannot_go_on();
                }
                anew.insert(file.file);
            }
            // To correct an entry is no entry, and neither is an edit that gives up others. Either would clash with main.
            if let Some(new) = found.filter(|it| earlier.rules.keeps_all(&it.entry.path)) {
                let new = self.local.object(new.blob)?;
                let only_adds = |text: &[u8]| {
                    let (mut old, new) =
                        (split_lines(text).map(<[u8]>::trim_ascii_end).peekable(), split_lines(&new));
                    new.for_each(|line| _ = old.next_if_eq(&line.trim_ascii_end()));
                    old.next().is_none()
                };
                let is_plain = anew.contains(&file.file) || !only_adds(&pushed.lines.text);
                if is_plain && only_adds(&old.lines.text) && old.lines.text != new {
                    return cannot_go_on();
                }
            }
        }
        let touched = changed.iter().filter(|it| !anew.contains(&it.file)).flat_map(ends).cloned().collect();
        let given_up = anew.into_iter().map(|file| (file, own(file).map(|it| it.id).collect())).collect();
        let left = changed.iter().filter(|it| ends(it).len() > 1).flat_map(|it| &it.before);
        Ok(Footing { touched, given_up, left: left.map(|it| it.path.clone()).collect() })
    }
}
