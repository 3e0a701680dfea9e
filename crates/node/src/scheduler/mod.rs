//! Decides which requests are taken now.

mod limiter;
mod toll;

use std::sync::Arc;

pub use limiter::Permit;

#[derive(Default)]
pub struct Scheduler {
    pub limiter: Arc<limiter::Limiter>,
    pub toll: toll::Toll,
}
