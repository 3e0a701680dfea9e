//! A patch on its way into the log, and for a moment afterwards. Its edits are decoded and compressed at most once.

use bytes::Bytes;
use ogv_core::{Edit, Patch, Result, codec};
use ogv_reduce::{Outset, bulk_of};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::TrackId;
use super::record::with_edits;
use crate::storage::{Compressor, FileIx, expanded_size, with_note};

/// Longer edits are not worth having twice while they wait.
const DECODED_BYTES: u64 = 4096;
/// What decoded edits take besides their text, about.
const EDIT_BYTES: usize = 512;
/// Fresh patches may take this part of the memory for caches, within these bounds, and as much again for older ones. It
/// is enough for those of pending changes, and those that come between two rounds of materialising.
const FRESH_SHARE: u64 = 128;
const FRESH_BYTES: std::ops::RangeInclusive<u64> = 4 << 20..=32 << 20;
const FRESH_PARTS: usize = 16;
/// What [`with_note`] makes of no edits.
pub(super) const NO_EDITS: Bytes = Bytes::from_static(&[0, 0]);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incoming {
    /// Without its edits.
    pub head: Patch,
    /// Those as they travel to a view.
    sent: Bytes,
    /// Their [bulk](bulk_of).
    bulk: usize,
    /// The same, if this node has decoded them.
    #[serde(skip)]
    edits: Option<Vec<(u32, Edit)>>,
    /// The same as they are logged, once that is worked out, unless it is as they were sent.
    #[serde(skip)]
    compressed: Option<Option<Vec<u8>>>,
    /// Of a change with its attempt, or of that attempt's step: where the log of names has a link of those two.
    #[serde(skip)]
    pub attempted_at: Option<u64>,
}

impl Incoming {
    /// The text of a large new file goes compressed, which is how its image wants it. With its [`Outset`], no view need
    /// ever expand it.
    pub fn of(mut patch: Patch) -> Box<Self> {
        let note =
            |plain: &[u8], frame: &[u8]| Outset::for_frame(&patch, plain, frame).map(|it| codec::encode(&it));
        let sent = if patch.edits.is_empty() { NO_EDITS } else { with_note(patch.encode_edits(), note) };
        let bulk = bulk_of(&patch);
        let edits = Some(std::mem::take(&mut patch.edits)).filter(|_| expanded_size(&sent) <= DECODED_BYTES);
        Box::new(Self { head: patch, sent, bulk, edits, compressed: None, attempted_at: None })
    }

    /// The same in less memory.
    pub fn only_encoded(mut self: Box<Self>) -> Box<Self> {
        self.edits = None;
        self
    }

    /// The size of its edits, encoded but not compressed.
    fn size(&self) -> u64 {
        expanded_size(&self.sent)
    }

    /// About the most that it adds to a track.
    pub fn reduced_size(&self) -> u64 {
        self.size().max(self.bulk as u64)
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        let decoded = self.edits.as_ref().map_or(0, |edits| EDIT_BYTES * edits.len() + self.size() as usize);
        size_of::<Self>() + size_of_val(&self.head.parents[..]) + self.sent.len() + decoded
    }

    pub fn edits(&mut self, compressor: &Compressor) -> Result<&[(u32, Edit)]> {
        if self.edits.is_none() {
            self.edits = Some(with_edits(self.head.clone(), &self.sent, compressor)?.edits);
        }
        Ok(self.edits.as_deref().unwrap_or_default())
    }

    pub fn compress(&mut self, compressor: &Compressor) {
        self.compressed.get_or_insert_with(|| compressor.compress_sent(&self.sent));
    }

    /// Shows `log` its head, and its edits as they are logged.
    pub(super) fn log<T>(&mut self, compressor: &Compressor, log: impl FnOnce(&Patch, &[u8]) -> T) -> T {
        self.compress(compressor);
        log(&self.head, self.compressed.take().flatten().as_deref().unwrap_or(&self.sent))
    }

    pub(super) fn into_patch(self, compressor: &Compressor) -> Result<Patch> {
        match self.edits {
            Some(edits) => Ok(Patch { edits, ..self.head }),
            None => with_edits(self.head, &self.sent, compressor),
        }
    }
}

/// By file, track and offset, each with its weight.
type Patches = FxHashMap<(FileIx, u8, u64), (Box<Incoming>, usize)>;

/// The patches that were logged last, as they came. Nearly every one is reduced within a moment.
pub(super) struct Fresh {
    parts: [Mutex<Part>; FRESH_PARTS],
    part_bytes: usize,
}

#[derive(Default)]
struct Part {
    newer: Patches,
    bytes: usize,
    /// What `newer` had when it was last full.
    older: Patches,
}

impl Fresh {
    pub fn new(cache_bytes: u64) -> Self {
        let bytes = (cache_bytes / FRESH_SHARE).clamp(*FRESH_BYTES.start(), *FRESH_BYTES.end());
        Self { parts: Default::default(), part_bytes: bytes as usize / FRESH_PARTS }
    }

    pub fn keep(&self, id: TrackId, offset: u64, mut patch: Box<Incoming>) {
        let mut weight = patch.weight();
        if patch.edits.is_some() {
            weight -= std::mem::take(&mut patch.sent).len();
        }
        let (mut part, mut dropped) = (self.parts[id.ix as usize % FRESH_PARTS].lock(), None);
        if part.bytes > self.part_bytes {
            let older = std::mem::take(&mut part.newer);
            dropped = Some(std::mem::replace(&mut *part, Part { older, ..Part::default() }));
        }
        part.bytes += weight;
        part.newer.insert((id.ix, id.kind as u8, offset), (patch, weight));
        drop((part, dropped));
    }

    pub fn take(&self, id: TrackId, offset: u64) -> Option<Box<Incoming>> {
        let (mut part, key) =
            (self.parts[id.ix as usize % FRESH_PARTS].lock(), (id.ix, id.kind as u8, offset));
        let found = part.newer.remove(&key).inspect(|(_, weight)| part.bytes -= weight);
        found.or_else(|| part.older.remove(&key)).map(|(patch, _)| patch)
    }
}

#[test]
fn a_patch_with_no_edits_is_sent_like_any_other() {
    let step = Patch::step(Default::default(), ogv_core::Step::Publish, Vec::new());
    assert_eq!(NO_EDITS, with_note(step.encode_edits(), |_, _| None));
}
