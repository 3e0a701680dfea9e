//! An operation's way in. `admit` takes it through `parents`, `rights` and `staleness`, and `packer` seals it.

mod admit;
mod keys;
mod packer;
mod parents;
mod rights;
mod signer;
mod staleness;
mod throttle;
mod tuning;

pub use admit::{Admission, Posted};
pub use keys::Keys;
pub use packer::Packer;
pub use signer::{Signer, node_grant, node_key};
