//! Changes that were made from a read of a branch, and that no longer have a place where they are sent.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::BranchReading;
use ogv_core::branch::{Branch, Settling};
use ogv_core::{OpId, Result, Signed, fail};
use ogv_edit::branch::WorkEdit;

use crate::ingest::rights::{Context, fetch};
use crate::query::Query;

/// Work that is older than this when it arrives displaces nothing. In milliseconds.
const LATE: u64 = 2_000;

/// Refuses work that would open a closed branch again, give one another base, or displace newer work. Work that a merge has
/// overtaken is taken.
pub async fn check_opening(query: &Query, signed: &Signed, context: Context<'_>) -> Result<()> {
    let Some((branch, work)) = signed.op.branch().zip(signed.op.work()) else { return Ok(()) };
    let (name, mut token) = (&branch.name, context.token.clone());
    token.packs.join(&context.live.view.now()?.token.packs);
    let read = async |all_merges, state, known| {
        let reading = BranchReading { name: name.clone(), known, all_merges };
        query.some_branches(vec![(reading, state)], &token).await.map(|mut facts| facts.remove(0))
    };
    // With an empty state, no work is sent.
    let outline = read(false, Some(Vec::new()), Vec::new()).await?;
    let Some(last) = outline.last_work else { return Ok(()) };
    // A session numbers what it has signed and not sent, so it may have counted past a close.
    if outline.next_number <= branch.number
        && (work.edits.is_empty()
            || read(false, Some(vec![last]), vec![last]).await?.open.is_some_and(|it| it.tag == work.tag))
    {
        return Ok(());
    }
    let facts = read(false, None, Vec::new()).await?;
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
        // To refuse one work of several would leave half a change.
        (Some(open), _)
            if signed.op.stamp.saturating_add(LATE) < query.clock.now()
                && signed.op.series() == Some(1)
                && !open.works.contains(&signed.id) =>
        {
            let (mut page, mut works) = (facts.works, BTreeMap::new());
            loop {
                for stored in page.items {
                    let work = Signed::decode(stored.op)?;
                    works.insert(work.id, work);
                }
                if !page.more {
                    break;
                }
                page = read(false, None, works.keys().copied().collect()).await?.works;
            }
            if displaces(signed, &works) {
                fail!(
                    Invalid, "nothing is saved, as the branch {name} has had other work in the same place since this was signed";
                    "land it again, and it will wait in a conflict"
                );
            }
            Ok(())
        }
        _ => Ok(()),
    }
}

/// Whether a work is laid before an edit of the others that would then no longer fit.
fn displaces(late: &Signed, others: &BTreeMap<OpId, Signed>) -> bool {
    let order = |it: &Signed| (it.op.branch().map(|it| it.number), it.id);
    let edits = |work| (0..).map_while(move |index| WorkEdit::of(work, index));
    let settled = Settling::outcome(others.values().flat_map(Settling::of));
    let mut own = BTreeMap::<_, Vec<_>>::new();
    edits(late).for_each(|it| own.entry(it.edit.file(it.id)).or_default().push(it));
    let paths = BTreeSet::from_iter(edits(late).filter_map(|it| Some(&it.edit.entry()?.path)));
    let later = others.values().filter(|it| order(it) > order(late)).flat_map(edits);
    later.filter(|it| !settled.contains_key(&it.id)).any(|other| {
        other.edit.entry().is_some_and(|it| paths.contains(&it.path))
            || own.get(&other.edit.file(other.id)).into_iter().flatten().any(|it| it.clashes_with(&other))
    })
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
