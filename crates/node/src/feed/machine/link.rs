//! Links to other nodes: when to speak on each, and when its silence is suspect.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ogv_core::{Cut, NodeId, Position, Result};
use ogv_net::Pulse;
use ogv_store::AsOf;
use tokio::time::Instant;

use super::group::Reader;
use super::{LinkId, Machine, Output};
use crate::feed::message::{Batch, Message, News, Round, Terms};
use crate::feed::tuning::{
    self, DEAD_LINK, FAR_ANSWER, NEAR_ANSWER, REDIAL, REVIEW, SPARE_BEAT, UNUSED_LINK,
};

/// The rounds of a peer that are remembered until they can be sent back.
const ROUNDS: usize = 1024;
/// Two machines' clocks part by less than one in so many.
const CLOCK_DRIFT: u32 = 100;

pub struct Link {
    pub node: NodeId,
    /// How many groups the peer takes from this node, and this node from the peer.
    pub readers: usize,
    pub sources: usize,
    used_at: Instant,

    pub is_suspect: bool,
    heard_at: Option<Instant>,
    /// When it has said that it will speak, and when it is suspected if it has not.
    expected_at: Instant,
    suspect_at: Instant,
    /// Its rounds, each with the time when it came, and the last such time at which someone was waiting.
    rounds: VecDeque<(Round, Instant)>,
    awaited: Option<Instant>,
    /// The same for a glance.
    glanced: Option<Instant>,
    /// Its last round, and when that would have come if nothing had held it up.
    pub last_due: Option<(Round, Instant)>,

    pub has_news: bool,
    pub is_flushing: bool,
    /// When this node has said that it will speak.
    beat_at: Instant,
    /// The last message had no room for all that was due.
    has_backlog: bool,
    /// The last message that asked for this node's own callers.
    asked_at: Option<Instant>,
    /// Someone who reads from this node waits for a round of these groups.
    pub hurried: BTreeSet<u16>,
    /// A glance of this node waits for the next round.
    pub is_glancing: bool,
    pub terms: Vec<(u16, Option<Terms>)>,

    /// This node's writes that are still to be sent, and the cut that it has said it has seen.
    pub writes: VecDeque<u64>,
    pub seen_here: Cut,
    /// The peer's writes: the cut that it has seen, those that are sealed and not saved, and those to be reported.
    pub seen_there: Arc<Cut>,
    pub unsaved: Vec<(u64, Position)>,
    pub outcomes: Vec<(u64, Result<Position>)>,
}

/// What is remembered of a node between its links.
pub struct Peer {
    pulse: Pulse,
    /// Its last link failed. A new one is suspect until it answers.
    is_down: bool,
    dial_at: Instant,
    /// It is asked to seal writes last, until this time.
    pub rests_until: Option<Instant>,
    /// When it last gave the outcome of a write.
    pub wrote: Option<Instant>,
    compared_layouts_at: Option<Instant>,
}

impl Link {
    /// The last of its rounds that had begun by `as_of`.
    fn round_by(&self, as_of: Option<Instant>) -> Option<Round> {
        let count = self.rounds.partition_point(|(_, came)| Some(*came) <= as_of);
        Some(self.rounds[count.checked_sub(1)?].0)
    }

    /// Whether someone at the other end may be waiting for news that has got from `before` to `after`.
    pub fn awaits_round_after(&self, before: AsOf<Instant>, after: AsOf<Instant>) -> bool {
        let awaits = |since, before, after| {
            before < after && before < since && self.round_by(before) < self.round_by(after)
        };
        awaits(self.awaited, before.acknowledged, after.acknowledged)
            || awaits(self.awaited, before.saved, after.saved)
            || awaits(self.glanced, before.nearby_time(), after.nearby_time())
    }
}

impl Machine {
    pub(super) fn peer(&mut self, node: NodeId) -> &mut Peer {
        let pulse = Pulse::new(self.tuning.least_grace);
        let new = Peer {
            pulse,
            is_down: false,
            dial_at: self.now,
            rests_until: None,
            wrote: None,
            compared_layouts_at: None,
        };
        self.peers.entry(node).or_insert(new)
    }

    /// The nodes that this one has found silent or unreachable, and has not heard from since.
    pub(super) fn suspects(&self) -> BTreeSet<NodeId> {
        let is_suspect = |&(&node, peer): &(&NodeId, &Peer)| {
            let mut links = self.links.values().filter(|link| link.node == node).peekable();
            match links.peek() {
                Some(_) => links.all(|link| link.is_suspect),
                None => peer.is_down && self.now < peer.dial_at + REDIAL,
            }
        };
        self.peers.iter().filter(is_suspect).map(|(&node, _)| node).collect()
    }

    pub(super) fn open(&mut self, id: LinkId, node: NodeId) {
        let (now, expected_at) = (self.now, self.first_answer_by(node));
        let (rounds, terms, writes, seen_here, seen_there, unsaved, outcomes) = Default::default();
        let link = Link {
            node,
            readers: 0,
            sources: 0,
            used_at: now,
            is_suspect: self.peer(node).is_down,
            heard_at: None,
            expected_at,
            suspect_at: expected_at + self.peer(node).pulse.grace(now),
            rounds,
            awaited: None,
            glanced: None,
            is_glancing: false,
            last_due: None,
            has_news: false,
            is_flushing: false,
            beat_at: now,
            has_backlog: false,
            asked_at: None,
            hurried: BTreeSet::new(),
            terms,
            writes,
            seen_here,
            seen_there,
            unsaved,
            outcomes,
        };
        self.links.insert(id, link);
    }

    fn first_answer_by(&self, node: NodeId) -> Instant {
        self.now + self.tick + if self.routes.is_near(node) { NEAR_ANSWER } else { FAR_ANSWER }
    }

    /// A link that had little to do is about to be relied on.
    pub(super) fn expect_answer(&mut self, id: LinkId) {
        let (node, now) = (self.links[&id].node, self.now);
        let (by, grace) = (self.first_answer_by(node), self.peer(node).pulse.grace(now));
        if let Some(link) = self.links.get_mut(&id).filter(|link| by < link.expected_at) {
            (link.expected_at, link.suspect_at) = (by, by + grace);
        }
    }

    /// The link to use for `node`, which is dialled if there is none. Of two nodes that have dialled each other both
    /// pick the same link, so that their messages carry each other's acknowledgements.
    pub(super) fn link_to(&mut self, node: NodeId) -> Option<LinkId> {
        let is_second = |id: LinkId| is_dialled(id) == (node < self.me);
        let links = self.links.iter().filter(|(_, link)| link.node == node);
        let best = links.min_by_key(|&(&id, link)| (link.is_suspect, is_second(id), !id));
        let id = match best.map(|(&id, _)| id) {
            Some(id) => id,
            None if self.peers.get(&node).is_some_and(|peer| peer.dial_at > self.now) => return None,
            None => {
                let id = self.next_serial();
                self.open(id, node);
                self.outputs.push(Output::Dial(id, node));
                id
            }
        };
        self.links.entry(id).and_modify(|link| link.used_at = self.now);
        Some(id)
    }

    pub(super) fn closed(&mut self, id: LinkId) {
        let Some(link) = self.links.remove(&id) else { return };
        for group in &mut self.groups {
            group.sources.remove(&id);
            group.readers.remove(&Reader::Link(id));
        }
        // Its dialler closes a link that nothing uses, which says nothing of either node.
        let was_unused = !link.is_suspect && link.used_at + UNUSED_LINK / 2 <= self.now;
        if !was_unused && !self.links.values().any(|other| other.node == link.node && !other.is_suspect) {
            let dial_at = self.now + if link.heard_at.is_some() { Duration::ZERO } else { REDIAL };
            let peer = self.peer(link.node);
            (peer.is_down, peer.dial_at) = (true, dial_at);
        }
        self.take_writes_from(id, true);
        self.is_unsettled = true;
    }

    /// Takes a message as a sign of life. Says whether its link is still open.
    pub(super) fn note_message(&mut self, id: LinkId, message: &Message) -> bool {
        let (now, resumed, own_version) = (self.now, self.resumed, self.routes.layout_version);
        let Some(&Link { node, expected_at, .. }) = self.links.get(&id) else { return false };
        let peer = self.peer(node);
        if resumed < expected_at {
            peer.pulse.note(now.saturating_duration_since(expected_at), now);
        }
        peer.is_down = false;
        let grace = peer.pulse.grace(now);
        if message.layout_version != own_version
            && peer.compared_layouts_at.is_none_or(|at| at + REVIEW <= now)
        {
            peer.compared_layouts_at = Some(now);
            self.outputs.push(Output::LayoutDiffers(node, message.layout_version));
        }
        let link = self.links.get_mut(&id).expect("it was just found");
        (link.heard_at, link.expected_at) = (Some(now), now + message.next_within.min(tuning::LONGEST_BEAT));
        link.suspect_at = link.expected_at + grace;
        if link.rounds.len() == ROUNDS {
            link.rounds.pop_front();
        }
        link.rounds.push_back((message.round, now));
        let due = link.last_due.and_then(|(round, due)| {
            let passed = Duration::from_nanos(message.round.saturating_sub(round));
            due.checked_add(passed + passed / CLOCK_DRIFT)
        });
        link.last_due = Some((message.round, due.map_or(now, |due| due.min(now))));
        if !message.hurried.is_empty() {
            link.awaited = Some(now);
        }
        if message.is_glancing {
            (link.glanced, self.must_read_store) = (Some(now), true);
        }
        if std::mem::take(&mut link.is_suspect) {
            let sources = self.groups.iter_mut().filter_map(|group| group.sources.get_mut(&id));
            sources.for_each(|source| source.since = Some(now));
            self.is_unsettled = true;
        }
        true
    }

    /// This process has not run for a while, and its peers' messages may still be waiting to be read.
    pub(super) fn resume(&mut self, now: Instant) {
        let lost = now - self.wake_at;
        for link in self.links.values_mut() {
            link.suspect_at =
                (link.suspect_at + lost).min(link.suspect_at.max(now + self.tuning.least_grace));
        }
        // A busy machine makes such pauses all the time, so they earn no new wait for a group that was given up.
        for group in self.groups.iter_mut().filter(|it| !it.is_lost(self.thawed, self.wake_at)) {
            group.excused = Some(now);
        }
        self.resumed = now;
        if self.is_frozen(now) {
            (self.thawed, self.is_unsettled) = (now, true);
        }
    }

    pub(super) fn watch_links(&mut self) {
        let is_overdue = |link: &Link| !link.is_suspect && link.suspect_at <= self.now;
        for id in Vec::from_iter(self.links.iter().filter(|(_, link)| is_overdue(link)).map(|(id, _)| *id)) {
            self.links.entry(id).and_modify(|link| link.is_suspect = true);
            self.take_writes_from(id, false);
            self.is_unsettled = true;
        }
    }

    pub(super) fn tidy_links(&mut self) {
        self.routes.spares.clone().into_iter().for_each(|node| _ = self.link_to(node));
        let mut spent = Vec::new();
        for (&id, link) in &mut self.links {
            link.readers = self.groups.iter().filter(|it| it.readers.contains_key(&Reader::Link(id))).count();
            link.sources = self.groups.iter().filter(|it| it.sources.contains_key(&id)).count();
            if link.readers + link.sources > 0 {
                link.used_at = self.now;
            }
            if link.suspect_at + DEAD_LINK <= self.now
                || (is_dialled(id) && link.used_at + UNUSED_LINK <= self.now)
            {
                spent.push(id);
            }
        }
        for id in spent {
            self.closed(id);
            self.outputs.push(Output::Close(id));
        }
    }

    /// A node speaks on all its links at once, so that its readers hear of each pack together, and it wakes seldom. It
    /// does so whenever its own pack is saved, as authors wait for that. Otherwise it leaves a tick between two times,
    /// and up to half a tick more for a good moment. For a leaf that is when its hub has just spoken, so that their
    /// packets carry each other's acknowledgements.
    pub(super) fn send_what_is_due(&mut self) {
        let (soon, tick) = (self.now + tuning::TIMER_SLACK, self.tick);
        let is_pressing = |link: &Link| {
            link.has_news
                || link.is_glancing
                || !(link.hurried.is_empty()
                    && link.terms.is_empty()
                    && link.writes.is_empty()
                    && link.outcomes.is_empty())
                || (link.sources > 0 && link.asked_at < self.wanted && self.wanted <= Some(self.now))
        };
        let rest = |link: &Link| match () {
            () if !link.terms.is_empty() => Duration::ZERO,
            () if link.readers == 0 && link.heard_at == Some(self.now) => tick - tick / 4,
            () if link.outcomes.is_empty() => tick + (tick / 2).min(tuning::GOOD_MOMENT),
            () => tick,
        };
        let waiting = self.links.values().filter(|link| !link.is_flushing && is_pressing(link));
        let moment = waiting.map(rest).min().map(|rest| match self.spoke_at {
            Some(at) if !self.has_saved => at + rest,
            _ => self.now,
        });
        let mut due = Vec::new();
        for (&id, link) in &self.links {
            let at = match moment.filter(|_| is_pressing(link)) {
                _ if link.has_backlog => self.now,
                Some(moment) => moment.min(link.beat_at),
                None => link.beat_at,
            };
            match link.is_flushing {
                false if at <= soon => due.push(id),
                false => self.wake_at = self.wake_at.min(at),
                true => {}
            }
            if !link.is_suspect {
                self.wake_at = self.wake_at.min(link.suspect_at);
            }
        }
        if moment.is_some_and(|moment| moment <= soon) {
            self.spoke_at = Some(self.now);
        }
        self.has_saved = false;
        due.into_iter().for_each(|id| self.send(id));
    }

    fn send(&mut self, id: LinkId) {
        let (now, round, mut room) = (self.now, self.round_of(self.now), tuning::MESSAGE_BYTES);
        let (writes, seen) = self.writes_for(id, &mut room);
        let link = self.links.get_mut(&id).expect("only open links are due");
        let may_glance =
            link.glanced.is_some_and(|at| now < at + tuning::BRIEFLY) && self.routes.is_near(link.node);
        let (mut news, mut has_more) = (Vec::new(), false);
        for (index, group) in (0..).zip(&mut self.groups).filter(|_| link.readers > 0) {
            let mut batch = Batch::default();
            has_more |= group.read(Reader::Link(id), &mut batch, &mut room);
            let Some(reader) = group.readers.get_mut(&Reader::Link(id)) else { continue };
            let (standing, mut as_of) =
                (group.reported, group.as_of.and_then(|time| link.round_by(Some(time))));
            as_of.nearby = as_of.nearby.filter(|_| may_glance);
            if reader.told.replace((standing, as_of)) != Some((standing, as_of)) || !batch.is_empty() {
                news.push(News { group: index, epoch: reader.epoch, standing, as_of, batch });
            }
        }
        let is_busy = self.last_parcel_at.is_some_and(|at| now < at + tuning::IDLE_AFTER);
        let next_within = match () {
            () if !link.unsaved.is_empty() || (link.readers > 0 && is_busy) => {
                self.tuning.busy_beat.max(2 * self.tick)
            }
            () if link.readers + link.sources > 0 => self.tuning.idle_beat.max(2 * self.tick),
            () => SPARE_BEAT,
        };
        let mut hurried = std::mem::take(&mut link.hurried);
        if link.sources > 0 && link.asked_at < self.wanted {
            let groups = (0..).zip(&self.groups).filter(|(_, group)| group.sources.contains_key(&id));
            hurried.extend(groups.map(|(index, _)| index));
            link.asked_at = Some(now);
        }
        // A backlog goes as fast as the link takes it.
        link.has_backlog = has_more || !link.writes.is_empty();
        (link.has_news, link.is_flushing, link.beat_at) = (has_more, true, now + next_within);
        let (terms, outcomes) = (std::mem::take(&mut link.terms), std::mem::take(&mut link.outcomes));
        let (layout_version, is_glancing) =
            (self.routes.layout_version, std::mem::take(&mut link.is_glancing));
        let message = Message {
            round,
            hurried,
            is_glancing,
            next_within,
            layout_version,
            terms,
            news,
            writes,
            seen,
            outcomes,
        };
        self.outputs.push(Output::Send(id, message));
    }
}

fn is_dialled(link: LinkId) -> bool {
    link.is_multiple_of(2)
}
