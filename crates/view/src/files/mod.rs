//! The table of files, in memory: where each one's chains end, and every path that each has claimed.

mod calm;
mod paths;
mod saving;
mod slots;

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::hint::black_box;
use std::sync::atomic::{AtomicU64, Ordering};

use hashbrown::HashTable;
use ogv_core::{EditId, Entry, FileId, Leaves, RepoPath, Shard, ShardSet, TrackKind};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub use self::paths::prefix_of;
use self::slots::Slots;
use crate::chain::{Chain, TrackId};

/// A file's place in this view's table.
pub type FileIx = u32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct File {
    pub id: FileId,
    pub names: Chain,
    /// Empty if the file is in another node's shard.
    pub content: Chain,
    /// The outcome of the whole name chain.
    pub entry: Option<Entry>,
    /// See [`File::tip`].
    later_tip: Option<Box<EditId>>,
    /// The paths that any of its edits has claimed, besides the one in `entry`.
    pub other_paths: Box<[RepoPath]>,
    /// Whether another file has ever claimed one of its paths, or a path beneath one.
    /// If not, it has no rival at any cut.
    pub shared: bool,
    pub hashed: Option<Box<FileHashes>>,
}

/// The file's part of the running sums.
#[derive(Clone, Serialize, Deserialize)]
pub struct FileHashes {
    pub leaves: Leaves,
    /// [`File::touched`] of the state that was hashed, if that was all of the file and it had no rival.
    pub of: Option<u64>,
}

impl File {
    /// The offset of its newest link.
    pub fn touched(&self) -> u64 {
        self.names.tail.max(self.content.tail)
    }

    /// Whether it has nothing but its creation, which contends with nothing.
    pub fn is_new(&self) -> bool {
        self.entry.is_some() && self.names.is_single() && self.content.is_single()
    }

    /// The last edit of its name track, if that is [straight](ogv_reduce::straight_on).
    pub fn tip(&self) -> Option<EditId> {
        let is_created = self.entry.is_some() && self.names.is_single();
        if is_created { Some(self.id.0) } else { self.later_tip.as_deref().copied() }
    }

    pub fn chain(&self, kind: TrackKind) -> &Chain {
        match kind {
            TrackKind::Name => &self.names,
            TrackKind::Content => &self.content,
        }
    }

    pub fn paths(&self) -> impl Iterator<Item = &RepoPath> {
        self.entry.iter().map(|entry| &entry.path).chain(&self.other_paths)
    }
}

#[derive(Default)]
struct Slot {
    file: File,
    /// The [`Files::epoch`] of its last change.
    changed_in: u32,
    unsettled: bool,
    /// A path that it has among `claimants` only because a staged part will claim it. No commit saves that.
    early: Option<Box<RepoPath>>,
}

#[derive(Default)]
pub struct Files {
    slots: Slots,
    /// For each file, the offset from which on it is known to be unchanged and without a conflict of its own:
    /// `NOT_CALM` if there is none, and 0 for another node's file. Sweeps read this instead of `slots`.
    calm_from: Vec<AtomicU64>,
    /// A bit for each file that is `NOT_CALM`, which is all that a poll looks at.
    restless: Vec<AtomicU64>,
    /// The files of this node's shards that are [`File::shared`].
    shared: Vec<FileIx>,
    shards: ShardSet,
    /// Each with its [`short_hash`], so that the table grows without a look at any file.
    by_id: HashTable<(u32, FileIx)>,
    claimants: BTreeMap<RepoPath, SmallVec<[FileIx; 4]>>,
    /// Since the last commit.
    changed: Vec<FileIx>,
    /// One more than the commits that have begun.
    epoch: u32,
    /// While a commit collects its rows: those of the files that have changed again since it began.
    before: Option<FxHashMap<FileIx, Vec<u8>>>,
    /// Files with patches that have not been reduced, oldest first.
    unsettled: VecDeque<FileIx>,
}

impl Files {
    pub fn len(&self) -> FileIx {
        self.slots.len() as FileIx
    }

    pub fn find(&self, id: FileId) -> Option<FileIx> {
        let hash = short_hash(id);
        let found = self.by_id.find(spread(hash), |&(other, ix)| other == hash && self.get(ix).id == id);
        found.map(|&(_, ix)| ix)
    }

    /// Brings these files into the processor's caches. Fetched together, they take little longer than one.
    pub fn warm(&self, ids: impl Iterator<Item = FileId>) {
        let place = |hash| self.by_id.find(spread(hash), |&(other, _)| other == hash).map(|&(_, ix)| ix);
        for ix in Vec::from_iter(ids.map(short_hash).filter_map(place)) {
            let Slot { file, changed_in, .. } = self.slots.at(ix);
            let calm_from = self.calm_from[ix as usize].load(Ordering::Relaxed);
            black_box((file.id.0.index, file.touched(), file.entry.is_some(), *changed_in, calm_from));
        }
    }

    pub fn find_or_add(&mut self, id: FileId) -> FileIx {
        self.find(id).unwrap_or_else(|| self.add(id))
    }

    fn add(&mut self, id: FileId) -> FileIx {
        let ix = self.len();
        self.slots.push(Slot { file: File { id, ..File::default() }, ..Slot::default() });
        self.calm_from.push(AtomicU64::new(0));
        self.restless.resize_with(self.slots.len().div_ceil(64), AtomicU64::default);
        let hash = short_hash(id);
        self.by_id.insert_unique(spread(hash), (hash, ix), |&(hash, _)| spread(hash));
        ix
    }

    pub fn get(&self, ix: FileIx) -> &File {
        &self.slots.at(ix).file
    }

    pub fn track(&self, ix: FileIx, kind: TrackKind) -> TrackId {
        TrackId { ix, file: self.get(ix).id, kind }
    }

    pub fn serves(&self, ix: FileIx) -> bool {
        self.shards.contains(Shard::of_file(self.get(ix).id))
    }
}

fn short_hash(id: FileId) -> u32 {
    FxBuildHasher.hash_one(id) as u32
}

/// The table uses both ends of a hash.
fn spread(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
