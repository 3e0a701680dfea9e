//! Tells when a connection has gone unused for long.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A request is in hand only once all its headers have come, so this bounds their time too. Hyper's own limit on that is
/// only for HTTP/1.1.
const IDLE_TIME: Duration = Duration::from_secs(300);

/// When one connection's last request ended.
pub struct Usage(Arc<Mutex<Instant>>);

/// A request, until all its answer is handed over.
pub struct InHand(Arc<Mutex<Instant>>);

impl Usage {
    pub fn from_now() -> Self {
        Self(Arc::new(Instant::now().into()))
    }

    pub fn begin(&self) -> InHand {
        InHand(self.0.clone())
    }

    pub async fn until_idle(&self) {
        loop {
            let is_busy = Arc::strong_count(&self.0) > 1;
            let last = if is_busy { Instant::now() } else { *self.0.lock() };
            if last.elapsed() >= IDLE_TIME {
                return;
            }
            sleep_until(last + IDLE_TIME).await;
        }
    }
}

impl Drop for InHand {
    fn drop(&mut self) {
        *self.0.lock() = Instant::now();
    }
}
