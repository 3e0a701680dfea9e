//! An operation's way in: `admit` checks it, and `packer` seals it for the store.

pub mod admit;
pub mod packer;
mod throttle;
