//! The tags that this node is saving, each from the check of its name until the view has it.
//!
//! Only rivals for a name wait for each other. A turn lasts some round trips, so if all tags took turns, a client could
//! send its tag again faster than the copies are answered.

use ogv_core::OpId;
use tokio::sync::watch;

type Named = (String, OpId);

#[derive(Default)]
pub struct Tagging(watch::Sender<Vec<Vec<Named>>>);

/// One call's names, until it is dropped.
pub struct Reserved<'a>(&'a Tagging, Vec<Named>);

impl Tagging {
    pub async fn reserve(&self, tags: Vec<Named>) -> Reserved<'_> {
        let is_rival = |call: &Vec<Named>| {
            *call != tags && call.iter().any(|(name, op)| tags.iter().any(|it| it.0 == *name && it.1 != *op))
        };
        let enter = |calls: &mut Vec<_>| {
            let is_free = !calls.iter().any(is_rival);
            calls.extend(is_free.then(|| tags.clone()));
            is_free
        };
        let mut changes = self.0.subscribe();
        while !self.0.send_if_modified(enter) {
            changes.changed().await.expect("the sender is borrowed");
        }
        Reserved(self, tags)
    }
}

impl Drop for Reserved<'_> {
    fn drop(&mut self) {
        let Self(Tagging(calls), tags) = self;
        calls.send_modify(|calls| {
            calls.swap_remove(calls.iter().position(|it| it == tags).expect("it was entered"));
        });
    }
}
