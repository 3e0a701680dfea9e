//! Makes patches ready for the log before the view is locked: sheds the parents that they do not need, and
//! compresses them. Whatever must be read from the disk for that holds up no reader.

use ogv_core::{EditId, FileId, OpId, Result, TrackKind};
use rustc_hash::FxHashSet;

use crate::feed::{Item, PatchBytes, TrackPatch};
use crate::naming::{Foreseen, Naming};
use crate::{Slice, View};

impl View {
    pub(crate) fn prepare(&self, slices: &mut [Slice]) -> Result<()> {
        let patches = slices.iter_mut().flat_map(|slice| &mut slice.items).flat_map(Item::patches_mut);
        self.state()?.files.warm(patches.map(|patch| patch.file));
        // A track that has a patch earlier in this batch may have a parent that is not in its chain yet.
        let (mut earlier, mut has_published) = (FxHashSet::default(), false);
        for Slice { position, items, .. } in slices {
            for item in items {
                if let Item::Publish(publish) = item {
                    self.look_up_parts(publish, position.stream)?;
                    has_published = true;
                }
                let is_staged = matches!(item, Item::Staged(..));
                for patch in item.patches_mut() {
                    let is_next = earlier.insert((patch.file, patch.track)) && !has_published;
                    self.prepare_patch(patch, is_staged, is_next)?;
                }
            }
        }
        Ok(())
    }

    fn prepare_patch(&self, patch: &mut TrackPatch, is_staged: bool, is_next: bool) -> Result<()> {
        let narrows = is_next && patch.is_shared;
        let deepest = match patch.track {
            TrackKind::Name if is_next || !is_staged => self.prepare_name(patch, is_staged)?,
            TrackKind::Content if narrows => self.deepest_content(patch.file)?,
            _ => None,
        };
        let deepest = deepest.filter(|_| narrows);
        if let Some(ahead) = patch.ahead.take().filter(|ahead| ahead.deepest == deepest) {
            patch.body = ahead.body;
            return Ok(());
        }
        let plain = self.narrowed(&patch.body, deepest)?;
        patch.body = self.for_log(plain.clone())?;
        patch.plain = (!is_staged && self.serves(patch.file)).then_some(plain);
        Ok(())
    }

    /// Foresees the patch, or else leaves its track ready for it. Gives the track's deepest operation.
    fn prepare_name(&self, patch: &mut TrackPatch, is_staged: bool) -> Result<Option<OpId>> {
        let Some((id, chain, tip)) = self.names_of(patch.file)? else { return Ok(None) };
        if let (Some(ahead), Some(foreseen)) = (&patch.ahead, &patch.foreseen)
            && foreseen.tail == chain.tail
        {
            return Ok(ahead.deepest);
        }
        if self.foresee_straight(patch, chain.tail, tip)? {
            return Ok(tip.map(|tip| tip.op));
        }
        let names = self.take_names(id, &chain, patch.ahead.as_mut().and_then(|ahead| ahead.names.take()))?;
        let deepest = names.track.deepest();
        match is_staged {
            true => patch.foreseen = Some(self.foresee(names, &self.decode_patch(&patch.body)?)?),
            false => self.keep_names(names),
        }
        Ok(deepest)
    }

    /// Foresees a name patch if it goes straight on from `tip`, and says whether it does.
    pub(crate) fn foresee_straight(
        &self,
        patch: &mut TrackPatch,
        tail: u64,
        tip: Option<EditId>,
    ) -> Result<bool> {
        let Some(tip) = tip else { return Ok(false) };
        let naming = Naming::straight(patch.file, tip, &self.decode_patch(&patch.body)?);
        patch.foreseen = naming.map(|naming| Box::new(Foreseen { tail, naming }));
        Ok(patch.foreseen.is_some())
    }

    pub(crate) fn narrowed(&self, sent: &PatchBytes, deepest: Option<OpId>) -> Result<PatchBytes> {
        let Some(deepest) = deepest else { return Ok(sent.clone()) };
        let mut patch = self.decode_patch(sent)?;
        patch.narrow_parents(deepest);
        Ok(PatchBytes::new(&patch))
    }

    pub(crate) fn for_log(&self, narrowed: PatchBytes) -> Result<PatchBytes> {
        self.squeeze_patch(narrowed.0).map(PatchBytes)
    }

    /// The deepest operation in a content's whole chain, if that is quickly known.
    pub(crate) fn deepest_content(&self, file: FileId) -> Result<Option<OpId>> {
        let state = self.state()?;
        let Some(ix) = state.files.find(file) else { return Ok(None) };
        let tail = state.files.get(ix).content.tail;
        drop(state);
        let Some(cached) = self.cache.peek(&ix) else { return Ok(None) };
        let loaded = cached.loaded.try_lock();
        let content = loaded.as_ref().and_then(|loaded| loaded.as_ref()).map(|loaded| &loaded.content);
        Ok(content.filter(|it| it.through == tail).and_then(|it| it.track.deepest()))
    }
}
