//! The images in memory, each in the slot of its file's number. Finding one takes no hashing and no shared lock.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::cache::{Loaded, OVERHEAD};
use crate::storage::FileIx;

const SLOTS_PER_BLOCK: usize = 256;
/// Each shelf has twice the blocks of the one before, and together they have a slot for every number.
const SHELVES: usize = (FileIx::BITS - SLOTS_PER_BLOCK.ilog2() + 1) as usize;
/// A file that is used often is passed over so many times when room is made.
const MOST_USES: u8 = 3;

#[derive(Clone, Default)]
pub struct Cached {
    pub loaded: Arc<Mutex<Option<Loaded>>>,
    pub weight: u64,
}

#[derive(Default)]
struct Slot {
    loaded: Option<Arc<Mutex<Option<Loaded>>>>,
    weight: u32,
    /// Since it came, less one for each time that it has been passed over.
    uses: u8,
    /// Whether its number is among those in line. It may be, and yet be empty.
    is_in_line: bool,
}

type Block = OnceLock<Box<[Mutex<Slot>]>>;

pub struct Images {
    shelves: [OnceLock<Box<[Block]>>; SHELVES],
    /// The first is the next to leave, unless it has been used again. Lock a slot before this.
    line: Mutex<VecDeque<FileIx>>,
    count: AtomicUsize,
    weight: AtomicU64,
    capacity: AtomicU64,
    /// One file may take this part of the capacity.
    share: u64,
}

impl Slot {
    fn cached(&self) -> Option<Cached> {
        Some(Cached { loaded: self.loaded.clone()?, weight: self.weight.into() })
    }
}

/// The shelf of a file's block, and the place of that there.
fn place(ix: FileIx) -> (usize, usize) {
    let block = ix as usize / SLOTS_PER_BLOCK + 1;
    (block.ilog2() as usize, block - (1 << block.ilog2()))
}

impl Images {
    pub fn new(bytes: u64, share: u64) -> Self {
        let (shelves, line, count, weight) = Default::default();
        Self { shelves, line, count, weight, capacity: bytes.into(), share }
    }

    fn slot(&self, ix: FileIx) -> Option<&Mutex<Slot>> {
        let (shelf, block) = place(ix);
        Some(&self.shelves[shelf].get()?[block].get()?[ix as usize % SLOTS_PER_BLOCK])
    }

    fn make_slot(&self, ix: FileIx) -> &Mutex<Slot> {
        let (shelf, block) = place(ix);
        let shelf = self.shelves[shelf].get_or_init(|| (0..1 << shelf).map(|_| Block::new()).collect());
        let block = shelf[block].get_or_init(|| (0..SLOTS_PER_BLOCK).map(|_| Mutex::default()).collect());
        &block[ix as usize % SLOTS_PER_BLOCK]
    }

    /// This does not count as a use.
    pub fn peek(&self, ix: FileIx) -> Option<Cached> {
        self.slot(ix)?.lock().cached()
    }

    pub fn is_loaded(&self, ix: FileIx) -> bool {
        self.slot(ix).is_some_and(|slot| slot.lock().weight > 0)
    }

    pub fn get_or_add(&self, ix: FileIx) -> Cached {
        let mut slot = self.make_slot(ix).lock();
        if let Some(cached) = slot.cached() {
            slot.uses = MOST_USES.min(slot.uses + 1);
            return cached;
        }
        let cached = Cached::default();
        slot.loaded = Some(cached.loaded.clone());
        self.count.fetch_add(1, Relaxed);
        self.weight.fetch_add(OVERHEAD as u64, Relaxed);
        if !std::mem::replace(&mut slot.is_in_line, true) {
            self.line.lock().push_back(ix);
        }
        drop(slot);
        self.make_room();
        cached
    }

    /// Does nothing if `cached` has left meanwhile. One that has grown too heavy leaves.
    pub fn reweigh(&self, ix: FileIx, cached: &Cached, weight: u64) {
        let Some(mut slot) = self.slot(ix).map(Mutex::lock) else { return };
        if !slot.loaded.as_ref().is_some_and(|it| Arc::ptr_eq(it, &cached.loaded)) {
            return;
        }
        match u32::try_from(weight).ok().filter(|_| weight <= self.most_for_one()) {
            Some(new) => {
                let old = std::mem::replace(&mut slot.weight, new);
                self.weight.fetch_add(weight.wrapping_sub(old.into()), Relaxed);
            }
            None => _ = self.empty(&mut slot),
        }
        drop(slot);
        self.make_room();
    }

    pub fn remove(&self, ix: FileIx) {
        self.slot(ix).and_then(|slot| self.empty(&mut slot.lock()));
    }

    /// Gives what it had, to be freed with no lock held.
    fn empty(&self, slot: &mut Slot) -> Option<Arc<Mutex<Option<Loaded>>>> {
        let old = slot.loaded.take()?;
        self.count.fetch_sub(1, Relaxed);
        self.weight.fetch_sub(u64::from(slot.weight) + OVERHEAD as u64, Relaxed);
        (slot.weight, slot.uses) = (0, 0);
        Some(old)
    }

    fn make_room(&self) {
        while self.weight() > self.capacity() {
            let Some(ix) = self.line.lock().pop_front() else { return };
            let mut slot = self.make_slot(ix).lock();
            if let Some(fewer) = slot.uses.checked_sub(1) {
                slot.uses = fewer;
                self.line.lock().push_back(ix);
            } else {
                slot.is_in_line = false;
                let old = self.empty(&mut slot);
                drop((slot, old));
            }
        }
    }

    pub fn set_capacity(&self, bytes: u64) {
        self.capacity.store(bytes, Relaxed);
        self.make_room();
    }

    pub fn len(&self) -> usize {
        self.count.load(Relaxed)
    }

    pub fn weight(&self) -> u64 {
        self.weight.load(Relaxed)
    }

    pub fn capacity(&self) -> u64 {
        self.capacity.load(Relaxed)
    }

    /// The most that one file may weigh.
    pub fn most_for_one(&self) -> u64 {
        self.capacity() / self.share
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const FILE: u64 = 1000;

    /// Says whether it was in memory.
    fn read(images: &Images, ix: FileIx) -> bool {
        let cached = images.get_or_add(ix);
        images.reweigh(ix, &cached, FILE - OVERHEAD as u64);
        cached.weight > 0
    }

    #[test]
    fn busy_files_stay_while_many_others_are_read_once() {
        let images = Images::new(100 * FILE, 8);
        (0..20).chain(0..20).for_each(|busy| _ = read(&images, busy));
        for other in 100..5000 {
            assert!(!read(&images, other));
            assert!(read(&images, other % 20));
        }
        assert_eq!(images.len(), 100);
    }

    #[test]
    fn the_weight_is_that_of_the_files_in_memory_and_within_the_capacity() {
        let (images, mut random) = (Images::new(20 * FILE, 8), StdRng::seed_from_u64(1));
        let (files, mut held) = (Vec::from_iter((0..60).map(|it| it * it * it * 97)), Vec::new());
        for _ in 0..5000 {
            let ix = *files.choose(&mut random).unwrap();
            match random.gen_range(0..20) {
                0 => images.set_capacity(random.gen_range(0..30 * FILE)),
                1 | 2 => images.remove(ix),
                3..10 => held.push((ix, images.get_or_add(ix))),
                _ => {
                    if let Some((ix, cached)) = held[held.len().saturating_sub(9)..].choose(&mut random) {
                        images.reweigh(*ix, cached, random.gen_range(1..4 * FILE));
                    }
                }
            }
            let weights = Vec::from_iter(files.iter().filter_map(|&ix| Some(images.peek(ix)?.weight)));
            assert_eq!(images.len(), weights.len());
            assert_eq!(images.weight(), weights.iter().map(|it| it + OVERHEAD as u64).sum::<u64>());
            assert!(images.weight() <= images.capacity() && images.line.lock().len() <= files.len());
        }
        assert_eq!(place(FileIx::MAX), (SHELVES - 1, 0));
    }
}
