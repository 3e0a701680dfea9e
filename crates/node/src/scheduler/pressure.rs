//! The share of its clients that a node would have other nodes serve.
//!
//! It rises while work queues, and falls while it does not. It aims at a shorter queue than the window does, so calls wait at
//! the door only until it has risen, or if no other node has room. See `journal/slow-nodes.md`.

use std::time::Duration;

use crate::scheduler::tuning::{HICCUP, PRESSURE_FALL, PRESSURE_HASTE, PRESSURE_RISE, PRESSURE_TARGET, TICK};

/// Below zero, it has a hiccup's worth of queueing to take up before anyone leaves.
pub struct Pressure(f64);

impl Pressure {
    pub const NONE: Self = Self(-HICCUP);

    pub fn share(&self) -> f64 {
        self.0.max(0.0)
    }

    /// Work has queued for `delay` seconds during the last `span`.
    pub fn steer(&mut self, delay: f64, span: Duration) {
        // However long a hiccup's queue is, it is over soon.
        let most = if self.0 > 0.0 { PRESSURE_HASTE } else { 1.0 };
        let change = match (delay / PRESSURE_TARGET - 1.0).min(most) {
            excess @ 0.0.. => excess * PRESSURE_RISE * span.min(2 * TICK).as_secs_f64(),
            slack => slack * PRESSURE_FALL * span.as_secs_f64(),
        };
        self.0 = (self.0 + change).clamp(-HICCUP, 1.0);
    }
}

#[test]
fn a_slow_node_sheds_about_what_it_cannot_do_and_a_hiccup_sheds_nothing() {
    let mut pressure = Pressure::NONE;
    (0..3).for_each(|_| pressure.steer(0.1, TICK));
    assert_eq!(pressure.share(), 0.0);
    for (offered, shed) in [(1.5, 0.35..0.5), (3.0, 0.65..0.8), (0.7, 0.0..0.01)] {
        for tick in 0..100 {
            let load: f64 = offered * (1.0 - pressure.share());
            pressure.steer(0.001 / (1.0 - load).max(0.01), TICK);
            assert!(tick < 50 || shed.contains(&pressure.share()), "{offered}: {}", pressure.share());
        }
    }
}
