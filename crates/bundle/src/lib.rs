//! A repository's operations outside any cluster: as a file, and replayed in full.

mod chain;
mod file;
mod order;
mod replay;

pub use chain::Chain;
pub use file::{BUNDLE_FORMAT, Base, Reader, Writer};
pub use order::in_log_order;
pub use replay::{Part, replay};
