//! The texts that files have had in the last minutes, so that a checkout at a past cut reduces nothing.
//!
//! Each *leaf* has what one image held until its base was replaced. The newest texts are still in the image. A leaf stands
//! by itself, so a text costs the same at any age, and the oldest leaves of all files go first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use ogv_core::api::Content;
use ogv_core::{Result, TrackKind};
use ogv_reduce::{Image, Mark, Texts};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Contents;
use crate::chain::{Imaged, Progress};
use crate::storage::FileIx;
use crate::timeline::Snapshot;

/// Each has its own lock.
const PARTS: usize = 64;
/// What a leaf takes besides its marks and its bytes.
const OVERHEAD: usize = 160;

struct Leaf {
    marks: Box<[Mark]>,
    /// Compressed.
    bytes: Bytes,
}

impl Leaf {
    fn last(&self) -> Mark {
        self.marks[self.marks.len() - 1]
    }

    fn weight(&self) -> u64 {
        (OVERHEAD + size_of_val(&*self.marks) + self.bytes.len()) as u64
    }
}

/// Each file's leaves, oldest first.
type Part = Mutex<FxHashMap<FileIx, VecDeque<Arc<Leaf>>>>;

pub struct PastTexts {
    parts: [Part; PARTS],
    /// Each leaf's file and last link, oldest first.
    line: Mutex<VecDeque<(FileIx, u64)>>,
    weight: AtomicU64,
    capacity: AtomicU64,
}

impl Default for PastTexts {
    fn default() -> Self {
        let (line, weight, capacity) = Default::default();
        Self { parts: std::array::from_fn(|_| Part::default()), line, weight, capacity }
    }
}

impl PastTexts {
    fn part(&self, ix: FileIx) -> &Part {
        &self.parts[ix as usize % PARTS]
    }

    pub fn weight(&self) -> u64 {
        self.weight.load(Relaxed)
    }

    pub fn set_capacity(&self, bytes: u64) {
        self.capacity.store(bytes, Relaxed);
        self.make_room();
    }

    /// Call it with the file locked. A file that comes back into memory goes through some of its links again.
    fn keep(&self, ix: FileIx, Texts { marks, bytes }: Texts, compress: impl FnOnce(Vec<u8>) -> Vec<u8>) {
        let last = marks[marks.len() - 1].locator;
        if self.first(ix, |mark| mark.locator >= last).is_some() {
            return;
        }
        // The buffer has room for the worst case.
        let leaf = Arc::new(Leaf { marks, bytes: Bytes::copy_from_slice(&compress(bytes)) });
        self.weight.fetch_add(leaf.weight(), Relaxed);
        self.part(ix).lock().entry(ix).or_default().push_back(leaf);
        self.line.lock().push_back((ix, last));
        self.make_room();
    }

    fn make_room(&self) {
        while self.weight() > self.capacity.load(Relaxed) {
            let Some((ix, last)) = self.line.lock().pop_front() else { return };
            self.forget_through(ix, last);
        }
    }

    /// Drops the leaves of a file that end no later than this link.
    pub fn forget_through(&self, ix: FileIx, link: u64) {
        let mut part = self.part(ix).lock();
        let Some(leaves) = part.get_mut(&ix) else { return };
        while let Some(leaf) = leaves.pop_front_if(|leaf| leaf.last().locator <= link) {
            self.weight.fetch_sub(leaf.weight(), Relaxed);
        }
        if leaves.is_empty() {
            part.remove(&ix);
        } else if leaves.capacity() > 4 * leaves.len() {
            leaves.shrink_to(2 * leaves.len());
        }
    }

    /// The file's first mark that `is_reached`, as all later ones must be, and its leaf.
    fn first(&self, ix: FileIx, is_reached: impl Fn(&Mark) -> bool) -> Option<(Mark, Arc<Leaf>)> {
        let part = self.part(ix).lock();
        let leaves = part.get(&ix)?;
        let leaf = leaves.get(leaves.partition_point(|leaf| !is_reached(&leaf.last())))?;
        Some((first(&leaf.marks, is_reached)?, leaf.clone()))
    }
}

fn first(marks: &[Mark], is_reached: impl Fn(&Mark) -> bool) -> Option<Mark> {
    marks.get(marks.partition_point(|mark| !is_reached(mark))).copied()
}

impl Contents {
    /// Call it with the file locked, before and after its image takes links.
    pub(super) fn mark(&self, Imaged { image, progress, .. }: &mut Imaged) {
        let Progress { id, through, tick, .. } = *progress;
        if let Some(ended) = image.take_texts() {
            self.memory.texts.keep(id.ix, ended, |bytes| self.chains.compressor().compress(bytes));
        }
        image.mark(through, tick);
    }

    fn with_image<T>(&self, ix: FileIx, ask: impl FnOnce(&Image) -> Option<T>) -> Option<T> {
        ask(&self.memory.peek(ix)?.lock().as_ref()?.content.image)
    }

    /// The bytes of a file at a cut that may lack some of its links, if this view has had the file just so.
    pub fn past_content(&self, ix: FileIx, snapshot: &Snapshot) -> Result<Option<Content>> {
        let file = self.files.get(ix);
        if file.tick() <= snapshot.lower {
            return Ok(None);
        }
        let (texts, is_beyond) = (&self.memory.texts, |it: &Mark| it.time > snapshot.upper);
        let in_image = self.with_image(ix, |image| first(image.marks(), is_beyond));
        let beyond = texts.first(ix, is_beyond).map(|(mark, _)| mark).or(in_image);
        let tail = beyond.map_or(file.content.tail, |it| it.locator);
        let last = self.chains.last_if_prefix(file.track(ix, TrackKind::Content), tail, snapshot)?;
        let is_reached = |it: &Mark| Some(it.locator) >= last;
        let is_it = |it: &Mark| Some(it.locator) == last;
        // The image comes first, as it may hand over its texts at any moment.
        let open =
            self.with_image(ix, |it| Some((first(it.marks(), is_reached).filter(is_it)?, it.texts()?)));
        let found = match (open, texts.first(ix, is_reached).filter(|(mark, _)| is_it(mark))) {
            (Some((mark, texts)), _) => Some(mark.content(&texts)?),
            (None, Some((mark, leaf))) => Some(mark.content(&self.chains.compressor().expand(&leaf.bytes)?)?),
            (None, None) => None,
        };
        let has_changed = last != Some(file.content.tail);
        self.chains.counts.past_texts[usize::from(found.is_some())].add(has_changed.into());
        Ok(found)
    }
}
