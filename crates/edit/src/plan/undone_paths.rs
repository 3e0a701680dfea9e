//! The paths that an undo gives back.
//!
//! A decision between two files that claimed one path, when neither was held, settles no edit. It deletes one file, and names the other again at the path that it has.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ogv_core::filing::{Tag, conflict_id};
use ogv_core::{Edit, EditId, FileId, FileView, Format, Named, OpId, RepoPath};

use crate::plan::facts::{Facts, Planning, all};
use crate::plan::operations::deletes;
use crate::{Draft, Left, Undone};

/// What the undone operations did last to the names of some files.
#[derive(Default)]
pub(crate) struct PathDecisions {
    /// Each file that one of them named again in place, with that operation and the name before.
    kept: BTreeMap<FileId, (OpId, FileView, Named)>,
    /// The files that each deleted, with their names and the edits that had given them those.
    lost: BTreeMap<OpId, BTreeMap<FileId, (Named, EditId)>>,
}

impl PathDecisions {
    /// `deleters` are those of the `undone` operations that delete any file.
    pub fn note(&mut self, view: &FileView, undone: &Undone, deleters: &BTreeSet<OpId>) {
        let names = view.trace.as_ref().map_or(&[][..], |trace| &trace.names);
        let op = |named: &Named| view.source(named.source).edit.op;
        for pair in names.windows(2).filter(|pair| !pair[0].deletes && deleters.contains(&op(&pair[1]))) {
            let (before, change) = (&pair[0], undone[&op(&pair[1])]);
            if pair[1].deletes {
                let named = (before.clone(), view.source(before.source).edit);
                self.lost.entry(change).or_default().insert(view.file, named);
            } else if view.entry.as_ref() == Some(&pair[1].entry) && pair[1].entry == before.entry {
                self.kept.insert(view.file, (change, view.clone(), before.clone()));
            }
        }
    }
}

impl Facts {
    /// Sets the two files against each other again. The one that had the path before the decision gets it.
    pub(crate) fn contest_paths(&self, draft: &mut Draft, decisions: &PathDecisions) -> Planning<()> {
        let restored = draft.edits().filter(|edit| edit.entry().is_some());
        let restored = BTreeSet::from_iter(restored.map(|edit| edit.file(Default::default())));
        let kept = decisions.kept.values().filter(|it| !restored.contains(&it.1.file));
        let pairs =
            kept.flat_map(|it| decisions.lost.get(&it.0).into_iter().flatten().map(move |lost| (it, lost)));
        let pairs = pairs.filter(|((.., before), (file, (lost, _)))| {
            lost.entry.path.clashes_with(&before.entry.path) && restored.contains(file)
        });
        let ranked = all(pairs.map(|((_, kept, before), (file, (lost, named)))| {
            let had_it = self.rank(*named, lost)? < self.rank(kept.source(before.source).edit, before)?;
            Ok((kept, before, *file, *named, had_it))
        }))?;
        for (kept, before, file, named, had_it) in ranked {
            match draft.tolerant.insert(file) {
                // One that had waited for the path does so again by itself.
                false => {}
                true if had_it => draft.wait_again(kept, before)?,
                true => _ = draft.undoing.reopens.insert(conflict_id(file, Tag::PathTaken, named, 0)),
            }
        }
        Ok(())
    }

    /// Leaves each file whose old path another has taken where it is, rather than have the whole undo held for it.
    /// The files that are `in_place` have a path, so their lines can be taken back there.
    pub(crate) fn leave_the_blocked(&self, draft: &mut Draft, in_place: &BTreeSet<FileId>) -> Planning<()> {
        loop {
            let names = draft.edits().filter(|edit| matches!(edit, Edit::Name { change: Some(_), .. }));
            let names = BTreeMap::from_iter(names.map(|edit| {
                (
                    edit.file(Default::default()),
                    edit.entry().filter(|it| !it.is_note()).map(|it| it.path.clone()),
                )
            }));
            let mut wanted = BTreeMap::<RepoPath, Vec<FileId>>::new();
            for (file, path) in names.iter().filter(|(file, _)| !draft.tolerant.contains(file)) {
                path.iter().for_each(|path| wanted.entry(path.clone()).or_default().push(*file));
            }
            let contending = Vec::from_iter(draft.contending().map(|(file, path)| (file, path.clone())));
            let asked = wanted.keys().chain(contending.iter().map(|(_, path)| path)).cloned().collect();
            let held = self.occupants(asked, &names.keys().copied().collect())?;
            let above = BTreeSet::from_iter(
                held.iter()
                    .flat_map(|(_, path)| path.directories())
                    .chain(wanted.keys().flat_map(RepoPath::directories)),
            );
            let held = BTreeSet::from_iter(held.into_iter().map(|(_, path)| path));
            let mut blocked = Vec::new();
            for (path, files) in &wanted {
                let is_taken = above.contains(path)
                    || path.directories().chain([path.clone()]).any(|it| held.contains(&it));
                blocked.extend(files.iter().skip(usize::from(!is_taken)).map(|file| (*file, path.clone())));
            }
            // A tolerant file waits for a taken path. But beneath another file it would win, and push that out.
            if blocked.is_empty() {
                let is_file = |path: RepoPath| held.contains(&path) || wanted.contains_key(&path);
                blocked.extend(contending.into_iter().filter(|(_, path)| path.directories().any(is_file)));
            }
            if blocked.is_empty() {
                return Ok(());
            }
            for (file, path) in blocked {
                draft.undoing.outdone.insert(file);
                if !(in_place.contains(&file) && draft.stay(file)) {
                    draft.forget(file);
                    draft.undoing.targets.remove(&file);
                }
                draft
                    .account
                    .left
                    .push((Left { path, line: None, reason: "another file has that path now".into() }, None));
            }
        }
    }

    /// The decisions that gave a file the path for which it had waited, or which it had lost to another.
    pub(crate) fn placers(&self, view: &FileView) -> Planning<Vec<OpId>> {
        let pairs = view.trace.iter().flat_map(|trace| trace.names.array_windows());
        let restated =
            Vec::from_iter(pairs.filter(|[before, after]| !after.deletes && before.entry == after.entry));
        let mut found = Vec::new();
        for [before, after] in restated {
            let op = view.source(after.source).edit.op;
            if before.waits || !before.deletes && self.deletes_its_winner(op, view, before)? {
                found.push(op);
            }
        }
        Ok(found)
    }

    /// Whether an operation deletes a file to which this `name` of another had lost its path.
    fn deletes_its_winner(&self, op: OpId, view: &FileView, name: &Named) -> Planning<bool> {
        let signed = self.operation(op)?;
        let deleted = signed.op.edits().iter().filter(|edit| deletes(edit));
        let reads = deleted.map(|edit| (edit.file(EditId::default()), vec![op], false)).collect();
        for other in self.traces(reads)? {
            if let Some(theirs) = other.trace.as_ref().and_then(|trace| trace.names.first())
                && !theirs.deletes
                && theirs.entry.path.clashes_with(&name.entry.path)
                && self.rank(other.source(theirs.source).edit, theirs)?
                    < self.rank(view.source(name.source).edit, name)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Of two names that clash, the lower has its path: see "Path taken" in `docs/reduction.md`.
    fn rank(&self, edit: EditId, name: &Named) -> Planning<impl Ord + use<>> {
        let op = &self.operation(edit.op)?.op;
        let second = (!name.firm && op.format >= Format::Three).then_some(Reverse(op.stamp / 1000));
        Ok((name.waits, !name.firm, Reverse(name.entry.path.directories().count()), second, op.stamp, edit))
    }
}
