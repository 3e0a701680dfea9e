//! A branch's work, in the order of laying and by file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_core::api::Merged;
use ogv_core::branch::{Anchor, Settling, incomplete};
use ogv_core::{Edit, EditId, FileId, OpId, Piece, Position, Receipt, Signed, Source, StreamId};

use crate::predict::source_of;

/// Tells a work among the sources of a view. It has no position, and no node takes it for its own.
pub const WORK_RECEIPT: Receipt = Receipt { position: Position { stream: StreamId(0), number: 0 }, seal: 1 };

/// A branch's state, and what its earlier merges mean for that.
#[derive(Clone, Debug, Default)]
pub struct Branch {
    works: Vec<Arc<Signed>>,
    made: BTreeMap<FileId, FileId>,
    /// The edits that it settles, although a merge has applied them.
    applied: BTreeSet<EditId>,
    /// The works of a change whose others have not arrived, and those that were made for another base.
    barred: BTreeSet<OpId>,
    /// Each edit that is given up, with the one that does so.
    settled: BTreeMap<EditId, EditId>,
    /// Each file's edits in order: the place of the work, and the edit's index there.
    by_file: BTreeMap<FileId, Vec<(u32, u32)>>,
}

/// One edit on a branch.
#[derive(Clone, Copy, Debug)]
pub struct WorkEdit<'a> {
    pub id: EditId,
    pub work: &'a Signed,
    pub edit: &'a Edit,
    pub anchor: &'a Anchor,
}

pub(super) fn order(work: &Signed) -> (u64, OpId) {
    (work.op.branch().map_or(0, |it| it.number), work.id)
}

fn start_of(works: &[Arc<Signed>]) -> Option<&Arc<Signed>> {
    works.iter().filter(|it| it.op.sets_base()).max_by_key(|it| order(it))
}

fn tag_of(work: &Signed) -> Option<OpId> {
    work.op.work()?.tag
}

impl<'a> WorkEdit<'a> {
    /// `None` unless the operation is work that has such an edit.
    pub fn of(signed: &'a Signed, index: u32) -> Option<Self> {
        let (work, id) = (signed.op.work()?, EditId { op: signed.id, index });
        let (edit, anchor) = work.edits.get(index as usize).zip(work.anchors.get(index as usize))?;
        Some(Self { id, work: signed, edit, anchor })
    }

    pub fn source(&self) -> Source {
        Source { receipt: WORK_RECEIPT, ..source_of(self.work, self.id.index) }
    }

    /// Whether it creates, moves, deletes or restores its file, or sets its mode.
    pub fn names(&self) -> bool {
        matches!(self.edit, Edit::Create { .. } | Edit::Name { change: Some(_), .. })
    }

    /// Whether it does more than give up others.
    pub fn changes(&self) -> bool {
        self.names() || !self.edit.hunks().is_empty()
    }

    /// How many lines it writes and credits to no other.
    pub fn own_lines(&self) -> u32 {
        let credited = self.edit.terms().credits.iter().map(|it| it.lines.count).sum::<u32>();
        self.edit.pieces().map(Piece::line_count).sum::<u32>() - credited
    }

    pub(super) fn order(&self) -> (u64, EditId) {
        (order(self.work).0, self.id)
    }
}

impl Branch {
    /// `works` may come in any order. The others are as in [`BranchFacts`](ogv_core::api::BranchFacts).
    pub fn new(works: Vec<Arc<Signed>>, merges: &[Merged], applied: &[EditId]) -> Self {
        let made = merges.iter().flat_map(|it| it.merge.made.iter().copied()).collect();
        let mut barred = incomplete(works.iter().map(|it| &**it));
        if let Some(start) = start_of(&works) {
            barred.extend(works.iter().filter(|it| tag_of(it) != tag_of(start)).map(|it| it.id));
        }
        Self { made, barred, applied: applied.iter().copied().collect(), ..Self::default() }.with_only(works)
    }

    fn with_only(&self, mut works: Vec<Arc<Signed>>) -> Self {
        works.sort_by_key(|work| order(work));
        works.dedup_by_key(|work| work.id);
        let mut branch = Self {
            made: self.made.clone(),
            applied: self.applied.clone(),
            barred: self.barred.clone(),
            ..Self::default()
        };
        works.into_iter().for_each(|work| branch.push(work));
        branch.settled = Settling::outcome(branch.settlings());
        branch
    }

    /// Adds one work, unless it has that. This is quick for one that comes last.
    pub fn add(&mut self, work: Arc<Signed>) {
        if self.works.last().is_some_and(|last| order(last) >= order(&work)) {
            *self = self.with_only(self.works.iter().cloned().chain([work]).collect());
            return;
        }
        let settles = Settling::of(&work).next().is_some();
        self.push(work);
        if settles {
            self.settled = Settling::outcome(self.settlings());
        }
    }

    fn settlings(&self) -> impl Iterator<Item = Settling> {
        self.works.iter().flat_map(|work| Settling::of(work))
    }

    /// The branch as it would be if one more work gave up these edits, and revoked those that say so.
    pub(super) fn giving_up(&self, edits: impl Iterator<Item = (EditId, bool)>) -> Self {
        let last =
            edits.map(|(edit, revokes)| Settling { number: u64::MAX, by: EditId::default(), edit, revokes });
        Self { settled: Settling::outcome(self.settlings().chain(last)), ..self.clone() }
    }

    /// The branch with each of these edits back if it is settled, and settled otherwise.
    pub(super) fn turning(&self, edits: &[EditId]) -> Self {
        let mut branch = self.clone();
        for &edit in edits {
            if branch.settled.remove(&edit).is_none() {
                branch.settled.insert(edit, EditId::default());
            }
        }
        branch
    }

    fn push(&mut self, work: Arc<Signed>) {
        for WorkEdit { id, edit, .. } in (0..).map_while(|index| WorkEdit::of(&work, index)) {
            let file = self.on_main(edit.file(id));
            self.by_file.entry(file).or_default().push((self.works.len() as u32, id.index));
        }
        self.works.push(work);
    }

    /// The branch with just these works, or `None` unless it has them all.
    pub fn only(&self, works: &[OpId]) -> Option<Self> {
        let wanted = BTreeSet::from_iter(works);
        let works = Vec::from_iter(self.works.iter().filter(|it| wanted.contains(&it.id)).cloned());
        (works.len() == wanted.len()).then(|| self.with_only(works))
    }

    /// In the order of laying.
    pub fn works(&self) -> &[Arc<Signed>] {
        &self.works
    }

    /// The edits of one of its works, and of those that were signed together with that.
    pub fn change_of<'a>(&'a self, work: &Signed) -> impl Iterator<Item = WorkEdit<'a>> {
        let works = self.works.iter().filter(|it| it.id == work.id || it.op.is_fellow_of(&work.op));
        works.flat_map(|work| (0..).map_while(|index| WorkEdit::of(work, index)))
    }

    /// The tag that it starts from, if it is a release line.
    pub fn tag(&self) -> Option<OpId> {
        tag_of(start_of(&self.works).or(self.works.first())?)
    }

    /// Each file that merged work has created, and main's file that stands for it.
    pub fn made(&self) -> &BTreeMap<FileId, FileId> {
        &self.made
    }

    /// The id that a file has now, which is another once its creation is merged.
    pub fn on_main(&self, file: FileId) -> FileId {
        self.made.get(&file).copied().unwrap_or(file)
    }

    /// The files that it has edits of, ascending.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.by_file.keys().copied()
    }

    pub fn has_file(&self, file: FileId) -> bool {
        self.by_file.contains_key(&file)
    }

    /// A file's edits that none settles, in order.
    pub fn edits(&self, file: FileId) -> impl Iterator<Item = WorkEdit<'_>> {
        self.all_edits(file).filter(|it| !self.is_settled(it.id))
    }

    pub(super) fn all_edits(&self, file: FileId) -> impl Iterator<Item = WorkEdit<'_>> {
        let places = self.by_file.get(&file).into_iter().flatten();
        places.filter_map(|&(work, index)| WorkEdit::of(&self.works[work as usize], index))
    }

    /// The edits of its file that an edit names in `after`, directly or not. Its author has seen those.
    pub(super) fn before(&self, edit: WorkEdit) -> BTreeSet<EditId> {
        let mut before = BTreeSet::from([edit.id]);
        for each in Vec::from_iter(self.all_edits(self.on_main(edit.edit.file(edit.id)))).into_iter().rev() {
            if before.contains(&each.id) {
                before.extend(&each.edit.terms().after);
            }
        }
        before
    }

    pub fn is_settled(&self, edit: EditId) -> bool {
        self.settled.contains_key(&edit)
    }

    /// The edit that gives one up.
    pub fn settler(&self, edit: EditId) -> Option<EditId> {
        self.settled.get(&edit).copied()
    }

    /// Whether all of a work is stuck, however it fits.
    pub(super) fn is_barred(&self, work: OpId) -> bool {
        self.barred.contains(&work)
    }

    /// Whether it deletes its file for the sake of another, which an earlier decision has deleted for its path.
    pub fn is_overruled(&self, edit: WorkEdit) -> bool {
        let evicts =
            |it: WorkEdit| it.names() && it.edit.entry().is_none() && it.work.op.ousts(it.edit.file(it.id));
        let is_evicted = |file: FileId| {
            let earlier =
                self.edits(self.on_main(file)).filter(|it| it.names() && order(it.work) < order(edit.work));
            file != edit.edit.file(edit.id) && earlier.last().is_some_and(evicts)
        };
        evicts(edit) && edit.edit.terms().after.iter().any(|&it| is_evicted(FileId(it)))
    }

    /// Whether it gives up an edit that a merge has put in main already.
    pub(super) fn comes_too_late(&self, edit: &Edit) -> bool {
        edit.settles().iter().any(|it| self.applied.contains(it))
    }
}
