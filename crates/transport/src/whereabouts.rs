//! The shards of the paths that a process has met, and from those, a guess for their neighbours. A wrong guess only has
//! the read passed on.

use std::hash::BuildHasher;

use ogv_core::{RepoPath, Shard};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::tuning::ROUTED_PATHS;

/// A read that is passed on costs about as much as so many look-ups.
const WRONG_GUESS: i8 = 3;
const MOST_TRUST: i8 = 16;

/// Paths and directories are known by their hashes.
#[derive(Default)]
pub(crate) struct Whereabouts {
    of_path: FxHashMap<u64, Shard>,
    /// The usual shard of the files beneath it, and how many look-ups that guess would lately have spared.
    of_directory: FxHashMap<u64, (Shard, i8)>,
    /// The same for guesses from a single file, in any directory.
    first_trust: i8,
    look_ups: FxHashMap<u64, u8>,
}

fn trusted(trust: i8, was_right: bool) -> i8 {
    (trust + if was_right { 1 } else { -WRONG_GUESS }).clamp(-WRONG_GUESS, MOST_TRUST)
}

fn hash(path: &RepoPath) -> u64 {
    FxBuildHasher.hash_one(path)
}

/// It forgets everything when it is full.
fn with_room<T>(map: &mut FxHashMap<u64, T>) -> &mut FxHashMap<u64, T> {
    if map.len() >= ROUTED_PATHS {
        map.clear();
    }
    map
}

impl Whereabouts {
    pub(crate) fn known(&self, path: &RepoPath) -> Option<Shard> {
        self.of_path.get(&hash(path)).copied()
    }

    /// For a path that it has not met, it goes by the deepest directory that it has.
    pub(crate) fn guess(&self, path: &RepoPath) -> Option<Shard> {
        self.known(path).or_else(|| {
            let (shard, trust) =
                path.directories().filter_map(|it| self.of_directory.get(&hash(&it))).last()?;
            (*trust > i8::from(self.first_trust < 0)).then_some(*shard)
        })
    }

    pub(crate) fn learn(&mut self, path: &RepoPath, shard: Shard) {
        with_room(&mut self.of_path).insert(hash(path), shard);
        if let Some(&(usual, 1)) = path.directories().last().and_then(|it| self.of_directory.get(&hash(&it)))
        {
            self.first_trust = trusted(self.first_trust, usual == shard);
        }
        for directory in path.directories() {
            let (usual, trust) =
                with_room(&mut self.of_directory).entry(hash(&directory)).or_insert((shard, 0));
            *trust = trusted(*trust, *usual == shard);
            if *trust == -WRONG_GUESS {
                *usual = shard;
            }
        }
    }

    /// Notes that a path in `directory` has to be looked up, and says whether that is the second.
    pub(crate) fn is_worth_listing(&mut self, directory: &RepoPath) -> bool {
        let count = with_room(&mut self.look_ups).entry(hash(directory)).or_default();
        *count = count.wrapping_add(1);
        *count == 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_is_guessed_while_nearly_all_its_files_share_a_shard() {
        let mut known = Whereabouts::default();
        for file in 0..40 {
            known.learn(
                &format!("all/together/{file}").as_str().into(),
                Shard(if file == 39 { 9 } else { 7 }),
            );
            known.learn(&format!("all/apart/{file}").as_str().into(), Shard(file));
        }
        let guesses =
            ["all/together/new/f", "all/together/39", "all/apart/new", "all/apart/5", "all/new/f", "f"];
        assert_eq!(
            guesses.map(|it| known.guess(&it.into()).map(|it| it.0)),
            [Some(7), Some(9), None, Some(5), None, None]
        );
    }

    #[test]
    fn one_file_is_enough_to_guess_by_until_such_guesses_fail() {
        let mut known = Whereabouts::default();
        known.learn(&"a/1".into(), Shard(1));
        assert_eq!(known.guess(&"a/2".into()), Some(Shard(1)));
        known.learn(&"a/2".into(), Shard(2));
        known.learn(&"b/1".into(), Shard(3));
        assert_eq!(known.guess(&"b/2".into()), None);
    }
}
