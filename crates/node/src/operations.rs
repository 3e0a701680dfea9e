//! Reads of whole operations: the index says where they are, and a store that holds them has their bytes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::api::{Filter, OpKind, Page, Reply, Stored, Summary, Target};
use ogv_core::{
    Body, Edit, OpId, Pack, Position, Receipt, RepoPath, Result, Shard, Signed, StreamId, Token, fail,
};
use ogv_net::HEDGE_DELAY;
use ogv_view::{Located, Moment, Standing, View};
use serde::de::DeserializeOwned;

use crate::answer::{SLOW_HEDGE_DELAY, page};
use crate::feed::bytes_of;
use crate::follow::LiveView;
use crate::gather::{ANSWER_BYTES, in_order, up_to_answer_size};
use crate::peers::PeerCall;
use crate::scatter::all_of;
use crate::{Node, sized};

const OPERATIONS_PER_CALL: usize = 1024;
/// A page of history first reads this many more patches than it needs, as some are repeats.
const SPARE_PATCHES: usize = 32;
/// A scan reads backwards this many packs at a time, and hands back the rest after this many bytes.
const SCAN_PACKS: u64 = 32;
const SCAN_BYTES: usize = 32 << 20;
/// Once it has found something, it reads only this much for each operation wanted.
const SCAN_BYTES_EACH: usize = 32 << 10;

impl Node {
    /// For each of `ops`, what the index has of it.
    pub(crate) async fn locate(
        self: &Arc<Self>,
        ops: &[OpId],
        token: &Token,
        exact: bool,
    ) -> Vec<Result<Option<Located>>> {
        let topology = self.topology();
        let routes = ops.iter().map(|&op| topology.serving(Shard::of_op(op))).collect();
        let ask = |indexes: &[usize]| PeerCall::Locate {
            ops: indexes.iter().map(|&at| ops[at]).collect(),
            token: token.clone(),
            exact,
        };
        let mut located = vec![Ok(None); ops.len()];
        for (indexes, outcome) in self.scatter::<Vec<Option<Located>>>(routes, HEDGE_DELAY, &ask).await {
            match outcome {
                Ok(answers) => (answers.into_iter())
                    .flat_map(|(indexes, found)| indexes.into_iter().zip(found))
                    .for_each(|(index, found)| located[index] = Ok(found)),
                Err(error) => indexes.into_iter().for_each(|index| located[index] = Err(error.clone())),
            }
        }
        located
    }

    pub(crate) async fn locate_here(
        &self,
        ops: Vec<OpId>,
        token: &Token,
        exact: bool,
    ) -> Result<Vec<Option<Located>>> {
        let live = self.views.covering(ops.iter().map(|&op| Shard::of_op(op)).collect())?;
        let (moment, view) = (live.moment(token, exact).await?, live.view.clone());
        live.watch(
            sized(ops.len() * 4096, move || ops.iter().map(|&op| view.locate(op, &moment)).collect()).await,
        )
    }

    pub(crate) async fn find(self: &Arc<Self>, prefix: &str, moment: &Moment) -> Result<OpId> {
        if prefix.len() > 64 {
            fail!(Malformed, "an id has 64 hexadecimal digits, and this has {} bytes", prefix.len());
        }
        let padded = |digit: &str| {
            format!("{prefix}{}", digit.repeat(64_usize.saturating_sub(prefix.len()))).parse::<OpId>()
        };
        let (2.., Ok(first), Ok(last)) = (prefix.len(), padded("0"), padded("f")) else {
            fail!(Malformed, "{prefix:?} is not the start of an id, which is 2 to 64 hexadecimal digits");
        };
        let call = PeerCall::Find { first, last, token: Token::clone(&moment.token) };
        match self.call_any(self.topology().serving(Shard::of_op(first)), HEDGE_DELAY, &call).await? {
            Some(op) => Ok(op),
            None => fail!(NotFound, "no operation's id starts with {prefix}; `ogv log` lists them"),
        }
    }

    pub(crate) async fn find_here(&self, first: OpId, last: OpId, token: &Token) -> Result<Option<OpId>> {
        let live = self.views.serving(Shard::of_op(first))?;
        let moment = live.moment(token, true).await?;
        live.slowly(move |view| view.find(first, last, &moment)).await
    }

    async fn locate_all(self: &Arc<Self>, ops: &[OpId], token: &Token) -> Result<Vec<Located>> {
        let known = |(op, found): (&OpId, Result<Option<Located>>)| {
            found?.map_or_else(|| fail!(NotFound, "there is no operation {op}"), Ok)
        };
        ops.iter().zip(self.locate(ops, token, true).await).map(known).collect()
    }

    /// Asks the stores that hold them about a prefix of `ops`.
    async fn ask_stores<T: DeserializeOwned + Send>(
        self: &Arc<Self>,
        ops: &[OpId],
        located: &[Located],
        call: fn(Vec<(OpId, Position)>) -> PeerCall,
        size: fn(&T) -> usize,
    ) -> Result<Vec<T>> {
        let topology = self.topology();
        let route = |at: Position| {
            if at.number == 0 { Ok(&topology.nearest) } else { topology.holding_stream(at.stream) }
        };
        let routes = located.iter().map(|found| route(found.position)).collect::<Result<Vec<_>>>()?;
        let ask =
            |indexes: &[usize]| call(indexes.iter().map(|&at| (ops[at], located[at].position)).collect());
        Ok(in_order(all_of(self.scatter(routes, SLOW_HEDGE_DELAY, &ask).await)?, size))
    }

    pub(crate) async fn operations(self: &Arc<Self>, ids: &[OpId], moment: &Moment) -> Result<Vec<Stored>> {
        let ids = &ids[..ids.len().min(OPERATIONS_PER_CALL)];
        let located = self.locate_all(ids, &moment.token).await?;
        let fetched = self.ask_stores(ids, &located, PeerCall::Fetch, Bytes::len).await?;
        let receipts = ids.iter().zip(located).map(|(&id, Located { position, standing })| match standing {
            Standing::Counts(counts) => self.receipts.issue(id, counts),
            Standing::Unpublished => Receipt { position, seal: 0 },
        });
        Ok(fetched.into_iter().zip(receipts).map(|(op, receipt)| Stored { op, receipt }).collect())
    }

    pub(crate) async fn fetch_here(self: &Arc<Self>, wanted: Vec<(OpId, Position)>) -> Result<Vec<Bytes>> {
        self.each_stored(wanted, |signed, _| signed.bytes.clone(), Bytes::len).await
    }

    pub(crate) async fn summarise_here(
        self: &Arc<Self>,
        wanted: Vec<(OpId, Position)>,
    ) -> Result<Vec<Summary>> {
        self.each_stored(wanted, summary, summary_bytes).await
    }

    async fn each_stored<T>(
        self: &Arc<Self>,
        wanted: Vec<(OpId, Position)>,
        take: fn(&Signed, Position) -> T,
        size: fn(&T) -> usize,
    ) -> Result<Vec<T>> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        for (op, position) in wanted {
            let ops = match position.number {
                0 => Arc::from([Signed::clone(&self.genesis)]),
                number => {
                    let (node, pack) =
                        (self.clone(), self.stored(position.stream, number..number + 1).await?.remove(0));
                    sized(bytes_of(&pack), move || node.decoded.of(&pack)).await?
                }
            };
            let Some(signed) = ops.iter().find(|signed| signed.id == op) else {
                fail!(Corrupt, "operation {op} is not where the index says; run `ogv verify`");
            };
            found.push(take(signed, position));
            bytes += found.last().map_or(0, size);
            if bytes >= ANSWER_BYTES {
                break;
            }
        }
        Ok(found)
    }

    /// At least the first of `packs`, from this node's own store.
    async fn stored(&self, stream: StreamId, packs: Range<u64>) -> Result<Vec<Arc<Pack>>> {
        match self.store.read(stream, packs, ANSWER_BYTES / 2).await {
            Ok(found) if !found.is_empty() => Ok(found),
            _ => fail!(Unavailable, "this node does not have those packs; ask another"),
        }
    }

    pub(crate) async fn packs(
        &self,
        stream: StreamId,
        packs: Range<u64>,
        moment: &Moment,
    ) -> Result<Vec<Pack>> {
        let packs = inside(stream, packs, moment);
        if packs.is_empty() {
            fail!(NotFound, "the cut has none of those packs of stream {stream:?}");
        }
        Ok(self.stored(stream, packs).await?.into_iter().map(Arc::unwrap_or_clone).collect())
    }

    pub(crate) async fn history(
        self: &Arc<Self>,
        owner: &LiveView,
        target: Target,
        skip: u32,
        limit: u32,
        token: &Token,
    ) -> Result<Page<Summary>> {
        let (moment, limit) = (owner.moment(token, true).await?, page(limit).min(OPERATIONS_PER_CALL));
        let (skip, mut count) = (skip as usize, skip as usize + limit + SPARE_PATCHES);
        let Page { items: ops, more } = loop {
            let (target, at) = (target.clone(), moment.clone());
            let patches = owner.slowly(move |view| view.history(&target, count, &at)).await?;
            let located = self.locate_all(&Vec::from_iter(patches.iter().map(|(op, _)| *op)), token).await?;
            let (is_all, mut seen) = (patches.len() < count, BTreeSet::new());
            // A late retry of an operation may come after its children, so only its first copy counts.
            let firsts = patches.into_iter().zip(located).filter(|((op, position), found)| {
                let is_staged =
                    !matches!(found.standing, Standing::Counts(counts) if counts == found.position);
                (is_staged || *position == found.position) && seen.insert(*op)
            });
            let page = Page::of(firsts.map(|((op, _), found)| (op, found)).skip(skip).collect(), limit);
            if page.more || is_all {
                break page;
            }
            count *= 2;
        };
        let (ops, located): (Vec<OpId>, Vec<Located>) = ops.into_iter().unzip();
        let mut items = self.ask_stores(&ops, &located, PeerCall::Summarise, summary_bytes).await?;
        let named = owner.slowly(move |view| {
            items
                .iter_mut()
                .try_for_each(|item| name_files(view, item, &RepoPath::default(), &moment).map(drop))?;
            up_to_answer_size(items.into_iter().map(Ok), summary_bytes)
        });
        let items = named.await?;
        Ok(Page { more: more || items.len() < ops.len(), items })
    }

    pub(crate) async fn scan(
        &self,
        live: &LiveView,
        stream: StreamId,
        packs: Range<u64>,
        filter: Filter,
        limit: u32,
        moment: &Moment,
    ) -> Result<Reply> {
        let (mut rest, mut found, mut read, mut answer) = (inside(stream, packs, moment), Vec::new(), 0, 0);
        let (filter, mut step) = (Arc::new(filter), 1);
        while !rest.is_empty() && found.len() < page(limit) && read < SCAN_BYTES && answer < ANSWER_BYTES {
            let mut packs: Vec<Arc<Pack>> = Vec::new();
            let first = rest.start.max(rest.end.saturating_sub(step));
            while let next = first + packs.len() as u64
                && next < rest.end
            {
                packs.extend(self.stored(stream, next..rest.end).await?);
            }
            (rest.end, step) = (first, SCAN_PACKS.min(2 * step));
            read += packs.iter().map(|pack| bytes_of(pack)).sum::<usize>();
            let (filter, moment) = (filter.clone(), moment.clone());
            let passed = live.slowly(move |view| {
                let ops = packs
                    .iter()
                    .rev()
                    .flat_map(|pack| pack.ops.iter().rev().map(|op| (op.clone(), pack.position)));
                ops.filter_map(|(op, at)| passing(view, op, at, &filter, &moment).transpose())
                    .collect::<Result<Vec<_>>>()
            });
            let passed = passed.await?;
            answer += passed.iter().map(summary_bytes).sum::<usize>();
            found.extend(passed);
            if !found.is_empty() && read >= page(limit) * SCAN_BYTES_EACH {
                break;
            }
        }
        Ok(Reply::Scan { found, rest })
    }
}

fn inside(stream: StreamId, packs: Range<u64>, moment: &Moment) -> Range<u64> {
    packs.start.max(1)..packs.end.min(moment.cut.get(stream) + 1)
}

fn passing(
    view: &View,
    op: Bytes,
    position: Position,
    filter: &Filter,
    moment: &Moment,
) -> Result<Option<Summary>> {
    let signed = Signed::decode(op)?;
    let op = &signed.op;
    let is_by =
        |name: &String| op.vouched.as_ref() == Some(name) || view.catalog().name(op.author) == Some(name);
    if !filter.author.as_ref().is_none_or(is_by)
        || !filter.stamps.as_ref().is_none_or(|stamps| stamps.contains(&op.stamp))
        || !filter.labels.iter().all(|(key, value)| op.labels.get(key) == Some(value))
    {
        return Ok(None);
    }
    let mut summary = summary(&signed, position);
    let is_within =
        name_files(view, &mut summary, filter.scope.as_ref().unwrap_or(&RepoPath::default()), moment)?;
    Ok((is_within || filter.scope.as_ref().is_none_or(|scope| scope.0.is_empty())).then_some(summary))
}

/// Fills in the paths of the files, and says whether any is or was within `scope`.
fn name_files(view: &View, summary: &mut Summary, scope: &RepoPath, moment: &Moment) -> Result<bool> {
    let mut any_within = false;
    for (file, path) in &mut summary.files {
        let is_within;
        (*path, is_within) = view.whereabouts(*file, scope, moment)?;
        any_within |= is_within;
    }
    Ok(any_within)
}

/// Without paths, which only a view knows.
fn summary(signed: &Signed, position: Position) -> Summary {
    let op = &signed.op;
    let settles = |edit: &Edit| matches!(edit, Edit::Content { settles, .. } | Edit::Name { settles, .. } if !settles.is_empty());
    let kind = match &op.body {
        Body::Genesis { .. } => OpKind::Genesis,
        Body::Grant(_) => OpKind::Grant,
        Body::Revoke(_) => OpKind::Revoke,
        Body::Tag(_) => OpKind::Tag,
        Body::Chunk(_) => OpKind::Chunk,
        Body::Edits(edits) if edits.iter().any(settles) => OpKind::Decision,
        Body::Edits(_) => OpKind::Edits,
        Body::Staged(_) => OpKind::Staged,
        Body::Publish(_) => OpKind::Publish,
    };
    Summary {
        id: signed.id,
        position,
        author: op.author,
        vouched: op.vouched.clone(),
        parents: op.parents.clone(),
        stamp: op.stamp,
        message: op.message.clone(),
        labels: op.labels.clone(),
        kind,
        files: op.files(signed.id).into_iter().map(|file| (file, RepoPath::default())).collect(),
    }
}

fn summary_bytes(summary: &Summary) -> usize {
    let labels: usize = summary.labels.iter().map(|(key, value)| key.len() + value.len()).sum();
    let files: usize = summary.files.iter().map(|(_, path)| 40 + path.0.len()).sum();
    128 + 33 * summary.parents.len() + summary.message.len() + labels + files
}
