//! Changes that were made from a read of a branch, and that no longer have a place where they are sent.

use std::sync::Arc;

use ogv_core::api::{BranchReading, OpenBranch};
use ogv_core::branch::{Branch, PUSH_LABEL, namesake};
use ogv_core::{OpId, Result, Signed, fail};
use ogv_edit::branch::{is_late, is_newer};

use crate::feed::{Feeds, Wait};
use crate::ingest::OwnClients;
use crate::ingest::rights::{Context, fetch};
use crate::query::Query;

/// Refuses work that would open a closed branch again, give one another base, join a namesake, displace newer work, or
/// decide an edit twice. Work that a merge has overtaken is taken.
pub async fn check_opening(
    query: &Query,
    feeds: &Feeds,
    clients: &OwnClients,
    signed: &Arc<Signed>,
    context: Context<'_>,
) -> Result<()> {
    let Some((branch, work)) = signed.op.branch().zip(signed.op.work()) else { return Ok(()) };
    let (name, mut token) = (&branch.name, context.token.clone());
    let is_late = is_late(signed, query.clock.now());
    if is_late {
        context.live.reach(&feeds.latest(Wait::InReach).await.cut).await.ok();
    }
    token.packs.join(&context.live.view.now()?.token.packs);
    let read = async |all_merges, state, known| {
        let reading = BranchReading { name: name.clone(), known, all_merges };
        query.some_branches(vec![(reading, state)], &token).await.map(|mut facts| facts.remove(0))
    };
    // With an empty state, no work is sent.
    let outline = read(false, Some(Vec::new()), Vec::new()).await?;
    let Some(last) = outline.last_work else { return Ok(()) };
    // A signer need not say that it has counted past unsent work, and so perhaps past a close.
    if Some(outline.next_number) <= signed.op.first_unseen() {
        let open = read(false, Some(vec![last]), vec![last]).await?.open;
        if open.is_some_and(|it| it.tag == work.tag && !work.edits.is_empty())
            || work.edits.is_empty() && read(false, None, Vec::new()).await?.open.is_none()
        {
            return Ok(());
        }
    }
    let facts = read(false, None, Vec::new()).await?;
    let key = context.live.view.catalog().author(signed.op.author).map(|it| it.grant.key);
    let is_others =
        |open: &OpenBranch| !work.edits.is_empty() && open.authors.iter().all(|it| Some(it.key) != key);
    let settles = work.edits.iter().any(|it| !it.settles().is_empty());
    match (facts.open, facts.last_work) {
        (Some(open), _) if open.tag != work.tag => fail!(
            Invalid, "nothing is saved, as the branch {name} has been started from another base since this was made";
            "read the branch, and make the change again"
        ),
        (None, Some(last))
            if !read(true, None, Vec::new())
                .await?
                .merges
                .iter()
                .any(|it| it.merge.works.contains(&last)) =>
        {
            fail!(
                Invalid, "nothing is saved, as the branch {name} has been closed";
                "start it again with `ogv branch {name} --new`, or use another"
            )
        }
        (Some(open), _) if !open.works.contains(&signed.id) && (is_late || settles || is_others(&open)) => {
            let exact = (*context.live.snapshot(&token, false).await?.token).clone();
            let main = clients.under(context.live, OpId::default()).at(exact);
            let (now, under) = ogv_lay::read_branch(&main, name).await?;
            let works = now.works();
            // To refuse the rest of a change would leave half of it.
            if works.iter().any(|it| it.id == signed.id || it.op.is_fellow_of(&signed.op)) {
                return Ok(());
            }
            let fellows = context.beside.values().filter(|it| it.op.is_fellow_of(&signed.op));
            let change = Vec::from_iter(fellows.filter(|it| it.id != signed.id).chain([signed]).cloned());
            let start = works.first().filter(|it| it.op.body.written().is_empty());
            let start = start.and_then(|it| it.op.branch()).map(|it| it.number);
            if is_others(&open) && change.iter().any(|it| it.op.first_unseen() <= start) {
                return Err(namesake(name));
            }
            if now.has_rival_of(signed) {
                fail!(
                    Invalid, "nothing is saved, as someone has decided or undone the same edit of the branch {name} since this was made";
                    "look at the branch, then try again"
                );
            }
            // The two may have the same commits, and a list would take the entries of both.
            let is_push = |it: &Signed| it.op.labels.contains_key(PUSH_LABEL);
            if is_late && is_push(signed) && works.iter().any(|it| is_push(it) && is_newer(it, signed)) {
                fail!(Invalid, "nothing is saved, as the branch {name} has had a later push"; "push again");
            }
            if is_late {
                ogv_lay::refuse_displacing(&under, name, &now, &change).await?;
            }
            Ok(())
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
