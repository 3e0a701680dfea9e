//! Taking operations back, while everyone else's later work stays.

use std::collections::BTreeSet;

use ogv_core::{
    ConflictKind, Edit, EditId, Entry, FileView, OpId, Piece, Result, Signed, Span, TrackKind, fail,
    split_lines,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Draft;
use crate::contest::Contest;
use crate::diff::diff;
use crate::hunks::{Replacement, require_whole};
use crate::line::is_opaque;
use crate::weave::{Weave, Written, length, lookup};

/// One file's edits, and the operations to take back.
struct Undo<'a> {
    edits: FxHashMap<EditId, &'a Edit>,
    undone: &'a BTreeSet<OpId>,
}

impl Draft {
    /// Takes back what is left of `undone` in one file, and gives restored lines their earlier authors.
    /// The view has every line and conflict, and `history` is every operation on the file.
    pub fn undo<'a>(
        &mut self,
        view: &FileView,
        history: impl IntoIterator<Item = &'a Signed>,
        undone: &BTreeSet<OpId>,
    ) -> Result<()> {
        require_whole(view)?;
        let numbered = history.into_iter().flat_map(|signed| {
            (0..).zip(signed.op.edits()).map(|(index, edit)| (EditId { op: signed.id, index }, edit))
        });
        let undo =
            Undo { edits: numbered.filter(|(id, edit)| edit.file(*id) == view.file).collect(), undone };
        let is_undone = |source| undone.contains(&view.source(source).edit.op);
        let weave = Weave::new(view, &undo.edits)?;
        let lines = undo.lines(&weave, is_opaque(&view.lines));
        let entry = undo.entry(view)?.filter(|_| !(is_undone(0) && lines.is_empty()));

        let edited_by_undone_only = view.conflicts.iter().any(|conflict| {
            let mut unseen = conflict.contenders.iter().filter(|each| !each.in_tree);
            conflict.kind == ConflictKind::DeletedAndEdited && unseen.all(|each| is_undone(each.source))
        });
        // Quiet copies are not dropped: another author made the same change, and has not taken it back.
        if entry.is_some() {
            let standing = weave.order().map(|at| &weave.strands[at]).filter(|strand| strand.standing);
            let before = Vec::from_iter(standing.map(|it| it.written));
            let mut replacements = undo.replacements(&before, &lines)?;
            claim_former_places(&weave, &before, &lines, &mut replacements);
            if !replacements.is_empty() {
                self.file(view).replace(view, replacements, &[])?;
            }
        }
        if entry != view.entry || edited_by_undone_only {
            self.file(view).name(view, entry, &[])?;
        }
        for &(applied, copy) in view.quiet_copies.iter().filter(|(_, copy)| is_undone(*copy)) {
            let names = matches!(lookup(&undo.edits, view.source(copy).edit)?, Edit::Name { .. });
            let track = if names { TrackKind::Name } else { TrackKind::Content };
            self.file(view).drop_edit(view, track, copy, &[applied]);
        }
        let contest = Contest::new(view, self.file(view));
        self.drop_with_attempts(&contest, contest.held.keys().copied().filter(|&it| is_undone(it)).collect());
        Ok(())
    }
}

/// Spends the gap at every other place where a restored line once stood. Another undo or a decision could put
/// it back there, and must contend with this one.
fn claim_former_places(weave: &Weave, before: &[Written], after: &[Written], change: &mut Vec<Replacement>) {
    let restored = &FxHashSet::from_iter(after) - &FxHashSet::from_iter(before);
    let (mut gap, mut unspent) = (0, BTreeSet::new());
    for strand in weave.order().map(|at| &weave.strands[at]) {
        gap += u32::from(strand.standing);
        let next = change.get(change.partition_point(|each| each.at.end < gap));
        if restored.contains(&strand.written) && next.is_none_or(|each| each.at.start > gap) {
            unspent.insert(gap);
        }
    }
    change.extend(unspent.into_iter().map(|gap| Replacement { at: gap..gap, pieces: Vec::new() }));
    change.sort_by_key(|each| each.at.start);
}

impl Undo<'_> {
    /// A decision that only put undone edits in the tree goes with them.
    fn covers(&self, edit: EditId) -> bool {
        let (Edit::Content { settles, .. } | Edit::Name { settles, .. }) = self.edits[&edit] else {
            return self.undone.contains(&edit.op);
        };
        self.undone.contains(&edit.op)
            || (!settles.is_empty() && settles.iter().all(|settled| self.undone.contains(&settled.op)))
    }

    /// The lines that the file should have.
    fn lines(&self, weave: &Weave, opaque: bool) -> Vec<Written> {
        let written = |at: usize| weave.strands[at].written;
        let mut shown = Vec::from_iter(weave.strands.iter().map(|strand| strand.standing));
        let mut places: FxHashMap<Written, usize> =
            (0..shown.len()).filter(|&at| shown[at]).map(|at| (written(at), at)).collect();
        // A deleted line may have come back some other way, and been rewritten since.
        let mut rewritten = BTreeSet::new();
        for step in weave.steps.iter().rev() {
            if !self.covers(step.edit) {
                rewritten
                    .extend(step.removed.iter().filter(|_| !step.added.is_empty()).map(|&at| written(at)));
                continue;
            }
            let left = Vec::from_iter(step.added.clone().map(|at| places.remove(&written(at))));
            left.iter().flatten().for_each(|&at| shown[at] = false);
            let any_left = left.iter().any(Option::is_some);
            for (number, &at) in step.removed.iter().enumerate() {
                let due = match left.len() {
                    0 => !opaque && !rewritten.contains(&written(at)),
                    // Where it replaced line for line, a line that another has changed since is theirs now.
                    added if added == step.removed.len() => left[number].is_some(),
                    _ => any_left,
                };
                if due && !places.contains_key(&written(at)) {
                    places.insert(written(at), at);
                    shown[at] = true;
                }
            }
        }
        let lines = weave.order().filter(|&at| shown[at]).map(written);
        lines.filter(|(writer, _)| !self.undone.contains(&writer.op)).collect()
    }

    /// The path, the mode and whether the file exists, each as the last change that stays left it.
    fn entry(&self, view: &FileView) -> Result<Option<Entry>> {
        let (mut chain, mut at) = (Vec::new(), view.source(view.named_by).edit);
        while let Edit::Name { change: Some(rename), .. } = lookup(&self.edits, at)? {
            chain.push((at, &rename.entry));
            at = rename.spends;
        }
        let mut before = lookup(&self.edits, at)?.entry().expect("a name starts at a creation");
        let (mut entry, mut exists, mut existed) = (before.clone(), true, true);
        // What the last undone change left, and what takes its place. Later changes that end up there again,
        // such as a move and its undo, cancel out.
        let (mut left, mut instead) = (before, before.clone());
        for (edit, after) in chain.into_iter().rev() {
            let stays = !self.covers(edit);
            // Deleting again only closes a conflict, and must not put the first delete beyond undo.
            if stays && after.is_some() != existed {
                exists = after.is_some();
            }
            existed = after.is_some();
            let Some(after) = after else { continue };
            if stays && after.path != before.path {
                entry.path = if after.path == left.path { &instead } else { after }.path.clone();
            }
            if stays && after.mode != before.mode {
                entry.mode = if after.mode == left.mode { &instead } else { after }.mode;
            }
            if !stays {
                (left, instead) = (after, entry.clone());
            }
            before = after;
        }
        Ok(exists.then_some(entry))
    }

    fn replacements(&self, before: &[Written], after: &[Written]) -> Result<Vec<Replacement>> {
        // A line that once ended the file may lack its newline. If others follow it now, it gets one.
        let (mut finished, mut ends) = (FxHashMap::default(), FxHashMap::default());
        for (at, &(writer, number)) in after.iter().enumerate() {
            let edit = lookup(&self.edits, writer)?;
            let end =
                ends.entry(writer).or_insert_with(|| (edit.pieces().map(length).sum(), edit.pieces().last()));
            match *end {
                (_, Some(Piece::Blob(_))) if after.len() > 1 => {
                    fail!(
                        Invalid,
                        "others have added lines to what was a large or binary file; undo those too"
                    )
                }
                (count, Some(Piece::Text(text))) if number + 1 == count && at + 1 < after.len() => {
                    let last = split_lines(text).last().filter(|_| !text.ends_with(b"\n"));
                    finished.extend(last.map(|last| (at, Piece::Text([last, b"\n"].concat().into()))));
                }
                _ => {}
            }
        }
        let wanted = after.iter().enumerate().map(|(at, line)| (!finished.contains_key(&at)).then_some(line));
        let changes = diff(before.iter().map(Some), wanted);
        let replacements = changes.into_iter().map(|change| {
            let mut pieces = Vec::new();
            for at in change.after {
                let (edit, start) = after[at];
                match (finished.remove(&at), pieces.last_mut()) {
                    (Some(text), _) => pieces.push(text),
                    (_, Some(Piece::Copy(run))) if (run.edit, run.start + run.count) == after[at] => {
                        run.count += 1
                    }
                    _ => pieces.push(Piece::Copy(Span { edit, start, count: 1 })),
                }
            }
            Replacement { at: change.before.start as u32..change.before.end as u32, pieces }
        });
        Ok(replacements.collect())
    }
}
