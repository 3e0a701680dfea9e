//! Which views a node has: opening them, rebuilding a damaged one, and changing over when shards move.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::{Code, Error, Hash, ReceiptKey, Result, ShardSet, Signed, codec};
use ogv_disk::{Disk, blocking};
use ogv_view::View;
use parking_lot::Mutex;
use rand::RngCore;
use rand::rngs::StdRng;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::cluster::{PeerCall, Peers};
use crate::scheduler::Scheduler;
use crate::tuning::Tuning;
use crate::views::live::LiveView;
use crate::views::set::Views;
use crate::views::upkeep::{Feed, Upkeep};
use crate::vitals::Vitals;

const DIRECTORY: &str = "views";
const TICK: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(1);

pub struct ViewManager {
    pub views: Arc<Views>,
    pub feed: Feed,
    pub scheduler: Arc<Scheduler>,
    pub peers: Arc<Peers>,
    pub disk: Arc<dyn Disk>,
    pub genesis: Arc<Signed>,
    pub receipts: ReceiptKey,
    pub tuning: Tuning,
    pub vitals: Arc<Vitals>,
    pub random: Mutex<StdRng>,
}

fn name_of(shards: ShardSet) -> String {
    Hash::of(&codec::encode(&(ogv_view::FORMAT, shards))).short()
}

impl ViewManager {
    /// Keeps a view of this node's shards, and the one of its former shards until the region has no need of it.
    pub async fn run(self: Arc<Self>) {
        let mut kept: BTreeMap<ShardSet, JoinHandle<()>> = BTreeMap::new();
        let keep = |shards| tokio::spawn(self.clone().keep_view(shards));
        let stored = self.disk.list(DIRECTORY).unwrap_or_default();
        let former = self.peers.topology().former.get(usize::from(self.peers.me.0)).copied();
        kept.extend(
            former.filter(|&shards| stored.contains(&name_of(shards))).map(|shards| (shards, keep(shards))),
        );
        let (mut is_tidy, mut served) = (false, BTreeSet::new());
        loop {
            served.extend(kept.keys().copied().filter(|&shards| self.views.exactly(shards).is_ok()));
            let shards = self.peers.topology().layout().node(self.peers.me).shards;
            kept.entry(shards).or_insert_with(|| keep(shards));
            if kept.len() > 1 {
                // A node on an empty disk may have started from an old layout. A view of those shards would
                // take as long to build as the one that is wanted, and serve nobody.
                let is_empty =
                    |other: ShardSet| !stored.contains(&name_of(other)) && !served.contains(&other);
                let all_serve = self.region_serves_its_shards().await;
                let spent =
                    kept.extract_if(.., |&other, _| other != shards && (all_serve || is_empty(other)));
                for (_, task) in spent.collect::<Vec<_>>() {
                    task.abort();
                    task.await.ok();
                    is_tidy = false;
                }
            }
            sleep(TICK).await;
            self.peers.close_idle_links();
            if !is_tidy {
                let (manager, names): (_, Vec<String>) =
                    (self.clone(), kept.keys().copied().map(name_of).collect());
                is_tidy = blocking(move || {
                    let mut unused =
                        manager.disk.list(DIRECTORY)?.into_iter().filter(|name| !names.contains(name));
                    unused.try_for_each(|name| manager.remove_view(&name))
                })
                .await
                .is_ok();
            }
        }
    }

    async fn region_serves_its_shards(&self) -> bool {
        let topology = self.peers.topology();
        let near = topology.principals().filter(|&id| topology.is_near(id));
        let answers = near.map(async |id| {
            self.peers
                .call_within::<()>(PATIENCE, id, &PeerCall::Serves(topology.layout().node(id).shards))
                .await
        });
        join_all(answers).await.iter().all(Result::is_ok)
    }

    /// The log goes first: a view without it is seen to be damaged, however much else is left.
    fn remove_view(&self, name: &str) -> Result<()> {
        self.disk.remove(&format!("{DIRECTORY}/{name}/log"))?;
        Ok(self.disk.remove(&format!("{DIRECTORY}/{name}"))?)
    }

    async fn keep_view(self: Arc<Self>, shards: ShardSet) {
        loop {
            let manager = self.clone();
            let error = match blocking(move || manager.open_view(shards)).await {
                Ok(view) => self.serve_view(view).await,
                Err(error) => error,
            };
            // A disk that is full or fails leaves the last commit whole, and whatever else is wrong fails a checksum.
            let is_damaged = !matches!(error.code, Code::Io | Code::Unavailable);
            let remedy = if is_damaged { "rebuilt from the stores" } else { "reopened" };
            self.vitals.raise(format!("the view failed, so it was set aside to be {remedy}: {error}"));
            if is_damaged {
                self.vitals.rebuilds.add(1);
                let manager = self.clone();
                blocking(move || manager.remove_view(&name_of(shards))).await.ok();
            }
            sleep(PATIENCE).await;
        }
    }

    fn open_view(&self, shards: ShardSet) -> Result<View> {
        let config = ogv_view::Config {
            cluster: self.peers.topology().layout().cluster,
            genesis: self.genesis.clone(),
            shards,
            receipts: self.receipts,
            cache_bytes: self.tuning.cache_bytes,
            checkpoint_patches: self.tuning.checkpoint_patches,
        };
        View::open(self.disk.clone(), &format!("{DIRECTORY}/{}", name_of(shards)), config)
    }

    /// Returns why the view failed, once its last reader has let go of it.
    async fn serve_view(&self, view: View) -> Error {
        let random = self.random.lock().next_u64();
        let live = Arc::new(LiveView::new(view, self.scheduler.clone(), random));
        let view = Arc::downgrade(&live.view);
        let listed = self.views.list(live.clone());
        let upkeep = Upkeep {
            commit_interval: self.tuning.commit_interval,
            vitals: self.vitals.clone(),
            committed: Arc::default(),
        };
        let error = live.run(self.feed.clone(), upkeep, random).await;
        drop((listed, live));
        while view.strong_count() > 0 {
            sleep(TICK).await;
        }
        error
    }
}
