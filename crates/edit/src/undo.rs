//! Taking operations back, while everyone else's later work stays.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    ConflictKind, Edit, EditId, Entry, FileView, Gone, Manner, Mode, Named, OpId, Piece, Result, Signed,
    Source, SourceIx, Span, Trace, Traced, TracedHunk, TrackKind, fail,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::blend::OTHER_PLACES;
use crate::contest::Contest;
use crate::hunks::require_whole;
use crate::line::{Line, LineId, ids, is_opaque, run_of};
use crate::reopen::reopened;
use crate::rewrite::Rewrite;
use crate::{Draft, Left, UNDO_LABEL};

/// The operations to take back, each with the change that it is a part of.
pub type Undone = BTreeMap<OpId, OpId>;

/// What to take back in one file.
struct Undo<'a> {
    view: &'a FileView,
    trace: &'a Trace,
    undone: &'a Undone,
    /// The held edits that a decision took, and that only carried the lines of others, which stay: lost decisions,
    /// and what an undo opened again.
    copiers: BTreeSet<SourceIx>,
    operations: &'a BTreeMap<OpId, Signed>,
}

/// The held edits that a decision took, and that add only the lines of others.
fn taken_copies(view: &FileView) -> impl Iterator<Item = &Traced> {
    view.trace.iter().flat_map(|trace| &trace.edits).filter(|edit| {
        let mut added = edit.hunks.iter().flat_map(|hunk| &hunk.added).peekable();
        edit.taken_by.is_some() && added.peek().is_some() && added.all(|run| run.edit != edit.source)
    })
}

/// The operations that [`Draft::undo`] needs for this file.
pub fn needs_operations<'a>(view: &'a FileView, undone: &'a Undone) -> impl Iterator<Item = OpId> {
    let sources = reopened(view, undone).map(|it| it.source).chain(taken_copies(view).map(|it| it.source));
    let makers = returned(view).into_iter().flat_map(|(_, makers)| makers);
    let sources = sources.chain(makers).chain(held_among(view, undone)).chain(last_return(view));
    sources.map(|source| view.source(source).edit.op)
}

/// The traced edit that last restored the file.
fn last_return(view: &FileView) -> Option<SourceIx> {
    let mut pairs = view.trace.as_ref()?.names.windows(2);
    pairs.rfind(|pair| pair[0].deletes && !pair[1].deletes).map(|pair| pair[1].source)
}

/// The edits of a deleted file that its delete had not seen. A change that restores the file names them, so that
/// its undo can tell them from those made since.
pub(crate) fn unseen_by_delete(view: &FileView) -> impl Iterator<Item = SourceIx> + use<> {
    // Each becomes a parent. With more, that undo leaves the file, and says so.
    const NAMED: usize = 32;
    let edited = view.conflicts.iter().filter(|it| it.kind == ConflictKind::DeletedAndEdited);
    let editors = edited.flat_map(|it| &it.contenders).filter(|each| !each.in_tree).map(|each| each.source);
    let traced = view.trace.iter().filter_map(|trace| trace.names.last()).flat_map(|named| &named.unseen);
    BTreeSet::from_iter(editors.chain(traced.copied())).into_iter().take(NAMED)
}

/// The undone edits that are held.
fn held_among<'a>(view: &'a FileView, undone: &'a Undone) -> impl Iterator<Item = SourceIx> {
    let held = view.conflicts.iter().flat_map(|it| &it.contenders).filter(|each| !each.in_tree);
    held.map(|each| each.source).filter(|&source| undone.contains_key(&view.source(source).edit.op))
}

fn ids_of<'a>(view: &'a FileView, runs: &'a [Span<SourceIx>]) -> impl Iterator<Item = LineId> + 'a {
    runs.iter().flat_map(|run| (run.start..run.start + run.count).map(|it| (view.source(run.edit).edit, it)))
}

/// The lines that an edit puts in or takes out, without those that it only keeps or moves.
fn net<'a>(view: &'a FileView, edit: &'a Traced) -> [FxHashSet<LineId>; 2] {
    let added = FxHashSet::from_iter(edit.hunks.iter().flat_map(|hunk| ids_of(view, &hunk.added)));
    let removed = FxHashSet::from_iter(edit.hunks.iter().flat_map(|hunk| ids_of(view, &hunk.removed)));
    [&added - &removed, &removed - &added]
}

/// The standing lines that were out of the file at some time, as the trace shows: a traced edit removed them, or a
/// traced decision brought them back. Each is given by its place, with the makers of the gaps above and below it.
fn returned(view: &FileView) -> Vec<(usize, [SourceIx; 2])> {
    let mut were_out = FxHashSet::default();
    for edit in view.trace.iter().flat_map(|trace| &trace.edits).filter(|edit| edit.taken_by.is_none()) {
        let [added, removed] = net(view, edit);
        let own = view.source(edit.source).edit;
        were_out
            .extend(added.into_iter().filter(|id| !edit.settles.is_empty() && id.0 != own).chain(removed));
    }
    let makers = || view.gaps.iter().flat_map(|run| std::iter::repeat_n(run.edit, run.count as usize));
    let lines = ids_of(view, &view.lines.origins).zip(makers().zip(makers().skip(1))).enumerate();
    lines.filter(|(_, (id, _))| were_out.contains(id)).map(|(at, (_, makers))| (at, makers.into())).collect()
}

/// Whether undoing in a view that has its trace takes the whole file. Taking back a move does not.
pub fn needs_lines(view: &FileView) -> bool {
    view.trace.as_ref().is_none_or(|trace| {
        let is_moved = |named: &Named| !named.deletes && named.entry.mode == view.last_entry.mode;
        trace.edits.iter().any(|edit| edit.track == TrackKind::Content) || !trace.names.iter().all(is_moved)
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
        if needs_lines(view) {
            require_whole(view)?;
        }
        let Some(trace) = &view.trace else { fail!(Invalid, "the file was read without its trace") };
        let is_opened_again = |edit: &&Traced| {
            let EditId { op, index } = view.source(edit.source).edit;
            let signed = operations.get(&op).and_then(|signed| signed.op.edits().get(index as usize));
            edit.keeps || signed.is_some_and(|edit| edit.terms().manner == Manner::Waits)
        };
        let lost = trace.edits.iter().filter(|it| it.taken_by.is_some() && !it.settles.is_empty());
        let copiers =
            lost.chain(taken_copies(view).filter(is_opened_again)).map(|edit| edit.source).collect();
        let (undo, left) = (Undo { view, trace, undone, copiers, operations }, self.account.left.len());
        // A file that was never in the tree has only held edits.
        if !view.gaps.is_empty() {
            self.undo_applied(&undo)?;
        }
        self.open_again(view, undone, operations)?;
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
        let held =
            Vec::from_iter(held.filter(|each| is_whole || !is_of_an_undo(&view.source(each.source).edit.op)));
        // It may have been in the tree when the file was deleted, and then the deleter never saw the lines it removed.
        let stays_deleted = view.entry.is_none() && !view.gaps.is_empty() && !undo.is_undone(view.named_by);
        if is_whole && stays_deleted && held.iter().any(|each| undo.removes_lines(each.source)) {
            let deleter = view.source(view.named_by).clone();
            self.account.left.push((undo.left(None, "the file has been deleted".into()), Some(deleter)));
        }
        // Such an edit strikes out held lines. As a claim, its drop cannot be overruled by a decision that takes it unaware.
        self.file(view).is_claimed |=
            held.iter().any(|it| !it.builds_on.is_empty() || !it.settles.is_empty());
        self.drop_all(view, &held, &[]);
        Ok(())
    }

    fn undo_applied(&mut self, undo: &Undo) -> Result<()> {
        let view = undo.view;
        let mut lines = Lines::new(undo);
        undo.trace.edits.iter().rev().for_each(|edit| lines.take_back(edit));
        let mut exposed = lines.guard_the_returned();
        let restores = lines.shown.values().any(|place| matches!(place, Place::Gone(_)));
        let (mut rewrite, mut left, is_emptied) = lines.finish();
        let lost = undo.trace.edits.iter().filter(|edit| !edit.settles.is_empty());
        for by in lost.filter_map(|edit| edit.taken_by).filter(|&by| !undo.is_undone(by)) {
            let reason = "what its decision chose and dropped stays so, as that was decided again".into();
            left.push((undo.left(None, reason), Some(view.source(by).clone())));
        }
        let (entry, delete) = undo.name(&mut left);
        exposed.retain(|_| view.entry.is_some());
        exposed.extend(undo.closed_edits());
        // A file goes with its creator's lines, and so does one that a decision made of them.
        let is_theirs = undo.is_undone(0) || !rewrite.is_empty() && view.carried.iter().any(|it| it.by == 0);
        let goes = is_theirs && is_emptied;
        // One change cannot both bring lines back and delete their file, and they must not be lost with it.
        let is_contested = delete.is_some_and(|delete| !delete.unseen.is_empty());
        let stays = view.entry.clone().filter(|_| entry.is_none() && is_contested && !goes && restores);
        left.extend(stays.iter().map(|_| {
            (undo.left(None, "the file stays, as it has lines back that a delete would lose".into()), None)
        }));
        let writer = delete.filter(|_| stays.is_none() && !goes).and_then(|delete| undo.later_writer(delete));
        left.extend(writer.map(|by| {
            (
                undo.left(None, "the file stays, as it has since been changed".into()),
                Some(view.source(by).clone()),
            )
        }));
        let stays = stays.or(writer.and(view.entry.clone()));
        match entry.or(stays).filter(|_| !goes) {
            Some(mut entry) => {
                let removed = Vec::from_iter(rewrite.removed()?.into_iter().cloned());
                let becomes_link = !rewrite.is_empty() || view.last_entry.mode != Mode::Symlink;
                if entry.mode == Mode::Symlink && becomes_link && !rewrite.leaves_a_target() {
                    entry.mode = Mode::File;
                }
                // Lines that someone adds meanwhile must contend with this, or they would be in the link's target.
                if entry.mode == Mode::Symlink && view.last_entry.mode != Mode::Symlink {
                    rewrite.spend(0..view.total_lines);
                }
                match rewrite.replacements(self.file(view)) {
                    Ok(replacements) if replacements.is_empty() => {}
                    Ok(replacements) => {
                        self.file(view).replace(view, replacements, &[])?;
                        self.account.remove(view, &removed);
                    }
                    Err(cause) => left.push((undo.left(None, cause.message), None)),
                }
                if Some(&entry) != view.entry.as_ref() {
                    self.file(view).name(view, Some(entry), &[])?;
                }
            }
            None => {
                let unseen = delete.filter(|_| !goes).map_or(&[][..], |delete| &delete.unseen);
                let is_last = delete.is_some_and(|delete| delete.source == view.named_by);
                let edited = view.conflicts.iter().filter(|it| it.kind == ConflictKind::DeletedAndEdited);
                let editors =
                    edited.flat_map(|it| &it.contenders).filter(|each| !each.in_tree).map(|each| each.source);
                let (own, others): (Vec<_>, Vec<_>) = editors.partition(|&each| undo.is_undone(each));
                exposed.retain(|maker| !goes && !unseen.contains(maker));
                if view.entry.is_some()
                    || !own.is_empty()
                    || !is_last && !unseen.is_empty()
                    || !exposed.is_empty()
                {
                    // Deleting it again closes the conflict only for the edits that are undone.
                    let unseen = [unseen, &others, &exposed].concat();
                    self.file(view).name(view, None, &[])?;
                    self.file(view).unsee(view, &unseen);
                    self.tolerant.extend((!unseen.is_empty()).then_some(view.file));
                    self.account.remove(view, if view.entry.is_some() { &rewrite.standing } else { &[] });
                }
                // What came with the file's return may go with it again.
                let returns = undo.trace.names.windows(2).filter(|pair| pair[0].deletes && !pair[1].deletes);
                let returned = BTreeSet::from_iter(returns.map(|pair| view.source(pair[1].source).edit.op));
                let mut edits = undo.trace.edits.iter().filter(|edit| !edit.hunks.is_empty());
                let is_more = edits.any(|edit| !returned.contains(&view.source(edit.source).edit.op))
                    || restores && view.entry.is_none();
                if is_more && !rewrite.is_empty() && !goes {
                    left = vec![(
                        undo.left(None, "the file has been deleted".into()),
                        delete.map(|delete| view.source(delete.source).clone()),
                    )];
                }
            }
        }
        self.account.left.extend(left);
        Ok(())
    }
}

impl<'a> Undo<'a> {
    fn is_undone(&self, source: SourceIx) -> bool {
        self.undone.contains_key(&self.view.source(source).edit.op)
    }

    fn signed(&self, source: SourceIx) -> Option<&'a Edit> {
        let EditId { op, index } = self.view.source(source).edit;
        self.operations.get(&op)?.op.edits().get(index as usize)
    }

    fn is_decision(&self, source: SourceIx) -> bool {
        self.signed(source).is_some_and(|edit| !edit.settles().is_empty())
    }

    fn removes_lines(&self, source: SourceIx) -> bool {
        let Some(Edit::Content { hunks, .. }) = self.signed(source) else { return false };
        hunks.iter().any(|hunk| hunk.spends.iter().map(|span| span.count).sum::<u32>() > 1)
    }

    /// If this takes back the undo of a decision, the writers of the lines which that undo holds.
    fn held_again(&self) -> Option<BTreeSet<EditId>> {
        let mut writers = None;
        for edit in held_among(self.view, self.undone).filter_map(|source| self.signed(source)) {
            if let Edit::Content { hunks, keeps, terms, .. } = edit
                && (terms.manner == Manner::Waits || !keeps.is_empty())
            {
                let copied = hunks.iter().flat_map(|hunk| &hunk.lines).filter_map(|piece| match piece {
                    Piece::Copy(span) => Some(span.edit),
                    _ => None,
                });
                writers.get_or_insert_with(BTreeSet::new).extend(copied);
            }
        }
        writers
    }

    /// A decision that only put undone edits in the tree goes with them.
    fn covers(&self, edit: &Traced) -> bool {
        let own = self.view.source(edit.source).edit;
        let mut added = edit.hunks.iter().flat_map(|hunk| &hunk.added);
        self.is_undone(edit.source)
            || !edit.settles.is_empty()
                && edit
                    .settles
                    .iter()
                    .all(|it| self.is_undone(it.source) && !self.copiers.contains(&it.source))
                && added.all(|run| self.view.source(run.edit).edit != own)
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
        // Format 1 has only the clocks to go by. So has a line that lies between the gaps of undone edits.
        let is_later = |&it: &SourceIx| !self.is_undone(it) && self.view.source(it).stamp > *stamp;
        let mut writers = self.view.lines.origins.iter().map(|run| run.edit);
        let maker = makers.clone().find(|it| names_them && !self.is_undone(*it) || is_later(it));
        maker.or_else(|| makers.next().and(writers.find(|it| is_later(it) && is_new(self.view.source(*it)))))
    }

    /// The edits of a deleted file whose conflict an undone change closed, by deleting the file again.
    fn closed_edits(&self) -> impl Iterator<Item = SourceIx> {
        let deletes = self.trace.names.rsplit(|named| !named.deletes).next().unwrap_or_default();
        let closings = deletes.windows(2).filter(|pair| self.is_undone(pair[1].source));
        let closed =
            closings.flat_map(|pair| pair[0].unseen.iter().filter(|it| !pair[1].unseen.contains(it)));
        closed.copied().filter(|&edit| !self.is_undone(edit))
    }

    /// The path and the mode, each as the last change that stays left it; or else the delete that stays.
    fn name(&self, left: &mut Vec<(Left, Option<Source>)>) -> (Option<Entry>, Option<&'a Named>) {
        let Some((first, later)) = self.trace.names.split_first() else {
            return (self.view.entry.clone(), None);
        };
        let on_names = self.trace.edits.iter().filter(|edit| edit.track == TrackKind::Name);
        let covered = BTreeSet::from_iter(on_names.filter(|edit| self.covers(edit)).map(|edit| edit.source));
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

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Standing(usize),
    Gone(usize),
}

/// A file's lines, as edits are taken back, newest first.
struct Lines<'a> {
    undo: &'a Undo<'a>,
    rewrite: Rewrite<'a>,
    standing: FxHashMap<LineId, usize>,
    gone: Vec<(Line<'a>, &'a Gone)>,
    /// By line and the edit that took it out, and by line alone.
    gone_by: FxHashMap<(LineId, Option<SourceIx>), usize>,
    /// Where each line that the file should have is.
    shown: FxHashMap<LineId, Place>,
    /// The edits that are taken back whole.
    covered: FxHashSet<SourceIx>,
    /// Each line that had to stay as another edit made it, and that edit.
    rewritten: BTreeSet<(u32, SourceIx)>,
    /// The gaps where a line cannot come back, as what replaced it is gone.
    lacking: BTreeMap<LineId, Option<u32>>,
    /// The places of the lines that stay although a decision that is taken back had brought them back.
    spared: Vec<u32>,
}

impl<'a> Lines<'a> {
    fn new(undo: &'a Undo<'a>) -> Self {
        let (rewrite, mut gone, mut gone_by) = (Rewrite::new(undo.view), Vec::new(), FxHashMap::default());
        for run in &undo.trace.gone {
            // A copy needs no text, but it must be known where one has no newline, and which to give it.
            let text: &[u8] = if run.is_crlf { b"\r\n" } else { b"\n" };
            gone.extend(run_of(undo.view, run.lines).map(|line| (Line { text: text.into(), ..line }, run)));
            if let (Some(text), Some((last, _))) = (&run.unfinished, gone.last_mut()) {
                last.text = text[..].into();
            }
        }
        for (at, (line, run)) in gone.iter().enumerate() {
            gone_by.extend(line.id().into_iter().flat_map(|id| [((id, Some(run.by)), at), ((id, None), at)]));
        }
        let standing = FxHashMap::from_iter(ids(&rewrite.standing).zip(0..));
        let shown = standing.iter().map(|(&id, &at)| (id, Place::Standing(at))).collect();
        let covered = undo.trace.edits.iter().filter(|it| it.taken_by.is_none() && undo.covers(it));
        let covered = covered.map(|edit| edit.source).collect();
        Self {
            undo,
            rewrite,
            standing,
            gone,
            gone_by,
            shown,
            covered,
            rewritten: BTreeSet::new(),
            lacking: BTreeMap::new(),
            spared: Vec::new(),
        }
    }

    fn ids(&self, runs: &'a [Span<SourceIx>]) -> impl Iterator<Item = LineId> + use<'a> {
        ids_of(self.undo.view, runs)
    }

    /// A line can be in the file for two reasons: a decision brought it back, and the edit that had removed it was
    /// undone. That undo has nothing to put in, so it spends the line's gaps, and the line then outlives the decision.
    ///
    /// Gives the makers of the gaps beside the lines that such a decision put in and that stay. No delete that is
    /// older than the decision has seen those lines.
    fn guard_the_returned(&mut self) -> Vec<SourceIx> {
        let (undo, view) = (self.undo, self.undo.view);
        let (mut removed, mut by_undone, mut by_others) =
            <(FxHashSet<_>, FxHashSet<_>, FxHashSet<_>)>::default();
        for edit in undo.trace.edits.iter().filter(|edit| self.covered.contains(&edit.source)) {
            let [added, gone] = net(view, edit);
            let settled = BTreeSet::from_iter(edit.settles.iter().map(|it| view.source(it.source).edit));
            let restored = added.into_iter().filter(|id| !settled.is_empty() && !settled.contains(&id.0));
            if undo.is_undone(edit.source) { &mut by_undone } else { &mut by_others }.extend(restored);
            removed.extend(gone);
        }
        let mut unseen = Vec::new();
        for (at, makers) in returned(view) {
            let line = self.rewrite.standing[at].id();
            let Some(id) = line.filter(|id| !undo.undone.contains_key(&id.0.op)) else { continue };
            if self.shown.contains_key(&id) && (by_undone.contains(&id) || by_others.contains(&id)) {
                unseen.extend(makers);
            }
            if makers.iter().any(|maker| self.covered.contains(maker)) {
                continue;
            }
            let is_decided = makers.iter().any(|&maker| undo.is_decision(maker));
            let is_marked = makers[0] == makers[1] && !is_decided;
            match self.shown.get(&id) {
                Some(Place::Standing(_)) if is_decided && removed.contains(&id) => {
                    self.rewrite.spend(at as u32..at as u32 + 1)
                }
                // Where later edits have hidden whether there was a mark, only an undo of the decision itself removes it.
                None if by_others.contains(&id) || is_marked && by_undone.contains(&id) => {
                    self.shown.insert(id, Place::Standing(at));
                    self.spared.push(at as u32);
                }
                _ => {}
            }
        }
        unseen
    }

    fn take_back(&mut self, edit: &'a Traced) {
        // Of an edit that a decision took along with others, it takes back what that decision did for it.
        let remover = edit.taken_by.unwrap_or(edit.source);
        if self.covered.contains(&remover) == edit.taken_by.is_some()
            || self.undo.copiers.contains(&edit.source)
        {
            return;
        }
        let all = |runs: fn(&TracedHunk) -> &Vec<Span<SourceIx>>| {
            FxHashSet::from_iter(edit.hunks.iter().flat_map(|hunk| self.ids(runs(hunk))))
        };
        let (removed, added) = (all(|hunk| &hunk.removed), all(|hunk| &hunk.added));
        for hunk in &edit.hunks {
            let new = Vec::from_iter(self.ids(&hunk.added).filter(|id| !removed.contains(id)));
            let (moved, old): (Vec<_>, Vec<_>) = self.ids(&hunk.removed).partition(|id| added.contains(id));
            for id in moved.into_iter().filter(|id| self.shown.contains_key(id)).collect::<Vec<_>>() {
                self.shown.extend(self.gone_by.get(&(id, Some(remover))).map(|&at| (id, Place::Gone(at))));
            }
            let are_left = Vec::from_iter(new.iter().map(|id| self.shown.remove(id).is_some()));
            let (is_any_left, mut is_whole) = (are_left.contains(&true), true);
            for (number, &id) in old.iter().enumerate() {
                let own = self.gone_by.get(&(id, Some(remover))).copied();
                let last = own.or(self.gone_by.get(&(id, None)).copied());
                let is_due = match new.len() {
                    // A deleted line may have come back some other way, and been rewritten since.
                    0 => {
                        !is_opaque(&self.undo.view.lines) && last.is_none_or(|at| self.rewriter(at).is_none())
                    }
                    // Where it replaced line for line, a line that another has changed since is theirs now.
                    count if count == old.len() => are_left[number],
                    _ => is_any_left,
                };
                let standing =
                    self.standing.get(&id).filter(|_| own.is_none()).map(|&at| Place::Standing(at));
                match standing.or(last.map(Place::Gone)) {
                    _ if self.shown.contains_key(&id) => {}
                    Some(place) if is_due && (own.is_some() || edit.taken_by.is_none()) => {
                        _ = self.shown.insert(id, place)
                    }
                    // It was there before the undone edits, and is there after them.
                    _ if self.standing.contains_key(&id) => {
                        _ = self.shown.insert(id, Place::Standing(self.standing[&id]))
                    }
                    _ => {
                        is_whole = false;
                        match last {
                            Some(at) => self
                                .lacking
                                .extend(edit.taken_by.is_none().then(|| (id, Some(self.gone[at].1.at)))),
                            // It replaced a held line, and so a decision that took both never put that in the tree.
                            None => {
                                let at = new.iter().find_map(|id| self.standing.get(id));
                                self.lacking.insert(id, at.map(|&at| at as u32));
                            }
                        }
                        self.rewritten
                            .extend(last.filter(|_| new.is_empty()).and_then(|at| self.rewriter(at)));
                    }
                }
            }
            for (id, _) in new.iter().zip(are_left).filter(|(_, is_left)| !is_left) {
                let Some(&at) = self.gone_by.get(&(*id, None)) else { continue };
                let gone = self.gone[at].1;
                let is_lacking = !is_whole && !self.covered.contains(&gone.by);
                let is_rewritten = old.is_empty() || is_any_left;
                self.rewritten.extend(
                    self.rewriter(at).filter(|_| is_rewritten).or(is_lacking.then_some((gone.at, gone.by))),
                );
            }
        }
    }

    /// Where a gone line was, and the edit that put others in its place, unless that is taken back too.
    fn rewriter(&self, gone: usize) -> Option<(u32, SourceIx)> {
        let gone = self.gone[gone].1;
        (gone.is_replaced && !self.covered.contains(&gone.by)).then_some((gone.at, gone.by))
    }

    /// The edit that gives the file those lines, what it has to leave, and whether no line remains.
    fn finish(mut self) -> (Rewrite<'a>, Vec<(Left, Option<Source>)>, bool) {
        let undo = self.undo;
        self.shown.retain(|(writer, _), _| !undo.undone.contains_key(&writer.op));
        let is_shown = |line: &Line, place| line.id().is_some_and(|id| self.shown.get(&id) == Some(&place));
        let going = self
            .rewrite
            .standing
            .iter()
            .enumerate()
            .filter(|(at, line)| !is_shown(line, Place::Standing(*at)));
        for at in Vec::from_iter(going.map(|(at, _)| at as u32)) {
            self.rewrite.put(at..at + 1, Vec::new());
        }
        let coming = self.gone.iter().enumerate().filter(|(at, (line, _))| is_shown(line, Place::Gone(*at)));
        let held = undo.held_again();
        for (_, (line, gone)) in coming {
            // The decision may have given the line a second place, and another undo may be putting it in the first.
            if held.as_ref().zip(line.id()).is_some_and(|(held, (writer, _))| !held.contains(&writer)) {
                let end = undo.view.total_lines.min(gone.at + OTHER_PLACES);
                self.rewrite.spend(gone.at.saturating_sub(OTHER_PLACES)..end);
            }
            self.rewrite.put(gone.at..gone.at, vec![line.clone()]);
        }
        let left = self.rewritten.iter().map(|&(at, by)| {
            let reason = format!("line {} has since been changed", at + 1);
            (undo.left(Some(at), reason), Some(undo.view.source(by).clone()))
        });
        self.lacking.retain(|id, _| !self.shown.contains_key(id) && !undo.undone.contains_key(&id.0.op));
        let lacking =
            BTreeSet::from_iter(self.lacking.into_values()).into_iter().filter(|_| self.rewritten.is_empty());
        let lacking = lacking.map(|at| {
            let reason = match at {
                Some(at) => format!(
                    "what it replaced at line {} stays out, as others have since changed the lines there",
                    at + 1
                ),
                None => {
                    "a line that it removed stays out, as that was held and has no place in the file".into()
                }
            };
            (undo.left(at, reason), None)
        });
        let spared = self.spared.iter().map(|&at| {
            let reason =
                format!("line {} stays, as the edit that had removed it may have been undone too", at + 1);
            (undo.left(Some(at), reason), None)
        });
        (self.rewrite, left.chain(lacking).chain(spared).collect(), self.shown.is_empty())
    }
}
