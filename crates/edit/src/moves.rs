//! Guesses which removed files became which added ones.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use ogv_core::{RepoPath, split_lines};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// Long lines and binary data are compared in pieces of this size.
const PIECE_BYTES: usize = 64;
/// A piece in more files than this, such as a licence header, suggests none of them.
const COMMON: usize = 32;
/// How many of the files that it suggests are compared with each added file.
const COMPARED: usize = 8;

/// As much of a file as it takes to compare it with others.
pub struct Sketch {
    name: u64,
    whole: u64,
    size: usize,
    /// The hash of each distinct piece, ascending, and the bytes in all its repeats.
    pieces: Vec<(u32, u32)>,
}

impl Sketch {
    pub fn new(path: &RepoPath, bytes: &[u8]) -> Self {
        let pieces = split_lines(bytes).flat_map(|line| line.chunks(PIECE_BYTES));
        let mut pieces =
            Vec::from_iter(pieces.map(|piece| (FxBuildHasher.hash_one(piece) as u32, piece.len() as u32)));
        pieces.sort_unstable();
        pieces.dedup_by(|next, kept| {
            let same = next.0 == kept.0;
            kept.1 = kept.1.saturating_add(if same { next.1 } else { 0 });
            same
        });
        let name = FxBuildHasher.hash_one(path.as_bytes().rsplit(|&byte| byte == b'/').next());
        Self { name, whole: FxBuildHasher.hash_one(bytes), size: bytes.len(), pieces }
    }

    /// Thousandths of the larger file that both have.
    fn likeness(&self, other: &Sketch) -> usize {
        let shared = self.pieces.iter().filter_map(|&(piece, bytes)| {
            let at = other.pieces.binary_search_by_key(&piece, |theirs| theirs.0).ok()?;
            Some(bytes.min(other.pieces[at].1) as usize)
        });
        shared.sum::<usize>() * 1000 / self.size.max(other.size).max(1)
    }
}

/// Indexes into `removed` and `added`, each used once, of files that are at least half alike, as Git
/// requires. The most alike are paired first, and among equals those that kept their name.
pub fn pair_moves(removed: &[Sketch], added: &[Sketch]) -> Vec<(usize, usize)> {
    let (mut taken, mut sources) = (vec![false; removed.len()], vec![None; added.len()]);
    for by_name in [true, false] {
        let key = |file: &Sketch| (file.whole, by_name.then_some(file.name));
        let mut equal: FxHashMap<_, Vec<usize>> = FxHashMap::default();
        for (from, file) in removed.iter().enumerate().rev().filter(|(from, _)| !taken[*from]) {
            equal.entry(key(file)).or_default().push(from);
        }
        for (source, file) in sources.iter_mut().zip(added).filter(|(source, _)| source.is_none()) {
            *source = equal.get_mut(&key(file)).and_then(Vec::pop).inspect(|&from| taken[from] = true);
        }
    }

    let mut holders: FxHashMap<u32, Vec<usize>> = FxHashMap::default();
    for (from, file) in removed.iter().enumerate().filter(|(from, _)| !taken[*from]) {
        file.pieces.iter().for_each(|&(piece, _)| holders.entry(piece).or_default().push(from));
    }
    let mut ranked = Vec::new();
    for (to, file) in added.iter().enumerate().filter(|(to, _)| sources[*to].is_none()) {
        let mut votes: FxHashMap<usize, usize> = FxHashMap::default();
        for (piece, bytes) in &file.pieces {
            for &from in holders.get(piece).filter(|holders| holders.len() <= COMMON).into_iter().flatten() {
                *votes.entry(from).or_default() += *bytes as usize;
            }
        }
        let mut suggested = Vec::from_iter(votes.into_iter().map(|(from, bytes)| (Reverse(bytes), from)));
        suggested.sort_unstable();
        for &(_, from) in suggested.iter().take(COMPARED) {
            let (likeness, renamed) = (file.likeness(&removed[from]), file.name != removed[from].name);
            ranked.extend((likeness >= 500).then_some((Reverse(likeness), renamed, to, from)));
        }
    }
    ranked.sort_unstable();
    for (.., to, from) in ranked {
        if sources[to].is_none() && !taken[from] {
            (sources[to], taken[from]) = (Some(from), true);
        }
    }
    sources.into_iter().enumerate().filter_map(|(to, from)| Some((from?, to))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_paired_by_content_and_then_by_name() {
        let sketches = |files: &[(&str, &str)]| {
            Vec::from_iter(files.iter().map(|&(path, text)| Sketch::new(&path.into(), text.as_bytes())))
        };
        let removed =
            [("a/x", "same\n"), ("a/y", "same\n"), ("p", "oak\nelm\nfir\n"), ("q", "red\ntan\nsky\n")];
        let added =
            [("b/y", "same\n"), ("b/x", "same\n"), ("r", "red\nink\nice\n"), ("s", "oak\nelm\nyew\n")];
        assert_eq!(pair_moves(&sketches(&removed), &sketches(&added)), [(1, 0), (0, 1), (2, 3)]);
    }
}
