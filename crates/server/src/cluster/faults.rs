//! Cuts and delays between the regions of a local cluster, for trying faults on one machine.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use ogv_core::{Layout, NodeId};
use ogv_net::{Condition, Shaped};
use serde::{Deserialize, Serialize};

use crate::files;

pub const FAULTS: &str = "faults.toml";

#[derive(Default, Serialize, Deserialize)]
pub struct Faults {
    pub version: u64,
    /// Each hears from no other region.
    pub cut: BTreeSet<String>,
    /// In milliseconds, for the pairs of regions 1-2, 1-3, 2-3, 1-4 and so on. A short list repeats.
    pub round_trips: Vec<u32>,
}

impl Faults {
    /// The faults of the cluster that holds a node's `folder`.
    pub fn read(folder: &Path) -> Result<Self> {
        Self::read_from(&folder.join("../..").join(FAULTS))
    }

    pub fn read_from(path: &Path) -> Result<Self> {
        if path.try_exists()? { files::read_toml(path) } else { Ok(Self::default()) }
    }

    /// Shapes the connections that node `own` makes. Those that it accepts are shaped by their makers.
    pub fn apply(&self, network: &Shaped, layout: &Layout, own: NodeId) {
        let regions = layout.regions();
        let rank = |region: &String| regions.iter().position(|other| other == region).unwrap_or(0);
        let home = &layout.node(own).region;
        for node in layout.nodes.iter().filter(|node| node.region != *home) {
            let (low, high) = (rank(home).min(rank(&node.region)), rank(home).max(rank(&node.region)));
            let milliseconds = self.round_trips.iter().cycle().nth(high * (high - 1) / 2 + low).unwrap_or(&0);
            let cut = self.cut.contains(home) || self.cut.contains(&node.region);
            network.set(
                &node.address,
                Condition { round_trip: Duration::from_millis((*milliseconds).into()), cut },
            );
        }
    }
}
