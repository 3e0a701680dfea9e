//! Calls to a cluster: routing, retries, failover and tokens. It knows nothing of changes or conflicts.
//!
//! A [`Cluster`] holds the connections and the layout. A [`Client`] is one key's use of it, and is cheap.

mod alarm;
mod allowance;
mod attempt;
mod authors;
mod branches;
mod calls;
mod client;
mod cluster;
mod crowd;
mod dossier;
mod embedded;
mod fetched;
mod files;
mod health;
mod large;
mod lens;
mod load;
mod locate;
mod news;
mod overdue;
mod packs;
mod peer;
mod pictures;
mod queries;
mod request;
mod retry;
mod round;
mod routes;
mod spread;
mod submit;
mod tags;
mod tuning;
mod turnstile;
mod visit;
mod whereabouts;

pub use authors::Authors;
pub use calls::{INCOMPLETE, PARALLEL, in_order};
pub use client::Client;
pub use cluster::{Cluster, Options};
pub use dossier::Enclosures;
pub use embedded::{Embedded, caller_has_begun};
pub use fetched::Fetched;
pub use files::CheckedOut;
pub use lens::Lens;
pub use queries::FileReads;

use futures::FutureExt;

/// Items that are fetched as they are asked for, all exactly at one cut.
pub type Stream<T> = futures::stream::BoxStream<'static, ogv_core::Result<T>>;

/// Starts `work` in a task of its own, which stops if the handle is dropped. So it goes on, and meets its
/// deadline, while a stream's reader is busy.
pub fn start<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> futures::future::RemoteHandle<T> {
    let (task, handle) = work.remote_handle();
    tokio::spawn(task);
    handle
}

/// Takes a reply apart, or returns the error for one of the wrong kind.
#[macro_export]
macro_rules! reply {
    ($reply:expr, $kind:ident) => {
        match $reply {
            ogv_core::api::Reply::$kind(inner) => inner,
            _ => Err($crate::wrong_reply())?,
        }
    };
}

#[doc(hidden)]
pub fn wrong_reply() -> ogv_core::Error {
    let message = "a node's answer does not fit the call; use the same release of ogv as the cluster";
    ogv_core::Error::new(ogv_core::Code::UnsupportedVersion, message)
}
