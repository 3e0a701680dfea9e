//! Answers [`Query::Removers`](ogv_core::api::Query::Removers), and keeps the pages that it has gone through.

use std::convert::Infallible;
use std::sync::Arc;

use ogv_core::Result;
use ogv_core::api::{Removals, Removers, Target};
use ogv_reduce::{PageKey, Pages, Removed};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::content::{Effort, Looked};
use crate::{Snapshot, View};

const CACHE_BYTES: u64 = 16 << 20;
/// What a page takes besides its lines.
const OVERHEAD: usize = 160;

pub struct KeptPages(Cache<PageKey, Arc<Removed>, Size>);

#[derive(Clone)]
struct Size;

impl Weighter<PageKey, Arc<Removed>> for Size {
    fn weight(&self, _: &PageKey, page: &Arc<Removed>) -> u64 {
        (OVERHEAD + page.weight()) as u64
    }
}

impl Default for KeptPages {
    fn default() -> Self {
        Self(Cache::with_weighter(256, CACHE_BYTES, Size))
    }
}

impl Pages for KeptPages {
    fn get(&self, key: &PageKey) -> Option<Arc<Removed>> {
        self.0.get(key)
    }

    fn keep(&self, key: PageKey, page: Arc<Removed>) {
        self.0.insert(key, page);
    }
}

impl View {
    /// `None` if a quick look does not suffice.
    pub fn removers(&self, sought: &Removals, at: &Snapshot, effort: Effort) -> Result<Option<Removers>> {
        let ix = self.find_served(&Target::File(sought.file), &self.timeline.now())?;
        match self.contents.look(ix, None, effort, |_| Ok(None::<Infallible>))? {
            Some(Looked::Track(seen)) => {
                seen.state().removers(sought, Some(&at.cut), &self.removals, effort == Effort::Quick)
            }
            None => Ok(None),
        }
    }
}
