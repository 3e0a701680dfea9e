//! The last lines of an export's message, by which it is known again.

use std::collections::{BTreeSet, HashSet};

use gix::ObjectId;
use ogv_client::Client;
use ogv_core::{FileId, Hash, OpId, Result, Token};

use crate::import::order;
use crate::source::{Commit, Git};

/// Of every export's committer.
pub const OWN_EMAIL: &str = "ogv@invalid";
/// Names the cut whose tree a commit has.
const TOKEN: &str = "Ogv-Token: ";
/// Names a cut that has the commit's changes, and those of the next few commits, which a merge then joins.
const WITHIN: &str = "Ogv-Within: ";
/// Names a file that is not as the cut has it, because Git would reject that.
const STALE: &str = "Ogv-Stale: ";
/// Release 0.4 and earlier lack it. Their replicas could differ, so such a tree may not be that of its cut.
const FORMAT: &str = "Ogv-Format: 2";
/// Names an operation whose change a commit of a mirror has.
pub const OP: &str = "Ogv-Op: ";
/// Names the merge of several branches, for a commit that has one of them.
pub const MERGE: &str = "Ogv-Merge: ";
/// Names the newest operation of a cut that is exported as one commit.
pub const LAST_OP: &str = "Ogv-Last-Op: ";

/// Name a branch, the cut at which it had the commit's tree, and its state. No import takes such a commit for an export.
const BRANCH: &str = "Ogv-Branch: ";
const BRANCH_CUT: &str = "Ogv-Cut: ";
const STATE: &str = "Ogv-State: ";
/// A push to main goes by way of a branch whose name starts so, and which no mirror has.
pub const FOR_MAIN: &str = "push/";

/// Where a commit of a mirror says that its tree is from.
pub struct Origin {
    pub token: Token,
    /// Or else it has only a part of what that cut brings.
    pub is_whole: bool,
    /// Unless it is main's.
    pub branch: Option<String>,
    pub state: Option<Hash>,
}

/// The trailers by which we know our own commit. One that was amended has another tree.
fn seal(repository: OpId, tree: ObjectId) -> String {
    format!("Ogv-Repository: {repository}\nOgv-Tree: {tree}\n")
}

pub fn trailers(exact: &Client, tree: ObjectId, is_whole: bool, stale: &BTreeSet<FileId>) -> String {
    let stale = String::from_iter(stale.iter().map(|file| format!("{STALE}{}\n", file.0)));
    let name = if is_whole { TOKEN } else { WITHIN };
    format!("{FORMAT}\n{}{name}{}\n{stale}", seal(exact.signer().repository, tree), exact.token())
}

pub fn of_branch(exact: &Client, tree: ObjectId, name: &str, state: Hash) -> String {
    let seal = seal(exact.signer().repository, tree);
    format!("{seal}{BRANCH}{name}\n{BRANCH_CUT}{}\n{STATE}{state}\n", exact.token())
}

/// Whether whoever goes on from this export must read the whole tree again.
pub fn may_differ(git: &Git, repository: OpId, export: ObjectId) -> Result<bool> {
    let commit = git.commit(export)?;
    Ok(!commit.message.contains(&format!("{FORMAT}\n{}", seal(repository, commit.tree))))
}

/// The files that whoever goes on from this export must read again.
pub fn stale_in(git: &Git, repository: OpId, export: Option<ObjectId>) -> Result<BTreeSet<FileId>> {
    let Some(commit) = export.map(|id| git.commit(id)).transpose()? else { return Ok(BTreeSet::new()) };
    let (_, own) = commit.message.rsplit_once(&seal(repository, commit.tree)).unwrap_or_default();
    Ok(own.lines().filter_map(|line| line.strip_prefix(STALE)?.parse().ok().map(FileId)).collect())
}

/// The cut that a commit's trailers name, if they fit its tree, and whether it has all of that cut.
fn named_cut(commit: &Commit, repository: OpId) -> Option<(Token, bool)> {
    let line = commit.message.rsplit_once(&seal(repository, commit.tree))?.1.lines().next()?;
    Some((line.strip_prefix(TOKEN).or(line.strip_prefix(WITHIN))?.parse().ok()?, line.starts_with(TOKEN)))
}

pub fn origin(commit: &Commit, repository: OpId) -> Option<Origin> {
    if let Some((token, is_whole)) = named_cut(commit, repository) {
        return Some(Origin { token, is_whole, branch: None, state: None });
    }
    let mut lines = commit.message.rsplit_once(&seal(repository, commit.tree))?.1.lines();
    let [branch, token, state] = [BRANCH, BRANCH_CUT, STATE].map(|name| lines.next()?.strip_prefix(name));
    Some(Origin {
        token: token?.parse().ok()?,
        is_whole: true,
        state: state?.parse().ok(),
        branch: Some(branch?.into()),
    })
}

/// The cut of the export that Git has made this commit from, as by an amend or a cherry-pick.
pub fn copied_from(commit: &Commit, repository: OpId) -> Option<Token> {
    let line = commit.message.rsplit_once(&format!("Ogv-Repository: {repository}\n"))?.1.lines().nth(1)?;
    line.strip_prefix(TOKEN).or(line.strip_prefix(WITHIN))?.parse().ok()
}

/// The same for the commit of a branch, with its name.
pub fn copied_from_branch(commit: &Commit, repository: OpId) -> Option<(&str, Token)> {
    let mut lines = commit.message.rsplit_once(&format!("Ogv-Repository: {repository}\n"))?.1.lines().skip(1);
    Some((lines.next()?.strip_prefix(BRANCH)?, lines.next()?.strip_prefix(BRANCH_CUT)?.parse().ok()?))
}

/// A message without the trailers that such a commit has kept.
pub fn without_ours(message: &str) -> String {
    String::from_iter(message.split_inclusive('\n').filter(|line| !line.starts_with("Ogv-"))).trim().into()
}

/// The operations that an export's trailers name. Unlike its token, they are the same in every cluster.
pub fn operations_of(commit: &Commit) -> Vec<OpId> {
    named(commit, OP).chain(named(commit, MERGE)).chain(last_operation_of(commit)).collect()
}

pub fn last_operation_of(commit: &Commit) -> Option<OpId> {
    named(commit, LAST_OP).next()
}

fn named(commit: &Commit, trailer: &str) -> impl Iterator<Item = OpId> {
    let trailers = commit.message.trim_end().lines().rev().take_while(|line| !line.is_empty());
    trailers.filter_map(move |line| line.strip_prefix(trailer)?.parse().ok())
}

/// The exports from this repository among `tip` and its ancestors, oldest first, each with its cut.
///
/// A commit that Git has made from one keeps its trailers. It is that export if it is the first, as after a rebase.
/// Otherwise it is a change of Git's, such as a cherry-pick after a revert.
pub fn exports_in(git: &Git, repository: OpId, tip: ObjectId) -> Result<Vec<(ObjectId, Token)>> {
    let (mut exports, mut seen) = (Vec::new(), HashSet::new());
    for step in order::plan(git, None, tip)? {
        let commit = git.commit(step.commit)?;
        if let Some((cut, _)) = named_cut(&commit, repository)
            && (seen.insert((commit.tree, cut.clone())) || commit.committer.email == OWN_EMAIL)
        {
            exports.push((commit.id, cut));
        }
    }
    Ok(exports)
}

/// The cut that a commit came from, if it is an export from this repository, and whether it has all of that cut.
/// `is_listed` is asked only if Git has made the commit, and says whether it is among [`exports_in`].
pub fn cut_of_export(
    commit: &Commit,
    repository: OpId,
    is_listed: impl FnOnce() -> Result<bool>,
) -> Result<Option<(Token, bool)>> {
    match named_cut(commit, repository) {
        Some(_) if commit.committer.email != OWN_EMAIL && !is_listed()? => Ok(None),
        cut => Ok(cut),
    }
}

/// The cut whose tree a commit has, if it is an export from this repository.
pub fn exported_cut(git: &Git, repository: OpId, commit: ObjectId) -> Result<Option<Token>> {
    let is_listed = || Ok(exports_in(git, repository, commit)?.last().is_some_and(|last| last.0 == commit));
    let cut = cut_of_export(&git.commit(commit)?, repository, is_listed)?;
    Ok(cut.and_then(|(cut, is_whole)| is_whole.then_some(cut)))
}

/// The commit that comes before this one. For a mirror's merge, that is the last of the commits that it joins, which lead
/// to its first parent.
pub fn previous(git: &Git, repository: OpId, commit: &Commit) -> Option<ObjectId> {
    if let [_, .., last] = commit.parents[..]
        && let Some((cut, true)) = named_cut(commit, repository)
        && git.commit(last).is_ok_and(|it| named_cut(&it, repository) == Some((cut, false)))
    {
        return Some(last);
    }
    commit.parents.first().copied()
}
