//! The share of applying that can be done on any thread while slices wait their turn. It changes nothing in the
//! view, and `prepare` uses each result only if what it was made from still holds.

use std::sync::Arc;

use ogv_core::{OpId, Result, TrackKind};

use crate::chain::Reduced;
use crate::feed::{Item, PatchBytes, TrackPatch};
use crate::{Slice, View};

#[derive(Clone)]
pub struct Ahead {
    /// The patch as it is logged, if its parents are narrowed by `deepest`.
    pub body: PatchBytes,
    pub deepest: Option<OpId>,
    /// Its name track, which would otherwise be read from the disk while other packs wait.
    pub names: Option<Arc<Reduced>>,
}

impl std::fmt::Debug for Ahead {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.debug_struct("Ahead").field("deepest", &self.deepest).finish_non_exhaustive()
    }
}

impl View {
    /// Makes [`View::apply`] quicker for these slices. Any number of calls may run at once, and beside it.
    pub fn work_ahead(&self, slices: &mut [Slice]) -> Result<()> {
        for slice in slices {
            self.look_up_ahead(slice)?;
            for item in &mut slice.items {
                if let Item::Publish(publish) = item {
                    self.look_up_parts(publish, slice.position.stream)?;
                }
                let is_staged = matches!(item, Item::Staged(..));
                item.patches_mut().iter_mut().try_for_each(|patch| self.patch_ahead(patch, is_staged))?;
            }
        }
        Ok(())
    }

    fn patch_ahead(&self, patch: &mut TrackPatch, is_staged: bool) -> Result<()> {
        let (mut names, mut deepest) = (None, None);
        if patch.track == TrackKind::Content {
            deepest = if patch.is_shared { self.deepest_content(patch.file)? } else { None };
        } else if let Some((id, chain, tip)) = self.names_of(patch.file)? {
            if self.foresee_straight(patch, chain.tail, tip)? {
                deepest = tip.map(|tip| tip.op);
            } else {
                let kept = self.renamed.lock().peek(id.ix).filter(|kept| kept.through == chain.tail);
                let reduced = kept.map_or_else(|| self.reduce(id, &chain).map(Arc::new), Ok)?;
                deepest = reduced.track.deepest();
                match is_staged {
                    true => patch.foreseen = Some(self.foresee(reduced, &self.decode_patch(&patch.body)?)?),
                    false => names = Some(reduced),
                }
            }
        }
        let deepest = deepest.filter(|_| patch.is_shared);
        let body = self.for_log(self.narrowed(&patch.body, deepest)?)?;
        patch.ahead = Some(Box::new(Ahead { body, deepest, names }));
        Ok(())
    }
}
