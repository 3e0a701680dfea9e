//! What is in memory of each file, in the slot of its number: its lock, its image and its track. All share one budget.
//!
//! What is cheapest to do without goes first. That is the earlier versions of tracks, and then whatever has gone unused for
//! longest. Past texts have a part of the budget, which the rest may borrow.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard};

use super::cache::{Loaded, OVERHEAD, Tracked};
use super::texts::PastTexts;
use crate::storage::FileIx;

const SLOTS_PER_BLOCK: usize = 256;
/// Each shelf has twice the blocks of the one before, and together they have a slot for every number.
const SHELVES: usize = (FileIx::BITS - SLOTS_PER_BLOCK.ilog2() + 1) as usize;
/// What is used often is passed over for so many of its uses when room is made.
const MOST_USES: u8 = 3;
/// Past texts may take this part of the budget, up to so many bytes. At the peak those are over ten minutes' worth.
const TEXTS_SHARE: u64 = 4;
const MOST_TEXTS: u64 = 3 << 29;
/// So may the earlier versions of all tracks. From half of that on, the memory counts as tight.
const VERSIONS_SHARE: u64 = 4;
/// A track is idle once so many others have been put back since it was.
const IDLE_AFTER: u64 = 4096;
/// Open conflicts take a track's weight no higher than this part of the budget.
const CROWDED_SHARE: u64 = 32;
/// One image may take this part of the budget, or down to the second if that still leaves it so many bytes.
const IMAGE_SHARES: [u64; 2] = [10, 96];
const IMAGE_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy)]
enum Part {
    Image,
    Track,
}

/// What tells when a part leaves.
#[derive(Clone, Copy, Default)]
struct Stay {
    /// One less for each time that it has been passed over.
    uses: u8,
    /// It may be in line, and yet have left.
    is_in_line: bool,
}

struct Kept {
    /// `None` while it takes patches. As a newcomer the busiest track would be the first to leave.
    tracked: Option<Tracked>,
    /// Its own weight, and that of its earlier versions.
    weight: u64,
    versions: u64,
    /// How many tracks had been put back before it.
    turn: u64,
}

#[derive(Default)]
struct Slot {
    /// It stays for as long as anyone has it, so that a file never has two locks.
    loaded: Option<Arc<Mutex<Option<Loaded>>>>,
    holders: u32,
    /// Whether it stays after that too, and its weight then.
    is_kept: bool,
    weight: u32,
    track: Option<Box<Kept>>,
    stays: [Stay; 2],
}

/// A file's lock.
pub struct Cached<'a> {
    slot: &'a Mutex<Slot>,
    loaded: Arc<Mutex<Option<Loaded>>>,
    /// What the file counted as when this was taken.
    pub weight: u64,
}

impl<'a> Cached<'a> {
    fn of(slot: &'a Mutex<Slot>, locked: &mut Slot) -> Self {
        locked.holders += 1;
        Self { slot, loaded: locked.loaded.get_or_insert_default().clone(), weight: locked.weight.into() }
    }

    pub fn lock(&self) -> MutexGuard<'_, Option<Loaded>> {
        self.loaded.lock()
    }

    pub fn try_lock_for(&self, wait: std::time::Duration) -> Option<MutexGuard<'_, Option<Loaded>>> {
        self.loaded.try_lock_for(wait)
    }
}

impl Drop for Cached<'_> {
    fn drop(&mut self) {
        let slot = &mut *self.slot.lock();
        slot.holders -= 1;
        if slot.holders == 0 && !slot.is_kept {
            slot.loaded = None;
        }
    }
}

#[derive(Default)]
pub struct Tally(AtomicU64);

impl Tally {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    fn replace(&self, old: u64, new: u64) {
        self.0.fetch_add(new.wrapping_sub(old), Relaxed);
    }
}

type Block = OnceLock<Box<[Mutex<Slot>]>>;

/// Lock a slot before the other locks here.
#[derive(Default)]
pub struct Memory {
    shelves: [OnceLock<Box<[Block]>>; SHELVES],
    /// The first is the next to leave, unless it has been used again.
    line: Mutex<VecDeque<(FileIx, Part)>>,
    /// The files whose tracks have earlier versions, by their turns.
    versioned: Mutex<BTreeMap<u64, FileIx>>,
    turns: AtomicU64,
    pub texts: PastTexts,
    pub images: Tally,
    pub image_bytes: Tally,
    pub tracks: Tally,
    pub track_bytes: Tally,
    pub version_bytes: Tally,
    capacity: AtomicU64,
    /// Whether the node is short of memory.
    is_pressed: AtomicBool,
}

/// The shelf of a file's block, and the place of that there.
fn place(ix: FileIx) -> (usize, usize) {
    let block = ix as usize / SLOTS_PER_BLOCK + 1;
    (block.ilog2() as usize, block - (1 << block.ilog2()))
}

impl Memory {
    pub fn new(bytes: u64) -> Self {
        let memory = Self::default();
        memory.set_capacity(bytes, false);
        memory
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

    /// A node is short of memory when it is behind, and then needs its tracks most. At other times an image gains more for
    /// its bytes.
    fn note_use(&self, slot: &mut Slot, part: Part) {
        let worth = if matches!(part, Part::Track) && self.is_pressed.load(Relaxed) { 2 } else { 1 };
        let stay = &mut slot.stays[part as usize];
        stay.uses = (worth * MOST_USES).min(stay.uses + worth);
    }

    fn line_up(&self, ix: FileIx, slot: &mut Slot, part: Part) {
        if !std::mem::replace(&mut slot.stays[part as usize].is_in_line, true) {
            self.line.lock().push_back((ix, part));
        }
    }

    /// If the file is in memory. This does not count as a use.
    pub fn peek(&self, ix: FileIx) -> Option<Cached<'_>> {
        let (slot, mut locked) = self.slot(ix).map(|slot| (slot, slot.lock()))?;
        locked.loaded.is_some().then(|| Cached::of(slot, &mut locked))
    }

    /// Nor does this, and a file that was not in memory leaves again afterwards.
    pub fn visit(&self, ix: FileIx) -> Cached<'_> {
        let slot = self.make_slot(ix);
        Cached::of(slot, &mut slot.lock())
    }

    pub fn is_loaded(&self, ix: FileIx) -> bool {
        self.slot(ix).is_some_and(|slot| slot.lock().weight > 0)
    }

    pub fn get_or_add(&self, ix: FileIx) -> Cached<'_> {
        let slot = self.make_slot(ix);
        let mut locked = slot.lock();
        let cached = Cached::of(slot, &mut locked);
        if std::mem::replace(&mut locked.is_kept, true) {
            self.note_use(&mut locked, Part::Image);
            return cached;
        }
        self.images.replace(0, 1);
        self.image_bytes.replace(0, OVERHEAD as u64);
        self.line_up(ix, &mut locked, Part::Image);
        drop(locked);
        self.make_room();
        cached
    }

    /// Does nothing if the file is not to stay. One that has grown too heavy leaves.
    pub fn reweigh(&self, cached: &Cached, weight: u64) {
        let mut slot = cached.slot.lock();
        match u32::try_from(weight).ok().filter(|_| weight <= self.most_for_image()) {
            _ if !slot.is_kept => return,
            Some(new) => self.image_bytes.replace(std::mem::replace(&mut slot.weight, new).into(), weight),
            None => _ = self.release_image(&mut slot),
        }
        drop(slot);
        self.make_room();
    }

    /// Gives what is to be freed, once no lock is held.
    fn release_image(&self, slot: &mut Slot) -> Option<Arc<Mutex<Option<Loaded>>>> {
        std::mem::take(&mut slot.is_kept).then_some(())?;
        self.images.replace(1, 0);
        self.image_bytes.replace(u64::from(std::mem::take(&mut slot.weight)) + OVERHEAD as u64, 0);
        slot.stays[Part::Image as usize].uses = 0;
        slot.loaded.take_if(|_| slot.holders == 0)
    }

    /// Puts another in place of a file's track, and gives the old one.
    fn swap_track(&self, ix: FileIx, slot: &mut Slot, new: Option<Kept>) -> Option<Kept> {
        let sizes = |it: Option<&Kept>| it.map_or([0; 4], |it| [1, it.weight, it.versions, it.turn]);
        let (before, after) = (sizes(slot.track.as_deref()), sizes(new.as_ref()));
        for (at, tally) in [&self.tracks, &self.track_bytes, &self.version_bytes].into_iter().enumerate() {
            tally.replace(before[at], after[at]);
        }
        let [old_turn, new_turn] = [before, after].map(|[.., versions, turn]| (versions > 0).then_some(turn));
        if old_turn != new_turn {
            let mut versioned = self.versioned.lock();
            old_turn.inspect(|turn| _ = versioned.remove(turn));
            versioned.extend(new_turn.map(|turn| (turn, ix)));
        }
        match (slot.track.as_deref_mut(), new) {
            (Some(old), Some(new)) => Some(std::mem::replace(old, new)),
            (_, new) => std::mem::replace(&mut slot.track, new.map(Box::new)).map(|old| *old),
        }
    }

    pub fn has_track(&self, ix: FileIx) -> bool {
        self.slot(ix).is_some_and(|slot| slot.lock().track.is_some())
    }

    /// This does not count as a use.
    pub fn peek_track(&self, ix: FileIx) -> Option<Tracked> {
        self.slot(ix)?.lock().track.as_ref()?.tracked.clone()
    }

    pub fn use_track(&self, ix: FileIx) -> Option<Tracked> {
        let mut slot = self.slot(ix)?.lock();
        let tracked = slot.track.as_ref()?.tracked.clone();
        self.note_use(&mut slot, Part::Track);
        tracked
    }

    /// It keeps its place, to be put back.
    pub fn take_track(&self, ix: FileIx) -> Option<Tracked> {
        self.slot(ix)?.lock().track.as_mut()?.tracked.take()
    }

    /// One that is too heavy leaves, unless it is crowded: each edit would only build that again. For the same reason its
    /// conflicts push out few others, while the node has the memory.
    pub fn keep_track(&self, ix: FileIx, tracked: Tracked) {
        let (mut weight, versions, most) =
            (tracked.weight(), tracked.earlier.weight() as u64, self.most_for_track());
        if tracked.is_crowded && !self.is_pressed.load(Relaxed) {
            weight = weight.min(tracked.weight_if_decided().max(self.capacity() / CROWDED_SHARE));
        }
        let (fits, turn) = (tracked.is_crowded || weight <= most, self.turns.fetch_add(1, Relaxed));
        let kept = fits.then(|| Kept { tracked: Some(tracked), weight: weight.min(most), versions, turn });
        let mut slot = self.make_slot(ix).lock();
        let old = self.swap_track(ix, &mut slot, kept);
        self.note_use(&mut slot, Part::Track);
        self.line_up(ix, &mut slot, Part::Track);
        drop((slot, old));
        self.shed_versions();
        self.make_room();
    }

    pub fn remove_track(&self, ix: FileIx) {
        self.slot(ix).and_then(|slot| self.swap_track(ix, &mut slot.lock(), None));
    }

    /// Leaves nothing of a file. It waits for whoever has that locked.
    pub fn remove(&self, ix: FileIx) {
        let cached = self.peek(ix);
        let mut loaded = cached.as_ref().map(Cached::lock);
        loaded.iter_mut().for_each(|it| **it = None);
        self.slot(ix).and_then(|slot| self.release_image(&mut slot.lock()));
        self.remove_track(ix);
    }

    /// Tracks lose their versions, the longest idle first.
    fn shed_versions(&self) {
        loop {
            let is_over = self.version_bytes.get() > self.capacity() / VERSIONS_SHARE;
            let may_go = |turn: u64| is_over || self.turns.load(Relaxed) - turn > IDLE_AFTER;
            let first = || self.versioned.lock().first_key_value().map(|(&turn, &ix)| (turn, ix));
            let Some((turn, ix)) = self.is_tight().then(first).flatten().filter(|it| may_go(it.0)) else {
                return;
            };
            let mut slot = self.make_slot(ix).lock();
            if let Some(Kept { tracked, weight, .. }) = slot.track.as_deref().filter(|it| it.turn == turn) {
                let tracked = tracked.clone().map(Tracked::without_versions);
                let kept = Kept { tracked, weight: *weight, versions: 0, turn };
                let old = self.swap_track(ix, &mut slot, Some(kept));
                drop((slot, old));
            }
        }
    }

    fn make_room(&self) {
        while self.weight() > self.capacity() {
            let Some((ix, part)) = self.line.lock().pop_front() else { return };
            let mut slot = self.make_slot(ix).lock();
            let stay = &mut slot.stays[part as usize];
            if let Some(fewer) = stay.uses.checked_sub(1) {
                stay.uses = fewer;
                self.line.lock().push_back((ix, part));
                continue;
            }
            stay.is_in_line = false;
            let old = match part {
                Part::Image => (self.release_image(&mut slot), None),
                Part::Track => (None, self.swap_track(ix, &mut slot, None)),
            };
            drop((slot, old));
        }
    }

    pub fn set_capacity(&self, bytes: u64, is_pressed: bool) {
        self.capacity.store(bytes, Relaxed);
        self.is_pressed.store(is_pressed, Relaxed);
        self.texts.set_capacity(MOST_TEXTS.min(bytes / TEXTS_SHARE));
        self.shed_versions();
        self.make_room();
    }

    pub fn weight(&self) -> u64 {
        self.image_bytes.get() + self.track_bytes.get() + self.version_bytes.get() + self.texts.weight()
    }

    fn capacity(&self) -> u64 {
        self.capacity.load(Relaxed)
    }

    /// Whether what is in memory may well have to leave.
    pub fn is_nearly_full(&self) -> bool {
        self.weight() > self.capacity() / 4 * 3
    }

    /// Whether tracks should keep few versions.
    pub fn is_tight(&self) -> bool {
        self.is_nearly_full() || self.version_bytes.get() > self.capacity() / VERSIONS_SHARE / 2
    }

    pub fn most_for_image(&self) -> u64 {
        let [most, least] = IMAGE_SHARES.map(|share| self.capacity() / share);
        IMAGE_BYTES.clamp(least, most)
    }

    /// With its versions, so those of one track alone are not shed.
    pub fn most_for_track(&self) -> u64 {
        self.capacity() / VERSIONS_SHARE / 8 * 7
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const FILE: u64 = 1000;

    /// Says whether it was in memory.
    fn read(memory: &Memory, ix: FileIx) -> bool {
        let cached = memory.get_or_add(ix);
        memory.reweigh(&cached, FILE - OVERHEAD as u64);
        cached.weight > 0
    }

    #[test]
    fn busy_files_stay_while_many_others_are_read_once() {
        let memory = Memory::new(100 * FILE);
        (0..20).chain(0..20).for_each(|busy| _ = read(&memory, busy));
        for other in 100..5000 {
            assert!(!read(&memory, other));
            assert!(read(&memory, other % 20));
        }
        assert_eq!(memory.images.get(), 100);
    }

    #[test]
    fn the_weight_is_that_of_the_files_in_memory_and_within_the_capacity() {
        let (memory, mut random) = (Memory::new(20 * FILE), StdRng::seed_from_u64(1));
        let (files, mut held) = (Vec::from_iter((0..60).map(|it| it * it * it * 97)), Vec::new());
        for _ in 0..5000 {
            let ix = *files.choose(&mut random).unwrap();
            match random.gen_range(0..20) {
                0 => memory.set_capacity(random.gen_range(0..30 * FILE), false),
                1 | 2 => memory.remove(ix),
                3..10 => held.push((ix, memory.get_or_add(ix))),
                10 => held.push((ix, memory.visit(ix))),
                _ => {
                    if let Some((_, cached)) = held.choose(&mut random) {
                        memory.reweigh(cached, random.gen_range(1..4 * FILE));
                    }
                }
            }
            held.drain(..held.len().saturating_sub(9));
            let has_one_lock = |(ix, it): &(_, Cached)| Arc::ptr_eq(&it.loaded, &memory.visit(*ix).loaded);
            assert!(held.iter().all(has_one_lock));
            let slots = files.iter().filter_map(|&ix| Some(memory.slot(ix)?.lock()));
            let slots = slots.inspect(|it| assert_eq!(it.loaded.is_some(), it.is_kept || it.holders > 0));
            let weights = Vec::from_iter(slots.filter(|it| it.is_kept).map(|it| u64::from(it.weight)));
            assert_eq!(memory.images.get(), weights.len() as u64);
            assert_eq!(memory.weight(), weights.iter().map(|it| it + OVERHEAD as u64).sum::<u64>());
            assert!(memory.weight() <= memory.capacity() && memory.line.lock().len() <= files.len());
        }
        assert_eq!(place(FileIx::MAX), (SHELVES - 1, 0));
    }
}
