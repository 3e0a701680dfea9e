//! The periods of a node's own work.

use std::time::Duration;

/// An attempt's driver is asked about it once it has been pending for this long, and has as long to answer.
pub const DRIVER_SILENT: Duration = Duration::from_secs(1);
/// Any other claim is voided once it has been silent for this long.
pub const IDLE: Duration = Duration::from_secs(2);
/// Each further region waits this much longer, so that as a rule one `Void` is signed.
pub const REGION_TURN: Duration = Duration::from_millis(400);
/// How often the pending claims are looked at.
pub const ROUND: Duration = Duration::from_millis(250);
/// Claims that are voided at once.
pub const VOIDS: usize = 64;
/// Files that are looked at together for late edits.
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
