//! Which commits an export descends from.
//!
//! Git takes a commit to hold all that its ancestors did, and merges it accordingly. So an export descends from the
//! last imported commit, but never from one whose change is held in a conflict, and so is missing from the tree.

use futures::TryStreamExt;
use gix::ObjectId;
use ogv_client::report::Conflict;
use ogv_client::{Client, Listing};
use ogv_core::{OpId, RepoPath, Result, fail};

use super::branch::Branch;
use super::trailers::{cut_of_export, exported_cut, previous};
use crate::import::survival::{has_work_of, lost_in};
use crate::source::Git;
use crate::{held, record};

/// How many paths an error lists.
const NAMED: usize = 100;

/// What imports have brought, of the commits that one Git repository has.
#[derive(Default)]
pub struct Imports {
    /// The last of them.
    pub last: Option<ObjectId>,
    /// The last that the tree holds whole, with all before it.
    pub base: Option<ObjectId>,
    /// The first with a held edit, and that edit's file.
    pub held: Option<(ObjectId, RepoPath)>,
    /// A commit that was exported on top of these. To follow it takes no walk through the history.
    pub followed_by: Option<ObjectId>,
}

impl Imports {
    pub async fn find(exact: &Client, git: &Git) -> Result<Self> {
        let last =
            record::last_before(exact, u64::MAX).await?.map(|last| last.commit).filter(|&id| git.has(id));
        let Some((number, commit, path)) = (if last.is_some() { first_held(exact).await? } else { None })
        else {
            return Ok(Self { last, base: last, ..Self::default() });
        };
        let base = record::last_before(exact, number).await?.map(|record| record.commit);
        Ok(Self { last, base: base.filter(|&id| git.has(id)), held: Some((commit, path)), followed_by: None })
    }

    /// On top of a later import, the export of an older cut would take that import's changes back.
    pub async fn refuse_if_behind(&self, exact: &Client, branch: &Branch) -> Result<()> {
        let (git, Some(tip)) = (&branch.git, branch.tip) else { return Ok(()) };
        if let Some(newest) =
            record::last_before(&exact.live(), u64::MAX).await?.filter(|it| git.has(it.commit))
            && let Some(shared) = git.merge_base(tip, newest.commit)?
            && !self.last.map_or(Ok(false), |last| git.is_ancestor(shared, last))?
        {
            fail!(
                Invalid, "the branch {:?} has the commit {shared}, which was imported after this cut", branch.name();
                "export to another `--branch`, or this export would undo that commit in Git"
            );
        }
        Ok(())
    }

    /// After a restore or a loss, the branch may have the only copy of some work.
    pub async fn refuse_if_lost(client: &Client, branch: &Branch) -> Result<()> {
        let (git, live) = (&branch.git, client.live());
        let export = |id: Option<ObjectId>| {
            let Some(commit) = id.map(|id| git.commit(id)).transpose()? else { return Ok(None) };
            let cut = cut_of_export(&commit, client.signer().repository, || Ok(true))?;
            Result::<_>::Ok(cut.map(|(cut, _)| (commit, cut)))
        };
        let mut next = export(branch.tip)?;
        if next.is_none() {
            return Ok(());
        }
        live.everything().await?;
        let (present, imported) = (live.cut().await?.0, Self::find(&live, git).await?.last);
        let shared =
            imported.zip(branch.tip).map(|(last, tip)| git.merge_base(last, tip)).transpose()?.flatten();
        if next.as_ref().is_some_and(|(_, cut)| present.covers(&cut.packs)) {
            return Ok(());
        }
        let name = branch.name();
        while let Some((commit, _)) =
            next.filter(|(it, cut)| Some(it.id) != shared && !present.covers(&cut.packs))
        {
            if !has_work_of(&live, git, &commit).await? {
                fail!(
                    Invalid, "the branch {name:?} has exported work that this cluster lacks, as after a restore";
                    "bring it back with `ogv git import --rev {name}`, or export to another `--branch`"
                );
            }
            next = export(previous(git, client.signer().repository, &commit))?;
        }
        let Some(imported) = imported else { return Ok(()) };
        let lost = lost_in(&live, git, imported).await?;
        if !lost.is_empty() {
            let (some, count) = (Vec::from_iter(lost.iter().take(NAMED)), lost.len());
            fail!(
                Invalid, "Git has merged exported work that this cluster has lost, in {some:?} ({count} in all)";
                "land that work again from Git's commit {imported}, or export to a new `--branch` to go on without it"
            );
        }
        Ok(())
    }

    /// For a commit that is to follow `tip`.
    pub fn parents(&self, branch: &Branch, repository: OpId, tip: Option<ObjectId>) -> Result<Vec<ObjectId>> {
        let (git, Some(tip)) = (&branch.git, tip) else { return Ok(Vec::from_iter(self.base)) };
        if self.followed_by == Some(tip) {
            return Ok(vec![tip]);
        }
        let descends = |new: Option<ObjectId>, old: Option<ObjectId>| match new.zip(old) {
            Some((new, old)) if git.has(old) => git.is_ancestor(old, new),
            _ => Ok(false),
        };
        if let Some((commit, path)) = &self.held
            && descends(Some(tip), Some(*commit))?
        {
            fail!(
                Invalid, "the branch {:?} has the commit {commit}, whose change to {path:?} is held in a conflict", branch.name();
                "decide that conflict first, or an export would undo the change in Git"
            );
        }
        if descends(self.base, Some(tip))? {
            return Ok(Vec::from_iter(self.base));
        }
        let is_own = cut_of_export(&git.commit(tip)?, repository, || Ok(false))?.is_some();
        if !is_own && exported_cut(git, repository, tip)?.is_none() && !descends(self.last, Some(tip))? {
            fail!(
                Invalid, "the branch {:?} ends in {tip}, which ogv neither exported nor imported", branch.name();
                "bring it in with `ogv git import`, or export to another `--branch`"
            );
        }
        let is_new = !descends(Some(tip), self.base)?;
        Ok([tip].into_iter().chain(self.base.filter(|_| is_new)).collect())
    }
}

/// The first imported commit with an edit that is out of the tree and undecided: its number, its id and that file.
async fn first_held(exact: &Client) -> Result<Option<(u64, ObjectId, RepoPath)>> {
    let conflicts: Vec<Conflict> = exact.list_conflicts(Listing::default()).try_collect().await?;
    let contenders =
        conflicts.iter().flat_map(|conflict| conflict.contenders.iter().map(|it| (it, &conflict.path)));
    let held = contenders.filter(|(it, _)| !it.in_tree && it.credit.vouched_by.is_some());
    let (edits, paths): (Vec<_>, Vec<_>) = held.map(|(it, path)| (it.edit, path)).unzip();
    let labels = held::labels_of(exact, &edits).await?.into_iter().zip(paths);
    let commits = labels.filter_map(|(labels, path)| {
        record::first_held(&labels).map(|(number, commit)| (number, commit, path.clone()))
    });
    Ok(commits.min())
}
