//! Bringing a resting track into the processor's caches. Adding a patch would wait for a dozen places in memory one
//! after another; asked for together, they take little longer than one.

use core::hint::black_box;

const LINE_BYTES: usize = 64;

/// Reads a `field` in each cache line of the last `bytes` of `list`.
pub fn warm_end<T, F>(list: &[T], bytes: usize, field: impl Fn(&T) -> F) {
    let items = list.iter().rev().take(bytes.div_ceil(size_of::<T>()));
    items.step_by((LINE_BYTES / size_of::<T>()).max(1)).for_each(|item| _ = black_box(field(item)));
}
