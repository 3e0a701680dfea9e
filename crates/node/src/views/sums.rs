//! A view's part of the digests.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::{Result, ShardSet};
use ogv_view::{PartSums, Snapshot};
use tokio::time::{Instant, sleep};

use crate::scheduler::Work;
use crate::views::live::LiveView;

/// An audit rests this many times as long as it works.
const AUDIT_REST: u32 = 3;
const HASHERS: usize = 4;
/// The pause between two rounds of hashing ahead. A shorter one hashes the same busy files more often.
const ROUND: Duration = Duration::from_secs(12);
const DEMAND: Duration = Duration::from_secs(150);
/// With more operations a second, most files that were hashed ahead would change again before the next digest.
const LIGHT: u64 = 200;

impl LiveView {
    /// Keeps the next digest short: whenever no packs come, and under a light load for a while after one was taken.
    pub(super) async fn keep_hashing(self: Arc<Self>) -> Result<()> {
        let (mut seen, mut hashed) = (self.view.cut(), None);
        loop {
            let (began, count) = (Instant::now(), self.view.operation_count());
            let is_light =
                || self.view.operation_count().saturating_sub(count) <= LIGHT * began.elapsed().as_secs();
            sleep(ROUND).await;
            let before = std::mem::replace(&mut seen, self.view.cut());
            let is_in_demand = self.digested.lock().is_some_and(|at| at.elapsed() < DEMAND);
            let is_due = (is_in_demand || before == seen) && hashed.as_ref() != Some(&seen);
            if self.is_ready() && is_due && is_light() {
                hashed = (self.hash_while(is_light).await == Ok(true)).then(|| seen.clone());
            }
        }
    }

    /// Hashes the files that have changed, at a pace that leaves requests their time.
    pub async fn hash_ahead(&self) -> Result<()> {
        self.was_audited.store(true, Relaxed);
        self.hash_while(|| true).await.map(drop)
    }

    /// Says whether it got to the end.
    async fn hash_while(&self, goes_on: impl Fn() -> bool) -> Result<bool> {
        let _one_at_a_time = self.turn(Work::Audit).await?;
        for files in self.gently(|view| view.unhashed(&view.now()?)).await? {
            if !goes_on() {
                return Ok(false);
            }
            let began = Instant::now();
            self.gently(move |view| view.hash_ahead(&files)).await?;
            sleep(AUDIT_REST * began.elapsed()).await;
        }
        Ok(true)
    }

    /// This view's part of the digests. It goes in short steps, which keep to the budget. Files that have left
    /// the cache are read from the disk, so several threads take those.
    pub async fn sums(&self, shards: ShardSet, snapshot: Snapshot) -> Result<PartSums> {
        let (_one_at_a_time, at) = (self.turn(Work::Digest).await?, snapshot.clone());
        *self.digested.lock() = Some(Instant::now());
        let batches = self.gently(move |view| view.begin_sums(shards, &at)).await?;
        let hash = |files| {
            let at = snapshot.clone();
            self.gently(move |view| view.hash_at(&files, &at))
        };
        stream::iter(batches).map(Ok).try_for_each_concurrent(HASHERS, hash).await?;
        self.gently(move |view| view.sums(shards, &snapshot)).await
    }
}
