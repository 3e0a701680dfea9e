//! Reduction: from a set of operations to a tree, its authors and its conflicts. The bodies follow shortly.
#![no_std]
#![allow(unused)]
extern crate alloc;

use alloc::{collections::BTreeMap, vec::Vec};

use ogv_core::api::{Conflicted, Content, Target};
use ogv_core::*;

/// The version of the heads and spilled records. They are caches: discard those of another version.
pub const CHECKPOINT_FORMAT: u32 = 1;

/// What a track has put out of memory.
pub trait Archive {
    fn spilled(&self, op: OpId) -> Result<Option<Vec<u8>>>;
    fn patch(&self, locator: u64) -> Result<Patch>;
}

/// One track's archive, in memory.
#[derive(Clone, Debug, Default)]
pub struct MemoryArchive;
impl MemoryArchive {
    /// Keeps a patch, and returns its locator.
    pub fn push(&mut self, patch: Patch) -> u64 {
        todo!()
    }
    pub fn spill(&mut self, records: Vec<(OpId, Vec<u8>)>) {
        todo!()
    }
}
impl Archive for MemoryArchive {
    fn spilled(&self, op: OpId) -> Result<Option<Vec<u8>>> {
        todo!()
    }
    fn patch(&self, locator: u64) -> Result<Patch> {
        todo!()
    }
}

pub struct Checkpoint {
    pub head: Vec<u8>,
    pub spilled: Vec<(OpId, Vec<u8>)>,
}

#[derive(Clone, Debug)]
pub struct Track;
impl Track {
    pub fn new(file: FileId, kind: TrackKind) -> Self {
        todo!()
    }
    pub fn restore(head: &[u8]) -> Result<Self> {
        todo!()
    }
    /// After an error the track must be thrown away.
    pub fn add(
        &mut self,
        patch: &Patch,
        receipt: Receipt,
        locator: u64,
        archive: &dyn Archive,
    ) -> Result<()> {
        todo!()
    }
    pub fn exists(&self) -> bool {
        todo!()
    }
    pub fn checkpoint(&mut self) -> Checkpoint {
        todo!()
    }
    pub fn weight(&self) -> usize {
        todo!()
    }
    pub fn has_open_conflicts(&self) -> bool {
        todo!()
    }
    pub fn claim(&self) -> Option<Claim> {
        todo!()
    }
    pub fn last_path(&self) -> Option<RepoPath> {
        todo!()
    }
    pub fn content(&self) -> Content {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Claim {
    pub file: FileId,
    pub entry: Entry,
    pub source: Source,
}
impl Claim {
    pub fn created(file: FileId, patch: &Patch, receipt: Receipt) -> Option<Claim> {
        todo!()
    }
}
pub fn rival(own: &Claim, same_path: &[Claim], first_beneath: Option<&Claim>) -> Option<Claim> {
    todo!()
}
pub fn best(same_path: &[Claim]) -> Option<&Claim> {
    todo!()
}

pub struct FileState<'a> {
    pub names: &'a Track,
    pub content: &'a Track,
    pub rival: Option<&'a Claim>,
    pub names_archive: &'a dyn Archive,
    pub content_archive: &'a dyn Archive,
}
impl FileState<'_> {
    pub fn view(&self, wanted: &Wanted) -> Result<FileView> {
        todo!()
    }
    pub fn leaves(&self) -> Result<Leaves> {
        todo!()
    }
    pub fn open_conflicts(&self) -> Result<u32> {
        todo!()
    }
}

/// A whole repository in memory.
#[derive(Clone, Debug, Default)]
pub struct Repository;
impl Repository {
    /// Parents first. A duplicate is ignored.
    pub fn add(&mut self, signed: &Signed) -> Result<()> {
        todo!()
    }
    pub fn contains(&self, op: OpId) -> bool {
        todo!()
    }
    /// `NotFound` if there is no such file.
    pub fn read(&self, target: &Target, wanted: &Wanted) -> Result<FileView> {
        todo!()
    }
    pub fn content(&self, target: &Target) -> Result<Content> {
        todo!()
    }
    /// The files of the tree within `scope`, in byte order of path.
    pub fn list(&self, scope: &RepoPath) -> Vec<(FileId, Entry)> {
        todo!()
    }
    /// Every file that has open conflicts, by ascending id, with its lines and all of them.
    pub fn conflicts(&self) -> Result<Vec<Conflicted>> {
        todo!()
    }
    pub fn sums(&self) -> Result<Sums> {
        todo!()
    }
}

pub mod plain {
    use super::*;

    /// One file, reduced by the definition.
    pub struct Replay;
    impl Replay {
        /// All the patches of one file, in any order, with any repeats. For `claim`, `names_only` ones will do.
        pub fn new(file: FileId, patches: &[Patch]) -> Self {
            todo!()
        }
        pub fn claim(&self) -> Option<Claim> {
            todo!()
        }
        pub fn leaves(&self, rival: Option<&Claim>) -> Leaves {
            todo!()
        }
        /// Given every file's claim: for each file that is kept out of the tree, the claim that beats it.
        pub fn rivals(claims: impl IntoIterator<Item = Claim>) -> BTreeMap<FileId, Claim> {
            todo!()
        }
        /// The digests of a whole set of operations, the genesis included, in any order, with any repeats.
        pub fn sums<'a>(operations: impl IntoIterator<Item = &'a Signed>) -> Sums {
            todo!()
        }
    }
}
