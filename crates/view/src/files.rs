//! The table of files, in memory: where each one's chains end, and every path that each has claimed.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::Bound::{Included, Unbounded};
use std::sync::atomic::{AtomicU64, Ordering};

use hashbrown::HashTable;
use ogv_core::{Entry, FileId, Leaves, RepoPath, Result, Shard, ShardSet, TrackKind, codec};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::chain::{Chain, TrackId};
use crate::rows::{Key, Rows};

/// A file's place in this view's table.
pub type FileIx = u32;

const NOT_CALM: u64 = u64::MAX;
/// A file is settled ahead of its turn each time that it has gathered so many patches.
const LONG_CHAIN: u32 = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct File {
    pub id: FileId,
    pub names: Chain,
    /// Empty if the file is in another node's shard.
    pub content: Chain,
    /// The outcome of the whole name chain.
    pub entry: Option<Entry>,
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
}

/// In blocks, as moving them all to a larger one would hold up every reader.
#[derive(Default)]
struct Slots(Vec<Vec<Slot>>);

const SLOTS_PER_BLOCK: usize = 4096;

impl Slots {
    fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * SLOTS_PER_BLOCK + last.len())
    }

    fn push(&mut self, slot: Slot) {
        match self.0.last_mut().filter(|last| last.len() < SLOTS_PER_BLOCK) {
            Some(last) => last.push(slot),
            None => self.0.push(vec![slot]),
        }
    }

    fn at(&self, ix: FileIx) -> &Slot {
        &self.0[ix as usize / SLOTS_PER_BLOCK][ix as usize % SLOTS_PER_BLOCK]
    }

    fn at_mut(&mut self, ix: FileIx) -> &mut Slot {
        &mut self.0[ix as usize / SLOTS_PER_BLOCK][ix as usize % SLOTS_PER_BLOCK]
    }
}

#[derive(Default)]
pub struct Files {
    slots: Slots,
    /// For each file, the offset from which on it is known to be unchanged and without a conflict of its own:
    /// [`NOT_CALM`] if there is none, and 0 for another node's file. Sweeps read this instead of `slots`.
    calm_from: Vec<AtomicU64>,
    /// A bit for each file that is [`NOT_CALM`], which is all that a poll looks at.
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
    pub fn load(rows: &Rows, shards: ShardSet) -> Result<Files> {
        let mut files = Files { shards, epoch: 1, ..Files::default() };
        let mut claims = Vec::new();
        for row in rows.committed::<(File, bool)>(Key::File(0), Key::File(FileIx::MAX)) {
            let (file, was_calm) = row?;
            let ix = files.add(file.id);
            claims.extend(file.paths().map(|path| (path.clone(), ix)));
            let calm = file.hashed.as_ref().filter(|hashed| hashed.leaves.conflicts.is_none());
            let calm_at = was_calm.then(|| file.touched()).or(calm.and_then(|hashed| hashed.of));
            if file.shared && files.serves(ix) {
                files.shared.push(ix);
            }
            files.slots.at_mut(ix).file = file;
            if files.serves(ix) {
                files.set_restless(ix);
                calm_at.inspect(|&touched| files.set_calm(ix, touched));
            }
        }
        claims.sort_unstable();
        let by_path = claims.chunk_by(|a, b| a.0 == b.0);
        files.claimants =
            by_path.map(|same| (same[0].0.clone(), same.iter().map(|(_, ix)| *ix).collect())).collect();
        Ok(files)
    }

    pub fn len(&self) -> FileIx {
        self.slots.len() as FileIx
    }

    pub fn find(&self, id: FileId) -> Option<FileIx> {
        let hash = short_hash(id);
        let found = self.by_id.find(spread(hash), |&(other, ix)| other == hash && self.get(ix).id == id);
        found.map(|&(_, ix)| ix)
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

    /// The next commit saves the change.
    pub fn change(&mut self, ix: FileIx) -> &mut File {
        let changed_in = std::mem::replace(&mut self.slots.at_mut(ix).changed_in, self.epoch);
        if changed_in != self.epoch {
            self.changed.push(ix);
            if changed_in + 1 == self.epoch && self.before.is_some() {
                let row = self.row(ix);
                self.before.get_or_insert_default().insert(ix, row);
            }
        }
        &mut self.slots.at_mut(ix).file
    }

    pub fn are_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Gives the files whose rows a commit must save. It can collect them while packs are applied.
    pub fn begin_commit(&mut self) -> Vec<FileIx> {
        (self.epoch, self.before) = (self.epoch + 1, Some(FxHashMap::default()));
        std::mem::take(&mut self.changed)
    }

    /// As it was when the commit began.
    pub fn row_to_commit(&self, ix: FileIx) -> Vec<u8> {
        self.before.as_ref().and_then(|before| before.get(&ix).cloned()).unwrap_or_else(|| self.row(ix))
    }

    pub fn end_commit(&mut self) {
        self.before = None;
    }

    /// The file, and whether it is known to have no conflict of its own.
    fn row(&self, ix: FileIx) -> Vec<u8> {
        codec::encode(&(self.get(ix), self.is_calm_since(ix, NOT_CALM - 1)))
    }

    /// Records the outcome of a file's name chain, and the paths that its newest patch claims.
    pub fn rename(&mut self, ix: FileIx, entry: Option<Entry>, claimed: impl Iterator<Item = RepoPath>) {
        let mut paths: Vec<RepoPath> = self.get(ix).paths().cloned().collect();
        let mut known: FxHashSet<RepoPath> = paths.iter().cloned().collect();
        for path in claimed {
            if known.insert(path.clone()) {
                self.claim(ix, &path);
                paths.push(path);
            }
        }
        paths.retain(|path| entry.as_ref().is_none_or(|entry| entry.path != *path));
        let file = self.change(ix);
        (file.entry, file.other_paths) = (entry, paths.into());
    }

    fn claim(&mut self, ix: FileIx, path: &RepoPath) {
        let above_and_here = path.directories().chain([path.clone()]);
        // Each claimant of a path but the first was marked when it came.
        let mut shared: Vec<FileIx> =
            above_and_here.filter_map(|path| self.claimants(&path).first()).copied().collect();
        if !self.claimants(path).is_empty() || self.beneath(path).next().is_some() {
            shared.push(ix);
        }
        for other in shared {
            if !self.get(other).shared {
                self.change(other).shared = true;
                self.shared.extend(Some(other).filter(|&other| self.serves(other)));
            }
        }
        self.claimants.entry(path.clone()).or_default().push(ix);
    }

    /// The files that have ever claimed `path`.
    pub fn claimants(&self, path: &RepoPath) -> &[FileIx] {
        self.claimants.get(path).map_or(&[], |files| files)
    }

    /// The paths ever claimed from `start` on, in byte order.
    pub fn from(&self, start: &[u8]) -> impl Iterator<Item = (&RepoPath, &[FileIx])> + use<'_> {
        self.claimants.range::<[u8], _>((Included(start), Unbounded)).map(|(path, files)| (path, &files[..]))
    }

    /// The paths ever claimed beneath `directory`, in byte order.
    pub fn beneath(&self, directory: &RepoPath) -> impl Iterator<Item = (&RepoPath, &[FileIx])> + use<'_> {
        let prefix = prefix_of(directory);
        self.from(&prefix).take_while(move |(path, _)| path.0.starts_with(&prefix))
    }

    pub fn serves(&self, ix: FileIx) -> bool {
        self.shards.contains(Shard::of_file(self.get(ix).id))
    }

    pub fn shared(&self) -> &[FileIx] {
        &self.shared
    }

    /// Whether the file has no link from `offset` on, and is known to have no open conflict but for a rival.
    pub fn is_calm_since(&self, ix: FileIx, offset: u64) -> bool {
        self.calm_from[ix as usize].load(Ordering::Relaxed) <= offset
    }

    /// The file had no open conflict when its newest link was at `touched`.
    pub fn set_calm(&self, ix: FileIx, touched: u64) {
        if self.get(ix).touched() == touched {
            self.calm_from[ix as usize].store(touched + 1, Ordering::Relaxed);
            self.restless[ix as usize / 64].fetch_and(!(1 << (ix % 64)), Ordering::Relaxed);
        }
    }

    fn set_restless(&mut self, ix: FileIx) {
        *self.calm_from[ix as usize].get_mut() = NOT_CALM;
        *self.restless[ix as usize / 64].get_mut() |= 1 << (ix % 64);
    }

    /// The files that are not known to be calm.
    pub fn restless(&self) -> impl Iterator<Item = FileIx> {
        let words = (0..).step_by(64).zip(self.restless.iter().map(|word| word.load(Ordering::Relaxed)));
        let words = words.filter(|&(_, word)| word != 0);
        words.flat_map(|(first, word)| {
            (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| first + bit)
        })
    }

    /// Call after each new link of a file of this node's shards.
    pub fn note_link(&mut self, ix: FileIx) {
        self.set_restless(ix);
        let file = self.get(ix);
        if file.is_new() {
            return self.set_calm(ix, file.touched());
        }
        if file.content.tail == 0 {
            return;
        }
        if file.content.patches % LONG_CHAIN == LONG_CHAIN - 1 {
            self.unsettled.push_front(ix);
        } else if !std::mem::replace(&mut self.slots.at_mut(ix).unsettled, true) {
            self.unsettled.push_back(ix);
        }
    }

    pub fn unsettled(&self) -> usize {
        self.unsettled.len()
    }

    pub fn take_unsettled(&mut self, most: usize) -> Vec<FileIx> {
        let taken: Vec<FileIx> = self.unsettled.drain(..most.min(self.unsettled.len())).collect();
        taken.iter().for_each(|&ix| self.slots.at_mut(ix).unsettled = false);
        taken
    }
}

fn short_hash(id: FileId) -> u32 {
    FxBuildHasher.hash_one(id) as u32
}

/// The table uses both ends of a hash.
fn spread(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// What every path beneath `directory` starts with.
pub fn prefix_of(directory: &RepoPath) -> Vec<u8> {
    if directory.0.is_empty() { Vec::new() } else { [directory.as_bytes(), b"/"].concat() }
}
