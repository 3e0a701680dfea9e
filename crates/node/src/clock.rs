//! The time of day, for stamps and for keys that expire. Nothing that replicas must agree on reads it.

use std::sync::Arc;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The machine's clock, in milliseconds since 1970.
pub type WallClock = Arc<dyn Fn() -> u64 + Send + Sync>;

/// In milliseconds: a clock that is further out is corrected, and one that moves further at once has stepped.
pub const TOLERATED: i64 = 50;

/// The machine's clock, corrected if most other nodes disagree with it.
pub struct Clock {
    wall: WallClock,
    born: Instant,
    /// The last comparison, and how far the others were ahead.
    compared: RwLock<Option<(Reading, i64)>>,
    trust: RwLock<Trust>,
}

/// How sure a node is of its time.
#[derive(Clone, Copy, Default)]
pub struct Trust {
    /// It comes from as many clocks as the layout calls for.
    pub is_agreed: bool,
    /// If two halves of the clocks differ, how far each is ahead of it, in milliseconds. The earlier is first.
    pub halves: [i64; 2],
}

/// What a node tells another of the time, in milliseconds since 1970.
#[derive(Serialize, Deserialize)]
pub struct Times {
    pub machine: u64,
    pub agreed: Option<u64>,
}

/// The machine's clock at some moment, less the age of the [`Clock`] then. Only a step changes it.
#[derive(Clone, Copy)]
pub struct Reading(i64);

impl Reading {
    fn step_since(self, then: Self) -> i64 {
        Some(self.0 - then.0).filter(|step| step.abs() > TOLERATED).unwrap_or(0)
    }
}

impl Clock {
    pub fn new(wall: WallClock) -> Self {
        Self { wall, born: Instant::now(), compared: RwLock::default(), trust: RwLock::default() }
    }

    /// A step of the machine's clock counts only once that has been compared again.
    pub fn now(&self) -> u64 {
        let wall = self.uncorrected();
        wall.saturating_add_signed(self.lead_at(self.reading_of(wall)))
    }

    /// The earliest and the latest that the time may be.
    pub fn bounds(&self) -> [u64; 2] {
        let now = self.now();
        self.trust.read().halves.map(|lead| now.saturating_add_signed(lead))
    }

    pub fn times(&self) -> Times {
        let is_agreed = self.trust.read().is_agreed;
        Times { machine: self.uncorrected(), agreed: is_agreed.then(|| self.now()) }
    }

    pub fn set_trust(&self, trust: Trust) {
        *self.trust.write() = trust;
    }

    /// How far the corrected time is ahead of the machine's clock at a reading, in milliseconds.
    pub fn lead_at(&self, reading: Reading) -> i64 {
        self.compared.read().map_or(0, |(then, lead)| lead - reading.step_since(then))
    }

    pub fn uncorrected(&self) -> u64 {
        (self.wall)()
    }

    pub fn has_stepped(&self) -> bool {
        self.compared.read().is_some_and(|(then, _)| self.read().step_since(then) != 0)
    }

    pub fn read(&self) -> Reading {
        self.reading_of(self.uncorrected())
    }

    fn reading_of(&self, wall: u64) -> Reading {
        Reading(wall as i64 - self.born.elapsed().as_millis() as i64)
    }

    /// Takes how far the others were ahead at a reading, in milliseconds, or `None` if there are too few to tell.
    pub fn correct(&self, compared: Option<(Reading, i64)>) {
        *self.compared.write() = compared;
    }
}

#[tokio::test(start_paused = true)]
async fn setting_a_wrong_clock_right_does_not_move_the_time() {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    let wall = Arc::new(AtomicU64::new(4_600_000));
    let clock = Clock::new(Arc::new({
        let wall = wall.clone();
        move || wall.load(Relaxed)
    }));
    clock.correct(Some((clock.read(), -3_600_000)));
    wall.store(1_000_000, Relaxed);
    assert!(clock.has_stepped() && clock.now() == 1_000_000);
    clock.correct(Some((clock.read(), 0)));
    assert!(!clock.has_stepped() && clock.now() == 1_000_000);
}
