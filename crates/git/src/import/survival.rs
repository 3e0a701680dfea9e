//! Whether a cluster that lacks an export's cut has its work all the same, in other packs.
//!
//! A bundle may have brought all of it. But a loss, or a restore from an older backup, can leave any part.

use std::collections::BTreeSet;
use std::slice::from_ref;

use futures::TryStreamExt;
use futures::future::try_join_all;
use gix::ObjectId;
use ogv_client::Client;
use ogv_core::api::{Filter, Target};
use ogv_core::{Code, FileView, RepoPath, Result, Token, Wanted};

use super::blame::{has_text, is_text};
use super::combine::{converted_like, is_exported_as};
use super::owners::last_holder;
use super::regions::Comparison;
use crate::export::trailers::{exports_in, last_operation_of, operations_of};
use crate::record::Record;
use crate::source::{Change, Commit, Git};
use crate::{lfs, remote};

const FILES_AT_ONCE: usize = 64;

/// Whether the cluster has what an export adds to its parents.
pub(crate) async fn has_work_of(client: &Client, git: &Git, export: &Commit) -> Result<bool> {
    if !has_operations_of(client, export).await? {
        return Ok(false);
    }
    Ok(last_operation_of(export).is_none() || unseen(client, git, export, true).await?.is_empty())
}

/// The paths at which the commit `imported` has work of its exports that the cluster has lost. No import brings that again.
pub(crate) async fn lost_in(client: &Client, git: &Git, imported: ObjectId) -> Result<BTreeSet<RepoPath>> {
    let (present, tree, mut lost) = (client.cut().await?.0, git.tree(Some(imported))?, BTreeSet::new());
    for (export, cut) in exports_in(git, client.signer().repository, imported)? {
        if present.covers(&cut.packs) {
            continue;
        }
        let export = git.commit(export)?;
        let has_operations = has_operations_of(client, &export).await?;
        if has_operations && last_operation_of(&export).is_none() {
            continue;
        }
        for change in unseen(client, git, &export, has_operations).await? {
            let kept = Change { after: git.find(tree, change.path())?, before: change.before };
            if kept.before != kept.after
                && !lacked(client, git, from_ref(&kept)).await?.is_empty()
                && !was_recovered(client, git, (&export, &cut), &kept).await?
            {
                lost.insert(kept.path().clone());
            }
        }
    }
    Ok(lost)
}

/// Whether a lost change of an export has come again, by an import or by hand. People may have gone on from it since.
async fn was_recovered(
    client: &Client,
    git: &Git,
    (export, cut): (&Commit, &Token),
    change: &Change,
) -> Result<bool> {
    let written = u64::try_from(export.committer.seconds).unwrap_or(0).saturating_mul(1000);
    let mut log = client.log(Filter { scope: Some(change.path().clone()), ..Filter::default() });
    while let Some(op) = log.try_next().await? {
        let is_later = op.stamp >= written && !cut.packs.contains(op.position);
        let then = client.at(remote::token_at(client, op.position));
        if Record::of(op).is_some_and(|it| it.commit == export.id)
            || is_later && lacked(&then, git, from_ref(change)).await?.is_empty()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn has_operations_of(client: &Client, export: &Commit) -> Result<bool> {
    let found = try_join_all(operations_of(export).into_iter().map(|op| remote::has(client, op))).await?;
    Ok(!found.is_empty() && !found.contains(&false))
}

/// An export's changes that the tree shows neither now nor at its last operation. The export of a whole cut names only that
/// one, so its files must speak for the others.
async fn unseen(client: &Client, git: &Git, export: &Commit, has_operations: bool) -> Result<Vec<Change>> {
    let mut missing = git.changes(git.tree(export.parents.first().copied())?, export.tree)?.files;
    for &imported in export.parents.iter().skip(1) {
        let own = git.changes(git.tree(Some(imported))?, export.tree)?.files;
        let own = BTreeSet::from_iter(own.iter().map(Change::path));
        missing.retain(|change| own.contains(change.path()));
    }
    let then = match last_operation_of(export).filter(|_| has_operations) {
        Some(last) => client.at(client.at_named(&last.to_string()).await?.token()),
        None => client.clone(),
    };
    let mut unseen = Vec::new();
    for some in missing.chunks(FILES_AT_ONCE) {
        for change in lacked(client, git, &lacked(&then, git, some).await?).await? {
            if !shows_elsewhere(&then, git, &change).await? && !shows_elsewhere(client, git, &change).await? {
                unseen.push(change);
            }
        }
    }
    Ok(unseen)
}

/// Those of the changes that the client's tree does not show.
async fn lacked(client: &Client, git: &Git, changes: &[Change]) -> Result<Vec<Change>> {
    let reads = changes.iter().map(|it| (Target::Path(it.path().clone()), Wanted::default()));
    let mut lacked = Vec::new();
    for (change, view) in changes.iter().zip(client.read_each(reads.collect()).await?) {
        let is_there = match view {
            Err(error) if matches!(error.code, Code::NotFound | Code::Invalid) => change.after.is_none(),
            view => shows(client, git, &view?, change).await?,
        };
        lacked.extend((!is_there).then(|| change.clone()));
    }
    Ok(lacked)
}

/// Whether the file that last had the change's path shows it at another.
async fn shows_elsewhere(client: &Client, git: &Git, change: &Change) -> Result<bool> {
    let Some(file) = last_holder(client, change.path()).await? else { return Ok(false) };
    let view = client.read_each(vec![(Target::File(file), Wanted::default())]).await?.pop().transpose()?;
    match view.filter(|view| view.entry.is_some()) {
        Some(view) => shows(client, git, &view, change).await,
        None => Ok(false),
    }
}

/// Whether a file has all of a change: its lines, and any path that it gives or takes.
pub(super) async fn has_all_of(client: &Client, git: &Git, view: &FileView, change: &Change) -> Result<bool> {
    let [old, new] = [&change.before, &change.after].map(|it| it.as_ref().map(|it| &it.entry.path));
    let own = view.entry.as_ref().map(|it| &it.path);
    let is_placed = own == new || old == new && own.is_some();
    Ok(is_placed && (new.is_none() || shows(client, git, view, change).await?))
}

async fn shows(
    client: &Client,
    git: &Git,
    view: &FileView,
    Change { before, after }: &Change,
) -> Result<bool> {
    let Some((entry, new)) = git.snapshot(after.as_ref())? else { return Ok(false) };
    let (was, old) = git.snapshot(before.as_ref())?.unzip();
    let has_mode = view.last_entry.mode == entry.mode || was.is_some_and(|was| was.mode == entry.mode);
    let has_lines = || {
        let [old, new] = converted_like(&view.lines.text, [&old.unwrap_or_default(), &new]);
        has_text(view)
            && is_text(&old)
            && is_text(&new)
            && Comparison::new(&old, &view.lines.text, &new).taken().is_empty()
    };
    Ok(has_mode && (is_exported_as(view, &new) || has_lines() || lfs::points_to(client, &new, view).await?))
}
