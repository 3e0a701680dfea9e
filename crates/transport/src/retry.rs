//! A call's deadline, and the pauses between its rounds.

use std::time::Duration;

use ogv_core::{Code, Error, Result, fail};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// A new grant may take this long to reach every node.
const GRANT_TRAVEL: Duration = Duration::from_secs(1);

pub(crate) struct Retry {
    pub(crate) began: Instant,
    timeout: Duration,
    pub(crate) rounds: usize,
    pub(crate) last: Option<Error>,
}

impl Retry {
    pub(crate) fn new(timeout: Duration) -> Self {
        Self {
            began: Instant::now(),
            timeout: timeout.min(Duration::from_secs(1 << 24)),
            rounds: 0,
            last: None,
        }
    }

    /// At the deadline, the error is the last that a node gave, as it says more than the silence.
    pub(crate) async fn bound<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        match (timeout_at(self.began + self.timeout, work).await, &self.last) {
            (Ok(outcome), _) => outcome,
            (Err(_), Some(last)) => Err(last.clone()),
            (Err(_), None) => {
                fail!(Unavailable, "no node answered within {:?}; check `ogv cluster status`", self.timeout)
            }
        }
    }

    /// Waits until the call is as old as `toll`, or fails at once if that is past the deadline.
    pub(crate) async fn wait_out(&mut self, toll: Duration) -> Result<()> {
        if toll >= self.timeout {
            return Err(overloaded());
        }
        self.last = Some(overloaded());
        sleep_until(self.began + toll).await;
        Ok(())
    }

    /// Waits before the next round, or gives `error` back if there is to be none.
    pub(crate) async fn pause(&mut self, error: Error, chance: f64) -> Result<()> {
        let pause = Duration::from_millis((20 << self.rounds.min(5)).min(400)).mul_f64(0.5 + chance);
        let patience = match error.code {
            Code::UnknownKey => self.timeout.min(GRANT_TRAVEL),
            code if code.retryable() => self.timeout,
            _ => Duration::ZERO,
        };
        if self.began.elapsed() + pause >= patience {
            return Err(error);
        }
        (self.rounds, self.last) = (self.rounds + 1, Some(error).filter(Error::retryable));
        sleep(pause).await;
        Ok(())
    }
}

pub(crate) fn overloaded() -> Error {
    Error::new(Code::Overloaded, "the cluster has more work than it can do; try again later, or add nodes")
}
