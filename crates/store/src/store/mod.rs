//! The store's calls, and the state behind them.

mod driving;
mod reading;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::Health;
use ogv_core::{Code, Cut, Error, Layout, NodeId, Position, Result, StreamId, fail};
use ogv_disk::Disk;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use crate::catalog::{Catalog, Kept};
use crate::labels::Labels;
use crate::log::{Log, by_size};
use crate::message::{self, Answer, Message, Report, Telling, Word};
use crate::packing::{Packer, Unpacker};
use crate::recent::Recent;
use crate::record::total_bytes;
use crate::replica::{AsOf, Assurance, Crossing, Input, Replica, Start, Ticket};
use crate::tally::Tally;
use crate::{Config, Peers, Tuning};

/// How long a writer waits for its disk or for a majority.
const PATIENCE: Duration = Duration::from_secs(2);
/// Longer than a restart takes.
const MAJORITY_ALARM: Duration = Duration::from_secs(15);
/// A disk that takes longer over one write has stalled.
const STALL_ALARM: Duration = Duration::from_secs(15);
/// How long an alarm tells of a repair, so that someone sees it.
const REPAIR_ALARM: Duration = Duration::from_secs(600);
const UNMARKED: &str = "most seats of this replica group began on empty disks, which may be mount points, so its writes \
    and complete answers can stop. If their volumes are late, mount those and restart. If these disks are to stay, run each seat's \
    `ogv node FOLDER [--data DIR]` once with `--new-disk`";
const OPEN_LOGS: usize = 64;
const DISK_READS_AT_ONCE: usize = 16;

/// A node's packs. Its background work ends when it is dropped.
pub struct Store {
    this: Weak<Store>,
    stream: StreamId,
    disk: Arc<dyn Disk>,
    peers: Arc<dyn Peers>,
    tuning: Tuning,
    started: Instant,
    state: Mutex<State>,
    packer: Mutex<Packer>,
    recent: Mutex<Recent>,
    labels: Mutex<Labels>,
    logs: Mutex<BTreeMap<StreamId, OpenLog>>,
    disk_reads: Semaphore,
    /// For those reads. Making one costs as much as a read.
    unpackers: Mutex<Vec<Unpacker>>,
    unasked_repair: tokio::sync::Mutex<()>,
    changed: Notify,
    /// Own packs were synced or saved.
    room: Notify,
    /// A write to any log ended.
    written: Notify,
    catalog_due: Arc<Notify>,
    /// The newest version of the layout that any peer has named.
    newest_layout: AtomicU64,
    is_replaced: AtomicBool,
    /// The node has been current with the cluster, so any group that it hears of from now on is new.
    has_been_current: AtomicBool,
    counters: Counters,
}

struct State {
    layout: Arc<Layout>,
    /// By group. See [`Layout::awaited_holders`].
    abroad: Vec<Vec<NodeId>>,
    random: u64,
    /// See [`Config::is_new_disk`].
    is_new_disk: bool,
    tally: Option<Tally>,
    /// What is on the disk and belongs to no replica. `None` until the logs have been recovered.
    unclaimed: Option<Catalog>,
    /// By group.
    replicas: BTreeMap<u16, Replica>,
    frontier: Cut,
    awaited: BTreeMap<Position, Vec<oneshot::Sender<()>>>,
    tickets: BTreeMap<Ticket, oneshot::Sender<(Report, Word)>>,
    last_ticket: Ticket,
    alarms: BTreeMap<Trouble, String>,
    /// The damaged packs that every other holder has said it lacks, at the last try.
    beyond_repair: BTreeSet<Position>,
    /// When each write to a log began that has not ended.
    writing: BTreeMap<StreamId, Instant>,
    /// When a damaged pack was last repaired.
    repaired_at: Option<Instant>,
}

/// How current a store is with one group that it holds.
#[derive(Clone, Copy, Debug)]
pub struct Currency {
    pub group: u16,
    /// Whether it has copied what its group had when it started, as far as full disks allow. A copy has no need to.
    pub is_started: bool,
    pub as_of: AsOf<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Trouble {
    Start,
    /// Files are no longer where the next start would look for them.
    Gone,
    /// See [`Replica::lacks_founding`].
    Empty,
    Catalog,
    Write(StreamId),
    /// The pack that cannot be read.
    Damage(Position),
}

#[derive(Clone)]
struct OpenLog {
    log: Arc<Log>,
    /// Follows the end of the log.
    unpacker: Arc<Mutex<Unpacker>>,
}

#[derive(Default)]
struct Counters {
    packs_sealed: AtomicU64,
    syncs: AtomicU64,
    bytes_fetched: AtomicU64,
    disk_reads: AtomicU64,
    repairs: AtomicU64,
    scrubs: AtomicU64,
}

fn count(counter: &AtomicU64, amount: usize) {
    counter.fetch_add(amount as u64, Ordering::Relaxed);
}

impl State {
    /// How long the oldest write that has not ended has taken.
    fn write_wait(&self) -> Duration {
        self.writing.values().min().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Whether the disk would be provisional in a group that it has not been in yet.
    fn lacks_mark(&self) -> bool {
        !self.is_new_disk && self.unclaimed.as_ref().is_some_and(|it| it.began_empty.is_some())
    }

    fn is_provisional(&self) -> bool {
        self.replicas.values().any(Replica::is_provisional) || self.replicas.is_empty() && self.lacks_mark()
    }

    fn replica_of(&self, stream: StreamId) -> Option<(u16, &Replica)> {
        let group = self.layout.group_of(stream)? as u16;
        Some((group, self.replicas.get(&group)?))
    }

    fn is_given_up(&self, pack: Position) -> bool {
        self.layout.losses().any(|first| first.stream == pack.stream && first.number <= pack.number)
    }

    fn kept(&self, stream: StreamId) -> Kept {
        self.replica_of(stream).and_then(|(_, replica)| replica.kept(stream)).unwrap_or_default()
    }

    fn seat(&self) -> Result<(u16, &Replica)> {
        let seat = self.replicas.iter().find(|(_, replica)| replica.is_seated());
        match seat {
            Some((group, replica)) => Ok((*group, replica)),
            None => {
                fail!(Unavailable, "this node is starting, or has no seat in a replica group; try another")
            }
        }
    }
}

impl Store {
    /// Returns before catching up. Needs a Tokio runtime.
    pub fn start(config: Config) -> Result<Arc<Store>> {
        Self::start_tuned(config, Tuning::default())
    }

    pub fn start_tuned(config: Config, tuning: Tuning) -> Result<Arc<Store>> {
        let Config { me, layout, disk, memory, peers, seed, is_new_disk } = config;
        let catalog = Catalog::read(&*disk)?;
        let mut rng = StdRng::seed_from_u64(seed);
        let stream = StreamId::new(me, rng.r#gen());
        let state = State {
            abroad: layout.awaited_holders(),
            layout,
            random: rng.r#gen(),
            is_new_disk,
            tally: memory.as_deref().map(Tally::open).transpose()?,
            unclaimed: None,
            replicas: BTreeMap::new(),
            frontier: Cut::default(),
            awaited: BTreeMap::new(),
            tickets: BTreeMap::new(),
            last_ticket: 0,
            alarms: BTreeMap::new(),
            beyond_repair: BTreeSet::new(),
            writing: BTreeMap::new(),
            repaired_at: None,
        };
        let store = Arc::new_cyclic(|this| Store {
            this: this.clone(),
            stream,
            disk,
            peers,
            tuning,
            started: Instant::now(),
            state: Mutex::new(state),
            packer: Mutex::new(Packer::after(Position { stream, number: 0 }, tuning.run_bytes)),
            recent: Mutex::new(Recent::new(tuning.cache_bytes, tuning.reread_bytes)),
            unpackers: Mutex::default(),
            labels: Mutex::default(),
            logs: Mutex::default(),
            disk_reads: Semaphore::new(DISK_READS_AT_ONCE),
            unasked_repair: Default::default(),
            changed: Notify::new(),
            room: Notify::new(),
            written: Notify::new(),
            catalog_due: Arc::default(),
            newest_layout: AtomicU64::new(0),
            is_replaced: AtomicBool::new(false),
            has_been_current: AtomicBool::new(false),
            counters: Counters::default(),
        });
        tokio::spawn(upkeep::run(Arc::downgrade(&store), catalog));
        Ok(store)
    }

    /// Answers what another node's store passed to [`Peers::call`].
    pub async fn handle(&self, from: NodeId, message: Bytes) -> Result<Bytes> {
        match message::decode(&message)? {
            Message::Fetch { stream, first, max_bytes } => {
                let records = self.records_for_peer(stream, first, max_bytes as usize).await?;
                Ok(by_size(total_bytes(&records), move || message::encode(&records)).await)
            }
            Message::Tell(telling, version, labels) => {
                telling.pushed().zip(labels).for_each(|(pack, label)| self.labels.lock().add(pack, label));
                self.compare_layouts(from, version);
                let (report, word) = self.told(from, telling).await?;
                Ok(message::encode(&Answer { report, word, layout_version: self.layout_version() }))
            }
        }
    }

    async fn told(&self, from: NodeId, Telling { group, report, push }: Telling) -> Result<(Report, Word)> {
        push.iter().try_for_each(|push| message::check_records(push.stream, &push.records))?;
        let (sender, reply) = oneshot::channel();
        let ticket = {
            let mut state = self.state.lock();
            if !state.replicas.get(&group).is_some_and(|replica| replica.knows(from)) {
                fail!(Unavailable, "this node is starting, or its layout has no group {group} with you");
            }
            let ticket = state.last_ticket + 1;
            state.last_ticket = ticket;
            state.tickets.insert(ticket, sender);
            ticket
        };
        self.step(group, Input::Told { from, ticket, report, push });
        reply.await.map_err(|_| Error::new(Code::Unavailable, "this node is stopping"))
    }

    fn layout_version(&self) -> u64 {
        self.state.lock().layout.version
    }

    /// Says whether this store knows of every group that `other` does.
    fn compare_layouts(&self, other: NodeId, version: u64) -> bool {
        let own = self.layout_version();
        if own != version {
            self.newest_layout.fetch_max(version, Ordering::SeqCst);
            self.peers.layout_differs(other, version);
        }
        own >= version
    }

    pub fn set_layout(&self, layout: Arc<Layout>) {
        // No pack is being sealed as its group is retired.
        let _packer = self.packer.lock();
        let mut state = self.state.lock();
        (state.abroad, state.layout) = (layout.awaited_holders(), layout);
        self.join_groups(&mut state);
    }

    /// Gives each group that the layout has this node hold a replica, once the logs have been recovered.
    fn join_groups(&self, state: &mut State) {
        let State { layout, abroad, replicas, random, is_new_disk, tally, unclaimed: Some(catalog), .. } =
            state
        else {
            return;
        };
        let held =
            (0..).zip(&layout.groups).filter(|(_, it)| it.holders().any(|id| id == self.stream.writer()));
        for (index, group) in held {
            replicas
                .entry(index)
                .and_modify(|replica| replica.set_group(group))
                .or_insert_with(|| {
                    let in_group =
                        |stream: &StreamId, _: &mut Kept| layout.group_of(*stream) == Some(index.into());
                    let start = Start {
                        group,
                        stream: self.stream,
                        random: *random,
                        is_new_disk: *is_new_disk,
                        is_provisional: !*is_new_disk && catalog.needs_mark(index),
                        incarnations: catalog.incarnations.remove(&index).unwrap_or_default(),
                        streams: catalog.streams.extract_if(.., in_group).collect(),
                        left: tally.as_ref().and_then(Tally::left).filter(|it| it.group == index),
                        tuning: self.tuning,
                    };
                    let mut replica = Replica::new(self.started.elapsed(), start);
                    replica.recall_closing(catalog.closed.remove(&index));
                    if self.has_been_current.load(Ordering::SeqCst) {
                        replica.note_new_group();
                    }
                    replica
                })
                .set_terms(layout.losses().collect(), !abroad[usize::from(index)].is_empty());
        }
    }

    /// Says that this node has heard from every group under the newest layout.
    pub fn note_current(&self) {
        self.has_been_current.store(true, Ordering::SeqCst);
    }

    /// Whether a group that this node were given a seat in now could begin, and take writes.
    pub fn may_be_seated(&self) -> bool {
        let state = self.state.lock();
        state.is_new_disk || !state.lacks_mark() && self.has_been_current.load(Ordering::SeqCst)
    }

    /// How sure this node's seat is that its frontier has all that it has sealed before its start, and that may yet be saved.
    pub fn assurance(&self) -> Assurance {
        if self.is_copying_back() {
            return Assurance::None;
        }
        self.state.lock().seat().map_or(Assurance::None, |(_, it)| it.assurance())
    }

    /// Whether a copy that this node keeps still lacks what was acknowledged before it started.
    pub fn has_copy_behind(&self) -> bool {
        self.state.lock().replicas.values().any(|it| it.is_copy_behind(self.started.elapsed()))
    }

    /// Of this node's seat. See [`Store::has_copy_behind`] for its copies.
    pub fn health(&self) -> Health {
        let state = self.state.lock();
        match state.seat() {
            Ok((_, replica)) => replica.health(),
            Err(_) if state.unclaimed.is_none() => Health::Starting,
            Err(_) => Health::Ready,
        }
    }

    /// Whether views may start. They may while the seat is `starting`, if only full disks hold that up.
    pub fn is_readable(&self) -> bool {
        let state = self.state.lock();
        state.unclaimed.is_some() && state.replicas.values().all(Replica::is_readable)
    }

    /// Whether this node's seat is still getting packs back from a copy, as after all the seats have lost their disks.
    pub fn is_copying_back(&self) -> bool {
        let state = self.state.lock();
        state.seat().is_ok_and(|(_, it)| it.lacks_from_copies(self.started.elapsed()))
    }

    /// How long each other seat of this node's group has not called. Waits until the packs that it has sealed so far are
    /// saved, and fails if they are not being saved.
    pub async fn silences(&self) -> Result<Vec<(NodeId, Duration)>> {
        let silences = self.state.lock().seat()?.1.silences(self.started.elapsed())?;
        let last = self.state.lock().seat()?.1.last_unsaved();
        if let Some(last) = last {
            self.saved(last).await?;
        }
        Ok(silences)
    }

    /// Runs `sealing`, whose pack any node may acknowledge as soon as it knows that to be saved. That can be before this
    /// one does. It must run to its end.
    pub async fn publishing(&self, sealing: impl Future<Output = Result<Position>>) -> Result<Position> {
        let at_seat = |act: &dyn Fn(&mut Replica)| {
            self.state.lock().replicas.values_mut().find(|it| it.is_seated()).map(act)
        };
        let begun = at_seat(&Replica::begin_publishing);
        let sealed = sealing.await;
        begun.and_then(|()| at_seat(&|it| it.end_publishing(sealed.as_ref().map_or(0, |pack| pack.number))));
        sealed
    }

    /// Whether most seats of this node's group answer and have room, so that its packs need only time.
    pub fn may_be_saving(&self) -> bool {
        self.state.lock().seat().is_ok_and(|(_, it)| it.may_be_saving(self.started.elapsed()))
    }

    /// Whether this node holds that group, and knows that it will save nothing more.
    pub fn is_closed(&self, group: u16) -> bool {
        self.state.lock().replicas.get(&group).is_some_and(Replica::is_closed)
    }

    /// Whether another process has taken this node's place.
    pub fn is_replaced(&self) -> bool {
        self.is_replaced.load(Ordering::Relaxed)
    }

    pub fn alarms(&self) -> Vec<String> {
        let state = self.state.lock();
        let is_accepted = |pack: Position| state.is_given_up(pack);
        let troubles =
            state.alarms.iter().filter(|(it, _)| !matches!(it, Trouble::Damage(pack) if is_accepted(*pack)));
        let mut alarms = Vec::from_iter(troubles.map(|(_, alarm)| alarm.clone()));
        if self.is_replaced() {
            alarms.push("another process has taken this node's place; stop this one".into());
        }
        if state.write_wait() > STALL_ALARM {
            alarms.push(
                "this node's disk has stalled, so it saves nothing; mend the disk, or replace the node"
                    .into(),
            );
        }
        for replica in state.replicas.values() {
            if replica.has_lacked_majority(MAJORITY_ALARM, self.started.elapsed()) {
                alarms.push("this node's replica group saves nothing, as most seats are out of its reach; start them, or heal the partition".into());
            }
            if replica.awaits_mark() {
                alarms.push(UNMARKED.into());
            }
            alarms.extend(replica.lost().filter(|&pack| !is_accepted(pack)).map(|Position { stream, number }| {
                format!("no holder has saved pack {number} of stream {stream:?}; restore from a backup, or accept the loss")
            }));
        }
        if state.repaired_at.is_some_and(|at| at.elapsed() < REPAIR_ALARM) {
            alarms
                .push("a damaged pack was repaired from another node; change the disk if this recurs".into());
        }
        alarms.dedup();
        alarms
    }

    /// In each stream, the first saved pack that no holder can give, unless an admin has accepted that.
    pub fn lost(&self) -> Vec<Position> {
        let state = self.state.lock();
        let damaged =
            state.beyond_repair.iter().filter(|&&it| state.alarms.contains_key(&Trouble::Damage(it)));
        let lost = state.replicas.values().flat_map(Replica::lost).chain(damaged.copied());
        lost.filter(|&pack| !state.is_given_up(pack)).collect()
    }

    pub fn metrics(&self) -> Vec<(&'static str, f64)> {
        let (may_be_seated, state) = (self.may_be_seated(), self.state.lock());
        let sum = |of: fn(&Replica) -> u64| state.replicas.values().map(of).sum::<u64>() as f64;
        let total = |counter: &AtomicU64| counter.load(Ordering::Relaxed) as f64;
        vec![
            ("store_bytes", sum(|replica| replica.all_kept().map(|(_, kept)| kept.end.bytes).sum())),
            ("store_disk_unmarked", f64::from(state.is_provisional())),
            ("store_may_be_seated", f64::from(may_be_seated)),
            ("store_may_lack_packs", sum(|it| it.may_be_hiding_packs().into())),
            ("store_streams", sum(|replica| replica.all_kept().count() as u64)),
            ("store_packs_unsaved", sum(|replica| replica.unsaved_packs() as u64)),
            ("store_packs_behind", sum(Replica::packs_behind)),
            ("store_packs_sealed_total", total(&self.counters.packs_sealed)),
            ("store_write_wait_seconds", state.write_wait().as_secs_f64()),
            ("store_syncs_total", total(&self.counters.syncs)),
            ("store_fetched_bytes_total", total(&self.counters.bytes_fetched)),
            ("store_disk_reads_total", total(&self.counters.disk_reads)),
            ("store_repairs_total", total(&self.counters.repairs)),
            ("store_scrubs_total", total(&self.counters.scrubs)),
        ]
    }

    /// The stream that this process writes, for as long as it runs.
    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// Waits until a new pack may be sealed. Fails at once, retryably, if it could not be saved.
    pub async fn writable(&self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let room = self.room.notified();
            if self.may_seal()? {
                return Ok(());
            }
            if timeout_at(deadline, room).await.is_err() {
                fail!(Overloaded, "this node's disk or replica group is not keeping up; try another node");
            }
        }
    }

    /// Whether a new pack may be sealed now, or must wait. An error says why it could not be saved.
    pub fn may_seal(&self) -> Result<bool> {
        let state = self.state.lock();
        if let Some(cause) =
            [Trouble::Gone, Trouble::Write(self.stream)].iter().find_map(|it| state.alarms.get(it))
        {
            fail!(Unavailable, "this node takes no writes, as {cause}");
        }
        let ((group, replica), now) = (state.seat()?, self.started.elapsed());
        let (has_room, abroad) = (replica.may_seal(now)?, &state.abroad[usize::from(group)]);
        if !abroad.is_empty() && !abroad.contains(&self.stream.writer()) && !replica.reaches_any(abroad, now)
        {
            fail!(
                NoMajority, "a write must reach a second region, and none answers";
                "bring it back, or accept the risk with `ogv cluster outlive machine`"
            );
        }
        Ok(has_room)
    }

    /// Seals the next pack of [`Store::stream`]. Call it from one task, after [`Store::writable`].
    /// Even if [`Store::saved`] fails, the pack may be saved later, and it is before any that follows it.
    pub fn append(&self, rests_on: Cut, ops: Vec<Bytes>) -> Result<Position> {
        self.append_labelled(rests_on, ops, None, Bytes::new())
    }

    /// The bytes that the writer of a new pack has attached to it. They are not stored, and are often missing.
    pub fn label(&self, pack: Position) -> Bytes {
        self.labels.lock().get(pack)
    }

    /// As [`Store::append`], with its time and a [label](Store::label).
    pub fn append_labelled(
        &self,
        rests_on: Cut,
        ops: Vec<Bytes>,
        time: Option<u64>,
        label: Bytes,
    ) -> Result<Position> {
        let mut packer = self.packer.lock();
        let (group, is_retired) = self.state.lock().seat().map(|(group, it)| (group, it.is_retired()))?;
        if is_retired {
            fail!(Unavailable, "this node's replica group is retired; try another node");
        }
        let (record, pack) = packer.pack(&rests_on, &ops, time)?;
        let position = pack.position;
        self.recent.lock().add(pack);
        self.labels.lock().add(position, label);
        count(&self.counters.packs_sealed, 1);
        self.step(group, Input::Sealed(record));
        Ok(position)
    }

    /// Waits until `position` is in the frontier.
    pub async fn saved(&self, position: Position) -> Result<()> {
        let (sender, saved) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if state.frontier.contains(position) {
                return Ok(());
            }
            state.awaited.entry(position).or_default().push(sender);
        }
        if let Ok(Ok(())) = timeout(PATIENCE, saved).await {
            return Ok(());
        }
        match self.state.lock().alarms.get(&Trouble::Write(position.stream)) {
            Some(cause) => fail!(NoMajority, "the write is not confirmed, and may still land, as {cause}"),
            None => fail!(
                NoMajority,
                "a majority of the replica group has not confirmed the write. It may still land; send it again"
            ),
        }
    }

    /// A cut that has `own`, which is [saved](Store::saved). Whoever is told that a pack beyond the cut is saved, and then
    /// asks for all that has been acknowledged or calls this, finds `own`. Only a writer in a cluster of one group can tell.
    /// It may wait for ever, and so may whoever waits for the cut.
    pub async fn crossing(&self, own: Position) -> Option<Cut> {
        loop {
            let changed = self.changed.notified();
            let crossing = {
                let state = self.state.lock();
                let is_alone = state.layout.groups.len() == 1
                    && self.newest_layout.load(Ordering::SeqCst) <= state.layout.version;
                state.seat().ok().filter(|_| is_alone && own.stream == self.stream)?.1.crossing(own.number)
            };
            match crossing {
                Crossing::Within(cut) => return Some(cut),
                Crossing::Awaited => changed.await,
                Crossing::Unknown => return None,
            }
        }
    }

    /// Waits until this node's disk has these packs.
    pub async fn synced(&self, packs: &Cut) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let written = self.written.notified();
            if packs.iter().all(|last| self.state.lock().kept(last.stream).end.packs >= last.number) {
                return Ok(());
            }
            if timeout_at(deadline, written).await.is_err() {
                fail!(Unavailable, "this node has not copied those packs yet");
            }
        }
    }

    /// The packs that are saved and held here, if only in memory so far. It only grows.
    pub fn frontier(&self) -> Cut {
        self.state.lock().frontier.clone()
    }

    /// The frontier, and how current it is with each group that this node holds.
    pub fn news(&self) -> (Cut, Vec<Currency>) {
        let (mut state, now) = (self.state.lock(), self.started.elapsed());
        let knows_all_groups = self.newest_layout.load(Ordering::SeqCst) <= state.layout.version;
        let currency = |(&group, replica): (&u16, &mut Replica)| {
            let as_of = replica.as_of(now).and_then(|time| Some(self.started + time));
            Currency {
                group,
                is_started: replica.is_readable(),
                as_of: AsOf { nearby: as_of.nearby.filter(|_| knows_all_groups), ..as_of },
            }
        };
        let groups = state.replicas.iter_mut().map(currency).collect();
        (state.frontier.clone(), groups)
    }

    /// Whether a backlog of this group is coming in as fast as the link brings it.
    pub fn is_copying(&self, group: u16) -> bool {
        self.state.lock().replicas.get(&group).is_some_and(|it| it.is_copying(self.started.elapsed()))
    }

    /// Has [`Currency::as_of`] pass this moment soon, with calls to each seat `spacing` apart.
    pub fn hurry(&self, group: u16, spacing: Duration) {
        if self.state.lock().replicas.contains_key(&group) {
            self.step(group, Input::Hurry(spacing));
        }
    }

    /// Wakes its waiters when there may be [`Store::news`].
    pub fn changed(&self) -> &Notify {
        &self.changed
    }

    fn open(&self, stream: StreamId) -> Result<OpenLog> {
        let mut logs = self.logs.lock();
        if let Some(open) = logs.get(&stream) {
            return Ok(open.clone());
        }
        if logs.len() >= OPEN_LOGS {
            logs.retain(|_, open| Arc::strong_count(&open.log) > 1);
        }
        let unpacker = Arc::new(Mutex::new(Unpacker::new(stream)));
        Ok(logs.entry(stream).or_insert(OpenLog { log: Log::open(&self.disk, stream)?, unpacker }).clone())
    }

    /// Raises an alarm for as long as `outcome` is an error.
    fn watch<T>(&self, trouble: Trouble, outcome: &Result<T>) {
        let alarms = &mut self.state.lock().alarms;
        let Err(cause) = outcome else { return drop(alarms.remove(&trouble)) };
        let alarm = match trouble {
            Trouble::Start => format!("the pack logs cannot be opened: {cause}; fix or replace the disk"),
            Trouble::Gone => {
                format!("{cause}, so it saves nothing; put that back, or take a backup and restart the node")
            }
            Trouble::Catalog | Trouble::Write(_) => {
                format!("packs cannot be written: {cause}; free space, or replace the disk")
            }
            Trouble::Empty | Trouble::Damage(_) => cause.to_string(),
        };
        if !alarms.contains_key(&trouble) {
            tracing::error!("{alarm}");
        }
        alarms.insert(trouble, alarm);
    }
}
