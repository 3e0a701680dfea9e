//! The unit that stores sync and copy.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Cut, Position, Signed};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    pub position: Position,
    /// What this pack rests on in other streams, beyond what the packs before it rest on. Joined with
    /// theirs it is closed: it holds everything that its own packs rest on.
    pub rests_on: Cut,
    /// Encoded operations, parents first.
    pub ops: Vec<Bytes>,
    /// When it was sealed, by the cluster's clock. Before release 0.4 packs did not say.
    pub time: Option<u64>,
}

impl Pack {
    /// For a pack that has no time. It is bounded, or one wrong clock would set the time of every later pack.
    pub fn time_by_stamps(pack: &[Signed]) -> u64 {
        const START_OF_2027: u64 = 1_798_761_600_000;
        pack.iter().map(|signed| signed.op.stamp).max().unwrap_or(0).min(START_OF_2027)
    }
}
