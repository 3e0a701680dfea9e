//! What an undo must know besides its targets: what later undos, and other work on the same lines, have done in its files.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use ogv_core::{Body, Edit, EditId, Fate, FileId, FileView, OpId, Signed};

use crate::plan::facts::{Facts, Look, Planning, Related, all, owned};
use crate::plan::operations::{copied_by, id_of, parts_of};
use crate::plan::undos::{SavedUndo, Undos};
use crate::{
    Earlier, Undone, drops_of_removals, forget_dropped, needs_lines, reversals, source_in, witnesses,
};

/// A trace is read again for the undos and the witnesses, for what those settled, for the undos of that, and
/// once to spare.
const ROUNDS: usize = 4;

impl Facts {
    /// The copies that undos have made of the chosen changes, in order to hold them again, and the copies of those.
    /// Each operation comes with its claim.
    pub(crate) fn copies_of(
        &self,
        undos: &Undos,
        chosen: &Undone,
        files: &[FileId],
    ) -> Planning<Vec<(Signed, OpId)>> {
        let marked = files.iter().flat_map(|&file| undos.of(file)).filter(|undo| undo.is_marked);
        let marked = BTreeSet::from_iter(marked.map(|undo| &undo.ops));
        let signed = self.by_id(marked.into_iter().flatten().copied().collect())?;
        let mut claims = Vec::from_iter(signed.values().filter_map(|&head| {
            let parts = Vec::from_iter(
                parts_of(head).iter().filter_map(|part| signed.get(part).copied()).chain([head]),
            );
            head.op.claim().filter(|_| !chosen.contains_key(&head.id)).map(|_| (parts, id_of(head)))
        }));
        // A copy of a copy has the later stamp.
        claims.sort_by_key(|(parts, _)| parts[0].op.stamp);
        let (mut found, mut standing) = (Vec::new(), BTreeSet::from_iter(chosen.keys().copied()));
        for (parts, whole) in claims {
            let mut edits = parts.iter().flat_map(|part| part.op.edits());
            let is_chosen = |(_, id): &(&Edit, EditId)| standing.contains(&id.op);
            let Some((edit, id)) = edits.find_map(|edit| Some((edit, copied_by(edit)?)).filter(is_chosen))
            else {
                continue;
            };
            // An undo that restores a file names the edits of its lines in the same way.
            let original = self.operation(id.op)?;
            if original.op.edits().get(id.index as usize).map(discriminant) == Some(discriminant(edit)) {
                standing.extend(parts.iter().map(|part| part.id));
                found.extend(parts.into_iter().map(|part| (part.clone(), whole)));
            }
        }
        Ok(found)
    }

    /// Each file with what has become of some operations in it, and with its lines if those are known to be needed.
    /// A part that no change lists may name a file that does not exist.
    pub(crate) fn traces(&self, reads: Vec<(FileId, Vec<OpId>, bool)>) -> Planning<Vec<FileView>> {
        let read = |(file, ops, is_whole): (FileId, Vec<OpId>, bool)| {
            let look = |is_whole| Look::Trace { ops: ops.clone(), is_related: is_whole, is_whole };
            match self.file(file, look(is_whole))? {
                Some(view) if needs_lines(view) && view.lines.origins.is_empty() && view.total_lines > 0 => {
                    Ok((true, self.file(file, look(true))?))
                }
                view => Ok((false, view)),
            }
        };
        let mut views = all(reads.into_iter().map(read))?;
        views.sort_by_key(|(is_read_again, _)| *is_read_again);
        let views = Vec::from_iter(views.into_iter().filter_map(|it| it.1));
        let drops = views.iter().flat_map(|view| drops_of_removals(view)).map(|edit| edit.op);
        let drops = owned(self.by_id(drops.collect())?);
        let mut views = Vec::from_iter(views.into_iter().cloned());
        views.iter_mut().for_each(|view| forget_dropped(view, &drops));
        Ok(views)
    }

    /// Some operations, and for each part among them a claim that lists it.
    pub(crate) fn with_claims(&self, ops: BTreeSet<OpId>) -> Planning<BTreeMap<OpId, &Signed>> {
        let mut operations = self.by_id(ops)?;
        let is_part = |it: &&&Signed| matches!(it.op.body, Body::Part(_));
        let mut parts = BTreeSet::from_iter(operations.values().filter(is_part).map(|it| it.id));
        while let Some(part) = parts.pop_first() {
            let head = self.related(Related::Head(part))?[0];
            parts_of(head).iter().for_each(|listed| _ = parts.remove(listed));
            operations.insert(head.id, head);
        }
        Ok(operations)
    }

    /// The same files with all that their ledgers need, and each with the undos that have applied in it.
    pub(crate) fn with_histories(
        &self,
        views: &[FileView],
        undone: &Undone,
        undos: &Undos,
    ) -> Planning<Vec<(FileView, Vec<Earlier>)>> {
        let mut files = BTreeMap::from_iter(views.iter().map(|view| {
            let asked = view.fates.iter().map(|(edit, _)| edit.op);
            (view.file, (view.clone(), BTreeSet::from_iter(asked), BTreeSet::new()))
        }));
        let mut growing = Vec::from_iter(files.keys().copied());
        for _ in 0..ROUNDS {
            let mut reads = Vec::new();
            for file in growing {
                let (view, asked, found) = files.get_mut(&file).expect("it is one of them");
                undos.bearing_on(view, asked, found);
                let bearing = found.iter().map(|&index| &undos.all[index]);
                let targets =
                    BTreeSet::from_iter(bearing.clone().flat_map(|undo| &undo.targets[&file]).copied());
                let (count, own) = (asked.len(), bearing.flat_map(|undo| &undo.ops));
                asked.extend(witnesses(view, |op| undone.contains_key(&op) || targets.contains(&op)));
                asked.extend(own.chain(&targets));
                // The creation is undone with its adopter, and its lines may be credited to others.
                asked.extend(crate::adopter(view).filter(|op| undone.contains_key(op)).map(|_| file.0.op));
                // An earlier undo of the same edits has taken over the gaps that showed who else had worked there.
                let again = found.iter().map(|&index| &undos.all[index]);
                let again = again.filter(|undo| undo.targets[&file].iter().any(|op| undone.contains_key(op)));
                asked.extend(again.flat_map(|undo| &undo.parents));
                reads.extend(
                    (asked.len() > count).then(|| (file, asked.iter().copied().collect(), needs_lines(view))),
                );
            }
            growing = reads.iter().map(|(file, ..)| *file).collect();
            for view in self.traces(reads)? {
                files.entry(view.file).and_modify(|(known, ..)| *known = view);
            }
        }
        let bearing =
            files.iter().flat_map(|(&file, (.., found))| found.iter().map(move |&at| (file, &undos.all[at])));
        let applied_elsewhere = self.applied_elsewhere(bearing.collect())?;
        let mut fuller = Vec::new();
        for (first, (mut view, _, found)) in
            views.iter().filter_map(|first| Some((first, files.remove(&first.file)?)))
        {
            keep_unseen(first, &mut view);
            let applied = carried_out(&view);
            let earlier = found.iter().map(|&index| &undos.all[index]).filter_map(|undo| {
                let ops = match undo.edited.contains(&view.file) {
                    true => &undo.ops & &applied,
                    false if applied_elsewhere.contains(&undo.ops) || undo.edited.is_empty() => {
                        undo.ops.clone()
                    }
                    false => BTreeSet::new(),
                };
                (!ops.is_empty()).then(|| Earlier {
                    ops,
                    stamp: undo.stamp,
                    targets: undo.targets[&view.file].clone(),
                    own_targets: undo
                        .lined
                        .get(&view.file)
                        .filter(|_| undo.unlined.contains(&view.file))
                        .cloned(),
                    took_lines: undo.lined.contains_key(&view.file),
                    finisher: None,
                    is_of_work: false,
                })
            });
            let mut earlier = Vec::from_iter(earlier);
            let known = BTreeSet::from_iter(view.fates.iter().map(|it| it.0.op));
            for undo in earlier.iter_mut().filter(|it| it.took_lines && it.targets.is_disjoint(&known)) {
                undo.is_of_work = self.are_work(&undo.targets)?;
            }
            fuller.push((view, earlier));
        }
        let reversals =
            Vec::from_iter(fuller.iter().map(|(view, earlier): &(_, Vec<_>)| reversals(view, earlier)));
        let signed = self.by_id(reversals.iter().flat_map(|it| it.keys().copied()).collect())?;
        for ((_, earlier), reversals) in fuller.iter_mut().zip(reversals) {
            for (op, undo) in reversals {
                let own = earlier[undo].ops.iter().flat_map(|&op| undos.with(op)).flat_map(|it| &it.ops);
                let redo = earlier[undo].undone_by(signed[&op], own.copied());
                earlier.extend(redo);
            }
        }
        Ok(fuller)
    }

    /// Whether an undo's targets are work of a branch. Its signer may have listed any id.
    fn are_work(&self, targets: &BTreeSet<OpId>) -> Planning<bool> {
        let Some(&first) = targets.first() else { return Ok(false) };
        Ok(self.related(Related::Existing(first))?.iter().any(|it| it.op.work().is_some()))
    }

    /// Of the undos that had no need to change one of these files, those that have applied in another.
    fn applied_elsewhere<'a>(
        &self,
        undos: Vec<(FileId, &'a SavedUndo)>,
    ) -> Planning<BTreeSet<&'a BTreeSet<OpId>>> {
        let silent =
            undos.into_iter().filter(|(file, undo)| !undo.edited.contains(file)).map(|(_, undo)| undo);
        let silent =
            BTreeMap::from_iter(silent.filter_map(|undo| Some((&undo.ops, (*undo.edited.first()?, undo)))));
        let has_applied = |(ops, (file, _)): (&'a BTreeSet<OpId>, (FileId, &SavedUndo))| {
            let listed = || Vec::from_iter(ops.iter().copied());
            Ok(match self.file(file, Look::Fates(listed()))? {
                // Only the trace shows whether an equal edit has done its work there.
                Some(view) if applied(view).is_empty() => {
                    let traced =
                        self.file(file, Look::Trace { ops: listed(), is_related: true, is_whole: false })?;
                    traced.filter(|it| !carried_out(it).is_disjoint(ops)).map(|_| ops)
                }
                view => view.map(|_| ops),
            })
        };
        Ok(all(silent.into_iter().map(has_applied))?.into_iter().flatten().collect())
    }
}

/// Of the operations whose fates were read, those that have an applied edit in the file.
fn applied(view: &FileView) -> BTreeSet<OpId> {
    // One that a delete has not seen is reported as waiting in that conflict.
    let traced = view.trace.iter().flat_map(|trace| &trace.edits).filter(|edit| edit.taken_by.is_none());
    let fates = view.fates.iter().filter(|(_, fate)| *fate == Fate::Applied).map(|(edit, _)| edit.op);
    fates.chain(traced.map(|edit| view.source(edit.source).edit.op)).collect()
}

/// Those, and the operations that repeated an edit in the tree, which has carried them out.
fn carried_out(view: &FileView) -> BTreeSet<OpId> {
    let twins = view.trace.iter().flat_map(|trace| &trace.edits).flat_map(|edit| &edit.twins);
    let twins = twins.map(|it| it.source).chain(view.quiet_copies.iter().map(|(_, copy)| *copy));
    // A drop that repeats another is only quiet. So is one that has given way to a decision with hunks, and
    // the mark with which a held claim keeps a file's name, which has given way to nothing.
    let edits = || view.trace.iter().flat_map(|trace| &trace.edits);
    let has_hunks = |id| edits().any(|it| view.source(it.source).edit == id && !it.hunks.is_empty());
    let drops = view
        .fates
        .iter()
        .filter(|(id, fate)| matches!(*fate, Fate::Quiet(by) if by != *id && !has_hunks(by)));
    // A held undo's drop may be quiet while the rest of it waits, or has been dropped.
    let held = view.fates.iter().filter(|it| matches!(it.1, Fate::Open(_) | Fate::Settled(_)));
    let held = BTreeSet::from_iter(held.map(|(edit, _)| edit.op));
    let drops = drops.filter(|(edit, _)| !held.contains(&edit.op));
    &applied(view) | &twins.map(|it| view.source(it).edit.op).chain(drops.map(|(edit, _)| edit.op)).collect()
}

/// What a delete has not seen is told without the traced edits. Only the undo's own targets may be left out of that.
fn keep_unseen(first: &FileView, fuller: &mut FileView) {
    for named in first.trace.iter().flat_map(|it| &it.names).filter(|named| named.deletes) {
        let source = source_in(fuller, first, named.source);
        let unseen = Vec::from_iter(named.unseen.iter().map(|&it| source_in(fuller, first, it)));
        let names = fuller.trace.iter_mut().flat_map(|it| &mut it.names);
        names.filter(|it| it.source == source).for_each(|it| it.unseen.clone_from(&unseen));
    }
}
