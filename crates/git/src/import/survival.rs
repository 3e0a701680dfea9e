//! Whether a cluster that lacks an export's cut has its work all the same, in other packs.
//!
//! A bundle may have brought all of it. But a loss, or a restore from an older backup, can leave any part.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Code, FileView, Result, Wanted};

use super::blame::{has_text, is_text};
use super::combine::{converted_like, is_exported_as};
use super::owners::last_holder;
use super::regions::Comparison;
use crate::export::trailers::{last_operation_of, operations_of};
use crate::source::{Change, Commit, Git};
use crate::{lfs, remote};

const FILES_AT_ONCE: usize = 64;

/// Whether the cluster has what an export adds to its parents.
pub(crate) async fn has_work_of(client: &Client, git: &Git, export: &Commit) -> Result<bool> {
    let found = try_join_all(operations_of(export).into_iter().map(|op| remote::has(client, op))).await?;
    if found.is_empty() || found.contains(&false) {
        return Ok(false);
    }
    // The export of a whole cut names only the last of its operations, so its files must speak for the others.
    let Some(last) = last_operation_of(export) else { return Ok(true) };
    let mut missing = git.changes(git.tree(export.parents.first().copied())?, export.tree)?.files;
    for &imported in export.parents.iter().skip(1) {
        let own = git.changes(git.tree(Some(imported))?, export.tree)?.files;
        let own = BTreeSet::from_iter(own.iter().map(Change::path));
        missing.retain(|change| own.contains(change.path()));
    }
    let then = client.at(client.at_named(&last.to_string()).await?.token());
    for some in missing.chunks(FILES_AT_ONCE) {
        for change in lacked(client, git, &lacked(&then, git, some).await?).await? {
            if !shows_elsewhere(&then, git, &change).await? && !shows_elsewhere(client, git, &change).await? {
                return Ok(false);
            }
        }
    }
    Ok(true)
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
