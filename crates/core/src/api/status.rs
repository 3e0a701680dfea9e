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
}
