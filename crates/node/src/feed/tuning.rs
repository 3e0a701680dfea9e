//! The feed's periods and sizes.

use std::time::Duration;

pub use ogv_core::periods::{FRESH, OUT_OF_REACH};

/// How long `latest` waits for a caller that asks again or does without. It is more than any round trip.
pub const BRIEFLY: Duration = Duration::from_millis(600);
/// A process that has not run for this long was frozen.
pub const FROZEN: Duration = Duration::from_secs(1);
/// The most that `latest` waits for a group that shows life.
pub const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// Sources are reviewed, and a store that has no news is asked, this often.
pub const REVIEW: Duration = Duration::from_millis(100);
/// What is due this soon is done now, as a timer cannot tell the difference.
pub const TIMER_SLACK: Duration = Duration::from_micros(700);
/// The most that news waits beyond a tick for the node's own pack to be saved.
pub const GOOD_MOMENT: Duration = Duration::from_millis(5);
/// The cluster is idle when no pack has come for this long.
pub const IDLE_AFTER: Duration = Duration::from_secs(2);
/// Between two messages on a link that nothing uses.
pub const SPARE_BEAT: Duration = Duration::from_secs(1);
/// A peer that says it will be silent for longer is not believed.
pub const LONGEST_BEAT: Duration = Duration::from_secs(60);
/// For a first answer from this region, and from another.
pub const NEAR_ANSWER: Duration = Duration::from_millis(100);
pub const FAR_ANSWER: Duration = Duration::from_millis(700);
/// A link that is silent for this long is dialled again, as TCP is slow to notice a heal.
pub const DEAD_LINK: Duration = Duration::from_millis(2500);
/// Between two attempts to connect.
pub const REDIAL: Duration = Duration::from_millis(400);
/// A link that this node dialled is closed when nothing has used it for this long.
pub const UNUSED_LINK: Duration = Duration::from_secs(10);
/// How long a leaf with no hub leaves it to earlier leaves to go to the stores. That spares them a herd.
pub const LEAF_PATIENCE: Duration = Duration::from_secs(2);

/// A pack that has been named and has not come in this time, or in twice that, is fetched.
pub const OVERDUE: Duration = Duration::from_secs(1);
/// How long a new pack's pieces are kept ready for this node's own view.
pub const OFFERED: Duration = Duration::from_secs(1);
/// After a fetch or a start has failed.
pub const RETRY: Duration = Duration::from_millis(50);

/// A write that a hub has not answered in this time goes to a second hub too.
pub const SLOW_WRITE: Duration = Duration::from_millis(700);
/// A write that no hub has answered in this time is not confirmed. A hub itself gives up a little sooner.
pub const WRITE_PATIENCE: Duration = Duration::from_millis(2500);
/// How long a hub that refused a write, or was slow with one, is asked last.
pub const WRITER_REST: Duration = Duration::from_secs(1);

/// No more parcels or writes are added to a message of this size, so that a heartbeat never waits long behind it.
pub const MESSAGE_BYTES: usize = 256 << 10;
/// A subscriber that lacks this many packs of a stream is catching up, and fetches them itself.
pub const FAR_BEHIND: u64 = 128;
/// Memory for the packs that a stand-in has brought into a region which goes on writing when it is cut off.
pub const STAND_IN_BYTES: usize = 128 << 20;
/// A backlog that is in memory takes no more than one part in so many of the budget for work, and than this.
pub const BACKLOG_SHARE: usize = 8;
pub const MOST_BACKLOG_BYTES: usize = 96 << 20;
/// Of packs, before they are cut down, in the answer to one fetch.
pub const FETCH_BYTES: usize = 4 << 20;

/// What the simulator varies. None of it changes an answer.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Memory for the newest parcels on a hub. A leaf keeps an eighth as much.
    pub cache_bytes: usize,
    /// The longest silence on a link that feeds, while packs flow and while they do not.
    pub busy_beat: Duration,
    pub idle_beat: Duration,
    /// How late a punctual peer may be before it is suspected.
    pub least_grace: Duration,
    /// How long a source must have been sound again before the one that replaced it is let go.
    pub probation: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            cache_bytes: 16 << 20,
            busy_beat: Duration::from_millis(25),
            idle_beat: Duration::from_millis(100),
            least_grace: Duration::from_millis(40),
            probation: Duration::from_secs(1),
        }
    }
}
