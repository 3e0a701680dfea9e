//! What a view keeps in memory changes no answer, and keeps the cost of each from growing with history.

use ogv_reduce::plain::Replay;

use super::*;
use crate::crowd::Crowd;
use crate::scene::Scene;

/// Each is a shortcut, or the long way round it.
const WAYS: [&str; 7] = [
    "view_past_texts_total",
    "view_missed_past_texts_total",
    "view_past_text_bytes",
    "view_missed_files_total",
    "view_rebuilt_tracks_total",
    "view_replayed_links_total",
    "view_rewound_links_total",
];

/// Deleted files too.
fn check_texts(view: &View, world: &World, (token, cut): &(Token, Cut)) {
    let (model, snapshot) = (world.repository(cut), view.at(token).unwrap());
    let ops = || world.packs.iter().filter(|it| cut.contains(it.position)).flat_map(|it| &it.ops);
    assert_eq!(model.sums().unwrap().finish(), Replay::sums(ops().chain([&*world.genesis])).finish());
    for file in BTreeSet::from_iter(ops().flat_map(|it| it.op.files(it.id))) {
        let expected = model.content(&Target::File(file)).map_err(|it| it.code);
        assert_eq!(view.content(file, &snapshot).map_err(|it| it.code), expected, "{file} at {token}");
    }
}

#[test]
fn a_text_at_a_past_cut_is_the_plain_replays_whatever_is_in_memory() {
    let mut taken = WAYS.map(|_| 0.0);
    for seed in 0..seeds(12) {
        println!("seed {seed}");
        let random = &mut StdRng::seed_from_u64(seed);
        let world =
            if seed % 2 == 0 { World::new(random, 120) } else { Crowd::new(random, 120, 10, 0).world };
        let (cache_bytes, checkpoint_patches) = ([60_000, 300_000, 1 << 30][seed as usize / 2 % 3], 6);
        let config = Config { shards: ShardSet::ALL, cache_bytes, checkpoint_patches, ..config(&world, 0) };
        let view = View::open(Arc::new(MemoryDisk::new(seed)), "view", config).unwrap();
        let mut tokens = Vec::new();
        for count in 1..=world.packs.len() {
            feed(&view, &world, count);
            tokens.push((Token::clone(&view.now().unwrap().token), Cut::clone(&view.cut())));
            match random.gen_range(0..16) {
                0 | 1 => check_texts(&view, &world, &past(random, &world, count)),
                2 | 3 => check_texts(&view, &world, tokens.choose(random).unwrap()),
                4 => view.limit_caches(random.gen_range(1..=8)),
                5 => hash_ahead(&view),
                _ => drop(view.materialise(ALL).unwrap()),
            }
            assert!(metric(&view, "view_cache_bytes") <= cache_bytes as f64);
        }
        taken.iter_mut().zip(WAYS).for_each(|(sum, way)| *sum += metric(&view, way));
    }
    assert!(taken.iter().all(|&it| it > 20.0), "{:?}", Vec::from_iter(WAYS.iter().zip(taken)));
}

impl Scene {
    fn operations(&mut self, make: impl FnOnce(&mut Draft)) -> Vec<Signed> {
        let mut draft = Draft::new();
        make(&mut draft);
        self.stamp += 1;
        let about = About { stamp: self.stamp, ..About::default() };
        let sealed = draft.seal_unstaged(&world::signer(&self.world.genesis), &about).unwrap();
        sealed.operations().cloned().collect()
    }

    fn add_files(&mut self, count: usize, lines: usize) -> Vec<FileId> {
        let text = String::from_iter((0..lines).map(|line| format!("line {line}\n")));
        let entry = |number| Entry { path: RepoPath::new(format!("{number}")), mode: Mode::File };
        let ops = self.operations(|it| (0..count).for_each(|at| it.create(entry(at), text.clone()).unwrap()));
        self.save(ops);
        self.model.list(&RepoPath::default()).into_iter().map(|(file, _)| file).collect()
    }

    /// So many rivals replace one line of a file.
    fn contend(&mut self, file: FileId, line: u32, rivals: usize) {
        let wanted = Wanted { lines: Some(line..line + 1), conflicts: WantedConflicts::None, fates: vec![] };
        let read = self.model.read(&Target::File(file), &wanted).unwrap();
        for _ in 0..rivals {
            let text = format!("{}\n", self.stamp);
            let ops = self.operations(|it| it.splice(&read, line..line + 1, text).unwrap());
            self.save(ops);
            self.view.materialise(ALL).unwrap();
        }
    }

    fn links_reduced(&self) -> f64 {
        self.reduced_patches() + metric(&self.view, "view_rewound_links_total")
    }
}

#[test]
fn a_checkout_reduces_nothing_however_old_its_cut_is_and_however_busy_its_file() {
    let (mut scene, mut past) = (Scene::new(), Vec::new());
    let file = scene.add_files(1, 200)[0];
    for round in 0..600 {
        past.push((scene.view.now().unwrap().token, scene.model.content(&Target::File(file)).unwrap()));
        scene.contend(file, round * 7 % 200, if round % 20 == 0 { 2 } else { 1 });
    }
    let before = scene.links_reduced();
    for (token, text) in past {
        assert_eq!(scene.view.content(file, &scene.view.at(&token).unwrap()).unwrap(), text);
    }
    assert_eq!(scene.links_reduced(), before);
    assert_eq!(metric(&scene.view, "view_past_texts_total"), 600.0);
}

#[test]
fn several_crowded_files_whose_conflicts_outweigh_the_cache_keep_their_tracks() {
    let (mut scene, mut line) = (Scene::with_cache(1 << 20), 0);
    let files = scene.add_files(6, 400);
    let costs = scene.costs(160, |scene| {
        files.iter().for_each(|&file| scene.contend(file, line, 2));
        line += 2;
    });
    assert!(costs[3] <= costs[0], "{costs:?}");
    assert_eq!(metric(&scene.view, "view_rebuilt_tracks_total"), 6.0);
}

/// The cache holds the tracks of only a few of them.
#[test]
fn a_track_that_is_dropped_again_and_again_is_rebuilt_from_a_few_links_back() {
    let mut scene = Scene::with_cache(200_000);
    let files = scene.add_files(24, 400);
    (0..30).for_each(|round| files.iter().for_each(|&file| scene.contend(file, 2 * round, 2)));
    let [tracks, links] =
        ["view_rebuilt_tracks_total", "view_rebuilt_links_total"].map(|it| metric(&scene.view, it));
    assert!(tracks > 500.0 && links / tracks < 10.0, "{tracks} tracks have taken {links} links");
}

#[test]
fn a_digest_leaves_no_track_in_memory() {
    let mut scene = Scene::new();
    for file in scene.add_files(20, 3) {
        // Equal edits take a track, and leave no conflict open.
        let read = scene.read(file);
        for _ in 0..2 {
            let ops = scene.operations(|it| it.splice(&read, 0..1, "same\n").unwrap());
            scene.save(ops);
        }
    }
    scene.view.limit_caches(0);
    scene.view.limit_caches(8);
    hash_ahead(&scene.view);
    assert!(metric(&scene.view, "view_rebuilt_tracks_total") >= 20.0);
    assert_eq!(metric(&scene.view, "view_cache_bytes"), 0.0);
}

#[test]
fn a_file_that_a_claim_has_created_is_read_with_no_track_left_over() {
    let mut scene = Scene::new();
    let file = scene.create("file");
    scene.view.limit_caches(0);
    scene.view.limit_caches(8);
    let (target, now) = (Target::File(file), scene.view.now().unwrap());
    assert_eq!(scene.view.content(file, &now).unwrap(), scene.model.content(&target).unwrap());
    let (_, read) = scene.view.read(&target, &Wanted::default(), None, Effort::Full).unwrap().unwrap();
    assert_eq!(read.lines.text, scene.read(file).lines.text);
    assert_eq!(metric(&scene.view, "view_cached_tracks"), 0.0);
}

#[test]
fn a_second_list_of_conflicts_loads_no_file() {
    let mut scene = Scene::new();
    scene.add_files(10, 3).into_iter().for_each(|file| scene.contend(file, 0, 2));
    scene.view.limit_caches(0);
    scene.view.limit_caches(8);
    let costs = [(); 2].map(|()| {
        let before = metric(&scene.view, "view_missed_files_total");
        assert_eq!(scene.view.conflicted(&sought(), &scene.view.now().unwrap()).unwrap().items.len(), 10);
        metric(&scene.view, "view_missed_files_total") - before
    });
    assert_eq!(costs, [10.0, 0.0]);
}
