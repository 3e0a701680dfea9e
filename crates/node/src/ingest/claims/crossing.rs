//! The look that takes no round trip of its own. See "Packs that cross" in `docs/replication.md`.

use std::pin::pin;

use futures::future::{BoxFuture, FutureExt, Shared, ready, try_join};
use ogv_core::periods::PACK_STALLED;
use ogv_core::{Cut, Position, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::tuning::{FRESH_LOOK, VOTES_WAIT};
use super::{Claims, reach};
use crate::cluster::PeerCall;
use crate::feed::{Entrant, Glimpse};
use crate::views::LiveView;

/// A pack of this node's that is saved.
#[derive(Clone)]
pub struct Saved {
    pub pack: Position,
    /// What two regions had once they had that, if they were asked.
    glances: Option<Shared<BoxFuture<'static, Option<Cut>>>>,
}

impl From<Position> for Saved {
    fn from(pack: Position) -> Self {
        Self { pack, glances: None }
    }
}

/// The attempts of one pack share its glances.
#[derive(Default)]
pub struct LastPack(Mutex<Option<Saved>>);

impl Claims {
    /// Saves an attempt. Its look begins as soon as its pack is sealed. Slow disks are waited for `until` then.
    pub(super) async fn save(&self, entrant: Entrant, checked: Instant, until: Instant) -> Result<Saved> {
        let began = Instant::now();
        let (pack, store) = (self.signer.packer.begin_saving(entrant, checked).await?, &self.query.store);
        if pack.stream != store.stream() {
            return Ok(pack.into());
        }
        let saved = {
            let mut last = self.last_pack.0.lock();
            last.take_if(|it| it.pack != pack);
            last.get_or_insert_with(|| Saved { pack, glances: self.glance(pack).map(FutureExt::shared) })
                .clone()
        };
        while let Err(error) = store.saved(pack).await {
            if Instant::now() > until || !store.may_be_saving() {
                return Err(error);
            }
        }
        // Rivals have stopped waiting for a pack that has stalled, so only a whole look will do.
        let has_stalled = saved.glances.is_some() && began.elapsed() >= PACK_STALLED;
        Ok(if has_stalled { Saved { pack, glances: Some(ready(None).boxed().shared()) } } else { saved })
    }

    /// Starts a glance here, and one at the nearest other seat of this node's group.
    fn glance(&self, pack: Position) -> Option<BoxFuture<'static, Option<Cut>>> {
        let (peers, topology) = (self.query.peers.clone(), self.query.peers.topology());
        let other =
            peers.by_distance(&topology.fellows).into_iter().find(|&seat| !peers.has_stopped(seat))?;
        let (feeds, version) = (self.feeds.clone(), topology.layout().version);
        let both = tokio::spawn(async move {
            let call = PeerCall::Glance(pack);
            let there = peers.call_within::<Option<Glimpse>>(FRESH_LOOK, other, &call);
            let (here, there) = try_join(
                feeds.glance(pack).map(|here| here.filter(|it| it.layout_version() == version).ok_or(())),
                there.map(|there| there.ok().flatten().ok_or(())),
            )
            .await
            .ok()?;
            here.with(there)
        });
        Some(both.map(|cut| cut.ok().flatten()).boxed())
    }

    /// A look for one who has just `saved` a pack. Gives `None` if that has told enough, and else what `whole` does.
    pub(super) async fn look_after<T>(
        &self,
        live: &LiveView,
        saved: Option<Saved>,
        whole: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        let mut short = pin!(async { self.reach_crossing(live, saved?).await }.fuse());
        if let Ok(Some(())) = timeout(VOTES_WAIT + self.feeds.tick(), &mut short).await {
            return Ok(None);
        }
        tokio::select! {
            biased;
            Some(()) = short => Ok(None),
            looked = whole => looked.map(Some),
        }
    }

    /// Brings the view to a cut with every attempt that could have missed this pack.
    async fn reach_crossing(&self, live: &LiveView, Saved { pack, glances }: Saved) -> Option<()> {
        let cut = match glances {
            Some(glances) => glances.await?,
            None => self.query.store.crossing(pack).await?,
        };
        self.feeds.losses.check_none_missing().ok()?;
        reach(live, &self.feeds.losses.without_void(cut)).await.ok()
    }
}
