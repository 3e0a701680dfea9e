//! Refuses a merge that Git has made from the wrong base.
//!
//! The mirror's commit of a push does not descend from the pushed one. So a merging pull takes the push for work that the
//! mirror lacks: it brings back what was undone there since, and drops what the clone has reverted.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gix::ObjectId;
use ogv_client::Client;
use ogv_core::{OpId, RepoPath, Result};
use ogv_edit::{Grain, merge};

use super::history::{History, short};
use super::local::Local;
use super::{Refusal, Step};
use crate::source::Commit;

/// What has brought a commit's change into the base.
#[derive(Clone, Copy)]
pub enum Landing {
    Merge(OpId),
    /// Only a commit of that branch has it.
    Work(OpId),
}

/// Each new merge must have the files of the `landed` commits as it would have if the mirror descended from those.
pub async fn refuse_wrong_merges(
    now: &Client,
    local: &Local,
    history: &History,
    landed: &BTreeMap<ObjectId, Landing>,
) -> Step<()> {
    if landed.is_empty() {
        return Ok(());
    }
    let own = HashMap::from_iter(history.own.iter().map(|it| (it.commit.id, &it.commit)));
    let new = history.new_commits(&landed.keys().copied().collect());
    for commit in new.into_iter().filter(|it| it.parents.len() > 1) {
        let sides = Vec::from_iter(commit.parents.iter().map(|&it| (it, ancestors(&own, it))));
        for ((ours, before), (theirs, beside)) in sides.iter().flat_map(|a| sides.iter().map(move |b| (a, b)))
        {
            let mut twice = Vec::new();
            for (id, landing) in before.difference(beside).filter_map(|id| landed.get_key_value(id)) {
                if has(now, history, beside, *landing).await? && !has(now, history, before, *landing).await? {
                    twice.push(*id);
                }
            }
            for pushed in local.newest(twice)? {
                let Some(path) = wrong_file(local, pushed, [*ours, *theirs, commit.id])? else { continue };
                let [merge, pushed, base, tip] =
                    [commit.id, pushed, history.base.commit.id, history.tip].map(short);
                fail_with!(
                    Some(Refusal::Behind), "Git made the merge {merge} without knowing that {pushed} had landed, so {path:?} may be wrong there";
                    "run `git reset --keep {base}`, and then `git cherry-pick --no-merges {tip} ^{pushed} ^{base}`"
                );
            }
        }
    }
    Ok(())
}

/// With the commit itself, and down to those of the mirror.
fn ancestors(own: &HashMap<ObjectId, &Commit>, commit: ObjectId) -> BTreeSet<ObjectId> {
    let (mut found, mut next) = (BTreeSet::new(), vec![commit]);
    while let Some(id) = next.pop() {
        if found.insert(id) {
            next.extend(own.get(&id).iter().flat_map(|it| &it.parents));
        }
    }
    found
}

/// Whether one of the mirror's among `commits` has it.
async fn has(
    now: &Client,
    history: &History,
    commits: &BTreeSet<ObjectId>,
    landing: Landing,
) -> Result<bool> {
    for end in commits.iter().filter_map(|id| history.ends.get(id)) {
        let (Landing::Merge(op) | Landing::Work(op)) = landing;
        if (end.is_of_branch || matches!(landing, Landing::Merge(_)))
            && now.at(end.token.clone()).counts(&[op]).await?[0]
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// One that `pushed` has changed, and that `merged` does not have as a merge from there would.
fn wrong_file(local: &Local, pushed: ObjectId, commits: [ObjectId; 3]) -> Result<Option<RepoPath>> {
    let tree = |commit| local.commit(commit).map(|it| it.tree);
    let trees = commits.into_iter().map(tree).collect::<Result<Vec<_>>>()?;
    for (path, [_, base]) in local.changes(tree(local.merge_base(pushed, commits[1])?)?, tree(pushed)?)? {
        let [ours, theirs, merged] = [0, 1, 2].map(|side| local.file(trees[side], &path));
        let is_right = match [base, ours?, theirs?, merged?] {
            [base, ours, theirs, merged] if ours == base || ours == theirs => merged == theirs,
            [base, ours, theirs, merged] if theirs == base => merged == ours,
            [Some(base), Some(ours), Some(theirs), Some(merged)] => {
                let mode = if ours.entry == base.entry { &theirs.entry } else { &ours.entry };
                let [base, ours, theirs, text] =
                    [&base, &ours, &theirs, &merged].map(|it| local.object(it.blob));
                merged.entry == *mode && merge(&base?, &ours?, &theirs?, Grain::Lines) == Some(text?.into())
            }
            _ => false,
        };
        if !is_right {
            return Ok(Some(path));
        }
    }
    Ok(None)
}
