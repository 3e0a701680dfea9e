//! Which conflicts some files had at a few past cuts.
//!
//! A search by id that no [spells](crate::spells) narrow looks at every file that has been contested since its cut. A
//! list makes one for each held change, so they share what they have found.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;

use ogv_core::{ConflictId, Cut, TrackKind};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rustc_hash::FxHashMap;

use super::look::Look;
use crate::spells::tag_of;
use crate::storage::FileIx;

const CUTS: usize = 8;
/// A search that looks at no more files does without this.
pub const FEW_LOOKS: usize = 32;
/// A file with more conflicts is looked at each time.
const MOST_IDS: usize = 64;

/// Searches at one cut take turns, or those that come at once would each look at every file.
pub struct Bygone(Cache<Arc<Cut>, Arc<Mutex<AtCut>>>);

/// The tags of each file's conflicts, pending claims included.
#[derive(Default)]
pub struct AtCut(FxHashMap<FileIx, Box<[u32]>>);

impl Default for Bygone {
    fn default() -> Self {
        Self(Cache::new(CUTS))
    }
}

impl Bygone {
    pub fn at(&self, cut: &Arc<Cut>) -> Arc<Mutex<AtCut>> {
        let Ok(known) = self.0.get_or_insert_with(cut, || Ok::<_, Infallible>(Arc::default()));
        known
    }
}

impl AtCut {
    /// Leaves out the files that are known to have had none of `ids`.
    pub fn narrow(&self, files: &mut Vec<FileIx>, ids: &RangeInclusive<ConflictId>) {
        let wanted = tag_of(ids.start())..=tag_of(ids.end());
        files.retain(|ix| self.0.get(ix).is_none_or(|tags| tags.iter().any(|tag| wanted.contains(tag))));
    }

    /// `None` says that the file had no conflict.
    pub fn note(&mut self, ix: FileIx, look: Option<&Look>) {
        let ids = look.into_iter().flat_map(|look| {
            let on_tracks =
                TrackKind::BOTH.into_iter().flat_map(|kind| look.seen.track(kind).0.conflict_ids());
            on_tracks.chain(look.clash.as_ref().map(|clash| clash.id))
        });
        let tags = Box::from_iter(ids.take(MOST_IDS + 1).map(|id| tag_of(&id)));
        if tags.len() <= MOST_IDS {
            self.0.insert(ix, tags);
        }
    }
}
