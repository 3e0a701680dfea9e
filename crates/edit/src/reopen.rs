//! Opens again what an undone decision had settled.
//!
//! A settled edit can never apply, so the undo signs it again: the same gaps, copies of its lines, and waiting.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    Credit, Dropped, Edit, EditId, FileView, Hunk, OpId, Piece, Result, Signed, SourceIx, Span, Terms,
    TrackKind, fail,
};

use crate::hunks::FileDraft;
use crate::{Draft, Undone};

/// The settled edits that an undo opens again: those that undone decisions settled, and the equal edits that were
/// dropped in favour of undone ones. Only the undone operations that are `due` count.
pub(crate) fn reopened<'a>(
    view: &'a FileView,
    undone: &'a Undone,
    due: &'a Undone,
) -> impl Iterator<Item = &'a Dropped> {
    let op = |source: SourceIx| view.source(source).edit.op;
    let edits = view.trace.iter().flat_map(|trace| &trace.edits);
    let applied = edits.filter(move |edit| edit.taken_by.is_none() && due.contains_key(&op(edit.source)));
    // Whoever builds on an edit of format 1 drops its quiet copies, and has decided nothing by that.
    let builders = applied.clone().filter(|edit| !edit.hunks.is_empty() && edit.settles.is_empty());
    let builders = BTreeSet::from_iter(builders.map(|edit| op(edit.source)));
    let dropped = applied.flat_map(move |edit| {
        let is_incidental = edit.hunks.is_empty() && edit.keeps && builders.contains(&op(edit.source));
        edit.settles.iter().filter(move |_| !is_incidental).chain(&edit.twins)
    });
    dropped.filter(move |dropped| !undone.contains_key(&op(dropped.source)))
}

impl Draft {
    pub(crate) fn open_again(
        &mut self,
        view: &FileView,
        undone: &Undone,
        due: &Undone,
        operations: &BTreeMap<OpId, Signed>,
    ) -> Result<()> {
        let mut found: BTreeMap<EditId, (&Dropped, &Signed, &Edit)> = BTreeMap::new();
        for dropped in reopened(view, undone, due) {
            let (id, signed) =
                (view.source(dropped.source).edit, operations.get(&view.source(dropped.source).edit.op));
            match signed.zip(signed.and_then(|signed| signed.op.edits().get(id.index as usize))) {
                Some((signed, edit)) => found.insert(id, (dropped, signed, edit)),
                None => fail!(Invalid, "the undo needs the operation {}", id.op.short()),
            };
        }
        // A later attempt at a change has taken the place of these.
        let claimed = found.values().filter(|(_, signed, _)| signed.op.is_claimed());
        let remade = BTreeSet::from_iter(claimed.flat_map(|(.., edit)| edit.settles()));
        let mut named = FileDraft::default();
        for (_, &(dropped, signed, edit)) in found.iter().filter(|(id, _)| !remade.contains(id)) {
            let dropper = undone.get(&view.source(dropped.by).edit.op).copied();
            let change = dropper.filter(|_| signed.op.is_claimed()).map(|it| change_of(signed).unwrap_or(it));
            if let Some(edit) = again(view, &mut named, dropped, edit) {
                self.reopened.entry(change).or_default().push(edit);
            }
        }
        self.receipts.extend(named.receipts);
        Ok(())
    }
}

/// The change that a claim belongs to, unless it is in parts, which do not name theirs.
fn change_of(signed: &Signed) -> Option<OpId> {
    let claim = signed.op.claim()?;
    let first = claim.first.map_or(signed.id, |age| age.first);
    claim.lists.iter().all(|it| it.op == first).then_some(first)
}

/// `None` for a drop, and for an edit of a file that never was.
fn again(view: &FileView, draft: &mut FileDraft, dropped: &Dropped, edit: &Edit) -> Option<Edit> {
    let (file, id, settles) = (view.file.0, draft.refer(view, dropped.source), Vec::new());
    // Format 1 cannot say that an edit waits. One that needs its rival can never apply, which is as good. Nor can
    // one that needs both a settled edit and what settled it.
    let keeps =
        [dropped.rival.unwrap_or(dropped.source), dropped.by].map(|kept| draft.refer(view, kept)).into();
    match edit {
        Edit::Create { entry, content, terms } => {
            let (mut credits, mut first) = (Vec::new(), 0);
            let own = |first, end| {
                (first < end).then(|| Credit::new(first, view.source(dropped.source), first, end - first))
            };
            for credit in &terms.credits {
                credits.extend(own(first, credit.first).into_iter().chain([credit.clone()]));
                first = credit.first + credit.lines.count;
            }
            credits.extend(own(first, content.as_ref().map_or(0, Piece::line_count)));
            Some(Edit::Create {
                entry: entry.clone(),
                content: content.clone(),
                terms: Terms { credits, ..Terms::default() },
            })
        }
        _ if view.gaps.is_empty() => None,
        Edit::Name { change, .. } => Some(Edit::Name {
            file,
            change: Some(change.clone()?),
            settles,
            keeps,
            terms: draft.begin(view, TrackKind::Name),
        }),
        Edit::Content { hunks, .. } => {
            let mut next = 0;
            let mut copy = |piece: &Piece| {
                let (start, count) = (next, piece.line_count());
                next += count;
                if let Piece::Copy(_) = piece {
                    piece.clone()
                } else {
                    Piece::Copy(Span { edit: id, start, count })
                }
            };
            let hunks = hunks.iter().map(|it| Hunk {
                spends: it.spends.clone(),
                lines: it.lines.iter().map(&mut copy).collect(),
            });
            let (hunks, terms) = (Vec::from_iter(hunks), draft.begin(view, TrackKind::Content));
            (!hunks.is_empty()).then_some(Edit::Content { file, hunks, settles, keeps, terms })
        }
    }
}
