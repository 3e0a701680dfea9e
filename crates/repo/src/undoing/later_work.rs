//! What an undo reads besides its targets: the undos that have landed since, and other work on the same lines.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use futures::TryStreamExt;
use ogv_core::api::{By, LogFilter, OpKind, Summary, Target};
use ogv_core::{
    Code, Edit, EditId, Fate, FileId, FileView, OpId, Result, Signed, Trace, Wanted, WantedConflicts,
};
use ogv_edit::{
    Earlier, TARGETS_LABEL, TargetPage, UNDO_KIND, UNDO_LABEL, Undone, drops_of_removals, forget_dropped,
    needs_lines, reversals, source_in, witnesses,
};

use crate::Snapshot;
use crate::landing::operations::{id_of, parts_of};

/// An undo that came after an operation may have a stamp this much lower, in milliseconds.
const SKEW: u64 = 3_600_000;
/// A trace is read again for the undos and the witnesses, for what those settled, for the undos of that, and
/// once to spare.
const ROUNDS: usize = 4;

/// A wide undo has parents in all of its files, and each file would be asked about them all.
const PARENTS: usize = 32;

/// An undo that has been saved. It may be held.
#[derive(Default)]
struct Saved {
    ops: BTreeSet<OpId>,
    /// The first page of its list of targets.
    page: OpId,
    stamp: u64,
    /// Whether some of `ops` may only hold others' changes again.
    is_marked: bool,
    /// Some of the operations that it built on.
    parents: Vec<OpId>,
    targets: BTreeMap<FileId, BTreeSet<OpId>>,
    /// The files in which it has an edit that is meant to apply.
    edited: BTreeSet<FileId>,
    /// The files in which it took back lines, each with the targets that were its own.
    lined: BTreeMap<FileId, BTreeSet<OpId>>,
    /// The files in which it lists targets otherwise.
    unlined: BTreeSet<FileId>,
}

#[derive(Default)]
pub(crate) struct Undos {
    all: Vec<Saved>,
    /// Which of them took something back in each file.
    by_file: BTreeMap<FileId, Vec<usize>>,
    /// Those that each operation is a part of, or has been taken back by.
    by_op: BTreeMap<OpId, Vec<usize>>,
}

impl Undos {
    /// Each file in which one of `ops` took something back, with that operation.
    pub fn files_of(&self, ops: &Undone) -> Vec<(FileId, OpId)> {
        let chosen = self
            .all
            .iter()
            .filter_map(|undo| Some((undo, *undo.ops.iter().find(|op| ops.contains_key(op))?)));
        chosen.flat_map(|(undo, op)| undo.targets.keys().map(move |&file| (file, op))).collect()
    }

    /// Parts a copy that is taken back with its original from the undo that made it, which stands all the same.
    pub fn part_from(&mut self, copy: OpId) {
        for &index in self.by_op.get(&copy).into_iter().flatten() {
            let Saved { ops, page, .. } = &mut self.all[index];
            if ops.remove(&copy) && ops.is_empty() {
                ops.insert(*page);
            }
        }
    }

    pub fn has(&self, op: OpId) -> bool {
        self.with(op).next().is_some()
    }

    /// Whether `by` is a part of an undo of the one that `op` is a part of. One that takes back only a copy, with its
    /// original, lists that in none of the earlier undo's files.
    pub fn takes_back(&self, by: OpId, op: OpId) -> bool {
        let lists = |later: &Saved, undo: &Saved| {
            undo.targets
                .keys()
                .filter_map(|file| later.targets.get(file))
                .any(|it| !it.is_disjoint(&undo.ops))
        };
        self.with(by).any(|later| self.with(op).any(|undo| lists(later, undo)))
    }

    /// All the operations of the one that `op` is a part of.
    pub fn ops_with(&self, op: OpId) -> impl Iterator<Item = OpId> {
        self.with(op).flat_map(|undo| undo.ops.iter().copied())
    }

    /// The one that an operation is a part of.
    fn with(&self, op: OpId) -> impl Iterator<Item = &Saved> {
        let named = self.by_op.get(&op).into_iter().flatten().map(|&index| &self.all[index]);
        named.filter(move |undo| undo.ops.contains(&op))
    }

    /// Whether one that is stamped `after` a time has taken back any of `ops` in a file, and still stands. The view has the
    /// fates of all.
    pub fn has_undone(&self, view: &FileView, ops: &BTreeSet<OpId>, after: u64) -> bool {
        self.of(view.file).any(|undo| {
            undo.stamp > after
                && !undo.targets[&view.file].is_disjoint(ops)
                && view.fates.iter().any(|(edit, fate)| undo.ops.contains(&edit.op) && *fate == Fate::Applied)
                && !self.has_undone(view, &undo.ops, 0)
        })
    }

    /// The operations of those that took something back in a file.
    pub fn ops_in(&self, file: FileId) -> impl Iterator<Item = OpId> {
        self.of(file).flat_map(|undo| undo.ops.iter().copied())
    }

    /// Adds to `found` the undos in a file that a view of it names, or whose targets it does, and so on from those.
    /// The others have left no mark, and a file may have had thousands.
    fn bearing_on(&self, view: &FileView, asked: &BTreeSet<OpId>, found: &mut BTreeSet<usize>) {
        let mut known =
            BTreeSet::from_iter(view.sources.iter().map(|it| it.edit.op).chain(asked.iter().copied()));
        known.extend(
            view.fates.iter().filter_map(|it| if let Fate::Settled(by) = it.1 { Some(by.op) } else { None }),
        );
        // The deleted copy of an empty file has no line that names its original, which is what an undo lists there.
        if view.entry.is_none() && !view.gaps.is_empty() && view.total_lines == 0 && self.has(view.file.0.op)
        {
            known.extend(self.ops_in(view.file));
        }
        let mut todo = Vec::from_iter(known.iter().copied());
        while let Some(op) = todo.pop() {
            for &index in self.by_op.get(&op).into_iter().flatten() {
                let Saved { ops, targets, .. } = &self.all[index];
                if let Some(targets) = targets.get(&view.file).filter(|_| found.insert(index)) {
                    todo.extend(ops.iter().chain(targets).filter(|op| known.insert(**op)));
                }
            }
        }
    }

    fn of(&self, file: FileId) -> impl Iterator<Item = &Saved> {
        self.by_file.get(&file).into_iter().flatten().map(|&index| &self.all[index])
    }
}

impl Snapshot {
    /// The undos that may have come after an operation with this stamp. Those of version 0.2 list no targets.
    pub(crate) async fn undos_since(&self, stamp: u64) -> Result<Undos> {
        // One that is far in the future says nothing.
        let stamp = if stamp.saturating_sub(SKEW) > self.cluster().now() { 0 } else { stamp };
        let labels = BTreeMap::from([(UNDO_KIND.0.into(), UNDO_KIND.1.into())]);
        let filter =
            LogFilter { labels, stamps: Some(stamp.saturating_sub(SKEW)..u64::MAX), ..LogFilter::default() };
        let (mut found, mut parents) = (BTreeMap::<_, Saved>::new(), BTreeSet::new());
        let mut log = self.indexed(filter);
        let mut carried = BTreeSet::new();
        while let Some(Summary { id, author, stamp, labels, parents: own, kind, files, .. }) =
            log.try_next().await?
        {
            let Some(page) = labels.get(TARGETS_LABEL).and_then(|page| page.parse::<OpId>().ok()) else {
                continue;
            };
            let is_carrier = kind == OpKind::Edits && files.is_empty();
            carried.extend(is_carrier.then_some((author, page, stamp)));
            let undo = found.entry((author, page)).or_default();
            undo.ops.extend((!is_carrier).then_some(id));
            undo.is_marked |= labels.contains_key(UNDO_LABEL);
            undo.stamp = stamp;
            undo.parents.extend(own.iter().take(PARENTS - undo.parents.len()));
            parents.extend(own.into_iter().map(|parent| (author, page, parent)));
        }
        // An undo with no room for the labels has them on an operation of their own.
        for (author, page, stamp) in carried {
            let by = Some(By { grants: vec![author], vouched: None });
            let filter =
                LogFilter { by, stamps: Some(stamp..stamp.saturating_add(1)), ..LogFilter::default() };
            let (mut log, undo) = (self.indexed(filter), found.entry((author, page)).or_default());
            while let Some(Summary { id, parents, labels, .. }) = log.try_next().await? {
                if parents.contains(&page) && !labels.contains_key(TARGETS_LABEL) {
                    undo.ops.extend(self.change_of(id).await?.operations.iter().map(|it| it.id));
                }
            }
        }
        // Anyone can set a label, but a parent is sure to exist.
        let is_parent =
            |&((author, first), page): &((OpId, OpId), OpId)| parents.contains(&(author, first, page));
        let mut next = Vec::from_iter(found.keys().map(|&key| (key, key.1)).filter(is_parent));
        while !next.is_empty() {
            let pages = self.by_id(next.iter().map(|(_, page)| *page).collect()).await?;
            for (key, page) in std::mem::take(&mut next) {
                let Some((page, undo)) = TargetPage::of(&pages[&page]).zip(found.get_mut(&key)) else {
                    continue;
                };
                for target in page.targets {
                    undo.targets.entry(target.file).or_default().insert(target.op);
                    undo.edited.extend(target.is_edited.then_some(target.file));
                    if target.took_lines {
                        undo.lined.entry(target.file).or_default().insert(target.op);
                    } else {
                        undo.unlined.insert(target.file);
                    }
                }
                next.extend(page.next.map(|page| (key, page)).filter(is_parent));
            }
        }
        found.retain(|_, undo| !undo.ops.is_empty());
        found.iter_mut().for_each(|((_, page), undo)| undo.page = *page);
        let mut undos = Undos { all: found.into_values().collect(), ..Undos::default() };
        for (index, undo) in undos.all.iter().enumerate() {
            undo.targets.keys().for_each(|&file| undos.by_file.entry(file).or_default().push(index));
            let ops = BTreeSet::from_iter(undo.targets.values().flatten().chain(&undo.ops));
            ops.into_iter().for_each(|&op| undos.by_op.entry(op).or_default().push(index));
        }
        Ok(undos)
    }

    /// The copies that undos have made of the chosen changes, in order to hold them again, and the copies of those.
    /// Each operation comes with its claim.
    pub(crate) async fn copies_of(
        &self,
        undos: &Undos,
        chosen: &Undone,
        files: &[FileId],
    ) -> Result<Vec<(Signed, OpId)>> {
        let marked = files.iter().flat_map(|&file| undos.of(file)).filter(|undo| undo.is_marked);
        let marked = BTreeSet::from_iter(marked.map(|undo| &undo.ops));
        let signed = self.by_id(marked.into_iter().flatten().copied().collect()).await?;
        let mut claims = Vec::from_iter(signed.values().filter_map(|head| {
            let parts =
                Vec::from_iter(parts_of(head).iter().filter_map(|part| signed.get(part)).chain([head]));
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
            let original = self.operation(id.op).await?;
            if original.op.edits().get(id.index as usize).map(discriminant) == Some(discriminant(edit)) {
                standing.extend(parts.iter().map(|part| part.id));
                found.extend(parts.into_iter().map(|part| (part.clone(), whole)));
            }
        }
        Ok(found)
    }

    /// Each file with what has become of some operations in it, and with its lines if those are known to be needed.
    /// A part that no change lists may name a file that does not exist.
    pub(crate) async fn traces(&self, reads: Vec<(FileId, Vec<OpId>, bool)>) -> Result<Vec<FileView>> {
        let read = |(file, ops, is_whole): &(FileId, Vec<OpId>, bool)| {
            // What others have done to the same lines may have left no mark at their places.
            let traced = ops.iter().copied().chain(is_whole.then_some(Trace::RELATED)).collect();
            let (lines, conflicts) = ((!is_whole).then_some(0..0), WantedConflicts::Undoing(traced));
            (Target::File(*file), Wanted { lines, conflicts, fates: ops.clone() })
        };
        let (mut views, mut again) = (Vec::new(), Vec::new());
        for (view, (file, ops, _)) in
            self.read_each(reads.iter().map(read).collect()).await?.into_iter().zip(reads)
        {
            match view {
                Err(error) if error.code == Code::NotFound => {}
                Ok(view) if needs_lines(&view) && view.lines.origins.is_empty() && view.total_lines > 0 => {
                    again.push(read(&(file, ops, true)))
                }
                view => views.push(view?),
            }
        }
        views.extend(self.read_all(again).await?);
        let drops =
            self.by_id(views.iter().flat_map(drops_of_removals).map(|edit| edit.op).collect()).await?;
        views.iter_mut().for_each(|view| forget_dropped(view, &drops));
        Ok(views)
    }

    /// The same files with all that their ledgers need, and each with the undos that have applied in it.
    pub(crate) async fn with_histories(
        &self,
        views: &[FileView],
        undone: &Undone,
        undos: &Undos,
    ) -> Result<Vec<(FileView, Vec<Earlier>)>> {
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
                asked.extend(ogv_edit::adopter(view).filter(|op| undone.contains_key(op)).map(|_| file.0.op));
                // An earlier undo of the same edits has taken over the gaps that showed who else had worked there.
                let again = found.iter().map(|&index| &undos.all[index]);
                let again = again.filter(|undo| undo.targets[&file].iter().any(|op| undone.contains_key(op)));
                asked.extend(again.flat_map(|undo| &undo.parents));
                reads.extend(
                    (asked.len() > count).then(|| (file, asked.iter().copied().collect(), needs_lines(view))),
                );
            }
            growing = reads.iter().map(|(file, ..)| *file).collect();
            for view in self.traces(reads).await? {
                files.entry(view.file).and_modify(|(known, ..)| *known = view);
            }
        }
        let bearing =
            files.iter().flat_map(|(&file, (.., found))| found.iter().map(move |&at| (file, &undos.all[at])));
        let applied_elsewhere = self.applied_elsewhere(bearing.collect()).await?;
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
                undo.is_of_work = Box::pin(self.are_work(&undo.targets)).await?;
            }
            fuller.push((view, earlier));
        }
        let reversals =
            Vec::from_iter(fuller.iter().map(|(view, earlier): &(_, Vec<_>)| reversals(view, earlier)));
        let signed = self.by_id(reversals.iter().flat_map(|it| it.keys().copied()).collect()).await?;
        for ((_, earlier), reversals) in fuller.iter_mut().zip(reversals) {
            for (op, undo) in reversals {
                let own = earlier[undo].ops.iter().flat_map(|&op| undos.with(op)).flat_map(|it| &it.ops);
                let redo = earlier[undo].undone_by(&signed[&op], own.copied());
                earlier.extend(redo);
            }
        }
        Ok(fuller)
    }

    /// Whether an undo's targets are work of a branch. Its signer may have listed any id.
    async fn are_work(&self, targets: &BTreeSet<OpId>) -> Result<bool> {
        match self.by_id(targets.iter().take(1).copied().collect()).await {
            Err(error) if error.code == Code::NotFound => Ok(false),
            found => Ok(found?.values().any(|it| it.op.work().is_some())),
        }
    }

    /// Of the undos that had no need to change one of these files, those that have applied in another.
    async fn applied_elsewhere<'a>(
        &self,
        undos: Vec<(FileId, &'a Saved)>,
    ) -> Result<BTreeSet<&'a BTreeSet<OpId>>> {
        let silent =
            undos.into_iter().filter(|(file, undo)| !undo.edited.contains(file)).map(|(_, undo)| undo);
        let silent =
            BTreeMap::from_iter(silent.filter_map(|undo| Some((&undo.ops, (*undo.edited.first()?, undo)))));
        let read = |(file, undo): &(FileId, &Saved)| {
            let fates = undo.ops.iter().copied().collect();
            (Target::File(*file), Wanted { lines: Some(0..0), fates, ..Wanted::default() })
        };
        let (mut found, mut doubtful) = (BTreeSet::new(), Vec::new());
        for (view, (ops, (file, _))) in
            self.read_each(silent.values().map(read).collect()).await?.into_iter().zip(silent)
        {
            match view {
                Err(error) if error.code == Code::NotFound => {}
                Ok(view) if applied(&view).is_empty() => doubtful.push((ops, file)),
                view => found.extend(view.map(|_| [ops])?),
            }
        }
        // Only the trace shows whether an equal edit has done its work there.
        let traced = |(ops, file): &(&BTreeSet<OpId>, FileId)| {
            let (fates, conflicts) = (
                ops.iter().copied().collect(),
                WantedConflicts::Undoing(ops.iter().copied().chain([Trace::RELATED]).collect()),
            );
            (Target::File(*file), Wanted { lines: Some(0..0), fates, conflicts })
        };
        for (view, (ops, _)) in
            self.read_all(doubtful.iter().map(traced).collect()).await?.iter().zip(doubtful)
        {
            found.extend((!carried_out(view).is_disjoint(ops)).then_some(ops));
        }
        Ok(found)
    }
}

/// The edit that one of a change held again stands for. It is named last, after any deepest edit of the file.
pub(crate) fn copied_by(copy: &Edit) -> Option<EditId> {
    let after = &copy.terms().after;
    after.last().copied().filter(|_| after.len() > 1 || matches!(copy, Edit::Create { .. }))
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
