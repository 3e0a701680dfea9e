//! The view that a node has now.

use std::sync::Arc;

use ogv_core::{Result, Shard, ShardSet, fail};
use parking_lot::RwLock;

use crate::views::live::LiveView;
use crate::views::past::Past;

/// It is replaced when shards move, and there is none while it is being opened.
#[derive(Default)]
pub struct Views {
    live: RwLock<Option<Arc<LiveView>>>,
    pub past: Past,
}

impl Views {
    fn ready(&self, wanted: impl Fn(ShardSet) -> bool) -> Result<Arc<LiveView>> {
        match self.live.read().as_ref().filter(|it| it.is_ready() && wanted(it.shards)) {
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

    pub(super) fn replace(&self, live: Option<Arc<LiveView>>) {
        let old = std::mem::replace(&mut *self.live.write(), live);
        old.inspect(|old| old.close());
    }

    /// Ready or not.
    pub fn newest(&self) -> Option<Arc<LiveView>> {
        self.live.read().clone()
    }
}
