//! Short waits that make for fewer and fuller messages.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// The timer cannot tell a shorter pause from a millisecond.
const SHORTEST: Duration = Duration::from_micros(500);

/// Waits until `due`, unless that is too near for the timer.
pub async fn pause_until(due: Instant) {
    if due > Instant::now() + SHORTEST {
        sleep_until(due - SHORTEST).await;
    }
}
