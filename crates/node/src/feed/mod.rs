//! Saved packs on their way to a view: cut in `source`, asked for in `pull`, and held in `inbox` until their turn.
//!
//! A follower takes them from its leader's `relay` instead, in `trail`.

pub mod inbox;
mod pull;
pub mod relay;
pub mod source;
pub mod standin;
pub mod trail;
