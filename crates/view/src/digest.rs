//! The digests of a view's shards at a cut.

use std::sync::Arc;

use ogv_core::{Cut, FileId, Leaves, Result, Shard, ShardSet, Sums};
use parking_lot::{Mutex, MutexGuard, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::content::{Contents, Effort};
use crate::files::{File, Files};
use crate::namespace::Namespace;
use crate::operations::{Frontier, Operations};
use crate::storage::keys::path_and_file;
use crate::storage::{FileIx, Key, Rows};
use crate::timeline::{Snapshot, Tick, Timeline};

/// Files are hashed this many at a time, so that other work goes on in between.
const FILES_PER_BATCH: usize = 64;

/// Sums over the leaves that each file was last given, whichever cut that was for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Running {
    sums: Sums,
    checks: Vec<u64>,
}

/// One node's part of the digests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartSums {
    pub shards: ShardSet,
    pub sums: Sums,
    /// A short sum of each shard's files, so that regions can be compared however they split the shards.
    pub checks: Vec<u64>,
}

impl Default for Running {
    fn default() -> Self {
        Self { sums: Sums::default(), checks: vec![0; Shard::COUNT] }
    }
}

impl Running {
    fn replace(&mut self, file: FileId, old: &Leaves, new: &Leaves) {
        self.sums.replace_file(old, new);
        let leaves = [old, new].into_iter().flat_map(|it| [it.tree, it.attribution, it.conflicts]).flatten();
        for leaf in leaves {
            self.checks[usize::from(Shard::of_file(file).0)] ^= u64::from_le_bytes(leaf.0.as_chunks().0[0]);
        }
    }
}

/// What a file adds to the running sums. With a tick, that is of the file and its rivals as they were then.
type Row = (Option<Tick>, Leaves);

pub struct Unhashed(Vec<FileIx>);

pub struct Digests {
    pub rows: Rows,
    pub timeline: Arc<Timeline>,
    pub files: Arc<Files>,
    pub namespace: Arc<Namespace>,
    pub contents: Arc<Contents>,
    pub operations: Arc<Operations>,
    pub state: State,
}

/// What is done of a digest that is being taken in steps.
struct Begun {
    cut: Arc<Cut>,
    shards: ShardSet,
    frontier: Frontier,
    /// The files whose rows are for just that cut.
    done: FxHashSet<FileIx>,
}

pub struct State {
    /// Its files change only with `running` locked.
    begun: Mutex<Option<Begun>>,
    /// A file's row changes only with this locked.
    running: Mutex<Running>,
    /// The ticks of the rows.
    hashed: RwLock<FxHashMap<FileIx, Option<Tick>>>,
    /// A digest moves the running sums to its cut, and has this to itself. Those who hash ahead share it.
    digesting: RwLock<()>,
}

impl State {
    pub fn load(rows: &Rows, running: Running) -> Result<State> {
        let mut hashed = FxHashMap::default();
        let note = |key: &[u8], (tick, _): Row| _ = hashed.insert(path_and_file(key).1, tick);
        rows.each(&Key::Leaves(0).kind(), note)?;
        Ok(State {
            begun: Mutex::default(),
            running: Mutex::new(running),
            hashed: RwLock::new(hashed),
            digesting: RwLock::default(),
        })
    }
}

impl Digests {
    /// A commit holds this while it sets the rows aside.
    pub fn running(&self) -> MutexGuard<'_, Running> {
        self.state.running.lock()
    }

    /// A tick after which neither the file nor its rivals have changed.
    fn version(&self, ix: FileIx, file: &File) -> Tick {
        file.tick().max(self.namespace.paths.stirred(ix))
    }

    fn is_hashed(&self, ix: FileIx, file: &File, snapshot: &Snapshot) -> bool {
        let version = self.version(ix, file);
        version <= snapshot.lower
            && self.state.hashed.read().get(&ix).is_some_and(|&hashed| hashed >= Some(version))
            || self
                .state
                .begun
                .lock()
                .as_ref()
                .is_some_and(|it| it.done.contains(&ix) && it.cut == snapshot.cut)
    }

    /// Begins a digest, and gives the batches for [`Digests::hash_at`]. After those, [`Digests::sums`] is quick.
    pub fn begin(&self, shards: ShardSet, snapshot: &Snapshot) -> Result<Vec<Unhashed>> {
        // This comes first, as it is quick only while the cut is recent.
        let frontier = self.operations.frontier_at(shards, snapshot)?;
        *self.state.begun.lock() =
            Some(Begun { cut: snapshot.cut.clone(), shards, frontier, done: Default::default() });
        let files = self.files.select(shards, |ix, file| !self.is_hashed(ix, file, snapshot));
        Ok(files.chunks(FILES_PER_BATCH).map(|some| Unhashed(some.into())).collect())
    }

    /// Hashes again only the files that may differ from when they were last hashed.
    pub fn sums(&self, shards: ShardSet, snapshot: &Snapshot) -> Result<PartSums> {
        let _one_at_a_time = self.state.digesting.write();
        let is_it = |it: &&Begun| it.shards == shards && it.cut == snapshot.cut;
        let known = self.state.begun.lock().as_ref().filter(is_it).map(|it| it.frontier.clone());
        let frontier = known.map_or_else(|| self.operations.frontier_at(shards, snapshot), Ok)?;
        for some in
            self.files.select(shards, |ix, file| !self.is_hashed(ix, file, snapshot)).chunks(FILES_PER_BATCH)
        {
            self.rehash(some, snapshot)?;
        }
        *self.state.begun.lock() = None;
        let mut running = self.running().clone();
        if !self.files.shards.are_all(shards) {
            let has_row = |ix, _: &File| self.state.hashed.read().contains_key(&ix);
            for ix in self.files.select(ShardSet::ALL.without(&shards), has_row) {
                let (_, leaves) = self.rows.get::<Row>(Key::Leaves(ix))?.unwrap_or_default();
                running.replace(self.files.get(ix).id, &leaves, &Leaves::default());
            }
        }
        let Running { sums, checks } = running;
        let sums = Sums { frontier: frontier.hash, operations: frontier.count, ..sums };
        Ok(PartSums { shards, sums, checks })
    }

    /// The files that a digest at `snapshot` would have to hash, less those that have changed since, in small
    /// batches for [`Digests::hash_ahead`].
    pub fn unhashed(&self, snapshot: &Snapshot) -> Vec<Unhashed> {
        let is_wanted =
            |ix, file: &File| file.tick() <= snapshot.lower && !self.is_hashed(ix, file, snapshot);
        self.files
            .select(self.files.shards.served(), is_wanted)
            .chunks(FILES_PER_BATCH)
            .map(|some| Unhashed(some.into()))
            .collect()
    }

    /// Hashes files as they are now, which is far cheaper than as they were a minute ago. The next digest then
    /// has few left. It does nothing while one is being taken.
    pub fn hash_ahead(&self, files: &Unhashed) -> Result<()> {
        self.hash_at(files, &self.timeline.now())
    }

    pub fn hash_at(&self, Unhashed(files): &Unhashed, snapshot: &Snapshot) -> Result<()> {
        self.state.digesting.try_read().map_or(Ok(()), |_no_digest| self.rehash(files, snapshot))
    }

    pub fn leaves(&self, ix: FileIx, snapshot: &Snapshot) -> Result<Leaves> {
        let leaves = self.contents.ask(
            ix,
            (Some(snapshot), Effort::Sweep),
            |image| image.leaves(),
            |seen| seen.state().leaves(),
        );
        Ok(leaves?.expect("only a quick look gives up"))
    }

    /// Takes files that are served no more out of the sums.
    pub fn remove(&self, files: &[FileIx]) -> Result<()> {
        let _no_digest = self.state.digesting.write();
        *self.state.begun.lock() = None;
        for &ix in files {
            let (id, mut running) = (self.files.get(ix).id, self.running());
            if let Some((_, old)) = self.rows.get::<Row>(Key::Leaves(ix))? {
                running.replace(id, &old, &Leaves::default());
                self.rows.remove(Key::Leaves(ix));
                self.state.hashed.write().remove(&ix);
            }
        }
        Ok(())
    }

    /// Moves these files' part of the sums to `snapshot`.
    fn rehash(&self, files: &[FileIx], snapshot: &Snapshot) -> Result<()> {
        for &ix in files {
            let file = self.files.get(ix);
            if self.is_hashed(ix, &file, snapshot) || !self.files.serves(file.id) {
                continue;
            }
            let leaves = self.leaves(ix, snapshot)?;
            let tick = (self.version(ix, &file) <= snapshot.lower).then_some(snapshot.lower);
            let mut running = self.running();
            let (_, old) = self.rows.get::<Row>(Key::Leaves(ix))?.unwrap_or_default();
            running.replace(file.id, &old, &leaves);
            self.rows.put(Key::Leaves(ix), &(tick, leaves));
            self.state.hashed.write().insert(ix, tick);
            match &mut *self.state.begun.lock() {
                Some(begun) if begun.cut == snapshot.cut => _ = begun.done.insert(ix),
                Some(begun) => _ = begun.done.remove(&ix),
                None => {}
            }
        }
        Ok(())
    }
}
