//! A cache on disk, with one value for each file. It is never synced, and starts empty.
//!
//! A new value takes the room of an old one, so the stash does not grow with history as the logs do. Whatever goes
//! wrong with it, a value is only missing.

use std::sync::Arc;

use ogv_core::Result;
use ogv_disk::File;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::FileIx;

/// Whole pages are written, so that the kernel need not read them first.
const PAGE: usize = 4096;

pub struct Stash {
    file: Arc<dyn File>,
    slots: Mutex<Slots>,
}

#[derive(Default)]
struct Slots {
    taken: FxHashMap<FileIx, Slot>,
    /// The offsets of the others, by their size.
    free: FxHashMap<usize, Vec<u64>>,
    end: u64,
}

#[derive(Clone, Copy)]
struct Slot {
    offset: u64,
    length: usize,
    hash: u64,
}

/// Large slots come in few sizes, so that a free one is soon used again.
fn room_for(length: usize) -> usize {
    if length <= 4 * PAGE { length.next_multiple_of(PAGE) } else { length.next_power_of_two() }
}

impl Slots {
    fn take(&mut self, room: usize) -> u64 {
        self.free.get_mut(&room).and_then(Vec::pop).unwrap_or_else(|| {
            self.end += room as u64;
            self.end - room as u64
        })
    }

    fn give_back(&mut self, slot: Option<Slot>) {
        slot.into_iter().for_each(|it| self.free.entry(room_for(it.length)).or_default().push(it.offset));
    }
}

impl Stash {
    pub fn new(file: Arc<dyn File>) -> Result<Stash> {
        file.truncate(0)?;
        file.expect_random_reads();
        Ok(Stash { file, slots: Mutex::default() })
    }

    pub fn get(&self, ix: FileIx) -> Option<Vec<u8>> {
        let Slot { offset, length, hash } = *self.slots.lock().taken.get(&ix)?;
        let mut value = vec![0; length];
        // By now the slot may be another's.
        (self.file.read_at(offset, &mut value).is_ok() && xxh3_64(&value) == hash).then_some(value)
    }

    pub fn put(&self, ix: FileIx, mut value: Vec<u8>) {
        let (length, hash) = (value.len(), xxh3_64(&value));
        let slot = Slot { offset: self.slots.lock().take(room_for(length)), length, hash };
        value.resize(length.next_multiple_of(PAGE), 0);
        let (written, mut slots) = (self.file.write_at(slot.offset, &value), self.slots.lock());
        let unused = if written.is_ok() { slots.taken.insert(ix, slot) } else { Some(slot) };
        slots.give_back(unused);
    }

    pub fn remove(&self, ix: FileIx) {
        let mut slots = self.slots.lock();
        let unused = slots.taken.remove(&ix);
        slots.give_back(unused);
    }
}

#[cfg(test)]
mod tests {
    use ogv_disk::{Disk, MemoryDisk};

    use super::*;

    #[test]
    fn values_reuse_room_and_a_damaged_one_is_missing() {
        let file = MemoryDisk::new(1).open("stash").unwrap();
        let stash = Stash::new(file.clone()).unwrap();
        for round in 0..100 {
            (0..3).for_each(|ix| stash.put(ix, vec![round + ix as u8; 5000]));
        }
        assert_eq!(stash.get(2), Some(vec![101; 5000]));
        assert_eq!(file.size().unwrap(), 4 * 2 * PAGE as u64);
        stash.remove(2);
        assert_eq!(stash.get(2), None);
        (0..8).for_each(|page| file.write_at(page * PAGE as u64, &[0]).unwrap());
        assert_eq!([0, 1].map(|ix| stash.get(ix)), [None, None]);
    }
}
