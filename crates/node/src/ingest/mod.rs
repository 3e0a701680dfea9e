//! An operation's way in: `admit` checks it, and `packer` seals it for the store.

mod admit;
mod keys;
mod packer;
mod throttle;

pub use admit::{Admission, STAGING_BYTES};
pub use keys::Keys;
pub use packer::Packer;
