//! When silence becomes suspicion.

use std::time::Duration;

use tokio::time::Instant;

/// How quickly a delay is forgotten.
const HALF_LIFE: Duration = Duration::from_secs(5);
/// No more is ever allowed, and a longer silence was a fault, from which there is nothing to learn.
const LONGEST_GRACE: Duration = Duration::from_secs(1);

/// How late one peer may be before it is suspected.
///
/// Suspicion should come within tens of milliseconds, yet a busy machine is often that late. So the grace starts
/// short, doubles whenever it proves too short, and shrinks again while the peer keeps time.
#[derive(Clone, Copy, Debug)]
pub struct Pulse {
    least: Duration,
    /// The grace that the worst recent delay called for, and when that was.
    learnt: Option<(Duration, Instant)>,
}

impl Pulse {
    pub fn new(least_grace: Duration) -> Self {
        Self { least: least_grace, learnt: None }
    }

    pub fn grace(&self, now: Instant) -> Duration {
        let faded = |(grace, at): (Duration, Instant)| {
            grace.mul_f64(0.5f64.powf(now.saturating_duration_since(at).div_duration_f64(HALF_LIFE)))
        };
        self.learnt.map_or(self.least, faded).max(self.least)
    }

    /// The peer has spoken, so long after it was expected to.
    pub fn note(&mut self, late: Duration, now: Instant) {
        if late > self.least / 2 && late < 2 * LONGEST_GRACE {
            let grace = self.grace(now);
            self.learnt = Some(((late + late / 2).clamp(grace, 2 * grace).min(LONGEST_GRACE), now));
        }
    }
}

#[test]
fn the_grace_follows_repeated_delays_and_not_one_long_one() {
    let (ms, now) = (Duration::from_millis, Instant::now());
    let mut pulse = Pulse::new(ms(40));
    let mut after = |late| {
        pulse.note(ms(late), now);
        pulse.grace(now).as_millis()
    };
    assert_eq!([5, 8000, 900, 200, 200, 200].map(&mut after), [40, 40, 80, 160, 300, 300]);
    assert_eq!([5, 60].map(|seconds| pulse.grace(now + Duration::from_secs(seconds))), [ms(150), ms(40)]);
}
