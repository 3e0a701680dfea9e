//! The unit that stores sync and copy.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Cut, Position};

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
