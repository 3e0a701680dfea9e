//! The Rust client: it signs locally, retries, fails over and carries its token.
//!
//! A [`Cluster`] holds the connections and the layout. A [`Client`] is one key's use of it, and is cheap.

#[doc(inline)]
pub use ogv_repo::*;
