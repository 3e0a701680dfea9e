//! An operation's way in. `admit` takes it through `parents`, `rights` and `staleness`, and `packer` seals it.
//! `claims` then drives a change to its end, and a merge through the `gate`.

mod abroad;
mod admit;
mod adoption;
mod binding;
mod claims;
mod copies;
mod earlier;
mod gate;
mod holding;
mod keys;
mod late_work;
mod node_keys;
mod own_client;
mod packer;
mod parents;
mod paths;
mod rights;
mod room;
mod signatures;
mod signer;
mod staleness;
mod throttle;
mod tuning;
mod work_paths;

pub use abroad::Abroad;
pub use admit::Admission;
pub use claims::{Claims, Plea, Stage, Testimony, Word};
pub use gate::Gate;
pub use keys::Keys;
pub use node_keys::{NodeKeys, node_grant, node_grants, node_key};
pub use own_client::OwnClients;
pub use packer::Packer;
pub use signer::Signer;
