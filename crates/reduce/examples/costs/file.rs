//! One file, and authors who edit it. Its lines are stretches of this project's own source.

use std::ops::Range;
use std::sync::LazyLock;

use ogv_core::*;
use ogv_reduce::plain::Replay;
use ogv_reduce::{FileState, MemoryArchive, Track};
use rand::prelude::*;

static LINES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let crates = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/..")).unwrap();
    let sources = crates.flat_map(|it| std::fs::read_dir(it.unwrap().path().join("src"))).flatten();
    let mut sources = Vec::from_iter(sources.map(|it| it.unwrap().path()));
    sources.sort();
    let text = String::from_iter(sources.iter().flat_map(std::fs::read_to_string));
    text.split_inclusive('\n').map(String::from).collect()
});

pub fn text(rng: &mut StdRng, lines: u32) -> Piece {
    let from = LINES.iter().cycle().skip(rng.gen_range(0..LINES.len()));
    Piece::Text(String::from_iter(from.take(lines as usize).map(String::as_str)).into())
}

pub fn receipt(patch: &Patch) -> Receipt {
    let seal = u64::from_le_bytes(patch.op.0.as_chunks().0[1]);
    Receipt { position: Position { stream: StreamId(seal % 9), number: patch.stamp / 10 % 100_000 }, seal }
}

pub struct File {
    pub rng: StdRng,
    pub id: FileId,
    pub names: Track,
    pub content: Track,
    pub archive: MemoryArchive,
    pub patches: Vec<Patch>,
    pub now: u64,
}

impl File {
    pub fn new(seed: u64, lines: u32) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let (entry, content) =
            (Entry { path: "src/main.rs".into(), mode: Mode::File }, Some(text(&mut rng, lines)));
        let create =
            patch(&mut rng, 1_800_000_000_000, Edit::Create { entry, content, terms: Terms::default() });
        let id = FileId(EditId { op: create.op, index: 0 });
        let ([content, mut names], archive) =
            (TrackKind::BOTH.map(|kind| Track::new(id, kind)), MemoryArchive::default());
        names.add(&create.names_only(), receipt(&create), 0, &archive).unwrap();
        let mut file = Self { rng, id, names, content, archive, patches: Vec::new(), now: create.stamp };
        file.add(&create);
        file
    }

    /// Keeps a patch, and gives its locator.
    pub fn keep(&mut self, patch: &Patch) -> u64 {
        self.patches.push(patch.clone());
        self.archive.push(patch.clone())
    }

    /// Gives the microseconds that the track took.
    pub fn add(&mut self, patch: &Patch) -> f64 {
        let locator = self.keep(patch);
        crate::timed(|| self.content.add_noting([(patch, receipt(patch), locator)], &self.archive).unwrap()).0
    }

    pub fn checkpoint(&mut self) {
        self.archive.spill(self.content.checkpoint().spilled);
    }

    pub fn state(&self) -> FileState<'_> {
        let Self { names, content, archive, .. } = self;
        FileState { names, content, rival: None, names_archive: archive, content_archive: archive }
    }

    pub fn read(&self, lines: Range<u32>, conflicts: WantedConflicts, fates: Vec<OpId>) -> FileView {
        self.state().view(&Wanted { lines: Some(lines), conflicts, fates }).unwrap()
    }

    /// An edit that rewrites some lines as they are now.
    pub fn rewrite(&mut self, lines: Range<u32>) -> Edit {
        let view = self.read(lines, WantedConflicts::None, Vec::new());
        let spends = view.gaps.iter().map(|run| Span {
            edit: view.source(run.edit).edit,
            start: run.start,
            count: run.count,
        });
        let lines = vec![text(&mut self.rng, view.lines.origins.iter().map(|run| run.count).sum())];
        let terms = Terms { after: vec![view.source(view.deepest_content).edit], ..Terms::default() };
        let hunks = vec![Hunk { spends: spends.collect(), lines }];
        Edit::Content { file: self.id.0, hunks, settles: Vec::new(), keeps: Vec::new(), terms }
    }

    /// A patch of that edit, some milliseconds after the last.
    pub fn patch(&mut self, after: u64, edit: Edit) -> Patch {
        self.now += after;
        patch(&mut self.rng, self.now, edit)
    }

    pub fn check(&self) {
        assert_eq!(self.state().leaves().unwrap(), Replay::new(self.id, &self.patches).leaves(None));
    }
}

fn patch(rng: &mut StdRng, stamp: u64, edit: Edit) -> Patch {
    let parents = Vec::from_iter(std::collections::BTreeSet::from_iter(edit.referenced()));
    let (op, author, edits) = (OpId(rng.r#gen()), OpId(rng.r#gen()), vec![(0, edit)]);
    Patch { op, author, vouched: None, stamp, format: Format::Two, role: Role::Edits, parents, edits }
}
