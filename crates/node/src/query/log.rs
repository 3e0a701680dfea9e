//! Pages of history, from the views' indexes. The stores have what is said of each operation.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{By, COMMIT_LABEL, LogCursor, LogFilter, LogPage, Phrases, Summary, Target};
use ogv_core::{OpId, Position, RepoPath, Result, Shard, ShardSet, Signed, Token, fail};
use ogv_view::{Found, Located, Snapshot, Standing};

use crate::cluster::Ask;
use crate::cluster::{PeerCall, SLOW_HEDGE_DELAY, all_of};
use crate::query::Query;
use crate::query::bounds::{Filling, in_order, page};
use crate::query::history::{as_edits, name_files, summary, summary_bytes};
use crate::query::operations::OPERATIONS_PER_CALL;
use crate::query::picking::Picker;
use crate::views::LiveView;
use crate::work::sized;

/// A page of a file's history first reads this many more patches than it needs, as some are repeats.
const SPARE_PATCHES: usize = 32;
/// A search for phrases looks at so many operations for each that a page may have.
const SIFTED_FOR_EACH: usize = 8;
/// A store summarises a page in slices of so many operations, some of them at once.
const SLICE: usize = 128;
const SLICES_AT_ONCE: usize = 8;
/// A slice is worked on whenever its operations keep so much of their packs in memory.
const HELD_BYTES: usize = 1 << 20;

/// Whether an operation passes all of a filter but its scope and its phrases.
fn passes(summary: &Summary, LogFilter { by, labels, stamps, commit, by_date, .. }: &LogFilter) -> bool {
    let is_by = |By { grants, vouched }: &By| match summary.vouched {
        Some(_) => *vouched == summary.vouched,
        None => grants.contains(&summary.author),
    };
    by.as_ref().is_none_or(is_by)
        && stamps.as_ref().is_none_or(|stamps| *by_date || stamps.contains(&summary.stamp))
        && commit
            .as_ref()
            .is_none_or(|start| summary.labels.get(COMMIT_LABEL).is_some_and(|id| id.starts_with(&**start)))
        && labels.iter().all(|(key, value)| summary.labels.get(key) == Some(value))
}

/// `None` unless its message has one of `phrases`.
fn summary_if(op: Bytes, position: Position, phrases: &Option<Phrases>) -> Result<Option<Summary>> {
    // Working out its id hashes every line, which costs many times more than all the rest.
    if let Some(phrases) = phrases
        && !phrases.any_in(&Signed::message_in(&op)?)
    {
        return Ok(None);
    }
    Ok(Some(summary(&Signed::decode(op)?, position)))
}

fn bytes_if_any(summary: &Option<Summary>) -> usize {
    summary.as_ref().map_or(1, summary_bytes)
}

impl Query {
    pub async fn log(
        &self,
        live: &LiveView,
        filter: LogFilter,
        before: Option<LogCursor>,
        limit: u32,
        snapshot: &Snapshot,
    ) -> Result<LogPage> {
        let (limit, token) = (page(limit).min(OPERATIONS_PER_CALL), &*snapshot.token);
        let limit = if filter.phrases.is_some() { SIFTED_FOR_EACH * limit } else { limit };
        let ask = |shards| Ask::Search { filter: filter.clone(), shards, before, limit: limit as u32 };
        let parts: Vec<Found> = self.ask_across(Shard::all().collect(), token, SLOW_HEDGE_DELAY, ask).await?;
        let mut next = parts.iter().filter_map(|part| part.rest).max();
        let mut found = BTreeSet::from_iter(parts.into_iter().flat_map(|part| part.operations));
        // The genesis is in no pack, and so in no index. It comes last.
        found.extend(Some(LogCursor::default()).filter(|genesis| {
            filter.file.is_none()
                && filter.since.is_none()
                && !filter.on_branches
                && before.is_none_or(|before| *genesis < before)
        }));
        let found =
            Vec::from_iter(found.into_iter().rev().take_while(|entry| next.is_none_or(|end| *entry >= end)));
        let places = Vec::from_iter(
            found.iter().take(limit).map(|entry| (entry.stored.unwrap_or(entry.position), entry.place)),
        );
        let items = self.summaries_at(&places, &filter.phrases).await?;
        if items.len() < found.len() {
            next = Some(found[items.len() - 1]);
        }
        let items =
            items.into_iter().zip(found).filter_map(|(item, listed)| Some(Summary { listed, ..item? }));
        let items = Vec::from_iter(items.filter(|item| passes(item, &filter)));
        // A late retry of an operation is stored again, and only its first copy counts.
        let ids = Vec::from_iter(items.iter().map(|item| item.id));
        // A change that is listed where it lands is new until `since` has a landing, and the index knows those.
        let plain = Vec::from_iter(items.iter().filter(|it| it.listed.stored.is_none()).map(|it| it.id));
        let (located, mut seen) =
            try_join(self.locate_all(&ids, token), self.counting_in(&plain, filter.since.as_ref())).await?;
        let firsts = items
            .into_iter()
            .zip(located)
            .filter(|(_, at)| filter.file.is_none() || matches!(at.standing, Standing::Counts(_)))
            .filter(|(item, at)| item.position == at.position && seen.insert(item.id));
        let scope = if filter.file.is_some() { RepoPath::default() } else { filter.scope };
        let (mut items, is_full) =
            self.with_paths(live, firsts.map(|(item, _)| item).collect(), scope, snapshot).await?;
        items.iter_mut().filter(|_| filter.file.is_some()).for_each(as_edits);
        let next = items.last().filter(|_| is_full).map(|last| last.listed).or(next);
        Ok(LogPage { items, next })
    }

    /// Those of `ops` that count in the cut `since`. The copy that the log lists may have been saved after another.
    async fn counting_in(&self, ops: &[OpId], since: Option<&Token>) -> Result<BTreeSet<OpId>> {
        let Some(since) = since else { return Ok(BTreeSet::new()) };
        let mut counting = BTreeSet::new();
        for (op, found) in ops.iter().zip(self.locate(ops, since, true).await) {
            counting.extend(found?.filter(|at| matches!(at.standing, Standing::Counts(_))).map(|_| *op));
        }
        Ok(counting)
    }

    /// Fills in the paths of the files, and keeps the operations that change one which is or was within `scope`.
    /// Says whether it stopped because they fill an answer.
    async fn with_paths(
        &self,
        live: &LiveView,
        items: Vec<Summary>,
        scope: RepoPath,
        snapshot: &Snapshot,
    ) -> Result<(Vec<Summary>, bool)> {
        let snapshot = snapshot.clone();
        let name = move |view: &_| {
            let mut kept = Filling::new(summary_bytes);
            for mut item in items {
                if (name_files(view, &mut item, &scope, &snapshot)? || scope.0.is_empty()) && !kept.add(item)
                {
                    return Ok((kept.items, true));
                }
            }
            Ok((kept.items, false))
        };
        live.slowly(name).await
    }

    pub(super) async fn search_here(
        &self,
        filter: LogFilter,
        shards: ShardSet,
        before: Option<LogCursor>,
        limit: u32,
        token: &Token,
    ) -> Result<Found> {
        let live = self.views.covering(shards)?;
        let snapshot = live.snapshot(token, true).await?;
        if let Some(since) = &filter.since {
            live.reach(&since.packs).await?;
        }
        live.slowly(move |view| view.search(&filter, before, page(limit), &snapshot)).await
    }

    /// Asks the stores that hold them about a prefix of some operations.
    async fn summaries_at(
        &self,
        places: &[(Position, u32)],
        phrases: &Option<Phrases>,
    ) -> Result<Vec<Option<Summary>>> {
        let topology = self.peers.topology();
        let route = |at: Position| {
            if at.number == 0 { Ok(&topology.nearest) } else { topology.holding_stream(at.stream) }
        };
        let routes = places.iter().map(|&(position, _)| route(position)).collect::<Result<Vec<_>>>()?;
        let ask = |items: &[usize]| {
            PeerCall::Ask(
                Token::default(),
                Ask::Summarise(items.iter().map(|&at| places[at]).collect(), phrases.clone()),
            )
        };
        Ok(in_order(all_of(self.peers.scatter(routes, SLOW_HEDGE_DELAY, &ask).await)?, bytes_if_any))
    }

    pub(super) async fn summarise_places(
        &self,
        places: Vec<(Position, u32)>,
        phrases: Option<Phrases>,
    ) -> Result<Vec<Option<Summary>>> {
        let (phrases, mut answer) = (Arc::new(phrases), Filling::new(bytes_if_any));
        let slices = Vec::from_iter(places.chunks(SLICE).map(|slice| async {
            let summaries = self.summarise_slice(slice, &phrases);
            if places.len() > SLICE {
                self.scheduler.step().await?.spend_on(summaries).await
            } else {
                summaries.await
            }
        }));
        let mut slices = stream::iter(slices).buffered(SLICES_AT_ONCE);
        while let Some(slice) = slices.try_next().await?
            && slice.into_iter().all(|item| answer.add(item))
        {}
        Ok(answer.items)
    }

    /// It stops early if that fills an answer.
    async fn summarise_slice(
        &self,
        mut places: &[(Position, u32)],
        phrases: &Arc<Option<Phrases>>,
    ) -> Result<Vec<Option<Summary>>> {
        let (mut packs, mut answer) =
            (Picker::new(self, places.iter().map(|it| it.0)), Filling::new(bytes_if_any));
        while !places.is_empty() {
            let (mut ops, mut held) = (Vec::<(Bytes, Position)>::new(), 0);
            while held < HELD_BYTES
                && let Some(&(position, place)) = places.split_off_first()
            {
                let pack = if position.number > 0 { Some(packs.pack(position).await?) } else { None };
                let all = pack.as_ref().map_or(std::slice::from_ref(&self.genesis.bytes), |pack| &pack.ops);
                let Some(op) = all.get(place as usize) else {
                    fail!(Corrupt, "an operation is not where the index says"; "verify the repository");
                };
                if ops.last().is_none_or(|last| last.1 != position) {
                    held += all.iter().map(Bytes::len).sum::<usize>();
                }
                ops.push((op.clone(), position));
            }
            let phrases = phrases.clone();
            let summarise = move |(op, position)| summary_if(op, position, &phrases);
            for summary in sized(held, move || Vec::from_iter(ops.into_iter().map(summarise))).await {
                if !answer.add(summary?) {
                    return Ok(answer.items);
                }
            }
        }
        Ok(answer.items)
    }

    /// The first `limit` operations on a file that are before `before`, each with a cursor, and whether there are more.
    pub(super) async fn operations_on(
        &self,
        owner: &LiveView,
        target: &Target,
        before: Option<LogCursor>,
        limit: usize,
        snapshot: &Snapshot,
    ) -> Result<(Vec<(OpId, Located, LogCursor)>, bool)> {
        let mut count = limit + SPARE_PATCHES;
        loop {
            let (target, at, highest) =
                (target.clone(), snapshot.clone(), before.map_or(u64::MAX, |it| it.height));
            let patches = owner.slowly(move |view| view.history(&target, highest, count, &at)).await?;
            let ids = Vec::from_iter(patches.iter().map(|(op, ..)| *op));
            let (is_all, located) = (patches.len() < count, self.locate_all(&ids, &snapshot.token).await?);
            let (mut found, mut seen, mut last) = (Vec::new(), BTreeSet::new(), LogCursor::default());
            for ((op, height, position), at) in patches.into_iter().zip(located) {
                // Within a pack, a cursor counts the file's patches down.
                let place = if last.position == position { last.place - 1 } else { u32::MAX };
                last = LogCursor { time: 0, set_back: 0, height, position, place, stored: None };
                // A late retry of an operation may come after its children, so only its first copy counts.
                let is_staged = !matches!(at.standing, Standing::Counts(counts) if counts == at.position);
                if (is_staged || position == at.lowest)
                    && seen.insert(op)
                    && before.is_none_or(|before| last < before)
                {
                    found.push((op, at, last));
                }
            }
            if found.len() > limit || is_all {
                let more = found.len() > limit;
                found.truncate(limit);
                return Ok((found, more));
            }
            count *= 2;
        }
    }

    /// Summaries of a prefix of `found`.
    pub(super) async fn summaries_of(
        &self,
        owner: &LiveView,
        found: &[(OpId, Located, LogCursor)],
        snapshot: &Snapshot,
    ) -> Result<Vec<Summary>> {
        let (ops, located): (Vec<OpId>, Vec<Located>) = found.iter().map(|&(op, at, _)| (op, at)).unzip();
        let items =
            self.ask_stores(&ops, |at| located[at].position, PeerCall::Summarise, summary_bytes).await?;
        let mut named = self.with_paths(owner, items, RepoPath::default(), snapshot).await?.0;
        named.iter_mut().for_each(as_edits);
        Ok(named)
    }

    pub async fn file_log(
        &self,
        owner: &LiveView,
        target: &Target,
        before: Option<LogCursor>,
        limit: u32,
        token: &Token,
    ) -> Result<LogPage> {
        let snapshot = owner.snapshot(token, true).await?;
        let (found, more) = self
            .operations_on(owner, target, before, page(limit).min(OPERATIONS_PER_CALL), &snapshot)
            .await?;
        let items = self.summaries_of(owner, &found, &snapshot).await?;
        let next = (more || items.len() < found.len()).then(|| found[items.len() - 1].2);
        Ok(LogPage { items, next })
    }
}
