//! Taking operations back, while everyone else's later work stays.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use ogv_core::filing::{Tag, conflict_id};
use ogv_core::{
    ConflictKind, Edit, EditId, Entry, Fate, FileId, FileView, Manner, Mode, Named, OpId, Result, Signed,
    Source, SourceIx, Span, Trace, Traced, TrackKind, fail,
};

use crate::counting::lookalikes::remarks;
use crate::deciding::adopt::{adopter, as_never_created};
use crate::deciding::contest::Contest;
use crate::drafting::hunks::require_whole;
use crate::plan::facts::{Facts, Planning};
use crate::undoing::ledger::Request;
use crate::undoing::reopen::{self, first_original, is_copy, reopened};
use crate::undoing::restore::{Restored, restore};
use crate::undoing::undone::{Undone, Voids, with_finished};
use crate::undoing::unsettled::{restorers, settled_anew, undone_anew};
use crate::undoing::witnesses::disturbed;
use crate::{Draft, Earlier, Left, UNDO_LABEL, moves::in_undo as undone_moves};

/// What to take back in one file.
struct Undo<'a> {
    view: &'a FileView,
    trace: &'a Trace,
    undone: &'a Undone,
    /// Those of `undone` that have a bearing on the file.
    targets: BTreeSet<OpId>,
    earlier: &'a [Earlier],
    /// The targets of earlier undos whose lines were taken back by a restore that is now undone.
    lapsing: BTreeSet<OpId>,
    /// What stands undone once this is done.
    voids: Voids,
    /// The held edits that a decision took, and that only carried the lines of others, which stay: lost decisions,
    /// and what an undo opened again.
    copiers: BTreeSet<SourceIx>,
    /// What those that an undo opened again stand for, where they say so.
    originals: BTreeMap<SourceIx, OpId>,
    operations: &'a BTreeMap<OpId, Signed>,
}

/// The held edits that a decision took, and that add only the lines of others.
fn taken_copies(view: &FileView) -> impl Iterator<Item = &Traced> {
    view.trace.iter().flat_map(|trace| &trace.edits).filter(|edit| {
        let mut added = edit.hunks.iter().flat_map(|hunk| &hunk.added).peekable();
        edit.taken_by.is_some() && added.peek().is_some() && added.all(|run| run.edit != edit.source)
    })
}

/// The held edits that a decision took, and that write no line of their own, as an undo's copies do not.
fn taken_unwritten(view: &FileView) -> impl Iterator<Item = &Traced> {
    let taken = view.trace.iter().flat_map(|trace| &trace.edits).filter(|edit| edit.taken_by.is_some());
    taken.filter(|edit| edit.hunks.iter().flat_map(|hunk| &hunk.added).all(|run| run.edit != edit.source))
}

/// The edit that a held one is an undo's copy of, if it says so.
fn original(view: &FileView, held: &Traced, operations: &BTreeMap<OpId, Signed>) -> Option<EditId> {
    // An undo that restores a file names the edits of its lines in the same way.
    let is_on_its_track = |named: &&EditId| {
        let mut edits = view.trace.iter().flat_map(|trace| &trace.edits);
        let is_it = |it: &&Traced| view.source(it.source).edit == **named;
        **named != view.file.0 && edits.find(is_it).is_none_or(|it| it.track == held.track)
    };
    let copied = |id: &EditId| {
        let signed = &operations.get(&id.op)?.op;
        let edit = signed.edits().get(id.index as usize)?;
        let is_of_a_change = signed.is_claimed() && signed.labels.contains_key(UNDO_LABEL);
        let named = edit.terms().after.get(1).filter(|_| is_of_a_change).filter(is_on_its_track);
        first_original(edit).or(named).copied()
    };
    // The copy of a change's copy names only that, and undos list only the first original.
    std::iter::successors(copied(&view.source(held.source).edit), copied).last()
}

/// The operations that the copies among these stand for, and that are not among them. They may be copies too.
pub fn lacking_originals(operations: &BTreeMap<OpId, Signed>) -> BTreeSet<OpId> {
    let undos = operations.values().filter(|it| it.op.labels.contains_key(crate::UNDO_KIND.0));
    let named = undos.flat_map(|it| it.op.edits()).flat_map(|edit| {
        let nearest = first_original(edit).and_then(|_| reopen::original(edit));
        crate::held_again(edit).into_iter().chain(nearest)
    });
    named.map(|it| it.op).filter(|op| !operations.contains_key(op)).collect()
}

/// The operations that [`Draft::undo`] needs for this file.
pub fn needs_operations<'a>(view: &'a FileView, undone: &'a Undone) -> impl Iterator<Item = OpId> {
    let sources =
        reopened(view, undone, undone).map(|it| it.source).chain(taken_unwritten(view).map(|it| it.source));
    // Their text may have been typed back. Only lines that the edits asked about have touched can return.
    let asked = BTreeSet::from_iter(view.fates.iter().map(|(edit, _)| edit.op));
    let edits = view.trace.iter().flat_map(|trace| &trace.edits);
    let takers = edits.clone().filter(|it| asked.contains(&view.source(it.source).edit.op));
    let takers = BTreeSet::from_iter(takers.flat_map(|it| it.taken_by.into_iter().chain([it.source])));
    let hunks = edits.filter(|it| takers.contains(&it.source)).flat_map(|it| &it.hunks);
    let writers = hunks.flat_map(|it| it.removed.iter().chain(&it.added)).map(|it| view.source(it.edit).edit);
    let (writers, texts) = (BTreeSet::from_iter(writers), disturbed(view, |op| undone.contains_key(&op)));
    // One that comes back at the end of a file with no final newline must lose its own.
    let is_unfinished = !view.lines.text.is_empty() && !view.lines.text.ends_with(b"\n");
    let undone_writers = view.authors(&view.lines).map(|it| undone.contains_key(&it.edit.op));
    let end = undone_writers.enumerate().filter(|(_, is_undone)| !is_undone).last().map_or(0, |it| it.0);
    let gone = view.trace.iter().flat_map(|trace| &trace.gone);
    let texts = texts.into_iter().chain(gone.filter(move |it| is_unfinished && it.at as usize >= end));
    // What comes back is counted against what others have written or removed since.
    let since = view.sources.iter().filter(|it| asked.contains(&it.edit.op)).map(|it| it.stamp).min();
    let is_alone = view.sources.iter().enumerate().all(|(at, it)| {
        let is_traced = || view.trace.iter().flat_map(|it| &it.edits).any(|it| it.source as usize == at);
        undone.contains_key(&it.edit.op) || Some(it.stamp) <= since && (at == 0 || !is_traced())
    });
    let counted = view.trace.iter().flat_map(|trace| &trace.gone).filter(move |_| !is_alone);
    let texts = texts.chain(counted).filter(move |it| writers.contains(&view.source(it.lines.edit).edit));
    let texts = texts.map(|it| view.copyable(it.lines).edit);
    // Only its operation says where a held insertion was meant to go, among the lines that come back.
    let edits = view.trace.iter().flat_map(|trace| &trace.edits);
    let restores = edits.clone().any(|edit| {
        let is_asked = |source| asked.contains(&view.source(source).edit.op);
        is_asked(edit.source)
            && (edit.taken_by.is_some() || edit.hunks.iter().any(|it| !it.removed.is_empty()))
    });
    let insertions = edits.filter(move |edit| restores && edit.taken_by.is_some()).map(|edit| edit.source);
    let held =
        view.conflicts.iter().flat_map(|it| &it.contenders).filter(|it| !it.in_tree).map(|it| it.source);
    let sources = sources
        .chain(texts)
        .chain(undone_moves::writers(view))
        .chain(insertions)
        .chain(held.filter(|_| settled(view, undone).next().is_some()))
        .chain(held_among(view, undone))
        .chain(adopter(view).filter(|op| undone.contains_key(op) || was_empty(view)).map(|_| 0))
        .chain(last_return(view));
    let originals = settled(view, undone).flat_map(|(edit, by)| [edit, by]);
    sources.map(|source| view.source(source).edit.op).chain(originals.map(|edit| edit.op))
}

/// The undone edits that a decision has settled, each with that decision.
fn settled<'a>(view: &'a FileView, undone: &'a Undone) -> impl Iterator<Item = (EditId, EditId)> {
    let chosen = view.fates.iter().filter(|(edit, _)| undone.contains_key(&edit.op));
    chosen.filter_map(|(edit, fate)| if let Fate::Settled(by) = fate { Some((*edit, *by)) } else { None })
}

/// Whether a file is deleted, and has no lines whose credits could show that it is a copy.
fn was_empty(view: &FileView) -> bool {
    view.entry.is_none() && view.total_lines == 0
}

/// The traced edit that last restored the file.
fn last_return(view: &FileView) -> Option<SourceIx> {
    let mut pairs = view.trace.as_ref()?.names.windows(2);
    pairs.rfind(|pair| pair[0].deletes && !pair[1].deletes).map(|pair| pair[1].source)
}

/// Of a file that a decision made of held lines, the operations that wrote them.
pub fn first_writers(view: &FileView) -> impl Iterator<Item = OpId> {
    view.carried.iter().filter(|it| it.by == 0).map(|it| view.source(it.writer).edit.op)
}

/// The undone edits that are held.
fn held_among<'a>(view: &'a FileView, undone: &'a Undone) -> impl Iterator<Item = SourceIx> {
    let held = view.conflicts.iter().flat_map(|it| &it.contenders).filter(|each| !each.in_tree);
    held.map(|each| each.source).filter(|&source| undone.contains_key(&view.source(source).edit.op))
}

/// Whether undoing in a view that has its trace takes the whole file. Taking back a move does not.
pub fn needs_lines(view: &FileView) -> bool {
    view.trace.as_ref().is_none_or(|trace| {
        let is_moved = |named: &Named| !named.deletes && named.entry.mode == view.last_entry.mode;
        trace.edits.iter().any(|edit| edit.track == TrackKind::Content)
            || !trace.names.iter().all(is_moved)
            || trace.names.get(1).is_some_and(|named| named.adopts)
    })
}

impl Draft {
    /// Takes back what is left of `undone` in one file, and gives restored lines their earlier writers.
    /// The view is of the whole file, with `WantedConflicts::Undoing`, and `operations` has those that it [needs](needs_operations).
    pub fn undo(
        &mut self,
        view: &FileView,
        undone: &Undone,
        operations: &BTreeMap<OpId, Signed>,
    ) -> Result<()> {
        self.undo_after(view, undone, &[], operations)
    }

    /// As [`Draft::undo`], where the file has had other undos. The view traces those too, with their targets and
    /// the file's [witnesses](crate::witnesses). If [`Draft::targets`] has the file, this completes that entry.
    pub fn undo_after(
        &mut self,
        view: &FileView,
        undone: &Undone,
        earlier: &[Earlier],
        operations: &BTreeMap<OpId, Signed>,
    ) -> Result<()> {
        if needs_lines(view) {
            require_whole(view)?;
        }
        let Some(trace) = &view.trace else { fail!(Invalid, "the file was read without its trace") };
        // In an adopted file, to undo the adopter is to undo the creation too.
        let (chosen, mut undone) = (undone, Cow::Borrowed(undone));
        let adopter =
            adopter(view).filter(|op| chosen.contains_key(op) && !chosen.contains_key(&view.file.0.op));
        if let Some(adopter) = adopter {
            undone.to_mut().insert(view.file.0.op, chosen[&adopter]);
            self.undoing.targets.entry(view.file).and_modify(|(ops, _)| _ = ops.insert(view.file.0.op));
        }
        // The ledger counts an undo that stands again, but names go only by the targets.
        let mut anew = undone_anew(view, earlier, chosen);
        anew.retain(|op| trace.names.iter().any(|it| view.source(it.source).edit.op == *op));
        anew.iter().for_each(|&op| _ = undone.to_mut().entry(op).or_insert(op));
        let undone = &*undone;
        let known = view.sources.iter().map(|it| &it.edit.op).chain(earlier.iter().flat_map(|it| &it.ops));
        let targets = BTreeSet::from_iter(known.filter(|op| undone.contains_key(op)).copied());
        let (earlier, lapsing) = with_finished(earlier, &restorers(view), &targets);
        let earlier = &earlier[..];
        let originals =
            taken_unwritten(view).filter_map(|it| Some((it.source, original(view, it, operations)?.op)));
        let originals = BTreeMap::from_iter(originals);
        let is_opened_again = |edit: &&Traced| {
            let EditId { op, index } = view.source(edit.source).edit;
            let signed = operations.get(&op).and_then(|signed| signed.op.edits().get(index as usize));
            edit.keeps || signed.is_some_and(|edit| edit.terms().manner == Manner::Waits)
        };
        let lost = trace.edits.iter().filter(|it| it.taken_by.is_some() && !it.settles.is_empty());
        let copiers = lost.chain(taken_copies(view).filter(is_opened_again)).map(|edit| edit.source);
        let copiers = copiers.chain(originals.keys().copied()).collect();
        let (voids, left) = (Voids::of_all(earlier, &targets), self.account.left.len());
        let undo =
            Undo { view, trace, undone, targets, earlier, lapsing, voids, copiers, originals, operations };
        // An undo with no edit of the file has only its stamp to show which came first.
        self.not_before = earlier.iter().map(|it| it.stamp.saturating_add(1)).fold(self.not_before, u64::max);
        // A file that was never in the tree has only held edits.
        if !view.gaps.is_empty() {
            self.undo_applied(&undo)?;
        }
        let drafted = self.changed.get(&view.file);
        if drafted.is_none_or(|file| file.path.is_none()) {
            let names = drafted.is_some_and(|file| file.entry().is_some());
            for edit in &trace.edits {
                let is_shown = names && trace.names.iter().any(|it| it.deletes && it.source == edit.source);
                let least = if is_shown { &mut self.after_deletes } else { &mut self.not_before };
                *least = view.source(edit.source).stamp.max(*least);
            }
        }
        if drafted.is_none_or(|file| file.entry().is_none()) {
            let returned = last_return(view).map_or(0, |it| view.source(it).stamp.saturating_add(1));
            self.not_before = self.not_before.max(returned);
        }
        // What stands undone has opened its conflicts again already, unless this drops what that holds. The copy of a
        // new file is another file.
        let drops = view.gaps.is_empty()
            || adopter.is_some()
            || held_among(view, undone).next().is_some()
            || settled(view, undone).any(|(_, by)| undone.contains_key(&by.op));
        let (before, is_dropped) = (Voids::of_all(earlier, &BTreeSet::new()), |op: &OpId| {
            let mut undos = earlier.iter().filter(|it| it.targets.contains(op));
            drops && undos.any(|it| !it.ops.is_disjoint(&undo.targets))
        });
        let standing = undo.targets.iter().filter(|op| before.undone_at(**op).is_none() || is_dropped(op));
        let standing = standing.filter(|op| !anew.contains(op));
        // An undo that was dropped for an equal edit counts already, so it is not held again. What it only held again is.
        let is_its_own = |id: &EditId| {
            let edit = undo.edit(*id).filter(|it| it.terms().manner != Manner::Waits);
            undo.voids.is_undo(id.op)
                && edit.is_some_and(|it| it.keeps().is_empty() && it.terms().after.len() < 2)
        };
        let twins = trace.edits.iter().flat_map(|edit| &edit.twins);
        let mut closed = Cow::Borrowed(chosen);
        let own = twins.clone().map(|it| view.source(it.source).edit).filter(is_its_own);
        own.for_each(|id| _ = closed.to_mut().insert(id.op, id.op));
        // If its drop stands undone, an equal edit has been held again already.
        let stands_undone =
            |op| before.undone_at(op).is_some() && undo.voids.undone_at(op).is_some() && !is_dropped(&op);
        let copied = twins.filter(|it| stands_undone(view.source(it.by).edit.op));
        let copied = BTreeSet::from_iter(copied.map(|it| view.source(it.source).edit));
        let mut due = Undone::from_iter(standing.map(|op| (*op, undone[op])));
        if let Some(whole) = adopter.and_then(|op| due.get(&op).copied()) {
            let adoption = due.extract_if(.., |_, it| *it == whole).collect();
            self.open_again(&as_never_created(view), &closed, &adoption, |_| true, operations)?;
        }
        self.open_again(view, &closed, &due, |edit| !copied.contains(edit), operations)?;
        // The copies of others are not dropped: they made the same change, and have not taken it back.
        for &(applied, copy) in view.quiet_copies.iter().filter(|(_, copy)| undo.is_undone(*copy)) {
            let track = if applied == view.named_by { TrackKind::Name } else { TrackKind::Content };
            self.file(view).drop_edit(view, track, copy, &[]);
        }
        let contest = Contest::new(view, self.file(view));
        // An undo that opened a conflict again holds others' lines there. They stay unless all else is as it was.
        let is_whole = self.account.left.len() == left;
        let held = contest.all().map(|(each, _)| each).filter(|each| undo.is_undone(each.source));
        let applied = BTreeSet::from_iter(trace.edits.iter().map(|it| view.source(it.source).edit.op));
        let is_of_an_undo = |op| {
            applied.contains(op) || operations.get(op).is_some_and(|it| it.op.labels.contains_key(UNDO_LABEL))
        };
        let is_replaced = |source| {
            let copied =
                undo.signed(source).filter(|it| it.terms().after.len() > 1).and_then(reopen::original);
            copied.is_some_and(|copied| self.held_again().any(|it| it == copied))
        };
        let held = Vec::from_iter(held.filter(|each| {
            is_whole || !is_of_an_undo(&view.source(each.source).edit.op) || is_replaced(each.source)
        }));
        let redone = settled_anew(view, earlier, chosen);
        let is_redone = |source| {
            undo.signed(source).and_then(first_original).is_some_and(|it| redone.contains(it))
                || undo.descends_from_an_undone_copy(source)
        };
        let copies = contest.all().map(|(each, _)| each).filter(|each| {
            !each.claimed && (undo.is_held_again(each.source) || is_whole && is_redone(each.source))
        });
        let held =
            held.into_iter().filter(|each| !self.undoing.spared.contains(&view.source(each.source).edit));
        let held = Vec::from_iter(held.chain(copies));
        // It may have been in the tree when the file was deleted, and then the deleter never saw the lines it removed.
        let stays_deleted = view.entry.is_none() && !view.gaps.is_empty() && !undo.is_undone(view.named_by);
        // A claim that an undo holds never was.
        let mut earlier =
            held.iter().filter(|it| !it.claimed || !is_of_an_undo(&view.source(it.source).edit.op));
        if is_whole && stays_deleted && earlier.any(|each| undo.removes_lines(each.source)) {
            let deleter = view.source(view.named_by).clone();
            self.account.left.push((undo.left(None, "the file has been deleted".into()), Some(deleter)));
        }
        // Such an edit strikes out held lines. As a claim, its drop cannot be overruled by a decision that takes it unaware.
        self.file(view).is_claimed |=
            held.iter().any(|it| !it.builds_on.is_empty() || !it.settles.is_empty());
        self.drop_all(view, &held, &[]);
        Ok(())
    }

    /// Adds to an undo's account what does not add up in its files. Until then, that lists only what it has left.
    pub fn name_lookalikes(&mut self, facts: &Facts) -> Planning<()> {
        let undoing = &mut *self.undoing;
        undoing.lookalikes.retain(|file, _| undoing.targets.contains_key(file));
        let remarks = remarks(&undoing.lookalikes, |file| &undoing.targets[file].0, facts)?;
        undoing.lookalikes.clear();
        self.account.left.extend(remarks.into_iter().map(|it| (it, None)));
        Ok(())
    }

    /// The files in which an undo would only mark its place.
    pub fn only_marked(&self) -> Vec<FileId> {
        let marked = self.changed.iter().filter(|(_, it)| it.edits.is_empty() && it.place.is_some());
        marked.map(|(file, _)| *file).collect()
    }

    /// Gives up moving a file, and keeps the rest of what it does to it. Returns whether the two can be parted.
    pub fn stay(&mut self, file: FileId) -> bool {
        let Some(file) = self.changed.get_mut(&file).filter(|file| !file.is_retyped) else { return false };
        file.edits.retain(|edit| !matches!(edit, Edit::Name { change: Some(_), .. }));
        true
    }

    fn undo_applied(&mut self, undo: &Undo) -> Result<()> {
        let Undo { view, trace, earlier, operations, .. } = *undo;
        let mut left_of_names = Vec::new();
        let (entry, delete) = undo.name(&mut left_of_names);
        let mut postponed = if entry.is_some() { undo.postponed() } else { BTreeSet::new() };
        // Only a deleted file can wait for another restore to take those lines back.
        if entry.is_some() || delete.is_some_and(|delete| undo.later_writer(delete).is_some()) {
            postponed.extend(&undo.lapsing);
        }
        let (targets, copiers) = (&(&undo.targets | &postponed), &undo.copiers);
        let request =
            Request { view, trace, targets, earlier, copiers, originals: &undo.originals, operations };
        let waiting = undo.of_the_creation().filter(|it| entry.is_some() && !it.targets.is_subset(targets));
        let waiting = waiting
            .filter(|it| restore(request).rewrite.placed().iter().any(|id| it.targets.contains(&id.0.op)));
        postponed.extend(waiting.iter().flat_map(|it| &it.targets));
        let targets = &(targets | &postponed);
        let Restored {
            mut rewrite,
            mut left,
            lookalikes,
            is_rewritten,
            is_emptied,
            brings_back: restores,
            turns_a_vote,
            beside_spared: mut exposed,
        } = restore(Request { targets, ..request });
        let lost = trace.edits.iter().filter(|edit| !edit.settles.is_empty() && undo.is_undone(edit.source));
        for by in lost.filter_map(|edit| edit.taken_by).filter(|&by| !undo.is_undone(by)) {
            let reason = "what its decision chose and dropped stays so, as that was decided again".into();
            left.push((undo.left(None, reason), Some(view.source(by).clone())));
        }
        left.extend(undo.left_by_drops().map(|it| (it, None)));
        let is_moved_again = !left_of_names.is_empty();
        left.extend(left_of_names);
        exposed.retain(|_| view.entry.is_some());
        let (mut redone, closed): (Vec<_>, Vec<_>) = undo.closed_edits().partition(|&it| undo.is_undone(it));
        // An undo that closed the conflict has taken over the gaps of the edits in it.
        redone.retain(|&it| undo.voids.is_undo(view.source(it).edit.op));
        exposed.extend(closed);
        // A file goes with its creator's lines, and so does one that a decision made of them.
        let original = undo.edit(view.file.0).and_then(Edit::held_again).filter(|_| was_empty(view));
        let mut creations = original.map(|it| it.lines.edit).into_iter().chain([view.file.0]);
        let is_uncreated = creations.any(|it| postponed.contains(&it.op))
            && !undo.is_undone(0)
            && is_emptied
            && waiting.is_none();
        left.extend(
            is_uncreated
                .then(|| (undo.left(None, "the file stays deleted, as its creation is undone".into()), None)),
        );
        let is_theirs = is_uncreated
            || undo.is_undone(0)
            || !rewrite.is_empty() && first_writers(view).any(|op| targets.contains(&op));
        let goes = is_theirs && is_emptied;
        let writer = delete.filter(|_| !goes).and_then(|delete| undo.later_writer(delete));
        left.extend(writer.map(|by| {
            (
                undo.left(None, "the file stays, as it has since been changed".into()),
                Some(view.source(by).clone()),
            )
        }));
        let entry = entry.or(writer.and(view.entry.clone())).filter(|_| !goes);
        let mut took_lines = entry.is_some();
        // In a file that stays deleted, an earlier undo may have left the lines just as this one wants them.
        let has_lines = trace.edits.iter().any(|it| !it.hunks.is_empty() && undo.is_undone(it.source));
        let found_them_taken =
            view.entry.is_none() && has_lines && !goes && rewrite.is_empty() && left.is_empty();
        self.undoing
            .outdone
            .extend(((is_rewritten || is_moved_again) && entry.is_some()).then_some(view.file));
        match entry {
            Some(mut entry) => {
                let removed = Vec::from_iter(rewrite.removed()?.into_iter().cloned());
                let was_link = view.last_entry.mode == Mode::Symlink;
                // With nobody else's work in it since, it is just what it was, even if no link could hold that.
                let op = |source| view.source(source).edit.op;
                let is_as_left =
                    view.gaps.iter().all(|run| op(run.edit) == op(view.named_by))
                        && trace.names.iter().nth_back(1).is_some_and(|it| {
                            it.entry.mode == Mode::Symlink && !undo.stands_undone(it.source)
                        })
                        && undo.targets.iter().eq([&op(view.named_by)])
                        && left.is_empty();
                let becomes_link = !rewrite.is_empty() || !was_link;
                if entry.mode == Mode::Symlink && becomes_link && !is_as_left && !rewrite.leaves_a_target() {
                    entry.mode = Mode::File;
                    let reason = "it is a regular file, as it has lines that a link cannot hold";
                    left.push((undo.left(None, reason.into()), None));
                }
                // Lines that someone adds meanwhile must contend with this, or they would be in the link's target.
                if was_link != (entry.mode == Mode::Symlink) {
                    rewrite.spend(0..view.total_lines);
                }
                match rewrite.replacements(self.file(view)) {
                    // Otherwise the line would stay out when its other remover is undone too.
                    Ok(replacements) if replacements.is_empty() && turns_a_vote => {
                        let mark = self.file(view).mark(view);
                        self.file(view).edits.push(mark);
                    }
                    Ok(replacements) if replacements.is_empty() => {}
                    Ok(replacements) => {
                        self.file(view).replace(view, replacements, &[])?;
                        self.account.remove(view, &removed);
                    }
                    Err(cause) => {
                        left.push((undo.left(None, cause.message), None));
                        took_lines = false;
                    }
                }
                self.undoing.lookalikes.extend(took_lines.then_some((view.file, lookalikes)));
                let undone = undo.void_names();
                self.name_as_before(view, entry, |named| undone.contains(&named.source))?;
            }
            None => {
                let (unseen, echoes) =
                    (delete.filter(|_| !goes).into_iter().flat_map(|it| &it.unseen), undo.echoes());
                let unseen = unseen.copied().filter(|&it| !echoes.contains(&view.source(it).edit.op));
                redone.retain(|_| !goes && !rewrite.is_empty());
                let is_last =
                    redone.is_empty() && delete.is_some_and(|delete| delete.source == view.named_by);
                let unseen = &Vec::from_iter(BTreeSet::from_iter(unseen.chain(redone)))[..];
                let edited = view.conflicts.iter().filter(|it| it.kind == ConflictKind::DeletedAndEdited);
                let editors =
                    edited.flat_map(|it| &it.contenders).filter(|each| !each.in_tree).map(|each| each.source);
                let (own, others): (Vec<_>, Vec<_>) = editors.partition(|&each| undo.is_undone(each));
                exposed.retain(|maker| !goes && !unseen.contains(maker));
                let standing = rewrite.standing.clone();
                // Whoever restores the file would otherwise restore what is undone, too.
                let changes_lines = !rewrite.is_empty() && !goes;
                let replacements = (changes_lines
                    && (view.entry.is_some() || self.undoing.edits_deleted && exposed.is_empty()))
                .then(|| rewrite.replacements(self.file(view)).ok())
                .flatten();
                if view.entry.is_some()
                    || !own.is_empty()
                    || !is_last && !unseen.is_empty()
                    || !exposed.is_empty()
                    || replacements.is_some()
                {
                    // Deleting it again closes the conflict only for the edits that are undone.
                    let unseen = [unseen, &others, &exposed].concat();
                    self.file(view).name(view, None, &[])?;
                    self.file(view).unsee(view, &unseen);
                    self.file(view).reopens_delete = view.entry.is_none() && unseen.len() > others.len();
                    let closed = delete.filter(|_| !unseen.is_empty()).map(|it| view.source(it.source).edit);
                    self.undoing
                        .reopens
                        .extend(closed.map(|it| conflict_id(view.file, Tag::DeletedAndEdited, it, 0)));
                    self.account.remove(view, if view.entry.is_some() { &standing } else { &[] });
                }
                if let Some(replacements) = replacements {
                    self.file(view).replace_before_deleting(view, replacements, &[])?;
                    took_lines = true;
                }
                // What came with the file's return may go with it again.
                let returned = restorers(view);
                let mut edits =
                    trace.edits.iter().filter(|it| !it.hunks.is_empty() && undo.is_undone(it.source));
                let is_more = edits.any(|edit| !returned.contains(&view.source(edit.source).edit.op))
                    || restores && view.entry.is_none();
                // An earlier undo may have put the lines back before it deleted the file.
                let is_repeated = view.entry.is_none()
                    && !goes
                    && trace
                        .edits
                        .iter()
                        .filter(|it| undo.is_undone(it.source))
                        .any(|edit| edit.hunks.iter().any(|hunk| !hunk.removed.is_empty()));
                if is_more && (changes_lines || is_repeated) {
                    left = vec![(
                        undo.left(None, "the file has been deleted".into()),
                        delete.map(|delete| view.source(delete.source).clone()),
                    )];
                }
            }
        }
        self.account.left.extend(left);
        if view.entry.is_none() && !took_lines {
            // Its stamp says that it came after the delete.
            let returns = self.path_given(view.file).is_some();
            let least = if returns { &mut self.after_deletes } else { &mut self.not_before };
            *least = view.source(view.named_by).stamp.saturating_add(1).max(*least);
        }
        if let Some(listed) =
            self.undoing.targets.get_mut(&view.file).filter(|_| took_lines || found_them_taken)
        {
            listed.1 = true;
            let is_listed = !listed.0.is_empty() || !postponed.is_empty();
            // Only beside targets of its own can the list show which are another's.
            if listed.0.is_empty() {
                listed.0 = postponed;
            } else {
                self.undoing.finished.insert(view.file, postponed);
            }
            if view.in_tree && !view.last_entry.is_note() && is_listed && self.file(view).edits.is_empty() {
                self.file(view).place = Some(self.file(view).mark(view));
            }
        }
        Ok(())
    }
}

impl<'a> Undo<'a> {
    fn is_undone(&self, source: SourceIx) -> bool {
        self.undone.contains_key(&self.view.source(source).edit.op)
    }

    fn signed(&self, source: SourceIx) -> Option<&'a Edit> {
        self.edit(self.view.source(source).edit)
    }

    fn edit(&self, EditId { op, index }: EditId) -> Option<&'a Edit> {
        self.operations.get(&op)?.op.edits().get(index as usize)
    }

    fn stands_undone(&self, source: SourceIx) -> bool {
        self.voids.undone_at(self.view.source(source).edit.op).is_some()
    }

    /// Whether a held edit is the copy that an earlier undo made of one of those that are taken back.
    fn is_held_again(&self, source: SourceIx) -> bool {
        let Some(copy) = self.signed(source).filter(|_| !self.is_undone(source)) else { return false };
        settled(self.view, self.undone)
            .any(|(id, _)| self.edit(id).is_some_and(|original| is_copy(copy, id, original)))
    }

    /// Whether a held edit stands for a copy that an undone undo made, and that was decided and held again since.
    fn descends_from_an_undone_copy(&self, source: SourceIx) -> bool {
        let copied =
            |id: &EditId| self.edit(*id).filter(|it| first_original(it).is_some()).and_then(reopen::original);
        let mut lineage = std::iter::successors(copied(&self.view.source(source).edit), copied);
        !self.is_undone(source) && lineage.any(|id| self.undone.contains_key(&id.op) && copied(&id).is_some())
    }

    /// What stays of the undone edits that a decision settled without changing a line. The trace lacks those.
    fn left_by_drops(&self) -> impl Iterator<Item = Left> {
        settled(self.view, self.undone).filter(|(_, by)| !self.undone.contains_key(&by.op)).filter_map(
            |(id, by)| {
                let (edit, drop) = (self.edit(id)?, self.edit(by).filter(|it| it.hunks().is_empty())?);
                let deciders =
                    self.operations[&by.op].op.edits().iter().filter(|it| matches!(it, Edit::Content { .. }));
                let is_settled = |maker: &EditId| deciders.clone().any(|it| it.settles().contains(maker));
                let strikes = |span: &Span| {
                    span.count > 1 && is_settled(&span.edit) && !self.undone.contains_key(&span.edit.op)
                };
                let reason = if !drop.is_on(TrackKind::Content) {
                    None
                } else if edit.settles().iter().any(|it| !self.undone.contains_key(&it.op)) {
                    Some("what its decision chose and dropped stays so, as that was decided again")
                } else {
                    let mut spans = edit.hunks().iter().flat_map(|hunk| &hunk.spends);
                    spans
                        .any(strikes)
                        .then_some("a line that it removed stays out, as that was held and has been dropped")
                };
                Some(self.left(None, reason?.into()))
            },
        )
    }

    fn removes_lines(&self, source: SourceIx) -> bool {
        let Some(Edit::Content { hunks, .. }) = self.signed(source) else { return false };
        hunks.iter().any(|hunk| hunk.spends.iter().map(|span| span.count).sum::<u32>() > 1)
    }

    /// The undos that deleted this file, or found it deleted, may have left its lines as they were. These are their
    /// targets, whose lines are taken back when it returns.
    fn postponed(&self) -> BTreeSet<OpId> {
        let deletes = self.trace.names.rsplit(|named| !named.deletes).next().unwrap_or_default();
        let Some(delete) = deletes.first().map(|named| self.view.source(named.source)) else {
            return BTreeSet::new();
        };
        let is_since = |undo: &&Earlier| undo.ops.contains(&delete.edit.op) || undo.stamp > delete.stamp;
        let undos = self.earlier.iter().filter(|undo| !undo.took_lines && self.stands(undo)).filter(is_since);
        undos.flat_map(|undo| &undo.targets).copied().collect()
    }

    /// The standing undo that left the lines in the file as it took back its creation, if the file has none of them now.
    /// A keep has then restored the file for other lines alone.
    fn of_the_creation(&self) -> Option<&'a Earlier> {
        self.earlier.iter().find(|undo| {
            undo.targets.contains(&self.view.file.0.op)
                && !undo.took_lines
                && self.stands(undo)
                && self.view.authors(&self.view.lines).all(|it| !undo.targets.contains(&it.edit.op))
        })
    }

    fn stands(&self, undo: &Earlier) -> bool {
        undo.ops.iter().all(|&op| self.voids.undone_at(op).is_none())
    }

    /// The earlier undos that only took back the targets, or one another. They are nobody's work of their own.
    fn echoes(&self) -> BTreeSet<OpId> {
        let (mut undos, mut echoes) = (Vec::from_iter(self.earlier), BTreeSet::new());
        while let Some(at) = undos.iter().position(|undo| {
            let is_known = |op| self.targets.contains(op) || echoes.contains(op);
            undo.targets.iter().any(is_known)
                && undo.targets.iter().all(|op| is_known(op) || !self.has_applied(*op))
        }) {
            echoes.extend(&undos.swap_remove(at).ops);
        }
        echoes
    }

    fn has_applied(&self, op: OpId) -> bool {
        self.view.fates.iter().any(|(edit, fate)| edit.op == op && *fate == Fate::Applied)
    }

    /// The name edits that are passed over: the undone ones, the decisions that only took those, and each earlier
    /// undo with the edits whose names it took back.
    fn void_names(&self) -> BTreeSet<SourceIx> {
        let on_names = Vec::from_iter(self.trace.edits.iter().filter(|edit| edit.track == TrackKind::Name));
        let edits_of = |ops: &dyn Fn(&OpId) -> bool| {
            let is_among = |source| ops(&self.view.source(source).edit.op);
            let is_taken = |it: &ogv_core::Dropped| {
                is_among(it.source) && !self.copiers.contains(&it.source)
                    || self.originals.get(&it.source).is_some_and(ops)
            };
            let covers = |edit: &&&Traced| {
                is_among(edit.source) || !edit.settles.is_empty() && edit.settles.iter().all(is_taken)
            };
            Vec::from_iter(on_names.iter().filter(covers).map(|edit| edit.source))
        };
        let is_naming = |source: &SourceIx| self.trace.names.iter().any(|named| named.source == *source);
        let mut void = BTreeSet::from_iter(edits_of(&|op| self.targets.contains(op)));
        let first = self.trace.names.iter().position(|named| void.contains(&named.source));
        let later = &self.trace.names[first.unwrap_or(self.trace.names.len())..];
        let undone = Vec::from_iter(self.earlier.iter().filter(|it| !it.ops.is_disjoint(&self.targets)));
        // Each delete that has ended, with the edit that ended it.
        let names = Vec::from_iter(self.trace.names.chunk_by(|a, b| a.deletes == b.deletes));
        let returns = names.windows(2).filter(|pair| pair[0][0].deletes);
        let returns = Vec::from_iter(returns.map(|pair| [pair[0][0].source, pair[1][0].source]));
        // A delete that counts again is not ended by a restore that stands undone.
        let is_lifted = |delete: SourceIx| {
            let op = self.view.source(delete).edit.op;
            !self.stands_undone(delete) && undone.iter().any(|undo| undo.targets.contains(&op))
        };
        let lapsed =
            returns.iter().filter(|[delete, restore]| is_lifted(*delete) && self.stands_undone(*restore));
        void.extend(lapsed.map(|pair| pair[1]));
        for undo in self.earlier {
            let own = later.iter().find(|named| undo.ops.contains(&self.view.source(named.source).edit.op));
            let taken_back = edits_of(&|op| undo.targets.contains(op));
            // A delete that stands for the undo of the file's creation is the only sign of that.
            if let Some(own) =
                own.filter(|it| !(self.stands_undone(it.source) || it.deletes && taken_back.contains(&0)))
                && taken_back.iter().any(is_naming)
            {
                void.extend(taken_back.into_iter().chain([own.source]));
            } else if own.is_none() && self.stands(undo) {
                // It found its work done by an undo that is now taken back.
                let forerunners = undone.iter().filter(|it| it.stamp < undo.stamp);
                void.extend(edits_of(&|op| {
                    undo.targets.contains(op) && forerunners.clone().any(|it| it.targets.contains(op))
                }));
                // Or its targets were undos that cancel out.
                let undos = edits_of(&|op| undo.targets.contains(op) && self.voids.is_undo(*op));
                void.extend(undos.into_iter().filter(|it| later.iter().any(|named| named.source == *it)));
                // Or another edit had restored the file that one of them deleted.
                let ended =
                    returns.iter().filter(|it| undo.took_lines && self.view.source(it[1]).stamp < undo.stamp);
                void.extend(ended.map(|pair| pair[0]).filter(|it| taken_back.contains(it)));
            }
        }
        void
    }

    fn left(&self, line: Option<u32>, reason: String) -> Left {
        Left { path: self.view.last_entry.path.clone(), line, reason }
    }

    /// An edit that stays, and that was made in the file after an undone change had restored it.
    fn later_writer(&self, delete: &Named) -> Option<SourceIx> {
        let restorer = last_return(self.view).filter(|_| self.view.entry.is_some())?;
        let Source { edit: EditId { op, .. }, stamp, .. } = self.view.source(restorer);
        let (parents, names_them) =
            (&self.operations.get(op)?.op.parents, !self.signed(restorer)?.terms().after.is_empty());
        let is_new = |it: &Source| !parents.contains(&it.edit.op) && it.edit.op != *op;
        let mut makers = delete.unseen.iter().copied().filter(|&it| is_new(self.view.source(it)));
        // Format 1 has only the clocks to go by.
        let is_later = |&it: &SourceIx| !self.is_undone(it) && self.view.source(it).stamp > *stamp;
        let maker = makers.clone().find(|it| names_them && !self.is_undone(*it) || is_later(it));
        // Undone edits hide the gaps of one that the delete has not seen. If the restore named none such, it is later.
        let is_surely_later = self.signed(restorer)?.terms().after.len() == 1;
        let writers = self.view.lines.origins.iter().map(|run| run.edit).filter(|&it| !self.is_undone(it));
        let writers = writers.filter(|it| is_new(self.view.source(*it)) && (is_surely_later || is_later(it)));
        maker.or_else(|| makers.next().and(writers.max_by_key(|&it| self.view.source(it).stamp)))
    }

    /// The edits of a deleted file whose conflict an undone change closed, by deleting the file again.
    fn closed_edits(&self) -> impl Iterator<Item = SourceIx> {
        let deletes = self.trace.names.rsplit(|named| !named.deletes).next().unwrap_or_default();
        let closings = deletes.windows(2).filter(|pair| self.is_undone(pair[1].source));
        closings.flat_map(|pair| pair[0].unseen.iter().filter(|it| !pair[1].unseen.contains(it))).copied()
    }

    /// The path and the mode, each as the last change that stays left it; or else the delete that stays.
    fn name(&self, left: &mut Vec<(Left, Option<Source>)>) -> (Option<Entry>, Option<&'a Named>) {
        // An adopted file has never been in the tree under the name that it was created with.
        let first = self.trace.names.iter().position(|named| named.adopts).unwrap_or(0);
        let Some((first, later)) = self.trace.names[first..].split_first() else {
            return (self.view.entry.clone(), None);
        };
        let covered = self.void_names();
        let (mut before, mut entry, mut delete) =
            (first, first.entry.clone(), first.deletes.then_some(first));
        // What the last undone change left, and what takes its place. Later changes that end up there again,
        // such as a move and its undo, cancel out.
        let (mut undone, mut instead, mut mover) = (&first.entry, first.entry.clone(), None);
        for named in later {
            let (after, stays) = (&named.entry, !covered.contains(&named.source));
            // Deleting again only closes a conflict, and must not put the first delete beyond undo.
            if stays && (named.deletes != before.deletes || named.deletes && delete.is_some()) {
                delete = named.deletes.then_some(named);
            }
            if stays && after.path != before.entry.path {
                entry.path = if after.path == undone.path { &instead } else { after }.path.clone();
                mover = (after.path != undone.path && undone.path != instead.path).then_some(named.source);
            }
            if stays && after.mode != before.entry.mode {
                entry.mode = if after.mode == undone.mode { &instead } else { after }.mode;
            }
            if !stays {
                (undone, instead) = (after, entry.clone());
            }
            before = named;
        }
        let reason = || "the file has since been moved again".into();
        left.extend(mover.map(|by| (self.left(None, reason()), Some(self.view.source(by).clone()))));
        (delete.is_none().then_some(entry), delete)
    }
}
