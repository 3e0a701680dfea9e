//! Takes slices in. A backlog, or the parts of a large change, are first worked on by other threads, so that the
//! one that applies packs has little to do but link them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use ogv_core::Result;
use ogv_disk::blocking;
use ogv_view::{Help, Slice};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::feed::ViewFeed;

pub const WORKERS: usize = 3;
/// About 120 operations of the usual size, which one thread applies in 3 ms.
const RUNS_WORTH_HELP: usize = 6;
/// A view has a backlog while so much waits in its inbox.
const BACKLOG_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Intake {
    /// What a worker takes at a time. Less of one stream is not worth handing over, unless there is a backlog.
    run_bytes: usize,
    /// The inbox counts these, and so bounds them.
    runs: Mutex<VecDeque<Vec<Slice>>>,
    added: Notify,
}

impl Intake {
    pub fn new(run_bytes: usize) -> Self {
        Self { run_bytes, ..Self::default() }
    }

    /// A batch grows while the one before is applied, so a large one shows that one thread is not enough.
    pub fn help_for(&self, weight: usize) -> Help {
        if weight >= RUNS_WORTH_HELP * self.run_bytes { Help::Threads } else { Help::None }
    }
}

impl ViewFeed {
    pub fn receive(&self, slices: Vec<Slice>, is_backlog: bool) {
        if is_backlog {
            *self.live.lag.backlog_at.lock() = Some(Instant::now());
        }
        let (mut inbox, mut slices) = (self.inbox.lock(), slices.into_iter().peekable());
        let (mut run, mut bytes) = (Vec::new(), 0);
        while let Some(slice) = slices.next() {
            let is_last = slices.peek().is_none_or(|next| next.position.stream != slice.position.stream);
            if inbox.expect(&slice) {
                bytes += slice.weight();
                run.push(slice);
            }
            if bytes >= self.intake.run_bytes || is_last && is_backlog && bytes > 0 {
                self.intake.runs.lock().push_back(std::mem::take(&mut run));
                self.intake.added.notify_waiters();
                bytes = 0;
            } else if is_last {
                run.drain(..).for_each(|slice| inbox.fill(slice));
                bytes = 0;
            }
        }
        self.live.lag.has_much_waiting.store(inbox.bytes() >= BACKLOG_BYTES, Relaxed);
        self.received.notify_one();
    }

    /// The next slices to apply, and their weight.
    pub(super) fn take_ready(&self, enough: usize) -> (Vec<Slice>, usize) {
        let mut inbox = self.inbox.lock();
        let ready = inbox.take_ready(enough, |slice, taken| self.live.takes(slice, taken));
        self.live.lag.has_much_waiting.store(inbox.bytes() >= BACKLOG_BYTES, Relaxed);
        ready
    }

    pub(super) async fn keep_working_ahead(self: Arc<Self>) -> Result<()> {
        loop {
            let (added, next) = (self.intake.added.notified(), self.intake.runs.lock().pop_front());
            let Some(mut run) = next else {
                added.await;
                continue;
            };
            let view = self.live.view.clone();
            let run = blocking(move || view.work_ahead(&mut run).map(|()| run)).await?;
            let mut inbox = self.inbox.lock();
            run.into_iter().for_each(|slice| inbox.fill(slice));
            self.received.notify_one();
        }
    }
}
