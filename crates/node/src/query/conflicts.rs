//! Lists of open conflicts, and what has happened in them between two cuts.

use ogv_core::api::{ConflictFilter, FileNotices, LISTED_FILES, ListedConflict, Page, Subject};
use ogv_core::{Code, ConflictId, FileId, Result, Shard, ShardSet, Token};
use ogv_view::{Effort, Listing, Snapshot, View};

use crate::cluster::Ask;
use crate::cluster::SLOW_HEDGE_DELAY;
use crate::query::Query;
use crate::query::bounds::merge;
use crate::scheduler::{Patience, Work, Yielding};

const CONFLICTS_PER_PAGE: u32 = 1000;
/// Each view is asked for its share of a page and this many more, as conflicts' ids are spread evenly.
const SPARE_CONFLICTS: u32 = 16;
/// A page of no more costs about as much as the read of a file.
const FEW_CONFLICTS: usize = 64;
/// A change with no more is outlined on the caller's thread, if its files allow.
const QUICK_ATTEMPTS: usize = 8;
/// A view looks at no more files in one turn.
const FILES_PER_CATCH_UP: u32 = 1000;

impl Query {
    pub async fn open_conflicts(
        &self,
        filter: ConflictFilter,
        after: Option<ConflictId>,
        limit: u32,
        (snapshot, is_exact): (&Snapshot, bool),
    ) -> Result<Page<ListedConflict>> {
        let limit = limit.clamp(1, CONFLICTS_PER_PAGE);
        let is_live = !is_exact && filter.skips_closed;
        let (mut pages, is_exact) = (Vec::new(), is_exact && !filter.skips_closed);
        let live = self.views.any()?;
        let sought = live.watch(live.view.shards_for_conflicts(&filter))?;
        // A crowded file has them all on one node, so a page that comes out short is asked for in full.
        for is_shared in [filter.scope.0.is_empty() && sought == ShardSet::ALL, false] {
            let listing = |shards: ShardSet| {
                let share = 2 * limit * shards.iter().count() as u32 / Shard::COUNT as u32 + SPARE_CONFLICTS;
                let limit = if is_shared { share.min(limit) } else { limit } as usize;
                Listing { filter: filter.clone(), shards, after, limit, is_exact, is_live }
            };
            pages = self.conflicts_across(sought, &snapshot.token, listing).await?;
            let sure = Page::<ListedConflict>::end_of(&pages, |it| it.id);
            let count = pages
                .iter()
                .flat_map(|page| &page.items)
                .filter(|it| sure.is_none_or(|end| it.id <= end))
                .count();
            if !is_shared || sure.is_none() || count >= limit as usize {
                break;
            }
        }
        let (end, mut merged) = (Page::end_of(&pages, |it| it.id), Vec::<ListedConflict>::new());
        let mut parts = Vec::from_iter(pages.into_iter().flat_map(|page| page.items));
        parts.sort_by_key(|part| part.id);
        for part in parts.into_iter().take_while(|it| end.is_none_or(|end| it.id <= end)) {
            let Some(whole) = merged.last_mut().filter(|last| last.id == part.id) else {
                merged.push(part);
                continue;
            };
            whole.files.extend(part.files);
            whole.file_count += part.file_count;
            whole.files.sort_by_key(|outline| outline.file);
            whole.files.truncate(if filter.ids.is_some() { usize::MAX } else { LISTED_FILES });
        }
        let page = Page::of(merged, limit as usize);
        Ok(Page { more: page.more || end.is_some(), ..page })
    }

    async fn conflicts_across(
        &self,
        shards: ShardSet,
        token: &Token,
        listing: impl Fn(ShardSet) -> Listing + Sync,
    ) -> Result<Vec<Page<ListedConflict>>> {
        // To ask itself as it asks others, a node would have to encode and decode every file.
        if self.views.covering(shards).is_ok() {
            match self.conflicts_here(listing(shards), token).await {
                Err(error) if error.retryable() && error.code != Code::Overloaded => {}
                page => return Ok(vec![page?]),
            }
        }
        self.ask_across(shards, token, SLOW_HEDGE_DELAY, |shards| Ask::Conflicts(listing(shards))).await
    }

    pub(super) async fn conflicts_here(
        &self,
        listing: Listing,
        token: &Token,
    ) -> Result<Page<ListedConflict>> {
        let live = self.views.covering(listing.shards)?;
        let snapshot = live.snapshot(token, true).await?;
        if listing.filter.attempts.len() <= QUICK_ATTEMPTS
            && let Some(page) =
                live.watch(live.view.conflict_of_change(&listing, &snapshot, Effort::Quick))?
        {
            return Ok(page);
        }
        // Deciders ask for a few conflicts of one file. If they gave way to the load, its conflicts would pile up.
        if listing.is_live && listing.limit <= FEW_CONFLICTS && listing.shards.iter().nth(1).is_none() {
            let _turn = live.turn(Work::Find).await?;
            return live.slowly(move |view| view.conflicts(&listing, &snapshot)).await;
        }
        let (work, patience) = match listing.filter.ids {
            Some(_) => (Work::Find, Patience::Endless),
            None => (Work::List, Patience::brief()),
        };
        let _turn = live.turn_with_room(work).await?;
        // A list of a few files looks at those by itself.
        if listing.filter.one_change().is_none() && live.shards.iter().all(|it| listing.shards.contains(it)) {
            live.materialise_by(&snapshot).await?;
        }
        self.scheduler
            .giving_way(
                Yielding::Lists,
                patience,
                live.slowly(move |view| view.conflicts(&listing, &snapshot)),
            )
            .await
    }

    pub async fn happened(
        &self,
        subject: Subject,
        since: Token,
        shards: ShardSet,
        after: Option<FileId>,
        token: &Token,
    ) -> Result<Page<FileNotices>> {
        let ask = |shards| Ask::Happened { subject: subject.clone(), since: since.clone(), shards, after };
        let pages = self.ask_across(shards, token, SLOW_HEDGE_DELAY, ask).await?;
        Ok(merge(pages, u32::MAX, |item: &FileNotices| item.file))
    }

    pub(super) async fn happened_here(
        &self,
        subject: Subject,
        since: Token,
        shards: ShardSet,
        after: Option<FileId>,
        token: &Token,
    ) -> Result<Page<FileNotices>> {
        let live = self.views.covering(shards)?;
        let cuts = [live.snapshot(&since, true).await?, live.snapshot(token, true).await?];
        let _turn = live.turn(Work::CatchUp).await?;
        // A contest over a path that has come and gone is known only from its notices.
        if matches!(subject, Subject::Author(_)) {
            live.materialise_by(&cuts[1]).await?;
        }
        let (whose, between) = (subject.clone(), cuts.clone());
        let files = live.slowly(move |view| view.files_with_news(&whose, shards, after, between.each_ref()));
        let Page { items: files, more } = Page::of(files.await?, FILES_PER_CATCH_UP as usize);
        if files.is_empty() {
            return Ok(Page { items: Vec::new(), more });
        }
        let look = move |view: &View| {
            let look =
                |file| Ok(FileNotices { file, notices: view.happened(&subject, file, cuts.each_ref())? });
            let page = Page::of(files.into_iter().map(look).collect::<Result<_>>()?, usize::MAX);
            Ok(Page { more: more || page.more, ..page })
        };
        live.slowly(look).await
    }
}
