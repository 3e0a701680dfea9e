//! Spaces large operations, so that the farthest seat keeps up with them.
//!
//! A pack is saved at the pace of the nearest seat. If the farthest fell behind, its region could apply nothing that
//! rests on these packs, which is soon everything.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// What one connection surely carries in a round trip: half of Linux's largest send buffer, by default.
const WINDOW_BYTES: f64 = (2 << 20) as f64;
/// Source text is packed to about a third.
const TEXT_RATIO: usize = 3;

/// When the link is free again.
#[derive(Default)]
pub struct Throttle(Mutex<Option<Instant>>);

impl Throttle {
    /// When an operation of so many `bytes` may go.
    pub fn book(&self, bytes: usize, is_text: bool, round_trip: Duration) -> Instant {
        let packed = if is_text { bytes / TEXT_RATIO } else { bytes };
        let (mut free, now) = (self.0.lock(), Instant::now());
        let start = free.map_or(now, |free| free.max(now));
        *free = Some(start + round_trip.mul_f64(packed as f64 / WINDOW_BYTES));
        start
    }
}

#[tokio::test(start_paused = true)]
async fn a_window_goes_in_each_round_trip_and_a_pause_earns_nothing() {
    let (throttle, round_trip) = (Throttle::default(), Duration::from_millis(100));
    let wait = |bytes, is_text| (throttle.book(bytes, is_text, round_trip) - Instant::now()).as_millis();
    assert_eq!([wait(1 << 20, false), wait(3 << 20, true), wait(1 << 20, false)], [0, 50, 100]);
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!([wait(2 << 20, false), wait(1 << 20, false)], [0, 100]);
}
