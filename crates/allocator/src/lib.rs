//! The allocator of every binary that uses this crate, and its settings.
//! `journal/serving-a-request.md` has what each gains.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};

use rustix::thread::{disable_transparent_huge_pages, transparent_huge_pages_are_disabled};
use tikv_jemallocator::Jemalloc;

/// Giving memory back breaks up its huge page, so that is done slowly. Threads share few arenas, so that one reuses what
/// another has freed meanwhile. The variable `_RJEM_MALLOC_CONF` overrides these.
// SAFETY: jemalloc reads this symbol as a pointer to a C string, which it is.
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &[u8; 99] =
    b"thp:always,metadata_thp:auto,dirty_decay_ms:30000,narenas:4,tcache_max:65536,cache_oblivious:false\0";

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

pub fn lab() {
    unsafe extern "C" {
        fn mmap(a: usize, l: usize, p: i32, f: i32, fd: i32, o: i64) -> usize;
        fn madvise(a: usize, l: usize, v: i32) -> i32;
        fn mprotect(a: usize, l: usize, v: i32) -> i32;
        fn mremap(a: usize, l: usize, n: usize, f: i32, ...) -> usize;
        fn sched_setscheduler(pid: i32, policy: i32, p: *const i32) -> i32;
    }
    if std::env::var_os("LAB_BATCH").is_some() {
        assert_eq!(unsafe { sched_setscheduler(0, 3, &0) }, 0);
    }
    if std::env::var_os("LAB_TEXT").is_some() {
        const H: usize = 2 << 20;
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        let line = maps.lines().find(|l| l.contains("r-xp")).unwrap();
        let (a, b) = line.split(' ').next().unwrap().split_once('-').unwrap();
        let [a, b] = [a, b].map(|it| usize::from_str_radix(it, 16).unwrap());
        unsafe {
            let (len, new) = (b - a, mmap(0, b - a + 3 * H, 3, 0x22, -1, 0).next_multiple_of(H));
            madvise(new, len + 2 * H, 14);
            let new = new + a % H;
            std::ptr::copy(a as *const u8, new as *mut u8, len);
            mprotect(new, len, 5);
            assert_eq!(mremap(new, len, len, 3, a), a);
        }
    }
}
