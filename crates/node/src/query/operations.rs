//! Reads of whole operations: the index says where they are, and a store that holds them has their bytes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::api::Stored;
use ogv_core::{OpId, Pack, Position, Receipt, Result, Shard, StreamId, Token, fail};
use ogv_net::HEDGE_DELAY;
use ogv_net::Need;
use ogv_view::{Located, Snapshot, Standing};
use serde::de::DeserializeOwned;

use crate::cluster::{PeerCall, SLOW_HEDGE_DELAY, all_of};
use crate::feed::bytes_of;
use crate::query::Query;
use crate::query::bounds::{ANSWER_BYTES, Filling, in_order};
use crate::query::picking::Picker;
use crate::work::sized;

pub const OPERATIONS_PER_CALL: usize = 1024;

impl Query {
    /// For each of `ops`, what the index has of it.
    pub async fn locate(&self, ops: &[OpId], token: &Token, exact: bool) -> Vec<Result<Option<Located>>> {
        let topology = self.peers.topology();
        let routes = ops.iter().map(|&op| topology.serving(Shard::of_op(op))).collect();
        let ask = |indexes: &[usize]| PeerCall::Locate {
            ops: indexes.iter().map(|&at| ops[at]).collect(),
            token: token.clone(),
            exact,
        };
        let mut located = vec![Ok(None); ops.len()];
        for (indexes, outcome) in self.peers.scatter::<Vec<Option<Located>>>(routes, HEDGE_DELAY, &ask).await
        {
            match outcome {
                Ok(answers) => (answers.into_iter())
                    .flat_map(|(indexes, found)| indexes.into_iter().zip(found))
                    .for_each(|(index, found)| located[index] = Ok(found)),
                Err(error) => indexes.into_iter().for_each(|index| located[index] = Err(error.clone())),
            }
        }
        located
    }

    pub async fn locate_here(
        &self,
        ops: Vec<OpId>,
        token: &Token,
        exact: bool,
    ) -> Result<Vec<Option<Located>>> {
        let live = self.views.covering(ops.iter().map(|&op| Shard::of_op(op)).collect())?;
        let (snapshot, view) = (live.snapshot(token, exact).await?, live.view.clone());
        live.watch(
            sized(ops.len() * 4096, move || ops.iter().map(|&op| view.locate(op, &snapshot)).collect()).await,
        )
    }

    pub async fn find(&self, prefix: &str, snapshot: &Snapshot) -> Result<OpId> {
        if prefix.len() > 64 {
            fail!(Malformed, "an id has 64 hexadecimal digits, and this has {} bytes", prefix.len());
        }
        let padded = |digit: &str| {
            format!("{prefix}{}", digit.repeat(64_usize.saturating_sub(prefix.len()))).parse::<OpId>()
        };
        let (2.., Ok(first), Ok(last)) = (prefix.len(), padded("0"), padded("f")) else {
            fail!(Malformed, "{prefix:?} is not the start of an id, which is 2 to 64 hexadecimal digits");
        };
        let call = PeerCall::Find { first, last, token: Token::clone(&snapshot.token) };
        match self
            .peers
            .call_any(self.peers.topology().serving(Shard::of_op(first)), HEDGE_DELAY, &call)
            .await?
        {
            Some(op) => Ok(op),
            None => fail!(NotFound, "no operation's id starts with {prefix}"; "the log lists them"),
        }
    }

    pub async fn find_here(&self, first: OpId, last: OpId, token: &Token) -> Result<Option<OpId>> {
        let live = self.views.serving(Shard::of_op(first))?;
        let snapshot = live.snapshot(token, true).await?;
        live.slowly(move |view| view.find(first, last, &snapshot)).await
    }

    pub(super) async fn locate_all(&self, ops: &[OpId], token: &Token) -> Result<Vec<Located>> {
        let known = |(op, found): (&OpId, Result<Option<Located>>)| {
            found?.map_or_else(|| fail!(NotFound, "there is no operation {op}"), Ok)
        };
        ops.iter().zip(self.locate(ops, token, true).await).map(known).collect()
    }

    /// Asks the stores that hold them about a prefix of `ops`.
    pub(super) async fn ask_stores<T: DeserializeOwned + Send>(
        &self,
        ops: &[OpId],
        position: impl Fn(usize) -> Position + Sync,
        call: fn(Vec<(OpId, Position)>) -> PeerCall,
        size: fn(&T) -> usize,
    ) -> Result<Vec<T>> {
        let topology = self.peers.topology();
        let route = |at: Position| {
            if at.number == 0 { Ok(&topology.nearest) } else { topology.holding_stream(at.stream) }
        };
        let routes = (0..ops.len()).map(|at| route(position(at))).collect::<Result<Vec<_>>>()?;
        let ask = |indexes: &[usize]| call(indexes.iter().map(|&at| (ops[at], position(at))).collect());
        Ok(in_order(all_of(self.peers.scatter(routes, SLOW_HEDGE_DELAY, &ask).await)?, size))
    }

    pub async fn operations(&self, ids: &[OpId], snapshot: &Snapshot) -> Result<Vec<Stored>> {
        let ids = &ids[..ids.len().min(OPERATIONS_PER_CALL)];
        let located = self.locate_all(ids, &snapshot.token).await?;
        let fetched = self.ask_stores(ids, |at| located[at].position, PeerCall::Fetch, Bytes::len).await?;
        let receipts =
            ids.iter().zip(located).map(|(&id, Located { position, standing, .. })| match standing {
                Standing::Counts(counts) => self.receipts.issue(id, counts),
                Standing::Unpublished => Receipt::unsealed(position),
            });
        Ok(fetched.into_iter().zip(receipts).map(|(op, receipt)| Stored { op, receipt }).collect())
    }

    pub async fn fetch_here(&self, wanted: Vec<(OpId, Position)>) -> Result<Vec<Bytes>> {
        let packs = self.picker(&wanted);
        // One decision can need hundreds of old operations.
        let step = if packs.needs_old() { Some(self.scheduler.step().await?) } else { None };
        let _room = self.scheduler.room_for_answer(Need::Part).await?;
        // A slice would keep its whole pack in memory.
        let fetched =
            self.each_stored(packs, wanted, |_, bytes, _| Ok(Bytes::copy_from_slice(&bytes)), Bytes::len);
        match step {
            Some(step) => step.spend_on(fetched).await,
            None => fetched.await,
        }
    }

    pub(super) fn picker(&self, wanted: &[(OpId, Position)]) -> Picker<'_> {
        Picker::new(self, wanted.iter().map(|it| it.1))
    }

    pub(super) async fn each_stored<T: Send + 'static>(
        &self,
        mut packs: Picker<'_>,
        wanted: Vec<(OpId, Position)>,
        take: fn(OpId, Bytes, Position) -> Result<T>,
        size: fn(&T) -> usize,
    ) -> Result<Vec<T>> {
        let mut answer = Filling::new(size);
        for (op, position) in wanted {
            let found = match position.number {
                0 => (self.genesis.id == op)
                    .then(|| take(op, self.genesis.bytes.clone(), position))
                    .transpose()?,
                _ => {
                    let (places, pack) = (self.places.clone(), packs.pack(position).await?);
                    let (size, find) = (bytes_of(&pack), move || {
                        places.find(op, &pack)?.map(|bytes| take(op, bytes, position)).transpose()
                    });
                    sized(size, find).await?
                }
            };
            let Some(found) = found else {
                fail!(Corrupt, "operation {op} is not where the index says; run `ogv verify`");
            };
            if !answer.add(found) {
                break;
            }
        }
        Ok(answer.items)
    }

    /// At least the first of `packs`, from this node's own store.
    pub(super) async fn stored(&self, stream: StreamId, packs: Range<u64>) -> Result<Vec<Arc<Pack>>> {
        match self.store.read(stream, packs, ANSWER_BYTES / 2).await {
            Ok(found) if !found.is_empty() => Ok(found),
            _ => fail!(Unavailable, "this node does not have those packs; ask another"),
        }
    }

    pub async fn packs(&self, stream: StreamId, packs: Range<u64>, snapshot: &Snapshot) -> Result<Vec<Pack>> {
        let packs = inside(stream, packs, snapshot);
        if packs.is_empty() {
            fail!(NotFound, "the cut has none of those packs of stream {stream:?}");
        }
        Ok(self.stored(stream, packs).await?.into_iter().map(Arc::unwrap_or_clone).collect())
    }
}

pub fn inside(stream: StreamId, packs: Range<u64>, snapshot: &Snapshot) -> Range<u64> {
    packs.start.max(1)..packs.end.min(snapshot.cut.get(stream) + 1)
}
