//! Has the seats agree on each new layout, so that two admins, or two sides of a partition, cannot both make one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::{Layout, NodeId, Result, SignedLayout, codec, fail};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::cluster::ballot::{Ballot, Motion, Mover, Pledge, Vote, is_quorum};
use crate::cluster::kept;
use crate::cluster::membership::Membership;
use crate::cluster::pact::Pact;

const FILE: &str = "ballot";
const FORMAT: u8 = 1;
/// For a seat's vote, which it syncs first.
const PATIENCE: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(250);

pub struct Agreement {
    pub membership: Arc<Membership>,
    process: u64,
    /// As it is on the disk.
    pledge: Mutex<Pledge>,
    /// Whether this process has heard the pledge of every other seat of its group. Until then it casts no vote, as
    /// its disk may be old or new.
    is_recovered: AtomicBool,
    /// The last ballot that this node has made or lost to. Held through an attempt.
    last_ballot: Mutex<u64>,
}

impl Agreement {
    pub fn start(membership: Arc<Membership>, process: u64) -> Arc<Self> {
        // A damaged file is as good as a lost one.
        let mut pledge = Pledge::default();
        for stored in kept::read(&*membership.disk, FILE).unwrap_or_default() {
            let checked = stored.split_first_chunk().filter(|(hash, rest)| blake3::hash(rest) == **hash);
            pledge.merge(
                checked.and_then(|(_, rest)| codec::decode::<(u8, Pledge)>(rest).ok()).unwrap_or_default().1,
            );
        }
        let (is_recovered, last_ballot) = Default::default();
        let agreement =
            Arc::new(Self { membership, process, pledge: Mutex::new(pledge), is_recovered, last_ballot });
        let recovering = agreement.clone();
        tokio::spawn(async move {
            let Membership { disk, .. } = &*recovering.membership;
            kept::make_room(disk, FILE, codec::size(&*recovering.membership.layout())).await.ok();
            while recovering.recover().await.is_err() {
                sleep(RETRY).await;
            }
        });
        agreement
    }

    /// Makes a layout the cluster's, unless another has been chosen to follow the present one.
    pub async fn set_layout(&self, layout: SignedLayout, mover: Mover) -> Result<()> {
        let own = self.membership.layout();
        let is_new = layout.layout.version > own.layout.version;
        if is_new && !layout.layout.is_forced_on(&own.layout) {
            if layout.layout.version > own.layout.version + 1 {
                fail!(Behind, "this node does not have the layout before that one yet"; "try again");
            }
            Membership::check(&layout, &own.layout)?;
            let chosen = self.choose(&own, &layout, mover).await?;
            self.membership.spread(chosen).await?;
        } else if is_new || layout == *own {
            self.membership.spread(layout.clone()).await?;
        }
        match self.membership.layout() {
            now if *now == layout => Ok(()),
            now => {
                let version = now.layout.version;
                fail!(Invalid, "another change has made layout version {version}"; "make this one again from that")
            }
        }
    }

    /// The successor of `present`, or a later layout.
    async fn choose(
        &self,
        present: &SignedLayout,
        wanted: &SignedLayout,
        mover: Mover,
    ) -> Result<SignedLayout> {
        let mut last_ballot = self.last_ballot.lock().await;
        for _attempt in 0..2 {
            *last_ballot += 1;
            let ballot = Ballot { number: *last_ballot, process: self.process };
            let mut motion = Motion { after: present.layout.version, ballot, layout: None };
            if let Some(promises) = self.carry(&present.layout, mover, &motion, &mut last_ballot).await {
                let earlier =
                    promises.into_iter().filter_map(|it| it.accepted).max_by_key(|(ballot, _)| *ballot);
                let layout = earlier.map_or_else(|| wanted.clone(), |(_, layout)| *layout);
                motion.layout = Some(Box::new(layout.clone()));
                if self.carry(&present.layout, mover, &motion, &mut last_ballot).await.is_some() {
                    return Ok(layout);
                }
            }
            let now = self.membership.layout();
            if now.layout.version > present.layout.version {
                return Ok(SignedLayout::clone(&now));
            } else if *last_ballot == ballot.number {
                break;
            }
        }
        fail!(
            NoMajority,
            "too few seats agreed to the new layout, though it may still be chosen";
            "it takes most seats of most replica groups (with regional placement, in most regions), \
             each upgraded and caught up with its whole group; \
             if a seat is gone for good, give its place away with `ogv cluster replace --force`"
        )
    }

    /// The pledges of a quorum that has taken `motion`. It is put twice, and only processes that took it both times
    /// count: one that lost its disk in between could have recovered from seats that had not yet heard of it.
    async fn carry(
        &self,
        layout: &Layout,
        mover: Mover,
        motion: &Motion,
        last_ballot: &mut u64,
    ) -> Option<Vec<Pledge>> {
        let (peers, call) = (&self.membership.peers, Pact::Motion(motion.clone()).into());
        let ask = async |seat: NodeId| {
            let vote: Vote = peers.call_within(PATIENCE, seat, &call).await.ok()?;
            self.membership.level_layouts(seat, vote.layout_version).await;
            Some((seat, vote))
        };
        let mut seats =
            Vec::from_iter(layout.groups.iter().flat_map(|group| group.seats.iter().map(|&id| (id, None))));
        let mut taken = BTreeMap::<NodeId, Vote>::new();
        for _pass in 0..2 {
            let processes = BTreeMap::from_iter(seats);
            let mut votes: FuturesUnordered<_> = processes.keys().copied().map(ask).collect();
            taken.clear();
            while !is_quorum(layout, mover, |seat| taken.contains_key(&seat)) {
                let Some((seat, vote)) = votes.next().await? else { continue };
                let Pledge { after, promised, .. } = vote.pledge;
                if after == motion.after && promised > motion.ballot {
                    *last_ballot = (*last_ballot).max(promised.number + 1);
                }
                if (after, promised) == (motion.after, motion.ballot)
                    && processes[&seat].is_none_or(|it| it == vote.process)
                {
                    taken.insert(seat, vote);
                }
            }
            seats = taken.iter().map(|(&seat, vote)| (seat, Some(vote.process))).collect();
        }
        Some(taken.into_values().map(|vote| vote.pledge).collect())
    }

    /// Whether this node has a seat, and could not vote now if another seat of its group died.
    pub fn is_recovering(&self) -> bool {
        !self.is_recovered.load(SeqCst)
            && self.membership.layout().layout.seat_of(self.membership.peers.me).is_some()
    }

    /// Answers another node's motion.
    pub async fn vote(&self, motion: Motion) -> Result<Vote> {
        self.recover().await?;
        let is_over = self.membership.layout().layout.version > motion.after;
        self.change_pledge(|pledge| _ = (!is_over).then(|| pledge.take(&motion))).await
    }

    /// What this seat has said, for one that is starting.
    pub async fn pledge(&self) -> Result<Vote> {
        self.change_pledge(|_| {}).await
    }

    async fn change_pledge(&self, change: impl FnOnce(&mut Pledge)) -> Result<Vote> {
        let mut kept = self.pledge.lock().await;
        let mut pledge = kept.clone();
        change(&mut pledge);
        if pledge != *kept {
            let bytes = codec::encode(&(FORMAT, &pledge));
            kept::write(&self.membership.disk, FILE, [blake3::hash(&bytes).as_bytes(), &bytes[..]].concat())
                .await?;
            kept.clone_from(&pledge);
        }
        Ok(Vote { process: self.process, layout_version: self.membership.layout().layout.version, pledge })
    }

    async fn recover(&self) -> Result<()> {
        if self.is_recovered.load(SeqCst) {
            return Ok(());
        }
        let (peers, own) = (&self.membership.peers, self.membership.layout());
        let Some(group) = own.layout.seat_of(peers.me) else { fail!(Unavailable, "this node has no seat") };
        let mates = own.layout.groups[group].seats.iter().copied().filter(|&seat| seat != peers.me);
        let ask = async |mate| (mate, peers.call_within::<Vote>(PATIENCE, mate, &Pact::Pledge.into()).await);
        for (mate, answer) in join_all(mates.map(ask)).await {
            let vote = answer?;
            if self.membership.level_layouts(mate, vote.layout_version).await.is_none() {
                fail!(Unavailable, "this node does not have its group's layout yet");
            }
            self.change_pledge(|pledge| pledge.merge(vote.pledge)).await?;
        }
        self.is_recovered.store(true, SeqCst);
        Ok(())
    }
}
