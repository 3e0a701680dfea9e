//! Durations, kept to within 1%, in a form that adds up across seconds and machines.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const SIGNIFICANT_BITS: u32 = 8;

/// Counts by microseconds, rounded up. It is sparse, because a long run keeps thousands of these.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

/// In milliseconds, and all 0 if nothing was counted.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Histogram {
    pub fn record(&mut self, time: Duration) {
        let micros = time.as_micros() as u64;
        let step = 1 << (u64::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.0.entry(micros.next_multiple_of(step)).or_default() += 1;
    }

    pub fn merge(&mut self, other: &Histogram) {
        other.0.iter().for_each(|(&micros, count)| *self.0.entry(micros).or_default() += count);
    }

    pub fn percentiles(&self) -> Percentiles {
        let count: u64 = self.0.values().sum();
        let at = |thousandths: u64| {
            let (rank, mut seen) = ((count * thousandths).div_ceil(1000), 0);
            let found = self.0.iter().find(|(_, count)| {
                seen += *count;
                seen >= rank
            });
            found.map_or(0.0, |(&micros, _)| micros as f64 / 1000.0)
        };
        Percentiles { count, p50_ms: at(500), p99_ms: at(990), p999_ms: at(999), max_ms: at(1000) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_never_low_and_within_one_percent() {
        let mut halves = [Histogram::default(), Histogram::default()];
        (1..=10_000).for_each(|ms| halves[ms as usize % 2].record(Duration::from_millis(ms)));
        let [mut whole, other] = halves;
        whole.merge(&other);
        let Percentiles { count, p50_ms, p99_ms, p999_ms, max_ms } = whole.percentiles();
        assert_eq!(count, 10_000);
        for (found, exact) in [(p50_ms, 5000.0), (p99_ms, 9900.0), (p999_ms, 9990.0), (max_ms, 10_000.0)] {
            assert!((exact..exact * 1.01).contains(&found), "{found} for {exact}");
        }
    }
}
