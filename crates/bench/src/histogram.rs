//! Durations, kept to within 1%, in a form that adds up across seconds and machines.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use hdrhistogram::serialization::{Deserializer, Serializer, V2Serializer};
use serde::{Deserialize, Serialize};

const SIGNIFICANT_DIGITS: u8 = 2;
const GROWS: &str = "a histogram grows to hold any time";

/// Counts by microseconds. In a report it is HdrHistogram's own encoding, in Base64.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Histogram(hdrhistogram::Histogram<u32>);

/// In milliseconds, rounded up, and all 0 if nothing was counted.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is allowed"))
    }
}

impl Histogram {
    pub fn record(&mut self, time: Duration) {
        self.0.record(time.as_micros() as u64).expect(GROWS);
    }

    pub fn merge(&mut self, other: &Histogram) {
        self.0.add(&other.0).expect(GROWS);
    }

    /// Adds `other`'s times, each as `change` makes it.
    pub fn merge_as(&mut self, other: &Histogram, change: impl Fn(Duration) -> Duration) {
        for each in other.0.iter_recorded() {
            let time = change(Duration::from_micros(each.value_iterated_to()));
            self.0.record_n(time.as_micros() as u64, each.count_at_value()).expect(GROWS);
        }
    }

    pub fn percentiles(&self) -> Percentiles {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|share| self.0.value_at_quantile(share) as f64 / 1000.0);
        Percentiles { count: self.0.len(), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

impl From<Histogram> for String {
    fn from(histogram: Histogram) -> String {
        let mut bytes = Vec::new();
        V2Serializer::new().serialize(&histogram.0, &mut bytes).expect("a vector takes any bytes");
        STANDARD_NO_PAD.encode(bytes)
    }
}

impl TryFrom<String> for Histogram {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let bytes = STANDARD_NO_PAD.decode(text).unwrap_or_default();
        let mut read = Deserializer::new().deserialize(&mut &bytes[..]).or(Err("this is not a histogram"))?;
        hdrhistogram::Histogram::auto(&mut read, true);
        Ok(Self(read))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_percentiles_are_never_low_and_within_one_percent() {
        let mut halves = [Histogram::default(), Histogram::default()];
        (1..=10_000).for_each(|ms| halves[ms as usize % 2].record(Duration::from_millis(ms)));
        let [mut whole, other] = halves.map(|half| Histogram::try_from(String::from(half)).unwrap());
        whole.merge(&other);
        let Percentiles { count, p50_ms, p99_ms, p999_ms, max_ms } = whole.percentiles();
        assert_eq!(count, 10_000);
        for (found, exact) in [(p50_ms, 5000.0), (p99_ms, 9900.0), (p999_ms, 9990.0), (max_ms, 10_000.0)] {
            assert!((exact..exact * 1.01).contains(&found), "{found} for {exact}");
        }
    }
}
