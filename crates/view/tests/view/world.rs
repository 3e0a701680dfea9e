//! Writers that edit, rename, delete and repeat themselves on stale cuts, and the packs that this makes.

use std::collections::BTreeMap;
use std::sync::Arc;

use ogv_core::api::Target;
use ogv_core::*;
use ogv_edit::{About, Draft, Signer};
use ogv_reduce::Repository;
use rand::prelude::*;

const PATHS: [&str; 8] = ["a", "a.txt", "a/b", "a/b/c", "a/d", "a0", "e", "f/g"];

pub struct Written {
    pub position: Position,
    pub rests_on: Cut,
    pub ops: Vec<Signed>,
    /// The pack and all that it rests on.
    pub closure: Cut,
}

pub struct World {
    pub genesis: Arc<Signed>,
    /// In an order in which they can be applied.
    pub packs: Vec<Written>,
}

const KEY: [u8; 32] = [1; 32];

pub fn signer(genesis: &Signed) -> Signer {
    Signer { repository: genesis.id, author: genesis.id, key: SecretKey::from_seed(KEY) }
}

impl World {
    pub fn new(random: &mut StdRng, packs: usize) -> World {
        let key = SecretKey::from_seed(KEY);
        let genesis = Arc::new(Operation::genesis(key.public(), "admin", 0, 0).sign(&key).unwrap());
        let signer = signer(&genesis);
        let mut world = World { genesis, packs: Vec::new() };
        let mut known: BTreeMap<StreamId, Cut> = BTreeMap::new();
        for stamp in 1..=packs as u64 {
            let stream = StreamId(random.gen_range(1..4) + stamp / 50);
            let cut = known.entry(stream).or_default();
            let before = cut.clone();
            if let Some(heard) =
                world.packs.iter().rev().take(6).choose(random).filter(|_| random.gen_bool(0.6))
            {
                cut.join(&heard.closure);
            }
            let rests_on = cut.beyond(&before);
            let ops = match world.packs.iter().filter(|pack| before.covers(&pack.rests_on)).choose(random) {
                Some(old)
                    if random.gen_bool(0.15)
                        && old.closure.beyond(cut).iter().all(|at| at == old.position)
                        && (old.position.number == 1
                            || cut
                                .contains(Position { number: old.position.number - 1, ..old.position })) =>
                {
                    old.ops.clone()
                }
                _ => change(random, &world.repository(cut), &signer, stamp),
            };
            let position = Position { stream, number: cut.get(stream) + 1 };
            cut.add(position);
            world.packs.push(Written { position, rests_on, ops, closure: cut.clone() });
        }
        world
    }

    pub fn repository(&self, cut: &Cut) -> Repository {
        let mut repository = Repository::default();
        repository.add(&self.genesis).unwrap();
        for pack in self.packs.iter().filter(|pack| cut.contains(pack.position)) {
            pack.ops.iter().for_each(|op| repository.add(op).unwrap());
        }
        repository
    }
}

fn change(random: &mut StdRng, repository: &Repository, signer: &Signer, stamp: u64) -> Vec<Signed> {
    let (mut draft, files) = (Draft::new(), repository.list(&RepoPath::default()));
    let path = RepoPath::from(*PATHS.choose(random).unwrap());
    if files.len() < 2 || random.gen_bool(0.08) {
        draft
            .create(Entry { path: path.clone(), mode: Mode::File }, format!("one\ntwo\nthree\n{stamp}\n"))
            .unwrap();
    }
    let count = random.gen_range(1..3);
    for (file, _) in files.choose_multiple(random, count) {
        let view = repository.read(&Target::File(*file), &Wanted::default()).unwrap();
        let start = random.gen_range(0..=view.total_lines);
        let lines = start..view.total_lines.min(start + random.gen_range(0..2));
        match random.gen_range(0..30) {
            0 => draft.delete(&view),
            1 | 2 => draft.rename(&view, path.clone()),
            _ => draft.splice(&view, lines, format!("line {stamp}\n")),
        }
        .unwrap();
    }
    if draft.is_empty() {
        return change(random, repository, signer, stamp);
    }
    let about = About { stamp, ..About::default() };
    if random.gen_bool(0.9) {
        return draft.seal(signer, &about).unwrap().operations().cloned().collect();
    }
    let mut ops: Vec<Signed> = draft.seal_staged(signer, &about).unwrap().operations().cloned().collect();
    // One staged change in five is never published.
    if random.gen_bool(0.8) {
        ops.push(signer.publish(ops.iter().map(|op| op.id), &about).unwrap().signed);
    }
    ops
}
