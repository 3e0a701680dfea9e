//! How late landings are, as a share of what the [window](super::window) allows.
//!
//! A landing is a small write with its read-back. Its time has the queues of all its stages, those of other nodes too, and
//! it is the time in which other edits grow stale. It is late by as much as it takes longer than the quickest did lately.
//!
//! This node's calls need not be the cause, and a window then only lowers the rate. So it allows for a known
//! [`Hindrance`]. The cause may also be another node, so the less busy this one is, the more it allows, and one that is
//! half idle allows all.

use std::time::Duration;

use tokio::time::Instant;

use crate::scheduler::tuning::*;

pub struct Landings {
    /// Their seconds and their number since they were last judged, and when that was.
    noted: (f64, f64),
    judged: Instant,
    pub hindrance: Hindrance,
    /// The least mean time in this period, and in the one before.
    quickest: [f64; 2],
    period: Instant,
    /// How many end in a second, and the most that did lately.
    rate: f64,
    best: f64,
    verdict: Verdict,
}

/// What makes landings take longer however few they are.
#[derive(Clone, Copy, Default)]
pub struct Hindrance {
    /// How much longer their way is while the nearest region is lost.
    pub detour: Duration,
    /// The least that a sync takes.
    pub sync: Duration,
}

impl Hindrance {
    /// What the disks add to a write. One that is too slow for the load has ever longer syncs, and those must not excuse all.
    pub fn disk(&self) -> Duration {
        (SYNCS_IN_A_LANDING * self.sync).min(LONGEST_LANDING / 2)
    }
}

#[derive(Clone, Copy, Default)]
pub struct Verdict {
    /// Above 1, they are too late.
    pub lateness: f64,
    /// The seconds that they have taken, and the most that they may.
    taken: f64,
    allowed: f64,
    best_rate: f64,
}

impl Verdict {
    /// The seconds by which they are too late.
    pub fn excess(&self) -> f64 {
        (self.taken - self.allowed).max(0.0)
    }

    /// How many of the calls `in_hand` would have let landings be on time, if they were not. It is no fewer than the best
    /// rate needs, as the last of a queue are late although few are left.
    pub fn bearable(&self, in_hand: f64) -> Option<f64> {
        (self.lateness > 1.0).then(|| (in_hand / self.taken).max(self.best_rate) * self.allowed)
    }
}

impl Landings {
    pub fn new(now: Instant) -> Self {
        let (noted, hindrance, rate, best, verdict) = Default::default();
        Self { noted, judged: now, hindrance, quickest: [f64::MAX; 2], period: now, rate, best, verdict }
    }

    pub fn note(&mut self, time: Duration) {
        self.noted = (self.noted.0 + time.min(LONGEST_LANDING).as_secs_f64(), self.noted.1 + 1.0);
    }

    /// `busy` is the share of the time in which the node has work. If it has a window, `tightness` says how far that is to
    /// go below the lateness that began it, from 0 to 1.
    pub fn judge(&mut self, busy: f64, tightness: Option<f64>, now: Instant) -> Verdict {
        let (span, has_window) = (now - self.judged, tightness.is_some());
        if self.noted.1 < FEWEST_LANDINGS && span < LONGEST_LANDING {
            // A stall says nothing until it has ended.
            return if has_window { self.verdict } else { Verdict::default() };
        }
        let (seconds, count) = std::mem::take(&mut self.noted);
        (self.judged, self.verdict) = (now, Verdict::default());
        self.rate = (self.rate * LANDINGS_SMOOTHING + count) / (LANDINGS_SMOOTHING + span.as_secs_f64());
        self.best = self.rate.max(self.best * (-span.div_duration_f64(QUICKEST_KEPT)).exp());
        if count < FEWEST_LANDINGS {
            return self.verdict;
        }
        // Under a window no landing is quick, and the measure must not creep.
        if now - self.period > QUICKEST_KEPT && !has_window {
            self.period = now;
            self.quickest = [f64::MAX, self.quickest[0]];
        }
        let (taken, [new, old]) = (seconds / count, &mut self.quickest);
        *new = new.min(taken);
        let quickest = new.min(*old);
        let aim = between(ONSET_LATENESS, LEAST_LATENESS, tightness.unwrap_or(0.0));
        let usual = quickest + (self.hindrance.detour + self.hindrance.disk()).as_secs_f64();
        let slack = slack(busy).max(SPREAD * usual).max(aim);
        let lateness = (taken - usual).max(0.0) / slack;
        self.verdict = Verdict { lateness, taken, allowed: usual + slack, best_rate: self.best };
        self.verdict
    }
}

/// The seconds by which landings may be late. Each step in `busy` divides them by the same number.
fn slack(busy: f64) -> f64 {
    let part = ((busy - BUSY_NODE.start()) / (BUSY_NODE.end() - BUSY_NODE.start())).clamp(0.0, 1.0);
    between(LONGEST_LANDING.as_secs_f64(), LEAST_LATENESS, part)
}

fn between(from: f64, to: f64, part: f64) -> f64 {
    from * (to / from).powf(part)
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Scene {
        landings: Landings,
        now: Instant,
        busy: f64,
    }

    impl Scene {
        /// On a full node, after some seconds in which landings took so many milliseconds.
        fn calm(ms: u64) -> Self {
            let mut scene = Self { landings: Landings::new(Instant::now()), now: Instant::now(), busy: 1.0 };
            assert_eq!(scene.after(5, 100, ms, false).lateness, 0.0);
            scene
        }

        /// After `seconds` with so many landings of so many milliseconds in each tick.
        fn after(&mut self, seconds: u32, count: u32, ms: u64, has_window: bool) -> Verdict {
            let tick = |_| {
                self.now += TICK;
                (0..count).for_each(|_| self.landings.note(Duration::from_millis(ms)));
                self.landings.judge(self.busy, has_window.then_some(1.0), self.now)
            };
            (0..10 * seconds).map(tick).fold(Verdict::default(), |_, last| last)
        }
    }

    #[test]
    fn no_overload_becomes_the_measure_however_long_it_is_and_however_few_land() {
        assert!(Scene::calm(70).after(600, 100, 200, true).lateness > 1.0);
        assert!(Scene::calm(70).after(600, 20, 200, true).lateness > 1.0);
        assert!(Scene::calm(70).after(20, 60, 800, true).lateness > 10.0);
    }

    #[test]
    fn a_window_aims_at_less_lateness_than_it_takes_to_begin_one() {
        let [without, with] = [false, true].map(|it| Scene::calm(70).after(1, 200, 140, it).lateness);
        assert!(without < 1.0 && with > 1.0);
    }

    #[test]
    fn a_longer_way_to_another_region_is_no_queue() {
        let mut scene = Scene::calm(70);
        scene.landings.hindrance.detour = Duration::from_millis(140);
        assert_eq!(scene.after(1, 100, 200, true).lateness, 0.0);
        scene.landings.hindrance.detour = Duration::ZERO;
        assert!(scene.after(1, 100, 200, true).lateness > 1.0);
    }

    #[test]
    fn a_slow_disk_is_no_queue_even_on_full_cores_but_excuses_no_long_one() {
        let mut scene = Scene::calm(70);
        scene.landings.hindrance.sync = Duration::from_millis(100);
        for ms in [150, 350, 250].repeat(40) {
            assert_eq!(scene.after(1, 100, ms, true).lateness, 0.0);
        }
        // As much is allowed as if the disk had always been so slow.
        for ms in [450, 500] {
            let [turned, always] =
                [&mut scene, &mut Scene::calm(370)].map(|it| it.after(1, 100, ms, true).lateness);
            assert!((turned - always).abs() < 0.01 && (turned > 1.0) == (ms > 490), "{turned} and {always}");
        }
        scene.landings.hindrance.sync = Duration::from_secs(5);
        assert!(scene.after(1, 100, 800, true).lateness > 1.0);
        scene.landings.hindrance.sync = Duration::ZERO;
        assert!(scene.after(1, 100, 150, true).lateness > 1.0);
    }

    #[test]
    fn the_idler_a_node_is_the_later_its_landings_may_be() {
        for (busy, ms, is_late) in
            [(0.4, 60_000, false), (0.6, 300, false), (0.6, 800, true), (0.8, 300, true)]
        {
            let mut scene = Scene { busy, ..Scene::calm(70) };
            assert_eq!(scene.after(10, 100, ms, true).lateness > 1.0, is_late, "{ms} ms at {busy}");
        }
    }

    #[test]
    fn a_long_queue_says_at_once_how_many_calls_the_node_can_bear() {
        let mut scene = Scene::calm(70);
        assert_eq!(scene.after(1, 100, 80, true).bearable(100.0), None);
        // 1,000 a second, which may take a third more than 70 ms.
        let late = scene.after(1, 100, 800, true);
        assert_eq!([1600.0, 800.0, 20.0].map(|it| late.bearable(it).unwrap().round()), [187.0, 93.0, 93.0]);
    }

    #[test]
    fn landings_that_are_slow_at_best_may_vary_more() {
        let mut scene = Scene::calm(400);
        assert!(scene.after(1, 100, 500, false).lateness < 1.0);
        assert!(scene.after(1, 100, 700, false).lateness > 1.0);
    }
}
