//! A view as requests see it: whether it may answer, how far it is, and whose turn it is to read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ogv_core::api::Target;
use ogv_core::{Code, Cut, Error, Hash, Result, Token, Wanted, WantedConflicts, codec, fail};
use ogv_disk::{background, blocking};
use ogv_view::{Moment, View};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use crate::feed::inbox::Inbox;
use crate::feed::relay::Relay;
use crate::feed::trail::Trail;
use crate::views::intake::Intake;
use crate::views::waiters::Waiters;

/// How long a request waits for this view to reach its token, before it is tried elsewhere.
const REACH_WAIT: Duration = Duration::from_secs(1);
/// So many packs of one stream take a busy node two seconds to write.
const FAR: u64 = 256;
/// And so many a quarter of a second, which is more than regions differ by.
const BEHIND: u64 = 32;
/// Files that are loaded from the log at once, for reads.
const LOADS: usize = 8;
/// Slow jobs at once, so that they cannot take all the threads that packs are synced on.
const SLOW_JOBS: usize = 32;
const LANES: usize = 64;

pub struct LiveView {
    pub view: Arc<View>,
    pub relay: Relay,
    pub trail: Trail,
    pub inbox: Mutex<Inbox>,
    pub(super) intake: Intake,
    pub(super) received: Notify,
    pub(super) applied: Notify,
    pub(super) waiters: Waiters,
    /// Since when there has always been more to apply.
    pub(super) busy_since: Mutex<Option<Instant>>,
    slow_jobs: Semaphore,
    /// Each lets two slow reads of conflicts run at a time. A file always has the same one.
    lanes: [Semaphore; LANES],
    /// Lists of conflicts at a past cut, and digests, may each take a core for seconds.
    pub exact_lists: Semaphore,
    pub(super) digests: Semaphore,
    pub(super) hashing_ahead: Semaphore,
    /// Whether an audit has asked for that since this node last considered one of its own.
    pub was_audited: AtomicBool,
    pub polls: Semaphore,
    pub loads: Semaphore,
    pub(super) is_ready: AtomicBool,
    pub(super) failure: Mutex<Option<Error>>,
    pub(super) failed: Notify,
}

impl LiveView {
    pub fn new(view: View, ahead_bytes: usize) -> Self {
        let inbox = Mutex::new(Inbox::new(&view.cut()));
        let (received, applied, is_ready, failure, failed) = Default::default();
        Self {
            view: Arc::new(view),
            relay: Relay::default(),
            trail: Trail::default(),
            inbox,
            intake: Intake::new(ahead_bytes),
            received,
            applied,
            waiters: Waiters::default(),
            busy_since: Mutex::default(),
            slow_jobs: Semaphore::new(SLOW_JOBS),
            exact_lists: Semaphore::new(1),
            digests: Semaphore::new(1),
            hashing_ahead: Semaphore::new(1),
            was_audited: AtomicBool::new(false),
            polls: Semaphore::new(2),
            loads: Semaphore::new(LOADS),
            lanes: std::array::from_fn(|_| Semaphore::new(2)),
            is_ready,
            failure,
            failed,
        }
    }

    /// Whether it has caught up, and has not failed since.
    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Acquire)
    }

    /// Stops the view from answering. With `Corrupt` it is then rebuilt, and otherwise reopened.
    pub fn fail(&self, error: Error) {
        let mut failure = self.failure.lock();
        self.is_ready.store(false, Ordering::Release);
        failure.get_or_insert(error);
        self.failed.notify_one();
    }

    /// Takes damage that a read has found as the view's failure, and sends the reader elsewhere.
    pub fn watch<T>(&self, outcome: Result<T>) -> Result<T> {
        match outcome {
            Err(error) if matches!(error.code, Code::Corrupt | Code::Io) => {
                self.fail(error);
                fail!(Unavailable, "this node's view is damaged and is being rebuilt; ask another node")
            }
            other => other,
        }
    }

    /// Runs a long read off the threads that answer requests.
    pub async fn slowly<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (view, _turn) = (self.view.clone(), self.slow_jobs.acquire().await);
        self.watch(blocking(move || read(&view)).await)
    }

    /// The same for work that goes through file after file. It yields its core to requests, and to applying packs.
    pub async fn gently<T: Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let view = self.view.clone();
        self.watch(background(move || read(&view)).await)
    }

    /// A read of many conflicts waits for its file's lane, so that one contested file cannot take the node.
    pub async fn turn_for(&self, target: &Target, wanted: &Wanted) -> Result<Option<SemaphorePermit<'_>>> {
        if wanted.conflicts == WantedConflicts::None {
            return Ok(None);
        }
        // Those who decide a few conflicts do not wait behind those who read them all.
        let is_survey = matches!(wanted.conflicts, WantedConflicts::Outline | WantedConflicts::All);
        let lane = usize::from(Hash::of(&codec::encode(&(target, is_survey))).0[0]) % LANES;
        match timeout(REACH_WAIT, self.lanes[lane].acquire()).await {
            Ok(turn) => Ok(turn.ok()),
            Err(_) => {
                fail!(Overloaded, "too many are reading this file's conflicts; wait a moment and try again")
            }
        }
    }

    pub async fn until(&self, is_enough: impl Fn(&Cut) -> bool) -> Arc<Cut> {
        loop {
            let (applied, cut) = (self.applied.notified(), self.view.cut());
            if is_enough(&cut) {
                return cut;
            }
            applied.await;
        }
    }

    /// Whether it lacks `packs`, and will for longer than a request would wait.
    pub fn is_far_from(&self, packs: &Cut) -> bool {
        match self.lacking(packs) {
            0 => false,
            FAR.. => true,
            _ => self.busy_since.lock().is_some_and(|since| since.elapsed() > REACH_WAIT),
        }
    }

    /// Whether a write that has seen `packs` is better off at another node of the region.
    pub fn is_behind(&self, packs: &Cut) -> bool {
        self.lacking(packs) >= BEHIND
    }

    /// The most packs of one stream.
    fn lacking(&self, packs: &Cut) -> u64 {
        let cut = self.view.cut();
        packs.iter().map(|last| last.number.saturating_sub(cut.get(last.stream))).max().unwrap_or(0)
    }

    /// Waits briefly until the view has `packs`, and gives its cut.
    pub async fn reach(&self, packs: &Cut) -> Result<Arc<Cut>> {
        if self.trail.is_lagging() {
            fail!(Behind, "this node has fallen behind its region; try again, or ask another");
        }
        let cut = self.view.cut();
        if cut.covers(packs) {
            return Ok(cut);
        }
        let _waiting = self.trail.hurry();
        match timeout(REACH_WAIT, self.waiters.until(packs, || self.view.cut())).await {
            Ok(cut) => Ok(cut),
            Err(_) => fail!(
                Behind,
                "this region does not have all that the token or the parents name yet; try again"
            ),
        }
    }

    pub async fn moment(&self, token: &Token, exact: bool) -> Result<Moment> {
        self.reach(&token.packs).await?;
        self.watch(if exact { self.view.at(token) } else { self.view.now() })
    }
}
