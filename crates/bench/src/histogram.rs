//! Durations, kept to within 1%, in a form that adds up across seconds and machines.

use std::collections::BTreeMap;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use ogv_core::codec;
use serde::{Deserialize, Serialize};

const SIGNIFICANT_BITS: u32 = 8;

/// Counts by microseconds, rounded up. It is sparse, because a long run keeps thousands of these.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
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
        *self.0.entry(micros.next_multiple_of(step(micros))).or_default() += 1;
    }

    /// Adds `other`'s times, each less `less`.
    pub fn merge_less(&mut self, other: &Histogram, less: Duration) {
        for (micros, count) in &other.0 {
            *self.0.entry(micros.saturating_sub(less.as_micros() as u64)).or_default() += count;
        }
    }

    pub fn merge(&mut self, other: &Histogram) {
        self.merge_less(other, Duration::ZERO);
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

fn step(micros: u64) -> u64 {
    1 << (u64::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS)
}

/// In a report each count takes about three characters: it follows the steps from the time before it.
impl From<Histogram> for String {
    fn from(histogram: Histogram) -> String {
        let mut last = 0;
        let pairs = histogram.0.into_iter().map(|(micros, count)| {
            let before = std::mem::replace(&mut last, micros);
            ((micros - before) / step(before), count)
        });
        STANDARD_NO_PAD.encode(codec::encode(&Vec::from_iter(pairs)))
    }
}

impl TryFrom<String> for Histogram {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let pairs = STANDARD_NO_PAD.decode(text).ok().and_then(|bytes| codec::decode(&bytes).ok());
        let (pairs, mut micros): (Vec<(u64, u64)>, u64) = (pairs.ok_or("this is not a histogram")?, 0);
        let counts = pairs.into_iter().map(|(steps, count)| {
            micros = micros.saturating_add(steps.saturating_mul(step(micros)));
            (micros, count)
        });
        Ok(Self(counts.collect()))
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
        assert_eq!(Histogram::try_from(String::from(whole.clone())).as_ref(), Ok(&whole));
        let Percentiles { count, p50_ms, p99_ms, p999_ms, max_ms } = whole.percentiles();
        assert_eq!(count, 10_000);
        for (found, exact) in [(p50_ms, 5000.0), (p99_ms, 9900.0), (p999_ms, 9990.0), (max_ms, 10_000.0)] {
            assert!((exact..exact * 1.01).contains(&found), "{found} for {exact}");
        }
    }
}
