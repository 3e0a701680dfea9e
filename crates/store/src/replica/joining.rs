//! Incarnations, fencing, and the way from a start to `Ready`.

use std::time::Duration;

use ogv_core::api::Health;
use ogv_core::{Position, StreamId};

use super::link::Link;
use super::{Assurance, Output, Replica, needed};
use crate::message::Incarnation;
use crate::record::Mark;
use crate::tally::Left;

/// How long a node stays fenced before a peer that once knew it can call it back.
const RETAKE: Duration = Duration::from_secs(2);

/// A copy on a slow link may be silent for a while. After this long, what it had is no longer waited for.
const COPY_GONE: Duration = Duration::from_secs(30);

/// How far this incarnation has come.
#[derive(Default)]
pub struct Standing {
    /// A later incarnation of this node, and when we learnt of it.
    successor: Option<(Incarnation, Duration)>,
    /// It has copied what a majority and every reachable seat held when they were greeted.
    pub voting: bool,
    /// It has copied that from every seat, and each of them has reached it.
    complete: bool,
    /// What it held when it came that far, and a majority has yet to vote for. Until one has, something
    /// acknowledged could be missing from its frontier.
    unconfirmed: Vec<Position>,
    /// It has as much as it can get until some full disk has room.
    held_up: bool,
    /// The process before it had all that was counted on its behalf, and this disk still has that.
    resumes: bool,
    serving: bool,
    ready: bool,
}

impl Replica {
    pub fn is_seated(&self) -> bool {
        self.me < self.seats
    }

    pub fn health(&self) -> Health {
        match self.standing {
            Standing { ready: true, .. } => Health::Ready,
            Standing { serving: true, .. } => Health::Recovering,
            _ => Health::Starting,
        }
    }

    /// This one and its assurance, if it has all that was ever counted on its behalf.
    pub fn whole_incarnation(&self) -> Option<(Incarnation, Assurance)> {
        let is_whole = self.standing.ready && self.has_its_share || self.standing.resumes;
        is_whole.then(|| (self.incarnations[self.me], self.assurance))
    }

    /// Takes the next incarnation. One that resumes comes right after the last, so that any other since then fences it.
    pub(super) fn incarnate(&mut self, random: u64, left: Option<Left>) {
        let known = self.incarnations[self.me];
        self.left = left.filter(|left| left.incarnation >= known);
        let is_current = !self.is_blank && self.has_all_that_was_left();
        let resumed =
            self.left.take_if(|_| is_current).and_then(|Left { incarnation: last, assurance, .. }| {
                Some((
                    Incarnation { random: last.random.checked_add(1 + (random >> 40))?, ..last },
                    assurance,
                ))
            });
        self.incarnations[self.me] = Incarnation { generation: known.generation + 1, random };
        if let Some((next, assurance)) = resumed {
            (self.incarnations[self.me], self.assurance) = (next, self.assurance.max(assurance));
            (self.standing.resumes, self.has_its_share) = (true, true);
        }
    }

    pub(super) fn has_all_that_was_left(&self) -> bool {
        self.left
            .as_ref()
            .is_some_and(|left| left.held.iter().all(|last| self.held(last.stream) >= last.number))
    }

    /// Whether views may go by its frontier. Full disks stop no read, though it vouches for nothing while they hold it up.
    pub fn is_readable(&self) -> bool {
        !self.is_seated() || self.standing.serving || self.standing.held_up
    }

    fn is_held_up(&self) -> bool {
        let seats = || self.links.iter().filter(|link| link.seated);
        let is_out = |link: &Link| link.session.is_full || !link.is_reachable(self.now);
        let others_are_full = seats().all(is_out) && seats().any(|link| link.session.is_full);
        match self.standing.voting {
            true => others_are_full,
            false => self.is_full() && (others_are_full || seats().any(|link| link.session.voting)),
        }
    }

    pub(super) fn lacks(&self, last: &Position) -> bool {
        self.held(last.stream) < needed(&self.given_up, *last).number
    }

    /// Whether a copy had packs at its greeting that this seat has yet to get, or is within reach and has not been greeted.
    pub fn lacks_from_copies(&self, now: Duration) -> bool {
        self.links.iter().filter(|link| !link.seated).any(|link| match &link.greeted_with {
            Some(held) => now < link.answered_at + COPY_GONE && held.iter().any(|it| self.lacks(it)),
            None => link.is_reachable(now) && link.distance == Duration::MAX,
        })
    }

    /// Whether only the copies may have some saved packs, and this seat has yet to get those.
    /// A group of which no holder has anything is new, and one copy's word will do for that.
    fn awaits_copies(&self) -> bool {
        let blank = 1 + self.links.iter().filter(|link| link.seated && link.session.was_blank).count();
        let copies = || self.links.iter().filter(|link| !link.seated);
        let is_new = || {
            self.streams.is_empty()
                && copies().any(Link::is_caught_up_with)
                && !self.lacks_from_copies(self.now)
        };
        // The seats' disks may all be old ones.
        if !self.standing.serving
            && !self.is_blank
            && !self.streams.is_empty()
            && self.lacks_from_copies(self.now)
        {
            return true;
        }
        // A seat that has got past this has all that the copies had.
        self.is_blank
            && blank >= self.majority
            && !(copies().all(Link::is_caught_up_with) || is_new() || self.has_all_of_a_ready_blank_seat())
    }

    /// How many seats it must have copied from before it votes, itself included. A blank one in a group that has begun may
    /// replace a machine which still has its tally. That one would resume beside any seat that has not met this.
    fn seats_to_meet(&self) -> usize {
        let has_begun = |link: &Link| link.seated && link.session.confirmed && !link.session.was_blank;
        let may_replace = self.is_blank && self.left.is_none() && self.links.iter().any(has_begun);
        if may_replace { self.seats } else { self.majority }
    }

    /// A group is founded on the disks of most seats, which an admin has called new. Every other holder learns it from one
    /// that knows.
    fn review_founding(&mut self) {
        let sessions = || self.links.iter().map(|link| (link.seated, &link.session));
        let new_seats = sessions().filter(|(is_seated, it)| *is_seated && it.is_new_disk).count();
        self.is_founded = self.is_founded
            || sessions().any(|(_, it)| it.is_founded)
            || new_seats + usize::from(self.is_new_disk && self.is_seated()) >= self.majority;
    }

    /// Whether this seat has met most seats, and nothing shows that their disks are the group's.
    pub fn lacks_founding(&self) -> bool {
        self.standing.voting && !self.is_founded
    }

    /// For a group that was opened while this node served, and so has had no packs before.
    pub fn note_new_group(&mut self) {
        if self.is_seated() {
            (self.assurance, self.is_founded, self.has_its_share) = (Assurance::Full, true, true);
            self.end_blankness();
        }
    }

    fn end_blankness(&mut self) {
        if std::mem::take(&mut self.is_blank) {
            self.awaits_catalog = true;
            self.outputs.push(Output::Catalogue);
        }
    }

    /// Whether this copy lacks what was acknowledged before it started. One that is cut off goes by its disk.
    pub fn is_copy_behind(&self, now: Duration) -> bool {
        let in_reach = self.links.iter().filter(|link| link.seated && link.is_reachable(now)).count();
        let lacks = !self.has_been_current() && (self.is_blank || in_reach >= self.majority);
        !self.is_seated() && (lacks || self.awaits_catalog)
    }

    pub fn fenced_since(&self) -> Option<Duration> {
        self.standing.successor.map(|(_, since)| since)
    }

    pub(super) fn is_fenced(&self) -> bool {
        self.standing.successor.is_some()
    }

    /// Incarnations spread by gossip, so a member that forgot a greeting is reminded by any other.
    pub(super) fn merge_incarnations(&mut self, theirs: &[Incarnation]) {
        for link in &mut self.links {
            if let Some(&newer) = theirs.get(link.holder).filter(|it| **it > self.incarnations[link.holder]) {
                self.incarnations[link.holder] = newer;
                link.end_session();
                self.standing.complete &= !link.seated;
                let written = self.streams.iter_mut().filter(|(id, _)| id.writer() == link.node);
                written.for_each(|(_, stream)| stream.orphan());
            }
        }
        let own = self.incarnations[self.me].random;
        self.left
            .take_if(|left| theirs.get(self.me).is_some_and(|it| *it > left.incarnation && it.random != own));
        let latest = self.standing.successor.map_or(self.incarnations[self.me], |(successor, _)| successor);
        if let Some(&successor) = theirs.get(self.me).filter(|it| **it > latest) {
            self.standing = Standing { successor: Some((successor, self.now)), ..Standing::default() };
        }
    }

    /// A place belongs to the process that is called at its address. If the caller never knew this one, it
    /// has merely lost count with its disk. Otherwise the call may have come by a connection from before it
    /// was replaced, and it goes on only if the calls keep coming.
    pub(super) fn retake_place(&mut self, caller: usize) {
        let is_known = self.links[caller].session.confirmed;
        if self.fenced_since().is_some_and(|since| !is_known || since + RETAKE <= self.now) {
            self.reincarnate();
        }
    }

    fn reincarnate(&mut self) {
        let own = &mut self.incarnations[self.me];
        let latest = self.standing.successor.map_or(*own, |(successor, _)| successor);
        own.generation = latest.generation.saturating_add(1);
        self.standing = Standing::default();
        self.links.iter_mut().for_each(Link::end_session);
    }

    /// A damaged pack that is not known to be saved may exist nowhere else, and peers would wait for it
    /// for ever. Taking the claim back is the same as starting again on an older disk.
    pub(super) fn damaged(&mut self, id: StreamId, at: Mark) {
        if id != self.own.stream
            && !self.is_fenced()
            && self.streams.get_mut(&id).is_some_and(|stream| stream.rewind_unsaved(at))
        {
            self.note_change(id);
            self.reincarnate();
            self.settle(id, 0);
        }
    }

    pub(super) fn review_standing(&mut self) {
        self.review_founding();
        // A copy that is not blank assures others, and itself after a restart.
        if self.is_blank
            && !self.is_seated()
            && self.assurance >= Assurance::OneCopy
            && self.has_been_current()
        {
            self.end_blankness();
        }
        if self.standing.ready || self.is_fenced() || !self.is_seated() {
            return;
        }
        // It has nothing left to copy, and so needs no peer.
        self.standing.serving |= self.is_closed;
        for to_copy in self.links.iter_mut().filter_map(|link| link.session.to_copy.as_mut()) {
            let held = |stream| self.streams.get(&stream).map_or(0, |stream| stream.end.packs);
            while to_copy.pop_if(|last| needed(&self.given_up, *last).number <= held(last.stream)).is_some() {
            }
        }
        let seats = || self.links.iter().filter(|link| link.seated);
        let copied = 1 + seats().filter(|link| link.is_caught_up_with()).count();
        let waiting = seats().any(|link| !link.is_caught_up_with() && link.is_reachable(self.now));
        let begins_voting = !self.standing.voting && copied >= self.seats_to_meet() && !waiting;
        let has_own = |link: &Link| !link.session.unsynced.iter().any(|last| self.lacks(last));
        let complete = copied == self.seats && seats().all(|link| link.session.mutual && has_own(link));
        if begins_voting || (complete && !self.standing.complete) {
            let held = self.all_kept().map(|(stream, kept)| Position { stream, number: kept.end.packs });
            self.standing.unconfirmed = held.collect();
            (self.standing.voting, self.standing.complete) = (true, complete);
            self.settle_all();
            self.report_to_all_now();
        }
        while self.standing.unconfirmed.last().is_some_and(|&last| {
            needed(&self.given_up, last).number <= self.voted(last.stream).min(self.secured(last.stream))
        }) {
            self.standing.unconfirmed.pop();
        }
        let awaits_others = self.awaits_copies() || !self.is_founded;
        if self.standing.voting && self.standing.unconfirmed.is_empty() && !awaits_others {
            if self.standing.complete {
                self.end_blankness();
            }
            if !self.awaits_catalog {
                self.standing.serving = true;
                self.standing.ready = self.standing.complete || self.standing.resumes;
            }
        }
        self.standing.held_up |= self.is_held_up() && !self.awaits_copies() && self.is_founded;
    }
}
