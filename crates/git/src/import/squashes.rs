//! Commits that have an export's changes without descending from it, as after `git merge --squash`.
//!
//! Nothing need mark such a commit. So each of its files is compared with the exports that the Git repository has, and
//! where it has all that one of those changes, it is measured from that export, as a merge would be. That is a guess, unless the
//! commit's message names the export. A guess is taken only where the tree has all of that change, so it leaves nothing out.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_core::{OpId, RepoPath, Result, Token, split_lines};
use ogv_edit::{Grain, diff_lines, is_worded, merge};

use super::blame::is_text;
use super::combine::Snapshot;
use super::importer::{Importer, Unmerged};
use super::order;
use super::touched::{Exported, path_of};
use crate::export::trailers::{cut_of_export, previous};
use crate::source::{Change, Commit, Git, Version};

/// How many of the newest commits of each branch are searched for exports.
const COMMITS: usize = 10_000;
/// How many of a file's newest exported versions a commit is compared with.
const VERSIONS: usize = 256;

impl Unmerged {
    pub fn find(git: &Git, repository: OpId, imported: Option<ObjectId>) -> Result<Self> {
        let mut seen = imported.map(|it| order::ancestors(git, it)).transpose()?.unwrap_or_default();
        let mut all = Self::default();
        for tip in git.branches()? {
            let (mut next, mut found) = (Some(tip), Vec::new());
            for _ in 0..COMMITS {
                // Damage to a branch that is not imported stops nothing.
                let Some(Ok(commit)) = next.filter(|&id| seen.insert(id)).map(|id| git.commit(id)) else {
                    break;
                };
                next = previous(git, repository, &commit);
                let cut = cut_of_export(&commit, repository, || Ok(false))?;
                found.extend(cut.map(|(cut, _)| (next, commit, cut)));
            }
            for (before, commit, cut) in found.into_iter().rev() {
                for change in git.changes_with_keys(git.tree(before)?, commit.tree)?.files {
                    all.versions
                        .entry(change.path().clone())
                        .or_default()
                        .push((all.exports.len(), change.after));
                }
                all.exports.push((commit.id, cut));
            }
        }
        Ok(all)
    }

    /// The places of those whose tokens are in the message of `tip`, or of an ancestor. Git has had their changes.
    pub fn named(&self, git: &Git, tip: ObjectId) -> Result<&BTreeSet<usize>> {
        if let Some(named) = self.named.get() {
            return Ok(named);
        }
        let mut tokens = BTreeSet::new();
        for commit in order::ancestors(git, tip)? {
            tokens.extend(tokens_in(&git.commit(commit)?));
        }
        let places =
            (0..self.exports.len()).filter(|&place| tokens.contains(&self.exports[place].1.to_string()));
        Ok(self.named.get_or_init(|| places.collect()))
    }

    /// The newest export whose change to a file is within one that a `child` of `parent` makes.
    fn within(
        &self,
        git: &Git,
        (parent, child, change): (ObjectId, &Commit, &Change),
        forks: &mut BTreeMap<usize, Fork>,
    ) -> Result<Option<Within>> {
        let Some(versions) = self.versions.get(change.path()) else { return Ok(None) };
        let (before, after) = (git.snapshot(change.before.as_ref())?, git.snapshot(change.after.as_ref())?);
        for (place, version) in versions.iter().rev().take(VERSIONS).cloned() {
            let commit = self.exports[place].0;
            let fork = match forks.entry(place) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(Fork { base: git.merge_base(parent, commit)?, moves: None }),
            };
            let (base, mut before) = (fork.base, before.clone());
            let mut old = git.find(git.tree(base)?, change.path())?;
            if old == version {
                continue;
            }
            if old.is_none() {
                old = fork.origin_of(git, commit, change.path())?;
                // Git has not made that move, if it still has a file at the old path.
                if let Some(it) = &old
                    && git.find(child.tree, &it.entry.path)?.is_some()
                {
                    old = None;
                }
            }
            let moved_from = old.as_ref().map(path_of).filter(|path| path != change.path());
            if let Some(path) = moved_from.as_ref().filter(|_| before.is_none()) {
                before = git.snapshot(git.find(git.tree(Some(parent))?, path)?.as_ref())?;
            }
            let exported = Exported { commit, base: old, version, is_left_over: false, is_older: false };
            let shared = exported.merged_with(git, before.clone(), [&[], &[]])?;
            if shared != before && is_on_the_way(&before, &shared, &after) {
                let is_repeat = was_taken_before(git, (base, parent), change.path(), &exported)?;
                return Ok(Some(Within { place, is_repeat, moved_from }));
            }
        }
        Ok(None)
    }
}

fn tokens_in(commit: &Commit) -> impl Iterator<Item = String> {
    commit.message.split_whitespace().filter(|word| word.parse::<Token>().is_ok()).map(str::to_owned)
}

/// The files of an export that a commit has.
pub(super) struct Squash {
    pub paths: BTreeSet<RepoPath>,
    /// Whether the commit may only happen to make the same changes.
    pub is_guess: bool,
    /// Whether it ends its stretch. After any other, Git may yet take those changes back, and mean only its own.
    pub is_exact: bool,
}

struct Within {
    /// Among [`Unmerged::exports`].
    place: usize,
    /// Whether Git has had that change before.
    is_repeat: bool,
    moved_from: Option<RepoPath>,
}

/// Where an export has parted from Git's history.
struct Fork {
    base: Option<ObjectId>,
    /// The files that it has moved since, by their new paths, once that has been needed.
    moves: Option<BTreeMap<RepoPath, Version>>,
}

impl Fork {
    fn origin_of(&mut self, git: &Git, export: ObjectId, path: &RepoPath) -> Result<Option<Version>> {
        if self.moves.is_none() {
            let changes =
                git.with_moves(git.changes(git.tree(self.base)?, git.tree(Some(export))?)?.files)?;
            self.moves =
                Some(changes.into_iter().filter_map(|it| Some((it.after?.entry.path, it.before?))).collect());
        }
        Ok(self.moves.as_ref().and_then(|moves| moves.get(path)).cloned())
    }
}

/// Whether Git has had an export's change to a file at some commit after `base`, up to `last`. To make it again, as after
/// a revert, is then Git's own doing.
fn was_taken_before(
    git: &Git,
    (base, last): (Option<ObjectId>, ObjectId),
    path: &RepoPath,
    exported: &Exported,
) -> Result<bool> {
    let (old, new) = (git.snapshot(exported.base.as_ref())?, git.snapshot(exported.version.as_ref())?);
    let (mut next, mut later) = (Some(last), exported.base.clone());
    while let Some(commit) = next.filter(|_| next != base) {
        let version = git.find(git.tree(next)?, path)?;
        if version != later {
            if base.map_or(Ok(false), |base| git.is_ancestor(commit, base))? {
                break;
            } else if is_on_the_way(&old, &new, &git.snapshot(version.as_ref())?) {
                return Ok(true);
            }
        }
        (next, later) = (git.parents(commit)?.first().copied(), version);
    }
    Ok(false)
}

/// What `last` and its first parents after `base` have made of each path, newest first.
fn versions_since(
    git: &Git,
    base: Option<ObjectId>,
    last: ObjectId,
) -> Result<BTreeMap<RepoPath, Vec<Option<Version>>>> {
    let (mut versions, mut next) = (BTreeMap::<_, Vec<_>>::new(), Some(last));
    while let Some(commit) = next.filter(|_| next != base)
        && !base.map_or(Ok(false), |base| git.is_ancestor(commit, base))?
    {
        next = git.parents(commit)?.first().copied();
        for change in git.changes(git.tree(next)?, git.tree(Some(commit))?)?.files {
            versions.entry(change.path().clone()).or_default().push(change.after);
        }
    }
    Ok(versions)
}

/// Whether the change from `first` to `last` has all of that from `first` to `middle`.
fn is_on_the_way(first: &Snapshot, middle: &Snapshot, last: &Snapshot) -> bool {
    let (Some((entry, between)), Some((end, new))) = (middle, last) else { return middle == last };
    let old = first.as_ref().map_or(&[][..], |(_, bytes)| bytes);
    let distance =
        |from, to| diff_lines(from, to).iter().map(|it| it.before.len() + it.after.len()).sum::<usize>();
    let has_mode = entry.mode == end.mode || first.as_ref().is_none_or(|(start, _)| start.mode == entry.mode);
    // A commit may rewrite the very lines that the export removes, and owe it nothing.
    let is_telling = || {
        let lines = Vec::from_iter(split_lines(between));
        diff_lines(old, between).into_iter().any(|it| lines[it.after].iter().any(|line| is_worded(line)))
            || merge(old, between, new, Grain::Apart).is_some_and(|merged| merged == *new)
    };
    has_mode
        && (between == new
            || [old, between, new].into_iter().all(is_text)
                && distance(old, between) + distance(between, new) <= distance(old, new)
                && is_telling())
}

impl Importer<'_> {
    /// Git may have picked some of an export's `changes` since `base`, and have reverted them. To bring those again is its own
    /// doing. So such a file's change starts at the exported version that was picked.
    pub(super) fn skip_reverted(
        &mut self,
        (base, export): (Option<ObjectId>, ObjectId),
        changes: &mut Vec<Change>,
    ) -> Result<()> {
        let (git, Some(last)) = (self.git, self.last) else { return Ok(()) };
        let versions = versions_since(git, base, last)?;
        for change in changes.iter_mut() {
            let path = change.path().clone();
            let Some([newest, earlier @ ..]) =
                versions.get(&path).filter(|it| it.len() > 1).map(Vec::as_slice)
            else {
                continue;
            };
            let (old, now) = (git.snapshot(change.before.as_ref())?, git.snapshot(newest.as_ref())?);
            let older = self.unmerged.versions.get(&path).into_iter().flatten().rev().take(VERSIONS);
            let older = older.map(|(place, version)| (self.unmerged.exports[*place].0, version.clone()));
            'search: for (commit, version) in [(export, change.after.clone())].into_iter().chain(older) {
                let picked = git.snapshot(version.as_ref())?;
                if picked == old {
                    continue;
                }
                let is_brought = || {
                    Ok::<_, ogv_core::Error>(
                        commit == export
                            || git.is_ancestor(commit, export)? && !git.is_ancestor(commit, last)?,
                    )
                };
                if is_on_the_way(&old, &picked, &now) && is_brought()? {
                    break;
                }
                for gits in earlier {
                    if is_on_the_way(&old, &picked, &git.snapshot(gits.as_ref())?) && is_brought()? {
                        // Nothing of the export is left to build on in a file that Git has deleted.
                        change.before = if now.is_none() { change.after.clone() } else { version };
                        self.stretch.repeated.insert(path);
                        break 'search;
                    }
                }
            }
        }
        changes.retain(|change| change.before != change.after);
        Ok(())
    }

    /// Brings into the stretch the files in which a commit has an export's change. `changes` are from its first parent.
    pub(super) async fn absorb_squashed(
        &mut self,
        commit: &Commit,
        changes: &[Change],
        is_exact: bool,
    ) -> Result<()> {
        let [parent] = commit.parents[..] else { return Ok(()) };
        let (mut found, mut forks) = (BTreeMap::<usize, BTreeSet<RepoPath>>::new(), BTreeMap::new());
        for change in changes {
            if let Some(Within { place, is_repeat, moved_from }) =
                self.unmerged.within(self.git, (parent, commit, change), &mut forks)?
            {
                let paths =
                    if is_repeat { &mut self.stretch.repeated } else { found.entry(place).or_default() };
                paths.extend(moved_from.into_iter().chain([change.path().clone()]));
            }
        }
        for (place, paths) in found {
            let (export, cut) = self.unmerged.exports[place].clone();
            let is_guess = !tokens_in(commit).any(|token| token == cut.to_string());
            if let Some(cut) = self.cut_here(cut)
                && !self.git.is_ancestor(commit.id, export)?
            {
                let squashed =
                    self.absorb(export, Some(cut), Some(&Squash { paths, is_guess, is_exact })).await?;
                self.report.squashed.extend(squashed);
            }
        }
        Ok(())
    }
}
