//! Untracked files that no land takes until one names them.
//!
//! A land takes every new file, and history keeps it for good. So a file that an ignore rule hid must not come out
//! just because a sync or a move has parted the two.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::api::Content;
use ogv_core::{Hash, RepoPath, Result};

use crate::WorkingCopy;
use crate::changes::{Change, Was};
use crate::ignores::Ignores;
use crate::index::Updates;
use crate::loose_ends::{Why, Withheld};
use crate::scan::{Found, Wanted};
use crate::stamp::DiskTime;
use crate::tree::{GITIGNORE, join, split};

impl WorkingCopy {
    pub(crate) fn withhold(&mut self, paths: impl IntoIterator<Item = RepoPath>, why: Why) -> Result<()> {
        let mut withheld = self.state.withheld.clone();
        withheld.add(paths, why);
        self.keep_withheld(withheld)
    }

    /// Call it before the rules or the paths change. `place` says where each untracked path will be.
    pub(crate) fn withhold_ignored(&mut self, place: impl Fn(&RepoPath) -> RepoPath) -> Result<()> {
        self.follow_withheld()?;
        let ignored = self.scan(&Wanted::default())?.ignored;
        let mut withheld = self.state.withheld.clone();
        withheld.0.extend(self.state.withheld.0.iter().map(|(path, why)| (place(path), *why)));
        withheld.add(ignored.iter().map(place), Why::WasIgnored);
        self.keep_withheld(withheld)
    }

    /// The untracked files and directories that an earlier scan saw hidden, under another name. A disk gives a freed
    /// inode to the next file, but that one is born later.
    pub(crate) fn renamed_from_hiding(&self, found: &Found) -> Vec<RepoPath> {
        let vanished = BTreeMap::from_iter(found.vanished.iter().copied());
        let files = found.new.iter().map(|(path, local)| (path, local.stamp.inode));
        let untracked = files.chain(found.new_directories.iter().map(|(path, inode)| (path, *inode)));
        let was_hidden = |(path, inode): &(&RepoPath, u64)| {
            let is_older = |seen| DiskTime::of_birth(&self.tree.locate(path)).is_some_and(|born| born < seen);
            vanished.get(inode).copied().is_some_and(is_older)
        };
        untracked.filter(was_hidden).map(|(path, _)| path.clone()).collect()
    }

    /// Once the directory of an entry is gone, withholds whatever is untracked and has that entry's name. Nothing
    /// else need show where a plain `mv` has taken it.
    pub(crate) fn follow_withheld(&mut self) -> Result<()> {
        let mut lost = BTreeMap::new();
        for (path, why) in self.state.withheld.0.clone() {
            let (directory, name) = split(&path);
            if self.tree.directory(&directory, false)?.is_none() {
                lost.insert(name.to_vec(), why);
            }
        }
        if lost.is_empty() {
            return Ok(());
        }
        let Found { new, secrets, new_directories, .. } = self.scan(&Wanted::default())?;
        let files = new.into_iter().chain(secrets).map(|(path, _)| path);
        let mut withheld = self.state.withheld.clone();
        for path in files.chain(new_directories.into_iter().map(|(path, _)| path)) {
            if let Some(&why) = lost.get(split(&path).1) {
                withheld.add([path], why);
            }
        }
        self.keep_withheld(withheld)
    }

    /// The new files that would still be hidden if no directory had moved, and no `.gitignore` had moved or gone.
    pub(crate) fn moved_from_hiding(
        &self,
        changes: &[Change],
        fetched: &BTreeMap<Hash, Content>,
    ) -> Result<Vec<RepoPath>> {
        let departed =
            changes.iter().filter(|it| it.was.as_ref().is_some_and(|was| it.has_left(&was.entry.path)));
        let departed =
            BTreeMap::from_iter(departed.filter_map(|it| Some((&it.was.as_ref()?.entry.path, it))));
        let may_be_new = |it: &&Change| {
            it.was.as_ref().is_none_or(|was| it.is_guess() && split(&was.place).1 != split(it.path()).1)
        };
        let new = Vec::from_iter(changes.iter().filter(may_be_new).map(Change::path));
        if new.is_empty() || departed.is_empty() {
            return Ok(Vec::new());
        }
        let lost_rules = self.lost_rules(&departed, fetched)?;
        let arrived = Vec::from_iter(
            departed.iter().filter_map(|(&from, it)| Some([from, &it.now.as_ref()?.entry.path])),
        );
        let origins = ogv_edit::directory_origins(&arrived);

        // Where each new file may have been, and the directory that it then left.
        let mut earlier = Vec::new();
        for path in new {
            earlier.extend((!lost_rules.is_empty()).then(|| (path.clone(), (path, None))));
            for above in path.directories().chain([RepoPath::default()]) {
                let name = &path.0[above.0.len() + usize::from(!above.0.is_empty())..];
                let olds = origins.get(&above).into_iter().flatten();
                earlier.extend(olds.map(|old| (join(old, name), (path, Some(old)))));
            }
        }
        earlier.sort();
        let rules = BTreeMap::from_iter(self.state.outer_ignores.clone().into_iter().chain(lost_rules));
        let mut hidden = Vec::new();
        Ignores::root(&self.tree, &rules, self.git_rules).hidden_among(&earlier, &mut hidden)?;

        let mut emptied = BTreeMap::new();
        for old in BTreeSet::from_iter(hidden.iter().filter_map(|((_, old), _)| *old)) {
            let has_left = |path: &RepoPath| departed.contains_key(path) || split(path).1 == GITIGNORE;
            emptied.insert(old, self.index.within(old)?.keys().all(has_left));
        }
        let in_use = BTreeSet::from_iter(arrived.iter().flat_map(|[_, to]| to.directories()));
        let entry = |(&(path, _), depth): (&(&RepoPath, _), usize)| {
            let top = (0..depth).fold(path.clone(), |path, _| split(&path).0);
            if top.0.is_empty() || in_use.contains(&top) { path.clone() } else { top }
        };
        hidden.retain(|((_, old), _)| old.is_none_or(|old| emptied[old]));
        Ok(hidden.into_iter().map(entry).collect())
    }

    /// The `.gitignore` files that have left their paths, and whose earlier versions are not kept here.
    pub(crate) fn unknown_rules<'c>(&self, changes: &'c [Change]) -> Vec<&'c Was> {
        let left = changes.iter().filter_map(|it| it.was.as_ref().filter(|was| it.has_left(&was.entry.path)));
        let mut rules = Vec::from_iter(left.filter(|was| split(&was.entry.path).1 == GITIGNORE));
        if rules.is_empty() || changes.iter().all(|it| it.was.is_some() && !it.is_guess()) {
            return Vec::new();
        }
        let kept = self.bases.find(rules.iter().map(|was| was.tracked.hash));
        rules.retain(|was| !kept.contains_key(&was.tracked.hash));
        rules
    }

    /// The `.gitignore` files among those that have left their paths, as they were.
    fn lost_rules(
        &self,
        departed: &BTreeMap<&RepoPath, &Change>,
        fetched: &BTreeMap<Hash, Content>,
    ) -> Result<Vec<(RepoPath, Bytes)>> {
        let lost = departed.iter().filter(|(path, _)| split(path).1 == GITIGNORE);
        let lost = Vec::from_iter(
            lost.filter_map(|(&path, it)| Some((path, it.was.as_ref()?.tracked.hash, &it.now))),
        );
        let (kept, mut rules) = (self.bases.find(lost.iter().map(|it| it.1)), Vec::new());
        for (path, hash, now) in lost {
            let bytes = match (kept.get(&hash).or(fetched.get(&hash)), now) {
                (Some(Content::Text(text)), _) => Some(text.clone()),
                (_, Some(now)) => self.tree.read(&now.entry.path)?.map(Bytes::from),
                _ => None,
            };
            rules.extend(bytes.map(|bytes| (path.clone(), bytes)));
        }
        Ok(rules)
    }

    /// Forgets the entries that hold nothing back, as their files are ignored, tracked or gone.
    pub(crate) fn trim_withheld(&mut self) -> Result<()> {
        self.follow_withheld()?;
        let withheld = self.state.withheld.clone();
        if withheld.0.is_empty() {
            return Ok(());
        }
        let scopes = Vec::from_iter(withheld.0.keys().cloned());
        let Found { new, secrets, .. } = self.scan(&Wanted { scopes: &scopes, ..Wanted::default() })?;
        let needed = new.iter().chain(&secrets).filter_map(|(path, _)| withheld.covering(path));
        self.keep_withheld(Withheld(needed.collect()))
    }

    fn keep_withheld(&mut self, withheld: Withheld) -> Result<()> {
        if withheld == self.state.withheld {
            return Ok(());
        }
        self.commit(&Updates::new(), crate::state::State { withheld, ..self.state.clone() })
    }
}
