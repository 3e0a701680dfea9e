//! How a retired group's seats are let go: other nodes get copies of all that they keep, and the layout then notes
//! that they keep nothing. See `journal/dissolving-a-group.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::{Cut, Group, Layout, NodeId, Result, codec, fail};

/// Starts the name of an entry among the layout's nodes that has a dissolved group and its packs.
const DISSOLVED: &str = "dissolved ";
/// The same for a group and a node that no longer keeps its copy.
const RELIEVED: &str = "relieved ";

impl Layout {
    /// The groups whose packs the seats of `group` can give up. A copy that writes wait for is not among them: one
    /// could be acknowledged on its word just as it goes.
    pub fn bequests(&self, group: usize) -> Vec<usize> {
        let is_bequest = |&index: &usize| {
            let kept = &self.groups[index];
            kept.holders().any(|id| self.groups[group].seats.contains(&id))
                && (index == group || self.home_of(kept).is_none())
        };
        (0..self.groups.len()).filter(is_bequest).collect()
    }

    /// Gives out copies of those, so that each has as many holders without the seats of `group` as it has seats, and
    /// some in each region. Each group has `sizes` bytes. `room` has the nodes that can take more, and how much.
    pub fn name_heirs(
        &mut self,
        group: usize,
        sizes: &BTreeMap<usize, u64>,
        mut room: BTreeMap<NodeId, u64>,
    ) -> Result<()> {
        let Group { seats: leaving, retired, .. } = self.groups[group].clone();
        if !retired {
            fail!(Invalid, "group {group} still takes writes"; "run `ogv cluster retire --group {group}` first");
        } else if leaving.len() == 1 {
            fail!(
                Invalid, "group {group} has one seat, which would take writes again if it started on an old disk";
                "to give up its machine, use `ogv cluster replace`"
            );
        }
        for index in self.bequests(group) {
            let (size, seats) = (sizes.get(&index).copied().unwrap_or(0), self.groups[index].seats.clone());
            // Last, all regions together.
            for region in self.regions().into_iter().map(Some).chain([None]) {
                let is_there = |id: &NodeId| region.as_ref().is_none_or(|it| self.node(*id).region == *it);
                let kept = &self.groups[index];
                let staying = kept.holders().filter(|id| is_there(id) && !leaving.contains(id)).count();
                let wanted = seats.iter().filter(|id| is_there(id)).count().max(1);
                let mut able = Vec::from_iter(room.keys().copied().filter(is_there));
                able.retain(|id| !leaving.contains(id) && !kept.places().any(|it| it == *id));
                let has_able = !able.is_empty();
                able.retain(|id| room[id] >= size);
                // A hub that takes writes stays anyway. Any other node could not be removed afterwards.
                able.sort_by_key(|&id| {
                    (!self.takes_writes(id), self.has_been_seated(id), Reverse(room[&id]))
                });
                able.truncate(wanted.saturating_sub(staying));
                if staying + able.len() < if region.is_some() { 1 } else { wanted } {
                    let place = region.map_or("the cluster".into(), |it| format!("region {it}"));
                    if has_able && room.iter().any(|(_, room)| *room < size) {
                        fail!(
                            Invalid, "the {size} bytes of group {index} would fill a disk over 80% wherever {place} could keep them";
                            "make room, or add a node"
                        );
                    }
                    fail!(
                        Invalid, "{place} would have too few copies of group {index}";
                        "add a node, or wait until the others are ready and have no alarm"
                    );
                }
                for heir in able {
                    room.entry(heir).and_modify(|room| *room -= size);
                    self.groups[index].copies.push(heir);
                }
            }
        }
        Ok(())
    }

    /// Lets the seats of `group` go, which has saved `packs` and no more. A node takes this from an admin only once the
    /// [heirs](Layout::name_heirs) have everything.
    pub fn dissolve(&mut self, group: usize, packs: &Cut) {
        let seats = self.groups[group].seats.clone();
        for index in self.bequests(group) {
            if index == group {
                let own = packs.iter().filter(|last| self.group_of(last.stream) == Some(group));
                self.note(format!("{DISSOLVED}{group} {}", hex::encode(codec::encode(&Cut::from_iter(own)))));
            } else {
                for seat in Vec::from_iter(self.groups[index].holders().filter(|id| seats.contains(id))) {
                    self.note(format!("{RELIEVED}{index} {}", seat.0));
                }
            }
        }
        self.read_departures();
    }

    /// Whether some node keeps a group's packs in `before`, and not in this layout.
    pub fn lets_holders_go(&self, before: &Layout) -> bool {
        self.groups.iter().zip(&before.groups).any(|(group, before)| group.lacks_a_holder_of(before))
    }

    /// Sets the fields of the groups that are stored as notes, so that earlier releases still read the layout.
    pub(crate) fn read_departures(&mut self) {
        for group in &mut self.groups {
            (group.dissolved, group.relieved) = Default::default();
        }
        for note in self.nodes.iter().filter(|node| node.is_removed()) {
            let about = |kind| {
                let (group, rest) = note.name.strip_prefix(kind)?.split_once(' ')?;
                Some((group.parse().ok().filter(|&it: &usize| it < self.groups.len())?, rest))
            };
            if let Some((group, packs)) = about(DISSOLVED) {
                let packs = hex::decode(packs).ok().and_then(|bytes| codec::decode(&bytes).ok());
                self.groups[group].dissolved = self.groups[group].dissolved.take().or(packs);
            } else if let Some((group, node)) = about(RELIEVED) {
                self.groups[group].relieved.extend(node.parse().ok().map(NodeId));
            }
        }
    }
}

impl Group {
    pub fn lacks_a_holder_of(&self, before: &Group) -> bool {
        before.holders().any(|id| !self.holders().any(|holder| holder == id))
    }
}
