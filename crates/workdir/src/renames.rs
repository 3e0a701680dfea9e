//! Pairs missing files with new ones by their hashes alone, which needs no server.

use ogv_core::{Hash, RepoPath};
use rustc_hash::{FxHashMap, FxHashSet};

/// (missing, new) for files with the same bytes. Among several, the longest common end of path wins.
pub fn identical(missing: &[(&RepoPath, Hash)], new: &[(&RepoPath, Hash)]) -> Vec<(usize, usize)> {
    let mut pairs = Pairs::default();
    // Empty files are all alike, so only their names can link them.
    let empty = Hash::of(b"");
    for parts in (0..=4).rev() {
        let mut waiting = FxHashMap::<_, Vec<usize>>::default();
        for (old, &(path, hash)) in missing.iter().enumerate().rev() {
            if !pairs.missing.contains(&old) && (parts > 0 || hash != empty) {
                waiting.entry((hash, ending(path, parts))).or_default().push(old);
            }
        }
        for (index, &(path, hash)) in new.iter().enumerate() {
            if !pairs.new.contains(&index)
                && let Some(old) = waiting.get_mut(&(hash, ending(path, parts))).and_then(Vec::pop)
            {
                pairs.offer(old, index);
            }
        }
    }
    pairs.made
}

fn ending(path: &RepoPath, parts: usize) -> Vec<&[u8]> {
    path.0.rsplit(|&byte| byte == b'/').take(parts).collect()
}

#[derive(Default)]
struct Pairs {
    made: Vec<(usize, usize)>,
    missing: FxHashSet<usize>,
    new: FxHashSet<usize>,
}

impl Pairs {
    fn offer(&mut self, missing: usize, new: usize) {
        if !self.missing.contains(&missing) && self.new.insert(new) {
            self.missing.insert(missing);
            self.made.push((missing, new));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_files_keep_their_own_names_when_a_directory_moves() {
        let paths = ["a/x/mod.rs", "a/y/mod.rs", "b/y/mod.rs", "b/x/mod.rs"].map(RepoPath::from);
        let files = paths.each_ref().map(|path| (path, Hash::of(b"same")));
        assert_eq!(identical(&files[..2], &files[2..]), [(1, 0), (0, 1)]);
    }

    #[test]
    fn unrelated_empty_files_are_no_rename() {
        let paths = ["a", "b"].map(RepoPath::from);
        let files = paths.each_ref().map(|path| (path, Hash::of(b"")));
        assert_eq!(identical(&files[..1], &files[1..]), []);
    }
}
