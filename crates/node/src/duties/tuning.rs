//! The periods of a node's own work.

use std::time::Duration;

/// How long the node's own calls are retried, and a claim is driven or waited for.
pub const TIMEOUT: Duration = Duration::from_secs(20);
/// A claim that has been silent for this long may be voided. It is part of the rule, so it is not to be tuned.
pub const IDLE: Duration = Duration::from_secs(2);
/// Each further region waits this much longer, so that as a rule one `Void` is signed.
pub const REGION_TURN: Duration = Duration::from_millis(400);
/// How often the pending claims are looked at.
pub const ROUND: Duration = Duration::from_millis(250);
/// Claims that are voided at once.
pub const VOIDS: usize = 64;
/// How long the node waits for a conflict before it looks whether its shards have changed.
pub const LISTEN: Duration = Duration::from_secs(2);
/// After so many failures, a list's conflicts stay open until another opens.
pub const LIST_FAILURES: usize = 8;
