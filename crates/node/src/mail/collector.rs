//! Keeps a mailbox filled, with one call at a time to each view that it hears from.
//!
//! Each shard is heard at the nearest node that serves it. A node that fails is probed until it serves again, and then
//! gets its shards back. Another view goes on from the last *mark*: a cut of this node's, of which the shard's view has
//! said that all its notices are handed over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, Abortable, BoxFuture, abortable};
use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::api::Notice;
use ogv_core::{NodeId, Result, Shard, ShardSet, Token};
use ogv_view::Snapshot;
use tokio::time::{Instant, sleep_until};

use crate::cluster::{Ask, Collecting, PeerCall, Peers};
use crate::mail::Mailbox;
use crate::mail::mailbox::Supply;
use crate::mail::source::{BEAT, Batch, hand_over};
use crate::views::{LiveView, Views};

/// Between two looks at who is up, and two marks.
const TICK: Duration = Duration::from_millis(250);
/// A node that takes this much longer than a [`BEAT`] has failed.
const PATIENCE: Duration = Duration::from_secs(2);
/// The least time between two calls to another node, so that a busy one gives more notices rather than more answers.
const SPACING: Duration = Duration::from_millis(100);
const PROBE: Duration = Duration::from_secs(1);
/// While others stand in for a node, it must pass so many probes. By then they have passed a mark beyond the notices that it
/// made in catching up, of which a watcher would otherwise have to ask whether they are news.
const PROBATION: u32 = 6;
/// A mailbox is closed when nobody has used it for this long.
const IDLE: Duration = Duration::from_secs(60);

/// With its place among the marks.
type Mark = Arc<(u64, Snapshot)>;

struct Source {
    shards: ShardSet,
    place: Option<(u64, u64)>,
    /// From its first answer on.
    supply: Option<Supply>,
    /// The oldest mark that it has been asked about and has not passed.
    mark: Option<Mark>,
    call: Option<AbortHandle>,
    /// When it may be called again.
    rested: Instant,
}

/// A node that did not serve all that it was asked for.
struct Doubt {
    serves: ShardSet,
    /// `None` while it is being probed.
    probe_at: Option<Instant>,
    /// How many probes in a row it has passed.
    passed: u32,
}

enum Event {
    Answered(NodeId, Result<Batch>),
    Probed(NodeId, Result<Batch>),
}

pub(super) struct Collector {
    mailbox: Arc<Mailbox>,
    live: Arc<LiveView>,
    views: Arc<Views>,
    peers: Arc<Peers>,
    sources: BTreeMap<NodeId, Source>,
    doubts: BTreeMap<NodeId, Doubt>,
    /// The version of the layout by which the sources were chosen. `None` if they must be chosen again.
    chosen_by: Option<u64>,
    /// By shard, the last mark that was passed.
    passed: Vec<Option<Mark>>,
    newest: Option<Mark>,
    calls: FuturesUnordered<Abortable<BoxFuture<'static, Event>>>,
}

impl Collector {
    pub fn new(mailbox: Arc<Mailbox>, live: Arc<LiveView>, views: Arc<Views>, peers: Arc<Peers>) -> Self {
        let (sources, doubts, chosen_by, newest, calls) = Default::default();
        let passed = vec![None; Shard::COUNT];
        Self { mailbox, live, views, peers, sources, doubts, chosen_by, passed, newest, calls }
    }

    pub async fn run(mut self) {
        let (mut used, mut due) = (Instant::now(), Instant::now());
        while self.live.is_ready() && used.elapsed() < IDLE {
            tokio::select! {
                biased;
                () = sleep_until(due) => {
                    // Its other holders are this and the list of mailboxes.
                    if Arc::strong_count(&self.mailbox) > 2 || self.mailbox.take_use() {
                        used = Instant::now();
                    }
                    self.tick();
                    due = Instant::now() + TICK;
                }
                Some(event) = self.calls.next() => match event {
                    Ok(Event::Answered(node, batch)) => self.take_in(node, batch),
                    Ok(Event::Probed(node, batch)) => self.note_probe(node, batch),
                    Err(_aborted) => {}
                },
            }
        }
        self.mailbox.close();
    }

    fn tick(&mut self) {
        if let Ok(now) = self.live.view.now()
            && self.newest.as_ref().is_none_or(|mark| mark.1.token != now.token)
        {
            self.newest = Some(Arc::new((self.newest.as_ref().map_or(0, |mark| mark.0 + 1), now)));
        }
        if let Some(done) = self.oldest_passed(ShardSet::ALL) {
            self.mailbox.note_done(done.1.clone());
        }
        let is_due = |doubt: &mut Doubt| doubt.probe_at.take_if(|at| *at <= Instant::now()).is_some();
        let due = self.doubts.iter_mut().filter_map(|(&node, doubt)| is_due(doubt).then_some(node));
        for node in Vec::from_iter(due) {
            // One that is behind the view which stands in for it could not go on from there.
            let own = self.peers.topology().layout().node(node).shards;
            let since = own.iter().filter_map(|shard| self.passed[usize::from(shard.0)].as_ref());
            let since = since.max_by_key(|mark| mark.0).map(token_of);
            let (shards, homes, place, mark) = Default::default();
            self.call(node, Collecting { shards, homes, place, since, mark }, Instant::now(), Event::Probed);
        }
        self.choose_sources();
    }

    fn oldest_passed(&self, shards: ShardSet) -> Option<&Mark> {
        let marks = shards.iter().map(|shard| self.passed[usize::from(shard.0)].as_ref());
        marks.min_by_key(|mark| mark.map(|it| it.0)).flatten()
    }

    fn choose_sources(&mut self) {
        let topology = self.peers.topology();
        let stopped =
            Vec::from_iter(self.sources.keys().copied().filter(|&node| self.peers.has_stopped(node)));
        for node in stopped {
            self.doubt(node, ShardSet::default());
        }
        if self.chosen_by.replace(topology.layout().version) == Some(topology.layout().version) {
            return;
        }
        let mut wanted = BTreeMap::<NodeId, ShardSet>::new();
        for shard in Shard::all() {
            let may_serve = |node: &NodeId| self.doubts.get(node).is_none_or(|it| it.serves.contains(shard));
            if let Some(node) = self.peers.by_distance(topology.serving(shard)).into_iter().find(may_serve) {
                let shards = wanted.entry(node).or_default();
                *shards = shards.union(&ShardSet::from_iter([shard]));
            }
        }
        let mut old = std::mem::take(&mut self.sources);
        for (node, shards) in wanted {
            let source = old.remove(&node);
            match source {
                Some(source) if source.shards == shards && source.call.is_some() => {
                    _ = self.sources.insert(node, source)
                }
                _ => {
                    source.iter().flat_map(|it| &it.call).for_each(AbortHandle::abort);
                    let kept = source.filter(|it| it.shards.covers(&shards));
                    let (place, supply) = kept.map(|it| (it.place, it.supply)).unwrap_or_default();
                    self.ask(
                        node,
                        Source { shards, place, supply, mark: None, call: None, rested: Instant::now() },
                    );
                }
            }
        }
        old.values().flat_map(|it| &it.call).for_each(AbortHandle::abort);
    }

    fn ask(&mut self, node: NodeId, mut source: Source) {
        let since = self.oldest_passed(source.shards);
        let is_new = |mark: &&Mark| since.is_none_or(|since| since.0 < mark.0);
        source.mark = source.mark.or_else(|| self.newest.as_ref().filter(is_new).cloned());
        let collecting = Collecting {
            shards: source.shards,
            homes: self.mailbox.homes,
            place: source.place,
            since: since.map(token_of),
            mark: source.mark.as_ref().map(token_of),
        };
        source.call = Some(self.call(node, collecting, source.rested, Event::Answered));
        source.rested = source.rested.clamp(Instant::now(), Instant::now() + SPACING) + SPACING;
        self.sources.insert(node, source);
    }

    fn call(
        &self,
        node: NodeId,
        collecting: Collecting,
        at: Instant,
        event: fn(NodeId, Result<Batch>) -> Event,
    ) -> AbortHandle {
        let (live, views, peers) = (self.live.clone(), self.views.clone(), self.peers.clone());
        let call: BoxFuture<_> = Box::pin(async move {
            if node == peers.me {
                return event(node, hand_over(&views, collecting).await);
            }
            sleep_until(at).await;
            let call = PeerCall::Ask(Token::default(), Ask::Notices(collecting));
            let batch: Result<Batch> = peers.call_within(BEAT + PATIENCE, node, &call).await;
            // Then this node knows the addressees' grants, and can serve the token that they are given.
            if let Some(((newest, _), _)) = batch.as_ref().ok().and_then(|batch| batch.notices.last()) {
                live.until(|cut| cut.covers(&newest.packs)).await;
            }
            event(node, batch)
        });
        let (call, handle) = abortable(call);
        self.calls.push(call);
        handle
    }

    fn take_in(&mut self, node: NodeId, batch: Result<Batch>) {
        let Some(mut source) = self.sources.remove(&node) else { return };
        let Ok(Batch { serves, notices, missed, place, has_passed_mark }) = batch else {
            self.sources.insert(node, Source { call: None, ..source });
            self.doubt(node, ShardSet::default());
            return self.choose_sources();
        };
        let is_whole = serves.covers(&source.shards);
        if !is_whole {
            source.shards = source.shards.iter().filter(|&shard| serves.contains(shard)).collect();
        }
        if let Some(missed) = missed.filter(|_| source.shards != ShardSet::default()) {
            self.mailbox.note_gap(missed.packs);
        }
        source.supply.take_if(|_| source.place.is_none_or(|(view, _)| view != place.0));
        let mark = || self.oldest_passed(source.shards).map(|mark| mark.1.cut.clone());
        let supply = source.supply.get_or_insert_with(|| self.mailbox.begin_supply(mark()));
        for (making, notices) in notices {
            let grants = notices.iter().flat_map(Notice::addressees);
            let keys =
                self.live.ask_catalog(|it| grants.map(|grant| Ok((grant, it.key_of(grant)?))).collect());
            // The view is damaged. Its readers go on from their tokens at another.
            let Ok::<BTreeMap<_, _>, _>(keys) = keys else { return self.mailbox.close() };
            self.mailbox.deliver(supply, making, notices, |grant| keys[&grant]);
        }
        if let Some(mark) = source.mark.take_if(|_| has_passed_mark) {
            for shard in source.shards.iter() {
                let passed = &mut self.passed[usize::from(shard.0)];
                *passed = passed.take().filter(|it| it.0 > mark.0).or_else(|| Some(mark.clone()));
            }
        }
        source.place = Some(place);
        if is_whole {
            return self.ask(node, source);
        }
        self.sources.insert(node, Source { call: None, ..source });
        self.doubt(node, serves);
        self.choose_sources();
    }

    fn doubt(&mut self, node: NodeId, serves: ShardSet) {
        let probe_at = Some(Instant::now() + PROBE);
        self.doubts.entry(node).or_insert(Doubt { serves, probe_at, passed: 0 }).serves = serves;
        self.chosen_by = None;
    }

    fn note_probe(&mut self, node: NodeId, batch: Result<Batch>) {
        let (serves, before) =
            (batch.as_ref().map_or(ShardSet::default(), |it| it.serves), self.doubts.remove(&node));
        let is_sound = batch.is_ok() && serves.covers(&self.peers.topology().layout().node(node).shards);
        let heard = self.sources.values().fold(ShardSet::default(), |all, it| all.union(&it.shards));
        if let Some(&Doubt { serves, passed, .. }) = before.as_ref()
            && is_sound
            && passed + 1 < PROBATION
            && heard == ShardSet::ALL
        {
            let probe_at = Some(Instant::now() + PROBE);
            self.doubts.insert(node, Doubt { serves, probe_at, passed: passed + 1 });
            return;
        }
        if is_sound || before.is_some_and(|it| it.serves != serves) {
            self.chosen_by = None;
        }
        if !is_sound && !self.peers.topology().layout().node(node).is_removed() {
            self.doubts.insert(node, Doubt { serves, probe_at: Some(Instant::now() + PROBE), passed: 0 });
        }
    }
}

fn token_of(mark: &Mark) -> Token {
    Token::clone(&mark.1.token)
}
