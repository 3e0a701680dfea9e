//! The allocator of every binary that uses this crate, and its settings.
//! `journal/serving-a-request.md` and `journal/a-ledger-of-the-nodes.md` have what each gains.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_int;
use std::ptr::null_mut;

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
use tikv_jemalloc_sys::{MALLOCX_ALIGN, MALLOCX_ARENA, MALLOCX_TCACHE_NONE, MALLOCX_ZERO, mallctl, mallocx};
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
        unsafe { or_from_any_arena(Jemalloc.alloc(layout), layout, 0) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { or_from_any_arena(Jemalloc.alloc_zeroed(layout), layout, MALLOCX_ZERO) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if size > COPIED_BYTES
                && let resized = Jemalloc.realloc(old, layout, size)
                && !resized.is_null()
            {
                return resized;
            }
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(old, size.min(layout.size()));
                Jemalloc.dealloc(old, layout);
            }
            new
        }
    }
}

/// Under a `ulimit`, one arena can be refused more while the others have much that is free, since none gives addresses back.
#[inline]
unsafe fn or_from_any_arena(block: *mut u8, layout: Layout, flags: c_int) -> *mut u8 {
    #[cold]
    unsafe fn from_any_arena(layout: Layout, flags: c_int) -> *mut u8 {
        let (mut arenas, mut size) = (0u32, size_of::<u32>());
        // SAFETY: the purge takes and gives nothing, and `arenas.narenas` is an `unsigned`. The layout is a caller's of `alloc`.
        unsafe {
            // 4096 stands for all arenas. Only free blocks that are purged can join their neighbours.
            mallctl(c"arena.4096.purge".as_ptr(), null_mut(), null_mut(), null_mut(), 0);
            mallctl(c"arenas.narenas".as_ptr(), (&raw mut arenas).cast(), &mut size, null_mut(), 0);
            let flags = flags | MALLOCX_ALIGN(layout.align()) | MALLOCX_TCACHE_NONE;
            let mut blocks = (0..arenas as usize).map(|it| mallocx(layout.size(), flags | MALLOCX_ARENA(it)));
            blocks.find(|it| !it.is_null()).unwrap_or_default().cast()
        }
    }
    if block.is_null() { unsafe { from_any_arena(layout, flags) } } else { block }
}

/// Has this thread allocate from another arena, and gives the one that it had.
pub fn switch_arena(mut arena: u32) -> u32 {
    let (mut old, mut size) = (arena, size_of::<u32>());
    // SAFETY: `thread.arena` reads and writes an `unsigned`, and both pointers are to one. A refusal changes nothing.
    unsafe {
        let name = c"thread.arena".as_ptr();
        mallctl(name, (&raw mut old).cast(), &mut size, (&raw mut arena).cast(), size);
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
