//! The admin who says which disks are new. A machine's first disk is marked. One that replaces it stays unmarked, through
//! all restarts, until an alarm asks for the mark and the manual allows it.

use std::collections::BTreeSet;

use ogv_core::NodeId;
use ogv_disk::{Disk, MemoryDisk};

use crate::process::Time;
use crate::world::World;

/// It is a file, so that it goes with every copy of the disk.
const UNMARKED: &str = "unmarked";
const ALARMS_READ_EVERY: Time = 3000;

#[derive(Default)]
pub struct Marking {
    pub has_admin: bool,
    /// The groups of which any view has ever had a pack.
    used: BTreeSet<usize>,
}

pub fn unmarked_disk(seed: u64) -> MemoryDisk {
    let disk = MemoryDisk::new(seed);
    disk.replace(UNMARKED, &[]).expect("a new disk is sound");
    disk
}

pub fn is_marked(disk: &MemoryDisk) -> bool {
    disk.list("").is_ok_and(|names| !names.iter().any(|name| name == UNMARKED))
}

impl World {
    pub fn note_used_groups(&mut self, node: NodeId) {
        let Some(status) = self.status(node) else { return };
        let used = Vec::from_iter(status.cut.iter().filter_map(|last| self.layout().group_of(last.stream)));
        self.marking.used.extend(used);
    }

    pub fn heed_alarms_about_disks(&mut self) {
        if !self.marking.has_admin || self.now % ALARMS_READ_EVERY >= self.step {
            return;
        }
        for node in (0..self.machines.len() as u16).map(NodeId) {
            if !is_marked(&self.machine(node).disk)
                && self.is_asked_to_mark(node)
                && self.machine(node).disk.remove(UNMARKED).is_ok()
            {
                self.tell(format!("node {}'s disk is marked as new", node.0));
                self.process(node).and_then(|process| process.inspect(|it| it.note_new_disk()));
            }
        }
    }

    fn is_asked_to_mark(&mut self, node: NodeId) -> bool {
        let alarms = self.status(node).map(|status| status.alarms.concat()).unwrap_or_default();
        alarms.contains("began on empty disks")
            || alarms.contains("not marked as new") && self.may_found(node)
    }

    /// Whether its group has never had a pack, and has too few marked disks to begin.
    fn may_found(&mut self, node: NodeId) -> bool {
        (0..self.machines.len() as u16).for_each(|any| self.note_used_groups(NodeId(any)));
        self.layout().seat_of(node).is_some_and(|index| {
            let group = &self.layout().groups[index];
            let marked =
                group.seats.iter().filter(|seat| is_marked(&self.machines[usize::from(seat.0)].disk));
            !self.marking.used.contains(&index) && marked.count() < group.majority()
        })
    }
}
