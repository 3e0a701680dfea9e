//! Decides which work is taken now: by the memory that it needs, by its key's share, and by the queue for a thread.

mod delay;
mod shares;
mod tuning;
mod turns;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::{Call, Pace};
use ogv_core::{Error, PublicKey, Result, error};
use ogv_net::{Budget, Lease, Need};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use crate::scheduler::delay::AdmissionDelay;
use crate::scheduler::shares::{Share, Shares};
use crate::scheduler::tuning::*;
use crate::scheduler::turns::Turns;
pub use crate::scheduler::turns::{Turn, Work};

pub struct Scheduler {
    pub budget: Arc<Budget>,
    /// The budget's room while memory is not short.
    full_room: usize,
    turns: Turns,
    shares: Arc<Shares>,
    delay: AdmissionDelay,
    /// How long a task that became ready lately waited for a thread, in microseconds.
    thread_wait: AtomicU64,
    arrived: Notify,
}

/// A request's place, for as long as it is in hand.
pub struct Permit {
    _share: Share,
    _lease: Lease,
}

/// When a call may begin.
pub enum Start {
    /// After this pause, which is usually none.
    After(Duration),
    /// When its client sends it again, having waited so long in all.
    Later(Duration),
}

impl Scheduler {
    /// For work that may take `bytes` of memory.
    pub fn start(bytes: usize, cores: usize) -> Arc<Self> {
        let (shares, delay, thread_wait, arrived) = Default::default();
        let scheduler = Arc::new(Self {
            budget: Budget::new(bytes),
            full_room: bytes,
            turns: Turns::new(cores),
            shares,
            delay,
            thread_wait,
            arrived,
        });
        tokio::spawn(scheduler.clone().keep_probing());
        scheduler
    }

    /// Takes a request in hand, or refuses it at once.
    pub fn admit(&self, key: PublicKey, calls: &[Call]) -> Result<Permit> {
        let bytes: usize = calls.iter().map(bytes_in_hand).sum();
        // A sweep takes its memory when it runs. If those that wait held it, they would leave no room for any to run.
        let sweeps = calls.iter().filter(|call| matches!(call.aim().1, Pace::Sweep | Pace::Survey)).count();
        let weight = bytes + sweeps * SWEEP_BYTES;
        let share = self.shares.take(key, weight, self.budget.room() / 2).ok_or_else(overloaded)?;
        let lease = self.budget.try_lease(Need::Small, bytes).ok_or_else(overloaded)?;
        Ok(Permit { _share: share, _lease: lease })
    }

    /// For a call that has been `queued` here, and had `waited` at its client before.
    pub fn schedule(&self, call: &Call, queued: Duration, waited: Duration) -> Start {
        self.arrived.notify_one();
        self.delay.note(queued, Duration::from_micros(self.thread_wait.load(Relaxed)));
        let delay = self.delay.for_call(call);
        match delay.saturating_sub(queued + waited) {
            left if left > LONGEST_HOLD => Start::Later(delay),
            left => Start::After(left),
        }
    }

    /// Notes the time of a read that waited for nothing but this node's threads and disk.
    pub fn note_service(&self, time: Duration) {
        self.delay.note_service(time);
    }

    /// Waits until `work` may run. It may for as long as the result is kept.
    pub async fn turn(&self, work: Work) -> Result<Turn<'_>> {
        self.turns.take(work).await
    }

    /// How many eighths of their size caches may fill. They shrink with the budget.
    pub fn cache_eighths(&self) -> u64 {
        (8 * self.budget.room()).div_ceil(self.full_room.max(1)).clamp(1, 8) as u64
    }

    /// Waits for the memory to build a large answer in.
    pub async fn room_for_answer(&self, need: Need) -> Result<Lease> {
        self.room(need, SWEEP_WORK_BYTES).await
    }

    /// Waits a while for `bytes` of memory.
    pub async fn room(&self, need: Need, bytes: usize) -> Result<Lease> {
        timeout(ROOM_WAIT, self.budget.lease(need, bytes)).await.map_err(|_| overloaded())
    }

    /// Counts an answer's memory until it has been sent.
    pub fn count(&self, answer: Bytes) -> Bytes {
        match answer.len() {
            ..COUNTED_ANSWER_BYTES => answer,
            bytes => self.budget.charge(bytes).attach(answer),
        }
    }

    /// The same for the answer to a read, which is given up if it is large and there is no room.
    pub fn hold(&self, answer: Bytes) -> Result<Bytes> {
        match answer.len() {
            ..REFUSED_ANSWER_BYTES => Ok(self.count(answer)),
            bytes => Ok(self.budget.for_answer(bytes)?.attach(answer)),
        }
    }

    /// How long new work must have waited.
    pub fn delay(&self) -> Duration {
        self.delay.level()
    }

    pub fn metrics(&self) -> [(&'static str, f64); 4] {
        [
            ("requests_in_hand", self.shares.requests() as f64),
            ("toll_seconds", self.delay.level().as_secs_f64()),
            ("work_bytes", self.budget.used() as f64),
            ("work_limit_bytes", self.budget.room() as f64),
        ]
    }

    /// A timer wakes its task through the same queue as a socket does.
    async fn keep_probing(self: Arc<Self>) {
        loop {
            self.arrived.notified().await;
            let due = Instant::now() + PROBE;
            sleep_until(due).await;
            self.thread_wait.store(due.elapsed().as_micros() as u64, Relaxed);
        }
    }
}

fn bytes_in_hand(call: &Call) -> usize {
    match (call.submissions(), call.aim().1) {
        (Some(ops), _) => REQUEST_BYTES + ops.iter().map(|it| 2 * it.op.len() + 1024).sum::<usize>(),
        (None, Pace::Quick | Pace::Round | Pace::Sweep | Pace::Survey) => REQUEST_BYTES,
        (None, Pace::Poll) => POLL_BYTES,
    }
}

fn overloaded() -> Error {
    error!(Overloaded, "this node has too many requests in hand"; "wait a moment and try again")
}

#[tokio::test(start_paused = true)]
async fn thousands_of_waiting_sweeps_leave_room_for_one_to_run() {
    let scheduler = Scheduler::start(512 << 20, 1);
    assert_eq!(Call::Status.aim().1, Pace::Sweep);
    let admit = |client: u16| {
        let mut key = PublicKey([0; 32]);
        key.0[..2].copy_from_slice(&client.to_le_bytes());
        scheduler.admit(key, &[Call::Status])
    };
    let _waiting = Vec::from_iter((0..5000).map(admit));
    assert!(scheduler.room_for_answer(Need::Bulk).await.is_ok());
}
