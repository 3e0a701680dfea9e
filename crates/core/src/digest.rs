//! Multiset hashes, and the four digests made of them.

use serde::{Deserialize, Serialize};

use crate::{Hash, OpId};

const LANES: usize = 1024;

/// LtHash: 1,024 lanes of 16 bits. A member adds the first 2,048 bytes of its BLAKE3 output, read as
/// little-endian lanes, so sums over disjoint sets add up in any order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u16>")]
pub struct LtHash(Vec<u16>);

impl Default for LtHash {
    fn default() -> Self {
        Self(vec![0; LANES])
    }
}

impl TryFrom<Vec<u16>> for LtHash {
    type Error = &'static str;
    fn try_from(lanes: Vec<u16>) -> Result<Self, Self::Error> {
        (lanes.len() == LANES).then_some(Self(lanes)).ok_or("a multiset hash has 1,024 lanes")
    }
}

impl LtHash {
    pub fn insert(&mut self, member: &[u8; 32]) {
        self.mix(member, u16::wrapping_add);
    }

    pub fn remove(&mut self, member: &[u8; 32]) {
        self.mix(member, u16::wrapping_sub);
    }

    pub fn merge(&mut self, other: &LtHash) {
        self.0.iter_mut().zip(&other.0).for_each(|(lane, other)| *lane = lane.wrapping_add(*other));
    }

    /// BLAKE3 of the little-endian lanes.
    pub fn finish(&self) -> Hash {
        Hash::of(&self.0.iter().flat_map(|lane| lane.to_le_bytes()).collect::<Vec<u8>>())
    }

    fn mix(&mut self, member: &[u8; 32], combine: impl Fn(u16, u16) -> u16) {
        let mut output = [0; 2 * LANES];
        blake3::Hasher::new().update(member).finalize_xof().fill(&mut output);
        for (lane, bytes) in self.0.iter_mut().zip(output.as_chunks().0) {
            *lane = combine(*lane, u16::from_le_bytes(*bytes));
        }
    }
}

/// What one file adds to the digests. A file outside the tree adds no tree or attribution member, and a
/// file with no open conflict adds no conflicts member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaves {
    pub tree: Option<Hash>,
    pub attribution: Option<Hash>,
    pub conflicts: Option<Hash>,
}

impl Leaves {
    /// The tree member of a file whose bytes have the hash `content`.
    pub fn of_tree(entry: &crate::Entry, content: Hash) -> Hash {
        let mode = match entry.mode {
            crate::Mode::File => 0,
            crate::Mode::Executable => 1,
            crate::Mode::Symlink => 2,
            crate::Mode::Note => 3,
        };
        let path = entry.path.as_bytes();
        Hash::of(&[b"ogv1 tr:", &(path.len() as u32).to_le_bytes()[..], path, &[mode], &content.0].concat())
    }
}

/// The digests of some files and operations, unfinished, so that shards can be added up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sums {
    pub frontier: LtHash,
    pub tree: LtHash,
    pub attribution: LtHash,
    pub conflicts: LtHash,
    pub operations: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digests {
    pub frontier: Hash,
    pub tree: Hash,
    pub attribution: Hash,
    pub conflicts: Hash,
    /// Distinct operations, the genesis included.
    pub operations: u64,
}

impl Sums {
    pub fn add_operation(&mut self, op: OpId) {
        self.frontier.insert(&op.0);
        self.operations += 1;
    }

    /// Changes one file's part from `old` to `new`. A new file's `old` is the default.
    pub fn replace_file(&mut self, old: &Leaves, new: &Leaves) {
        let parts = [
            (&mut self.tree, old.tree, new.tree),
            (&mut self.attribution, old.attribution, new.attribution),
            (&mut self.conflicts, old.conflicts, new.conflicts),
        ];
        for (sum, old, new) in parts.into_iter().filter(|(_, old, new)| old != new) {
            old.inspect(|leaf| sum.remove(&leaf.0));
            new.inspect(|leaf| sum.insert(&leaf.0));
        }
    }

    pub fn merge(&mut self, other: &Sums) {
        self.frontier.merge(&other.frontier);
        self.tree.merge(&other.tree);
        self.attribution.merge(&other.attribution);
        self.conflicts.merge(&other.conflicts);
        self.operations += other.operations;
    }

    pub fn finish(&self) -> Digests {
        Digests {
            frontier: self.frontier.finish(),
            tree: self.tree.finish(),
            attribution: self.attribution.finish(),
            conflicts: self.conflicts.finish(),
            operations: self.operations,
        }
    }
}
