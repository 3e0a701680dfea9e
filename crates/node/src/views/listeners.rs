//! Subscribers who wait for notices. An author's are woken by that author's notices alone.

use ogv_core::OpId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch::{Receiver, Sender};

pub struct Listeners {
    /// Tells this view's numbers for notices from those of any other, also of the same node before a restart.
    pub id: u64,
    /// There is at most one entry for each grant that has ever been listened for.
    by_author: Mutex<FxHashMap<OpId, Sender<()>>>,
    of_scopes: Sender<()>,
}

impl Listeners {
    pub fn new(id: u64) -> Self {
        Self { id, by_author: Mutex::default(), of_scopes: Sender::default() }
    }

    /// For one author's notices, or else for any.
    pub fn listen(&self, author: Option<OpId>) -> Receiver<()> {
        match author {
            Some(author) => self.by_author.lock().entry(author).or_default().subscribe(),
            None => self.of_scopes.subscribe(),
        }
    }

    pub fn wake_all(&self) {
        self.by_author.lock().values().chain([&self.of_scopes]).for_each(|sender| _ = sender.send(()));
    }

    /// Call when these authors have new notices.
    pub fn wake(&self, authors: &[OpId]) {
        let by_author = self.by_author.lock();
        let all = authors
            .iter()
            .filter_map(|author| by_author.get(author))
            .chain(authors.first().map(|_| &self.of_scopes));
        all.for_each(|sender| _ = sender.send(()));
    }
}
