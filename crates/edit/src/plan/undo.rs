//! Which files an undo on main touches, and what it takes back in each. [`undo_stages`](super::undo_stages) has the order of its steps.
//!
//! It goes through the files in batches. A file's history can show that more belongs to the undo, such as a decision that
//! took a chosen edit elsewhere. If that bears on a file which is planned already, all are planned again.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::filing::{Tag, conflict_id};
use ogv_core::{Edit, EditId, Fate, FileId, FileView, OpId, RepoPath, Result, Signed};

use crate::plan::operations::{deleter, deletes, files_of, id_of};
use crate::plan::undo_stages::Stage;
use crate::plan::undone_paths::PathDecisions;
use crate::plan::undos::Undos;
use crate::{Draft, Earlier, Loss, Undone, Unsettled, adopter, first_writers, outlived, trace_joined};

/// The chosen operations, and what they touch.
#[derive(Default)]
pub struct Chosen {
    /// Each with the change that it is a part of.
    pub ops: Undone,
    /// Those that edit each file.
    pub files: BTreeMap<FileId, Vec<OpId>>,
    /// The files that they are known only to move, whose lines need not be read.
    only_moved: BTreeMap<FileId, bool>,
    /// The files that the decisions among them give each path.
    named: BTreeMap<RepoPath, BTreeSet<FileId>>,
    /// Those that delete a file.
    deleters: BTreeSet<OpId>,
    /// The new files that the undos among them hold again, each with the edit that first wrote it.
    held_again: BTreeMap<FileId, EditId>,
    /// The first part of each branch whose merge was left out of them, with its name.
    pub submitted: BTreeMap<OpId, String>,
    /// The earliest of their stamps.
    pub since: Option<u64>,
}

impl Chosen {
    pub fn add(&mut self, signed: &Signed, whole: OpId) {
        if self.ops.insert(signed.id, whole).is_some() {
            return;
        }
        self.add_stamp(signed.op.stamp);
        let is_decision =
            signed.op.edits().iter().any(|edit| !edit.settles().is_empty() || edit.adopts().is_some());
        for (file, edit) in files_of(signed).zip(signed.op.edits()) {
            self.add_file(
                file,
                signed.id,
                matches!(edit, Edit::Name { .. }) && edit.entry().is_some() && edit.adopts().is_none(),
            );
            self.deleters.extend(deletes(edit).then_some(signed.id));
            self.held_again.extend(edit.held_again().map(|first| (file, first.lines.edit)));
            if let Some(entry) = edit.entry().filter(|_| is_decision) {
                self.named.entry(entry.path.clone()).or_default().insert(file);
            }
        }
    }

    /// Whether they only held a file again, and another's decision has kept it since. It then stays with its change.
    fn only_held(&self, view: &FileView) -> bool {
        let stays = |op: &OpId| !self.ops.contains_key(op);
        self.held_again.get(&view.file).is_some_and(|it| stays(&it.op))
            && adopter(view).as_ref().is_some_and(stays)
    }

    fn has(&self, file: FileId, op: OpId) -> bool {
        self.files.get(&file).is_some_and(|ops| ops.contains(&op))
    }

    pub fn add_stamp(&mut self, stamp: u64) {
        self.since = Some(self.since.map_or(stamp, |since| since.min(stamp)));
    }

    pub fn add_file(&mut self, file: FileId, op: OpId, is_moved: bool) {
        let ops = self.files.entry(file).or_default();
        ops.extend((ops.last() != Some(&op)).then_some(op));
        *self.only_moved.entry(file).or_insert(true) &= is_moved;
    }
}

/// A file in which a decision has made some operations' edits of another again, that decision, and those operations.
pub(super) type Taken = (FileId, OpId, Vec<OpId>);

/// What planning has found out about one file.
struct Planned {
    path: RepoPath,
    /// The lines that it takes out, and the held edits that it drops.
    removed: Vec<Loss>,
    dropped: Vec<Loss>,
    /// The operations whose new files it may have been made of.
    made_of: BTreeSet<OpId>,
}

#[derive(Default)]
pub struct UndoPlanner {
    pub(super) chosen: Chosen,
    pub(super) undos: Undos,
    pub draft: Draft,
    pub(super) stage: Stage,
    /// With none, all files.
    pub(super) paths: Vec<RepoPath>,
    /// Those of them that no file has been within so far.
    pub unmet: Vec<RepoPath>,
    /// The earliest stamp of the operations that it was given.
    pub(super) since: u64,
    /// The files that are still to be planned, and those that have been since the last fresh start.
    todo: Vec<FileId>,
    done: BTreeSet<FileId>,
    /// One of those was planned without something that bears on it.
    is_outdated: bool,
    files: BTreeMap<FileId, Planned>,
    /// The copies that are taken back with their originals.
    parted: BTreeSet<OpId>,
    /// The decisions that have been followed.
    decisions: BTreeSet<OpId>,
    /// For each file that a decision deleted as it took a chosen one: the chosen operations and that decision, and the
    /// paths that it gave.
    displaced: BTreeMap<FileId, (Undone, Vec<RepoPath>)>,
    /// For each copy of a chosen new file that an undo has made: the chosen operations and that undo's. Likewise for a
    /// file in which a decision has made chosen edits again.
    copies: BTreeMap<FileId, Undone>,
    /// For each file in which a decision has made chosen edits again among others: the traces of where those waited.
    joined: BTreeMap<FileId, BTreeMap<(FileId, OpId), FileView>>,
    /// The edit that had named each file before the chosen operations, with its stamp.
    namings: BTreeMap<FileId, (u64, EditId)>,
    /// The same, or a later edit if the file gets that one's path back.
    pub returns: BTreeMap<FileId, (u64, EditId)>,
    pub(super) over_paths: PathDecisions,
    /// The files that have a path, so that their lines can be taken back there.
    pub(super) in_place: BTreeSet<FileId>,
    /// The files in which something is left, and those that have never been in the tree.
    partial: BTreeSet<FileId>,
    waiting: BTreeSet<FileId>,
    /// Where an undo is undone, the edits whose decisions stand undone after that.
    pub(super) unsettled: BTreeMap<FileId, Vec<Unsettled>>,
    /// A deleted file is not worth an undo of its own, but must not keep half of a change.
    edits_deleted: bool,
    leaves_deleted: bool,
}

impl UndoPlanner {
    /// `undos` are those that may have come after the chosen operations.
    pub fn new(mut chosen: Chosen, undos: Undos, paths: &[RepoPath]) -> Self {
        // An undo may have voided edits in a file that it had no need to change.
        for (file, op) in undos.files_of(&chosen.ops) {
            if !chosen.has(file, op) {
                chosen.add_file(file, op, false);
            }
        }
        let (since, paths) = (chosen.since.unwrap_or_default(), paths.to_vec());
        Self { chosen, undos, since, unmet: paths.clone(), paths, ..Self::default() }
    }

    /// Begins, given the copies that undos have made of the chosen changes, each with its claim.
    pub(super) fn start(&mut self, copies: Vec<(Signed, OpId)>) {
        for (copy, whole) in copies {
            self.chosen.add(&copy, whole);
            self.undos.part_from(copy.id);
            self.parted.insert(copy.id);
        }
        self.todo = self.chosen.files.keys().copied().collect();
    }

    /// The next files, each with the operations to trace there and whether its lines are needed.
    pub(super) fn next_batch(&mut self, size: usize) -> Option<Vec<(FileId, Vec<OpId>, bool)>> {
        let Chosen { files, only_moved, .. } = &self.chosen;
        let batch = self.todo.split_off(self.todo.len().saturating_sub(size)).into_iter();
        let reads = batch.map(|file| (file, files[&file].clone(), only_moved.get(&file) != Some(&true)));
        Some(Vec::from_iter(reads)).filter(|it| !it.is_empty())
    }

    /// Leaves out what the chosen operations [only held](Chosen::only_held).
    pub(super) fn sift(&mut self, views: &mut Vec<FileView>) {
        let chosen = &self.chosen;
        views.retain(|view| !chosen.only_held(view) || chosen.files[&view.file] != [view.file.0.op]);
        for view in views.iter().filter(|view| chosen.only_held(view)) {
            self.copies.entry(view.file).or_insert_with(|| chosen.ops.clone()).remove(&view.file.0.op);
        }
    }

    /// Adds to a file's trace those of the files that were joined to it.
    pub(super) fn complete(&self, view: &mut FileView) {
        let others = self.joined.get(&view.file).into_iter().flat_map(BTreeMap::values);
        others.for_each(|other| trace_joined(view, other));
    }

    /// Plans one file. Gives the operations that have to go too: with the last undo of a decision goes what an earlier
    /// one has had to leave in place for it.
    pub(super) fn plan_file(
        &mut self,
        view: &FileView,
        earlier: &[Earlier],
        operations: &BTreeMap<OpId, Signed>,
    ) -> Result<Vec<OpId>> {
        let Self { chosen, undos, draft, parted, .. } = self;
        let (file, path) = (view.file, view.last_entry.path.clone());
        let made_room =
            self.displaced.get(&file).filter(|(_, paths)| paths.iter().any(|it| it.clashes_with(&path)));
        let undone = made_room.map(|(undone, _)| undone).or(self.copies.get(&file)).unwrap_or(&chosen.ops);
        // A deleted copy lists its original, or whoever restores it would not know that that is undone.
        let (own, is_deleted) = (&chosen.files[&file], view.entry.is_none() && !view.gaps.is_empty());
        let is_copy = own.iter().all(|op| is_deleted && parted.contains(op));
        let original = chosen.held_again.get(&file).filter(|_| is_deleted).map(|it| it.op);
        let targets = own.iter().copied().chain(first_writers(view).chain(original).filter(|_| is_copy));
        // To list a copy would void the undo that made it, and only in the files that the two share.
        let targets = targets.filter(|op| undone.contains_key(op) && !parted.contains(op));
        draft.undoing.targets.insert(file, (targets.collect(), false));
        let (left, mut leftovers) = (draft.account.left.len(), Vec::new());
        draft.undoing.edits_deleted = self.edits_deleted;
        draft.undo_after(view, undone, earlier, operations)?;
        if earlier.iter().flat_map(|it| &it.ops).any(|op| undone.contains_key(op)) {
            self.unsettled.insert(file, Unsettled::of(view, earlier, undone));
            let is_of = |copy, undo| undos.ops_with(undo).any(|it| it == copy);
            let outlived = outlived(view, earlier, &chosen.ops, is_of);
            leftovers.extend(outlived.into_iter().flat_map(|op| undos.ops_with(op)));
        }
        if draft.account.left.len() > left {
            self.partial.insert(file);
            self.leaves_deleted |= view.entry.is_none();
        }
        let credited = view.carried.iter().map(|it| view.source(it.writer).edit.op);
        let made_of = credited.chain(adopter(view).map(|_| file.0.op)).collect();
        draft.account.removed.retain(|_| !view.last_entry.is_note());
        let [removed, dropped] = [&mut draft.account.removed, &mut draft.account.dropped].map(std::mem::take);
        self.files.insert(file, Planned { path, removed, dropped, made_of });
        self.done.insert(file);
        self.note_names(view);
        Ok(leftovers)
    }

    fn note_names(&mut self, view: &FileView) {
        let (file, names) = (view.file, || view.trace.iter().flat_map(|trace| &trace.names));
        let of = |named: &ogv_core::Named| {
            (file, (view.source(named.source).stamp, view.source(named.source).edit))
        };
        let giver = names().find(|it| Some(&it.entry.path) == self.draft.path_given(file));
        self.namings.extend(names().next().map(of));
        self.returns.extend(giver.or(names().next()).map(of));
        self.over_paths.note(view, &self.chosen.ops, &self.chosen.deleters);
        self.in_place.extend(view.entry.is_some().then_some(file));
        self.waiting.extend(view.gaps.is_empty().then_some(file));
    }

    /// Has it come to a file, unless that is among the chosen ones already.
    fn visit(&mut self, file: FileId) {
        self.todo.extend((!self.chosen.files.contains_key(&file)).then_some(file));
    }

    /// Whether a decision has made chosen edits of the file `from` again among others, whose trace it then needs.
    pub(super) fn joins(&self, from: FileId, (file, decision, taken): &Taken) -> bool {
        let is_known = self.joined.get(file).is_some_and(|it| it.contains_key(&(from, *decision)));
        !is_known && !self.chosen.ops.contains_key(decision) && !self.are_chosen(taken)
    }

    fn are_chosen(&self, ops: &[OpId]) -> bool {
        ops.iter().all(|op| self.chosen.ops.contains_key(op))
    }

    /// It is given the trace of the other file if the decision [joins](Self::joins) the two.
    pub(super) fn follow_taken(&mut self, (file, decision, taken): Taken, traced: Option<FileView>) {
        self.visit(file);
        self.chosen.add_file(file, decision, false);
        if self.are_chosen(&taken) {
            let undone = self.copies.entry(file).or_insert_with(|| self.chosen.ops.clone());
            self.is_outdated |= undone.insert(decision, decision).is_none() && self.done.contains(&file);
        } else if let Some(traced) = traced {
            self.joined.entry(file).or_default().insert((traced.file, decision), traced);
            taken.into_iter().for_each(|op| self.chosen.add_file(file, op, false));
            self.is_outdated |= self.done.contains(&file);
        }
    }

    /// Has it look at a file at the path of a dropped one. An undo holds that again as another file.
    pub(super) fn look_at(&mut self, file: FileId) {
        self.visit(file);
        self.chosen.files.entry(file).or_default();
    }

    /// The operations that may have taken chosen work out of these files, and that it has not followed yet. `placers` have
    /// given them their paths.
    pub(super) fn takers(&mut self, views: &[FileView], placers: Vec<OpId>) -> BTreeSet<OpId> {
        let Self { chosen, undos, decisions, .. } = self;
        let takers = views.iter().flat_map(|view| {
            let is_its_own = chosen.ops.contains_key(&view.file.0.op) && !chosen.only_held(view);
            let reopeners = undos.ops_in(view.file).filter(|_| settler(view).is_some());
            let direct = taker(view, chosen).into_iter().chain(adopter(view).filter(|_| is_its_own));
            direct.chain(movers(view)).chain(reopeners)
        });
        takers.chain(placers).filter(|&it| !chosen.ops.contains_key(&it) && decisions.insert(it)).collect()
    }

    /// Takes back what [`UndoPlanner::plan_file`] has asked for too.
    pub(super) fn add_leftover(&mut self, signed: &Signed) {
        self.chosen.add(signed, id_of(signed));
        self.is_outdated = true;
    }

    /// Follows chosen work to wherever one of the [takers](UndoPlanner::takers) has put it.
    pub(super) fn follow(&mut self, signed: &Signed) {
        let ops = &self.chosen.ops;
        let credited = |edit: &Edit| {
            let writers = edit.terms().credits.iter().map(|it| it.lines.edit.op);
            BTreeSet::from_iter(writers.filter(|op| ops.contains_key(op)))
        };
        let places = |edit: &&Edit| match edit {
            Edit::Create { .. } => !credited(edit).is_empty(),
            Edit::Name { file, .. } if ops.contains_key(&file.op) => true,
            _ => edit.settles().iter().any(|it| ops.contains_key(&it.op)),
        };
        let paths = signed.op.edits().iter().filter(places).filter_map(|it| Some(it.entry()?.path.clone()));
        let (paths, writers) =
            (Vec::from_iter(paths), Vec::from_iter(signed.op.edits().iter().map(credited)));
        for ((file, edit), writers) in files_of(signed).zip(signed.op.edits()).zip(writers) {
            if deletes(edit) && edit.settles().is_empty() {
                self.follow_displaced(signed, file, &paths);
            }
            if matches!(edit, Edit::Create { .. }) && self.undos.has(signed.id) {
                self.follow_copy(signed, (file, edit), !writers.is_empty());
                continue;
            }
            // A decision has carried chosen lines into another file. They may be out of it now, but its ledger must know
            // that they are undone, or the undo of whatever took them out would bring them back.
            for op in writers {
                self.visit(file);
                if !self.chosen.has(file, op) {
                    self.chosen.add_file(file, op, false);
                    self.is_outdated |= self.done.contains(&file);
                }
            }
        }
    }

    /// A decision has deleted a file, perhaps to give chosen ones these `paths`.
    fn follow_displaced(&mut self, decision: &Signed, file: FileId, paths: &[RepoPath]) {
        let is_given = |it: &Planned| paths.iter().any(|path| path.clashes_with(&it.path));
        if self.files.get(&file).filter(|_| self.done.contains(&file)).map_or(!paths.is_empty(), is_given) {
            let (undone, given) =
                self.displaced.entry(file).or_insert_with(|| (self.chosen.ops.clone(), Vec::new()));
            undone.insert(decision.id, id_of(decision));
            given.extend_from_slice(paths);
            self.visit(file);
            self.chosen.files.entry(file).or_default().push(decision.id);
            self.chosen.only_moved.remove(&file);
            self.is_outdated |= self.done.contains(&file);
        }
    }

    /// An undo's copy of a chosen new file is dropped, or followed by its fate to the decision that took it.
    fn follow_copy(&mut self, undo: &Signed, (file, create): (FileId, &Edit), has_chosen_lines: bool) {
        let is_named = create.terms().after.iter().any(|it| self.chosen.ops.contains_key(&it.op));
        if !self.chosen.files.contains_key(&file) && (is_named || has_chosen_lines) {
            if is_named && !undo.op.is_claimed() {
                self.copies
                    .insert(file, self.chosen.ops.clone().into_iter().chain([(undo.id, undo.id)]).collect());
            }
            self.chosen.files.insert(file, vec![undo.id]);
            self.todo.push(file);
        }
    }

    /// Ends a batch. Says whether all is planned, so that it is time to ask which edits are [owed](super::reopened).
    pub(super) fn end_batch(&mut self) -> bool {
        if self.todo.is_empty() && self.leaves_deleted && !self.edits_deleted && !self.draft.is_empty() {
            (self.edits_deleted, self.is_outdated) = (true, true);
        }
        let is_planned = self.todo.is_empty() && !self.is_outdated;
        if is_planned {
            let again = BTreeSet::from_iter(self.draft.held_again());
            self.unsettled.retain(|file, edits| !edits.is_empty() || again.contains(&file.0));
        }
        is_planned
    }

    /// Has it drop none of these held copies.
    pub(super) fn spare(&mut self, copies: BTreeSet<EditId>) {
        copies.into_iter().for_each(|copy| self.is_outdated |= self.draft.undoing.spared.insert(copy));
    }

    pub(super) fn start_again_if_outdated(&mut self) {
        if std::mem::take(&mut self.is_outdated) {
            self.draft.undoing.spared = std::mem::take(&mut self.draft).undoing.spared.clone();
            self.todo = self.chosen.files.keys().copied().collect();
            self.done.clear();
        }
    }

    /// Where a decision gave a file's path to another, undoing it sets the two against each other again.
    pub(super) fn reopen_paths(&mut self) {
        let restored = self.draft.edits().filter(|edit| matches!(edit, Edit::Name { .. }));
        let contending = Vec::from_iter(restored.filter_map(|edit| {
            let (file, named) = (edit.file(Default::default()), self.chosen.named.get(&edit.entry()?.path)?);
            Some([file, *named.iter().find(|it| **it != file)?])
        }));
        for pair in contending {
            self.draft.tolerant.insert(pair[0]);
            let later = pair.into_iter().filter_map(|file| Some((self.namings.get(&file)?, file))).max();
            self.draft
                .undoing
                .reopens
                .extend(later.map(|((_, edit), file)| conflict_id(file, Tag::PathTaken, *edit, 0)));
        }
    }

    /// Like any copy that an undo holds, a new file stays unless its lines are all back where they were.
    pub(super) fn spare_unreturned(&mut self) {
        let Self { chosen, draft, files, .. } = self;
        let partial = self.partial.union(&draft.undoing.outdone).filter_map(|it| files.get(it));
        let unreturned = BTreeSet::from_iter(partial.flat_map(|it| it.made_of.iter().copied()));
        let held_anew = BTreeSet::from_iter(draft.held_again());
        let is_unreturned = |first: &EditId| {
            unreturned.contains(&first.op)
                && !chosen.ops.contains_key(&first.op)
                && !held_anew.contains(first)
        };
        for &file in &self.waiting {
            if draft.undoing.spared.contains(&file.0)
                || chosen.held_again.get(&file).is_some_and(is_unreturned)
            {
                draft.forget(file);
                draft.undoing.targets.remove(&file);
                files.entry(file).and_modify(|it| it.dropped.clear());
            }
        }
        draft.account.dropped.extend(files.values_mut().flat_map(|it| std::mem::take(&mut it.dropped)));
    }

    /// The draft, and the path of each file that it was planned for.
    pub fn finish(self) -> (Draft, BTreeMap<FileId, RepoPath>) {
        let (mut draft, mut paths, mut lost) = (self.draft, BTreeMap::new(), Vec::new());
        for (file, Planned { path, removed, .. }) in self.files {
            lost.extend(removed.into_iter().filter(|_| draft.changes(file)));
            paths.extend(self.done.contains(&file).then_some((file, path)));
        }
        draft.account.removed = lost;
        (draft, paths)
    }
}

/// The operation that may have carried the lines of a file into another, if the chosen ones wrote in it.
fn taker(view: &FileView, chosen: &Chosen) -> Option<OpId> {
    settler(view).or(deleter(view)).filter(|op| !chosen.ops.contains_key(op))
}

/// The operations that gave a file a name as they settled a chosen edit of it.
fn movers(view: &FileView) -> impl Iterator<Item = OpId> {
    let names = view.trace.iter().flat_map(|trace| &trace.names).map(|it| view.source(it.source).edit);
    names.filter(|name| view.fates.iter().any(|(_, fate)| *fate == Fate::Settled(*name))).map(|name| name.op)
}

/// The operation that settled the creation of a file, if that is among the chosen ones.
pub(crate) fn settler(view: &FileView) -> Option<OpId> {
    view.fates.iter().find_map(|(edit, fate)| match fate {
        Fate::Settled(by) if *edit == view.file.0 => Some(by.op),
        _ => None,
    })
}
