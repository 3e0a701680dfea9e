//! The labels by which a push from Git names its commits, and the other ways by which those can come to main.

use std::collections::BTreeSet;
use std::fmt::Display;

use futures::TryStreamExt;
use futures::future::try_join_all;
use ogv_core::api::{BranchReading, COMMIT_DIGITS, LogFilter, Summary};
use ogv_core::branch::{Need, PUSH_LABEL, WITH_LABEL};
use ogv_core::{Result, Signed};
use ogv_transport::Client;

pub fn as_tip(commit: impl Display) -> (String, String) {
    (PUSH_LABEL.into(), commit.to_string())
}

/// The id is in the key, as a push with merges may have several.
pub fn as_oldest(commit: impl Display) -> (String, String) {
    (format!("{WITH_LABEL}{commit}"), "oldest".into())
}

/// The ids of a push's oldest commits and of its tip.
pub fn pushed_commits(work: &Signed) -> impl Iterator<Item = &str> {
    let oldest = work.op.labels.keys().filter_map(|it| it.strip_prefix(WITH_LABEL));
    oldest.chain(work.op.labels.get(PUSH_LABEL).map(String::as_str))
}

pub async fn works_with(now: &Client, label: (String, String)) -> Result<Vec<Summary>> {
    listed(now, LogFilter { on_branches: true, labels: [label].into(), ..LogFilter::default() }).await
}

async fn listed(now: &Client, filter: LogFilter) -> Result<Vec<Summary>> {
    now.log_pages(filter, None).map_ok(|page| page.items).try_concat().await
}

/// A push looks for its commits on main and on other branches, but an import can come later, and a partition hides
/// branches. Two copies of a change clash, except in a list. Of two open branches, the first by name may be merged.
pub(crate) async fn entered_elsewhere(main: &Client, name: &str, pushes: &[&Signed]) -> Result<Option<Need>> {
    let with_entries = pushes.iter().filter(|it| it.op.body.written().iter().any(|edit| edit.is_entry()));
    let commits = with_entries.flat_map(|it| pushed_commits(it)).filter(|it| it.len() >= COMMIT_DIGITS);
    for commit in BTreeSet::from_iter(commits) {
        let (imported, pushed) = futures::try_join!(
            listed(main, LogFilter { commit: Some(commit.into()), ..LogFilter::default() }),
            try_join_all([as_tip(commit), as_oldest(commit)].map(|label| works_with(main, label)))
        )?;
        if !imported.is_empty() {
            return Ok(Some(Need::NewCommits { open_on: None }));
        }
        let others =
            pushed.iter().flatten().map(|it| it.id).filter(|id| pushes.iter().all(|it| it.id != *id));
        for (work, _) in main.operations(&Vec::from_iter(others)).await? {
            let Some(other) = work.op.branch().map(|it| &*it.name).filter(|it| *it != name) else { continue };
            let reading = BranchReading { name: other.into(), all_merges: true, ..BranchReading::default() };
            let facts = main.branch_facts(&[reading]).await?.remove(0);
            if facts.merges.iter().any(|it| it.merge.works.contains(&work.id)) {
                return Ok(Some(Need::NewCommits { open_on: None }));
            }
            let is_open = facts.open.is_some_and(|it| it.tag.is_none() && it.works.contains(&work.id));
            if is_open && other < name {
                return Ok(Some(Need::NewCommits { open_on: Some(other.into()) }));
            }
        }
    }
    Ok(None)
}
