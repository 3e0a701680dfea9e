//! Bounds the memory that looks at large files take together, as such a file may not stay in the cache.

use std::cell::Cell;

use parking_lot::{Condvar, Mutex};

use crate::Heavy;
use crate::files::File;

/// A smaller file is bounded well enough by the number of threads.
const LARGE_BYTES: u64 = 4 << 20;
/// Reducing a file takes about so many times its bytes.
const OVERHEAD: u64 = 4;

pub fn is_large(file: &File) -> bool {
    is_much(file.logged_bytes)
}

pub fn is_much(bytes: u64) -> bool {
    bytes > LARGE_BYTES
}

pub struct Loads {
    room: u64,
    /// Whoever holds it is the next to begin.
    queue: Mutex<()>,
    used: Mutex<u64>,
    freed: Condvar,
}

/// It stays on its thread.
pub struct Load<'a>(&'a Loads, u64, #[expect(dead_code)] Heavy);

thread_local!(static HAS_LOAD: Cell<bool> = const { Cell::new(false) });

impl Loads {
    pub fn new(room: u64) -> Self {
        let (queue, used, freed) = Default::default();
        Self { room, queue, used, freed }
    }

    /// Waits for room, if so many `bytes` of a file need any. One that needs more than all of it goes alone. A thread
    /// that has room already gets no more, as it would wait for itself.
    pub fn begin(&self, bytes: u64) -> Option<Load<'_>> {
        let bytes = (is_much(bytes) && !HAS_LOAD.replace(true)).then(|| self.room.min(OVERHEAD * bytes))?;
        let (_next, mut used) = (self.queue.lock(), self.used.lock());
        self.freed.wait_while(&mut used, |used| *used + bytes > self.room);
        *used += bytes;
        Some(Load(self, bytes, Heavy::begin()))
    }
}

impl Drop for Load<'_> {
    fn drop(&mut self) {
        HAS_LOAD.set(false);
        *self.0.used.lock() -= self.1;
        self.0.freed.notify_one();
    }
}
