//! No read of a crowded file, and no patch, takes more steps for the conflicts that it has nothing to do with.

extern crate std;

use alloc::{format, string::String, sync::Arc, vec, vec::Vec};
use core::cell::{Cell, RefCell};

use ogv_core::api::{Removals, Remover};
use ogv_core::*;

use crate::{FileState, Map, MemoryArchive, PageKey, Pages, Removed, Track};

std::thread_local!(pub static STEPS: Cell<usize> = const { Cell::new(0) });

const CONFLICTS: [u32; 3] = [200, 2000, 20_000];
const ABSENT: OpId = OpId([1; 32]);
const ANN: OpId = OpId([2; 32]);
const BOB: OpId = OpId([3; 32]);

fn steps(work: impl FnOnce()) -> usize {
    let before = STEPS.get();
    work();
    STEPS.get() - before
}

/// A deeper tree takes a few more.
#[track_caller]
fn assert_level(costs: [usize; 3]) {
    assert!(costs[0] > 0 && costs.iter().all(|&it| it <= 2 * costs[0]), "{costs:?}");
}

struct File {
    id: FileId,
    content: Track,
    names: Track,
    archive: MemoryArchive,
    patches: u64,
}

impl File {
    /// Its first line is contested so often, each time where the last winner stands. Nobody has touched the others.
    fn with_conflicts(count: u32) -> Self {
        let id = FileId(EditId { op: OpId(Hash::of(&0_u64.to_le_bytes()).0), index: 0 });
        let [content, names] = [TrackKind::Content, TrackKind::Name].map(|kind| Track::new(id, kind));
        let mut file = Self { id, content, names, archive: MemoryArchive::default(), patches: 0 };
        let (entry, text) = (Entry { path: "f".into(), mode: Mode::File }, (0..20).map(|n| format!("{n}\n")));
        let content = Some(Piece::Text(String::from_iter(text).into()));
        let mut last = file.add(ABSENT, Edit::Create { entry, content, terms: Terms::default() }, Vec::new());
        (0..count).for_each(|_| last = file.contest([ABSENT; 2], last, 0)[0]);
        file
    }

    fn add(&mut self, author: OpId, edit: Edit, mut parents: Vec<OpId>) -> EditId {
        parents.sort_unstable();
        let (op, stamp) = (OpId(Hash::of(&self.patches.to_le_bytes()).0), 10_000 * self.patches);
        let (format, role, edits) = (Format::One, Role::Edits, vec![(0, edit)]);
        let patch = Patch { op, author, vouched: None, stamp, format, role, parents, edits };
        let locator = self.archive.push(patch.clone());
        self.content.add(&patch, Receipt::default(), locator, &self.archive).unwrap();
        self.names.add(&patch.names_only(), Receipt::default(), locator, &self.archive).unwrap();
        self.patches += 1;
        EditId { op, index: 0 }
    }

    /// Replaces a line of one edit.
    fn write(&mut self, author: OpId, maker: EditId, line: u32, settles: &[EditId]) -> EditId {
        let lines = vec![Piece::Text(format!("line {}\n", self.patches).into())];
        let hunks = vec![Hunk { spends: vec![Span { edit: maker, start: line, count: 2 }], lines }];
        let parents = settles.iter().chain([&maker]).map(|it| it.op).collect();
        let (file, settles, keeps, terms) = (self.id.0, settles.into(), Vec::new(), Terms::default());
        self.add(author, Edit::Content { file, hunks, settles, keeps, terms }, parents)
    }

    /// The first wins.
    fn contest(&mut self, authors: [OpId; 2], maker: EditId, line: u32) -> [EditId; 2] {
        authors.map(|author| self.write(author, maker, line, &[]))
    }

    fn state(&self) -> FileState<'_> {
        let (names, content, archive) = (&self.names, &self.content, &self.archive);
        FileState { names, content, rival: None, names_archive: archive, content_archive: archive }
    }

    fn read(&self, conflicts: WantedConflicts) -> FileView {
        self.state().view(&Wanted { conflicts, ..Wanted::default() }).unwrap()
    }

    fn conflict_of(&self, edit: EditId) -> ConflictId {
        self.read(WantedConflicts::Own(vec![edit.op])).conflicts[0].id
    }

    fn own(&self, author: OpId) -> Vec<ConflictId> {
        self.content.conflicts_that_may_name(author, ConflictId::default(), &self.archive).unwrap().collect()
    }
}

#[test]
fn a_held_edit_and_its_decision_pass_over_no_other_conflict() {
    assert_level(CONFLICTS.map(|count| {
        let mut file = File::with_conflicts(count);
        steps(|| {
            let [won, held] = file.contest([ANN, BOB], file.id.0, 5);
            let id = file.conflict_of(held);
            assert_eq!(file.read(WantedConflicts::Deciding { id, first: Vec::new() }).conflicts.len(), 1);
            file.write(BOB, won, 0, &[held]);
            assert_eq!(file.state().open_conflicts().unwrap(), count);
        })
    }));
}

#[test]
fn a_list_of_ones_own_conflicts_passes_over_no_others() {
    assert_level(CONFLICTS.map(|count| {
        let mut file = File::with_conflicts(count);
        assert_eq!((file.own(ABSENT).len(), file.own(ANN)), (count as usize, vec![]));
        let before = file.content.clone();
        let [won, held] = file.contest([ANN, BOB], file.id.0, 5);
        let id = file.conflict_of(held);
        let cost = steps(|| assert_eq!([ANN, BOB].map(|it| file.own(it)), [[id], [id]]));
        let now = core::mem::replace(&mut file.content, before);
        assert_eq!(file.own(ANN), []);
        file.content = now;
        file.write(BOB, won, 0, &[held]);
        assert_eq!([ANN, BOB].map(|it| file.own(it)), [[], []]);
        cost
    }));
}

#[test]
fn two_versions_are_compared_without_a_look_at_what_they_share() {
    assert_level(CONFLICTS.map(|count| {
        let mut file = File::with_conflicts(count);
        let before = file.content.clone();
        let [_, held] = file.contest([ANN, BOB], file.id.0, 5);
        let id = file.conflict_of(held);
        steps(|| assert!(file.content.conflicts_unlike(&before).eq([id])))
    }));
}

#[test]
fn a_read_of_all_outlines_only_copies_those_that_are_unchanged() {
    for count in CONFLICTS {
        let mut file = File::with_conflicts(count);
        let wanted = Wanted { conflicts: WantedConflicts::Outline, ..Wanted::default() };
        file.state().view(&wanted).unwrap();
        file.contest([ANN, BOB], file.id.0, 5);
        let cost = steps(|| assert_eq!(file.state().view_to_send(&wanted).unwrap().0.conflicts, []));
        // It goes from leaf to leaf.
        assert!(cost < 100 + count as usize / 16, "{cost} for {count}");
        let (all, sided) = (file.read(WantedConflicts::Outline), file.read(WantedConflicts::All));
        let named = |view: &FileView| {
            let each =
                view.conflicts.iter().flat_map(|it| it.contenders.iter().map(|each| (it.id, each.source)));
            Vec::from_iter(each.map(|(id, source)| (id, view.source(source).clone())))
        };
        assert!(all.conflicts.len() == count as usize + 1 && named(&all) == named(&sided));
    }
}

#[derive(Default)]
struct Kept(RefCell<Map<PageKey, Arc<Removed>>>);

impl Pages for Kept {
    fn get(&self, key: &PageKey) -> Option<Arc<Removed>> {
        self.0.borrow().get(key).cloned()
    }

    fn keep(&self, key: PageKey, page: Arc<Removed>) {
        self.0.borrow_mut().insert(key, page);
    }
}

#[test]
fn a_late_decider_finds_who_removed_a_line_in_few_pages() {
    assert_level(CONFLICTS.map(|count| {
        let (mut file, kept) = (File::with_conflicts(0), Kept::default());
        let [mut last, held] = file.contest([ANN, BOB], file.id.0, 0);
        let mut removers = Vec::new();
        for round in 0..count {
            last = file.contest([ABSENT; 2], last, 0)[0];
            if round % (count / 4) == 0 {
                removers.push((
                    removers.len() as u32,
                    file.write(ANN, file.id.0, 5 + 3 * removers.len() as u32, &[]),
                ));
            }
        }
        let texts = (0..4).map(|n| (format!("{}", 5 + 3 * n).into(), Remover::Any)).collect();
        let (read, writers, authors) = (vec![file.id.0], Vec::new(), Vec::new());
        let sought = Removals { file: file.id, held, read, signed: 0, writers, authors, texts };
        let search = || {
            assert_eq!(file.state().removers(&sought, None, &kept, false).unwrap().unwrap().edits, removers)
        };
        search();
        steps(search)
    }));
}

#[test]
fn an_undo_passes_over_no_conflict_and_no_decision_on_other_lines() {
    assert_level(CONFLICTS.map(|count| {
        let mut file = File::with_conflicts(0);
        let (undone, mut last) = (file.write(ANN, file.id.0, 5, &[]), file.write(ANN, file.id.0, 0, &[]));
        // The neighbour of these is no line of the same writer as a neighbour of what is undone.
        let lines = vec![Piece::Text("a\nb\nc\n".into())];
        let hunks = vec![Hunk { spends: vec![Span { edit: last, start: 0, count: 2 }], lines }];
        let (settles, keeps, terms) = Default::default();
        last =
            file.add(ABSENT, Edit::Content { file: file.id.0, hunks, settles, keeps, terms }, vec![last.op]);
        last = file.write(ABSENT, last, 1, &[]);
        for round in 0..2 * count {
            let [won, held] = file.contest([ABSENT; 2], last, 0);
            last = if round % 2 == 0 { won } else { file.write(ABSENT, won, 0, &[held]) };
        }
        let rival = file.write(BOB, file.id.0, 5, &[]);
        let decision = file.write(BOB, undone, 0, &[rival]);
        assert_eq!(file.read(WantedConflicts::Borrowing).conflicts, []);
        steps(|| {
            let view = file.read(WantedConflicts::Undoing(vec![undone.op, Trace::RELATED]));
            let traced = view.trace.iter().flat_map(|it| &it.edits).map(|it| view.source(it.source).edit);
            assert_eq!(Vec::from_iter(traced), [undone, rival, decision]);
            assert_eq!(file.read(WantedConflicts::Borrowing).conflicts, []);
        })
    }));
}
