//! Which releases a cluster's regions and clients run, and what comes next in an upgrade.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::Result;
use ogv_core::api::{Health, NodeStatus};
use ogv_core::{Layout, Placement, Release};
use serde::Serialize;

use crate::output::{Out, Safe};

#[derive(Serialize)]
pub struct Releases {
    /// The oldest first.
    releases: Vec<InUse>,
    /// Why the cluster cannot be upgraded one region at a time.
    stops_because: Option<String>,
    next_step: Option<String>,
}

#[derive(Default, Serialize)]
struct InUse {
    release: String,
    /// Those in which some node runs it.
    regions: Vec<String>,
    /// A client has one or more. Those of HTTP, which need no upgrade, are left out.
    client_connections: u64,
}

pub fn release_of(status: &NodeStatus) -> Option<Release> {
    status.metrics.get("release").map(|&number| Release(number as u16))
}

impl Releases {
    /// As a program of the release `own` sees it, which does not count itself.
    pub fn of(layout: &Layout, statuses: &[NodeStatus], own: Release) -> Self {
        let mut in_use = BTreeMap::<Release, InUse>::new();
        for (release, status) in statuses.iter().filter_map(|it| Some((release_of(it)?, it))) {
            let (entry, region) = (in_use.entry(release).or_default(), &layout.node(status.node).region);
            entry.release = release.to_string();
            entry.regions.extend((!entry.regions.contains(region)).then(|| region.clone()));
            entry.client_connections += status.metrics.get("client_connections").map_or(0, |&it| it as u64);
        }
        in_use.entry(own).and_modify(|it| it.client_connections = it.client_connections.saturating_sub(1));
        let mut all = Self {
            releases: in_use.into_values().collect(),
            stops_because: needs_a_region(layout),
            next_step: None,
        };
        all.next_step = all.next_step(layout, statuses);
        all
    }

    fn next_step(&self, layout: &Layout, statuses: &[NodeStatus]) -> Option<String> {
        let (newest, older) = self.releases.split_last()?;
        let (release, unready) = (&newest.release, statuses.iter().find(|it| it.health != Health::Ready));
        let mut left = Vec::from_iter(older.iter().flat_map(|it| &it.regions));
        // Only a seat takes writes, and only from its own release. So each release needs one while it has clients.
        let has_a_seat = |region: &String| layout.in_region(region).any(|node| layout.takes_writes(node));
        left.sort_by_key(|&region| (has_a_seat(region), layout.in_region(region).count(), region));
        let is_below = |it: &NodeStatus| it.metrics.get("feature_level") < it.metrics.get("supported_level");
        let Some(next) = left.first() else {
            return (unready.is_none() && statuses.iter().all(is_below)).then(|| {
                "run `ogv cluster upgrade`, after which no node can go back to an earlier release".into()
            });
        };
        let clients: u64 = older.iter().map(|it| it.client_connections).sum();
        Some(if self.stops_because.is_some() {
            format!("stop all nodes, and start them on {release}")
        } else if let Some(region) = left.iter().find(|region| newest.regions.contains(region)) {
            format!("start the other nodes of {region} on {release} too")
        } else if let Some(status) = unready {
            format!("wait until {} is ready", layout.node(status.node).name)
        } else if !newest.regions.iter().any(has_a_seat) {
            format!("upgrade the nodes of {next}, and no clients yet, as no node of {release} takes writes")
        } else if left.len() > 1 {
            format!(
                "upgrade the clients in {} to {release}, and then the nodes of {next}",
                newest.regions.join(", ")
            )
        } else if clients > 0 {
            format!("upgrade the remaining clients to {release}, as only {next} serves them")
        } else {
            format!("upgrade the nodes of {next} to {release}")
        })
    }

    pub fn print(&self, out: &mut Out) -> Result<()> {
        writeln!(out)?;
        for InUse { release, regions, client_connections } in &self.releases {
            let regions = regions.join(", ");
            writeln!(
                out,
                "Release {release}: {}. Connections of clients: {client_connections}.",
                Safe::new(&regions)
            )?;
        }
        match &self.stops_because {
            Some(cause) => writeln!(out, "An upgrade stops this cluster, because {}.", Safe::new(cause))?,
            None => writeln!(out, "It can be upgraded one region at a time.")?,
        }
        if let Some(step) = &self.next_step {
            writeln!(out, "Next: {}.", Safe::new(step))?;
        }
        Ok(())
    }
}

/// Why the others cannot go on while some region is down, or why some region cannot serve with only its own views.
fn needs_a_region(layout: &Layout) -> Option<String> {
    let regions = layout.regions();
    if regions.len() < 3 {
        return Some("it has fewer than three regions".into());
    } else if layout.placement == Placement::Regional {
        return Some("with regional placement, a region's groups and its home cannot be spared".into());
    }
    let groups = || layout.groups.iter().enumerate();
    regions.iter().find_map(|region| {
        let is_here = |node| layout.node(node).region == *region;
        let needing = groups().find(|(_, group)| {
            !group.retired && group.seats.iter().filter(|&&seat| !is_here(seat)).count() < group.majority()
        });
        let lacking = groups().find(|(_, group)| !group.holders().any(is_here));
        (needing.map(|(index, _)| format!("group {index} has no majority without {region}")))
            .or(lacking.map(|(index, _)| format!("{region} keeps no copy of group {index}")))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout(placement: Placement, regions: &str) -> Layout {
        let nodes =
            regions.chars().enumerate().map(|(at, it)| (format!("{it}{at}"), it.into(), at.to_string()));
        Layout::plan(ogv_core::ClusterId(1), Default::default(), placement, nodes)
    }

    /// Each node is `o` for the old release, `n` for the new, or `s` for the new and starting.
    fn next_step(layout: &Layout, nodes: &str, clients: f64, level: f64) -> String {
        let status = |(node, state)| NodeStatus {
            node,
            health: if state == 's' { Health::Starting } else { Health::Ready },
            metrics: [
                ("release", if state == 'o' { 12.0 } else { 14.0 }),
                ("client_connections", clients),
                ("feature_level", level),
                ("supported_level", if state == 'o' { 5.0 } else { 6.0 }),
            ]
            .map(|(name, value)| (name.into(), value))
            .into(),
            layout_version: 0,
            cut: Default::default(),
            lag: 0,
            alarms: Vec::new(),
            calls: Default::default(),
        };
        let statuses = Vec::from_iter(layout.ids().zip(nodes.chars()).map(status));
        Releases::of(layout, &statuses, Release(14)).next_step.unwrap_or_default()
    }

    #[test]
    fn each_step_of_an_upgrade_is_named_in_turn() {
        let layout = layout(Placement::Global, "abcabb");
        for (nodes, clients, level, step) in [
            ("oooooo", 1.0, 5.0, ""),
            ("oosooo", 1.0, 5.0, "wait until c2 is ready"),
            ("oonooo", 1.0, 5.0, "upgrade the clients in c to 0.7, and then the nodes of a"),
            ("nonooo", 1.0, 5.0, "start the other nodes of a on 0.7 too"),
            ("nonnoo", 1.0, 5.0, "upgrade the remaining clients to 0.7, as only b serves them"),
            ("nonnoo", 0.0, 5.0, "upgrade the nodes of b to 0.7"),
            (
                "nnnnnn",
                1.0,
                5.0,
                "run `ogv cluster upgrade`, after which no node can go back to an earlier release",
            ),
            ("nnnnnn", 1.0, 6.0, ""),
        ] {
            assert_eq!(next_step(&layout, nodes, clients, level), step, "{nodes}");
        }
    }

    #[test]
    fn no_clients_are_sent_to_a_release_without_a_seat_or_left_with_one() {
        let layout = layout(Placement::Global, "abcd");
        for (nodes, step) in [
            ("ooon", "upgrade the nodes of a, and no clients yet, as no node of 0.7 takes writes"),
            ("nooo", "upgrade the clients in a to 0.7, and then the nodes of d"),
        ] {
            assert_eq!(next_step(&layout, nodes, 1.0, 5.0), step);
        }
    }

    #[test]
    fn a_cluster_that_cannot_lose_a_region_is_told_so() {
        for regions in ["abc", "abcabc", "abcd"] {
            assert_eq!(needs_a_region(&layout(Placement::Global, regions)), None, "{regions}");
        }
        let mut grown = layout(Placement::Global, "aaa");
        grown.add_nodes(["b", "c"].map(|it| (it.into(), it.into(), it.into())));
        assert_eq!(needs_a_region(&grown).unwrap(), "group 0 has no majority without a");
        for layout in [layout(Placement::Global, "abab"), layout(Placement::Regional, "abca")] {
            assert!(needs_a_region(&layout).is_some());
            assert_eq!(next_step(&layout, "nooo", 0.0, 5.0), "stop all nodes, and start them on 0.7");
        }
    }
}
