//! Where a piece of work runs.

use std::pin::Pin;

use ogv_view::Heavy;

/// Work on more bytes than this leaves the threads that answer requests.
pub const INLINE_BYTES: usize = 128 << 10;
/// Work on more than this may take a hundred times as much for a while.
const HEAVY_BYTES: usize = 2 << 20;

/// Runs `work` in place if it is about few `bytes`, which spares two hand-overs between threads.
pub async fn sized<T: Send + 'static>(bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes <= INLINE_BYTES {
        return work();
    }
    ogv_disk::blocking(move || {
        let _heavy = (bytes > HEAVY_BYTES).then(Heavy::begin);
        work()
    })
    .await
}

/// Keeps a large or rare future out of its caller's, which is copied whole, and makes it where it is to stay.
#[inline(never)]
pub fn boxed<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    Box::into_pin(Box::write(Box::new_uninit(), make()))
}
