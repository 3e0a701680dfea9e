//! What a node has last said of its load.

use std::time::Duration;

use ogv_core::api::News;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::{OVERLOAD_MEMORY, PRESSURE_MEMORY, QUEUE_PATIENCE};

#[derive(Default)]
pub(crate) struct Load(Mutex<Said>);

#[derive(Default)]
struct Said {
    /// Until when it is taken to be overloaded, unless it says otherwise.
    overloaded: Option<Instant>,
    /// From 0 to 1, and when it said so.
    pressure: Option<(f64, Instant)>,
}

impl Load {
    pub(crate) fn hear(&self, news: &News, is_put_off: bool) {
        *self.0.lock() = Said {
            overloaded: (news.is_overloaded || is_put_off).then(|| Instant::now() + OVERLOAD_MEMORY),
            pressure: (news.pressure > 0).then(|| (f64::from(news.pressure) / 100.0, Instant::now())),
        };
    }

    pub(crate) fn note_refusal(&self) {
        self.0.lock().overloaded = Some(Instant::now() + OVERLOAD_MEMORY);
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.0.lock().overloaded.is_some_and(|until| Instant::now() < until)
    }

    /// How long a call that has so much time `left` may wait at the node. It is zero unless the node is overloaded.
    pub(crate) fn patience(&self, left: impl FnOnce() -> Duration) -> Duration {
        let believed = self.0.lock().overloaded.map_or(Duration::ZERO, |until| until - Instant::now());
        // A refusal must be back before the deadline, as it says more than a silence.
        let most = || (left() * 3 / 4).clamp(Duration::from_millis(1), QUEUE_PATIENCE);
        if believed.is_zero() { believed } else { believed.min(most()) }
    }

    /// The share of its clients that should leave it. That fades, as those who have left hear no more from it.
    pub(crate) fn pressure(&self) -> f64 {
        let faded = |(said, at): (f64, Instant)| said - at.elapsed().div_duration_f64(PRESSURE_MEMORY);
        self.0.lock().pressure.map_or(0.0, faded).max(0.0)
    }
}
