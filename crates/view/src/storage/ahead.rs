//! Reading a view's files ahead after a start, so that the kernel has them.
//!
//! Every file is cold then, and loading one takes dozens of small reads from all over the log. After a loss of power a
//! disk would need minutes for those, and it reads the whole log in far less.

use std::ops::Range;
use std::sync::Arc;

use ogv_core::Result;
use ogv_disk::File;
use parking_lot::Mutex;

/// A sync of packs waits behind at most one such read.
const READ_BYTES: u64 = 512 << 10;
const READS_PER_STEP: usize = 16;

/// A file, and what is left of it.
type Unread = (Arc<dyn File>, Range<u64>);

pub struct Ahead(Mutex<Vec<Unread>>);

impl Ahead {
    /// Of these files in turn, from their ends, and at most `room` bytes in all.
    pub fn new(files: [&Arc<dyn File>; 2], mut room: u64) -> Result<Self> {
        let mut left = Vec::new();
        for file in files {
            let size = file.size()?;
            let taken = size.min(room);
            room -= taken;
            left.push((file.clone(), size - taken..size));
        }
        Ok(Self(left.into()))
    }

    /// Says whether there was anything left. What cannot be read is found by whoever needs it.
    pub fn step(&self) -> bool {
        let mut left = self.0.lock();
        let Some((file, range)) = left.iter_mut().find(|(_, range)| !range.is_empty()) else { return false };
        let mut buffer = vec![0; READ_BYTES.min(range.end - range.start) as usize];
        for _ in 0..READS_PER_STEP {
            let length = READ_BYTES.min(range.end - range.start);
            range.end -= length;
            file.read_at(range.end, &mut buffer[..length as usize]).ok();
        }
        true
    }
}

#[test]
fn it_reads_no_more_than_it_has_room_for() {
    use ogv_disk::Disk;

    let (disk, step) = (ogv_disk::MemoryDisk::new(1), READS_PER_STEP as u64 * READ_BYTES);
    let [small, large] = [("small", 100), ("large", 3 * step)].map(|(name, size)| {
        disk.open(name).inspect(|file| file.write_at(0, &vec![1; size as usize]).unwrap()).unwrap()
    });
    for (room, steps) in [(0, 0), (100, 1), (step, 2), (u64::MAX, 4)] {
        let ahead = Ahead::new([&small, &large], room).unwrap();
        assert_eq!(std::iter::from_fn(|| ahead.step().then_some(())).count(), steps);
    }
}
