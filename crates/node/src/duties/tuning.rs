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
/// A node that has had no word of some group for this long may have been on one side of a cut.
pub const CUT_OFF: Duration = Duration::from_secs(3);
/// After that it looks at every conflict so many times, this far apart, as other views may still be catching up.
pub const SWEEPS: usize = 3;
pub const SWEEP: Duration = Duration::from_secs(2);
/// Files that are looked at together for split changes.
pub const MENDED_AT_ONCE: usize = 8;
/// How often the view is looked at for packs that were saved late. Their edits displace others for that long.
pub const GLANCE: Duration = Duration::from_millis(40);
/// An edit that was in the view this long before its rival was saved is put back. Closer ones have raced.
pub const STOOD: Duration = Duration::from_millis(1500);
/// So many rounds' cuts are remembered. They do not age while nothing can be saved.
pub const MOMENTS: usize = 240;
/// For so long a node knows when each of its packs was saved.
pub const SAVED_KEPT: Duration = Duration::from_secs(120);
/// After this long, the late edit has stood too.
pub const LATELY: Duration = Duration::from_secs(5);
/// So many of a file's last patches are searched for the changes that have lost it.
pub const PATCHES: usize = 1 << 16;
