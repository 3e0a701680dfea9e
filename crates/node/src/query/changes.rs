//! What has changed between two cuts, and by which operations.

use ogv_core::api::{FileChanges, Page};
use ogv_core::{FileId, RepoPath, Result, Shard, ShardSet, Token};
use ogv_view::View;

use crate::cluster::{Ask, SLOW_HEDGE_DELAY};
use crate::query::Query;
use crate::query::bounds::{merge, page};

impl Query {
    pub async fn changes(
        &self,
        since: Token,
        scope: RepoPath,
        after: Option<FileId>,
        limit: u32,
        token: &Token,
    ) -> Result<Page<FileChanges>> {
        let ask = |shards| Ask::Changes { since: since.clone(), scope: scope.clone(), shards, after, limit };
        let pages = self.ask_across(Shard::all().collect(), token, SLOW_HEDGE_DELAY, ask).await?;
        Ok(merge(pages, limit, |item: &FileChanges| item.changed.file))
    }

    pub(super) async fn changes_here(
        &self,
        since: Token,
        scope: RepoPath,
        shards: ShardSet,
        after: Option<FileId>,
        limit: u32,
        token: &Token,
    ) -> Result<Page<FileChanges>> {
        let live = self.views.covering(shards)?;
        let (since, snapshot) = (live.snapshot(&since, true).await?, live.snapshot(token, true).await?);
        let list = move |view: &View| {
            let Page { items, more } = view.changed(&since, &scope, after, page(limit), &snapshot)?;
            let found = items.into_iter().map(|changed| {
                ogv_view::go_on()?;
                Ok(FileChanges {
                    operations: view.operations_between(changed.file, &since, &snapshot)?,
                    changed,
                })
            });
            let fitting = Page::of(found, page(limit)).transpose()?;
            Ok(Page { more: more || fitting.more, ..fitting })
        };
        live.slowly(list).await
    }
}
