//! What a change of layout must know about disks that no admin has called new.

use anyhow::Result;
use ogv_core::api::{Health, NodeStatus};
use ogv_core::{Layout, NodeId, fail};

use crate::output;

const MARK: &str = "if their volumes are late, mount those and restart. Otherwise run `ogv node FOLDER --data DATA --new-disk` for each";

/// The nodes that give a metric this value.
fn having(statuses: &[NodeStatus], metric: &str, value: f64) -> Vec<NodeId> {
    statuses.iter().filter(|it| it.metrics.get(metric) == Some(&value)).map(|it| it.node).collect()
}

fn names(layout: &Layout, nodes: impl IntoIterator<Item = NodeId>) -> String {
    Vec::from_iter(nodes.into_iter().map(|id| &*layout.node(id).name)).join(", ")
}

/// Opens the groups that the cluster's size calls for, on nodes that are ready, `is_free` and able to begin one. All
/// else waits for a group that has not begun.
pub fn open_groups(layout: &mut Layout, statuses: &[NodeStatus], is_free: impl Fn(NodeId) -> bool) {
    let is_ready = |id| is_free(id) && statuses.iter().any(|it| it.node == id && it.health == Health::Ready);
    let able = having(statuses, "store_may_be_seated", 1.0);
    let mut wished = layout.clone();
    wished.open_groups(is_ready);
    layout.open_groups(|id| is_ready(id) && able.contains(&id));
    if layout.groups.len() < wished.groups.len() {
        let left_out =
            layout.members().filter(|&id| wished.seat_of(id).is_some() && layout.seat_of(id).is_none());
        let left_out = names(layout, left_out.filter(|id| !able.contains(id)));
        output::warn(&format!(
            "these nodes get no seats, as their disks are not known to be marked: {left_out}; {MARK}"
        ));
    }
}

/// Refuses to give up packs that may only be on volumes which are not mounted.
pub fn require_none_hidden(layout: &Layout, statuses: &[NodeStatus]) -> Result<()> {
    if !having(statuses, "store_may_lack_packs", 1.0).is_empty() {
        let unmarked = names(layout, having(statuses, "store_disk_unmarked", 1.0));
        fail!(Invalid, "nothing is given up, as these nodes began on empty disks, which may be mount points: {unmarked}"; "{MARK}");
    }
    Ok(())
}

/// Refuses to let a region write by itself whose seats of some group are all unmarked, since it could not.
pub fn require_lasting_homes(layout: &Layout, statuses: &[NodeStatus]) -> Result<()> {
    let unmarked = having(statuses, "store_disk_unmarked", 1.0);
    for group in layout.groups.iter().filter(|it| !it.retired) {
        let home = layout.home_of(group);
        let at_home =
            Vec::from_iter(group.seats.iter().copied().filter(|&id| home == Some(&layout.node(id).region)));
        if !at_home.is_empty() && at_home.iter().all(|id| unmarked.contains(id)) {
            let names = names(layout, at_home);
            fail!(Invalid, "no write may rest on these nodes alone, as they began on empty disks: {names}"; "{MARK}");
        }
    }
    Ok(())
}
