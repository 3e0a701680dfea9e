//! Which operations stand undone. An undo counts until it is undone itself.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::OpId;
use rustc_hash::{FxHashMap, FxHashSet};

/// A place in the order of one file's edits.
pub(crate) type Moment = usize;
pub(crate) const NOW: Moment = Moment::MAX;

/// An undo that has landed, as it concerns one file.
#[derive(Clone, Debug)]
pub struct Earlier {
    /// Its own operations.
    pub ops: BTreeSet<OpId>,
    pub stamp: u64,
    /// What it took back there.
    pub targets: BTreeSet<OpId>,
    /// Those that it was asked for, if it says that it took back others for earlier undos.
    pub own_targets: Option<BTreeSet<OpId>>,
    /// Whether it took back their lines. Those of a file that it left deleted are as they were.
    pub took_lines: bool,
    /// An operation of the later undo that took its lines back for it. Only from then on has the file been without them.
    pub finisher: Option<OpId>,
    /// Its targets are works of a merged branch, which have no edit in the file.
    pub is_of_work: bool,
}

/// An undo that restores a file lists the targets of those that had left its lines as they were, and takes those lines
/// back. That is their doing, and ends if they are undone, even while the restore is too and only `targets` keep it so.
///
/// Also gives the targets whose lines are out only by a restore that is among `targets`.
pub(crate) fn with_finished(
    undos: &[Earlier],
    restorers: &BTreeSet<OpId>,
    targets: &BTreeSet<OpId>,
) -> (Vec<Earlier>, BTreeSet<OpId>) {
    let (before, after) = (Voids::of_all(undos, &BTreeSet::new()), Voids::of_all(undos, targets));
    let stands = |undo: &Earlier, voids: &Voids| undo.ops.iter().all(|&op| voids.undone_at(op).is_none());
    let (mut all, mut lapsing) = (undos.to_vec(), BTreeSet::new());
    for (at, waited) in undos.iter().enumerate().filter(|(_, it)| !it.took_lines && !it.targets.is_empty()) {
        let finishes = |it: &Earlier| {
            it.took_lines
                && (it.own_targets.is_some() || !it.ops.is_disjoint(restorers))
                && it.stamp > waited.stamp
                && it.targets.len() > waited.targets.len()
                && it.targets.is_superset(&waited.targets)
                && it.targets.is_disjoint(&waited.ops)
        };
        let finisher = |voids| {
            let all = (0..undos.len()).filter(|&it| finishes(&undos[it]) && stands(&undos[it], voids));
            all.min_by_key(|&it| undos[it].stamp)
        };
        let revived = || finisher(&after).filter(|_| !stands(waited, &after));
        if stands(waited, &after) && finisher(&before).is_some() && finisher(&after).is_none() {
            lapsing.extend(&waited.targets);
        }
        if let Some(finisher) = finisher(&before).or_else(revived) {
            let is_own = |op: &OpId| undos[finisher].own_targets.as_ref().is_some_and(|it| it.contains(op));
            all[finisher].targets.retain(|op| is_own(op) || !waited.targets.contains(op));
            all[at].took_lines = true;
            // If the restore is taken back, the lines wait in the deleted file again.
            let lasts = [&before, &after].iter().all(|voids| stands(&undos[finisher], voids));
            all[at].finisher = undos[finisher].ops.first().copied().filter(|_| lasts);
        }
    }
    (all, lapsing)
}

pub(crate) struct Voids {
    /// Each operation that stands undone, and when it was last taken back.
    undone: FxHashMap<OpId, Moment>,
    undos: FxHashSet<OpId>,
    /// Nothing before this is counted.
    pub since: Moment,
}

impl Voids {
    /// What some undos leave void, if `targets` are taken back as well.
    pub fn of(undos: &[(Moment, &Earlier)], targets: &BTreeSet<OpId>) -> Self {
        let owner = FxHashMap::from_iter(
            undos
                .iter()
                .enumerate()
                .flat_map(|(index, (_, undo))| undo.ops.iter().map(move |op| (op, index))),
        );
        let undone_by =
            |undo: &Earlier| BTreeSet::from_iter(undo.targets.iter().filter_map(|op| owner.get(op)));
        // An undo names its targets by their hashes, so there is no cycle. Each is judged after all that name it.
        let mut namers = vec![0; undos.len()];
        undos.iter().flat_map(|(_, undo)| undone_by(undo)).for_each(|&index| namers[index] += 1);
        let mut ready = Vec::from_iter((0..undos.len()).filter(|&index| namers[index] == 0));
        let mut undone = FxHashMap::from_iter(targets.iter().map(|&op| (op, NOW)));
        while let Some((at, undo)) = ready.pop().map(|index| undos[index]) {
            match undo.ops.iter().filter_map(|op| undone.get(op)).max().copied() {
                Some(last) => undone.extend(undo.ops.iter().map(|&op| (op, last))),
                None => undo.targets.iter().for_each(|&op| {
                    undone.entry(op).and_modify(|last| *last = at.max(*last)).or_insert(at);
                }),
            }
            for &index in undone_by(undo) {
                namers[index] -= 1;
                ready.extend((namers[index] == 0).then_some(index));
            }
        }
        Self { undone, undos: owner.into_keys().copied().collect(), since: 0 }
    }

    /// What all of some undos leave void, whenever they were.
    pub fn of_all(undos: &[Earlier], targets: &BTreeSet<OpId>) -> Self {
        Self::of(&Vec::from_iter(undos.iter().map(|undo| (0, undo))), targets)
    }

    pub fn since(self, since: Moment) -> Self {
        Self { since, ..self }
    }

    pub fn undone_at(&self, op: OpId) -> Option<Moment> {
        self.undone.get(&op).copied()
    }

    pub fn is_undo(&self, op: OpId) -> bool {
        self.undos.contains(&op)
    }
}

/// The operations to take back, each with the change that it is a part of.
pub type Undone = BTreeMap<OpId, OpId>;
