//! A simulated process: its own runtime, whose clock moves only when the world lets it run.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::Release;
use ogv_node::Node;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, advance, sleep_until};

/// Milliseconds since the run began.
pub type Time = u64;
/// Never used twice in a run.
pub type Pid = usize;
/// A machine, as partitions see it.
pub type Site = usize;

pub struct Process {
    pub site: Site,
    /// `None` for a process of clients.
    pub node: Option<Arc<Node>>,
    pub is_paused: bool,
    /// `None` while clients of both releases overlap.
    pub release: Option<Release>,
    /// Dropping it kills the process.
    pub runtime: Runtime,
    born: (Time, Instant),
    ran_until: Time,
}

impl Process {
    pub fn new(site: Site, now: Time) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without threads or sockets needs nothing of the system");
        let born = (now, runtime.block_on(async { Instant::now() }));
        Self {
            site,
            node: None,
            is_paused: false,
            release: Some(Release::BUILT),
            runtime,
            born,
            ran_until: now,
        }
    }

    /// After a pause, the clock first jumps to `from`.
    pub fn run(&mut self, from: Time, until: Time) {
        let missed = Duration::from_millis(from - std::mem::replace(&mut self.ran_until, until));
        let deadline = self.born.1 + Duration::from_millis(until - self.born.0);
        self.runtime.block_on(async {
            if !missed.is_zero() {
                advance(missed).await;
            }
            sleep_until(deadline).await;
        });
    }

    /// Runs `look` where the process's own clock is the current one.
    pub fn inspect<T>(&self, look: impl FnOnce(&Arc<Node>) -> T) -> Option<T> {
        let _inside = self.runtime.enter();
        self.node.as_ref().map(look)
    }
}
