//! Room on disk that is used again, for checkpoints that a later one will replace. So those do not grow with history.
//!
//! A value is durable from the next commit on. Once it is *retired*, it stays for as long as there is room for it, and at
//! least until that is committed. After that a reader may find it gone.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;
use ogv_core::{Result, codec};
use ogv_disk::File;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{FileIx, Key, Rows};

/// A loss of power tears no smaller part of the disk, so a write cannot harm the slot beside its own.
const SECTOR: u32 = 512;
/// Slots have so many sizes between one and its double, so that a free one is soon used again.
const SIZES_PER_DOUBLING: u32 = 4;

/// What tells a value from all others that its slot may hold: a file, one of its links, and a kind.
pub type Owner = (FileIx, u64, u8);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Slot {
    sector: u64,
    length: u32,
}

pub struct Stash {
    file: Arc<dyn File>,
    /// Each slot that is retired or free has a row.
    rows: Rows,
    slots: Mutex<Slots>,
    most_retired_bytes: u64,
    is_unsynced: AtomicBool,
}

#[derive(Default)]
struct Slots {
    /// Oldest first, and their bytes.
    retired: VecDeque<Slot>,
    retired_bytes: u64,
    /// How many of those the commit that is under way has.
    reported: usize,
    /// The first sectors of the free ones, by their size.
    free: FxHashMap<u32, Vec<u64>>,
    sectors: u64,
}

impl Slot {
    fn room(self) -> u32 {
        self.length.next_multiple_of(SECTOR.max(self.length.next_power_of_two() / 2 / SIZES_PER_DOUBLING))
    }

    fn offset(self) -> u64 {
        self.sector * u64::from(SECTOR)
    }
}

impl Stash {
    /// Drops whatever lies past `sectors`, which was never committed.
    pub fn open(file: Arc<dyn File>, rows: &Rows, sectors: u64, most_retired_bytes: u64) -> Result<Stash> {
        file.truncate(file.size()?.min(sectors * u64::from(SECTOR)))?;
        file.expect_random_reads();
        let retired = VecDeque::from(rows.all::<Slot>(Key::Retired(0))?);
        // One may have been taken and given back while the commit was set aside.
        let sectors =
            retired.iter().map(|it| it.sector + u64::from(it.room() / SECTOR)).fold(sectors, u64::max);
        let retired_bytes = retired.iter().map(|slot| u64::from(slot.room())).sum();
        let slots = Slots { reported: retired.len(), retired, retired_bytes, sectors, ..Slots::default() };
        let stash = Stash {
            file,
            rows: rows.clone(),
            slots: slots.into(),
            most_retired_bytes,
            is_unsynced: false.into(),
        };
        stash.free();
        Ok(stash)
    }

    /// `None` if it is gone or damaged.
    pub fn get(&self, slot: Slot, owner: Owner) -> Option<Bytes> {
        let mut bytes = vec![0; slot.length as usize];
        self.file.read_at(slot.offset(), &mut bytes).ok()?;
        let bytes = Bytes::from(bytes);
        let (checked, _) =
            bytes.split_last_chunk().filter(|(it, sum)| crc32fast::hash(it).to_le_bytes() == **sum)?;
        let (_, value) = codec::take::<Owner>(checked).ok().filter(|(found, _)| *found == owner)?;
        Some(bytes.slice_ref(value))
    }

    /// `None` if the disk does not take it.
    pub fn put(&self, owner: Owner, value: &[u8]) -> Option<Slot> {
        let mut bytes = codec::append(&owner, Vec::with_capacity(value.len() + 32));
        bytes.extend_from_slice(value);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let slot = self.take(u32::try_from(bytes.len()).ok().filter(|&length| length <= 1 << 30)?);
        let written = self.file.write_at(slot.offset(), &bytes);
        self.is_unsynced.store(true, SeqCst);
        written.inspect_err(|_| self.give_back(slot)).ok().map(|()| slot)
    }

    fn take(&self, length: u32) -> Slot {
        let slots = &mut *self.slots.lock();
        let new = Slot { sector: slots.sectors, length };
        let Some(sector) = slots.free.get_mut(&new.room()).and_then(Vec::pop) else {
            slots.sectors += u64::from(new.room() / SECTOR);
            return new;
        };
        self.rows.remove(Key::Retired(sector));
        Slot { sector, length }
    }

    /// For a slot that nothing has ever led to.
    pub fn give_back(&self, slot: Slot) {
        self.rows.put(Key::Retired(slot.sector), &slot);
        self.slots.lock().free.entry(slot.room()).or_default().push(slot.sector);
    }

    /// Call it once for a slot. A commit that has this must also have what replaces its value.
    pub fn retire(&self, slot: Slot) {
        self.rows.put(Key::Retired(slot.sector), &slot);
        let slots = &mut *self.slots.lock();
        slots.retired.push_back(slot);
        slots.retired_bytes += u64::from(slot.room());
    }

    /// What a commit must save: how many sectors it has.
    pub fn report(&self) -> u64 {
        let slots = &mut *self.slots.lock();
        slots.reported = slots.retired.len();
        slots.sectors
    }

    pub async fn sync(&self) -> Result<()> {
        if self.is_unsynced.swap(false, SeqCst) {
            self.file.sync().await?;
        }
        Ok(())
    }

    /// Gives up the retired values that it has no room for. Call it once what was last reported is committed.
    pub fn free(&self) {
        let slots = &mut *self.slots.lock();
        while slots.reported > 0 && slots.retired_bytes > self.most_retired_bytes {
            let slot = slots.retired.pop_front().expect("it has those that were reported");
            (slots.reported, slots.retired_bytes) =
                (slots.reported - 1, slots.retired_bytes - u64::from(slot.room()));
            slots.free.entry(slot.room()).or_default().push(slot.sector);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.slots.lock().sectors * u64::from(SECTOR)
    }
}

#[cfg(test)]
mod tests {
    use ogv_disk::MemoryDisk;

    use crate::storage::Storage;

    use super::*;

    fn open(disk: &MemoryDisk) -> Arc<Storage> {
        Arc::new(Storage::open::<()>(Arc::new(disk.clone()), "view", 0).unwrap().0)
    }

    async fn commit(storage: &Arc<Storage>) {
        storage.freeze(&());
        storage.commit().await.unwrap();
    }

    #[tokio::test]
    async fn a_value_outlasts_a_loss_of_power_until_its_retirement_is_committed() {
        let (disk, value) = (MemoryDisk::new(1), |number: u8| vec![number; 5000]);
        let storage = open(&disk);
        let first = storage.stash.put((1, 1, 0), &value(1)).unwrap();
        commit(&storage).await;
        storage.freeze(&());
        storage.stash.retire(first);
        storage.commit().await.unwrap();
        storage.stash.put((1, 2, 0), &value(2)).unwrap();

        let disk = disk.after_power_loss();
        let storage = open(&disk);
        storage.stash.put((1, 2, 0), &value(2)).unwrap();
        assert_eq!(storage.stash.get(first, (1, 1, 0)).unwrap(), value(1));
        storage.stash.retire(first);
        commit(&storage).await;

        let storage = open(&disk.after_power_loss());
        let (size, third) = (storage.stash.bytes(), storage.stash.put((1, 3, 0), &value(3)).unwrap());
        assert_eq!((third.sector, storage.stash.bytes()), (first.sector, size));
        assert_eq!(storage.stash.get(first, (1, 1, 0)), None);
        assert_eq!(storage.stash.get(third, (1, 3, 0)).unwrap(), value(3));
    }
}
