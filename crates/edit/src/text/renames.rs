//! Finds which removed files became which added ones.
//!
//! An edit follows its file through a move, so a wrong pair sends someone's edit to another file. Two files are
//! therefore paired only if the evidence picks them out. From the strongest down, that is: bytes that no other file
//! has; like bytes, in a directory that other files moved to as well; the same bytes and the same end of path;
//! the most bytes in common.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use ogv_core::{Hash, RepoPath, split_lines};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

/// Long lines and binary data are compared in pieces of this size.
const PIECE_BYTES: usize = 64;
/// A piece in more files than this, such as a licence header, suggests none of them.
const COMMON: usize = 32;
/// How many of the files that it suggests are compared with each added file.
const COMPARED: usize = 8;
/// In thousandths, as Git requires.
const ALIKE: usize = 500;
/// Each round's pairs are evidence for the next.
const ROUNDS: usize = 3;

/// As much of a file as it takes to compare it with others.
pub struct Sketch {
    path: RepoPath,
    hash: Hash,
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
        Self { path: path.clone(), hash: Hash::of(bytes), size: bytes.len(), pieces }
    }

    /// Of a file that was not read. It is like only those with the very same bytes.
    pub fn of_hash(path: &RepoPath, hash: Hash) -> Self {
        Self { path: path.clone(), hash, size: 0, pieces: Vec::new() }
    }

    /// Thousandths of the larger file that both have.
    fn likeness(&self, other: &Sketch) -> usize {
        let shared = self.pieces.iter().filter_map(|&(piece, bytes)| {
            let at = other.pieces.binary_search_by_key(&piece, |theirs| theirs.0).ok()?;
            Some(bytes.min(other.pieces[at].1) as usize)
        });
        if self.hash == other.hash {
            1001
        } else {
            shared.sum::<usize>() * 1000 / self.size.max(other.size).max(1)
        }
    }
}

/// Indexes into `removed` and `added`, each used once, of files that are at least half alike. `known` are the old
/// and new paths of other moves in the same change.
pub fn pair_moves(removed: &[Sketch], added: &[Sketch], known: &[[&RepoPath; 2]]) -> Vec<(usize, usize)> {
    let mut pairs = Pairs::new(removed, added);
    known.iter().for_each(|[from, to]| pairs.note(from, to));
    pairs.equal(0);
    for _ in 0..ROUNDS {
        let before = pairs.free_added().count();
        pairs.by_directory();
        let deepest = pairs.free_added().map(|(_, file)| parts(&file.path).count()).max().unwrap_or(0);
        (0..=deepest).rev().for_each(|parts| pairs.equal(parts));
        pairs.most_alike();
        if pairs.free_added().count() == before {
            break;
        }
    }
    pairs.sources.into_iter().enumerate().filter_map(|(to, from)| Some((from?, to))).collect()
}

/// For each added file, the removed one that its lines most likely come from. As in `git blame`, one may be the source
/// of several, and any of several equally good ones will do.
pub fn likeliest_sources(removed: &[Sketch], added: &[Sketch]) -> Vec<Option<usize>> {
    let mut pairs = Pairs::new(removed, added);
    let mut equal = FxHashMap::default();
    for (from, file) in removed.iter().enumerate().rev() {
        equal.extend([None, parts(&file.path).next()].map(|name| ((file.hash, name), from)));
    }
    for (source, file) in pairs.sources.iter_mut().zip(added) {
        *source =
            [parts(&file.path).next(), None].iter().find_map(|&name| equal.get(&(file.hash, name)).copied());
    }
    let mut offers = pairs.alike();
    offers.sort_unstable_by_key(|&(score, from, _)| (score, Reverse(from)));
    offers.into_iter().for_each(|(_, from, to)| pairs.sources[to] = Some(from));
    pairs.sources
}

struct Pairs<'a> {
    removed: &'a [Sketch],
    added: &'a [Sketch],
    taken: Vec<bool>,
    sources: Vec<Option<usize>>,
    /// For each directory, how many files came to it from which other. Each has its last slash.
    directories: FxHashMap<&'a [u8], FxHashMap<&'a [u8], usize>>,
}

/// From the last to the first.
fn parts(path: &RepoPath) -> impl Iterator<Item = &[u8]> {
    path.0.rsplit(|&byte| byte == b'/')
}

/// The directories above a file, nearest first, each with its last slash.
fn above(path: &RepoPath) -> impl Iterator<Item = &[u8]> {
    memchr::memrchr_iter(b'/', &path.0).map(|slash| &path.0[..=slash]).chain([&b""[..]])
}

fn shared_ending(one: &RepoPath, other: &RepoPath) -> usize {
    parts(one).zip(parts(other)).take_while(|(a, b)| a == b).count()
}

impl<'a> Pairs<'a> {
    fn new(removed: &'a [Sketch], added: &'a [Sketch]) -> Self {
        let (taken, sources) = (vec![false; removed.len()], vec![None; added.len()]);
        Self { removed, added, taken, sources, directories: FxHashMap::default() }
    }

    fn free_removed(&self) -> impl Iterator<Item = (usize, &'a Sketch)> {
        self.removed.iter().enumerate().filter(|(from, _)| !self.taken[*from])
    }

    fn free_added(&self) -> impl Iterator<Item = (usize, &'a Sketch)> {
        self.added.iter().enumerate().filter(|(to, _)| self.sources[*to].is_none())
    }

    fn note(&mut self, from: &'a RepoPath, to: &'a RepoPath) {
        for (old, new) in above(from).zip(above(to)).take(shared_ending(from, to)) {
            *self.directories.entry(new).or_default().entry(old).or_default() += 1;
        }
    }

    /// Goes down the offers of (score, from, to). Files that have two equally good ones take none.
    fn accept(&mut self, mut offers: Vec<([usize; 2], usize, usize)>) {
        offers.sort_unstable_by_key(|&offer| Reverse(offer));
        let mut seen = [FxHashSet::default(), FxHashSet::default()];
        for equals in offers.chunk_by(|a, b| a.0 == b.0) {
            let open = equals.iter().filter(|(_, from, to)| !seen[0].contains(from) && !seen[1].contains(to));
            let (open, mut offered) = (Vec::from_iter(open), FxHashMap::<_, usize>::default());
            let ends = |from, to| [(0, from), (1, to)];
            open.iter().flat_map(|it| ends(it.1, it.2)).for_each(|end| *offered.entry(end).or_default() += 1);
            for &(_, from, to) in open {
                if ends(from, to).iter().all(|end| offered[end] == 1) {
                    (self.taken[from], self.sources[to]) = (true, Some(from));
                    self.note(&self.removed[from].path, &self.added[to].path);
                }
            }
            offered.into_keys().for_each(|(side, file)| _ = seen[side].insert(file));
        }
    }

    /// Pairs two files if no others have their bytes and this many last parts of their path.
    fn equal(&mut self, last_parts: usize) {
        let (mut alike, empty) = (FxHashMap::<_, [Vec<usize>; 2]>::default(), Hash::of(b""));
        let files = self.free_removed().map(|it| (0, it)).chain(self.free_added().map(|it| (1, it)));
        // Empty files are all alike, and often have one name. Only their directory can link them: by its own name,
        // or by where its other files went.
        for (side, (at, file)) in files.filter(|(_, (_, file))| last_parts > 1 || file.hash != empty) {
            let ending = Vec::from_iter(parts(&file.path).take(last_parts));
            alike.entry((file.hash, ending)).or_default()[side].push(at);
        }
        let only = alike.values().filter(|sides| sides.iter().all(|side| side.len() == 1));
        self.accept(only.map(|[from, to]| ([0, 0], from[0], to[0])).collect());
    }

    fn by_directory(&mut self) {
        let by_path = FxHashMap::from_iter(self.free_removed().map(|(from, file)| (&file.path.0[..], from)));
        let mut offers = Vec::new();
        for (to, file) in self.free_added() {
            for directory in above(&file.path) {
                let name = &file.path.0[directory.len()..];
                let origins = self.directories.get(directory).filter(|origins| origins.len() <= COMMON);
                for (origin, &moved) in origins.into_iter().flatten() {
                    let from = by_path.get(&[origin, name].concat()[..]).copied();
                    let from = from.filter(|&from| file.likeness(&self.removed[from]) >= ALIKE);
                    offers.extend(from.map(|from| ([usize::MAX - name.len(), moved], from, to)));
                }
            }
        }
        self.accept(offers);
    }

    fn most_alike(&mut self) {
        self.accept(self.alike());
    }

    /// As offers.
    fn alike(&self) -> Vec<([usize; 2], usize, usize)> {
        let mut holders: FxHashMap<u32, Vec<usize>> = FxHashMap::default();
        for (from, file) in self.free_removed() {
            file.pieces.iter().for_each(|&(piece, _)| holders.entry(piece).or_default().push(from));
        }
        let mut offers = Vec::new();
        for (to, file) in self.free_added() {
            let mut votes: FxHashMap<usize, usize> = FxHashMap::default();
            for (piece, bytes) in &file.pieces {
                for &from in
                    holders.get(piece).filter(|holders| holders.len() <= COMMON).into_iter().flatten()
                {
                    *votes.entry(from).or_default() += *bytes as usize;
                }
            }
            let ending = |from: usize| shared_ending(&self.removed[from].path, &file.path);
            let mut suggested =
                Vec::from_iter(votes.into_iter().map(|(from, bytes)| (bytes, ending(from), from)));
            suggested.sort_unstable_by_key(|&each| Reverse(each));
            for &(_, ending, from) in suggested.iter().take(COMPARED) {
                let likeness = file.likeness(&self.removed[from]);
                offers.extend((likeness >= ALIKE).then_some(([likeness, ending], from, to)));
            }
        }
        offers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each file is its path, and then a word for each line.
    fn moves(removed: &[&str], added: &[&str]) -> Vec<String> {
        let sketch = |file: &&str| {
            let (path, words) = file.split_once(' ').unwrap_or((file, ""));
            Sketch::new(&path.into(), words.replace(' ', "\n").as_bytes())
        };
        let [removed, added] = [removed, added].map(|files| Vec::from_iter(files.iter().map(sketch)));
        let pairs = pair_moves(&removed, &added, &[]).into_iter();
        pairs.map(|(from, to)| format!("{} {}", removed[from].path, added[to].path)).collect()
    }

    #[test]
    fn files_are_paired_by_content_and_then_by_name() {
        let removed = ["a/x same", "a/y same", "p oak elm fir", "q red tan sky"];
        let added = ["b/y same", "b/x same", "r red ink ice", "s oak elm yew"];
        assert_eq!(moves(&removed, &added), ["a/y b/y", "a/x b/x", "p s"]);
        assert_eq!(moves(&["a/x/m same", "a/y/m same"], &["b/y/m same"]), ["a/y/m b/y/m"]);
    }

    #[test]
    fn equal_files_follow_their_own_directories() {
        let removed = [
            "api/c a b c",
            "api/in/__init__",
            "api/main api",
            "web/c a b c",
            "web/in/__init__",
            "web/main web",
        ];
        for c in ["a b c", "a b x"] {
            let [front, server] = ["front", "server"].map(|directory| format!("{directory}/c {c}"));
            let added = [
                &front,
                "front/in/__init__",
                "front/main web",
                &server,
                "server/in/__init__",
                "server/main api",
            ];
            let found = moves(&removed, &added);
            assert_eq!(found[..2], ["web/c front/c", "web/in/__init__ front/in/__init__"]);
            assert_eq!(found[3..5], ["api/c server/c", "api/in/__init__ server/in/__init__"]);
        }
    }

    #[test]
    fn with_no_evidence_there_is_no_move() {
        assert_eq!(moves(&["api/c a b c", "web/c a b c"], &["front/c a b c", "server/c a b c"]), [""; 0]);
        assert_eq!(moves(&["api/c a b c", "web/c a b c"], &["front/c a b x"]), [""; 0]);
        assert_eq!(moves(&["c a b c"], &["one/c a b c", "two/c a b c"]), [""; 0]);
        assert_eq!(moves(&["empty"], &["other"]), [""; 0]);
        assert_eq!(moves(&["old/mod", "old/f a b c"], &["new/mod", "new/g x y z"]), [""; 0]);
    }
}
