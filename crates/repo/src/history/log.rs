//! History across the whole repository: all of it from the index, or what is new from the streams.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_core::api::{Author, By, Call, Filter, LogFilter, OpKind, Reply, Summary, Target, Whose};
use ogv_core::{Body, Code, FileId, OpId, Position, RepoPath, Result, Signed, StreamId, Token, Wanted};
use ogv_transport::in_order;
use rustc_hash::FxHashSet;

use crate::{Snapshot, Stream, wrong_reply};

/// A stream's first page is small, since most readers want only the newest few.
const PAGES: Range<u32> = 32..1024;

/// An operation, with what it takes to show it.
#[derive(Clone, Debug)]
pub struct Shown {
    /// The operation itself.
    pub signed: Signed,
    /// The grant of its signer.
    pub author: Author,
    /// The pack in which it is saved.
    pub position: Position,
    /// The operations that it publishes or lists, which hold its edits.
    pub parts: Vec<Signed>,
    /// Each file that it or its parts change, by its path now or the last that it had.
    pub paths: BTreeMap<FileId, RepoPath>,
}

/// What is left of one stream.
struct Cursor {
    stream: StreamId,
    packs: Range<u64>,
    limit: u32,
    found: VecDeque<Summary>,
}

struct Merge {
    client: Snapshot,
    /// Reads at the earlier cut.
    then: Snapshot,
    filter: Filter,
    cursors: Vec<Cursor>,
}

impl Snapshot {
    /// The operations that pass `filter`, newest first, without chunks and the steps of claims. If the scope is
    /// a file, they are that file's, across renames.
    pub fn log(&self, filter: Filter) -> Stream<Summary> {
        let client = self.clone();
        stream::once(async move { client.snapshot().await?.log_exactly(filter).await }).try_flatten().boxed()
    }

    async fn log_exactly(self, filter: Filter) -> Result<Stream<Summary>> {
        let file = self.file_at(filter.scope.as_ref()).await?;
        if let Some(file) = file.filter(|_| self.branch_name().is_none()) {
            return Ok(self.passing(self.file_log(Target::File(file)), filter));
        }
        let Filter { author, labels, stamps, scope, .. } = filter;
        let by = future::OptionFuture::from(author.map(|name| self.by_name(name))).await.transpose()?;
        let filter =
            LogFilter { by, labels, stamps, scope: scope.unwrap_or_default(), file, ..LogFilter::default() };
        match self.branch_name() {
            Some(_) => Box::pin(self.branch_log(filter, false, None)).await,
            None => Ok(self.indexed(filter)),
        }
    }

    pub(crate) async fn by_name(&self, name: String) -> Result<By> {
        let named = self.keys(Whose::Named(name.clone())).await?.into_iter();
        Ok(By { grants: named.map(|it| it.author.id).collect(), vouched: Some(name) })
    }

    /// The file whose own log stands for that of `scope`.
    pub(crate) async fn file_at(&self, scope: Option<&RepoPath>) -> Result<Option<FileId>> {
        let Some(path) = scope.filter(|path| !path.0.is_empty()) else { return Ok(None) };
        match self.read(Target::Path(path.clone()), no_lines()).await {
            Err(error) if matches!(error.code, Code::NotFound | Code::Invalid) => Ok(None),
            view => Ok(Some(view?.file)),
        }
    }

    pub(crate) fn indexed(&self, filter: LogFilter) -> Stream<Summary> {
        let summaries = self.log_pages(filter, None).map_ok(|page| stream::iter(page.items).map(Ok));
        summaries.try_flatten().try_filter(|it| future::ready(!it.kind.is_step())).boxed()
    }

    /// The operations that pass `filter` and that this client's cut has beyond `since`, steps too.
    pub fn log_since(&self, since: Token, filter: Filter) -> Stream<Summary> {
        let mut seen = FxHashSet::<OpId>::default();
        self.copies_since(since, filter).try_filter(move |op| future::ready(seen.insert(op.id))).boxed()
    }

    /// The same, with a retried operation once for each pack that has it.
    #[doc(hidden)]
    pub fn copies_since(&self, since: Token, filter: Filter) -> Stream<Summary> {
        let client = self.clone();
        stream::once(async move { client.merged(client.at(since), filter).await }).try_flatten().boxed()
    }

    async fn merged(&self, then: Snapshot, filter: Filter) -> Result<Stream<Summary>> {
        let since = then.cut().await?.0;
        let cursor = |Position { stream, number }| Cursor {
            stream,
            packs: since.get(stream) + 1..number + 1,
            limit: PAGES.start,
            found: VecDeque::new(),
        };
        let (cut, token) = self.cut().await?;
        let cursors = cut.beyond(&since).iter().map(cursor).collect();
        let merge = Merge { client: self.at(token), then, filter, cursors };
        let merged = stream::try_unfold(merge, |mut merge| async move {
            Ok(merge.next().await?.map(|summary| (summary, merge)))
        });
        Ok(merged.boxed())
    }

    /// Applies all of `filter` but its scope.
    fn passing(&self, summaries: Stream<Summary>, filter: Filter) -> Stream<Summary> {
        let client = self.clone();
        let passing = summaries.try_filter_map(move |summary| {
            let passes = filter.labels.iter().all(|(key, value)| summary.labels.get(key) == Some(value))
                && filter.stamps.as_ref().is_none_or(|stamps| stamps.contains(&summary.stamp))
                && (filter.author.is_none() || summary.vouched.is_none() || filter.author == summary.vouched);
            let name = filter.author.clone().filter(|_| passes && summary.vouched.is_none());
            let client = client.clone();
            async move {
                let Some(name) = name else { return Ok(passes.then_some(summary)) };
                let authors = client.authors([summary.author]).await?;
                Ok((authors.get(summary.author).grant.name == name).then_some(summary))
            }
        });
        passing.boxed()
    }

    /// The operation whose id starts with `prefix`.
    #[ogv_core::boxed]
    pub async fn show(&self, prefix: &str) -> Result<Shown> {
        let (signed, receipt) = self.operations(&[self.find(prefix).await?]).await?.remove(0);
        let grant = if let Body::Genesis { .. } = signed.op.body { signed.id } else { signed.op.author };
        let parts = Vec::from_iter(
            self.with_parts([signed.clone()]).await?.into_values().filter(|part| part.id != signed.id),
        );
        let files = Vec::from_iter(parts.iter().chain([&signed]).flat_map(|each| each.op.files(each.id)));
        let path_of = |(place, file)| {
            let client = self.clone();
            async move {
                match client.read(Target::File(file), no_lines()).await {
                    Ok(view) if view.last_entry.is_note() => Ok(Vec::new()),
                    Ok(view) => Ok(vec![(place, (file, view.last_entry.path))]),
                    // A staged part may create a file that was never published.
                    Err(error) if error.code == Code::NotFound => Ok(Vec::new()),
                    Err(error) => Err(error),
                }
            }
        };
        let paths =
            in_order(files.into_iter().enumerate().map(path_of).collect()).await?.into_iter().collect();
        let author = self.authors([grant]).await?.get(grant).clone();
        Ok(Shown { signed, author, position: receipt.position, parts, paths })
    }
}

pub(crate) fn no_lines() -> Wanted {
    Wanted { lines: Some(0..0), ..Wanted::default() }
}

impl Merge {
    /// The stream's head with the latest stamp, unless another head is its child.
    async fn next(&mut self) -> Result<Option<Summary>> {
        loop {
            // Busy streams run out together, so one wait serves them all.
            if self.cursors.iter().any(|cursor| cursor.found.is_empty()) {
                let fills =
                    self.cursors.iter_mut().map(|cursor| cursor.fill(&self.client, &self.then, &self.filter));
                future::try_join_all(Vec::from_iter(fills)).await?;
            }
            self.cursors.retain(|cursor| !cursor.found.is_empty());
            let head = |index: usize| &self.cursors[index].found[0];
            let all = 0..self.cursors.len();
            let Some(mut newest) = all.clone().max_by_key(|&index| head(index).stamp) else {
                return Ok(None);
            };
            while let Some(child) = all.clone().find(|&index| head(index).parents.contains(&head(newest).id))
            {
                newest = child;
            }
            let summary = self.cursors[newest].found.pop_front();
            if summary.as_ref().is_some_and(|next| !matches!(next.kind, OpKind::Chunk | OpKind::Branch)) {
                return Ok(summary);
            }
        }
    }
}

impl Cursor {
    async fn fill(&mut self, client: &Snapshot, then: &Snapshot, filter: &Filter) -> Result<()> {
        while self.found.len() <= self.limit as usize / 2 && !self.packs.is_empty() {
            let Self { stream, limit, .. } = *self;
            let call = Call::Scan { stream, packs: self.packs.clone(), filter: filter.clone(), limit };
            match client.call(call).await?.reply {
                Reply::Scan { found, rest } if rest != self.packs => {
                    // A retry stores an operation again, in a later pack.
                    let old = then.counts(&Vec::from_iter(found.iter().map(|it| it.id))).await?;
                    let new = found.into_iter().zip(old).filter_map(|(it, is_old)| (!is_old).then_some(it));
                    self.found.extend(new);
                    self.packs = rest;
                }
                _ => return Err(wrong_reply()),
            }
            self.limit = (2 * limit).min(PAGES.end);
            if !self.found.is_empty() {
                break;
            }
        }
        Ok(())
    }
}
