//! Makes patches ready for the log before the view is locked: sheds the parents that they do not need, and
//! compresses them. Whatever must be read from the disk for that holds up no reader.

use std::sync::Arc;

use ogv_core::{FileId, OpId, Result, TrackKind};
use rustc_hash::FxHashSet;

use crate::chain::{Chain, Reduced, TrackId};
use crate::feed::{Item, PatchBytes, TrackPatch};
use crate::files::FileIx;
use crate::{Slice, View};

/// The name tracks that changed last.
pub type Renamed = quick_cache::sync::Cache<FileIx, Arc<Reduced>>;

impl View {
    pub(crate) fn prepare(&self, slices: &mut [Slice]) -> Result<()> {
        // A track that has a patch earlier in this batch may have a parent that is not in its chain yet.
        let (mut earlier, mut has_published) = (FxHashSet::default(), false);
        for item in slices.iter_mut().flat_map(|slice| &mut slice.items) {
            has_published |= matches!(item, Item::Publish(_));
            let patches = match item {
                Item::Patch(patch) => std::slice::from_mut(patch),
                Item::Staged(_, patches) => patches,
                Item::Publish(_) | Item::Event(_) => continue,
            };
            for TrackPatch { file, track, body, is_shared } in patches {
                let is_next = earlier.insert((*file, *track)) && !has_published;
                if is_next
                    && (*is_shared || *track == TrackKind::Name)
                    && let Some(deepest) = self.deepest(*file, *track)?
                    && *is_shared
                {
                    let mut patch = self.decode_patch(body)?;
                    patch.narrow_parents(deepest);
                    *body = PatchBytes::new(&patch);
                }
                body.0 = self.squeezer.squeeze_sent(std::mem::take(&mut body.0));
            }
        }
        Ok(())
    }

    /// The deepest operation in a track's whole chain, if that is quickly known. A name track is left ready
    /// for its next patch.
    fn deepest(&self, file: FileId, kind: TrackKind) -> Result<Option<OpId>> {
        let state = self.state()?;
        let Some(ix) = state.files.find(file) else { return Ok(None) };
        let (id, chain) = (state.files.track(ix, kind), *state.files.get(ix).chain(kind));
        drop(state);
        if kind == TrackKind::Name {
            let reduced = self.take_names(id, &chain)?;
            let deepest = reduced.track.deepest();
            self.renamed.insert(ix, reduced);
            return Ok(deepest);
        }
        let Some(cached) = self.cache.peek(&ix) else { return Ok(None) };
        let loaded = cached.loaded.try_lock();
        let content = loaded.as_ref().and_then(|loaded| loaded.as_ref()).map(|loaded| &loaded.content);
        Ok(content.filter(|it| it.through == chain.tail).and_then(|it| it.track.deepest()))
    }

    /// A name track with all of `chain`, which is taken out of the cache.
    pub(crate) fn take_names(&self, id: TrackId, chain: &Chain) -> Result<Arc<Reduced>> {
        match self.renamed.remove(&id.ix) {
            Some((_, mut reduced)) => self.update(&mut reduced, id, chain).map(|()| reduced),
            None => self.reduce(id, chain).map(Arc::new),
        }
    }
}
