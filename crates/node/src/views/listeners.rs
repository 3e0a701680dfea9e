//! Those who wait for a view's notices.

use tokio::sync::watch::{Receiver, Sender};

pub struct Listeners {
    /// Tells this view's numbers for notices from those of any other, also of the same node before a restart.
    pub id: u64,
    news: Sender<()>,
}

impl Listeners {
    pub fn new(id: u64) -> Self {
        Self { id, news: Sender::default() }
    }

    pub fn listen(&self) -> Receiver<()> {
        self.news.subscribe()
    }

    /// Call when there are new notices, or the view has closed.
    pub fn wake(&self) {
        self.news.send(()).ok();
    }
}
