//! A search of the whole tree, from the parts that the views of a region find.

use ogv_core::api::{SearchCursor, SearchPage, Searching};
use ogv_core::{Result, Shard, ShardSet, Token, limits};
use ogv_view::Snapshot;

use crate::cluster::{Ask, SLOW_HEDGE_DELAY, SearchPart};
use crate::query::Query;
use crate::search::search;
use crate::views::LiveView;

/// Each view is asked for twice its share of the matches, and this many more.
const SPARE_MATCHES: u32 = 16;

impl Query {
    pub async fn search(
        &self,
        live: &LiveView,
        searching: Searching,
        (from, limit): (SearchCursor, u32),
        snapshot: &Snapshot,
    ) -> Result<SearchPage> {
        searching.check()?;
        let whole =
            SearchPart { searching, shards: ShardSet::ALL, from, limit: limit.clamp(1, Searching::PAGE) };
        if whole.searching.pattern.is_none() {
            return search(live, whole, snapshot.clone()).await;
        }
        let ask = |shards: ShardSet| {
            let share = whole.limit * shards.iter().count() as u32 / Shard::COUNT as u32;
            Ask::Grep(SearchPart {
                shards,
                limit: whole.limit.min(2 * share + SPARE_MATCHES),
                ..whole.clone()
            })
        };
        let parts: Vec<SearchPage> =
            self.ask_across(ShardSet::ALL, &snapshot.token, SLOW_HEDGE_DELAY, ask).await?;
        // Past the first place where a view stopped, its matches would be missing.
        let next = parts.iter().filter_map(|part| part.next.clone()).min();
        let mut files = Vec::from_iter(parts.into_iter().flat_map(|part| part.files));
        files.retain(|file| next.as_ref().is_none_or(|next| file.path <= next.path));
        files.sort_by(|a, b| a.path.cmp(&b.path));
        let mut page = SearchPage { files, next };
        page.trim(whole.limit as usize, limits::PAGE_BYTES);
        Ok(page)
    }

    pub(super) async fn grep_here(&self, part: SearchPart, token: &Token) -> Result<SearchPage> {
        let live = self.views.covering(part.shards)?;
        search(&live, part, live.snapshot(token, true).await?).await
    }
}
