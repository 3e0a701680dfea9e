//! The undos that have landed since some time, and what each has taken back.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Fate, FileId, FileView, OpId};

use crate::{TargetPage, UNDO_LABEL, Undone};

/// A wide undo has parents in all of its files, and each file would be asked about them all.
const PARENTS: usize = 32;

/// An undo that has been saved. It may be held.
#[derive(Default)]
pub struct SavedUndo {
    pub ops: BTreeSet<OpId>,
    /// The first page of its list of targets.
    pub(super) page: OpId,
    pub(super) stamp: u64,
    /// Whether some of `ops` may only hold others' changes again.
    pub(super) is_marked: bool,
    /// Some of the operations that it built on.
    pub(super) parents: Vec<OpId>,
    pub(super) targets: BTreeMap<FileId, BTreeSet<OpId>>,
    /// The files in which it has an edit that is meant to apply.
    pub(super) edited: BTreeSet<FileId>,
    /// The files in which it took back lines, each with the targets that were its own.
    pub(super) lined: BTreeMap<FileId, BTreeSet<OpId>>,
    /// The files in which it lists targets otherwise.
    pub(super) unlined: BTreeSet<FileId>,
}

impl SavedUndo {
    /// Takes in one of its operations, or the one that has its labels.
    pub fn note(&mut self, stamp: u64, labels: &BTreeMap<String, String>, parents: &[OpId]) {
        self.is_marked |= labels.contains_key(UNDO_LABEL);
        self.stamp = stamp;
        self.parents.extend(parents.iter().take(PARENTS - self.parents.len()));
    }

    /// Takes in one page of its targets.
    pub fn list(&mut self, page: &TargetPage) {
        for target in &page.targets {
            self.targets.entry(target.file).or_default().insert(target.op);
            self.edited.extend(target.is_edited.then_some(target.file));
            if target.took_lines {
                self.lined.entry(target.file).or_default().insert(target.op);
            } else {
                self.unlined.insert(target.file);
            }
        }
    }
}

#[derive(Default)]
pub struct Undos {
    pub(super) all: Vec<SavedUndo>,
    /// Which of them took something back in each file.
    by_file: BTreeMap<FileId, Vec<usize>>,
    /// Those that each operation is a part of, or has been taken back by.
    by_op: BTreeMap<OpId, Vec<usize>>,
}

impl Undos {
    /// Each comes with the first page of its targets.
    pub fn new(found: impl IntoIterator<Item = (OpId, SavedUndo)>) -> Self {
        let all = found
            .into_iter()
            .filter(|it| !it.1.ops.is_empty())
            .map(|(page, undo)| SavedUndo { page, ..undo });
        let mut undos = Self { all: all.collect(), ..Self::default() };
        for (index, undo) in undos.all.iter().enumerate() {
            undo.targets.keys().for_each(|&file| undos.by_file.entry(file).or_default().push(index));
            let ops = BTreeSet::from_iter(undo.targets.values().flatten().chain(&undo.ops));
            ops.into_iter().for_each(|&op| undos.by_op.entry(op).or_default().push(index));
        }
        undos
    }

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
            let SavedUndo { ops, page, .. } = &mut self.all[index];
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
        let lists = |later: &SavedUndo, undo: &SavedUndo| {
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
    pub(super) fn with(&self, op: OpId) -> impl Iterator<Item = &SavedUndo> {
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
    pub(super) fn bearing_on(&self, view: &FileView, asked: &BTreeSet<OpId>, found: &mut BTreeSet<usize>) {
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
                let SavedUndo { ops, targets, .. } = &self.all[index];
                if let Some(targets) = targets.get(&view.file).filter(|_| found.insert(index)) {
                    todo.extend(ops.iter().chain(targets).filter(|op| known.insert(**op)));
                }
            }
        }
    }

    pub(super) fn of(&self, file: FileId) -> impl Iterator<Item = &SavedUndo> {
        self.by_file.get(&file).into_iter().flatten().map(|&index| &self.all[index])
    }
}
