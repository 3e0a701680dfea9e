//! Admission's sizes and periods.

use std::time::Duration;

pub use ogv_core::periods::LAST_SEAL;

/// How long an operation that came before its parents waits for them, unacknowledged.
pub const PARENTS_WAIT: Duration = Duration::from_secs(2);
/// The first and the longest pause between two look-ups meanwhile.
pub const FIRST_PAUSE: Duration = Duration::from_millis(10);
pub const LONGEST_PAUSE: Duration = Duration::from_millis(160);
/// An edit costs as much to apply as this many bytes of text.
pub const BYTES_PER_EDIT: usize = 1 << 10;
/// Decoded operations take about this many times their bytes.
pub const DECODED_RATIO: usize = 8;
/// How long a node is waited for that is asked which level it supports.
pub const SUPPORT_WAIT: Duration = Duration::from_secs(2);
/// How long a seat is waited for that is asked which others are silent.
pub const SILENCES_WAIT: Duration = Duration::from_secs(1);
/// An operation that is younger has been sent by one call, whose client knows of all its copies.
pub const FIRST_CALL: Duration = Duration::from_secs(1);
/// How long another region is waited for that must have a write.
pub const ABROAD_WAIT: Duration = Duration::from_millis(2500);
/// How long a node is waited for that must apply a new rule.
pub const BINDING_WAIT: Duration = Duration::from_secs(4);
/// Between two looks at a merge that a close or a rejection waits for.
pub const MERGING_PAUSE: Duration = Duration::from_millis(50);
/// How long the node's own calls are retried.
pub const OWN_TIMEOUT: Duration = Duration::from_secs(20);
/// So many operations of one call, or parts of one claim, are looked into at once. Each may wait for other nodes.
pub const LOOKS_AT_ONCE: usize = 16;
