//! While a decision stands undone, each edit that it settled is held, or has been decided again.
//!
//! Only the first undo of a decision makes a copy of such an edit, and later ones rely on that. So whoever undoes
//! an undo must see what has become of every copy, in whichever file.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::mem::discriminant;

use ogv_core::{Edit, EditId, Fate, FileId, Manner, OpId, Signed};

use crate::plan::facts::{Facts, Planning, owned};
use crate::plan::operations::copied_by;
use crate::plan::undos::Undos;
use crate::{Draft, UNDO_LABEL, Undone, Unsettled, adopter, left_undone, settled_anew};

/// What an undo's draft lacks, if it is to lose no edit.
#[derive(Default)]
struct Owed {
    /// Held copies that it must not drop.
    spared: BTreeSet<EditId>,
    /// Settled edits that have no copy left.
    lost: BTreeSet<EditId>,
    /// Edits that it holds again, although a copy has been decided since, and that stands.
    decided: BTreeSet<EditId>,
}

impl Facts {
    /// Makes `draft` hold again whichever of `unsettled` has no copy left, and gives the copies that it must not drop.
    pub(crate) fn hold_the_owed(
        &self,
        draft: &mut Draft,
        unsettled: &BTreeMap<FileId, Vec<Unsettled>>,
        chosen: &Undone,
        undos: &Undos,
    ) -> Planning<BTreeSet<EditId>> {
        if unsettled.is_empty() {
            return Ok(BTreeSet::new());
        }
        let Owed { spared, lost, decided } = self.owed(draft, unsettled, chosen, undos)?;
        let short = unsettled.values().flatten().filter(|it| it.edits().any(|edit| lost.contains(&edit)));
        let short = Vec::from_iter(short);
        let needed = BTreeSet::from_iter(short.iter().flat_map(|it| it.edits()).map(|edit| edit.op));
        let operations = owned(self.with_claims(needed)?);
        draft.leave_settled(|edit| decided.contains(&edit));
        short.into_iter().try_for_each(|each| draft.hold_again(each, &lost, &operations))?;
        Ok(spared)
    }

    fn owed(
        &self,
        draft: &Draft,
        unsettled: &BTreeMap<FileId, Vec<Unsettled>>,
        chosen: &Undone,
        undos: &Undos,
    ) -> Planning<Owed> {
        let copies = self.copies_from(unsettled.keys().copied().collect(), undos)?;
        let first = |edit| successors(Some(edit), |it| Some(copies.get(it)?.1)).last().unwrap_or(edit);
        let mut reads = BTreeMap::<FileId, BTreeSet<OpId>>::new();
        copies.iter().for_each(|(copy, (file, _))| _ = reads.entry(*file).or_default().insert(copy.op));
        let reads = Vec::from_iter(reads.into_iter().map(|(file, ops)| (file, Vec::from_iter(ops), false)));
        let files = self.with_histories(&self.traces(reads)?, chosen, undos)?;

        let dropped = BTreeSet::from_iter(draft.edits().flat_map(Edit::settles));
        // By their first originals: the edits that need nothing, and the copies that the draft drops.
        let (mut safe, mut spared) = (BTreeSet::from_iter(draft.held_again().map(first)), BTreeMap::new());
        let mut decided = BTreeSet::new();
        for (view, earlier) in &files {
            let void = left_undone(view, earlier, chosen);
            safe.extend(
                settled_anew(view, earlier, chosen)
                    .into_iter()
                    .map(first)
                    .filter(|_| draft.account.left.is_empty()),
            );
            for &(copy, fate) in view.fates.iter().filter(|(edit, _)| copies.contains_key(edit)) {
                let settler = match fate {
                    Fate::Withdrawn => continue,
                    Fate::Settled(by) => Some(by.op),
                    _ => adopter(view).filter(|_| copy == view.file.0),
                };
                // To drop a copy with the undo that made it decides nothing.
                let decides =
                    |by| !chosen.contains_key(&by) && !void.contains(&by) && !undos.takes_back(by, copy.op);
                if dropped.contains(&copy) {
                    let least = spared.entry(first(copy)).or_insert(copy);
                    *least = copy.min(*least);
                } else if settler.is_none_or(decides) {
                    safe.insert(first(copy));
                    decided.extend(settler.map(|_| first(copy)));
                }
            }
        }
        // An edit that no undo has ever held again was undone with its decision.
        let mut owed = BTreeSet::from_iter(copies.keys().map(|&copy| first(copy)));
        owed.retain(|edit| !safe.contains(edit) && !chosen.contains_key(&edit.op));
        let mut edits = Vec::from_iter(unsettled.values().flatten().flat_map(Unsettled::edits));
        edits.sort_by_key(|edit| (copies.contains_key(edit), *edit));
        let decided = draft.held_again().filter(|&edit| decided.contains(&first(edit))).collect();
        let mut found = Owed { decided, ..Owed::default() };
        for edit in edits.into_iter().filter(|&edit| owed.remove(&first(edit))) {
            match spared.get(&first(edit)) {
                Some(&copy) => found.spared.insert(copy),
                None => found.lost.insert(edit),
            };
        }
        Ok(found)
    }

    /// The copies that the undos of some files have made, and so on from those. Each has its file and its original.
    fn copies_from(
        &self,
        mut files: BTreeSet<FileId>,
        undos: &Undos,
    ) -> Planning<BTreeMap<EditId, (FileId, EditId)>> {
        let (mut found, mut seen) = (Vec::new(), BTreeSet::new());
        while !files.is_empty() {
            let ops = std::mem::take(&mut files).into_iter().flat_map(|file| undos.ops_in(file));
            let ops = BTreeSet::from_iter(ops.filter(|&op| seen.insert(op)));
            for (op, signed) in self.by_id(ops)? {
                for (index, edit) in (0..).zip(signed.op.edits()) {
                    let (id, Some(original)) = (EditId { op, index }, original(signed, edit)) else {
                        continue;
                    };
                    files.extend(matches!(edit, Edit::Create { .. }).then_some(edit.file(id)));
                    found.push((id, edit.file(id), original, discriminant(edit)));
                }
            }
        }
        // An undo that restores a file names the edits of its lines in the same way.
        let originals = self.by_id(found.iter().map(|(_, _, original, _)| original.op).collect())?;
        found.retain(|(_, _, EditId { op, index }, kind)| {
            originals[op].op.edits().get(*index as usize).map(discriminant) == Some(*kind)
        });
        Ok(found.into_iter().map(|(copy, file, original, _)| (copy, (file, original))).collect())
    }
}

/// The edit that one of an undo holds again, alone or as a part of a change.
fn original(undo: &Signed, edit: &Edit) -> Option<EditId> {
    match edit.terms().manner {
        Manner::Waits => edit.terms().after.last().copied(),
        _ => copied_by(edit).filter(|_| undo.op.is_claimed() && undo.op.labels.contains_key(UNDO_LABEL)),
    }
}
