//! The views that a node has now.

use std::sync::Arc;

use ogv_core::{Result, Shard, ShardSet, fail};
use parking_lot::RwLock;

use crate::views::live::LiveView;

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

    pub(super) fn list(&self, live: Arc<LiveView>) -> Listed<'_> {
        self.0.write().push(live.clone());
        Listed(self, live)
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
pub(super) struct Listed<'a>(&'a Views, Arc<LiveView>);

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.0.write().retain(|other| !Arc::ptr_eq(other, &self.1));
        self.1.close();
    }
}
