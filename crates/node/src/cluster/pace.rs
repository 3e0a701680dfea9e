//! The time between two packs of a busy stream, which makes for fewer and fuller messages.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use crate::cluster::peers::Peers;

/// Packs and feeds are spaced by this share of the time that saving a pack takes, as that is cheap where
/// regions are far apart; or by this much for each other group, as every view hears from every group.
const PACE_SHARE: u32 = 8;
const PACE_PER_GROUP: Duration = Duration::from_millis(1);
const LONGEST_PACE: Duration = Duration::from_millis(8);

pub struct Pace {
    peers: Arc<Peers>,
    /// A moving average.
    micros_to_save: AtomicU64,
}

impl Pace {
    pub fn new(peers: Arc<Peers>) -> Self {
        Self { peers, micros_to_save: AtomicU64::new(0) }
    }

    pub fn get(&self) -> Duration {
        let for_distance = Duration::from_micros(self.micros_to_save.load(Relaxed)) / PACE_SHARE;
        let other_groups = self.peers.topology().layout().groups.len().saturating_sub(1) as u32;
        for_distance.max(PACE_PER_GROUP * other_groups).min(LONGEST_PACE)
    }

    /// Notes how long a pack took to reach a majority.
    pub fn note_save(&self, time: Duration) {
        let average = self.micros_to_save.load(Relaxed);
        self.micros_to_save.store((15 * average + time.as_micros() as u64) / 16, Relaxed);
    }
}
