//! Remembers the file of each path that only one has ever claimed, so that a read by path needs no row of the table.

use std::hash::{BuildHasher, RandomState};

use ogv_core::{RepoPath, Result};
use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::smallvec;

use super::paths::{Claimant, Claimants};

const PARTS: usize = 64;
/// A part that has so many paths starts again. All parts then take 52 MB.
const PART_PATHS: usize = 28_000;

/// Stands for a path. It is made with secret keys, so nobody can choose two paths that have the same.
type Fingerprint = [u64; 2];

type Part = FxHashMap<Fingerprint, Claimant>;

pub struct SoleClaimants {
    keys: RandomState,
    parts: Box<[RwLock<Part>]>,
}

impl SoleClaimants {
    pub fn new() -> Self {
        Self { keys: RandomState::new(), parts: (0..PARTS).map(|_| RwLock::default()).collect() }
    }

    fn place(&self, path: &RepoPath) -> (&RwLock<Part>, Fingerprint) {
        let print = [0u8, 1].map(|half| self.keys.hash_one((half, path.as_bytes())));
        // No key chooses the part, so that runs of the simulator allocate alike.
        (&self.parts[FxBuildHasher.hash_one(path.as_bytes()) as usize % PARTS], print)
    }

    /// Call it once the table has a new claim of `path`, with its claimant if that is the first.
    pub fn set(&self, path: &RepoPath, sole: Option<Claimant>) {
        let (part, print) = self.place(path);
        match sole {
            Some(sole) => keep(&mut part.write(), print, sole),
            None => _ = part.write().remove(&print),
        }
    }

    pub fn get_or(&self, path: &RepoPath, read: impl FnOnce() -> Result<Claimants>) -> Result<Claimants> {
        let (part, print) = self.place(path);
        if let Some(&sole) = part.read().get(&print) {
            return Ok(smallvec![sole]);
        }
        // Held while the table is read, so that a claim which the read has missed is set afterwards.
        let part = part.upgradable_read();
        let claimants = read()?;
        if let [sole] = claimants[..] {
            keep(&mut RwLockUpgradableReadGuard::upgrade(part), print, sole);
        }
        Ok(claimants)
    }
}

fn keep(part: &mut Part, print: Fingerprint, sole: Claimant) {
    if part.len() >= PART_PATHS {
        part.clear();
    }
    part.insert(print, sole);
}

#[test]
fn a_path_is_remembered_only_until_a_second_file_claims_it() {
    let (sole, path) = (SoleClaimants::new(), RepoPath::new(b"a/b"));
    let get = |in_table: &[Claimant]| sole.get_or(&path, || Ok(in_table.into())).unwrap().to_vec();
    assert_eq!(get(&[]), []);
    sole.set(&path, Some((7, 0)));
    assert_eq!(get(&[]), [(7, 0)]);
    sole.set(&path, None);
    assert_eq!(get(&[(7, 0), (8, 1)]), [(7, 0), (8, 1)]);
    assert_eq!(get(&[(7, 0), (8, 1), (9, 2)]).len(), 3);
}
