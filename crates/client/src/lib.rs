//! The Rust client: it signs locally, retries, fails over and carries its token.
//!
//! A [`Cluster`] holds the connections and the layout. A [`Client`] is one key's use of it, and is cheap.
//! The jobs that take several calls live here once, for every interface.

mod blame;
mod calls;
mod change;
mod client;
mod cluster;
mod conflicts;
mod crowd;
mod embedded;
mod files;
mod home;
mod land;
mod liveness;
mod log;
mod packs;
mod peer;
mod request;
mod resolve;
mod retry;
mod routes;
mod submit;
mod tags;
mod trace;
mod undo;
mod watch;

pub use crate::calls::INCOMPLETE;
pub use blame::{Authors, Blame, BlameLine};
pub use change::{Change, Wish, rewritten};
pub use client::Client;
pub use cluster::{Cluster, Options};
pub use conflicts::Conflicts;
pub use embedded::Embedded;
pub use files::CheckedOut;
pub use home::{Home, create_key, is_key_file, read_key, write_private};
pub use land::{Landed, Outcome};
pub use log::Shown;
pub use resolve::{Remedy, Resolver, Round, Rule, Tool};
pub use trace::{TracedHunk, Tracer};
pub use undo::Undone;
pub use watch::Update;

use futures::FutureExt;

/// Items that are fetched as they are asked for, all exactly at one cut.
pub type Stream<T> = futures::stream::BoxStream<'static, ogv_core::Result<T>>;

/// Starts `work` in a task of its own, which stops if the handle is dropped. So it goes on, and meets its
/// deadline, while a stream's reader is busy.
fn start<T: Send + 'static>(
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
