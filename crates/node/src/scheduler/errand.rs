//! What every part of a node may need to know of the long read that it is working on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::{BoxFuture, FutureExt, OptionFuture, Shared};
use ogv_core::{Result, fail};
use ogv_net::Lease;
use parking_lot::Mutex;

use crate::scheduler::Scheduler;
use crate::scheduler::tuning::COUNTED_ANSWER_BYTES;

tokio::task_local! {
    static CURRENT: Errand;
}

struct Errand {
    scheduler: Arc<Scheduler>,
    gone: Shared<BoxFuture<'static, ()>>,
    parts: Mutex<Vec<Lease>>,
    /// Whether it has taken a step of slow work.
    has_begun: AtomicBool,
}

impl Scheduler {
    /// Runs a long read. Once its caller is `gone`, it is given no more turns or memory. A step that it is taking ends at its
    /// next file.
    pub fn run_errand<F: Future>(
        self: &Arc<Self>,
        gone: impl Future<Output = ()> + Send + 'static,
        read: F,
    ) -> impl Future<Output = F::Output> {
        let errand = Errand {
            scheduler: self.clone(),
            gone: gone.boxed().shared(),
            parts: Mutex::default(),
            has_begun: false.into(),
        };
        CURRENT.scope(errand, read)
    }
}

/// Gives up `wait` once nobody waits for the answer.
pub async fn unless_abandoned<T>(wait: impl Future<Output = T>) -> Result<T> {
    let gone = OptionFuture::from(CURRENT.try_with(|errand| errand.gone.clone()).ok());
    tokio::select! {
        biased;
        Some(()) = gone => fail!(Unavailable, "the call was abandoned"),
        outcome = wait => Ok(outcome),
    }
}

/// Whether this is a long read that has been given up for that reason.
pub fn is_abandoned() -> bool {
    CURRENT.try_with(|errand| errand.gone.peek().is_some()).unwrap_or(false)
}

pub(super) fn begin() {
    CURRENT.try_with(|errand| errand.has_begun.store(true, Relaxed)).ok();
}

pub(super) fn has_begun() -> bool {
    CURRENT.try_with(|errand| errand.has_begun.load(Relaxed)).unwrap_or(false)
}

/// Whether this is a long read on an overloaded node, which is then slow for a reason that asking twice makes worse.
pub fn is_overloaded() -> bool {
    CURRENT.try_with(|errand| errand.scheduler.is_overloaded()).unwrap_or(false)
}

/// Counts one node's part of the answer until the read ends. Only the first can be refused, so that a read never lacks
/// the room that it holds itself.
pub fn keep_part(bytes: usize) -> Result<()> {
    let keep = |Errand { scheduler, parts, .. }: &Errand| {
        let (budget, mut parts) = (&scheduler.budget, parts.lock());
        let lease = if parts.is_empty() { budget.for_answer(bytes)? } else { budget.charge(bytes) };
        parts.push(lease);
        Ok(())
    };
    if bytes < COUNTED_ANSWER_BYTES { Ok(()) } else { CURRENT.try_with(keep).unwrap_or(Ok(())) }
}
