//! A node's account of itself.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Cut, NodeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Ready,
    /// Serving, but not yet caught up with every member of its group: it is that group's one fault.
    Recovering,
    /// Catching up. It neither votes nor answers from its own data.
    Starting,
    Unreachable,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: NodeId,
    pub health: Health,
    pub layout_version: u64,
    /// What its view has applied.
    pub cut: Cut,
    /// Saved packs that it knows of and has not applied.
    pub lag: u64,
    /// What it found wrong with itself, such as a failed audit or disk.
    pub alarms: Vec<String>,
    /// Counters and gauges, by name. Counters end in `_total`.
    pub metrics: BTreeMap<String, f64>,
    /// The calls that it has had since it started, by kind.
    pub calls: BTreeMap<String, CallFigures>,
}

/// The calls of one kind that have ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallFigures {
    /// A histogram of the time from arrival to answer. The last count is of those above every bound.
    pub answered: [u64; CallFigures::BOUNDS_MICROS.len() + 1],
    /// The sum of those times.
    pub micros: u64,
    /// Told to come back, or refused as `overloaded`.
    pub put_off: u64,
    pub failed: u64,
    /// Given up because the caller had gone.
    pub abandoned: u64,
    /// The processor time of all, from a sample.
    pub cpu_micros: u64,
}

impl CallFigures {
    /// The longest time in each bucket of the histogram.
    pub const BOUNDS_MICROS: [u64; 16] = [
        100, 250, 500, 1000, 2500, 5000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
        2_500_000, 5_000_000, 10_000_000,
    ];

    /// However they ended.
    pub fn calls(&self) -> u64 {
        self.answered.iter().sum::<u64>() + self.put_off + self.failed + self.abandoned
    }

    /// The least bound within which this `share` of the answers came, or else the greatest.
    pub fn quantile_micros(&self, share: f64) -> u64 {
        let (wanted, mut within) = (share * self.answered.iter().sum::<u64>() as f64, 0);
        let reaches = |count: &u64| {
            within += count;
            within as f64 >= wanted
        };
        let last = Self::BOUNDS_MICROS.len() - 1;
        Self::BOUNDS_MICROS[self.answered[..last].iter().position(reaches).unwrap_or(last)]
    }

    /// Adds what one node has counted between two looks at it.
    pub fn add_rise(&mut self, before: &Self, now: &Self) {
        let rise = |count: &dyn Fn(&Self) -> u64| count(now).saturating_sub(count(before));
        self.answered.iter_mut().enumerate().for_each(|(at, sum)| *sum += rise(&|it| it.answered[at]));
        self.micros += rise(&|it| it.micros);
        self.put_off += rise(&|it| it.put_off);
        self.failed += rise(&|it| it.failed);
        self.abandoned += rise(&|it| it.abandoned);
        self.cpu_micros += rise(&|it| it.cpu_micros);
    }
}
