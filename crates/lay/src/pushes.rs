//! Pushes from Git that no merge may take. Each stands for all that its author has on the branch, so one that has crossed
//! or replaces another may have the same commits, and a list would take the entries of both.

use std::collections::BTreeSet;
use std::str::FromStr;

use ogv_core::api::BranchReading;
use ogv_core::branch::{AFTER_LABEL, KEPT_LABEL, Need, PUSH_LABEL, REPLACING_LABEL};
use ogv_core::{OpId, Result, Signed};
use ogv_edit::branch::Branch;
use ogv_transport::Client;

use crate::commits::entered_elsewhere;

/// One work of a push, and what its labels say.
struct Push<'a> {
    work: &'a Signed,
    number: u64,
    tip: &'a str,
    kept: Option<u64>,
    replacing: Option<u64>,
}

fn label<T: FromStr>(work: &Signed, name: &str) -> Option<T> {
    work.op.labels.get(name)?.parse().ok()
}

impl<'a> Push<'a> {
    fn of(work: &'a Signed) -> Option<Self> {
        let (number, tip) = (work.op.branch()?.number, work.op.labels.get(PUSH_LABEL)?);
        Some(Self {
            work,
            number,
            tip,
            kept: label(work, KEPT_LABEL),
            replacing: label(work, REPLACING_LABEL),
        })
    }

    fn rests_on(&self, other: &Push) -> bool {
        self.kept >= Some(other.number)
    }

    /// Their grants may differ, as a key can be renewed between them.
    fn replaces(&self, other: &Push) -> bool {
        self.replacing.is_some_and(|first| (first..self.number).contains(&other.number))
            && !self.rests_on(other)
    }

    /// Whether they are two pushes of one tip, or this replaces the other, or they are by one author and `unrelated`.
    fn overlaps(&self, other: &Push, unrelated: bool) -> bool {
        let (own, theirs) = (self.work, other.work);
        (self.tip == other.tip || self.replaces(other) || unrelated && own.op.author == theirs.op.author)
            && own.id != theirs.id
            && !own.op.is_fellow_of(&theirs.op)
    }
}

/// The last work of the push that this one goes on from.
pub fn push_before(work: &Signed) -> Option<OpId> {
    label(work, AFTER_LABEL)
}

/// Those of some open works that are pushes with a rival among them. A push ends by closing all of its author's that it
/// has seen and does not rest on.
pub fn rival_pushes<'a>(works: impl IntoIterator<Item = &'a Signed>) -> BTreeSet<OpId> {
    let (pushes, mut rivals) = (Vec::from_iter(works.into_iter().filter_map(Push::of)), BTreeSet::new());
    for one in &pushes {
        let is_rival = |other: &&Push| one.overlaps(other, !one.rests_on(other) && !other.rests_on(one));
        rivals.extend(pushes.iter().filter(is_rival).flat_map(|other| [one.work.id, other.work.id]));
    }
    rivals
}

/// Whether a push among the works of `branch` has a rival, open or merged, or lacks the push that it goes on from,
/// or has entries that come by another way too. `main` is exact.
#[ogv_core::boxed]
pub async fn pushed_twice(main: &Client, name: &str, branch: &Branch) -> Result<Option<Need>> {
    let pushes = Vec::from_iter(branch.works().iter().filter_map(|it| Push::of(it)));
    let Some(unseen) = pushes.iter().filter_map(|it| it.replacing.or(it.work.op.first_unseen())).min() else {
        return Ok(None);
    };
    let mut known = Vec::from_iter(branch.works().iter().map(|it| it.id));
    known.sort_unstable();
    let reading = BranchReading { name: name.into(), known: known.clone(), all_merges: true };
    let facts = main.branch_facts(&[reading]).await?.remove(0);
    let others =
        |works: &[OpId]| Vec::from_iter(works.iter().copied().filter(|it| known.binary_search(it).is_err()));
    let open = main.operations(&others(facts.open.as_ref().map_or(&[], |it| &it.works))).await?;
    let rivals = rival_pushes(pushes.iter().map(|it| it.work).chain(open.iter().map(|it| &it.0)));
    let is_there = |work: OpId| {
        let mut all = [&known].into_iter().chain(facts.merges.iter().map(|it| &it.merge.works));
        all.any(|works| works.binary_search(&work).is_ok())
    };
    if pushes.iter().any(|it| rivals.contains(&it.work.id) || !push_before(it.work).is_none_or(is_there)) {
        return Ok(Some(Need::OnePush));
    }
    for merge in facts.merges.iter().rev() {
        let works = main.operations(&others(&merge.merge.works)).await?;
        let merged = Vec::from_iter(works.iter().filter_map(|it| Push::of(&it.0)));
        let has_rival = |push: &Push| {
            let unseen = push.work.op.first_unseen();
            merged.iter().any(|it| push.overlaps(it, Some(it.number) >= unseen))
        };
        if pushes.iter().any(has_rival) {
            return Ok(Some(Need::OnePush));
        } else if works.iter().filter_map(|it| it.0.op.branch()).all(|it| it.number < unseen) {
            break;
        }
    }
    // A dry run has yet to close what it takes the place of.
    let is_saved = |work: &&Signed| facts.open.as_ref().is_some_and(|it| it.works.contains(&work.id));
    entered_elsewhere(main, name, &Vec::from_iter(pushes.iter().map(|it| it.work).filter(is_saved))).await
}
