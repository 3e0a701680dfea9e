//! Finds out how far the whole cluster is, with no message of its own and no shared clock.
//!
//! Every message starts a numbered round. A node sends a peer's round back for a group once it has named all that
//! the group had acknowledged when that round arrived. It knows that from its store, or from a round of its own that
//! began later. So each node knows, for each group, a time on its own clock as of which it has heard of everything.
//! Waiting callers only make the rounds go round faster, and any number of them share each.

use std::time::Duration;

use ogv_core::{Cut, Error, Result, error};
use ogv_store::Doubt;
use tokio::time::Instant;

use super::group::Group;
use super::{Machine, Output};
use crate::feed::message::{Round, Standing};
use crate::feed::tuning::{BRIEFLY, FROZEN, LONGEST_WAIT};

/// When to stop waiting for a group.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wait {
    /// Soon, for a caller that asks again or does without.
    Briefly,
    /// As soon as no source is sound, or else soon.
    InReach,
    /// Only once it has been unheard for seconds.
    WhileAlive,
    /// The same, for one who must find the claims of drivers that have only [glanced](super::Glimpse).
    ForRivals,
}

#[derive(Clone, Debug)]
pub struct Latest {
    pub cut: Cut,
    /// A majority of every group was heard, so nothing acknowledged is missing from `cut`.
    pub is_complete: bool,
    /// The groups that were not.
    pub unheard: Vec<usize>,
    /// Why it is not complete.
    pub(in crate::feed) failure: Option<Error>,
    /// The groups whose word was doubtful when `cut` was taken.
    pub(in crate::feed) doubts: Vec<(usize, Doubt)>,
}

impl Latest {
    pub fn failed(error: Error) -> Self {
        Self {
            cut: Cut::default(),
            is_complete: false,
            unheard: Vec::new(),
            failure: Some(error),
            doubts: Vec::new(),
        }
    }

    /// Makes it incomplete if any group's word has a doubt that is as bad as `least`.
    pub(in crate::feed) fn heeding(self, least: Doubt) -> Self {
        let failure = self.require_complete().and(self.check_doubts(least, |_| true)).err();
        Self { is_complete: failure.is_none(), failure, ..self }
    }

    /// Fails if a group that `matters` has a doubt that is as bad as `least`.
    pub fn check_doubts(&self, least: Doubt, matters: impl Fn(usize) -> bool) -> Result<()> {
        match self.doubts.iter().find(|&&(group, doubt)| doubt >= least && matters(group)) {
            None => Ok(()),
            Some((group, Doubt::MountPoints)) => Err(error!(
                Unavailable,
                "most seats of replica group {group} began on empty disks, so volumes that are not mounted may have its newest work";
                "mount those, or mark the disks: see `ogv cluster status`"
            )),
            Some((group, _)) => Err(error!(
                Unavailable,
                "a holder of replica group {group} is out of reach, and may have acknowledged work that the others do not know of";
                "start or replace the nodes that are down"
            )),
        }
    }

    /// Whether a majority of every group was heard, if only with doubts.
    pub fn has_heard_all(&self) -> bool {
        self.is_complete || self.unheard.is_empty() && !self.doubts.is_empty()
    }

    pub fn require_complete(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }
}

impl Machine {
    pub(super) fn round_of(&self, moment: Instant) -> Round {
        (moment - self.started).as_nanos() as Round
    }

    pub(super) fn moment_of(&self, round: Round) -> Instant {
        self.started + Duration::from_nanos(round)
    }

    fn listed_groups(&self) -> &[Group] {
        &self.groups[..self.routes.groups.len()]
    }

    /// The time as of which all that such a caller waits for is known, in every group.
    pub fn as_of(&self, wait: Wait) -> Option<Instant> {
        self.listed_groups().iter().map(|group| self.heard_at(group, wait)).min().flatten()
    }

    fn heard_at(&self, group: &Group, wait: Wait) -> Option<Instant> {
        let has_glances = self.routes.groups.len() > 1 && !self.routes.is_regional;
        if wait == Wait::ForRivals && has_glances { group.as_of.saved } else { group.as_of.acknowledged }
    }

    /// Whether its next step is long overdue.
    pub(super) fn is_frozen(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.wake_at) >= FROZEN
    }

    pub fn has_frozen_since(&self, moment: Instant) -> bool {
        self.thawed > moment || self.is_frozen(Instant::now())
    }

    pub fn unheard_for(&self, time: Duration) -> Vec<usize> {
        let is_unheard =
            |&group: &usize| self.groups[group].as_of.acknowledged.is_none_or(|at| at.elapsed() >= time);
        (0..self.routes.groups.len()).filter(is_unheard).collect()
    }

    /// The same, counting only the time for which this process has been running.
    pub fn awaited_for(&self, time: Duration) -> Vec<usize> {
        if self.thawed.elapsed() < time { Vec::new() } else { self.unheard_for(time) }
    }

    /// Whether a caller that began to wait at `began`, for all that was acknowledged `before`, is to be answered.
    pub fn is_answer_due(&self, before: Instant, began: Instant, wait: Wait) -> bool {
        let is_done = |group: &Group| {
            self.heard_at(group, wait) >= Some(before)
                || group.is_lost(self.thawed, self.now)
                || (wait == Wait::InReach && group.standing < Standing::Pending)
        };
        let patience =
            if matches!(wait, Wait::WhileAlive | Wait::ForRivals) { LONGEST_WAIT } else { BRIEFLY };
        self.now >= began + patience || self.listed_groups().iter().all(is_done)
    }

    /// The packs of each group that has been heard since `before`. Those of the others may be named and yet out of
    /// this region's reach.
    pub fn latest(&self, before: Instant, wait: Wait) -> Latest {
        let is_heard = |group: &Group| self.heard_at(group, wait) >= Some(before);
        let unheard = Vec::from_iter((0..self.routes.groups.len()).filter(|&it| !is_heard(&self.groups[it])));
        let cut = self.listed_groups().iter().filter(|it| is_heard(it)).flat_map(Group::known).collect();
        let failure =
            unheard.first().map(|group| {
                error!(
                    Unavailable,
                    "too few seats of replica group {group} answered";
                    "one that has restarted counts only once it has met every other, so start or replace those that are down"
                )
            });
        let doubts =
            self.listed_groups().iter().enumerate().filter_map(|(at, it)| Some((at, it.as_of.doubt?)));
        Latest { cut, is_complete: unheard.is_empty(), unheard, failure, doubts: doubts.collect() }
    }

    /// Whether some holder of every group has said how far it is.
    pub fn has_heard_every_group(&self) -> bool {
        let has_answered = |standing: Standing| matches!(standing, Standing::Stale | Standing::Current);
        self.listed_groups().iter().all(|group| {
            group
                .sources
                .values()
                .chain([&group.store, &group.polled])
                .any(|source| has_answered(source.standing))
        })
    }

    /// A reader waits for a round of this group. A holder hurries only its store, or it and its stand-in would hurry
    /// each other for ever.
    pub(super) fn pass_on_hurry(&mut self, group: u16) {
        let Some(route) = self.routes.groups.get(usize::from(group)) else { return };
        self.must_ask_store |= route.is_held;
        for source in self.groups[usize::from(group)].sources.keys().filter(|_| !route.is_held) {
            self.links.entry(*source).and_modify(|link| _ = link.hurried.insert(group));
        }
    }

    pub(super) fn ask_store(&mut self) {
        let later = self.wanted.filter(|&wanted| wanted > self.now);
        self.wake_at = self.wake_at.min(later.unwrap_or(self.wake_at));
        let is_wanted = later.is_none() && self.store_asked < self.wanted;
        if (std::mem::take(&mut self.must_ask_store) || is_wanted)
            && self.routes.groups.iter().any(|it| it.is_held)
        {
            self.store_asked = Some(self.now);
            self.outputs.push(Output::HurryStore);
        }
    }
}
