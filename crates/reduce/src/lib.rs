//! Reduction: from a set of operations to a tree, its authors and its conflicts. `docs/reduction.md` has the rule.
//!
//! It is written twice. [`plain`] is the definition. [`Track`] and [`FileState`] keep the same answer as
//! edits arrive. Without the standard library, neither can see a clock, a disk or a network.
#![no_std]

extern crate alloc;

mod archive;
mod claim;
mod file;
pub mod plain;
mod repository;
mod straight;
mod track;

pub use archive::{Archive, MemoryArchive};
pub use claim::{Claim, best, rival};
pub use file::FileState;
pub use repository::Repository;
pub use straight::straight_on;
pub use track::{CHECKPOINT_FORMAT, Checkpoint, Recent, Track};

/// The bytes that one operation may copy into one file, shared equally by its edits that have hunks.
/// An edit that copies more is malformed.
pub const COPY_BYTES: u64 = 8 << 20;

/// For look-ups only: nothing may depend on their order.
type Map<K, V> = hashbrown::HashMap<K, V, rustc_hash::FxBuildHasher>;
type Set<K> = hashbrown::HashSet<K, rustc_hash::FxBuildHasher>;
