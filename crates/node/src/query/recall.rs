//! What has happened in conflicts between two cuts, from the notices that views have stored.

use std::collections::BTreeMap;
use std::time::Duration;

use ogv_core::api::{FileNotices, Page, Subject};
use ogv_core::{FileId, NodeId, Result, ShardSet, Token};
use ogv_view::{Effort, View};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::cluster::{Ask, PeerCall, Route, SLOW_HEDGE_DELAY, all_of};
use crate::query::Query;
use crate::query::bounds::merge;

/// How long further views are waited for, which may be cut off, before a replay is made instead.
const FURTHER_VIEWS: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub struct Recalled {
    by: NodeId,
    /// The shards whose notices begin too late in this view. It gives none of those.
    lacking: ShardSet,
    page: Page<FileNotices>,
}

impl Query {
    /// Asks for each shard at its views in turn, in any region. Those whose notices none has are replayed.
    pub async fn recall(
        &self,
        subject: Subject,
        since: Token,
        shards: ShardSet,
        after: Option<FileId>,
        token: &Token,
    ) -> Result<Page<FileNotices>> {
        let (topology, mut left, mut pages) = (self.peers.topology(), shards, Vec::new());
        let mut routes = BTreeMap::from_iter(shards.iter().map(|it| (it, topology.serving(it).clone())));
        while !routes.is_empty() {
            let sought = Vec::from_iter(routes.keys().copied());
            let shards_of = |items: &[usize]| ShardSet::from_iter(items.iter().map(|&at| sought[at]));
            let ask = |items: &[usize]| {
                let (subject, since) = (subject.clone(), since.clone());
                PeerCall::Ask(token.clone(), Ask::Recall { subject, since, shards: shards_of(items), after })
            };
            let outcomes = self.peers.scatter(routes.values().collect(), SLOW_HEDGE_DELAY, &ask);
            let answers = if pages.is_empty() {
                all_of(outcomes.await)?
            } else {
                let outcomes = timeout(FURTHER_VIEWS, outcomes).await.unwrap_or_default();
                outcomes.into_iter().flat_map(|(_, answers)| answers).flatten().collect()
            };
            let asked = std::mem::take(&mut routes);
            for (items, Recalled { by, lacking, page }) in answers {
                left = left.without(&shards_of(&items).without(&lacking));
                pages.push(page);
                let others =
                    |shard| (shard, Route::from_iter(asked[&shard].iter().copied().filter(|&it| it != by)));
                routes.extend(lacking.iter().map(others).filter(|(_, route)| !route.is_empty()));
            }
        }
        if left != ShardSet::default() {
            self.vitals.watch_gaps_left.add(1);
            pages.push(self.happened(subject, since, left, after, token).await?);
        }
        Ok(merge(pages, u32::MAX, |item| item.file))
    }

    pub(super) async fn recall_here(
        &self,
        subject: Subject,
        since: Token,
        shards: ShardSet,
        after: Option<FileId>,
        token: &Token,
    ) -> Result<Recalled> {
        let live = self.views.covering(shards)?;
        let cuts = [live.snapshot(&since, true).await?, live.snapshot(token, true).await?];
        live.make_notices_by(&cuts[1]).await?;
        let lacking = live.view.lacks_notices(shards, &cuts[0]);
        self.vitals.recalls_before_start.add((lacking != ShardSet::default()).into());
        let files = (shards.without(&lacking), after);
        let recall = move |view: &View, effort| view.recall(&subject, files, cuts.each_ref(), effort);
        let page = match live.watch(recall(&live.view, Effort::Quick))? {
            None => live.slowly(move |view| recall(view, Effort::Sweep)).await?,
            none => none,
        };
        Ok(Recalled { by: self.peers.me, lacking, page: page.unwrap_or_default() })
    }
}
