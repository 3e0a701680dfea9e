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
    pub fn peek(&self, ix: FileIx) -> Option<Arc<Reduced>> {
        self.tracks.get(&ix).map(|(_, names)| names.clone())
    }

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
            for patch in item.patches_mut() {
                let is_next = earlier.insert((patch.file, patch.track)) && !has_published;
                self.prepare_patch(patch, is_staged, is_next)?;
            }
        }
        Ok(())
    }

    fn prepare_patch(&self, patch: &mut TrackPatch, is_staged: bool, is_next: bool) -> Result<()> {
        let TrackPatch { file, track, is_shared, ref mut body, ref mut foreseen, .. } = *patch;
        let (mut ahead, narrows) = (patch.ahead.take(), is_next && is_shared);
        let deepest = if is_staged && track == TrackKind::Name {
            match (self.chain_of(file, track)?.filter(|_| is_next), &ahead, &*foreseen) {
                (None, ..) => None,
                (Some((_, chain)), Some(ahead), Some(it)) if it.tail == chain.tail => ahead.deepest,
                (Some((id, chain)), ..) => {
                    let names = self.take_names(id, &chain, None)?;
                    let deepest = names.track.deepest();
                    *foreseen = Some(self.foresee(names, body)?);
                    deepest
                }
            }
        } else if narrows || track == TrackKind::Name {
            self.deepest(file, track, ahead.as_mut().and_then(|ahead| ahead.names.take()))?
        } else {
            None
        };
        let deepest = deepest.filter(|_| narrows);
        *body = match ahead.filter(|ahead| ahead.deepest == deepest) {
            Some(ahead) => ahead.body,
            None => self.for_log(body, deepest)?,
        };
        Ok(())
    }

    pub(crate) fn for_log(&self, sent: &PatchBytes, deepest: Option<OpId>) -> Result<PatchBytes> {
        let narrowed = match deepest {
            Some(deepest) => {
                let mut patch = self.decode_patch(sent)?;
                patch.narrow_parents(deepest);
                PatchBytes::new(&patch)
            }
            None => sent.clone(),
        };
        self.squeeze_patch(narrowed.0).map(PatchBytes)
    }

    /// The deepest operation in a track's whole chain, if that is quickly known. A name track is left ready
    /// for its next patch.
    pub(crate) fn deepest(
        &self,
        file: FileId,
        kind: TrackKind,
        earlier: Option<Arc<Reduced>>,
    ) -> Result<Option<OpId>> {
        let Some((id @ TrackId { ix, .. }, chain)) = self.chain_of(file, kind)? else { return Ok(None) };
        if kind == TrackKind::Name {
            let reduced = self.take_names(id, &chain, earlier)?;
            let deepest = reduced.track.deepest();
            self.keep_names(reduced);
            return Ok(deepest);
        }
        let Some(cached) = self.cache.peek(&ix) else { return Ok(None) };
        let loaded = cached.loaded.try_lock();
        let content = loaded.as_ref().and_then(|loaded| loaded.as_ref()).map(|loaded| &loaded.content);
        Ok(content.filter(|it| it.through == chain.tail).and_then(|it| it.track.deepest()))
    }

    pub(crate) fn foresee(&self, names: Arc<Reduced>, body: &PatchBytes) -> Result<Box<Foreseen>> {
        let (mut names, patch) = (Arc::unwrap_or_clone(names), self.decode_patch(body)?);
        let archive = self.archive(&names);
        names.track.add(&patch, Receipt::default(), 0, &archive)?;
        let entry = names.track.claim().map(|claim| claim.entry);
        Ok(Box::new(Foreseen { tail: names.through, entry, claimed: claimed(&patch).collect() }))
    }

    pub(crate) fn chain_of(&self, file: FileId, kind: TrackKind) -> Result<Option<(TrackId, Chain)>> {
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
