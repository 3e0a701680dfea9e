//! The periods of a claim's landing. They decide how long things take, and never whether a change is whole.

use std::time::Duration;

pub use ogv_core::periods::{FRESH_LOOK, LINGER, STOOD, WITNESSES_UNHEARD};

/// How long a change is driven before its sender is told that it is not confirmed, and how much more for each listed edit.
pub const DRIVING: Duration = Duration::from_secs(20);
pub const DRIVING_AN_EDIT: Duration = Duration::from_micros(500);
/// How long a view is given to apply a pack that a driver needs.
pub const APPLYING: Duration = Duration::from_secs(5);
/// A look by votes that takes longer may be waiting for a pack that will never come, so a whole look begins beside it.
pub const VOTES_WAIT: Duration = Duration::from_millis(50);
/// A change to more files than this takes so long to try that a second look would be as old as the first.
pub const WIDE: usize = 64;
/// After a trial that has taken longer, the files that have changed meanwhile are tried again.
pub const LONG_TRIAL: Duration = Duration::from_millis(250);
/// How long rivals are waited for between two trials.
pub const RIVAL_WAIT: Duration = Duration::from_millis(500);
/// How long an attempt defers to older rivals before it is voided, and how often it looks for more of them meanwhile.
pub const DEFERRING: Duration = Duration::from_millis(500);
pub const DEFERRING_PAUSE: Duration = Duration::from_millis(100);
/// How long the other attempts at a stale change are given to find it stale too.
pub const TWIN_WAIT: Duration = Duration::from_secs(3);
/// How long a witness that is up has before the other is asked too.
pub const WITNESS_WAIT: Duration = Duration::from_millis(600);
/// The pause after both have declined or failed, and how long they are asked in all.
pub const WITNESS_PAUSE: Duration = Duration::from_millis(100);
pub const ASKING: Duration = Duration::from_millis(900);
/// A group of the home region that has been unheard for so long is out of reach.
pub const HOME_LOST: Duration = Duration::from_secs(3);
/// The same for a group that waits for one seat, with `global` placement. Seats that start together meet well within this.
pub const GROUP_STALLED: Duration = Duration::from_secs(10);
/// A seat that has failed a call which was passed to it is asked last for so long.
pub const SEAT_REST: Duration = Duration::from_secs(10);
/// An attempt that was given up is looked out for this long, as its pack may yet be saved.
pub const ABANDONED_KEPT: Duration = Duration::from_secs(600);
/// How long `latest` waits for a change with a condition that has come into doubt, and a tag or an export for any.
pub const DOUBT_WAIT: Duration = Duration::from_secs(5);
