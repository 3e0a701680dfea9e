//! Changes that were made from a read of a branch, and that no longer have a place where they are sent.

use ogv_core::api::BranchReading;
use ogv_core::branch::{Branch, Work};
use ogv_core::{Result, Signed, fail};

use crate::ingest::rights::{Context, fetch};
use crate::query::Query;

/// Refuses work that would open a closed branch again, or give one another base. Work that a merge has overtaken is taken.
pub async fn check_opening(query: &Query, branch: &Branch, work: &Work, context: Context<'_>) -> Result<()> {
    let (name, mut token) = (&branch.name, context.token.clone());
    token.packs.join(&context.live.view.now()?.token.packs);
    // With an empty state, no work is sent.
    let read = async |all_merges, state| {
        let reading = BranchReading { name: name.clone(), known: Vec::new(), all_merges };
        query.some_branches(vec![(reading, state)], &token).await.map(|mut facts| facts.remove(0))
    };
    if read(false, Some(Vec::new())).await?.next_number <= branch.number {
        return Ok(());
    }
    let facts = read(false, None).await?;
    match (facts.open, facts.last_work) {
        (Some(open), _) if open.tag != work.tag => fail!(
            Invalid, "nothing is saved, as the branch {name} has been started from another base since this was made";
            "read the branch, and make the change again"
        ),
        (None, Some(last))
            if !read(true, None).await?.merges.iter().any(|it| it.merge.works.contains(&last)) =>
        {
            fail!(
                Invalid, "nothing is saved, as the branch {name} has been closed";
                "start it again with `ogv branch {name} --new`, or use another"
            )
        }
        _ => Ok(()),
    }
}

/// Refuses an edit of main that names a file by its id on a branch. A merge gives that file another, so the edit would be
/// in no tree and no conflict.
pub async fn check_files(query: &Query, signed: &Signed, context: Context<'_>) -> Result<()> {
    let unknown = || {
        let creators = context.live.view.unknown_creators(signed).into_iter();
        Vec::from_iter(creators.filter(|op| !context.beside.contains_key(op)))
    };
    if unknown().is_empty() {
        return Ok(());
    }
    context.live.reach(&context.token.packs).await?;
    let mut creators = unknown();
    while !creators.is_empty() {
        let fetched = fetch(query, &creators, context).await?;
        if let Some(Branch { name, .. }) = fetched.iter().find_map(|it| it.op.branch()) {
            fail!(
                Invalid, "nothing has landed, as one of the files was read on the branch {name}, which has created it";
                "read it on main, and make the change again"
            );
        }
        creators.drain(..fetched.len());
    }
    Ok(())
}
