//! Puts a graph of commits in one line, and finds the commits at which the tree can be Git's own.

use std::collections::HashSet;

use gix::ObjectId;
use ogv_core::{Result, fail};

use crate::source::Git;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Step {
    pub commit: ObjectId,
    /// Every commit before it in the line is its ancestor. The last step always is.
    pub exact: bool,
}

/// The commits that `tip` has and `imported` lacks: parents first, and a merge's first parent before its others.
pub(crate) fn plan(git: &Git, imported: Option<ObjectId>, tip: ObjectId) -> Result<Vec<Step>> {
    let mut seen = HashSet::new();
    if let Some(imported) = imported {
        if !git.has(imported) {
            fail!(
                Invalid,
                "the last imported commit, {imported}, is not in this Git repository; fetch it, or import this \
                 history into a new ogv repository"
            );
        }
        walk(git, imported, &mut seen, |_, _| {})?;
    }
    let (mut steps, mut heads) = (Vec::new(), Vec::from_iter(imported));
    walk(git, tip, &mut seen, |commit, parents| {
        heads.retain(|head| !parents.contains(head));
        steps.push(Step { commit, exact: heads.is_empty() });
        heads.push(commit);
    })?;
    if let (Some(imported), Some(Step { exact: false, .. })) = (imported, steps.last()) {
        fail!(
            Invalid,
            "{tip} does not descend from the last imported commit, {imported}: it is another branch, or history \
             was rewritten. Merge that commit into it with `git merge {imported}`, and import again"
        );
    }
    Ok(steps)
}

/// With `tip` itself.
pub(super) fn ancestors(git: &Git, tip: ObjectId) -> Result<HashSet<ObjectId>> {
    let mut seen = HashSet::new();
    walk(git, tip, &mut seen, |_, _| {}).map(|()| seen)
}

/// Visits each unseen ancestor of `start` after its parents.
fn walk(
    git: &Git,
    start: ObjectId,
    seen: &mut HashSet<ObjectId>,
    mut visit: impl FnMut(ObjectId, &[ObjectId]),
) -> Result<()> {
    let mut stack = vec![(start, None::<Vec<ObjectId>>)];
    while let Some((commit, entered)) = stack.pop() {
        match entered {
            Some(parents) => visit(commit, &parents),
            None if seen.insert(commit) => {
                let parents = git.parents(commit)?;
                stack.push((commit, Some(parents.clone())));
                stack.extend(parents.into_iter().rev().map(|parent| (parent, None)));
            }
            None => {}
        }
    }
    Ok(())
}
