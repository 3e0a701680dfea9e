//! Wakes waiting tasks in the order in which they began to wait. Tokio's `watch` wakes them in a random one, so that a seed
//! of the simulator would not replay its run.

use std::sync::Arc;

use tokio::sync::Notify;
use tokio::sync::futures::OwnedNotified;

#[derive(Default)]
pub struct Bell(Arc<Notify>);

pub struct Listener {
    bell: Arc<Notify>,
    next: std::pin::Pin<Box<OwnedNotified>>,
}

impl Bell {
    pub fn listen(&self) -> Listener {
        Listener { bell: self.0.clone(), next: Box::pin(self.0.clone().notified_owned()) }
    }

    pub fn ring(&self) {
        self.0.notify_waiters();
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        self.ring();
    }
}

impl Listener {
    /// Waits until the bell has rung since this was made, or last returned.
    pub async fn rung(&mut self) {
        self.next.as_mut().await;
        self.next.set(self.bell.clone().notified_owned());
    }
}
