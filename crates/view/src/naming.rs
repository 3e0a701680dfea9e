//! What a patch does to its file's name. Names are reduced as they come, because every look-up by path needs them.
//! Most tracks are [straight](straight_on), and need only their tip. The others are kept reduced for a while.

use std::collections::BTreeMap;
use std::sync::Arc;

use ogv_core::{Edit, EditId, Entry, FileId, Patch, Receipt, RepoPath, Result, TrackKind};
use ogv_reduce::straight_on;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::View;
use crate::chain::{Chain, Reduced, TrackId};
use crate::files::{File, FileIx, Files};

/// They take about a fortieth as much as the cache of files.
const CACHE_BYTES_PER_NAME_TRACK: u64 = 64 << 10;

/// The name tracks that changed last, strictly: one that was made ready must still be there under the lock.
#[derive(Default)]
pub struct Renamed {
    /// Each with its key in `order`.
    tracks: FxHashMap<FileIx, (u64, Arc<Reduced>)>,
    order: BTreeMap<u64, FileIx>,
}

impl Renamed {
    pub fn peek(&self, ix: FileIx) -> Option<Arc<Reduced>> {
        self.tracks.get(&ix).map(|(_, names)| names.clone())
    }

    fn take(&mut self, ix: FileIx) -> Option<Arc<Reduced>> {
        let (turn, names) = self.tracks.remove(&ix)?;
        self.order.remove(&turn);
        Some(names)
    }
}

/// The outcome of a name chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Naming {
    pub entry: Option<Entry>,
    /// If it is straight, and longer than its creation.
    pub tip: Option<EditId>,
    /// The paths that its newest patch claims.
    pub claimed: Vec<RepoPath>,
}

/// What a name patch will do to its file, provided that the chain still ends at `tail`. A `Publish` links all its
/// patches under one lock, and then has none of them to reduce.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Foreseen {
    pub tail: u64,
    pub naming: Naming,
}

impl Naming {
    fn new(entry: Option<Entry>, tip: Option<EditId>, patch: &Patch) -> Self {
        let entries = patch.edits.iter().filter_map(|(_, edit)| edit.entry());
        Self { entry, tip, claimed: entries.map(|entry| entry.path.clone()).collect() }
    }

    pub fn straight(file: FileId, tip: EditId, patch: &Patch) -> Option<Self> {
        straight_on(file, tip, patch).map(|(tip, entry)| Self::new(entry.cloned(), Some(tip), patch))
    }

    /// What `patch` will make of `file`, if that takes no reduction.
    pub fn plainly(file: &File, patch: &Patch) -> Option<Self> {
        match (&patch.edits[..], file.tip()) {
            ([(_, Edit::Create { entry, .. })], _) if file.names.tail == 0 => {
                Some(Self::new(Some(entry.clone()), None, patch))
            }
            (_, Some(tip)) if tip.op == patch.op => Some(Self::new(file.entry.clone(), Some(tip), patch)),
            (_, tip) => Self::straight(file.id, tip?, patch),
        }
    }
}

impl View {
    /// The outcome of a file's whole name chain, which ends in `patch`. It makes a checkpoint if one is due.
    pub(crate) fn reduce_name(&self, files: &mut Files, ix: FileIx, patch: &Patch) -> Result<Naming> {
        let covered = files.get(ix).names;
        let mut reduced = self.take_names(files.track(ix, TrackKind::Name), &covered, None)?;
        if covered.checkpoint_is_due(self.config.checkpoint_patches) {
            let reduced = Arc::make_mut(&mut reduced);
            let prepared = self.prepare_checkpoint(reduced);
            self.install(reduced, prepared, &covered, &mut files.change(ix).names);
        }
        let entry = reduced.track.claim().map(|claim| claim.entry);
        self.keep_names(reduced);
        Ok(Naming::new(entry, None, patch))
    }

    pub(crate) fn foresee(&self, names: Arc<Reduced>, patch: &Patch) -> Result<Box<Foreseen>> {
        let mut names = Arc::unwrap_or_clone(names);
        let archive = self.archive(&names);
        names.track.add(patch, Receipt::default(), 0, &archive)?;
        let entry = names.track.claim().map(|claim| claim.entry);
        Ok(Box::new(Foreseen { tail: names.through, naming: Naming::new(entry, None, patch) }))
    }

    /// A file's name chain, and its tip if it is straight.
    pub(crate) fn names_of(&self, file: FileId) -> Result<Option<(TrackId, Chain, Option<EditId>)>> {
        let files = &self.state()?.files;
        let found = files.find(file).map(|ix| (files.track(ix, TrackKind::Name), files.get(ix)));
        Ok(found.map(|(id, file)| (id, file.names, file.tip())))
    }

    pub(crate) fn keep_names(&self, names: Arc<Reduced>) {
        let (mut renamed, ix) = (self.renamed.lock(), names.id.ix);
        let turn = renamed.order.last_key_value().map_or(0, |(last, _)| last + 1);
        renamed.order.insert(turn, ix);
        renamed.tracks.insert(ix, (turn, names));
        if renamed.tracks.len() as u64 > 16 + self.config.cache_bytes / CACHE_BYTES_PER_NAME_TRACK
            && let Some((_, oldest)) = renamed.order.pop_first()
        {
            renamed.tracks.remove(&oldest);
        }
    }

    /// A name track with all of `chain`, which is taken out of the cache, or else grown from an `earlier` state.
    pub(crate) fn take_names(
        &self,
        id: TrackId,
        chain: &Chain,
        earlier: Option<Arc<Reduced>>,
    ) -> Result<Arc<Reduced>> {
        let kept = self.renamed.lock().take(id.ix);
        match kept.or(earlier) {
            Some(mut reduced) => self.update(&mut reduced, id, chain).map(|()| reduced),
            None => self.reduce(id, chain).map(Arc::new),
        }
    }
}
