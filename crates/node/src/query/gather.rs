//! Reads that span shards. One exact cut is picked, and every shard answers at it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::api::{Changed, Conflicted, Content, Page};
use ogv_core::{Code, Digests, Error, FileId, RepoPath, Result, Shard, ShardSet, Sums, Token};
use ogv_view::{PartSums, Snapshot, Sought, go_on};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::cluster::{PeerCall, Question, SLOW_HEDGE_DELAY, all_of};
use crate::query::Query;
use crate::query::bounds::{in_order, merge, page, up_to_answer_size};

const FILES_PER_CALL: usize = 4096;
const CONFLICTED_FILES_PER_PAGE: u32 = 1000;
/// A digest is this region's own unless a node fails: a frozen one is noticed by its silent connection.
const NEVER: Duration = Duration::from_secs(24 * 60 * 60);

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

/// The parts that have come, by the shards of the view that gave each.
#[derive(Default)]
struct Cover {
    parts: BTreeMap<ShardSet, Part>,
    /// Whether a file may be in two of the parts that make an answer.
    may_overlap: bool,
}

impl Cover {
    fn missing(&self) -> ShardSet {
        Shard::all().filter(|&shard| !self.parts.keys().any(|set| set.contains(shard))).collect()
    }

    /// The sets of `split` that are still worth asking.
    fn lacking(&self, split: &[ShardSet]) -> Vec<ShardSet> {
        let missing = self.missing();
        let helps = |set: &ShardSet| {
            if self.may_overlap { set.meets(&missing) } else { !self.parts.contains_key(set) }
        };
        split.iter().copied().filter(helps).collect()
    }

    /// The parts of a whole answer, if there is one.
    fn take(&mut self, splits: &[Vec<ShardSet>]) -> Option<Vec<Part>> {
        match splits.iter().find(|split| split.iter().all(|set| self.parts.contains_key(set))) {
            Some(whole) => whole.iter().map(|set| self.parts.remove(set)).collect(),
            None => (self.may_overlap && splits.len() > 1 && self.missing() == ShardSet::default())
                .then(|| std::mem::take(&mut self.parts).into_values().collect()),
        }
    }
}

impl Query {
    pub async fn part_here(&self, shards: ShardSet, token: &Token, question: Question) -> Result<Part> {
        let live = self.views.covering(shards)?;
        let is_poll =
            matches!(question, Question::Conflicts(Sought { exact: false, .. }) | Question::HashAhead);
        let snapshot = live.snapshot(token, !is_poll).await?;
        match question {
            Question::Changed { since, scope, after, limit } => {
                let since = live.snapshot(&since, true).await?;
                let found = live
                    .slowly(move |view| view.changed(&since, &scope, after, page(limit), &snapshot))
                    .await?;
                Ok(Part { changed: found.items, more: found.more, ..Part::default() })
            }
            Question::Conflicts(sought) => {
                live.materialise_by(&snapshot).await?;
                let found = live.slowly(move |view| view.conflicted(&sought, &snapshot)).await?;
                Ok(Part { conflicted: found.items, more: found.more, ..Part::default() })
            }
            Question::HashAhead => live.hash_ahead().await.map(|()| Part::default()),
            Question::Sums => Ok(Part { sums: Some(live.sums(shards, snapshot).await?), ..Part::default() }),
        }
    }

    /// Asks views that hold every shard between them: this region's, and where one fails or is silent for
    /// `delay`, those of the next region that have its shards. Sums add up only over one whole split.
    async fn gather(
        &self,
        question: Question,
        delay: Duration,
        reach: Reach,
        snapshot: &Snapshot,
    ) -> Result<Vec<Part>> {
        let topology = self.peers.topology();
        let mut regions = topology.layout().regions();
        regions.sort_by_key(|region| *region != topology.layout().node(self.peers.me).region);
        regions.truncate(if reach == Reach::OwnRegion { 1 } else { regions.len() });
        let mut splits: Vec<Vec<ShardSet>> = Vec::new();
        for split in regions.iter().flat_map(|region| topology.splits(region)) {
            if !splits.contains(&split) {
                splits.push(split);
            }
        }
        let ask = async |shards: ShardSet| {
            let call =
                PeerCall::Part { shards, token: Token::clone(&snapshot.token), question: question.clone() };
            let mut route = topology.route(|set| *set == shards).to_vec();
            route.retain(|&id| reach == Reach::Anywhere || topology.is_near(id));
            (shards, self.peers.call_any::<Part>(&route, delay, &call).await)
        };
        let mut cover = Cover { may_overlap: !matches!(question, Question::Sums), ..Cover::default() };
        let (mut running, mut failure) = (FuturesUnordered::new(), None);
        for (index, split) in splits.iter().enumerate() {
            let asked = cover.lacking(split);
            running.extend(asked.iter().copied().map(&ask));
            let is_last = index + 1 == splits.len();
            let (deadline, mut awaited) = (Instant::now() + if is_last { NEVER } else { delay }, asked);
            while (is_last || !awaited.is_empty())
                && let Ok(Some((shards, outcome))) = timeout_at(deadline, running.next()).await
            {
                awaited.retain(|set| *set != shards);
                match outcome {
                    Ok(part) => drop(cover.parts.insert(shards, part)),
                    Err(error) if error.retryable() && error.code != Code::Overloaded => {
                        failure = Some(error)
                    }
                    Err(error) => return Err(error),
                }
                if let Some(parts) = cover.take(&splits[..=index]) {
                    return Ok(parts);
                }
            }
        }
        Err(failure.unwrap_or_else(|| {
            Error::new(Code::Unavailable, "the layout's shards overlap; run `ogv cluster rebalance`")
        }))
    }

    pub async fn digest(&self, reach: Reach, snapshot: &Snapshot) -> Result<Digests> {
        let mut sums = Sums::default();
        let parts = self.gather(Question::Sums, NEVER, reach, snapshot).await?;
        parts.iter().flat_map(|part| &part.sums).for_each(|part| sums.merge(&part.sums));
        Ok(sums.finish())
    }

    pub async fn changed(
        &self,
        since: Token,
        scope: RepoPath,
        after: Option<FileId>,
        limit: u32,
        snapshot: &Snapshot,
    ) -> Result<Page<Changed>> {
        let parts = self
            .gather(
                Question::Changed { since, scope, after, limit },
                SLOW_HEDGE_DELAY,
                Reach::Anywhere,
                snapshot,
            )
            .await?;
        let pages = parts.into_iter().map(|part| Page { items: part.changed, more: part.more });
        Ok(merge(pages.collect(), limit, |item| item.file))
    }

    pub async fn conflicts(&self, sought: Sought, snapshot: &Snapshot) -> Result<Page<Conflicted>> {
        let limit = sought.limit.clamp(1, CONFLICTED_FILES_PER_PAGE);
        let parts = self
            .gather(
                Question::Conflicts(Sought { limit, ..sought }),
                SLOW_HEDGE_DELAY,
                Reach::Anywhere,
                snapshot,
            )
            .await?;
        let pages = parts.into_iter().map(|part| Page { items: part.conflicted, more: part.more });
        Ok(merge(pages.collect(), limit, |item| item.view.file))
    }

    /// The bytes of a prefix of `files`.
    pub async fn contents(&self, files: &[FileId], snapshot: &Snapshot) -> Result<Vec<Content>> {
        let (topology, files) = (self.peers.topology(), &files[..files.len().min(FILES_PER_CALL)]);
        let own = topology.layout().node(self.peers.me).shards;
        if files.iter().all(|&file| own.contains(Shard::of_file(file))) {
            match self.contents_here(files.to_vec(), &snapshot.token).await {
                Err(error) if error.code != Code::Overloaded => {}
                contents => return contents,
            }
        }
        let routes = files.iter().map(|&file| topology.serving(Shard::of_file(file))).collect();
        let ask = |indexes: &[usize]| PeerCall::Contents {
            files: indexes.iter().map(|&at| files[at]).collect(),
            token: Token::clone(&snapshot.token),
        };
        Ok(in_order(all_of(self.peers.scatter(routes, SLOW_HEDGE_DELAY, &ask).await)?, content_bytes))
    }

    pub async fn contents_here(&self, files: Vec<FileId>, token: &Token) -> Result<Vec<Content>> {
        let live = self.views.covering(files.iter().map(|&file| Shard::of_file(file)).collect())?;
        let snapshot = live.snapshot(token, true).await?;
        live.slowly_with_room(move |view| {
            let content = |&file| go_on().and_then(|()| view.content(file, &snapshot));
            up_to_answer_size(files.iter().map(content), content_bytes)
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
