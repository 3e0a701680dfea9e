//! Which views a node has: opening them, rebuilding a damaged one, and changing over when shards move.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ogv_core::{Code, Error, Hash, Result, Shard, ShardSet, codec, fail};
use ogv_disk::{background, blocking};
use ogv_view::View;
use parking_lot::RwLock;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::Node;
use crate::cluster::peers::PeerCall;
use crate::views::live::LiveView;

const DIRECTORY: &str = "views";
const TICK: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(1);

/// One view, or two while shards move.
#[derive(Default)]
pub struct Views(RwLock<Vec<Arc<LiveView>>>);

impl Views {
    fn ready(&self, wanted: impl Fn(ShardSet) -> bool) -> Result<Arc<LiveView>> {
        match self.0.read().iter().rev().find(|it| it.is_ready() && wanted(it.view.shards())) {
            Some(live) => Ok(live.clone()),
            None => fail!(
                Unavailable,
                "this node is catching up, or does not serve that; try again, or ask another"
            ),
        }
    }

    /// For names and keys, which every view has.
    pub fn any(&self) -> Result<Arc<LiveView>> {
        self.ready(|_| true)
    }

    pub fn serving(&self, shard: Shard) -> Result<Arc<LiveView>> {
        self.ready(|shards| shards.contains(shard))
    }

    pub fn covering(&self, wanted: ShardSet) -> Result<Arc<LiveView>> {
        self.ready(|shards| shards.covers(&wanted))
    }

    pub fn exactly(&self, wanted: ShardSet) -> Result<Arc<LiveView>> {
        self.ready(|shards| shards == wanted)
    }

    /// Ready or not.
    pub fn kept(&self, shards: ShardSet) -> Result<Arc<LiveView>> {
        let found = self.0.read().iter().find(|it| it.view.shards() == shards).cloned();
        found.map_or_else(|| fail!(Unavailable, "this node has no view of those shards"), Ok)
    }

    pub fn is_alone(&self) -> bool {
        self.0.read().len() == 1
    }

    /// Ready or not.
    pub fn newest(&self) -> Option<Arc<LiveView>> {
        self.0.read().last().cloned()
    }
}

/// Lists a view for as long as it is kept current.
struct Listed<'a>(&'a Views, Arc<LiveView>);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.0.write().retain(|other| !Arc::ptr_eq(other, &self.1));
    }
}

fn name_of(shards: ShardSet) -> String {
    Hash::of(&codec::encode(&(ogv_view::FORMAT, shards))).short()
}

impl Node {
    /// Keeps a view of this node's shards, and the one of its former shards until the region has no need of it.
    pub(crate) async fn keep_views(self: Arc<Self>) {
        let mut kept: BTreeMap<ShardSet, JoinHandle<()>> = BTreeMap::new();
        let keep = |shards| tokio::spawn(self.clone().keep_view(shards));
        let stored = self.disk.list(DIRECTORY).unwrap_or_default();
        let former = self.topology().former.get(usize::from(self.id.0)).copied();
        kept.extend(
            former.filter(|&shards| stored.contains(&name_of(shards))).map(|shards| (shards, keep(shards))),
        );
        let (mut is_tidy, mut served) = (false, BTreeSet::new());
        loop {
            served.extend(kept.keys().copied().filter(|&shards| self.views.exactly(shards).is_ok()));
            let shards = self.topology().layout().node(self.id).shards;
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
                let (node, names): (_, Vec<String>) =
                    (self.clone(), kept.keys().copied().map(name_of).collect());
                is_tidy = blocking(move || {
                    let mut unused =
                        node.disk.list(DIRECTORY)?.into_iter().filter(|name| !names.contains(name));
                    unused.try_for_each(|name| node.remove_view(&name))
                })
                .await
                .is_ok();
            }
        }
    }

    async fn region_serves_its_shards(self: &Arc<Self>) -> bool {
        let topology = self.topology();
        let near = topology.principals().filter(|&id| topology.is_near(id));
        let answers = near.map(async |id| {
            self.call_within::<()>(PATIENCE, id, &PeerCall::Serves(topology.layout().node(id).shards)).await
        });
        join_all(answers).await.iter().all(Result::is_ok)
    }

    /// The log goes first: a view without it is seen to be damaged, however much else is left.
    fn remove_view(&self, name: &str) -> Result<()> {
        self.disk.remove(&format!("{DIRECTORY}/{name}/log"))?;
        Ok(self.disk.remove(&format!("{DIRECTORY}/{name}"))?)
    }

    async fn keep_view(self: Arc<Self>, shards: ShardSet) {
        let mut failed_before = false;
        loop {
            let node = self.clone();
            // The table's own threads start from this one, and so compact at its priority.
            let (error, is_damaged) = match background(move || node.open_view(shards)).await {
                Ok(view) => {
                    let error = self.serve_view(view).await;
                    // A disk that is full or fails once leaves the last commit whole. Twice is taken for damage.
                    let is_damaged = error.code == Code::Corrupt || failed_before;
                    (error, is_damaged)
                }
                Err(error) => (error, true),
            };
            failed_before = !is_damaged;
            let remedy = if is_damaged { "rebuilt from the stores" } else { "reopened" };
            self.vitals.raise(format!("the view failed, so it was set aside to be {remedy}: {error}"));
            if is_damaged {
                self.vitals.rebuilds.add(1);
                let node = self.clone();
                blocking(move || node.remove_view(&name_of(shards))).await.ok();
            }
            sleep(PATIENCE).await;
        }
    }

    fn open_view(&self, shards: ShardSet) -> Result<View> {
        let config = ogv_view::Config {
            cluster: self.topology().layout().cluster,
            genesis: self.genesis.clone(),
            shards,
            receipts: self.receipts,
            cache_bytes: self.tuning.cache_bytes,
            checkpoint_patches: self.tuning.checkpoint_patches,
        };
        View::open(&*self.disk, &format!("{DIRECTORY}/{}", name_of(shards)), config)
    }

    /// Returns why the view failed, once its last reader has let go of it.
    async fn serve_view(self: &Arc<Self>, view: View) -> Error {
        let listed = Listed(&self.views, Arc::new(LiveView::new(view, self.tuning.ahead_bytes)));
        let view = Arc::downgrade(&listed.1.view);
        self.views.0.write().push(listed.1.clone());
        let error = self.follow(&listed.1).await;
        drop(listed);
        while view.strong_count() > 0 {
            sleep(TICK).await;
        }
        error
    }
}
