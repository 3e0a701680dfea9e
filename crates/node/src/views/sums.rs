//! A view's part of the digests.

use std::sync::atomic::Ordering::Relaxed;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::{Result, ShardSet};
use ogv_view::{PartSums, Snapshot};
use tokio::time::{Instant, sleep};

use crate::scheduler::Work;
use crate::views::live::LiveView;

/// An audit rests this many times as long as it works.
const AUDIT_REST: u32 = 3;
const HASHERS: usize = 4;

impl LiveView {
    /// Hashes the files that have changed, at a pace that leaves requests their time.
    pub async fn hash_ahead(&self) -> Result<()> {
        self.was_audited.store(true, Relaxed);
        let _one_at_a_time = self.turn(Work::Audit).await?;
        for files in self.slowly(|view| view.unhashed(&view.now()?)).await? {
            let began = Instant::now();
            self.gently(move |view| view.hash_ahead(&files)).await?;
            sleep(AUDIT_REST * began.elapsed()).await;
        }
        Ok(())
    }

    /// This view's part of the digests. Files that have left the cache are read from the disk, so several
    /// threads hash what they can first.
    pub async fn sums(&self, shards: ShardSet, snapshot: Snapshot) -> Result<PartSums> {
        let (_one_at_a_time, at) = (self.turn(Work::Digest).await?, snapshot.clone());
        let batches = self.gently(move |view| view.unhashed(&at)).await?;
        let hash = |files| self.gently(move |view| view.hash_ahead(&files));
        stream::iter(batches).map(Ok).try_for_each_concurrent(HASHERS, hash).await?;
        self.gently(move |view| view.sums(shards, &snapshot)).await
    }
}
