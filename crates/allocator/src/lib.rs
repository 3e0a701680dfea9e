//! The allocator of every binary that uses this crate, and its settings.
//! `journal/serving-a-request.md` and `journal/a-ledger-of-the-nodes.md` have what each gains.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
use tikv_jemallocator::Jemalloc;

/// Giving memory back breaks up its huge page, so that is done slowly. Threads share few arenas, so that one reuses what
/// another has freed meanwhile. Large slabs, and threads that keep their blocks for longer, save 1% of the time for 25 MiB.
/// The variable `_RJEM_MALLOC_CONF` overrides these.
// SAFETY: jemalloc reads this symbol as a pointer to a C string, which it is.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 150] =
    b"thp:always,metadata_thp:auto,dirty_decay_ms:30000,narenas:4,tcache_max:65536,\
    cache_oblivious:false,slab_sizes:1-14336:16,tcache_gc_incr_bytes:1048576\0";

/// jemalloc's own way to resize a block costs more than copying so many bytes.
const COPIED_BYTES: usize = 16 << 10;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

struct Allocator;

// SAFETY: every block is jemalloc's, and goes back to it with the layout that it was given for.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if size > COPIED_BYTES {
                return Jemalloc.realloc(old, layout, size);
            }
            let new = Jemalloc.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(old, size.min(layout.size()));
                Jemalloc.dealloc(old, layout);
            }
            new
        }
    }
}

/// Has this thread allocate from another arena, and gives the one that it had.
pub fn switch_arena(mut arena: u32) -> u32 {
    let (mut old, mut size) = (arena, size_of::<u32>());
    // SAFETY: `thread.arena` reads and writes an `unsigned`, and both pointers are to one. A refusal changes nothing.
    unsafe {
        let name = c"thread.arena".as_ptr();
        tikv_jemalloc_sys::mallctl(name, (&raw mut old).cast(), &mut size, (&raw mut arena).cast(), size);
    }
    old
}

/// Whether huge pages were refused when the process began.
pub struct HugePages(bool);

/// The kernel clears 2 MiB for each that is touched, which would be most of a short command's time.
pub fn refuse_huge_pages() -> HugePages {
    let before = HugePages(transparent_huge_pages_are_disabled().unwrap_or(true));
    disable_transparent_huge_pages(true).ok();
    before
}

impl HugePages {
    pub fn restore(self) {
        disable_transparent_huge_pages(self.0).ok();
    }
}
