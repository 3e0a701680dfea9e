//! What an edit is compared with before it is saved: all that was acknowledged a moment ago.
//!
//! The feed nearly always has that at hand. When it has no fresh word of some group, that group may be down, or this
//! node may have been away or be behind. So it asks most seats of a group that would save the edit how far they are.

use std::sync::Arc;

use futures::future::try_join;
use ogv_core::api::Health;
use ogv_core::{Cut, Placement, Position, Result, fail};
use tokio::time::Instant;

use crate::cluster::Pact;
use crate::feed::tuning::{FRESH, OVERDUE};
use crate::feed::{Feeds, Wait};

impl Feeds {
    /// All that each group in reach had acknowledged 750 ms ago. As a rule it is applied already.
    pub async fn news(&self) -> Result<Arc<Cut>> {
        // No view could reach it, and no write is taken anyway.
        if self.losses.check_none_missing().is_err() {
            return Ok(Arc::default());
        }
        let began = Instant::now();
        let at_hand = || self.news_at_hand(began);
        if let Some(cut) = at_hand() {
            return Ok(cut);
        }
        let mut heard = self.look(began.checked_sub(FRESH).unwrap_or(began), Wait::InReach).await;
        if heard.is_complete {
            return Ok(heard.cut.into());
        }
        let Ok(_turn) = tokio::time::timeout(OVERDUE, self.asking_seats.lock()).await else {
            fail!(NoMajority, "too few seats answer for this node to check the write"; "try again, or another node");
        };
        if let Some(cut) = at_hand() {
            return Ok(cut);
        }
        heard.cut.join(&Box::pin(try_join(self.ask_seats(), self.peers.check_side())).await?.0);
        let (cut, mut news) = (Arc::new(self.losses.without_void(heard.cut)), self.news.lock());
        news.retain(|(at, _)| began < *at + FRESH);
        news.push_back((began, cut.clone()));
        Ok(cut)
    }

    /// The same, if nobody need be asked.
    pub fn news_at_hand(&self, now: Instant) -> Option<Arc<Cut>> {
        self.news.lock().iter().find(|(at, _)| now < *at + FRESH).map(|(_, cut)| cut.clone())
    }

    /// A cut with every confirmed rule. Most seats of each group have applied those.
    pub async fn news_of_rules(&self) -> Result<Arc<Cut>> {
        match self.news_at_hand(Instant::now()) {
            Some(cut) => Ok(cut),
            None => Ok(self.losses.without_void(Box::pin(self.ask_seats()).await?).into()),
        }
    }

    pub async fn ask_seats(&self) -> Result<Cut> {
        Ok(self.peers.ask_a_group::<Cut>(&Pact::Reached.into()).await?.iter().flat_map(Cut::iter).collect())
    }

    /// All that this node's store holds or its view has applied. With `regional` placement, the store's copies of other
    /// regions' packs do not count: in a partition, one may rest on a third region's pack that never came.
    pub fn reached(&self) -> Result<Cut> {
        if self.store.health() == Health::Starting {
            fail!(Unavailable, "this node has not caught up with its replica group");
        }
        let topology = self.peers.topology();
        let layout = topology.layout();
        let is_copy = |last: &Position| {
            layout.placement == Placement::Regional
                && layout
                    .group_of(last.stream)
                    .is_some_and(|it| !topology.is_near(layout.groups[it].seats[0]))
        };
        let held = self.store.frontier().iter().filter(|last| !is_copy(last)).collect();
        let mut cut = self.without_stranded(held, &self.unheard_for(FRESH));
        self.views.newest().inspect(|live| cut.join(&live.view.cut()));
        Ok(cut)
    }
}
