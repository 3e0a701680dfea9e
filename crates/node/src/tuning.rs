//! The sizes and periods that a node runs with.

use std::time::Duration;

use ogv_core::Release;

/// None of these changes an answer.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Memory for reduced files.
    pub cache_bytes: u64,
    /// Memory for requests, the work on them, and answers that are not sent yet.
    pub work_bytes: usize,
    /// The fewest patches between two checkpoints of a file.
    pub checkpoint_patches: u32,
    /// How often the view is committed, which bounds what a restart applies again.
    pub commit_interval: Duration,
    /// How often, on average, this node compares its digests with the other regions'.
    pub audit_interval: Duration,
    /// The shards of a node that has not answered for this long are built on others.
    pub absence: Duration,
    /// So much of one stream's slices, if they come together, is worked on by another thread before it is applied.
    pub ahead_bytes: usize,
    /// How many the node may use.
    pub cores: usize,
    /// Only a test gives another than the build's, so that one build can play both sides of an upgrade.
    pub release: Release,
    pub feed: crate::feed::Tuning,
    pub store: ogv_store::Tuning,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            cache_bytes: 1 << 30,
            work_bytes: 1 << 30,
            checkpoint_patches: 24,
            commit_interval: Duration::from_secs(10),
            audit_interval: Duration::from_secs(1800),
            absence: Duration::from_secs(600),
            ahead_bytes: 64 << 10,
            cores: 4,
            release: Release::BUILT,
            feed: Default::default(),
            store: Default::default(),
        }
    }
}
