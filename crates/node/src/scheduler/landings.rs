//! How late landings are, as a share of what the [window](super::window) allows.
//!
//! A landing is a small write with its read-back. Its time has the queues of all its stages, those of other nodes too, and
//! it is the time in which other edits grow stale. It is late by as much as it takes longer than the quickest did lately.
//!
//! Calls need not be the cause: it may be a slow disk, a longer way, or another program. A window then only lowers the rate.
//! So lateness is excused once it has lasted although hardly more land, or are in hand, than before the window.

use std::time::Duration;

use tokio::time::Instant;

use crate::scheduler::tuning::*;

pub struct Landings {
    /// Their seconds and their number since they were last judged, and when that was.
    noted: (f64, f64),
    judged: Instant,
    /// While the nearest region is lost, they take this much longer without being late.
    pub detour: Duration,
    /// The least mean time in this period, and in the one before.
    quickest: [f64; 2],
    period: Instant,
    /// How many end in a second, and the most that did lately.
    rate: f64,
    best: f64,
    /// How many did over the last seconds in which they were on time, with no window.
    calm_rate: f64,
    /// The seconds by which they lately took longer than the quickest, and how many of those are excused.
    excess: f64,
    excused: f64,
    /// The most that may be, until the cause has gone.
    granted: f64,
    /// For how long they have mostly been late although the window lets few through.
    in_vain: Duration,
    lateness: f64,
}

impl Landings {
    pub fn new(now: Instant) -> Self {
        let (noted, detour, rate, best, calm_rate, excess, excused, in_vain, lateness) = Default::default();
        Self {
            noted,
            judged: now,
            detour,
            quickest: [f64::MAX; 2],
            period: now,
            rate,
            best,
            calm_rate,
            excess,
            excused,
            granted: 0.0,
            in_vain,
            lateness,
        }
    }

    pub fn note(&mut self, time: Duration) {
        self.noted = (self.noted.0 + time.min(LONGEST_LANDING).as_secs_f64(), self.noted.1 + 1.0);
    }

    /// Above 1, they are too late. `busy` is the share of the time in which cores or threads have work.
    pub fn judge(&mut self, busy: f64, has_window: bool, now: Instant) -> f64 {
        let span = now - self.judged;
        if self.noted.1 < FEWEST_LANDINGS && span < LONGEST_LANDING {
            // A stall says nothing until it has ended.
            return if has_window { self.lateness } else { 0.0 };
        }
        let ((seconds, count), kept) = (std::mem::take(&mut self.noted), span.as_secs_f64());
        self.judged = now;
        self.rate = (self.rate * LANDINGS_SMOOTHING + count) / (LANDINGS_SMOOTHING + kept);
        self.best = self.rate.max(self.best * (-span.div_duration_f64(QUICKEST_KEPT)).exp());
        if !has_window && self.lateness <= 1.0 {
            self.calm_rate = (self.calm_rate * CALM_SMOOTHING + count) / (CALM_SMOOTHING + kept);
        }
        self.lateness = 0.0;
        if count < FEWEST_LANDINGS {
            self.excess = 0.0;
            self.excuse(false, span);
            return 0.0;
        }
        // Under a window no landing is quick, and the measure must not creep.
        if now - self.period > QUICKEST_KEPT && !has_window {
            self.period = now;
            self.quickest = [f64::MAX, self.quickest[0]];
        }
        let (mean, [new, old]) = (seconds / count, &mut self.quickest);
        *new = new.min(mean);
        let quickest = new.min(*old);
        let excess = (mean - quickest - self.detour.as_secs_f64()).max(0.0);
        self.excess = (self.excess * LANDINGS_SMOOTHING + excess * kept) / (LANDINGS_SMOOTHING + kept);
        let part = ((busy - BUSY_CORES.start()) / (BUSY_CORES.end() - BUSY_CORES.start())).clamp(0.0, 1.0);
        let allowed = (LATENESS.end() - part * (LATENESS.end() - LATENESS.start())).max(SPREAD * quickest);
        // Nodes feel each other's queues. If all allowed the same, the one that felt them most would be left with nothing.
        let allowed = allowed * (self.best / self.rate).min(MOST_SLOWED);
        let is_throttling = has_window && self.excess > allowed + self.excused;
        let has_shed_all = self.has_shed_all(quickest + self.detour.as_secs_f64());
        // If more calls have used an excuse up, they were the cause after all.
        if has_window && !has_shed_all && self.excess > USED_UP * (allowed + self.excused) {
            self.granted *= (-span.div_duration_f64(USED_UP_KEPT)).exp();
        }
        self.excuse(is_throttling && has_shed_all, span);
        self.lateness =
            excess / (self.excused + if has_window { allowed } else { allowed.max(ONSET_LATENESS) });
        self.lateness
    }

    /// Whether the load is back at what was on time before. A low rate alone does not show that: a collapse has one too.
    fn has_shed_all(&self, quickest: f64) -> bool {
        let rate = (MORE_LANDED * self.calm_rate).max(FEW_THROUGH * self.best);
        let in_hand = MORE_IN_HAND * (rate * (quickest + LATENESS.start())).max(LEAST_WINDOW);
        self.rate < rate && self.rate * (quickest + self.excess) < in_hand
    }

    /// An excuse lasts for as long as its cause.
    fn excuse(&mut self, is_in_vain: bool, span: Duration) {
        self.in_vain = if is_in_vain { self.in_vain + span } else { self.in_vain.saturating_sub(span) };
        let needed = EXCUSE * self.excess;
        let has_surged = self.best > SURGE * self.calm_rate;
        if self.in_vain >= if has_surged { IN_VAIN_AFTER_SURGE } else { IN_VAIN } {
            tracing::info!(seconds = self.excess, "landings are late, and fewer calls do not mend that");
            (self.granted, self.in_vain) = (needed, Duration::ZERO);
        }
        let faded = self.excused * (-span.div_duration_f64(EXCUSE_KEPT)).exp();
        self.excused = needed.max(faded).min(self.granted);
        if self.excused < EXCUSE_ENDED * self.granted {
            (self.granted, self.excused) = (0.0, 0.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Scene(Landings, Instant);

    impl Scene {
        fn calm() -> Self {
            let mut scene = Self(Landings::new(Instant::now()), Instant::now());
            assert_eq!(scene.after(5, 100, 70, false), 0.0);
            scene
        }

        /// The lateness after `seconds` with so many landings of so many milliseconds in each tick, on full cores.
        fn after(&mut self, seconds: u32, count: u32, ms: u64, has_window: bool) -> f64 {
            let tick = |_| {
                self.1 += TICK;
                (0..count).for_each(|_| self.0.note(Duration::from_millis(ms)));
                self.0.judge(1.0, has_window, self.1)
            };
            (0..10 * seconds).map(tick).fold(0.0, |_, last| last)
        }
    }

    #[test]
    fn a_long_overload_does_not_become_the_measure() {
        assert!(Scene::calm().after(600, 100, 200, true) > 1.0);
    }

    #[test]
    fn a_collapse_in_which_few_land_and_many_are_in_hand_is_not_excused() {
        let mut scene = Scene::calm();
        scene.after(10, 100, 70, false);
        assert!(scene.after(20, 60, 800, true) > 10.0);
    }

    #[test]
    fn a_window_aims_at_less_lateness_than_it_takes_to_begin_one() {
        assert!(
            Scene::calm().after(1, 200, 140, false) < 1.0 && Scene::calm().after(1, 200, 140, true) > 1.0
        );
    }

    #[test]
    fn a_longer_way_to_another_region_is_no_queue() {
        let mut scene = Scene::calm();
        scene.0.detour = Duration::from_millis(140);
        assert_eq!(scene.after(1, 100, 200, true), 0.0);
        scene.0.detour = Duration::ZERO;
        assert!(scene.after(1, 100, 200, true) > 1.0);
    }

    #[test]
    fn lateness_that_fewer_calls_do_not_mend_is_excused_for_as_long_as_it_lasts() {
        for (count, ms) in [(20, 500), (95, 180)] {
            let mut scene = Scene::calm();
            scene.after(10, 100, 70, false);
            assert!(scene.after(1, count, ms, false) > 1.0);
            assert!(scene.after(2, count, ms, true) < 0.6);
            // A slow disk is uneven, and its quickest landings must not become the measure.
            for ms in [ms * 6 / 10, ms * 13 / 10, ms].repeat(40) {
                assert!(scene.after(1, 100, ms, false) < 1.0);
            }
            scene.after(20, 100, 70, false);
            assert!(scene.after(1, 200, 180, false) > 1.0);
        }
    }

    #[test]
    fn a_dip_in_a_burst_gets_no_excuse_and_one_that_more_calls_use_up_ends() {
        let mut scene = Scene::calm();
        scene.after(1, 300, 200, false);
        assert!(scene.after(3, 60, 180, true) > 1.0);
        assert!(scene.after(3, 60, 180, true) < 1.0);
        scene.after(3, 200, 320, true);
        assert!(scene.after(1, 200, 160, true) > 1.0);
    }

    #[test]
    fn an_excuse_does_not_outlast_an_idle_time() {
        let mut scene = Scene::calm();
        assert!(scene.after(3, 20, 500, true) < 1.0);
        scene.after(8, 0, 0, false);
        assert!(scene.after(1, 200, 180, false) > 1.0);
    }

    #[test]
    fn landings_that_are_slow_at_best_may_vary_more() {
        let mut scene = Scene(Landings::new(Instant::now()), Instant::now());
        scene.after(5, 100, 400, false);
        assert!(scene.after(1, 100, 500, false) < 1.0 && scene.after(1, 100, 700, false) > 1.0);
    }
}
