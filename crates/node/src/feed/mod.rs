//! Saved packs on their way to a view: cut in `source`, asked for in `pull`, and held in `inbox` until their turn.
//!
//! A follower takes them from its leader's `relay` instead, in `trail`.

mod decoded;
mod follow;
mod inbox;
mod intake;
mod latest;
mod pull;
mod relay;
mod source;
mod standin;
mod trail;

pub use decoded::{Decoded, bytes_of};
pub use follow::Feeds;
use follow::ViewFeed;
pub use source::Supply;
