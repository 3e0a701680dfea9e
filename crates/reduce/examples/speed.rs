//! Times reduction on one core, and checks each answer against the definition.
//!
//! `cargo run --release -p ogv-reduce --example speed [SEED]`

use std::collections::VecDeque;
use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use ogv_core::*;
use ogv_reduce::plain::Replay;
use ogv_reduce::{FileState, MemoryArchive, Track};
use rand::prelude::*;

#[derive(Clone)]
struct File {
    id: FileId,
    names: Track,
    content: Track,
    archive: MemoryArchive,
    patches: Vec<Patch>,
    /// Edits since the last checkpoint.
    since: usize,
    head: Vec<u8>,
    spilled_bytes: usize,
    /// Microseconds spent adding and checkpointing.
    spent: [f64; 2],
}

fn timed<T>(work: impl FnOnce() -> T) -> (f64, T) {
    let start = Instant::now();
    let result = black_box(work());
    (start.elapsed().as_secs_f64() * 1e6, result)
}

fn median<T>(mut work: impl FnMut() -> T) -> f64 {
    let mut times: Vec<f64> = (0..201).map(|_| timed(|| drop(black_box(work()))).0).collect();
    times.sort_by(f64::total_cmp);
    times[100]
}

fn text(rng: &mut StdRng, lines: u32) -> Piece {
    let line = |_| format!("    let value_{:x} = compute({});\n", rng.r#gen::<u32>(), rng.r#gen::<u16>());
    Piece::Text((0..lines).map(line).collect::<String>().into())
}

fn patch(rng: &mut StdRng, edit: Edit, deepest: Option<OpId>) -> Patch {
    let mut parents = edit.referenced();
    // The author's previous operation is mostly on another file.
    parents.extend(deepest.into_iter().flat_map(|deepest| [deepest, OpId(rng.r#gen())]));
    parents.sort();
    parents.dedup();
    let stamp = 1_800_000_000_000 + rng.gen_range(0..1000);
    Patch {
        op: OpId(rng.r#gen()),
        author: OpId(rng.r#gen()),
        vouched: None,
        stamp,
        parents,
        edits: vec![(0, edit)],
        format: ogv_core::Format::One,
        role: ogv_core::Role::Edits,
    }
}

impl File {
    fn new(rng: &mut StdRng, lines: u32) -> Self {
        let create = Edit::Create {
            entry: Entry { path: "src/main.rs".into(), mode: Mode::File },
            content: Some(text(rng, lines)),
            terms: Default::default(),
        };
        let create = patch(rng, create, None);
        let id = FileId(EditId { op: create.op, index: 0 });
        let [mut names, content] = [TrackKind::Name, TrackKind::Content].map(|kind| Track::new(id, kind));
        let (archive, patches, head) = Default::default();
        names.add(&create.names_only(), Receipt::default(), 0, &archive).unwrap();
        let mut file =
            Self { id, names, content, archive, patches, since: 0, head, spilled_bytes: 0, spent: [0.0; 2] };
        file.add(create);
        file
    }

    fn add(&mut self, patch: Patch) {
        let locator = self.archive.push(patch.clone());
        self.spent[0] +=
            timed(|| self.content.add(&patch, Receipt::default(), locator, &self.archive).unwrap()).0;
        self.patches.push(patch);
        // Like a view, it waits longer for a larger head.
        self.since += 1;
        if self.since >= 32.max(self.head.len() / 1000) {
            self.since = 0;
            let (time, checkpoint) = timed(|| self.content.checkpoint());
            self.spent[1] += time;
            self.spilled_bytes += checkpoint.spilled.iter().map(|(_, bytes)| 32 + bytes.len()).sum::<usize>();
            self.archive.spill(checkpoint.spilled);
            self.head = checkpoint.head;
        }
    }

    fn state<'a>(&'a self, content: &'a Track) -> FileState<'a> {
        FileState {
            names: &self.names,
            content,
            rival: None,
            names_archive: &self.archive,
            content_archive: &self.archive,
        }
    }

    fn read(&self, lines: Option<Range<u32>>, conflicts: WantedConflicts, fates: Vec<OpId>) -> FileView {
        self.state(&self.content).view(&Wanted { lines, conflicts, fates }).unwrap()
    }

    /// Rewrites some lines as they are now.
    fn rewrite(&self, rng: &mut StdRng, lines: Range<u32>, settles: Vec<EditId>) -> Patch {
        let view = self.read(Some(lines.clone()), WantedConflicts::None, Vec::new());
        let spends = view.gaps.iter().map(|run| Span {
            edit: view.source(run.edit).edit,
            start: run.start,
            count: run.count,
        });
        let hunks = vec![Hunk { spends: spends.collect(), lines: vec![text(rng, lines.len() as u32)] }];
        let deepest = view.source(view.deepest_content).edit.op;
        patch(
            rng,
            Edit::Content { file: self.id.0, hunks, settles, keeps: Vec::new(), terms: Default::default() },
            Some(deepest),
        )
    }

    /// Checks the track against the definition, and returns that one's microseconds an edit.
    fn check(&self) -> f64 {
        let (time, leaves) = timed(|| Replay::new(self.id, &self.patches).leaves(None));
        assert_eq!(self.state(&self.content).leaves().unwrap(), leaves);
        time / self.patches.len() as f64
    }

    /// The costs since `from` edits, and those of reading it now.
    fn report(&mut self, name: &str, from: usize) {
        let [add, checkpoint] =
            std::mem::take(&mut self.spent).map(|time| time / (self.patches.len() - from) as f64);
        let cold = Track::restore(&self.head).unwrap();
        let (restore, whole) =
            (median(|| Track::restore(&self.head)), median(|| self.state(&cold).view(&Wanted::default())));
        let range = median(|| self.read(Some(1500..1540), WantedConflicts::None, Vec::new()));
        let (edits, head, open) =
            (self.patches.len(), self.head.len() / 1000, self.state(&self.content).open_conflicts().unwrap());
        let (leaves, spilled, plain) =
            (median(|| self.state(&cold).leaves()), self.spilled_bytes / edits, self.check());
        println!("{name}, {edits} edits, {open} open conflicts: head {head} KB, {spilled} B spilled an edit");
        println!("  µs an edit: add {add:.1}, checkpoints {checkpoint:.1}, plain replay {plain:.1}");
        println!("  µs: restore {restore:.1}, read {whole:.1}, read a range {range:.1}, leaves {leaves:.1}");
    }
}

fn typical(rng: &mut StdRng, lines: u32) {
    let mut file = File::new(rng, lines);
    for _ in 0..95 {
        let (start, count) = (rng.gen_range(0..lines - 16), rng.gen_range(1..16));
        file.add(file.rewrite(rng, start..start + count, Vec::new()));
    }
    file.report(&format!("{lines} lines"), 0);
}

/// Thirty edits are in flight, most in a few places. An author whose edit was held drops it or tries again.
fn hot(rng: &mut StdRng) {
    let (mut file, mut flying, mut from) = (File::new(rng, 3000), VecDeque::new(), 0);
    let mut read_backs = Vec::new();
    for edits in [10_000, 100_000, 1_000_000] {
        while file.patches.len() < edits {
            let start = if rng.gen_bool(0.8) {
                300 * rng.gen_range(0..8) + rng.gen_range(0..30)
            } else {
                rng.gen_range(0..2990)
            };
            let lines = start..start + rng.gen_range(1..4);
            let mut settles = Vec::new();
            if file.patches.len() % 8 == 0 {
                let view = file.read(Some(0..0), WantedConflicts::Outline, Vec::new());
                let held =
                    view.conflicts.iter().flat_map(|conflict| &conflict.contenders).filter(|it| !it.in_tree);
                settles = held.map(|it| view.source(it.source).edit).choose_multiple(rng, 4);
            }
            let retried = settles.pop_if(|_| rng.gen_bool(0.2));
            if retried.is_some() || settles.is_empty() {
                flying.push_back(file.rewrite(rng, lines, Vec::from_iter(retried)));
            }
            for held in settles {
                let drop = Edit::Content {
                    file: file.id.0,
                    hunks: Vec::new(),
                    settles: vec![held],
                    keeps: Vec::new(),
                    terms: Default::default(),
                };
                flying.push_back(patch(rng, drop, None));
            }
            while flying.len() > 30 {
                let next = flying.remove(rng.gen_range(0..8)).unwrap();
                let ops = vec![next.op];
                file.add(next);
                if file.patches.len() % 64 == 0 {
                    read_backs.push(
                        timed(|| file.read(Some(1500..1540), WantedConflicts::Naming(ops.clone()), ops)).0,
                    );
                }
            }
        }
        file.report("hot file", from);
        let mean = read_backs.iter().sum::<f64>() / read_backs.len() as f64;
        let all = median(|| file.read(Some(0..0), WantedConflicts::All, Vec::new()));
        println!("  µs: read-back with its conflicts {mean:.1}, every conflict {all:.1}");
        (from, read_backs) = (file.patches.len(), Vec::new());
    }
    let late = |old: usize| {
        let old = &file.patches[old];
        Patch { op: OpId(rng.r#gen()), ..old.clone() }
    };
    let late: Vec<Patch> = (1..=200).map(|n| n * 1000).map(late).collect();
    late.into_iter().for_each(|patch| file.add(patch));
    println!("a late edit, 800,000 or more edits back: {:.1} µs", file.spent[0] / 200.0);
    file.check();
}

/// Two sides of a partition edit the same few places. The second chain is one longer, so it displaces the first.
fn chains(rng: &mut StdRng, length: usize) {
    let mut sides = [File::new(rng, 3000)].map(|file| [file.clone(), file]).concat();
    for (side, length) in sides.iter_mut().zip([length, length + 1]) {
        for _ in 0..length {
            let start = 300 * rng.gen_range(0..8) + rng.gen_range(0..30);
            side.add(side.rewrite(rng, start..start + 2, Vec::new()));
        }
    }
    let (other, mut file) = (sides.pop().unwrap(), sides.pop().unwrap());
    file.spent = [0.0; 2];
    other.patches.into_iter().skip(1).for_each(|patch| file.add(patch));
    let [add, checkpoint] = file.spent.map(|time| time / length as f64);
    println!(
        "two chains of {length}, µs an edit: add {add:.1}, checkpoints {checkpoint:.1}, plain replay {:.1}",
        file.check()
    );
}

/// Each round, 1,200 authors append at the same gap, and one of them then takes in all that were held.
fn appends(rng: &mut StdRng) {
    let (mut file, mut reads) = (File::new(rng, 1), Vec::new());
    for _ in 0..80 {
        let end = file.read(Some(0..0), WantedConflicts::None, Vec::new()).total_lines;
        for patch in Vec::from_iter((0..1200).map(|_| file.rewrite(rng, end..end + 1, Vec::new()))) {
            file.add(patch);
        }
        let (time, view) = timed(|| file.read(Some(0..0), WantedConflicts::All, Vec::new()));
        reads.push(time / 1000.0);
        let held = view.conflicts[0].contenders.iter().filter(|it| !it.in_tree);
        let held = Vec::from_iter(held.map(|it| view.source(it.source).edit));
        let mut decision = file.rewrite(rng, end + 1..end + 2, held.clone());
        let Edit::Content { hunks, .. } = &mut decision.edits[0].1 else { unreachable!() };
        hunks[0].lines =
            held.into_iter().map(|edit| Piece::Copy(Span { edit, start: 0, count: 1 })).collect();
        file.add(decision);
    }
    let [add, checkpoint] = file.spent.map(|time| time / file.patches.len() as f64);
    println!(
        "96,000 appends, µs an edit: add {add:.1}, checkpoints {checkpoint:.1}, plain replay {:.1}",
        file.check()
    );
    println!("  ms to read a conflict of 1,200: {:.1} at first, {:.1} at last", reads[0], reads[79]);
}

/// Hunks that alternate between the two halves of a file, working inwards: in one edit, which a rival then
/// displaces, and in an operation each.
fn jumps(rng: &mut StdRng, count: u32) {
    let mut times = Vec::new();
    for apart in [false, true] {
        let mut file = File::new(rng, 2 * count);
        let (base, line) = (file.id.0, Piece::Text("x\n".into()));
        let gaps = (0..count).map(|n| if n % 2 == 0 { n } else { 2 * count - n });
        let hunk =
            |start| Hunk { spends: vec![Span { edit: base, start, count: 1 }], lines: vec![line.clone()] };
        let edit = |hunks: &[Hunk]| Edit::Content {
            file: base,
            hunks: hunks.into(),
            settles: vec![],
            keeps: vec![],
            terms: Default::default(),
        };
        let hunks = Vec::from_iter(gaps.map(hunk));
        for hunks in hunks.chunks(if apart { 1 } else { hunks.len() }) {
            file.add(patch(rng, edit(hunks), None));
        }
        times.push(std::mem::take(&mut file.spent)[0] / f64::from(count));
        if !apart {
            file.add(Patch { stamp: 0, ..patch(rng, edit(&hunks[..1]), None) });
            times.push(file.spent[0] / f64::from(count));
        }
        file.check();
    }
    println!(
        "{count} hunks that jump, µs a hunk: in one edit {:.1}, taken out {:.1}, apart {:.1}",
        times[0], times[1], times[2]
    );
}

fn main() {
    let rng =
        &mut StdRng::seed_from_u64(std::env::args().nth(1).map_or(1, |seed| seed.parse().expect("a seed")));
    [50, 450].into_iter().for_each(|lines| typical(rng, lines));
    [1_000, 10_000, 100_000].into_iter().for_each(|length| chains(rng, length));
    appends(rng);
    [30_000, 300_000].into_iter().for_each(|count| jumps(rng, count));
    hot(rng);
}
