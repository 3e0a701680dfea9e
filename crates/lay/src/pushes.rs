//! Pushes from Git that were made at the same time, or on two sides of a partition. Each stands for all that its author
//! has on the branch, so the two may have the same commits, and a list would take the entries of both.

use ogv_core::api::BranchReading;
use ogv_core::branch::{KEPT_LABEL, Need, PUSH_LABEL};
use ogv_core::{OpId, Result, Signed};
use ogv_edit::branch::Branch;
use ogv_transport::Client;

fn number(work: &Signed) -> Option<u64> {
    work.op.branch().map(|it| it.number)
}

fn tip(work: &Signed) -> Option<&String> {
    work.op.labels.get(PUSH_LABEL)
}

/// Whether they are two pushes of one tip, or two by one author that are `unrelated`.
fn overlap(one: &Signed, other: &Signed, unrelated: bool) -> bool {
    tip(one).and(tip(other)).is_some()
        && one.id != other.id
        && !one.op.is_fellow_of(&other.op)
        && (tip(one) == tip(other) || unrelated && one.op.author == other.op.author)
}

/// For two works that are open. A push closes all of its author's that its base lacks, unless it has not seen them.
pub fn are_rival_pushes(one: &Signed, other: &Signed) -> bool {
    let kept = |work: &Signed| work.op.labels.get(KEPT_LABEL).and_then(|it| it.parse().ok());
    overlap(one, other, kept(one) < number(other) && kept(other) < number(one))
}

/// Whether a push among the works of `branch` has a rival, open or just merged, at the cut of `main`, which is exact.
#[ogv_core::boxed]
pub async fn pushed_twice(main: &Client, name: &str, branch: &Branch) -> Result<Option<Need>> {
    let pushes = Vec::from_iter(branch.works().iter().filter(|it| tip(it).is_some()));
    if pushes.is_empty() {
        return Ok(None);
    }
    let mut known = Vec::from_iter(branch.works().iter().map(|it| it.id));
    known.sort_unstable();
    let reading = BranchReading { name: name.into(), known: known.clone(), all_merges: true };
    let facts = main.branch_facts(&[reading]).await?.remove(0);
    let others =
        |works: &[OpId]| Vec::from_iter(works.iter().copied().filter(|it| known.binary_search(it).is_err()));
    let open = others(facts.open.as_ref().map_or(&[], |it| &it.works));
    let merged = others(facts.merges.last().map_or(&[], |it| &it.merge.works));
    let (open, merged) = (main.operations(&open).await?, main.operations(&merged).await?);
    let has_rival = |push: &Signed| {
        pushes.iter().map(|it| &***it).chain(open.iter().map(|it| &it.0)).any(|it| are_rival_pushes(push, it))
            || merged.iter().any(|(it, _)| overlap(push, it, number(it) >= push.op.first_unseen()))
    };
    Ok(pushes.iter().any(|it| has_rival(it)).then_some(Need::OnePush))
}
