//! Saved packs that are gone, as after two lost disks in one group, damage to every copy, or a restore from snapshots
//! of different moments.
//!
//! A store may know of such packs, or a view may have them already or wait for them. Either way there is an alarm and
//! the cluster stops writing, since whatever it wrote could rest on them. When an admin accepts the loss, those packs
//! are void, and so is each pack that rests on one, with the rest of its stream. A pack lists all that it rests on, so
//! every view finds the same ones by itself.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use ogv_core::api::Health;
use ogv_core::{Cut, Error, Group, Position, Result, StreamId, error, fail};
use ogv_store::Doubt;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::cluster::Pact;
use crate::feed::tuning::{BRIEFLY, OVERDUE};
use crate::feed::{Feeds, Wait};

/// A loss is believed for this long after it was last found. The packs may turn up.
const MEMORY: Duration = Duration::from_secs(6);

/// What one store has saved.
#[derive(Serialize, Deserialize)]
pub struct Frontier {
    pub saved: Cut,
    pub health: Health,
}

#[derive(Default)]
pub struct Losses(RwLock<State>);

#[derive(Default)]
struct State {
    /// The first void pack of each stream that has one.
    void: BTreeMap<StreamId, u64>,
    /// The first missing pack of each stream whose loss nobody has accepted, and when it was last found missing.
    missing: BTreeMap<StreamId, (u64, Instant)>,
}

impl State {
    fn is_void(&self, pack: Position) -> bool {
        self.void.get(&pack.stream).is_some_and(|first| *first <= pack.number)
    }
}

impl Losses {
    pub(super) fn make_void(&self, first: Position) {
        let mut state = self.0.write();
        state.void.entry(first.stream).and_modify(|it| *it = first.number.min(*it)).or_insert(first.number);
    }

    /// Some void pack of `cut`, if it has any.
    pub fn void_in(&self, cut: &Cut) -> Option<Position> {
        let firsts = self.0.read();
        firsts
            .void
            .iter()
            .map(|(&stream, &number)| Position { stream, number })
            .find(|first| cut.contains(*first))
    }

    pub fn is_void(&self, pack: Position) -> bool {
        self.0.read().is_void(pack)
    }

    pub fn without_void(&self, cut: Cut) -> Cut {
        let state = self.0.read();
        let capped = |last: Position| Position {
            number: state.void.get(&last.stream).map_or(last.number, |it| last.number.min(it - 1)),
            ..last
        };
        if state.void.is_empty() { cut } else { cut.iter().map(capped).collect() }
    }

    pub fn note_missing(&self, firsts: &[Position]) {
        for first in firsts {
            self.0.write().missing.insert(first.stream, (first.number, Instant::now()));
        }
    }

    pub fn missing(&self) -> Vec<Position> {
        let state = self.0.read();
        let recent = state.missing.iter().filter(|(_, (_, found))| found.elapsed() < MEMORY);
        recent
            .map(|(&stream, &(number, _))| Position { stream, number })
            .filter(|it| !state.is_void(*it))
            .collect()
    }

    /// Fails while packs are missing.
    pub fn check_none_missing(&self) -> Result<()> {
        match self.missing().first() {
            Some(Position { stream, number }) => fail!(
                Unavailable,
                "no holder within reach has saved pack {number} of stream {stream:?}, so the cluster takes no writes";
                "an admin must bring back a disk that has it, or accept the loss"
            ),
            None => Ok(()),
        }
    }

    /// Refuses for good a cut with work that an admin has given up.
    pub fn check_token(&self, packs: &Cut) -> Result<()> {
        self.void_in(packs).map_or(Ok(()), |first| Err(lost_work(first)))
    }
}

fn lost_work(Position { stream, number }: Position) -> Error {
    error!(
        ForeignToken,
        "the token names work that the cluster has lost, from pack {number} of stream {stream:?}";
        "leave the token out, restart a program that was running, or clone a working copy anew, and land that work again"
    )
}

impl Feeds {
    /// The alarms about losses, and the first pack of each that an admin has yet to accept.
    pub fn losses_found(&self) -> (Vec<String>, Vec<Position>) {
        self.note_losses_of_store();
        let missing = self.losses.missing();
        let alarm = |Position { stream, number }: &Position| {
            format!(
                "no holder within reach has saved pack {number} of stream {stream:?}, which views have or need; \
                 bring back a disk that has it, or accept the loss"
            )
        };
        let mut alarms = Vec::from_iter(missing.iter().map(alarm));
        if self.losses.is_void(Position { stream: self.store.stream(), number: u64::MAX }) {
            alarms
                .push("this node's newest packs rest on lost work, so it takes no writes; restart it".into());
        }
        if self.peers.topology().rescuer.is_some() {
            alarms.push(
                "the cluster is closed until `ogv cluster accept-loss --yes` has run to its end".into(),
            );
        }
        (alarms, missing)
    }

    /// Stops writes and complete answers here, for as long as this node's store knows of a loss.
    pub(super) fn note_losses_of_store(&self) -> Vec<Position> {
        let lost = self.store.lost();
        self.losses.note_missing(&lost);
        lost
    }

    /// Refuses for good a token with packs that every holder lacks, as after all their disks have been put back.
    pub async fn check_token_is_held(&self, packs: &Cut) -> Result<()> {
        let topology = self.peers.topology();
        let is_in_reach = |pack: &Position| {
            let holders = topology.holding_stream(pack.stream);
            holders.is_ok_and(|holders| !holders.iter().any(|&holder| self.peers.has_stopped(holder)))
        };
        let unknown = packs.beyond(&self.known()).iter().filter(is_in_reach).collect();
        let absent = self.absent_of(&unknown, |group| group.holders().count()).await;
        let Some(&first) = absent.first() else { return Ok(()) };
        // It may be on volumes that are not mounted.
        let latest = self.look(Instant::now(), Wait::Briefly).await;
        let is_its = |group| topology.layout().group_of(first.stream) == Some(group);
        latest.check_doubts(Doubt::MountPoints, is_its)?;
        if latest.unheard.iter().copied().any(is_its) { Ok(()) } else { Err(lost_work(first)) }
    }

    pub fn frontier(&self) -> Frontier {
        Frontier { health: self.store.health(), saved: self.store.frontier() }
    }

    /// The saved packs that the seats of a group hold, void or not.
    pub async fn held_by(&self, group: &Group) -> Result<Cut> {
        let call = Pact::Frontier.into();
        let ask = |&seat| self.peers.call_within::<Frontier>(OVERDUE, seat, &call);
        let answers = join_all(group.seats.iter().map(ask)).await.into_iter().flatten();
        let ready = Vec::from_iter(answers.filter(|answer| answer.health == Health::Ready));
        if ready.len() < group.majority() {
            fail!(Unavailable, "too few seats of a replica group are ready"; "start them");
        }
        Ok(ready.iter().flat_map(|answer| answer.saved.iter()).collect())
    }

    /// Looks for packs that views have or need, and that have not turned up from one look to the next.
    pub(super) async fn keep_looking_for_losses(self: Arc<Self>) {
        let (mut doubted, mut absent) = (Cut::default(), Vec::new());
        loop {
            sleep(OVERDUE).await;
            let (claimed, here) = self.machine.lock().claims();
            let mut now = self.losses.without_void(claimed).beyond(&here);
            for view in self.followed.lock().iter().filter_map(Weak::upgrade) {
                view.drop_void(&self.losses);
                now.join(&view.awaited(&self.losses));
            }
            let still = now.iter().filter(|pack| doubted.get(pack.stream) == pack.number).collect();
            let (before, found) = (absent, self.absent_of(&still, |group| group.seats.len()).await);
            let mut missing = Vec::from_iter(found.iter().copied().filter(|pack| before.contains(pack)));
            (doubted, absent) = (now, found);
            self.losses.note_missing(&missing);
            missing.extend(self.note_losses_of_store());
            if !missing.is_empty() {
                let (topology, call) = (self.peers.topology(), Pact::Lost(missing).into());
                let nodes = topology.layout().members();
                join_all(nodes.map(|node| self.peers.call_within::<()>(BRIEFLY, node, &call))).await;
            }
        }
    }

    /// In each stream, the first pack of `cut` that no holder has, if the first `needed` of them are ready and say so.
    async fn absent_of(&self, cut: &Cut, needed: fn(&Group) -> usize) -> Vec<Position> {
        let (topology, call) = (self.peers.topology(), Pact::Frontier.into());
        let in_group = async |(index, group): (usize, &Group)| {
            let doubted =
                Vec::from_iter(cut.iter().filter(|it| topology.layout().group_of(it.stream) == Some(index)));
            let holders = group.holders().filter(|_| !doubted.is_empty());
            let answers = holders.map(|holder| self.peers.call_within::<Frontier>(BRIEFLY, holder, &call));
            let answers = join_all(answers).await;
            let is_ready =
                |answer: &Result<Frontier>| answer.as_ref().is_ok_and(|it| it.health == Health::Ready);
            let held: Cut = answers.iter().flatten().flat_map(|answer| answer.saved.iter()).collect();
            let is_sure = answers.iter().take(needed(group)).all(is_ready);
            let absent = doubted.into_iter().filter(|pack| is_sure && !held.contains(*pack));
            Vec::from_iter(absent.map(|pack| Position { number: held.get(pack.stream) + 1, ..pack }))
        };
        join_all(Vec::from_iter(topology.layout().groups.iter().enumerate().map(in_group))).await.concat()
    }
}
