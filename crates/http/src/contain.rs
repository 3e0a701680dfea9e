//! A request runs the client's code inside the node. That code holds none of the node's state, so a panic in it fails
//! only its request. A panic in the node's own code must still end the process.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use ogv_core::{Result, error};

tokio::task_local! {
    static IS_CONTAINED: bool;
}

/// For a panic hook: whether a panic at this point will fail one HTTP request, and harm nothing else.
pub fn is_contained() -> bool {
    IS_CONTAINED.try_with(|is| *is).unwrap_or(false)
}

pub async fn contained<T>(work: impl Future<Output = T>) -> Result<T> {
    let outcome = IS_CONTAINED.scope(true, AssertUnwindSafe(work).catch_unwind()).await;
    outcome.map_err(|_| error!(Io, "this request met a bug in ogv"; "report it, with the node's log"))
}

/// For a call from contained work into the node.
pub fn vital<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    IS_CONTAINED.scope(false, work)
}

#[tokio::test]
async fn a_panic_is_contained_except_within_the_node() {
    let inside = contained(async { (is_contained(), vital(async { is_contained() }).await) }).await;
    assert_eq!((inside.unwrap(), is_contained()), ((true, false), false));
    assert!(contained(async { panic!("a bug") }).await.is_err());
}
