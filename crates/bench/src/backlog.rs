//! How many operations were due and had not ended, and when a pile of them was gone.

use serde::Serialize;

use crate::load::Load;
use crate::record::{Count, Slice, Timing};

/// A backlog is more than this much of the load, or an arrival that waits this long to begin.
const SECONDS: f64 = 1.0;

/// The largest of a run.
#[derive(Debug, PartialEq, Serialize)]
pub struct Backlog {
    pub operations: u64,
    pub at_second: u32,
    /// The start of the first later step of the load that had none.
    pub gone_at_second: Option<u32>,
}

pub fn after_each(slices: &[Slice]) -> impl Iterator<Item = u64> {
    slices.iter().scan((0, 0), |(due, ended), slice| {
        let ends = [Count::Landed, Count::LandedLate, Count::Failed, Count::Missed];
        *due += slice.count(Count::Due);
        *ended += ends.map(|end| slice.count(end)).iter().sum::<u64>();
        Some(due.saturating_sub(*ended))
    })
}

impl Backlog {
    pub fn of(slices: &[Slice], width: u32, load: &Load) -> Option<Self> {
        let is_large = |operations: u64| operations as f64 > SECONDS * load.rate;
        let steps =
            Vec::from_iter((0..load.seconds).step_by(width as usize).zip(slices).zip(after_each(slices)));
        let &((peak, _), operations) = steps.iter().max_by_key(|(_, operations)| *operations)?;
        // A few clients, such as the hot file's, may be far behind when the count is small.
        let has_waited = |slice: &Slice| {
            slice
                .times
                .get(&Timing::Waiting)
                .is_some_and(|times| times.percentiles().max_ms > SECONDS * 1000.0)
        };
        let gone = steps
            .iter()
            .find(|((second, slice), left)| *second > peak && !is_large(*left) && !has_waited(slice));
        let gone_at_second = gone.map(|((second, _), _)| *second);
        is_large(operations).then_some(Self { operations, at_second: peak + width, gone_at_second })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::load::Options;

    #[test]
    fn a_backlog_is_gone_once_it_is_small_and_no_arrival_has_waited() {
        let slices = [(95, 0), (0, 0), (0, 0), (250, 2), (150, 2), (105, 0)].map(|(landed, waited)| {
            let mut slice = Slice::default();
            slice.add(Count::Due, 100);
            slice.add(Count::Landed, landed);
            slice.time(Timing::Waiting).record(Duration::from_secs(waited));
            slice
        });
        let load = Options::default().load(100.0, 6).unwrap();
        let largest = |gone_at_second| Some(Backlog { operations: 205, at_second: 3, gone_at_second });
        assert_eq!(Vec::from_iter(after_each(&slices)), [5, 105, 205, 55, 5, 0]);
        assert_eq!(Backlog::of(&slices, 1, &load), largest(Some(5)));
        assert_eq!(Backlog::of(&slices[..5], 1, &load), largest(None));
        assert_eq!(Backlog::of(&slices[..1], 1, &load), None);
    }
}
