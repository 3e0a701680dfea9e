//! Sees the moves of directories in those of their files.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{DirectoryMove, RepoPath, Result};

/// A path's directory and its last part.
fn split(path: &RepoPath) -> (RepoPath, &[u8]) {
    match memchr::memrchr(b'/', &path.0) {
        Some(slash) => (RepoPath(path.0.slice(..slash)), &path.0[slash + 1..]),
        None => (RepoPath::default(), &path.0),
    }
}

/// For each directory that these moves, of (from, to), bring files to: the directories that they bring them from.
pub fn directory_origins(moves: &[[&RepoPath; 2]]) -> BTreeMap<RepoPath, BTreeSet<RepoPath>> {
    let mut origins = BTreeMap::<_, BTreeSet<_>>::new();
    for [from, to] in moves {
        let (mut from, mut to) = ((*from).clone(), (*to).clone());
        while !from.0.is_empty() && split(&from).1 == split(&to).1 {
            (from, to) = (split(&from).0, split(&to).0);
            if !origins.entry(to.clone()).or_default().insert(from.clone()) {
                break;
            }
        }
    }
    origins
}

/// The outermost directories whose moved files have all gone to one other, and of which `has_left` says that nothing stays.
pub fn directory_moves(
    moves: &[[&RepoPath; 2]],
    mut has_left: impl FnMut(&RepoPath, &RepoPath) -> Result<bool>,
) -> Result<Vec<DirectoryMove>> {
    let mut targets = BTreeMap::<RepoPath, Vec<RepoPath>>::new();
    for (to, origins) in directory_origins(moves) {
        origins.into_iter().for_each(|from| targets.entry(from).or_default().push(to.clone()));
    }
    let mut moved = BTreeMap::<RepoPath, RepoPath>::new();
    for (from, targets) in targets {
        let is_implied = |above: RepoPath| {
            moved.get(&above).is_some_and(|to| *targets[0].0 == [&to.0, &from.0[above.0.len()..]].concat())
        };
        if let [to] = &targets[..]
            && !from.0.is_empty()
            && !to.0.is_empty()
            && !to.is_within(&from)
            && !from.directories().any(is_implied)
            && has_left(&from, to)?
        {
            moved.insert(from, to.clone());
        }
    }
    Ok(moved.into_iter().map(|(from, to)| DirectoryMove { from, to }).collect())
}

#[test]
fn an_only_subdirectory_moves_although_its_parent_goes_too() {
    let moved = |from: &str, to: &str| {
        let found = directory_moves(&[[&from.into(), &to.into()]], |_, _| Ok(true)).unwrap();
        Vec::from_iter(found.iter().map(|it| format!("{} {}", it.from, it.to)))
    };
    assert_eq!(moved("src/shop/a", "shop/a"), ["src/shop shop"]);
    assert_eq!(moved("src/shop/a", "lib/shop/a"), ["src lib"]);
    assert_eq!(moved("src/a", "lib/b"), [""; 0]);
}
