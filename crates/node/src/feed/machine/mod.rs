//! One node's part in the feed, as a state machine: inputs go in with the time, and outputs come out.
//!
//! Every node runs the same machine. For each replica group it has *sources*, which are its own store or other
//! nodes, a cache of the newest parcels, and *readers*, which are its own views or other nodes. A leaf's source is
//! its hub, and a hub's are the region's holders. All that is due to one peer goes in one message, at most once a
//! tick.
//!
//! A parcel is pushed at most once to each reader, and may be skipped. Nothing relies on it: a view fetches what it
//! is told that it has missed.

mod glances;
mod group;
mod link;
mod rounds;
mod sources;
mod writes;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use glances::Glance;
pub use glances::Glimpse;
use group::{Group, Reader};
use link::{Link, Peer};
use ogv_core::{Cut, NodeId, Position, Result, ShardSet};
use ogv_store::{AsOf, Doubt};
pub use rounds::{Latest, Wait};
use tokio::time::Instant;
use writes::Write;

use crate::feed::message::{Batch, Entrant, Message, News, Standing, Terms};
use crate::feed::parcel::Parcel;
use crate::feed::routes::{GroupRoute, Routes};
use crate::feed::tuning::{self, Tuning};

pub type LinkId = u64;
pub type ViewId = u64;

pub enum Input {
    Routes(Routes),
    /// Another node has dialled this one. The driver numbers such links, with odd numbers.
    Accepted(LinkId, NodeId),
    Heard(LinkId, Message),
    /// The link has taken the last message, and has room for another.
    Flushed(LinkId),
    Closed(LinkId),
    /// News from a store.
    Stored(Stored),
    /// A view wants what comes `after` in one group. It may say so again, when it has fetched some.
    View {
        view: ViewId,
        shards: ShardSet,
        group: u16,
        after: Cut,
    },
    ViewEnded(ViewId),
    /// Someone waits for all that was acknowledged before this moment.
    Wanted(Instant),
    /// Someone waits for what the region's seats have once this node's store has a pack. With a number for the answer.
    Glance(u64, Position),
    /// An operation for another node to seal, with this node's number for it, and when its checks began.
    Write(u64, Entrant, Instant),
    /// Where the operations of an [`Output::Seal`] went. They are not saved yet.
    Sealed(LinkId, Vec<(u64, Result<Position>)>),
}

pub struct Stored {
    pub group: u16,
    pub batch: Batch,
    /// It is from another node's store, which the driver polls.
    pub is_polled: bool,
    pub is_started: bool,
    /// How current it is with these packs.
    pub as_of: AsOf<Instant>,
}

#[derive(Debug)]
pub enum Output {
    Dial(LinkId, NodeId),
    Send(LinkId, Message),
    Close(LinkId),
    Deliver(ViewId, Batch),
    /// The store should hear from its groups.
    HurryStore,
    /// The store should say how current it is.
    ReadStore,
    /// The end of an [`Input::Glance`].
    Glanced(u64, Option<Glimpse>),
    /// Another node's operations, each with its number there. The time is when they would have come with no delay.
    Seal(LinkId, Instant, Vec<(u64, Entrant)>),
    /// The end of an [`Input::Write`].
    Written(u64, Result<Position>),
    LayoutDiffers(NodeId, u64),
    /// The nodes that are silent or unreachable now.
    Suspects(BTreeSet<NodeId>),
}

pub struct Machine {
    me: NodeId,
    routes: Routes,
    tuning: Tuning,
    groups: Vec<Group>,
    links: BTreeMap<LinkId, Link>,
    peers: BTreeMap<NodeId, Peer>,
    /// The last number given to a link that this node dialled, or to an epoch. It is even.
    serial: u64,
    /// The parcels that were cached, oldest first, each with its group and weight.
    cached: VecDeque<(u16, Position, usize)>,
    cached_bytes: usize,
    writes: BTreeMap<u64, Write>,
    /// The writes that are with no hub that shows life.
    unplaced: Vec<u64>,
    /// For writes that go to a second hub while the first still confirms others.
    copies: ogv_net::CopyBudget,
    /// The latest moment for which a caller on this node waits, and the last that the store was asked about.
    wanted: Option<Instant>,
    store_asked: Option<Instant>,
    must_ask_store: bool,
    glances: Vec<Glance>,
    must_read_store: bool,
    /// A pack that this node wrote has been saved, in this step.
    has_saved: bool,
    /// When it last spoke on every link that had something to say.
    spoke_at: Option<Instant>,
    /// Whether sources must be chosen again now, and not only at `review_at`.
    is_unsettled: bool,
    review_at: Instant,
    last_parcel_at: Option<Instant>,
    /// When a leaf last had a hub.
    fed_at: Instant,
    started: Instant,
    /// When this process last woke from a pause. What it did not hear before that says nothing of its peers.
    resumed: Instant,
    /// The same for a pause so long that its checks of edits no longer hold.
    thawed: Instant,
    now: Instant,
    wake_at: Instant,
    tick: Duration,
    outputs: Vec<Output>,
}

impl Machine {
    pub fn new(me: NodeId, routes: Routes, tuning: Tuning, now: Instant) -> Self {
        let (groups, links, peers, cached, writes, unplaced, outputs) = Default::default();
        let mut machine = Self {
            me,
            routes: Routes::default(),
            tuning,
            groups,
            links,
            peers,
            serial: 0,
            cached,
            cached_bytes: 0,
            writes,
            unplaced,
            copies: Default::default(),
            wanted: None,
            store_asked: None,
            must_ask_store: false,
            glances: Vec::new(),
            must_read_store: false,
            has_saved: false,
            spoke_at: None,
            is_unsettled: true,
            review_at: now,
            last_parcel_at: None,
            fed_at: now,
            started: now,
            resumed: now,
            thawed: now,
            now,
            wake_at: now,
            tick: Duration::ZERO,
            outputs,
        };
        machine.take(Input::Routes(routes));
        machine
    }

    /// Messages with news are `tick` apart on each link. The next step is due at [`Machine::wake_at`], or at an input.
    pub fn step(
        &mut self,
        now: Instant,
        tick: Duration,
        inputs: impl IntoIterator<Item = Input>,
    ) -> Vec<Output> {
        if now > self.wake_at + self.tuning.least_grace / 2 {
            self.resume(now);
        }
        (self.now, self.tick) = (now, tick);
        inputs.into_iter().for_each(|input| self.take(input));
        self.watch_links();
        if self.is_unsettled || self.review_at <= now {
            (self.is_unsettled, self.review_at) = (false, now + tuning::REVIEW);
            self.choose_sources();
            self.review_writes();
            self.tidy_links();
            self.outputs.push(Output::Suspects(self.suspects()));
        }
        self.place_writes();
        self.wake_at = self.review_at;
        self.ask_store();
        self.review_glances();
        self.send_what_is_due();
        self.deliver();
        self.evict();
        std::mem::take(&mut self.outputs)
    }

    pub fn wake_at(&self) -> Instant {
        self.wake_at
    }

    pub fn routes(&self) -> &Routes {
        &self.routes
    }

    /// Every saved pack that this node has heard of.
    pub fn known(&self) -> Cut {
        self.groups.iter().flat_map(Group::known).collect()
    }

    /// The packs that readers say they have, and those that this node has saved or been told of.
    pub fn claims(&self) -> (Cut, Cut) {
        let routed = || self.groups.iter().zip(&self.routes.groups);
        let claimed = routed().flat_map(|(group, _)| group.claimed().chain(group.known())).collect();
        let here = |(group, route): (&Group, &GroupRoute)| {
            if route.is_held { group.stored.clone() } else { group.known().collect() }
        };
        (claimed, routed().flat_map(|it| Vec::from_iter(here(it).iter())).collect())
    }

    /// The cached parcels from `first` on.
    pub fn cached(&self, group: u16, first: Position, shards: ShardSet) -> Vec<Parcel> {
        self.groups.get(usize::from(group)).map_or(Vec::new(), |group| group.cached(first, shards))
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Routes(routes) => {
                self.groups.resize_with(routes.groups.len().max(self.groups.len()), Group::default);
                if routes.layout_version != self.routes.layout_version {
                    self.abandon_glances();
                }
                (self.routes, self.is_unsettled) = (routes, true);
            }
            Input::Accepted(link, node) => self.open(link, node),
            Input::Heard(link, message) => self.heard(link, message),
            Input::Flushed(link) => {
                self.links.get_mut(&link).into_iter().for_each(|it| it.is_flushing = false)
            }
            Input::Closed(link) => self.closed(link),
            Input::Stored(stored) => self.stored(stored),
            Input::View { view, shards, group, after } => {
                let epoch = self.next_serial();
                self.subscribe(group, Reader::View(view), Some(Terms { epoch, shards, after }));
            }
            Input::ViewEnded(view) => {
                (0..self.groups.len() as u16)
                    .for_each(|group| self.subscribe(group, Reader::View(view), None));
            }
            Input::Wanted(moment) => self.wanted = self.wanted.max(Some(moment)),
            Input::Glance(number, pack) => self.glance(number, pack),
            Input::Write(number, entrant, checked) => self.write(number, entrant, checked),
            Input::Sealed(link, outcomes) => self.sealed(link, outcomes),
        }
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 2;
        self.serial
    }

    fn heard(&mut self, id: LinkId, message: Message) {
        if !self.note_message(id, &message) {
            return;
        }
        // A peer with a newer layout may know of groups that this node does not, and of writes in them.
        let knows_all_groups = message.layout_version <= self.routes.layout_version;
        for (group, terms) in message.terms {
            self.subscribe(group, Reader::Link(id), terms);
        }
        message.hurried.iter().for_each(|&group| self.pass_on_hurry(group));
        for News { group, epoch, standing, as_of, batch } in message.news {
            let Some(source) = self.groups.get_mut(usize::from(group)).and_then(|it| it.sources.get_mut(&id))
            else {
                continue;
            };
            if source.epoch == epoch {
                if source.standing != standing {
                    (source.standing, source.since, self.is_unsettled) = (standing, Some(self.now), true);
                }
                let mut as_of = as_of.and_then(|round| knows_all_groups.then(|| self.moment_of(round)));
                as_of.nearby.take_if(|_| message.layout_version != self.routes.layout_version);
                self.take_in(group, batch, as_of);
            }
        }
        self.heard_of_writes(id, message.writes, &message.seen, message.outcomes);
    }

    fn stored(&mut self, Stored { group, batch, is_polled, is_started, as_of }: Stored) {
        let Some(it) = self.groups.get_mut(usize::from(group)) else { return };
        let source = if is_polled { &mut it.polled } else { &mut it.store };
        source.as_of = source.as_of.max(as_of.acknowledged);
        let standing = match source.as_of {
            Some(as_of) if self.now < as_of + tuning::FRESH => Standing::Current,
            _ if is_started => Standing::Stale,
            _ => Standing::Absent,
        };
        if source.standing != standing {
            (source.standing, source.since, self.is_unsettled) = (standing, Some(self.now), true);
        }
        if !is_polled && !batch.is_empty() {
            it.stored.extend(batch.skipped.iter().copied().chain(batch.parcels.iter().map(|it| it.position)));
            self.has_saved |= batch.parcels.iter().any(|it| it.position.stream.writer() == self.me);
            self.release_outcomes(group);
        }
        self.take_in(group, batch, as_of);
    }

    fn subscribe(&mut self, group: u16, reader: Reader, terms: Option<Terms>) {
        // A group that this node has not heard of yet waits, with no source, for the layout.
        self.groups.resize_with(self.groups.len().max(usize::from(group) + 1), Group::default);
        self.groups[usize::from(group)].subscribe(reader, terms);
        self.is_unsettled = true;
        if let Reader::Link(link) = reader {
            self.links.get_mut(&link).into_iter().for_each(|it| it.has_news = true);
        }
    }

    fn take_in(&mut self, index: u16, batch: Batch, as_of: AsOf<Instant>) {
        let group = &mut self.groups[usize::from(index)];
        let grew = group.take_in(batch, |parcel| {
            self.cached.push_back((index, parcel.position, parcel.weight()));
            self.cached_bytes += parcel.weight();
            self.last_parcel_at = Some(self.now);
        });
        let before = group.as_of;
        group.as_of.join(as_of);
        let is_doubted = group.as_of.doubt >= Some(Doubt::OldDisks);
        group.doubted_since = is_doubted.then(|| group.doubted_since.unwrap_or(self.now));
        for reader in group.readers.keys() {
            if let Reader::Link(link) = reader
                && let Some(link) = self.links.get_mut(link)
            {
                link.has_news |= grew || link.awaits_round_after(before, group.as_of);
            }
        }
    }

    /// A node's own views get their parcels in one batch, and those of its own store no sooner than its readers. A
    /// view that was ahead would give clients tokens for which the next node must wait.
    fn deliver(&mut self) {
        let (mut batches, mut room) = (BTreeMap::<ViewId, Batch>::new(), usize::MAX);
        let are_told = !self.links.values().any(|link| link.has_news && !link.is_flushing);
        for (index, group) in self.groups.iter_mut().enumerate() {
            if !are_told && self.routes.groups.get(index).is_some_and(|route| route.is_held) {
                continue;
            }
            for view in group.views_with_news() {
                group.read(Reader::View(view), batches.entry(view).or_default(), &mut room);
            }
        }
        self.outputs.extend(batches.into_iter().map(|(view, batch)| Output::Deliver(view, batch)));
    }

    fn evict(&mut self) {
        let is_relay = || self.routes.is_hub || self.links.values().any(|link| link.readers > 0);
        let room = match () {
            () if self.routes.is_regional && self.groups.iter().any(|it| it.goes_far) => {
                tuning::STAND_IN_BYTES
            }
            () if self.routes.groups.iter().any(|it| it.is_backup) => {
                self.tuning.cache_bytes.max(tuning::STAND_IN_BYTES / 8)
            }
            () if is_relay() => self.tuning.cache_bytes,
            () => self.tuning.cache_bytes / 8,
        };
        while self.cached_bytes > room
            && let Some((group, position, weight)) = self.cached.pop_front()
        {
            self.cached_bytes -= weight;
            self.groups[usize::from(group)].forget(position);
        }
    }
}
