//! The share of its clients that a node would have other nodes serve.
//!
//! It rises while work waits longer here than elsewhere, for the processor or at the door, and falls while it does not.
//! Where others have room it aims at a shorter queue than the window does, so calls wait at the door only until it has
//! risen. Where all have lines, it only keeps this one from growing far past theirs. See `journal/comparing-lines.md`.

use std::time::Duration;

use crate::scheduler::tuning::*;

/// Below zero, it has a hiccup's worth of queueing to take up before anyone leaves.
pub struct Pressure(f64);

impl Pressure {
    pub const NONE: Self = Self(-HICCUP);

    pub fn share(&self) -> f64 {
        self.0.max(0.0)
    }

    /// During the last `span`, work has waited for so many seconds `here`, and `elsewhere`.
    pub fn steer(&mut self, here: f64, elsewhere: f64, span: Duration) {
        let target = PRESSURE_TARGET + LONGER_LINE * elsewhere;
        let change = if here > target {
            // However long a hiccup's queue is, it is over soon.
            let most = if self.0 > 0.0 { PRESSURE_HASTE } else { 1.0 };
            // A long line shows the effect only once it has been gone through.
            let excess = (here - target) / (target * (1.0 + elsewhere));
            excess.min(most) * PRESSURE_RISE * span.min(2 * TICK).as_secs_f64()
        } else if here + SHORT_STAY.as_secs_f64() < elsewhere {
            -f64::INFINITY
        } else {
            (here / target - 1.0) * PRESSURE_FALL * span.as_secs_f64()
        };
        self.0 = (self.0 + change).clamp(-HICCUP, 1.0);
    }
}

#[test]
fn a_slow_node_sheds_about_what_it_cannot_do_and_a_hiccup_sheds_nothing() {
    let mut pressure = Pressure::NONE;
    (0..3).for_each(|_| pressure.steer(0.1, 0.0, TICK));
    assert_eq!(pressure.share(), 0.0);
    for (offered, shed) in [(1.5, 0.35..0.5), (3.0, 0.65..0.8), (0.7, 0.0..0.01)] {
        for tick in 0..100 {
            let load: f64 = offered * (1.0 - pressure.share());
            pressure.steer(0.001 / (1.0 - load).max(0.01), 0.0, TICK);
            assert!(tick < 50 || shed.contains(&pressure.share()), "{offered}: {}", pressure.share());
        }
    }
}

#[test]
fn clients_leave_a_long_line_for_a_short_one_and_not_for_another_long_one() {
    let after_a_second = |from, here, elsewhere| {
        let mut pressure = Pressure(from);
        (0..10).for_each(|_| pressure.steer(here, elsewhere, TICK));
        pressure.share()
    };
    assert_eq!([0.0, 0.03, 0.5].map(|elsewhere| after_a_second(-HICCUP, 10.0, elsewhere)), [1.0; 3]);
    assert_eq!([3.0, 4.0, 6.0].map(|elsewhere| after_a_second(0.0, 4.0, elsewhere)), [0.0; 3]);
    assert!((0.01..0.2).contains(&after_a_second(0.0, 6.0, 3.0)));
    assert_eq!(after_a_second(1.0, 1.5, 3.0), 0.0);
}
