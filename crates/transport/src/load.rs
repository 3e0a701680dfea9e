//! What a node has last said of its load.

use ogv_core::api::News;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::tuning::{OVERLOAD_MEMORY, PUSH_MEMORY, REPULSION_MEMORY};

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

    /// The share of its own clients that should leave it. That fades quickly, as those who have left hear no more from it.
    pub(crate) fn push(&self) -> f64 {
        self.faded(PUSH_MEMORY)
    }

    /// By how much less of another node's clients should come to it. That fades slowly, so few move if all are overloaded.
    pub(crate) fn repulsion(&self) -> f64 {
        self.faded(REPULSION_MEMORY)
    }

    fn faded(&self, memory: std::time::Duration) -> f64 {
        self.0
            .lock()
            .pressure
            .map_or(0.0, |(said, at)| (said - at.elapsed().div_duration_f64(memory)).max(0.0))
    }
}
