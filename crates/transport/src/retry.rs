//! A call's deadline, and the pauses between its rounds.

use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use ogv_core::api::{AWAIT_EARLIER_COPY, Answers, Reply, Saved, no_home, too_far_behind};
use ogv_core::{Code, Error, Result, error, fail};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::alarm::Alarm;
use crate::tuning::{GRANT_TRAVEL, LONG_DELAY, TRANSFER_GAP};

/// The first and the longest pause between two rounds, on average.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_millis(400);
/// In an overload it may grow to this, in a call whose timeout has room for so many.
const OVERLOAD_PAUSE: Duration = Duration::from_secs(10);
const PAUSES_PER_TIMEOUT: u32 = 15;

pub(crate) struct Retry {
    pub(crate) began: Instant,
    timeout: Duration,
    pub(crate) rounds: usize,
    pub(crate) last: Option<Error>,
    pub(crate) copies: Copies,
    /// For the work that is [bound](Self::bound).
    pub(crate) alarm: Alarm,
    /// A node has refused it in this round, and the process has no quick retries left.
    is_over_budget: AtomicBool,
}

/// How many copies of a chain a node may have acted on.
#[derive(Default)]
pub(crate) struct Copies {
    count: AtomicU32,
    refused: Mutex<Refused>,
}

/// The copies of a write of which their nodes have taken nothing.
#[derive(Default)]
struct Refused {
    /// How many of them are still counted.
    counted: u32,
    /// The answer to the first, if it left no doubt about earlier calls.
    first: Option<Vec<Result<Saved>>>,
}

impl Copies {
    /// Says whether there is an earlier one.
    pub(crate) fn begin(&self) -> bool {
        self.count.fetch_add(1, Relaxed) > 0
    }

    pub(crate) fn count(&self) -> u32 {
        self.count.load(Relaxed)
    }

    /// For a copy that could not be sent, as when a proxy refuses it. That is no verdict on one that is out.
    pub(crate) fn unsent(&self, error: Error, saves: bool) -> Error {
        match saves && self.count() > 0 && !error.retryable() && error.code != Code::Untrusted {
            true => Error { code: Code::Unavailable, ..error },
            false => error,
        }
    }

    /// For answers that have waited since they [ended](Self::end), when there were `count` copies. One that was sent
    /// meanwhile may save what they found stale.
    pub(crate) fn unless_overtaken(&self, answers: Answers, count: u32) -> Result<Answers> {
        match answers.replies.first() {
            Some(Ok(Reply::Save(all))) if all.iter().any(is_stale) && self.count() > count => in_doubt(),
            _ => Ok(answers),
        }
    }

    /// A copy that has found no home is not saved, and counts no more. Only the last says that of the write.
    pub(crate) fn unless_saved_elsewhere(&self, answers: Answers) -> Result<Answers> {
        if finds_no_home(&answers) && self.count.fetch_sub(1, Relaxed) > 1 {
            Err(no_home())
        } else {
            Ok(answers)
        }
    }

    /// Once every copy has been refused, so is the write, though a node that got a repeat could not know that.
    pub(crate) fn end(&self, outcome: Result<Answers>, saves: bool, is_repeat: bool) -> Result<Answers> {
        let (mut answers, refusals) = match outcome.as_ref().map(|it| (it, it.replies.first())) {
            Ok((answers, Some(Ok(Reply::Save(all))))) if !all.is_empty() && all.iter().all(is_refusal) => {
                (answers.clone(), all.clone())
            }
            _ => return self.unless_another_may_save(outcome, saves, is_repeat),
        };
        let (mut refused, before) = (self.refused.lock(), self.count());
        let outcome = self.unless_another_may_save(outcome, saves, is_repeat);
        refused.counted += u32::from(self.count() == before);
        if !is_repeat && !refusals.iter().any(|it| it.as_ref().is_err_and(Error::retryable)) {
            refused.first = Some(refusals);
        }
        match &refused.first {
            Some(first) if refused.counted == self.count() => {
                answers.replies[0] = Ok(Reply::Save(first.clone()));
                Ok(answers)
            }
            _ => outcome,
        }
    }

    /// One node's word that it saved nothing is passed on only if no other may have. A key that has expired or been
    /// revoked was still in force for an earlier copy.
    fn unless_another_may_save(
        &self,
        outcome: Result<Answers>,
        saves: bool,
        is_repeat: bool,
    ) -> Result<Answers> {
        let lacks_right = |error: &Error| matches!(error.code, Code::Forbidden | Code::RevokedKey);
        let outcome = outcome.and_then(|answers| self.unless_saved_elsewhere(answers));
        let is_refused = match outcome.as_ref().map(|answers| answers.replies.first()) {
            Err(error) | Ok(Some(Err(error))) if error.code == Code::Behind && *error == too_far_behind() => {
                self.count.fetch_sub(1, Relaxed);
                false
            }
            Ok(Some(Ok(Reply::Later { .. }))) => {
                self.count.fetch_sub(1, Relaxed);
                false
            }
            Ok(Some(Ok(Reply::Save(all))))
                if !is_repeat && all.iter().any(is_stale) && self.count.load(Relaxed) > 1 =>
            {
                return in_doubt();
            }
            // A node that is told of other copies looks for them, as the next one will.
            Ok(Some(Ok(Reply::Save(all))))
                if !is_repeat && all.iter().any(is_invalid) && self.count() > 1 =>
            {
                fail!(NotConfirmed, "one node has refused the write, and another may have taken it")
            }
            Ok(Some(Ok(Reply::Save(all)))) => {
                !all.is_empty() && all.iter().all(|it| it.as_ref().is_err_and(lacks_right))
            }
            Ok(Some(Err(error))) | Err(error) => saves && lacks_right(error),
            _ => false,
        };
        if is_refused && self.count.fetch_sub(1, Relaxed) > 1 {
            fail!(
                NotConfirmed,
                "one node has refused the key this write, and another may have taken it before"
            )
        }
        outcome
    }
}

pub(crate) fn finds_no_home(answers: &Answers) -> bool {
    matches!(answers.replies.first(), Some(Ok(Reply::Save(all))) if matches!(all[..], [Ok(Saved::NoHome), ..]))
}

fn is_stale(saved: &Result<Saved>) -> bool {
    matches!(saved, Ok(Saved::Stale(_) | Saved::NoHome))
}

fn is_refusal(saved: &Result<Saved>) -> bool {
    saved.as_ref().is_err_and(|error| {
        matches!(error.code, Code::Forbidden | Code::RevokedKey | Code::Invalid | Code::TooLarge)
            || error.hint.as_deref() == Some(AWAIT_EARLIER_COPY)
    })
}

fn is_invalid(saved: &Result<Saved>) -> bool {
    saved.as_ref().is_err_and(|error| matches!(error.code, Code::Invalid | Code::TooLarge))
}

fn in_doubt() -> Result<Answers> {
    fail!(NotConfirmed, "one node found the write stale, and another has not answered")
}

impl Retry {
    pub(crate) fn new(timeout: Duration) -> Self {
        Self {
            began: Instant::now(),
            timeout: timeout.min(Duration::from_secs(1 << 24)),
            rounds: 0,
            last: None,
            copies: Copies::default(),
            alarm: Alarm::default(),
            is_over_budget: false.into(),
        }
    }

    /// Until its deadline.
    pub(crate) fn left(&self) -> Duration {
        self.timeout.saturating_sub(self.began.elapsed())
    }

    pub(crate) fn has_met_overload(&self) -> bool {
        self.last.as_ref().is_some_and(|error| error.code == Code::Overloaded)
    }

    pub(crate) fn exceed_budget(&self) {
        self.is_over_budget.store(true, Relaxed);
    }

    /// Ends `work` at the deadline, unless a large message was `transferred` in part a moment ago: a slow link is
    /// waited for. The error is then the last that a node gave, as it says more than the silence.
    pub(crate) async fn bound<T>(
        &self,
        mut work: Pin<&mut impl Future<Output = Result<T>>>,
        transferred: impl Fn() -> Option<Instant>,
    ) -> Result<T> {
        let mut deadline = self.began + self.timeout;
        loop {
            if let Some(outcome) = self.alarm.waking(pin!(self.alarm.before(deadline, work.as_mut()))).await {
                return outcome;
            }
            let later = transferred()
                .filter(|&last| last > self.began)
                .map(|last| last + self.timeout.max(TRANSFER_GAP));
            deadline = match (later.filter(|&later| later > deadline), &self.last) {
                (Some(later), _) => later,
                (None, Some(last)) => return Err(last.clone()),
                (None, None) => {
                    fail!(Unavailable, "no node answered within {:?}", self.timeout; "check the cluster's status")
                }
            };
        }
    }

    /// `None` if `work` has not ended by `time`, or by the deadline.
    pub(crate) async fn until<T>(&self, time: Instant, work: Pin<&mut impl Future<Output = T>>) -> Option<T> {
        self.alarm.waking(pin!(self.alarm.before(time.min(self.began + self.timeout), work))).await
    }

    /// Waits until the call is as old as `delay`, or fails at once if that is past the deadline.
    pub(crate) async fn wait_out(&mut self, delay: Duration) -> Result<()> {
        if delay >= self.timeout {
            return Err(overloaded());
        }
        self.last = Some(overloaded());
        sleep_until(self.began + delay).await;
        Ok(())
    }

    /// Waits before the next round, or gives `error` back if there is to be none.
    pub(crate) async fn pause(&mut self, error: Error, chance: f64) -> Result<()> {
        // Those who never give up would keep an overloaded node so, if they did not ask less and less often.
        let long = (self.timeout / PAUSES_PER_TIMEOUT).clamp(PAUSE, OVERLOAD_PAUSE);
        let (first, longest) = match self.is_over_budget.swap(false, Relaxed) {
            true => (PAUSE, long.min(LONG_DELAY)),
            false => (FIRST_PAUSE, PAUSE),
        };
        let longest = if error.code == Code::Overloaded { long } else { longest };
        let pause = (first * (1 << self.rounds.min(10))).min(longest).mul_f64(0.5 + chance);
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
    error!(Overloaded, "the cluster has more work than it can do"; "try again later, or add nodes")
}
