//! One node's part in one replica group, as a state machine: inputs go in with the time, and outputs come out.
//!
//! A pack is saved once this seat and enough other voting seats hold it. What a peer claims to hold counts
//! only between the two incarnations that said and heard it. A node that lost its disk therefore finds,
//! in the first report of each peer, everything that was ever counted on its behalf.

mod assurance;
mod copying;
mod crossing;
mod joining;
mod link;
mod provisional;
#[cfg(test)]
mod tests;
mod vouching;
mod writing;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use assurance::{Assurance, Doubt};
use copying::Stream;
pub use crossing::Crossing;
use joining::Standing;
use link::Link;
use ogv_core::{Cut, Group, NodeId, Position, StreamId};
pub use vouching::AsOf;
use vouching::Witness;
use writing::Own;

use crate::Tuning;
use crate::catalog::Kept;
use crate::message::{Claim, Incarnation, Push, Report, Word};
use crate::record::{Mark, Record, total_bytes};
use crate::tally::Left;

/// How often [`Input::Tick`] is due.
pub const TICK: Duration = Duration::from_millis(50);

/// Pairs a request with its reply.
pub type Ticket = u64;

pub enum Input {
    Tick,
    /// Someone waits for [`Replica::as_of`] to pass this moment. Calls to one seat stay this far apart.
    Hurry(Duration),
    /// The next pack of this node's own stream.
    Sealed(Record),
    /// A holder of the group called.
    Told {
        from: NodeId,
        ticket: Ticket,
        report: Report,
        push: Option<Push>,
    },
    /// An [`Output::Tell`] ended, with no report if it failed.
    Answered {
        call: Call,
        report: Option<Report>,
        word: Word,
    },
    /// The answer to an [`Output::Fetch`] is arriving, so to ask again would only crowd the link.
    Arriving {
        stream: StreamId,
        first: u64,
    },
    /// An [`Output::Fetch`] ended, with no records if it failed.
    Fetched {
        stream: StreamId,
        first: u64,
        records: Vec<Record>,
    },
    /// An [`Output::Write`] ended.
    Written {
        stream: StreamId,
        synced: bool,
    },
    /// A catalog with [`Replica::incarnations`] in it has been synced, or the disk has refused it.
    Catalogued,
    /// An admin has called the disk new.
    Marked,
    /// The record at `at` fails its checksum.
    Damaged {
        stream: StreamId,
        at: Mark,
    },
}

pub enum Output {
    Tell {
        call: Call,
        report: Report,
        push: Option<Push>,
    },
    Reply {
        ticket: Ticket,
        report: Report,
        word: Word,
    },
    Fetch {
        from: NodeId,
        stream: StreamId,
        first: u64,
        /// Whether to ask for much, by a connection that nothing urgent uses.
        bulk: bool,
    },
    /// An [`Input::Tick`] is due at this time too.
    TickAt(Duration),
    Reconnect(NodeId),
    /// The catalog is due now.
    Catalogue,
    /// At most one at a time for a stream. `live` records came just now from another writer.
    Write {
        stream: StreamId,
        at: Mark,
        records: Vec<Record>,
        live: bool,
    },
    /// The stream is saved, and held here, up to this.
    Saved(Position),
    /// [`Replica::as_of`] may have moved.
    Witnessed,
}

#[derive(Clone, Copy)]
pub struct Call {
    pub to: NodeId,
    sent_at: Duration,
    bytes: usize,
}

pub struct Replica {
    /// Holders are numbered as in [`Group::holders`], so the seats come first.
    me: usize,
    seats: usize,
    majority: usize,
    incarnations: Vec<Incarnation>,
    /// To every other holder.
    links: Vec<Link>,
    standing: Standing,
    /// This disk has never been level with the group: one of the two is new.
    is_blank: bool,
    /// It is no longer blank, but the next start would not know.
    awaits_catalog: bool,
    assurance: Assurance,
    /// A write is acknowledged only once a holder in another region has it.
    awaits_abroad: bool,
    is_retired: bool,
    is_new_disk: bool,
    /// See [`provisional`].
    is_provisional: bool,
    /// No volume is hiding a pack that was saved on this seat's vote, and that it lacks.
    has_its_share: bool,
    /// What the machine's memory says of the last process, unless this one resumes, or another is known to have run between.
    left: Option<Left>,
    /// The group is known to have begun, on this disk or another's. Until then a seat does not serve.
    is_founded: bool,
    /// See [`Word::Closed`].
    is_closed: bool,
    /// All that the group had saved when it was found to be closed, perhaps before this start.
    closed_at: Option<Cut>,

    streams: BTreeMap<StreamId, Stream>,
    /// Each stream, by the `clock` of its last change, so that dead streams cost a report nothing.
    changes: BTreeMap<u64, StreamId>,
    clock: u64,
    /// Streams with something left to fetch or write.
    busy: BTreeSet<StreamId>,
    /// Streams with saved packs that are not in the frontier yet.
    unannounced: BTreeSet<StreamId>,
    /// Other writers' streams, with packs here that are not known to be saved.
    undecided: BTreeSet<StreamId>,
    as_of: AsOf<Duration>,
    /// What this holder proves by itself.
    witness: Witness,
    /// All that any peer has said it holds, and that may have been acknowledged.
    claimed: Cut,
    /// When the answer to a fetch was last seen to be on its way.
    arrived_at: Option<Duration>,
    /// The first pack of each accepted loss. Peers may claim it and be unable to give it.
    given_up: Vec<Position>,
    own: Own,
    tuning: Tuning,
    now: Duration,
    outputs: Vec<Output>,
}

/// What a replica starts from.
pub struct Start<'a> {
    pub group: &'a Group,
    /// Names this node too.
    pub stream: StreamId,
    pub random: u64,
    /// See [`Config::is_new_disk`](crate::Config::is_new_disk).
    pub is_new_disk: bool,
    pub is_provisional: bool,
    pub incarnations: Vec<Incarnation>,
    pub streams: Vec<(StreamId, Kept)>,
    pub left: Option<Left>,
    pub tuning: Tuning,
}

impl Replica {
    pub fn new(now: Duration, start: Start) -> Self {
        let Start { group, stream, random, is_new_disk, is_provisional, incarnations, streams, left, tuning } =
            start;
        let me = group.holders().position(|id| id == stream.writer()).expect("only a holder has a replica");
        let mut replica = Self {
            me,
            seats: group.seats.len(),
            majority: group.majority(),
            is_blank: incarnations.is_empty(),
            awaits_catalog: false,
            assurance: match me < group.seats.len() {
                true if group.copies.is_empty() => Assurance::Full,
                false if !incarnations.is_empty() => Assurance::OneCopy,
                _ => Assurance::None,
            },
            awaits_abroad: false,
            has_its_share: !is_provisional,
            left: None,
            is_retired: false,
            is_new_disk,
            is_provisional,
            is_founded: !incarnations.is_empty() || !streams.is_empty(),
            is_closed: false,
            closed_at: None,
            incarnations,
            links: Vec::new(),
            standing: Standing::default(),

            streams: BTreeMap::new(),
            changes: BTreeMap::new(),
            clock: 0,
            busy: BTreeSet::new(),
            unannounced: BTreeSet::new(),
            undecided: BTreeSet::new(),
            as_of: AsOf::default(),
            witness: Witness::default(),
            claimed: Cut::default(),
            arrived_at: None,
            given_up: Vec::new(),
            own: Own::new(stream),
            tuning,
            now,
            outputs: Vec::new(),
        };
        replica.set_group(group);
        for (id, kept) in streams {
            replica.streams.insert(id, Stream::new(kept));
            replica.note_change(id);
            // A copy takes only saved packs, and its region may need them before it hears from a seat.
            replica.settle(id, if replica.is_seated() { 0 } else { kept.end.packs });
        }
        replica.incarnate(random, left);
        replica
    }

    /// Takes in what a new layout has changed.
    pub fn set_group(&mut self, group: &Group) {
        self.is_retired = group.retired;
        let known = if self.links.is_empty() { 0 } else { self.links.len() + 1 };
        for (holder, node) in group.holders().enumerate().skip(known).filter(|(holder, _)| *holder != self.me)
        {
            self.links.push(Link::new(node, holder, holder < self.seats, self.now));
        }
        self.incarnations.resize(self.links.len() + 1, Incarnation::default());
    }

    /// Takes what the layout says besides: the first pack of each accepted loss, and whether writes wait for another region.
    pub fn set_terms(&mut self, losses: Vec<Position>, awaits_abroad: bool) {
        (self.given_up, self.awaits_abroad) = (losses, awaits_abroad);
    }

    pub fn step(&mut self, now: Duration, input: Input) -> Vec<Output> {
        self.now = self.now.max(now);
        match input {
            Input::Tick => {
                self.busy.clone().into_iter().for_each(|stream| self.work_on(stream));
                (0..self.links.len()).for_each(|link| self.push_if_due(link));
            }
            Input::Hurry(spacing) => self.hurry(spacing),
            Input::Sealed(record) => self.sealed(record),
            Input::Told { from, ticket, report, push } => self.told(from, ticket, &report, push),
            Input::Answered { call, report, word } => self.answered(call, report, word),
            Input::Arriving { stream, first } => self.arriving(stream, first),
            Input::Fetched { stream, first, records } => self.fetched(stream, first, records),
            Input::Written { stream, synced } => self.written(stream, synced),
            Input::Catalogued => self.awaits_catalog = false,
            Input::Marked => self.marked(),
            Input::Damaged { stream, at } => self.damaged(stream, at),
        }
        self.review_standing();
        self.review_witnesses();
        self.review_assurance();
        for link in 0..self.links.len() {
            if self.links[link].report_is_due(self.now) {
                self.tell(link, None);
            }
        }
        std::mem::take(&mut self.outputs)
    }

    pub fn is_retired(&self) -> bool {
        self.is_retired
    }

    pub fn knows(&self, node: NodeId) -> bool {
        self.link_to(node).is_some()
    }

    /// What the next start is to know. A blank disk keeps none, so that it is still blank then.
    pub fn incarnations(&self) -> &[Incarnation] {
        if self.is_blank { &[] } else { &self.incarnations }
    }

    pub fn kept(&self, stream: StreamId) -> Option<Kept> {
        self.streams.get(&stream).map(Stream::kept)
    }

    pub fn all_kept(&self) -> impl Iterator<Item = (StreamId, Kept)> + '_ {
        self.streams.iter().map(|(id, stream)| (*id, stream.kept()))
    }

    fn link_to(&self, node: NodeId) -> Option<usize> {
        self.links.iter().position(|link| link.node == node)
    }

    fn told(&mut self, from: NodeId, ticket: Ticket, report: &Report, push: Option<Push>) {
        let link = self.link_to(from).expect("callers check that the sender is a holder");
        self.merge_incarnations(&report.incarnations);
        self.retake_place(link);
        let holder = self.links[link].holder;
        let caller = report.incarnations.get(holder).copied().unwrap_or_default();
        self.links[link].called_by(caller.random, self.now);
        let current = caller == self.incarnations[holder];
        if let Some(push) = push.as_ref().filter(|_| current) {
            self.links[link].session.writes = Some(push.stream);
        }
        // The records go in before the claims, which would otherwise start a fetch of them.
        let deferred = current && push.is_some_and(|push| self.pushed(link, ticket, push));
        self.hear(link, report, false);
        if !deferred {
            self.reply(link, ticket);
        }
    }

    fn answered(&mut self, call: Call, report: Option<Report>, word: Word) {
        let link = self.link_to(call.to).expect("links are never removed");
        self.links[link].call_ended(call, report.is_some(), self.now);
        if let Some(report) = report {
            let callee = report.incarnations.get(self.links[link].holder).copied().unwrap_or_default();
            if self.links[link].may_be_stale(call, callee.random) {
                self.outputs.push(Output::Reconnect(call.to));
            }
            self.merge_incarnations(&report.incarnations);
            if self.hear(link, &report, true) {
                self.note_answer(link, &report, word);
                self.witnessed(link, call.sent_at, word, &report);
            }
        }
    }

    /// Believes a report only if it went from the sender's current incarnation to ours. Says whether it did.
    fn hear(&mut self, link: usize, report: &Report, is_answer: bool) -> bool {
        self.note_claims(link, report);
        let current = |holder: usize| report.incarnations.get(holder) == Some(&self.incarnations[holder]);
        if self.is_fenced() || !current(self.me) || !current(self.links[link].holder) {
            return false;
        }
        if !self.links[link].session.confirmed {
            if !is_answer {
                return false;
            }
            self.links[link].session.confirmed = true;
            self.links[link].session.began = self.now;
            self.links[link].report_now();
        }
        let was_lasting = self.links[link].session.is_lasting;
        let began_voting = self.links[link].hear(report);
        if self.links[link].session.is_lasting && !was_lasting {
            self.settle_unannounced();
        }
        for claim in &report.claims {
            self.settle(claim.stream, claim.saved);
            if self.streams[&claim.stream].accepted() < claim.held {
                self.work_on(claim.stream);
            }
        }
        if began_voting {
            self.settle_all();
        }
        true
    }

    fn report(&self, link: usize) -> Report {
        let session = &self.links[link].session;
        let claim = |stream: &StreamId| {
            let Kept { end, saved } = self.streams[stream].kept();
            Claim { stream: *stream, held: end.packs, saved }
        };
        Report {
            incarnations: self.incarnations.clone(),
            confirmed: session.confirmed,
            voting: self.standing.voting,
            is_blank: self.is_blank,
            is_new_disk: self.is_new_disk,
            is_provisional: self.is_provisional,
            is_founded: self.is_founded,
            is_full: self.is_full(),
            is_retired: self.is_retired,
            is_assured: self.assurance == Assurance::Full,
            has_stalled: self.has_stalled(),
            is_publishing: self.is_publishing(),
            clock: self.clock,
            heard: session.heard,
            claims: self
                .changes
                .range(session.told.saturating_add(1)..)
                .map(|(_, stream)| claim(stream))
                .collect(),
            unsynced: if session.told == 0 { self.unsynced_of(self.links[link].node) } else { Vec::new() },
        }
    }

    fn tell(&mut self, link: usize, push: Option<Push>) {
        let bytes = push.as_ref().map_or(0, |push| total_bytes(&push.records));
        // A fenced node goes on calling, or a group whose seats were all fenced would wait for ever.
        if let Some(call) = self.links[link].start_call(bytes, self.tuning.window_bytes, self.now) {
            self.outputs.push(Output::Tell { call, report: self.report(link), push });
        }
    }

    fn reply(&mut self, link: usize, ticket: Ticket) {
        self.outputs.push(Output::Reply { ticket, report: self.report(link), word: self.word() });
    }

    fn report_to_all_now(&mut self) {
        self.links.iter_mut().for_each(Link::report_now);
    }

    fn note_change(&mut self, id: StreamId) {
        self.clock += 1;
        let stream = self.streams.entry(id).or_default();
        self.changes.remove(&std::mem::replace(&mut stream.changed_at, self.clock));
        self.changes.insert(self.clock, id);
    }

    /// How much of a stream this seat and enough others to make a majority hold, by their current votes.
    fn voted(&self, stream: StreamId) -> u64 {
        if !self.standing.voting {
            return 0;
        }
        let held = self.held(stream);
        let votes = || self.links.iter().filter(|link| link.session.voting).map(|link| link.holds(stream));
        let has_majority = |number: &u64| 1 + votes().filter(|vote| vote >= number).count() >= self.majority;
        votes().map(|vote| vote.min(held)).chain([held]).filter(has_majority).max().unwrap_or(0)
    }

    fn held(&self, stream: StreamId) -> u64 {
        self.streams.get(&stream).map_or(0, |stream| stream.end.packs)
    }

    /// Works out again how much of a stream is saved. Once true that stays true, so hearsay counts.
    fn settle(&mut self, id: StreamId, hearsay: u64) {
        let saved = self.voted(id).max(hearsay);
        // A seat's slow disk holds up no view. A copy is all that its region has, so it syncs first.
        let from_memory = self.is_seated() && id != self.own.stream && !self.may_rest_on_provisional_seats();
        let secured = if self.is_seated() { self.secured(id) } else { u64::MAX };
        let stream = self.streams.entry(id).or_default();
        let grew = saved > stream.saved;
        stream.saved = stream.saved.max(saved);
        let is_live = from_memory && stream.is_live();
        let here = stream.saved.min(if is_live { stream.accepted() } else { stream.end.packs });
        let readable = here.min(secured);
        if readable > stream.announced {
            stream.announced = readable;
            self.outputs.push(Output::Saved(Position { stream: id, number: readable }));
        }
        let note =
            |set: &mut BTreeSet<StreamId>, is_in| _ = if is_in { set.insert(id) } else { set.remove(&id) };
        note(&mut self.unannounced, stream.announced < stream.saved);
        note(&mut self.undecided, id != self.own.stream && stream.saved < stream.end.packs);
        if grew {
            self.note_change(id);
        }
        if id == self.own.stream {
            self.own_saved(here, readable);
        }
    }

    fn settle_all(&mut self) {
        let unsaved = self.streams.iter().filter(|(_, stream)| stream.saved < stream.end.packs);
        for id in unsaved.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.settle(id, 0);
        }
    }
}

/// `last`, or the last pack of its stream that is not `given_up`.
fn needed(given_up: &[Position], last: Position) -> Position {
    let ends = given_up
        .iter()
        .filter(|first| first.stream == last.stream)
        .map(|first| first.number.saturating_sub(1));
    Position { number: ends.fold(last.number, u64::min), ..last }
}
