//! Finds the highest rate that holds, by doubling and then halving the gap.

use ogv_core::Result;

use crate::{Bench, Event, Options, Step, Summary};

const FIRST_RATE: f64 = 1000.0;
const LOWEST_RATE: f64 = 50.0;
const STEP_SECONDS: u32 = 2;
/// The search ends when a rate that failed is within this factor of one that held.
const PRECISION: f64 = 1.2;
/// A change to one file takes one round trip. Over 1% change several, and take about so many however light the load is.
const ROUND_TRIPS: f64 = 3.0;
/// How far a 99th percentile may lie beyond those.
const HEADROOM_MS: f64 = 100.0;

impl Bench {
    /// The run at the highest rate that held, or at the lowest tried if none did. A wrong answer ends the search.
    #[ogv_core::boxed(?Send)]
    pub async fn search(&self, options: &Options) -> Result<Summary> {
        let lowest = options.hot_rate.map_or(LOWEST_RATE, |hot| hot.max(LOWEST_RATE));
        let (mut rate, mut failed, mut floor_ms) = (FIRST_RATE.max(lowest), f64::INFINITY, f64::INFINITY);
        let (mut best, mut steps) = (None::<Summary>, Vec::new());
        loop {
            let load = options.load(rate, STEP_SECONDS)?;
            let summary = Summary::of(&[self.run(&load, None, None).await?], &Default::default())?;
            let whole = &summary.whole;
            floor_ms =
                floor_ms.min(whole.regions.iter().map(|each| each.from_submit.p50_ms).fold(0.0, f64::max));
            let held = whole.failed + whole.missed + whole.wrong == 0
                && is_prompt(whole.one_file_p99_ms, whole.p99_ms, floor_ms)
                && summary.drain_ms.is_some();
            let step = Step { rate, landed_per_s: whole.landed_per_s, p99_ms: whole.p99_ms, held };
            (self.watcher)(Event::Tried(&step));
            steps.push(step);
            // The first step meets cold caches, so it gets a second try.
            if !held && whole.wrong == 0 && steps.len() == 1 {
                continue;
            }
            if whole.wrong > 0 || !held && best.is_none() && rate <= lowest {
                return Ok(Summary { steps, ..summary });
            }
            if held {
                best = Some(summary)
            } else {
                failed = rate
            }
            rate = match best.take_if(|best| failed <= best.load.rate * PRECISION) {
                Some(best) => return Ok(Summary { steps, ..best }),
                None => match &best {
                    Some(best) => (best.load.rate * failed).sqrt().min(best.load.rate * 2.0).round(),
                    None => (rate / 4.0).max(lowest),
                },
            };
        }
    }
}

/// `round_trip_ms` is the slowest region's median from submitting to landed, at the lightest load.
fn is_prompt(one_file_p99_ms: f64, p99_ms: f64, round_trip_ms: f64) -> bool {
    one_file_p99_ms <= round_trip_ms + HEADROOM_MS && p99_ms <= ROUND_TRIPS * round_trip_ms + HEADROOM_MS
}

#[test]
fn a_calm_cluster_is_prompt_however_far_apart_its_regions_are_and_a_queue_is_not() {
    assert!(is_prompt(10.0, 20.0, 3.0) && is_prompt(130.0, 260.0, 105.0) && is_prompt(340.0, 780.0, 305.0));
    assert!(!is_prompt(10.0, 150.0, 3.0) && !is_prompt(130.0, 500.0, 105.0));
    assert!(!is_prompt(210.0, 260.0, 105.0), "changes to one file queue");
}
