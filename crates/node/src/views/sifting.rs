//! Keeping the sieves of changed files up to date, for as long as searches come.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::Result;
use tokio::time::{Instant, sleep};

use crate::views::live::LiveView;

/// The pause between two rounds. A file's image is still in memory then, and a busy file is sifted only once.
const ROUND: Duration = Duration::from_secs(2);
/// Rounds go on for this long after a search.
const DEMAND: Duration = Duration::from_secs(1800);
const FILES_AT_ONCE: usize = 512;

impl LiveView {
    pub fn note_search(&self) {
        *self.searched.lock() = Some(Instant::now());
    }

    pub(super) async fn keep_sifting(self: Arc<Self>) -> Result<()> {
        let mut seen = self.view.now()?;
        loop {
            sleep(ROUND).await;
            let before = std::mem::replace(&mut seen, self.view.now()?);
            if self.searched.lock().is_some_and(|at| at.elapsed() < DEMAND) && !self.lag.has_backlog() {
                for files in self.view.unsifted(&before).chunks(FILES_AT_ONCE).map(<[_]>::to_vec) {
                    // Damage has failed the view already, and the next search makes up for anything else.
                    self.gently(move |view| view.sift(&files)).await.ok();
                }
                self.view.lend_to_sieves();
            }
        }
    }
}
