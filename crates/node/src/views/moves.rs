//! Keeps an open view fed, and changes its shards when the layout does.
//!
//! It gains the shards that it lacks first, through a second feed. It keeps those that it has lost until the region
//! has no need of them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::{Error, Result, ShardSet};
use ogv_disk::blocking;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::cluster::PeerCall;
use crate::views::live::LiveView;
use crate::views::manager::ViewManager;
use crate::views::upkeep::first_failure;

const TICK: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(1);
/// For so long at most the view stands still, so that the shards which it is gaining can draw level.
const LEVELLING: Duration = Duration::from_millis(200);
/// That is tried once they lack no more packs than this.
const NEARLY_LEVEL: u64 = 256;

/// Dropping it stops the feed.
struct Fed {
    live: Arc<LiveView>,
    tasks: JoinSet<Result<()>>,
}

impl Fed {
    async fn failure(&mut self) -> Error {
        tokio::select! {
            biased;
            error = self.live.failure() => error,
            error = first_failure(&mut self.tasks) => error,
        }
    }

    /// Returns once no more is applied for it.
    async fn stop(mut self) {
        self.tasks.shutdown().await;
        self.live.pause().await;
    }
}

impl ViewManager {
    fn feed(&self, live: LiveView) -> Fed {
        let (live, mut tasks) = (Arc::new(live), JoinSet::new());
        (self.feed)(live.clone(), &mut tasks);
        Fed { live, tasks }
    }

    fn serve(&self, live: LiveView) -> Fed {
        let mut served = self.feed(live);
        served.tasks.spawn(served.live.clone().keep_materialising());
        served.tasks.spawn(served.live.clone().keep_hashing());
        served.tasks.spawn(served.live.clone().keep_sifting());
        self.views.replace(Some(served.live.clone()));
        served
    }

    /// Returns why the view failed. One that `is_new` has not answered before this start.
    pub(super) async fn keep_serving(&self, live: LiveView, mut is_new: bool) -> Error {
        let (mut served, mut gaining) = (self.serve(live), None::<Fed>);
        loop {
            let gain_failure = async {
                let Some(gaining) = &mut gaining else { return std::future::pending().await };
                gaining.failure().await
            };
            tokio::select! {
                biased;
                error = served.failure() => return error,
                error = gain_failure => return error,
                () = sleep(TICK) => {}
            }
            is_new &= !served.live.is_ready();
            let (live, wanted) = (served.live.clone(), self.own_shards());
            let lacking = ShardSet::from_iter(wanted.iter().filter(|&shard| !live.shards.contains(shard)));
            let is_astray = live.view.gaining().is_some_and(|(shards, _)| shards != lacking);
            // A node on an empty disk may have started from an old layout, whose shards it serves to nobody.
            let has_spare = !wanted.covers(&live.shards)
                && (is_new || lacking == ShardSet::default() && self.region_serves_its_shards().await);
            if is_astray || has_spare {
                if let Some(gaining) = gaining.take() {
                    gaining.stop().await;
                }
                let (_paused, kept) = (live.pause().await, if has_spare { wanted } else { live.shards });
                live.view.keep_only(kept);
                served = self.serve(live.successor());
            } else if let Some(gain) = &gaining {
                if live.view.gain_lag().is_some_and(|lag| lag <= NEARLY_LEVEL) {
                    let (_paused, view) = (live.pause().await, live.view.clone());
                    timeout(LEVELLING, gain.live.until(|_| view.gain_lag() == Some(0))).await.ok();
                    let _paused_too = gain.live.pause().await;
                    if blocking(move || view.finish_gain()).await {
                        gain.live.close();
                        (served, gaining) = (self.serve(live.successor()), None);
                    }
                }
            } else if lacking != ShardSet::default() {
                let view = live.view.clone();
                blocking(move || view.begin_gain(lacking)).await;
                gaining = live.for_gain().map(|gain| self.feed(gain));
            }
        }
    }

    async fn region_serves_its_shards(&self) -> bool {
        let topology = self.peers.topology();
        let near = topology.nearest.iter().copied().filter(|&id| topology.is_near(id));
        let answers = near.map(async |id| {
            self.peers
                .call_within::<()>(PATIENCE, id, &PeerCall::Serves(topology.layout().node(id).shards))
                .await
        });
        join_all(answers).await.iter().all(Result::is_ok)
    }
}
