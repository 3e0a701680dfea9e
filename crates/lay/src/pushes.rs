//! Pushes from Git that no merge may take. Each stands for all that its author has on the branch, so one that has crossed
//! or replaces another may have the same commits, and a list would take the entries of both.

use std::str::FromStr;

use ogv_core::api::BranchReading;
use ogv_core::branch::{AFTER_LABEL, KEPT_LABEL, Need, PUSH_LABEL, REPLACING_LABEL};
use ogv_core::{OpId, Result, Signed};
use ogv_edit::branch::Branch;
use ogv_transport::Client;

fn number(work: &Signed) -> Option<u64> {
    work.op.branch().map(|it| it.number)
}

fn label<T: FromStr>(work: &Signed, name: &str) -> Option<T> {
    work.op.labels.get(name)?.parse().ok()
}

fn tip(work: &Signed) -> Option<&String> {
    work.op.labels.get(PUSH_LABEL)
}

/// The last work of the push that this one goes on from.
pub fn push_before(work: &Signed) -> Option<OpId> {
    label(work, AFTER_LABEL)
}

fn rests_on(push: &Signed, other: &Signed) -> bool {
    label(push, KEPT_LABEL) >= number(other)
}

/// Their grants may differ, as a key can be renewed between them.
fn replaces(push: &Signed, other: &Signed) -> bool {
    let first = label(push, REPLACING_LABEL);
    first.is_some() && (first..number(push)).contains(&number(other)) && !rests_on(push, other)
}

/// Whether they are two pushes of one tip, or the first replaces the second, or they are by one author and `unrelated`.
fn overlap(one: &Signed, other: &Signed, unrelated: bool) -> bool {
    tip(one).and(tip(other)).is_some()
        && one.id != other.id
        && !one.op.is_fellow_of(&other.op)
        && (tip(one) == tip(other) || replaces(one, other) || unrelated && one.op.author == other.op.author)
}

/// For two works that are open. A push ends by closing all of its author's that it has seen and does not rest on.
pub fn are_rival_pushes(one: &Signed, other: &Signed) -> bool {
    let unrelated = !rests_on(one, other) && !rests_on(other, one);
    overlap(one, other, unrelated) || overlap(other, one, unrelated)
}

/// Whether a push among the works of `branch` has a rival, open or merged, or lacks the push that it goes on from.
/// `main` is exact.
#[ogv_core::boxed]
pub async fn pushed_twice(main: &Client, name: &str, branch: &Branch) -> Result<Option<Need>> {
    let pushes = Vec::from_iter(branch.works().iter().map(|it| &**it).filter(|it| tip(it).is_some()));
    let seen_until = |it: &&Signed| label(it, REPLACING_LABEL).or(it.op.first_unseen());
    let Some(unseen) = pushes.iter().filter_map(seen_until).min() else { return Ok(None) };
    let mut known = Vec::from_iter(branch.works().iter().map(|it| it.id));
    known.sort_unstable();
    let reading = BranchReading { name: name.into(), known: known.clone(), all_merges: true };
    let facts = main.branch_facts(&[reading]).await?.remove(0);
    let others =
        |works: &[OpId]| Vec::from_iter(works.iter().copied().filter(|it| known.binary_search(it).is_err()));
    let open = main.operations(&others(facts.open.as_ref().map_or(&[], |it| &it.works))).await?;
    let is_there = |work: OpId| {
        facts
            .merges
            .iter()
            .map(|it| &it.merge.works)
            .chain([&known])
            .any(|it| it.binary_search(&work).is_ok())
    };
    let is_unfit = |push: &&Signed| {
        pushes.iter().copied().chain(open.iter().map(|it| &it.0)).any(|it| are_rival_pushes(push, it))
            || !push_before(push).is_none_or(is_there)
    };
    if pushes.iter().any(is_unfit) {
        return Ok(Some(Need::OnePush));
    }
    for merged in facts.merges.iter().rev() {
        let works = main.operations(&others(&merged.merge.works)).await?;
        let has_rival = |push: &&Signed| {
            works.iter().any(|(it, _)| overlap(push, it, number(it) >= push.op.first_unseen()))
        };
        if pushes.iter().any(has_rival) {
            return Ok(Some(Need::OnePush));
        } else if works.iter().all(|(it, _)| number(it) < Some(unseen)) {
            break;
        }
    }
    Ok(None)
}
