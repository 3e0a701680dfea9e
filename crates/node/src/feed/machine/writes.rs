//! Operations that one node admits and another seals.
//!
//! They go to a hub on the next tick, and their positions come back in the message that has their parcels. If the hub
//! fails, they go to the next. An operation that two hubs seal is stored twice and counts once.

use std::sync::Arc;

use ogv_core::{Code, Cut, Error, NodeId, Position, Result, error};
use tokio::time::Instant;

use super::{LinkId, Machine, Output};
use crate::feed::message::Entrant;
use crate::feed::tuning::{SLOW_WRITE, WRITE_PATIENCE, WRITER_REST};

pub struct Write {
    entrant: Entrant,
    checked: Instant,
    began: Instant,
    /// The hubs that have been given it, and the links on which an answer may still come.
    tried: Vec<NodeId>,
    awaited: Vec<LinkId>,
    refusal: Option<Error>,
}

impl Machine {
    pub(super) fn write(&mut self, number: u64, entrant: Entrant, checked: Instant) {
        let (tried, awaited, refusal) = Default::default();
        self.writes.insert(number, Write { entrant, checked, began: self.now, tried, awaited, refusal });
        self.unplaced.push(number);
        self.copies.earn();
        self.is_unsettled |= checked < self.thawed;
    }

    /// Finds each write that needs one a hub that has not had it, in the order in which they came.
    pub(super) fn place_writes(&mut self) {
        if self.unplaced.is_empty() {
            return;
        }
        let mut writers = self.routes.writers.clone();
        writers.sort_by_key(|node| self.peers.get(node).is_some_and(|it| it.rests_until > Some(self.now)));
        self.unplaced.sort_unstable();
        self.unplaced.dedup();
        for number in std::mem::take(&mut self.unplaced) {
            let Some(mut write) = self.writes.remove(&number) else { continue };
            let mut untried = writers.iter().filter(|node| !write.tried.contains(node));
            let found = untried
                .find_map(|&node| Some((node, self.link_to(node).filter(|id| !self.links[id].is_suspect)?)));
            if let Some((node, link)) = found {
                self.expect_answer(link);
                self.links.entry(link).and_modify(|link| link.writes.push_back(number));
                write.tried.push(node);
                write.awaited.push(link);
            } else if write.awaited.is_empty()
                && (write.refusal.is_some() || write.began + SLOW_WRITE <= self.now)
            {
                self.outputs.push(Output::Written(number, Err(write.failure())));
                continue;
            }
            self.writes.insert(number, write);
        }
    }

    /// The link is suspect, or closed. Its writes go elsewhere too.
    pub(super) fn take_writes_from(&mut self, link: LinkId, is_closed: bool) {
        for (number, write) in self.writes.iter_mut().filter(|(_, write)| write.awaited.contains(&link)) {
            write.awaited.retain(|other| !is_closed || *other != link);
            self.unplaced.push(*number);
        }
    }

    pub(super) fn review_writes(&mut self) {
        let late = self.writes.extract_if(.., |_, write| {
            // What was checked before a freeze may be stale after it.
            write.began + WRITE_PATIENCE <= self.now || write.checked < self.thawed
        });
        self.outputs.extend(late.map(|(number, write)| Output::Written(number, Err(write.failure()))));
        let mut slow_hubs = Vec::new();
        for (number, write) in &self.writes {
            let is_slow = write.tried.len() == 1 && write.began + SLOW_WRITE <= self.now;
            slow_hubs.extend(write.tried.first().filter(|_| is_slow));
            // If all disks are slow, a second copy of every write would only make them slower.
            let has_stopped = |hub| {
                self.peers.get(hub).and_then(|it| it.wrote).is_none_or(|at| at + SLOW_WRITE / 2 <= self.now)
            };
            let is_copied = is_slow
                && (write.tried.iter().all(has_stopped)
                    || self.routes.writers.len() > 1 && self.copies.spend(self.now));
            if is_copied || write.awaited.iter().all(|link| self.links[link].is_suspect) {
                self.unplaced.push(*number);
            }
        }
        slow_hubs.into_iter().for_each(|node| self.rest(node));
    }

    fn rest(&mut self, node: NodeId) {
        self.peer(node).rests_until = Some(self.now + WRITER_REST);
    }

    /// The next writes to send on a link, and what their views had seen that the link has not been told.
    pub(super) fn writes_for(&mut self, id: LinkId, room: &mut usize) -> (Vec<(u64, Entrant)>, Cut) {
        let link = self.links.get_mut(&id).expect("only open links are due");
        let (mut writes, mut seen, mut last_seen) = (Vec::new(), Cut::default(), None);
        while *room > 0
            && let Some(number) = link.writes.pop_front()
        {
            let Some(write) = self.writes.get(&number) else { continue };
            if !last_seen
                .replace(&write.entrant.seen)
                .is_some_and(|last| Arc::ptr_eq(last, &write.entrant.seen))
            {
                seen.join(&write.entrant.seen.beyond(&link.seen_here));
            }
            *room = room.saturating_sub(write.entrant.bytes.len());
            let age = (self.now - write.checked).as_millis() as u32;
            writes.push((number, Entrant { age, ..write.entrant.clone() }));
        }
        link.seen_here.join(&seen);
        (writes, seen)
    }

    pub(super) fn heard_of_writes(
        &mut self,
        id: LinkId,
        mut writes: Vec<(u64, Entrant)>,
        seen: &Cut,
        outcomes: Vec<(u64, Result<Position>)>,
    ) {
        let link = self.links.get_mut(&id).expect("a message is taken only on an open link");
        if !writes.is_empty() {
            // A join of closed cuts is closed.
            Arc::make_mut(&mut link.seen_there).join(seen);
            writes.iter_mut().for_each(|(_, entrant)| entrant.seen = link.seen_there.clone());
            self.outputs.push(Output::Seal(id, link.last_due.map_or(self.now, |(_, due)| due), writes));
        }
        let node = link.node;
        for (number, outcome) in outcomes {
            let Some(write) = self.writes.get_mut(&number) else { continue };
            write.awaited.retain(|link| *link != id);
            match outcome {
                Err(error)
                    if matches!(error.code, Code::Unavailable | Code::NoMajority | Code::Overloaded) =>
                {
                    write.refusal = Some(error);
                    self.unplaced.push(number);
                    self.rest(node);
                }
                // The hub that has its parents may still answer.
                Err(error) if error.retryable() && !write.awaited.is_empty() => write.refusal = Some(error),
                outcome => {
                    self.peer(node).wrote = Some(self.now);
                    self.writes.remove(&number);
                    self.outputs.push(Output::Written(number, outcome));
                }
            }
        }
    }

    pub(super) fn sealed(&mut self, id: LinkId, outcomes: Vec<(u64, Result<Position>)>) {
        let Some(link) = self.links.get_mut(&id) else { return };
        for (number, outcome) in outcomes {
            match outcome {
                Ok(position) if !self.groups.iter().any(|group| group.stored.contains(position)) => {
                    link.unsaved.push((number, position));
                }
                outcome => link.outcomes.push((number, outcome)),
            }
        }
    }

    /// Only the writer's own store says that a pack is saved. Another seat may know it sooner, but a majority that
    /// is asked for the latest would then not be sure to name the pack.
    pub(super) fn release_outcomes(&mut self, group: u16) {
        let stored = &self.groups[usize::from(group)].stored;
        for link in self.links.values_mut() {
            let saved = link.unsaved.extract_if(.., |(_, position)| stored.contains(*position));
            link.outcomes.extend(saved.map(|(number, position)| (number, Ok(position))));
        }
    }
}

impl Write {
    fn failure(self) -> Error {
        match self.refusal {
            Some(refusal) if self.awaited.is_empty() => refusal,
            _ if self.tried.is_empty() => {
                error!(Unavailable, "this node can reach no seat that takes writes"; "try another node")
            }
            _ => {
                error!(NoMajority, "no replica group has confirmed the write"; "it may still land; send it again")
            }
        }
    }
}
