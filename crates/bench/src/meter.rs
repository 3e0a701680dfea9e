//! What a run costs: the nodes' own metrics, and this process's processor time.

use std::collections::BTreeMap;

use ogv_core::NodeId;
use ogv_core::api::{CallFigures, NodeStatus};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

pub const CPU: &str = "cpu_seconds_total";
pub const CALLS: &str = "client_calls_total";
pub const RECEIVED: &str = "client_bytes_received_total";
pub const SENT: &str = "client_bytes_sent_total";
const MEMORY: &str = "resident_bytes";
const DISK: &str = "disk_bytes";

pub fn own_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Over all nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// How much each counter rose.
    pub counters: BTreeMap<String, f64>,
    /// The calls that ended, by kind.
    #[serde(default)]
    pub calls: BTreeMap<String, CallFigures>,
    pub peak_memory_bytes: f64,
    pub peak_node_memory_bytes: f64,
    pub disk_bytes_before: f64,
    pub disk_bytes: f64,
    pub alarms: Vec<String>,
}

#[derive(Default)]
pub struct Meter {
    last: BTreeMap<NodeId, BTreeMap<String, f64>>,
    last_calls: BTreeMap<NodeId, BTreeMap<String, CallFigures>>,
    pub usage: Usage,
}

impl Meter {
    pub fn sample(&mut self, nodes: Vec<NodeStatus>) {
        let first = self.last.is_empty();
        for NodeStatus { node, metrics, calls, alarms, .. } in
            nodes.into_iter().filter(|node| !node.metrics.is_empty())
        {
            if let Some(last) = self.last.get(&node) {
                let restarted = metrics.get(CPU) < last.get(CPU);
                for (name, now) in metrics.iter().filter(|(name, _)| name.ends_with("_total")) {
                    let before = last.get(name).filter(|_| !restarted).unwrap_or(&0.0);
                    *self.usage.counters.entry(name.clone()).or_default() += now - before;
                }
                let mut last = self.last_calls.remove(&node).filter(|_| !restarted).unwrap_or_default();
                for (kind, now) in &calls {
                    let before = last.remove(kind).unwrap_or_default();
                    self.usage.calls.entry(kind.clone()).or_default().add_rise(&before, now);
                }
            }
            self.last_calls.insert(node, calls);
            self.last.insert(node, metrics);
            for alarm in alarms {
                if self.usage.alarms.len() < 8 && !self.usage.alarms.contains(&alarm) {
                    self.usage.alarms.push(alarm);
                }
            }
        }
        let each = |name| self.last.values().filter_map(move |metrics| metrics.get(name).copied());
        let usage = &mut self.usage;
        usage.peak_memory_bytes = usage.peak_memory_bytes.max(each(MEMORY).sum());
        usage.peak_node_memory_bytes = each(MEMORY).fold(usage.peak_node_memory_bytes, f64::max);
        usage.disk_bytes = each(DISK).sum();
        if first {
            usage.disk_bytes_before = usage.disk_bytes;
        }
    }
}
