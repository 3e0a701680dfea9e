//! Keeps an overloaded node's queue short, by having new work wait at its clients.
//!
//! The admission delay is how long new work must have waited before it is let in. While it rises by half a second each
//! second, half of the arrivals get in, so steering it by the wait in the queue steers the rate. Those who
//! came first get in first, and the reads that make one edit get in together.

use std::time::Duration;

use ogv_core::api::Call;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::scheduler::tuning::*;

pub struct AdmissionDelay(Mutex<State>);

struct State {
    steered: Instant,
    /// The seconds that requests have stood, and their number. Both fade.
    stood: f64,
    unseen: f64,
    requests: f64,
    /// For how long the delay has been high. A delay that has just ended comes back without another wait.
    standing: Duration,
    seconds: f64,
}

impl Default for AdmissionDelay {
    fn default() -> Self {
        let (stood, unseen, requests, standing, seconds) = Default::default();
        Self(Mutex::new(State { steered: Instant::now(), stood, unseen, requests, standing, seconds }))
    }
}

impl AdmissionDelay {
    /// Notes how long a request stood in its connection's queue. One that has a connection of its own has no such
    /// queue, and has stood `unseen` in that for a thread.
    pub fn note(&self, delay: Duration, unseen: Duration) {
        let mut state = self.0.lock();
        state.stood += delay.min(LONGEST_SAMPLE).as_secs_f64();
        state.unseen += unseen.min(LONGEST_SAMPLE).as_secs_f64();
        state.requests += 1.0;
    }

    /// Adds a wait that came later, for a request that has been noted.
    pub fn note_service(&self, delay: Duration) {
        self.0.lock().stood += delay.min(LONGEST_SAMPLE).as_secs_f64();
    }

    /// For new work.
    pub fn level(&self) -> Duration {
        let (mut state, now) = (self.0.lock(), Instant::now());
        if now >= state.steered + TICK {
            state.steer(now);
        }
        Duration::from_secs_f64(state.seconds)
    }

    /// How long `call` must have waited.
    pub fn for_call(&self, call: &Call) -> Duration {
        let level = self.level();
        match call {
            Call::Welcome | Call::Status | Call::SetLayout(_) => Duration::ZERO,
            call if call.is_new_work() => level,
            _ => level.saturating_sub(HEAD_START),
        }
    }
}

impl State {
    fn steer(&mut self, now: Instant) {
        let span = now - std::mem::replace(&mut self.steered, now);
        let mean = |stood: f64, queue: f64| {
            stood / self.requests.max(queue / TARGET * (span.as_secs_f64() + SMOOTHING))
        };
        let delay = mean(self.stood, SHORT_QUEUE) + mean(self.unseen, SHORT_THREAD_QUEUE);
        let kept = SMOOTHING / (SMOOTHING + span.as_secs_f64());
        (self.stood, self.unseen, self.requests) =
            (kept * self.stood, kept * self.unseen, kept * self.requests);
        // A pause of the whole process is not a long time of overload.
        let busy = span.min(2 * TICK);
        if self.standing < ONSET {
            self.standing =
                if delay > TARGET { self.standing + busy } else { self.standing.saturating_sub(span) };
            return;
        }
        let change = match delay - TARGET {
            excess if excess > 0.0 => GAIN * excess * busy.as_secs_f64(),
            lack => lack * (GAIN + RELIEF * self.seconds / TARGET) * span.as_secs_f64(),
        };
        self.seconds = (self.seconds + change).clamp(0.0, HIGHEST.as_secs_f64());
        self.standing = if self.seconds > 0.0 { 2 * ONSET } else { self.standing.saturating_sub(span) };
        if self.standing < ONSET {
            self.standing = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// A node that serves four requests a millisecond, with clients that come back a while after each answer.
    /// Gives what it served, its longest queue and its highest admission delay, over the last half of 20 seconds.
    async fn serve(clients: usize, is_paused: impl Fn(u32) -> bool) -> (u32, u32, Duration) {
        const THINKING: u32 = 250;
        let (admission, ms) = (AdmissionDelay::default(), |count: u32| Duration::from_millis(count.into()));
        let mut due = VecDeque::from_iter((0..clients).map(|at| (at * THINKING as usize / clients) as u32));
        let (mut queue, mut served, mut longest, mut highest) = (VecDeque::new(), 0, 0, Duration::ZERO);
        for now in 0..20_000 {
            tokio::time::advance(ms(1)).await;
            if is_paused(now) {
                continue;
            }
            let level = admission.level();
            while let Some(since) = due.pop_front_if(|since| ms(*since) + level <= ms(now)) {
                queue.push_back(since + level.as_millis() as u32);
            }
            for arrived in queue.drain(..queue.len().min(4)) {
                admission.note(ms(now - arrived), Duration::ZERO);
                due.push_back(now + THINKING);
                if now >= 10_000 {
                    (served, longest, highest) = (served + 1, longest.max(now - arrived), highest.max(level));
                }
            }
        }
        (served, longest, highest)
    }

    #[tokio::test(start_paused = true)]
    async fn an_overloaded_node_keeps_its_rate_and_a_short_queue() {
        for clients in [2000, 4000] {
            let (served, longest, _) = serve(clients, |_| false).await;
            assert!(served > 39_000 && longest < 50, "{served} were served, after up to {longest} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_for_a_thread_sets_a_delay_unless_requests_are_too_few_to_be_its_cause() {
        for (gap, is_delayed) in [(2, true), (20, false)] {
            let admission = AdmissionDelay::default();
            for _ in 0..3000 / gap {
                tokio::time::advance(Duration::from_millis(gap)).await;
                admission.note(Duration::ZERO, Duration::from_millis(40));
                admission.level();
            }
            assert_eq!(admission.level() > Duration::ZERO, is_delayed);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hiccups_below_capacity_cost_no_delay() {
        assert_eq!(serve(600, |now| now % 2000 < 300).await.2, Duration::ZERO);
        assert_eq!(serve(600, |now| now % 30 < 10).await.2, Duration::ZERO);
    }
}
