//! Opens a node's view, and opens or builds it again when it has failed.

use std::sync::Arc;
use std::time::Duration;

use ogv_core::{Code, Error, Hash, ReceiptKey, Release, Result, ShardSet, Signed, codec};
use ogv_disk::{Disk, blocking};
use ogv_view::View;
use parking_lot::Mutex;
use rand::RngCore;
use rand::rngs::StdRng;
use tokio::time::sleep;

use crate::cluster::Peers;
use crate::scheduler::Scheduler;
use crate::tuning::Tuning;
use crate::views::live::LiveView;
use crate::views::set::Views;
use crate::views::upkeep::{Feed, Upkeep, first_failure};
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

/// Takes the view away from requests, also when the node is stopped.
struct Listed<'a>(&'a Views);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.replace(None);
    }
}

impl ViewManager {
    /// A release that a test plays has a format of its own, as most real ones do.
    fn name(&self) -> String {
        let mut format = codec::encode(&ogv_view::FORMAT);
        format.extend((self.tuning.release != Release::BUILT).then_some(1));
        Hash::of(&format).short()
    }

    pub async fn run(self: Arc<Self>) {
        let close_links = async {
            loop {
                sleep(TICK).await;
                self.peers.close_idle_links();
            }
        };
        futures::join!(self.clone().keep_view(), close_links);
    }

    pub(super) fn own_shards(&self) -> ShardSet {
        self.peers.topology().layout().node(self.peers.me).shards
    }

    fn random(&self) -> u64 {
        self.random.lock().next_u64()
    }

    /// The log goes first: a view without it is seen to be damaged, however much else is left.
    fn remove_view(&self, name: &str) -> Result<()> {
        self.disk.remove(&format!("{DIRECTORY}/{name}/log"))?;
        Ok(self.disk.remove(&format!("{DIRECTORY}/{name}"))?)
    }

    async fn keep_view(self: Arc<Self>) {
        loop {
            let manager = self.clone();
            let error = match blocking(move || manager.open_view()).await {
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
                blocking(move || manager.remove_view(&manager.name())).await.ok();
            }
            sleep(PATIENCE).await;
        }
    }

    /// Views in other formats are removed.
    fn open_view(&self) -> Result<View> {
        for other in self.disk.list(DIRECTORY)?.iter().filter(|other| **other != self.name()) {
            self.remove_view(other)?;
        }
        let config = ogv_view::Config {
            cluster: self.peers.topology().layout().cluster,
            genesis: self.genesis.clone(),
            shards: self.own_shards(),
            receipts: self.receipts,
            cache_bytes: self.tuning.cache_bytes,
            checkpoint_patches: self.tuning.checkpoint_patches,
        };
        View::open(self.disk.clone(), &format!("{DIRECTORY}/{}", self.name()), config)
    }

    /// Returns why the view failed, once its last reader or writer has let go of it.
    async fn serve_view(&self, view: View) -> Error {
        let (view, scheduler, vitals) = (Arc::new(view), self.scheduler.clone(), self.vitals.clone());
        let (live, is_in_use) =
            (LiveView::new(view.clone(), scheduler.clone(), self.random()), view.watch_use());
        let (is_new, commit_interval) = (view.cut().is_empty(), self.tuning.commit_interval);
        if is_new {
            view.postpone_notices();
        }
        let mut upkeep = Upkeep { view, scheduler, commit_interval, vitals, committed: Default::default() }
            .start(self.random());
        let listed = Listed(&self.views);
        let error = tokio::select! {
        biased;
        error = self.keep_serving(live, is_new) => error,
        error = first_failure(&mut upkeep) => error,
        };
        drop((listed, upkeep));
        while is_in_use() {
            sleep(TICK).await;
        }
        error
    }
}
