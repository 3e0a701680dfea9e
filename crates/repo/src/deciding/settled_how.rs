//! Tells whether a decision has taken an edit, dropped it, or merged its file by hand. To reduction, all are settled.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::Target;
use ogv_core::{
    Edit, EditId, Fate, FileId, FileView, Hunk, OpId, Piece, Result, Signed, Span, Wanted, WantedConflicts,
};
use ogv_edit::Undos;
use ogv_edit::{Treatment, Why};

use crate::files::files_of;
use crate::landing::operations::Whole;
use crate::{Landed, Outcome, Snapshot, Standing};

/// Some operations.
type Known = BTreeMap<OpId, Signed>;

fn edit_of(known: &Known, id: EditId) -> Option<&Edit> {
    known.get(&id.op)?.op.edits().get(id.index as usize)
}

fn is_settled(view: &FileView, edit: EditId) -> bool {
    view.fates.iter().any(|it| it.0 == edit && matches!(it.1, Fate::Settled(_)))
}

/// The operation that has deleted a file which had the edits of `own`, unless it is one of those.
pub(crate) fn deleted_by(Outcome { fate, view, .. }: &Outcome, own: &BTreeSet<OpId>) -> Option<OpId> {
    let op = view.source(view.named_by).edit.op;
    (*fate == Standing::Applied && view.entry.is_none() && !own.contains(&op)).then_some(op)
}

/// Whether a decision has joined `file` to another by hand, with no line of the operations `own`.
pub(crate) fn joins_without(decision: &Signed, file: FileId, own: &BTreeSet<OpId>) -> bool {
    Treatment::Merged.is_said_by(&decision.op, file.0)
        && !own.contains(&decision.id)
        && decision.op.body.written().iter().all(|it| quoted(it).is_disjoint(own))
}

struct Decision {
    id: OpId,
    operations: Vec<Signed>,
    /// Its edits, by file.
    made: BTreeMap<FileId, Vec<Edit>>,
    /// The files that it creates.
    created: Vec<FileId>,
    /// The operations whose edits it keeps in the files in question.
    kept: Known,
}

impl Snapshot {
    /// Adds to a result what decisions, and undos of them, have done to the edits of the operations `own`.
    pub(crate) async fn note_settled(&self, landed: &mut Landed, own: &BTreeSet<OpId>) -> Result<()> {
        loop {
            let held_again = self.note_dropped(&mut landed.files, own).await?;
            if self.note_conflicts(landed, &held_again).await? {
                return Ok(());
            }
            // A decision has come between the two reads.
            for file in landed.files.iter_mut().filter(|it| it.fate == Standing::Settled) {
                (file.why, file.merged_in) = (None, None);
            }
        }
    }

    /// Says so in each of `files` that a decision has deleted for its path. The edits of `own` are still applied there.
    pub(crate) async fn note_ousted(&self, files: &mut [Outcome], own: &BTreeSet<OpId>) -> Result<()> {
        let deletes = self.by_id(files.iter().filter_map(|file| deleted_by(file, own)).collect()).await?;
        for file in files {
            let Some(delete) = deleted_by(file, own).and_then(|op| deletes.get(&op)) else { continue };
            if delete.op.ousts(file.view.file) {
                (file.fate, file.why) = (Standing::Settled, Some(Why::Dropped));
            } else if joins_without(delete, file.view.file, own) {
                (file.fate, file.why, file.merged_in) =
                    (Standing::Settled, Some(Why::MergedByHand), Some(delete.id));
            }
        }
        Ok(())
    }

    /// Says why in each of `files` where a decision has dropped an edit of the operations `own`.
    /// Gives the copies of those edits that an undo holds again.
    async fn note_dropped(
        &self,
        files: &mut [Outcome],
        own: &BTreeSet<OpId>,
    ) -> Result<Vec<(FileId, EditId)>> {
        let settled = |file: &Outcome| {
            let fates = file.view.fates.iter().filter(|_| file.fate == Standing::Settled);
            Vec::from_iter(
                fates.copied().filter(|it| matches!(it.1, Fate::Settled(by) if !own.contains(&by.op))),
            )
        };
        let edited = self.by_id(files.iter().flat_map(settled).map(|(edit, _)| edit.op).collect()).await?;
        let Some(first) = edited.values().map(|signed| signed.op.stamp).min() else { return Ok(Vec::new()) };
        let decided = files.iter().filter(|it| !settled(it).is_empty()).map(|it| it.view.file).collect();
        let (undos, mut decisions, mut open) =
            (self.undos_in(&decided, first).await?, BTreeMap::new(), Vec::new());
        let asked = BTreeSet::from_iter(files.iter().map(|file| file.view.file));
        for outcome in files {
            for (id, fate) in settled(outcome) {
                let (file, Some(edit)) = (outcome.view.file, edit_of(&edited, id)) else { continue };
                // The file has the name that was asked for, whoever gave it that.
                if name_of(edit) == Some(outcome.view.entry.as_ref()) {
                    continue;
                }
                let (copy, fate) = self.held_again(file, edit, own, &undos).await?.unwrap_or((id, fate));
                let Fate::Settled(by) = fate else {
                    (outcome.why, outcome.merged_in) = (Some(Why::Contested), None);
                    open.push((file, copy));
                    continue;
                };
                let decision = match decisions.entry(by.op) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(unknown) => unknown.insert(self.decision_in(by.op, &asked).await?),
                };
                let own = own | &[copy.op].into();
                if decision.takes(file, edit, &own) || decision.says_taken(copy) {
                    continue;
                } else if !decision.is_by_hand(file, (edit, by), &own) {
                    (outcome.why, outcome.merged_in) = (Some(Why::Dropped), None);
                } else if outcome.why.is_none() && !decision.is_attempt_at(&own) {
                    outcome.why = Some(Why::MergedByHand);
                    outcome.merged_in = Some(decision.id);
                }
            }
        }
        Ok(open)
    }

    /// Adds to a result the conflicts in which these edits wait, unless one of them has been settled by now.
    async fn note_conflicts(&self, landed: &mut Landed, edits: &[(FileId, EditId)]) -> Result<bool> {
        let read = |&(file, edit): &(FileId, EditId)| {
            let (fates, conflicts) = (vec![edit.op], WantedConflicts::Own(vec![edit.op]));
            (Target::File(file), Wanted { lines: Some(0..0), fates, conflicts })
        };
        let (views, cut) = self.read_at_one_cut(edits.iter().map(read).collect()).await?;
        if views.iter().zip(edits).any(|(view, (_, edit))| is_settled(view, *edit)) {
            return Ok(false);
        }
        for (view, (_, edit)) in views.iter().zip(edits) {
            if let Some(&(_, Fate::Open(id))) = view.fates.iter().find(|it| it.0 == *edit)
                && !landed.conflicts.contains(&id)
            {
                landed.conflicts.push(id);
                landed.met.push(self.outline_from_some(id, &[view], 1, &cut, true).await?);
                landed.token = self.token();
            }
        }
        Ok(true)
    }

    async fn decision_in(&self, op: OpId, files: &BTreeSet<FileId>) -> Result<Decision> {
        let Whole { id, operations, .. } = self.change_of(op).await?;
        let (mut made, mut created, mut kept) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), Vec::new());
        for (file, edit) in operations.iter().flat_map(|it| files_of(it).zip(it.op.edits())) {
            created.extend(matches!(edit, Edit::Create { .. }).then_some(file));
            kept.extend(edit.keeps().iter().filter(|_| files.contains(&file)).map(|it| it.op));
            made.entry(file).or_default().push(edit.clone());
        }
        Ok(Decision { id, kept: self.by_id(kept.into_iter().collect()).await?, made, created, operations })
    }

    /// The last copy of `edit` that the undo of a decision has put back in a conflict, and what has become of that.
    async fn held_again(
        &self,
        file: FileId,
        edit: &Edit,
        own: &BTreeSet<OpId>,
        undos: &Undos,
    ) -> Result<Option<(EditId, Fate)>> {
        let undoing = self.by_id(undos.ops_in(file).collect()).await?;
        if undoing.is_empty() {
            return Ok(None);
        }
        let wanted =
            Wanted { lines: Some(0..0), fates: undoing.keys().copied().collect(), ..Wanted::default() };
        let is_a_copy = |made: &Edit| match edit.pieces().next() {
            Some(_) => quotes(made, edit, own),
            None => {
                made.pieces().next().is_none()
                    && made.hunks().len() == edit.hunks().len()
                    && name_of(made) == name_of(edit)
            }
        };
        let fates = self.read(Target::File(file), wanted).await?.fates.into_iter();
        let held = fates.filter(|(_, fate)| matches!(fate, Fate::Open(_) | Fate::Settled(_)));
        let copies = held.filter(|&(id, _)| edit_of(&undoing, id).is_some_and(is_a_copy));
        Ok(copies.max_by_key(|(id, _)| undoing[&id.op].op.stamp))
    }
}

/// What an edit calls its file, if it says: `Some(None)` for a delete.
pub(crate) fn name_of(edit: &Edit) -> Option<Option<&ogv_core::Entry>> {
    if let Edit::Name { change: Some(change), .. } = edit { Some(change.entry.as_ref()) } else { None }
}

/// Whether one hunk only removes lines, and all that another does.
fn removes_all_of(hunk: &Hunk, other: &Hunk) -> bool {
    let holds = |outer: &Span, inner: &Span| {
        outer.edit == inner.edit
            && outer.start <= inner.start
            && inner.start + inner.count <= outer.start + outer.count
    };
    hunk.lines.is_empty()
        && other.spends.iter().all(|inner| hunk.spends.iter().any(|outer| holds(outer, inner)))
}

fn lines_in(piece: &Piece) -> u32 {
    match piece {
        Piece::Text(text) => ogv_core::count_lines(text),
        Piece::Blob(_) => 1,
        Piece::Copy(span) => span.count,
    }
}

impl Decision {
    fn edits_in(&self, file: FileId) -> &[Edit] {
        self.made.get(&file).map_or(&[], Vec::as_slice)
    }

    /// Whether it is no decision, but a later form of the change `own`, which its author's client has made again.
    fn is_attempt_at(&self, own: &BTreeSet<OpId>) -> bool {
        self.operations.iter().filter_map(|it| it.op.attempt()).any(|it| own.contains(&it.change))
    }

    /// Whether it says that it does an edit's work, although it quotes no line of that.
    fn says_taken(&self, edit: EditId) -> bool {
        self.operations.iter().any(|it| Treatment::Taken.is_said_by(&it.op, edit))
    }

    /// Whether it has changes of its own where `edit` could have gone, which its edit `by` settles. Nobody can tell whether
    /// those stand for that edit.
    fn is_by_hand(&self, file: FileId, (edit, by): (&Edit, EditId), own: &BTreeSet<OpId>) -> bool {
        let created = self.created.iter().flat_map(|file| self.edits_in(*file).first());
        let mut here = self.edits_in(file).iter().chain(created);
        match edit {
            Edit::Name { .. } => false,
            // Its lines may go to the file that has its path.
            Edit::Create { .. } => self.made.values().flatten().any(writes_anew),
            Edit::Content { .. } => {
                let settler = self.operations.iter().find(|it| it.id == by.op);
                let settler = settler.and_then(|it| it.op.edits().get(by.index as usize));
                // A change that settles only the edits of others is what it has kept of those.
                let is_for_it = |made: &Edit| {
                    settler == Some(made) || made.settles().iter().all(|it| own.contains(&it.op))
                };
                let removes = edit.pieces().next().is_none();
                here.any(|made| writes_anew(made) || removes && !made.hunks().is_empty() && is_for_it(made))
            }
        }
    }

    /// Whether the tree has what `edit` did after this, or a new file in place of that.
    fn takes(&self, file: FileId, edit: &Edit, own: &BTreeSet<OpId>) -> bool {
        let here = Vec::from_iter(self.edits_in(file));
        let kept = here.iter().flat_map(|made| made.keeps()).filter_map(|&id| edit_of(&self.kept, id));
        let kept = Vec::from_iter(kept);
        match edit {
            Edit::Name { change: None, .. } => true,
            // It was made again in the file that its own has been joined to.
            _ if here.iter().any(|made| {
                made.keeps() == [file.0; 2] && made.settles().iter().any(|it| own.contains(&it.op))
            }) =>
            {
                true
            }
            Edit::Name { .. } => here.iter().chain(&kept).any(|made| name_of(made) == name_of(edit)),
            Edit::Content { hunks, .. } if edit.pieces().next().is_none() => {
                let is_gone = |hunk| kept.iter().flat_map(|it| it.hunks()).any(|it| removes_all_of(it, hunk));
                hunks.iter().all(is_gone)
            }
            // Lines may go to another file: one that has the path, or is made anew.
            Edit::Create { .. } => self.made.values().flatten().any(|made| {
                let is_remade = edit.pieces().next().is_none() && made.entry() == edit.entry();
                // The lines of the change's other files say nothing of this one.
                let has_its_lines = made.terms().credits.iter().any(|it| it.lines.edit == file.0);
                is_remade || has_its_lines || quotes(made, edit, &BTreeSet::new())
            }),
            Edit::Content { .. } => {
                let mut created = self.created.iter().flat_map(|file| self.edits_in(*file).first());
                here.iter().any(|made| quotes(made, edit, own)) || created.any(|made| quotes(made, edit, own))
            }
        }
    }
}

/// The operations whose lines an edit copies or credits.
fn quoted(edit: &Edit) -> BTreeSet<OpId> {
    let copied =
        edit.pieces().filter_map(|it| if let Piece::Copy(span) = it { Some(span.edit.op) } else { None });
    copied.chain(edit.terms().credits.iter().map(|credit| credit.lines.edit.op)).collect()
}

/// Whether `made` has lines of the operations `own`, or lines that `edit` had copied.
fn quotes(made: &Edit, edit: &Edit, own: &BTreeSet<OpId>) -> bool {
    let (theirs, only_copies) = (quoted(made), !writes_anew(edit));
    // A blob has no credit.
    !theirs.is_disjoint(own)
        || edit.blobs().any(|blob| made.blobs().any(|it| it == blob))
        || only_copies && !theirs.is_disjoint(&quoted(edit))
}

/// Whether an edit has lines that it neither copies nor credits.
pub(crate) fn writes_anew(edit: &Edit) -> bool {
    let written = edit.pieces().filter(|piece| !matches!(piece, Piece::Copy(_))).map(lines_in);
    written.sum::<u32>() > edit.terms().credits.iter().map(|credit| credit.lines.count).sum()
}
