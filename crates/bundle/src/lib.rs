//! A repository's operations outside any cluster: as a file, and replayed in full.

mod file;
mod replay;

pub use file::{BUNDLE_FORMAT, Reader, Writer};
pub use replay::{Part, replay};
