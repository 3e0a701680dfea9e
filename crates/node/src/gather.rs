//! Reads that span shards. One exact cut is picked, and every shard answers at it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use ogv_core::api::{Changed, Conflicted, Content, Page};
use ogv_core::{Code, Digests, Error, FileId, RepoPath, Result, Shard, ShardSet, Sums, Token, fail};
use ogv_view::{Moment, PartSums, Sought};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Node;
use crate::answer::{SLOW_HEDGE_DELAY, page};
use crate::peers::PeerCall;
use crate::topology::by_route;

/// An answer stops growing once it has this many bytes.
pub const ANSWER_BYTES: usize = 8 << 20;
const FILES_PER_CALL: usize = 4096;
const CONFLICTED_FILES_PER_PAGE: u32 = 1000;
const LIST_WAIT: Duration = Duration::from_secs(5);
/// A digest is this region's own unless a node fails: a frozen one is noticed by its silent connection.
const NEVER: Duration = Duration::from_secs(24 * 60 * 60);

/// What is asked of one view as a whole.
#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    Changed { since: Token, scope: RepoPath, after: Option<FileId>, limit: u32 },
    Conflicts(Sought),
    Sums,
}

/// Whose views may answer.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    OwnRegion,
    Anywhere,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Part {
    changed: Vec<Changed>,
    conflicted: Vec<Conflicted>,
    more: bool,
    pub sums: Option<PartSums>,
}

impl Node {
    pub(crate) async fn part_here(
        &self,
        shards: ShardSet,
        token: &Token,
        question: Question,
    ) -> Result<Part> {
        let live = self.views.exactly(shards)?;
        let is_poll = matches!(question, Question::Conflicts(Sought { exact: false, .. }));
        let moment = live.moment(token, !is_poll).await?;
        match question {
            Question::Changed { since, scope, after, limit } => {
                let since = live.moment(&since, true).await?;
                let found = live
                    .slowly(move |view| view.changed(&since, &scope, after, page(limit), &moment))
                    .await?;
                Ok(Part { changed: found.items, more: found.more, ..Part::default() })
            }
            Question::Conflicts(sought) => {
                let lane = if sought.exact { &live.exact_lists } else { &live.polls };
                let Ok(_turn) = timeout(LIST_WAIT, lane.acquire()).await else {
                    fail!(Overloaded, "too many are listing conflicts; wait a moment and try again");
                };
                let found = live.slowly(move |view| view.conflicts(&sought, &moment)).await?;
                Ok(Part { conflicted: found.items, more: found.more, ..Part::default() })
            }
            Question::Sums => {
                let _turn = live.digests.acquire().await;
                Ok(Part { sums: Some(live.slowly(move |view| view.sums(&moment)).await?), ..Part::default() })
            }
        }
    }

    /// Asks views that hold every shard once: this region's, or where one fails, its like elsewhere.
    async fn gather(
        self: &Arc<Self>,
        question: Question,
        delay: Duration,
        reach: Reach,
        moment: &Moment,
    ) -> Result<Vec<Part>> {
        let topology = self.topology();
        let mut regions = topology.layout().regions();
        regions.sort_by_key(|region| *region != topology.layout().node(self.id).region);
        regions.truncate(if reach == Reach::OwnRegion { 1 } else { regions.len() });
        let mut outcome =
            Err(Error::new(Code::Unavailable, "the layout's shards overlap; run `ogv cluster rebalance`"));
        let mut tried = Vec::new();
        for split in regions.iter().flat_map(|region| topology.splits(region)) {
            if outcome.as_ref().is_err_and(Error::retryable) && !tried.contains(&split) {
                let parts = split.iter().map(async |&shards| {
                    let call = PeerCall::Part {
                        shards,
                        token: Token::clone(&moment.token),
                        question: question.clone(),
                    };
                    let mut route = topology.route(|set| *set == shards).to_vec();
                    route.retain(|&id| reach == Reach::Anywhere || topology.is_near(id));
                    self.call_any(&route, delay, &call).await
                });
                outcome = try_join_all(parts).await;
                tried.push(split);
            }
        }
        outcome
    }

    pub(crate) async fn digest(self: &Arc<Self>, reach: Reach, moment: &Moment) -> Result<Digests> {
        let mut sums = Sums::default();
        let parts = self.gather(Question::Sums, NEVER, reach, moment).await?;
        parts.iter().flat_map(|part| &part.sums).for_each(|part| sums.merge(&part.sums));
        Ok(sums.finish())
    }

    pub(crate) async fn changed(
        self: &Arc<Self>,
        since: Token,
        scope: RepoPath,
        after: Option<FileId>,
        limit: u32,
        moment: &Moment,
    ) -> Result<Page<Changed>> {
        let parts = self
            .gather(
                Question::Changed { since, scope, after, limit },
                SLOW_HEDGE_DELAY,
                Reach::Anywhere,
                moment,
            )
            .await?;
        Ok(merge(parts, limit, |part| part.changed, |item| item.file))
    }

    pub(crate) async fn conflicts(
        self: &Arc<Self>,
        sought: Sought,
        moment: &Moment,
    ) -> Result<Page<Conflicted>> {
        let limit = sought.limit.clamp(1, CONFLICTED_FILES_PER_PAGE);
        let parts = self
            .gather(
                Question::Conflicts(Sought { limit, ..sought }),
                SLOW_HEDGE_DELAY,
                Reach::Anywhere,
                moment,
            )
            .await?;
        Ok(merge(parts, limit, |part| part.conflicted, |item| item.view.file))
    }

    /// The bytes of a prefix of `files`.
    pub(crate) async fn contents(
        self: &Arc<Self>,
        files: &[FileId],
        moment: &Moment,
    ) -> Result<Vec<Content>> {
        let (topology, files) = (self.topology(), &files[..files.len().min(FILES_PER_CALL)]);
        let groups = by_route(files.iter().map(|&file| topology.serving(Shard::of_file(file))));
        if groups.len() <= 1
            && let Ok(contents) = self.contents_here(files.to_vec(), &moment.token).await
        {
            return Ok(contents);
        }
        let answers = groups.into_iter().map(async |(route, indexes)| {
            let call = PeerCall::Contents {
                files: indexes.iter().map(|&at| files[at]).collect(),
                token: Token::clone(&moment.token),
            };
            Ok::<_, Error>((indexes, self.call_any(route, SLOW_HEDGE_DELAY, &call).await?))
        });
        Ok(in_order(try_join_all(answers).await?, content_bytes))
    }

    pub(crate) async fn contents_here(&self, files: Vec<FileId>, token: &Token) -> Result<Vec<Content>> {
        let live = self.views.covering(files.iter().map(|&file| Shard::of_file(file)).collect())?;
        let moment = live.moment(token, true).await?;
        live.slowly(move |view| {
            up_to_answer_size(files.iter().map(|&file| view.content(file, &moment)), content_bytes)
        })
        .await
    }
}

fn content_bytes(content: &Content) -> usize {
    match content {
        Content::Text(text) => text.len(),
        Content::Blob(blob) => 32 * blob.chunks.len(),
    }
}

/// The first page of several views' first pages.
fn merge<T: Serialize>(
    parts: Vec<Part>,
    limit: u32,
    items: impl Fn(Part) -> Vec<T>,
    key: impl Fn(&T) -> FileId,
) -> Page<T> {
    let pages = Vec::from_iter(parts.into_iter().map(|part| Page { more: part.more, items: items(part) }));
    // Past the end of a page that has more, that view's files would be missed.
    let end = pages.iter().filter(|page| page.more).filter_map(|page| page.items.last()).map(&key).min();
    let mut items: Vec<T> = pages.into_iter().flat_map(|page| page.items).collect();
    items.retain(|item| end.is_none_or(|end| key(item) <= end));
    items.sort_by_key(key);
    let page = Page::of(items, page(limit));
    Page { more: end.is_some() || page.more, ..page }
}

/// At least one of `items`, and no more once they take [`ANSWER_BYTES`].
pub fn up_to_answer_size<T>(
    mut items: impl Iterator<Item = Result<T>>,
    size: impl Fn(&T) -> usize,
) -> Result<Vec<T>> {
    let (mut taken, mut bytes) = (Vec::new(), 0);
    while bytes < ANSWER_BYTES
        && let Some(item) = items.next().transpose()?
    {
        bytes += size(&item);
        taken.push(item);
    }
    Ok(taken)
}

/// Puts answers to some of a list back in its order, up to the first that is missing.
pub fn in_order<T>(answers: Vec<(Vec<usize>, Vec<T>)>, size: impl Fn(&T) -> usize) -> Vec<T> {
    let mut all: Vec<(usize, T)> =
        answers.into_iter().flat_map(|(indexes, items)| indexes.into_iter().zip(items)).collect();
    all.sort_by_key(|(index, _)| *index);
    let unbroken =
        all.into_iter().enumerate().map_while(|(place, (index, item))| (place == index).then_some(Ok(item)));
    up_to_answer_size(unbroken, size).expect("no item is an error")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merged_page_ends_where_a_view_that_has_more_does() {
        let file = |index| FileId(ogv_core::EditId { op: Default::default(), index });
        let part = |indexes: &[u32], more| {
            let changed = indexes.iter().map(|&at| Changed { file: file(at), before: None, after: None });
            Part { changed: changed.collect(), more, ..Part::default() }
        };
        let parts = vec![part(&[1, 3], true), part(&[2, 9], false)];
        let page = merge(parts, 100, |part| part.changed, |item| item.file);
        assert!(page.more && page.items.iter().map(|item| item.file).eq([1, 2, 3].map(file)));
    }
}
