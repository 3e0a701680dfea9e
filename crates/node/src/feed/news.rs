//! What an edit is compared with before it is saved: all that was acknowledged a moment ago.
//!
//! The feed nearly always has that at hand. When it has no fresh word of some group, that group may be down, or this
//! node may have been away or be behind. So it asks most seats of a group that would save the edit how far they are.

use std::sync::Arc;

use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::api::Health;
use ogv_core::{Code, Cut, Group, Placement, Result, fail};
use ogv_net::hedged;
use tokio::time::Instant;

use crate::cluster::PeerCall;
use crate::feed::tuning::{FAR_ANSWER, FRESH, OVERDUE};
use crate::feed::{Feeds, Wait};

/// If none of so many groups answers, this node is the one that is cut off.
const GROUPS_ASKED: usize = 3;

impl Feeds {
    /// All that each group in reach had acknowledged 750 ms ago. As a rule it is applied already.
    pub async fn news(&self) -> Result<Arc<Cut>> {
        // No view could reach it, and no write is taken anyway.
        if self.losses.check_none_missing().is_err() {
            return Ok(Arc::default());
        }
        let began = Instant::now();
        let at_hand =
            || self.news.lock().iter().find(|(at, _)| began < *at + FRESH).map(|(_, cut)| cut.clone());
        if let Some(cut) = at_hand() {
            return Ok(cut);
        }
        let mut heard = self.look(began.checked_sub(FRESH).unwrap_or(began), Wait::InReach).await;
        if heard.is_complete {
            return Ok(heard.cut.into());
        }
        let Ok(_turn) = tokio::time::timeout(OVERDUE, self.asking_seats.lock()).await else {
            return too_few_seats();
        };
        if let Some(cut) = at_hand() {
            return Ok(cut);
        }
        heard.cut.join(&Box::pin(self.ask_seats()).await?);
        let (cut, mut news) = (Arc::new(self.losses.without_void(heard.cut)), self.news.lock());
        news.retain(|(at, _)| began < *at + FRESH);
        news.push_back((began, cut.clone()));
        Ok(cut)
    }

    pub(super) async fn ask_seats(&self) -> Result<Cut> {
        let topology = self.peers.topology();
        let mut groups = Vec::from_iter(topology.layout().groups.iter().filter(|group| !group.retired));
        let first = usize::from(self.peers.me.0) % groups.len();
        groups.rotate_left(first);
        let is_regional = topology.layout().placement == Placement::Regional;
        groups.sort_by_cached_key(|group| {
            let stopped = group.seats.iter().filter(|&&seat| self.peers.has_stopped(seat)).count();
            (
                group.seats.len() - stopped < group.majority(),
                is_regional && !topology.is_near(group.seats[0]),
                stopped,
            )
        });
        hedged(0..groups.len().min(GROUPS_ASKED), FAR_ANSWER / 2, |index| self.ask_group(groups[index])).await
    }

    async fn ask_group(&self, group: &Group) -> Result<Cut> {
        let ask = |&seat| self.peers.call_within::<Cut>(OVERDUE, seat, &PeerCall::Reached);
        let mut answers = FuturesUnordered::from_iter(group.seats.iter().map(ask));
        let (mut cut, mut answered) = (Cut::default(), 0);
        while answered < group.majority() {
            match answers.next().await {
                Some(Ok(theirs)) => cut.join(&theirs),
                // An older release shows only that this node is not cut off.
                Some(Err(error)) if error.code == Code::Malformed => {}
                Some(Err(_)) => continue,
                None => return too_few_seats(),
            }
            answered += 1;
        }
        Ok(cut)
    }

    /// All that this node's store holds or its view has applied.
    pub fn reached(&self) -> Result<Cut> {
        if self.store.health() == Health::Starting {
            fail!(Unavailable, "this node has not caught up with its replica group");
        }
        let mut cut = self.store.frontier();
        self.views.newest().inspect(|live| cut.join(&live.view.cut()));
        Ok(cut)
    }
}

fn too_few_seats<T>() -> Result<T> {
    fail!(NoMajority, "too few seats answer for this node to check the write"; "try again, or another node")
}
