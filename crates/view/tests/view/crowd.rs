//! Three writers who seldom hear of each other, on one large file and many small ones. They change several files
//! at once, decide conflicts, publish late and repeat each other.

use std::collections::BTreeSet;
use std::sync::Arc;

use ogv_core::api::Target;
use ogv_core::*;
use ogv_edit::{About, Decision, Draft, Signer};
use ogv_reduce::Repository;
use rand::prelude::*;

use crate::world::{World, Written, signer};

/// The files that are edited, besides those that are only ever rewritten all at once.
const BUSY: usize = 4;

/// What a reader can tell of a file, less the receipts and the numbering of sources.
#[derive(Clone, Debug, PartialEq)]
pub struct Gist {
    text: Hash,
    entry: Option<Entry>,
    deepest: [EditId; 2],
    conflicts: Vec<(ConflictId, Vec<(EditId, bool)>)>,
}

impl Gist {
    pub fn wanted() -> Wanted {
        Wanted { conflicts: WantedConflicts::All, ..Wanted::default() }
    }

    pub fn of(view: &FileView) -> Gist {
        let edit = |source| view.source(source).edit;
        let sides = |it: &Conflict| it.contenders.iter().map(|it| (edit(it.source), it.in_tree)).collect();
        Gist {
            text: Hash::of(&view.lines.text),
            entry: view.entry.clone(),
            deepest: [view.deepest_name, view.deepest_content].map(edit),
            conflicts: view.conflicts.iter().map(|it| (it.id, sides(it))).collect(),
        }
    }
}

pub struct Crowd {
    pub world: World,
    /// The first is the large one.
    pub busy: Vec<FileId>,
    /// For each pack, the busy files at its closure, and with every pack up to it.
    pub at_pack: Vec<Vec<Gist>>,
    pub after_pack: Vec<Vec<Gist>>,
}

#[derive(Clone, Default)]
struct Writer {
    repository: Repository,
    cut: Cut,
    unpublished: Vec<OpId>,
}

impl Writer {
    fn take(&mut self, pack: &Written) {
        pack.ops.iter().for_each(|op| self.repository.add(op).unwrap());
        self.cut.add(pack.position);
    }

    fn hear(&mut self, cut: &Cut, packs: &[Written]) {
        for pack in packs {
            if cut.contains(pack.position) && !self.cut.contains(pack.position) {
                self.take(pack);
            }
        }
    }

    fn read(&self, file: FileId) -> FileView {
        self.repository.read(&Target::File(file), &Gist::wanted()).unwrap()
    }

    fn gists(&self, files: &[FileId]) -> Vec<Gist> {
        files.iter().map(|&file| Gist::of(&self.read(file))).collect()
    }

    fn draft(&self, random: &mut StdRng, files: &[FileId], renames: f64) -> Draft {
        let mut draft = Draft::new();
        for &file in files {
            let (view, number) = (self.read(file), random.r#gen::<u64>());
            if let Some(conflict) = view.conflicts.choose(random).filter(|_| random.gen_bool(0.6)) {
                let kept = view.source(conflict.contenders.choose(random).unwrap().source).edit;
                draft.decide(&view, &[], conflict.id, &Decision::Keep(kept)).ok();
            } else if random.gen_bool(renames) {
                draft.rename(&view, RepoPath::new(format!("moved/{number}"))).unwrap();
            } else {
                let line = random.gen_range(0..8);
                let text = String::from_iter((0..20).map(|_| format!("{:x}", random.r#gen::<u64>())));
                draft.splice(&view, line..line + 1, text + "\n").unwrap();
            }
        }
        draft
    }
}

impl Crowd {
    pub fn new(random: &mut StdRng, packs: usize, large_lines: usize, small_files: usize) -> Crowd {
        let mut world = World::new(random, 0);
        let signer = signer(&world.genesis);
        let (first, files) = base(&signer, &world.genesis, large_lines, small_files);
        let (small, busy) = files.split_at(small_files);
        let mut all = Writer::default();
        all.repository.add(&world.genesis).unwrap();
        all.take(&first);
        world.packs.push(first);
        let mut writers = [(); 3].map(|()| all.clone());
        let (mut at_pack, mut after_pack) = (vec![all.gists(busy)], vec![all.gists(busy)]);
        for stamp in 1..packs as u64 {
            let number = random.gen_range(0..writers.len());
            let (writer, about) = (&mut writers[number], About { stamp, ..About::default() });
            let (stream, before) = (StreamId(number as u64 + 1), writer.cut.clone());
            let heard = world.packs.iter().rev().take(5).choose(random).unwrap();
            let own = |last: &Position| last.stream != stream;
            let repeats = random.gen_bool(0.08);
            if repeats {
                // All that the pack rests on, without the pack itself.
                let earlier = |last: Position| match last == heard.position {
                    true => Position { number: last.number - 1, ..last },
                    false => last,
                };
                writer.hear(&heard.closure.iter().map(earlier).collect(), &world.packs);
            } else if random.gen_bool(0.5) {
                writer.hear(&heard.closure, &world.packs);
            }
            let rests_on =
                if before.get(stream) == 0 { writer.cut.clone() } else { writer.cut.beyond(&before) };
            let some = |random: &mut StdRng| {
                let others = busy[1..].iter().filter(|_| random.gen_bool(0.4));
                Vec::from_iter(busy[..1].iter().chain(others).copied())
            };
            let ops: Vec<Signed> = if repeats {
                heard.ops.clone()
            } else if !writer.unpublished.is_empty() && random.gen_bool(0.4) {
                vec![signer.publish(writer.unpublished.drain(..), &about).unwrap().signed]
            } else {
                let is_staged = writer.unpublished.is_empty() && random.gen_bool(0.15);
                let mut files = some(random);
                files.extend(small.iter().filter(|_| stamp % 40 == 0));
                let draft = writer.draft(random, &files, if is_staged { 0.6 } else { 0.15 });
                let seal = if is_staged { Draft::seal_staged } else { Draft::seal_unstaged };
                let sealed = (!draft.is_empty()).then(|| seal(draft, &signer, &about).unwrap());
                let ops = Vec::from_iter(sealed.iter().flat_map(|it| it.operations()).cloned());
                writer.unpublished.extend(ops.iter().map(|op| op.id).filter(|_| is_staged));
                ops
            };
            let position = Position { stream, number: writer.cut.get(stream) + 1 };
            let closure = writer.cut.iter().chain([position]).collect();
            let pack = Written { position, rests_on: rests_on.iter().filter(own).collect(), ops, closure };
            writer.take(&pack);
            all.take(&pack);
            at_pack.push(writer.gists(busy));
            after_pack.push(all.gists(busy));
            world.packs.push(pack);
        }
        Crowd { world, busy: busy.to_vec(), at_pack, after_pack }
    }

    /// Adds so many packs, which have no gists. Each leaves a conflict open in the large file.
    pub fn contest_large_file(&mut self, packs: u32) {
        let (signer, mut writer) = (signer(&self.world.genesis), Writer::default());
        writer.repository.add(&self.world.genesis).unwrap();
        self.world.packs.iter().for_each(|pack| writer.take(pack));
        let view = writer.read(self.busy[0]);
        for number in 1..=packs {
            let rival = |text| {
                let mut draft = Draft::new();
                draft.splice(&view, 100 * number..100 * number + 1, text).unwrap();
                Vec::from_iter(draft.seal_unstaged(&signer, &About::default()).unwrap().operations().cloned())
            };
            let position = Position { stream: StreamId(8), number: number.into() };
            let (ops, closure) =
                (["one\n", "other\n"].map(rival).concat(), writer.cut.iter().chain([position]).collect());
            self.world.packs.push(Written { position, rests_on: writer.cut.clone(), ops, closure });
        }
    }

    /// The busy files that have conflicts once so many packs are applied.
    pub fn conflicted(&self, count: usize) -> BTreeSet<FileId> {
        let files = self.busy.iter().zip(&self.after_pack[count - 1]);
        files.filter(|(_, gist)| !gist.conflicts.is_empty()).map(|(file, _)| *file).collect()
    }
}

/// The first pack, and its files. The busy ones come last, so a commit collects their rows last.
fn base(
    signer: &Signer,
    genesis: &Arc<Signed>,
    large_lines: usize,
    small_files: usize,
) -> (Written, Vec<FileId>) {
    let (mut ops, mut files) = (Vec::new(), Vec::new());
    for numbers in [0..small_files, small_files..small_files + BUSY].into_iter().filter(|it| !it.is_empty()) {
        let mut draft = Draft::new();
        for number in numbers {
            let lines = if number == small_files { large_lines } else { 10 };
            let text = format!("{:>99}\n", genesis.id).repeat(lines);
            draft
                .create(Entry { path: RepoPath::new(format!("{number:05}")), mode: Mode::File }, text)
                .unwrap();
        }
        let sealed = draft.seal_unstaged(signer, &About::default()).unwrap();
        let created = BTreeSet::from_iter(sealed.created());
        files.extend(created.into_iter().map(|(_, file)| file));
        ops.extend(sealed.operations().cloned());
    }
    let position = Position { stream: StreamId(9), number: 1 };
    (Written { position, rests_on: Cut::default(), ops, closure: Cut::from_iter([position]) }, files)
}
