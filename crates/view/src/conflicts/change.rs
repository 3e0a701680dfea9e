//! The conflict of one change, from that change's own files.
//!
//! Each rival of a wide change asks for all of it, at a cut of its own. Most of the files are the same at all those cuts,
//! so their outlines are kept.

use ogv_core::api::{ListedConflict, Outline};
use ogv_core::{ConflictId, Result, Shard, ShardSet, api};
use ogv_reduce::ImageState;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::Conflicts;
use super::look::Look;
use crate::content::{Effort, Looked};
use crate::storage::FileIx;
use crate::timeline::{Snapshot, Tick};

const BYTES: u64 = 8 << 20;
/// What an outline takes in memory, besides its encoding.
const OVERHEAD: u64 = 512;
/// Those of a change with fewer files in this view are quickly made again.
const WIDE: usize = 8;
/// A file may be named once for each of its tracks, and in each attempt.
const QUICK_MEMBERS: usize = 8 * WIDE;

/// With the ticks of the last links of the file's two tracks.
type Key = (ConflictId, FileIx, [Tick; 2]);

pub struct Outlines(Cache<Key, Outline, BySize>);

#[derive(Clone)]
struct BySize;

impl Weighter<Key, Outline> for BySize {
    fn weight(&self, _: &Key, outline: &Outline) -> u64 {
        OVERHEAD + (outline.head.len() + outline.conflict.len()) as u64
    }
}

impl Default for Outlines {
    fn default() -> Self {
        Self(Cache::with_weighter((BYTES / OVERHEAD) as usize, BYTES, BySize))
    }
}

impl Conflicts {
    /// A conflict as it is at `snapshot`, in `files` and wherever the index has it. A quick look may give up.
    pub fn in_files(
        &self,
        id: ConflictId,
        mut files: Vec<FileIx>,
        shards: ShardSet,
        (snapshot, effort): (&Snapshot, Effort),
    ) -> Result<Option<ListedConflict>> {
        if effort == Effort::Quick && files.len() > QUICK_MEMBERS {
            return Ok(None);
        }
        let only = api::ConflictFilter { ids: Some(id..=id), ..Default::default() };
        files.extend(self.index.lock().find(&only, id, 1, |_| true).into_iter().map(|(_, ix)| ix));
        let (files, mut views) = (self.files.by_id(files, None), Vec::new());
        let is_wide = files.len() >= WIDE;
        for (_, ix) in files.into_iter().filter(|&(file, _)| shards.contains(Shard::of_file(file))) {
            let is_calm = |state: ImageState| Ok(state.is_calm(true)?.then_some(()));
            views.extend(match effort {
                Effort::Quick if is_wide => return Ok(None),
                Effort::Quick => match self.contents.look(ix, Some(snapshot), effort, is_calm)? {
                    Some(Looked::Track(seen)) => Look::new(*seen, snapshot)?.outline(id)?,
                    Some(Looked::Image(..)) => None,
                    None => return Ok(None),
                },
                _ if is_wide => self.kept_outline(id, ix, snapshot)?,
                _ => self.outline(id, ix, snapshot)?,
            });
        }
        Ok(Some(ListedConflict { id, file_count: views.len() as u32, files: views }))
    }

    fn outline(&self, id: ConflictId, ix: FileIx, snapshot: &Snapshot) -> Result<Option<Outline>> {
        let seen = self.contents.visit_conflicted(ix, snapshot, true)?;
        seen.map_or(Ok(None), |seen| Look::new(seen, snapshot)?.outline(id))
    }

    fn kept_outline(&self, id: ConflictId, ix: FileIx, snapshot: &Snapshot) -> Result<Option<Outline>> {
        let file = self.files.get(ix);
        let key @ (.., ticks) = (id, ix, [file.names.tick, file.content.tick]);
        // An outline depends on nothing but the file's links, and on whether another file has its path.
        if ticks.iter().any(|&tick| tick > snapshot.lower) || self.namespace.rival(ix, snapshot)?.is_some() {
            return self.outline(id, ix, snapshot);
        }
        if let Some(kept) = self.outlines.0.get(&key) {
            return Ok(Some(kept));
        }
        Ok(self.outline(id, ix, snapshot)?.inspect(|made| self.outlines.0.insert(key, made.clone())))
    }
}
