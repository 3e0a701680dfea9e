//! The periods of a node's own work.

use std::time::Duration;

pub use ogv_core::periods::{DRIVER_SILENT, LATELY, STOOD};

/// Each further region waits this much longer, so that as a rule one `Void` is signed.
pub const REGION_TURN: Duration = Duration::from_millis(400);
/// How often the pending claims are looked at.
pub const ROUND: Duration = Duration::from_millis(250);
/// And while this node may have to end some, or must.
pub const WATCHFUL_ROUND: Duration = Duration::from_millis(100);
pub const URGENT_ROUND: Duration = Duration::from_millis(20);
/// An attempt's driver is asked about it once it has been pending for this long and a round trip. One that is down gets no more time.
pub const DRIVER_ASKED: Duration = Duration::from_millis(130);
/// Claims that are ended at once. It is more than a busy node has in hand when it dies, and their steps fit one pack.
pub const VOIDS: usize = 1024;
/// Files that are looked at together for late edits.
pub const MENDED_AT_ONCE: usize = 8;
/// How often the view is looked at for packs that were saved late. Their edits displace others for that long.
pub const GLANCE: Duration = Duration::from_millis(40);
/// So many rounds' cuts are remembered. They do not age while nothing can be saved.
pub const MOMENTS: usize = 240;
/// How often the newest of them go to the disk, if they have changed.
pub const PAST_KEPT_EVERY: Duration = Duration::from_secs(1);
/// For so long a node knows when each of its packs was saved.
pub const SAVED_KEPT: Duration = Duration::from_secs(120);
