//! When the balancer acts: what it remembers between two looks at all nodes. The time is an argument.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ogv_core::{Layout, NodeId};
use tokio::time::Instant;

use crate::health::balance::{Load, adopt_orphans, give_back, replace, retire_filling};

pub const PERIOD: Duration = Duration::from_secs(5);
/// Shards that have lost all their nodes wait this long for one to come back, and a look more for each so many bytes of a
/// region's packs. A move reads all of those.
const ORPHANED: Duration = Duration::from_secs(20);
const BYTES_PER_LOOK: u64 = 1 << 30;

pub enum Answer {
    Ready(Load),
    /// It is catching up, or has another layout.
    Unsettled,
    OfOtherRelease,
    /// It is up, and too busy to tell its load.
    Slow,
    Silent,
}

#[derive(Default)]
pub struct Watch {
    /// That of the layout at the last look.
    version: u64,
    /// The last that each node has told, which outlasts a stall.
    told: BTreeMap<NodeId, Load>,
    /// Those that have told one since the last move, and have not been unsettled or silent since.
    settled: BTreeSet<NodeId>,
    silent_since: BTreeMap<NodeId, Instant>,
}

impl Watch {
    /// The layout to propose, if any. The shards of a node that has been silent for `absence` go to others.
    pub fn look(
        &mut self,
        present: &Layout,
        answers: BTreeMap<NodeId, Answer>,
        absence: Duration,
        now: Instant,
    ) -> Option<Layout> {
        let (mut loads, mut is_settled) = (BTreeMap::new(), true);
        if std::mem::replace(&mut self.version, present.version) != present.version {
            self.settled.clear();
        }
        self.told.retain(|node, _| answers.contains_key(node));
        self.silent_since.retain(|node, _| matches!(answers.get(node), Some(Answer::Silent)));
        for (node, answer) in answers {
            let has_told = matches!(answer, Answer::Ready(_));
            match answer {
                Answer::Ready(load) => _ = (self.told.insert(node, load), self.settled.insert(node)),
                Answer::Slow => {}
                Answer::Unsettled | Answer::OfOtherRelease => _ = self.settled.remove(&node),
                Answer::Silent => {
                    self.settled.remove(&node);
                    self.silent_since.entry(node).or_insert(now);
                    continue;
                }
            }
            let load = self.told.get(&node).cloned().unwrap_or_default();
            is_settled &= self.settled.contains(&node);
            loads.insert(node, Load { is_late: load.is_late || !has_told, ..load });
        }
        let history =
            self.told.values().map(|load| load.stored).sum::<u64>() / present.regions().len() as u64;
        let more_looks = (history / BYTES_PER_LOOK) as u32;
        let silent_for = |time| {
            self.silent_since.iter().filter(|(_, since)| now - **since >= time).map(|it| *it.0).collect()
        };
        let mut layout = present.clone();
        replace(&mut layout, &silent_for(absence), &loads);
        adopt_orphans(&mut layout, &silent_for(ORPHANED + more_looks * PERIOD), &loads);
        if is_settled {
            retire_filling(&mut layout, &loads);
        }
        if is_settled && layout == *present {
            give_back(&mut layout, &loads);
        }
        (layout != *present).then_some(layout)
    }
}

#[cfg(test)]
mod tests;
