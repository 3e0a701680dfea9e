//! Those who wait for a view's notices.

use crate::bell::{Bell, Listener};

pub struct Listeners {
    /// Tells this view's numbers for notices from those of any other, also of the same node before a restart.
    pub id: u64,
    news: Bell,
}

impl Listeners {
    pub fn new(id: u64) -> Self {
        Self { id, news: Bell::default() }
    }

    pub fn listen(&self) -> Listener {
        self.news.listen()
    }

    /// Call when there are new notices, or the view has closed.
    pub fn wake(&self) {
        self.news.ring();
    }
}
