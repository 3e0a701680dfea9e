//! Where a piece of work runs.

use std::pin::Pin;

/// Work on more bytes than this leaves the threads that answer requests.
pub const INLINE_BYTES: usize = 128 << 10;

/// Runs `work` in place if it is about few `bytes`, which spares two hand-overs between threads.
pub async fn sized<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes <= INLINE_BYTES { work() } else { ogv_disk::blocking(work).await }
}

/// Keeps a large or rare future out of its caller's, which is copied whole, and makes it where it is to stay.
#[inline(never)]
pub fn boxed<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    Box::into_pin(Box::write(Box::new_uninit(), make()))
}
