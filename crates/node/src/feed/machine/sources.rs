//! Chooses where each group's packs come from.
//!
//! A node subscribes at each candidate in turn, up to the first that is sound. It stays subscribed at the earlier
//! ones, since a parcel that comes twice does no harm. So a wrong suspicion costs some bytes and no time, and a
//! source that recovers is in use at once.

use std::collections::BTreeSet;

use ogv_core::{NodeId, ShardSet};

use super::group::{Reader, Source};
use super::{LinkId, Machine};
use crate::feed::message::{Standing, Terms};
use crate::feed::tuning::LEAF_PATIENCE;

/// If so many relays show life and none is sound, the fault lies beyond them, and asking more nodes would not help.
const RELAYS_ASKED: usize = 2;

/// One walk down a group's route.
#[derive(Default)]
struct Walk {
    chosen: BTreeSet<LinkId>,
    best: Standing,
    relays: usize,
    /// A sound or promising source has been found, so no further one is added.
    is_served: bool,
    /// And it has been sound for a while, so no further one is kept.
    is_over: bool,
}

impl Machine {
    pub(super) fn choose_sources(&mut self) {
        (0..self.routes.groups.len()).for_each(|group| self.choose_for(group));
    }

    /// Whom a view should ask for packs of `group` that it has missed, in order.
    pub fn suppliers(&self, group: usize) -> Vec<NodeId> {
        let Some(route) = self.routes.groups.get(group) else { return Vec::new() };
        let own = route.is_held.then_some(&self.me);
        // Where a region goes on writing in a partition, its stand-ins may be all that has them.
        let cached = [&self.me].into_iter().chain(&route.keepers).filter(|_| self.routes.is_regional);
        own.into_iter().chain(&route.near_holders).chain(cached).chain(&route.far_holders).copied().collect()
    }

    /// How many groups this node takes straight from a holder, and not through a hub.
    pub fn groups_gathered(&self) -> usize {
        let is_gathered = |(group, route): &(&super::Group, &crate::feed::routes::GroupRoute)| {
            route.hubs.is_empty()
                || group.sources.keys().any(|link| !route.hubs.contains(&self.links[link].node))
        };
        self.groups.iter().zip(&self.routes.groups).filter(is_gathered).count()
    }

    fn choose_for(&mut self, index: usize) {
        let (route, mut walk) = (self.routes.groups[index].clone(), Walk::default());
        if route.is_held {
            walk.judge(&self.groups[index].store, self);
        }
        route.hubs.iter().for_each(|&hub| self.ask(index, hub, true, &mut walk));
        if walk.relays > 0 {
            self.fed_at = self.now;
        }
        let is_patient = self.routes.is_patient && !route.is_held && self.now < self.fed_at + LEAF_PATIENCE;
        walk.is_over |= is_patient;
        route.near_holders.iter().for_each(|&holder| self.ask(index, holder, false, &mut walk));
        route.stand_ins.iter().for_each(|&stand_in| self.ask(index, stand_in, true, &mut walk));
        let (near_links, has_turn) = (walk.chosen.len(), !walk.is_over);
        route.far_holders.iter().for_each(|&holder| self.ask(index, holder, false, &mut walk));

        let group = &mut self.groups[index];
        let is_starved = has_turn && !walk.is_served;
        group.goes_far = walk.chosen.len() > near_links || (is_starved && !route.far_holders.is_empty());
        if !is_starved {
            group.polled = Source::default();
        }
        group.standing = walk.best.max(group.polled.standing);
        // A holder speaks only for its store, or it and its stand-in could each take the other for sound.
        let reported =
            if route.is_held { group.store.standing.max(group.polled.standing) } else { group.standing };
        if std::mem::replace(&mut group.reported, reported) != reported {
            for (id, link) in &mut self.links {
                link.has_news |= group.readers.contains_key(&Reader::Link(*id));
            }
        }
        // Whoever brings packs into the region keeps them whole, as any view there may need its part later.
        let is_whole = route.is_held
            || route.is_backup
            || group.polled.since.is_some()
            || (group.goes_far && (self.routes.is_hub || self.routes.is_regional));
        let shards = if is_whole { ShardSet::ALL } else { group.wanted_shards() };
        self.subscribe_at(index, &walk.chosen, shards);
    }

    fn ask(&mut self, group: usize, node: NodeId, is_relay: bool, walk: &mut Walk) {
        let is_source = |link: &LinkId| self.links[link].node == node;
        if walk.is_over || (walk.is_served && !self.groups[group].sources.keys().any(is_source)) {
            return;
        }
        let Some(link) = self.link_to(node) else { return };
        if !walk.chosen.insert(link) || self.links[&link].is_suspect {
            return;
        }
        let unasked = Source { standing: Standing::Pending, ..Source::default() };
        walk.judge(self.groups[group].sources.get(&link).unwrap_or(&unasked), self);
        walk.relays += usize::from(is_relay);
        walk.is_over |= walk.relays >= RELAYS_ASKED && !walk.is_served;
    }

    fn subscribe_at(&mut self, index: usize, chosen: &BTreeSet<LinkId>, shards: ShardSet) {
        let (epoch, group) = (self.next_serial(), &mut self.groups[index]);
        let before = std::mem::replace(&mut group.shards, shards);
        let starts_again = !before.covers(&shards);
        if starts_again {
            group.start_again();
        }
        let mut changes =
            Vec::from_iter(group.sources.extract_if(.., |id, _| !chosen.contains(id)).map(|it| (it.0, None)));
        for &link in chosen {
            let is_new = !group.sources.contains_key(&link);
            let new = Source { epoch, standing: Standing::Pending, since: Some(self.now), as_of: None };
            let source = group.sources.entry(link).or_insert(new);
            if starts_again {
                source.epoch = epoch;
            }
            if is_new || before != shards {
                changes.push((link, Some(Terms { epoch: source.epoch, shards, after: group.end() })));
            }
        }
        for (id, terms) in changes {
            if terms.is_some() {
                self.expect_answer(id);
            }
            let link = self.links.get_mut(&id).expect("a link's sources go when it closes");
            link.hurried.extend(terms.is_some().then_some(index as u16));
            link.terms.retain(|(group, _)| usize::from(*group) != index);
            link.terms.push((index as u16, terms));
        }
    }
}

impl Walk {
    fn judge(&mut self, source: &Source, machine: &Machine) {
        let is_proven = source.since.is_some_and(|since| since + machine.tuning.probation <= machine.now);
        self.best = self.best.max(source.standing);
        self.is_served |= source.standing >= Standing::Pending;
        self.is_over |= source.standing == Standing::Current && is_proven;
    }
}
