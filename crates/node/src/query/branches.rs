//! Reads of branches, each from the view of its name's shard.

use ogv_core::api::{BranchFacts, BranchFilter, BranchReading, OpenBranch, Page, Stored};
use ogv_core::{OpId, Result, Shard, ShardSet, Token, codec};
use ogv_net::HEDGE_DELAY;
use ogv_view::Snapshot;

use crate::cluster::{Ask, SLOW_HEDGE_DELAY};
use crate::query::Query;
use crate::query::bounds::{Filling, in_order, merge, page};
use crate::views::LiveView;

/// What is wanted of a branch, and the state to take it in if that is not its whole one.
pub type BranchAsked = (BranchReading, Option<Vec<OpId>>);

impl Query {
    /// At least the first of some branches, exactly at `token`.
    pub async fn some_branches(&self, asked: Vec<BranchAsked>, token: &Token) -> Result<Vec<BranchFacts>> {
        let shards = Vec::from_iter(asked.iter().map(|(it, _)| Shard::of_branch(&it.name)));
        if self.views.covering(shards.iter().copied().collect()).is_ok() {
            return self.branches_here(asked, token).await;
        }
        let ask = |items: &[usize]| Ask::Branch(items.iter().map(|&at| asked[at].clone()).collect());
        let delay = if asked.len() == 1 { HEDGE_DELAY } else { SLOW_HEDGE_DELAY };
        Ok(in_order(self.ask_each(shards.into_iter(), token, delay, ask).await?, codec::size))
    }

    pub(super) async fn branches_here(
        &self,
        asked: Vec<BranchAsked>,
        token: &Token,
    ) -> Result<Vec<BranchFacts>> {
        let live = self.views.covering(asked.iter().map(|(it, _)| Shard::of_branch(&it.name)).collect())?;
        let (snapshot, mut answer) = (live.snapshot(token, true).await?, Filling::new(codec::size));
        for asked in asked {
            if !answer.add(self.branch_here(&live, asked, &snapshot).await?) {
                break;
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(answer.items)
    }

    async fn branch_here(
        &self,
        live: &LiveView,
        (reading, state): BranchAsked,
        at: &Snapshot,
    ) -> Result<BranchFacts> {
        let (now, snapshot) = (self.clock.now(), at.clone());
        let is_quick = !reading.all_merges && live.watch(live.view.is_short_branch(&reading.name, at))?;
        let read = move |view: &ogv_view::View| view.branch(&reading, state.as_deref(), now, &snapshot);
        let (mut facts, open) =
            if is_quick { live.watch(read(&live.view))? } else { live.slowly(read).await? };
        let missing = Vec::from_iter(open.iter().filter(|(.., bytes)| bytes.is_none()).map(|(op, ..)| *op));
        let fetched =
            if missing.is_empty() { Vec::new() } else { Box::pin(self.operations(&missing, at)).await? };
        let (count, mut fetched) = (open.len(), fetched.into_iter());
        let stored = open.into_iter().map_while(|(id, position, bytes)| match bytes {
            Some(op) => Some(Stored { op, receipt: self.receipts.issue(id, position) }),
            None => fetched.next(),
        });
        facts.works = Page::of(stored, count);
        facts.works.more = facts.works.items.len() < count;
        Ok(facts)
    }

    pub(super) async fn list_branches(
        &self,
        filter: BranchFilter,
        (after, limit): (Option<String>, u32),
        token: &Token,
    ) -> Result<Page<OpenBranch>> {
        let ask = |shards| Ask::Branches { filter: filter.clone(), shards, after: after.clone(), limit };
        let pages = self.ask_across(ShardSet::ALL, token, SLOW_HEDGE_DELAY, ask).await?;
        Ok(merge(pages, limit, |branch: &OpenBranch| branch.name.clone()))
    }

    pub(super) async fn list_branches_here(
        &self,
        (filter, shards): (BranchFilter, ShardSet),
        (after, limit): (Option<String>, u32),
        token: &Token,
    ) -> Result<Page<OpenBranch>> {
        let live = self.views.covering(shards)?;
        let (snapshot, now) = (live.snapshot(token, true).await?, self.clock.now());
        live.slowly(move |view| {
            view.branches((&filter, shards), (after.as_deref(), page(limit)), now, &snapshot)
        })
        .await
    }
}
