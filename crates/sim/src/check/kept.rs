//! An edit that has landed is not displaced by one that was first sent 2 s or more later.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use ogv_core::api::Target;
use ogv_core::{
    Body, ConflictId, ConflictKind, Edit, EditId, Fate, FileId, FileView, Format, OpId, Position, Signed,
    Step, Wanted, WantedConflicts,
};
use ogv_reduce::Repository;

use super::Truth;
use super::whole::is_drop;
use crate::history::{Counts, History};
use crate::process::Time;
use crate::world::World;

const LATE: Time = 2000;
const SIGNATURE_BYTES: usize = 64;

/// Reduces the operations in the order in which they were first sent.
pub fn check(
    truth: &Truth,
    sendings: BTreeMap<Time, Vec<&Signed>>,
    history: &History,
    world: &World,
    counts: &mut Counts,
) -> Result<()> {
    let mut landings = Vec::from_iter(&history.landings);
    landings.sort_by_key(|landing| std::cmp::Reverse(landing.at));
    let (mut repository, mut standing) = (Repository::default(), Vec::<(FileId, EditId, Time)>::new());
    for (sent, ops) in sendings {
        while let Some(landing) = landings.pop_if(|landing| landing.at + LATE <= sent) {
            let edits = landing.applied.iter().map(|&(file, edit)| (file, edit, landing.at));
            let before = standing.len();
            standing.extend(
                edits.filter(|&(file, edit, _)| fate(&repository, file, edit) == Some(Fate::Applied)),
            );
            counts.add("edits that had to stay", standing.len() - before);
        }
        let mut waiting = BTreeSet::from_iter(standing.iter().map(|(file, ..)| *file));
        let deletes = waiting.iter().filter_map(|&file| Some((file, old_delete(truth, &repository, file)?)));
        let deletes = BTreeMap::from_iter(deletes);
        waiting.retain(|&file| waits_for_its_path(&repository, file));
        ops.iter().try_for_each(|signed| repository.add(signed))?;
        let is_displaced =
            |&mut (file, edit, _): &mut _| match (fate(&repository, file, edit), deletes.get(&file)) {
                (Some(Fate::Open(id)), Some(&delete)) => !is_conflict_of(&repository, file, id, delete),
                (fate, _) => fate != Some(Fate::Applied),
            };
        for (file, edit, landed) in standing.extract_if(.., is_displaced) {
            let is_apart = |signed: &&Signed| were_apart(truth, world, edit.op, signed, landed..sent);
            let (kind, fate) = (
                (ops.iter().any(is_apart).then_some("displaced from the other side of a partition"))
                    .or_else(|| ops.iter().find_map(exception)),
                fate(&repository, file, edit),
            );
            let is_deleted = outline(&repository, file, Vec::new()).is_some_and(|view| view.entry.is_none());
            let followed = |signed: &Signed| match signed.op.body {
                Body::Step { claim, .. } => truth.signed(claim).map(|claim| &claim.op),
                _ => None,
            };
            let cause = Vec::from_iter(ops.iter().map(|signed| (signed.id, &signed.op, followed(signed))));
            // An edit that changes nothing, or whose twin is in the tree, needs no conflict.
            let own = truth.signed(edit.op).map(|signed| &signed.op.edits()[edit.index as usize]);
            let is_accounted_for = match fate {
                Some(Fate::Quiet(by)) => {
                    let twin = self::fate(&repository, file, by);
                    twin == Some(Fate::Applied)
                        || is_deleted && matches!(twin, Some(Fate::Open(_)))
                        || own.is_some_and(is_drop)
                }
                fate => matches!(fate, Some(Fate::Open(_) | Fate::Settled(_))),
            };
            ensure!(
                kind.is_some() && is_accounted_for,
                "Kept: {edit:?} landed at {landed} ms, and is {fate:?} after what was first sent at {sent} ms.\n  {:?}\n  {cause:?}\n  {:?}",
                truth.signed(edit.op).map(|signed| &signed.op),
                repository.read(
                    &Target::File(file),
                    &Wanted { conflicts: WantedConflicts::All, ..Wanted::default() }
                )
            );
            counts.add(kind.unwrap_or_default(), 1);
        }
    }
    Ok(())
}

/// With `regional` placement, whether `cause` may come of regions that wrote apart.
fn were_apart(truth: &Truth, world: &World, landed: OpId, cause: &Signed, between: Range<Time>) -> bool {
    let region =
        |at: &Position| world.network.regions[world.machines[usize::from(at.stream.writer().0)].site];
    let regions = |op| truth.places[&op].iter().map(region);
    let is_abroad = |op| {
        let pairs = regions(landed).flat_map(|one| regions(op).map(move |other| (one, other)));
        pairs.filter_map(|pair| world.apart.get(&pair)).any(|moments| had_no_time_for_news(moments, &between))
    };
    truth.signed(landed).is_some_and(|it| !it.op.is_claimed())
        && match cause.op.body {
            Body::Step { step: Step::Void | Step::Withdraw, .. } => false,
            // Its edits are those of the claim, and were tried where that was saved.
            Body::Step { step: Step::Publish, claim } => is_abroad(claim),
            _ => is_abroad(cause.id),
        }
}

/// Whether regions that were apart at these moments were never in touch for [`LATE`] on end, within `times`.
fn had_no_time_for_news(moments: &[Time], times: &Range<Time>) -> bool {
    let within = moments.iter().copied().filter(|it| times.contains(it));
    let breaks = Vec::from_iter([times.start].into_iter().chain(within).chain([times.end]));
    breaks.windows(2).all(|pair| pair[1] - pair[0] < LATE)
}

/// The rule's one other exception that lets an operation take out an edit that landed long ago.
fn exception(signed: &&Signed) -> Option<&'static str> {
    let has_name_edit = signed.op.edits().iter().any(|edit| matches!(edit, Edit::Name { .. }));
    (has_name_edit && signed.op.format == Format::One).then_some("displaced by a Name edit of format 1")
}

fn fate(repository: &Repository, file: FileId, edit: EditId) -> Option<Fate> {
    let fates = outline(repository, file, vec![edit.op])?.fates;
    fates.into_iter().find_map(|(other, fate)| (other == edit).then_some(fate))
}

/// The file's delete, if that is older than format 3. Such a one has seen only the edits that it names, so an earlier
/// edit comes to wait in its conflict if what replaced that is displaced. The earlier edit is still applied then.
fn old_delete(truth: &Truth, repository: &Repository, file: FileId) -> Option<EditId> {
    let view = outline(repository, file, Vec::new()).filter(|view| view.entry.is_none())?;
    let delete = view.source(view.named_by).edit;
    (truth.signed(delete.op)?.op.format < Format::Three).then_some(delete)
}

fn is_conflict_of(repository: &Repository, file: FileId, id: ConflictId, delete: EditId) -> bool {
    let wanted = Wanted { conflicts: WantedConflicts::All, ..Wanted::default() };
    repository.read(&Target::File(file), &wanted).is_ok_and(|view| {
        view.source(view.named_by).edit == delete
            && view.conflict(id).is_some_and(|it| it.kind == ConflictKind::DeletedAndEdited)
    })
}

fn waits_for_its_path(repository: &Repository, file: FileId) -> bool {
    outline(repository, file, Vec::new()).is_some_and(|view| view.entry.is_some() && !view.in_tree)
}

fn outline(repository: &Repository, file: FileId, fates: Vec<OpId>) -> Option<FileView> {
    repository.read(&Target::File(file), &Wanted { lines: Some(0..0), fates, ..Wanted::default() }).ok()
}

/// Parents first. A `Hold` comes together with what it holds, and a node's other operations when its clock says.
pub fn by_first_sending<'a>(
    truth: &Truth<'a>,
    messages: &[(Time, Bytes)],
) -> BTreeMap<Time, Vec<&'a Signed>> {
    let (mut times, mut order) = (BTreeMap::<OpId, Time>::new(), BTreeMap::<Time, Vec<&Signed>>::new());
    for &signed in truth.packs.iter().flat_map(|(_, ops)| ops) {
        let signature = memchr::memmem::Finder::new(&signed.bytes[signed.bytes.len() - SIGNATURE_BYTES..]);
        let own = match messages.iter().find(|(_, message)| signature.find(message).is_some()) {
            Some(&(sent, _)) => sent,
            None if matches!(signed.op.body, Body::Hold(_)) => 0,
            None => signed.op.stamp,
        };
        let parents = signed.op.parents.iter().filter_map(|parent| times.get(parent).copied());
        let sent = parents.fold(own, Time::max);
        if times.insert(signed.id, sent).is_none() {
            order.entry(sent).or_default().push(signed);
        }
    }
    order
}
