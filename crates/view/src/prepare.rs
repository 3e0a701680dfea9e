//! Makes patches ready for the log before the view is locked: sheds the parents that they do not need, and
//! compresses them. Whatever must be read from the disk for that holds up no reader.

use std::collections::BTreeMap;
use std::sync::Arc;

use ogv_core::{Entry, FileId, OpId, Patch, Receipt, RepoPath, Result, TrackKind};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::chain::{Chain, Reduced, TrackId};
use crate::feed::{Item, PatchBytes, TrackPatch};
use crate::files::FileIx;
use crate::{Slice, View};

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
    fn take(&mut self, ix: FileIx) -> Option<Arc<Reduced>> {
        let (turn, names) = self.tracks.remove(&ix)?;
        self.order.remove(&turn);
        Some(names)
    }
}

/// What a staged name patch will do to its file, provided that the chain still ends at `tail`. A `Publish` links
/// all its patches under one lock, and then has none of them to reduce.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Foreseen {
    pub tail: u64,
    pub entry: Option<Entry>,
    pub claimed: Vec<RepoPath>,
}

pub fn claimed(patch: &Patch) -> impl Iterator<Item = RepoPath> {
    patch.edits.iter().filter_map(|(_, edit)| edit.entry()).map(|entry| entry.path.clone())
}

impl View {
    pub(crate) fn prepare(&self, slices: &mut [Slice]) -> Result<()> {
        // A track that has a patch earlier in this batch may have a parent that is not in its chain yet.
        let (mut earlier, mut has_published) = (FxHashSet::default(), false);
        for item in slices.iter_mut().flat_map(|slice| &mut slice.items) {
            has_published |= matches!(item, Item::Publish(_));
            let is_staged = matches!(item, Item::Staged(..));
            let patches = match item {
                Item::Patch(patch) => std::slice::from_mut(patch),
                Item::Staged(_, patches) => patches,
                Item::Publish(_) | Item::Event(_) => continue,
            };
            for TrackPatch { file, track, body, is_shared, foreseen } in patches {
                let is_next = earlier.insert((*file, *track)) && !has_published;
                let is_wanted = *track == TrackKind::Name || is_next && *is_shared;
                let deepest = if is_wanted { self.deepest(*file, *track)? } else { None };
                if let Some(deepest) = deepest.filter(|_| is_next && *is_shared) {
                    let mut patch = self.decode_patch(body)?;
                    patch.narrow_parents(deepest);
                    *body = PatchBytes::new(&patch);
                }
                if is_staged && is_next && *track == TrackKind::Name {
                    *foreseen = self.foresee(*file, body)?;
                }
                body.0 = self.squeezer.squeeze_sent(std::mem::take(&mut body.0));
            }
        }
        Ok(())
    }

    /// The deepest operation in a track's whole chain, if that is quickly known. A name track is left ready
    /// for its next patch.
    fn deepest(&self, file: FileId, kind: TrackKind) -> Result<Option<OpId>> {
        let Some((id @ TrackId { ix, .. }, chain)) = self.chain_of(file, kind)? else { return Ok(None) };
        if kind == TrackKind::Name {
            let reduced = self.take_names(id, &chain)?;
            let deepest = reduced.track.deepest();
            self.keep_names(reduced);
            return Ok(deepest);
        }
        let Some(cached) = self.cache.peek(&ix) else { return Ok(None) };
        let loaded = cached.loaded.try_lock();
        let content = loaded.as_ref().and_then(|loaded| loaded.as_ref()).map(|loaded| &loaded.content);
        Ok(content.filter(|it| it.through == chain.tail).and_then(|it| it.track.deepest()))
    }

    fn foresee(&self, file: FileId, body: &PatchBytes) -> Result<Option<Box<Foreseen>>> {
        let Some((id, chain)) = self.chain_of(file, TrackKind::Name)? else { return Ok(None) };
        let (mut names, patch) =
            (Arc::unwrap_or_clone(self.take_names(id, &chain)?), self.decode_patch(body)?);
        let archive = self.archive(&names);
        names.track.add(&patch, Receipt::default(), 0, &archive)?;
        let entry = names.track.claim().map(|claim| claim.entry);
        Ok(Some(Box::new(Foreseen { tail: chain.tail, entry, claimed: claimed(&patch).collect() })))
    }

    fn chain_of(&self, file: FileId, kind: TrackKind) -> Result<Option<(TrackId, Chain)>> {
        let files = &self.state()?.files;
        Ok(files.find(file).map(|ix| (files.track(ix, kind), *files.get(ix).chain(kind))))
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

    /// A name track with all of `chain`, which is taken out of the cache.
    pub(crate) fn take_names(&self, id: TrackId, chain: &Chain) -> Result<Arc<Reduced>> {
        let kept = self.renamed.lock().take(id.ix);
        match kept {
            Some(mut reduced) => self.update(&mut reduced, id, chain).map(|()| reduced),
            None => self.reduce(id, chain).map(Arc::new),
        }
    }
}
