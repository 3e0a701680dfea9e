//! Summaries of operations: those on one file, and those of a stream that pass a filter.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::api::{Filter, OpKind, Page, Reply, Summary, Target};
use ogv_core::{Body, Edit, OpId, Pack, Position, RepoPath, Result, Signed, Step, StreamId, Token};
use ogv_view::{Snapshot, View};

use crate::feed::bytes_of;
use crate::query::Query;
use crate::query::bounds::{ANSWER_BYTES, page};
use crate::query::operations::{OPERATIONS_PER_CALL, inside};
use crate::views::LiveView;

/// A scan reads backwards this many packs at a time, and hands back the rest after this many bytes.
const SCAN_PACKS: u64 = 32;
const SCAN_BYTES: usize = 32 << 20;
/// Once it has found something, it reads only this much for each operation wanted.
const SCAN_BYTES_EACH: usize = 32 << 10;

impl Query {
    pub async fn history(
        &self,
        owner: &LiveView,
        target: Target,
        skip: u32,
        limit: u32,
        token: &Token,
    ) -> Result<Page<Summary>> {
        let (snapshot, skip) = (owner.snapshot(token, true).await?, skip as usize);
        let (found, more) = self
            .operations_on(owner, &target, None, skip + page(limit).min(OPERATIONS_PER_CALL), &snapshot)
            .await?;
        let found = found.get(skip..).unwrap_or_default();
        let items = self.summaries_of(owner, found, &snapshot).await?;
        Ok(Page { more: more || items.len() < found.len(), items })
    }

    pub async fn summarise_here(&self, wanted: Vec<(OpId, Position)>) -> Result<Vec<Summary>> {
        let take = |op, bytes, position| Ok(summary(&Signed::decode_known(bytes, Some(op))?, position));
        self.each_stored(self.picker(&wanted), wanted, take, summary_bytes).await
    }

    pub async fn scan(
        &self,
        live: &LiveView,
        stream: StreamId,
        packs: Range<u64>,
        filter: Filter,
        limit: u32,
        snapshot: &Snapshot,
    ) -> Result<Reply> {
        let (mut rest, mut found, mut read, mut answer) = (inside(stream, packs, snapshot), Vec::new(), 0, 0);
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
            let (filter, snapshot) = (filter.clone(), snapshot.clone());
            let passed = live.slowly(move |view| {
                let ops = packs
                    .iter()
                    .rev()
                    .flat_map(|pack| pack.ops.iter().rev().map(|op| (op.clone(), pack.position)));
                ops.filter_map(|(op, at)| passing(view, op, at, &filter, &snapshot).transpose())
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

fn passing(
    view: &View,
    op: Bytes,
    position: Position,
    filter: &Filter,
    snapshot: &Snapshot,
) -> Result<Option<Summary>> {
    let signed = Signed::decode(op)?;
    let op = &signed.op;
    let is_by =
        |name: &String| op.vouched.clone().or_else(|| view.catalog().name(op.author)).as_ref() == Some(name);
    if !filter.author.as_ref().is_none_or(is_by)
        || !filter.stamps.as_ref().is_none_or(|stamps| stamps.contains(&op.stamp))
        || !filter.labels.iter().all(|(key, value)| op.labels.get(key) == Some(value))
    {
        return view.catalog().check().map(|()| None);
    }
    let mut summary = summary(&signed, position);
    if filter.skips_paths && filter.scope.is_none() {
        return Ok(Some(summary));
    }
    let is_within =
        name_files(view, &mut summary, filter.scope.as_ref().unwrap_or(&RepoPath::default()), snapshot)?;
    Ok((is_within
        || summary.kind == OpKind::Void
        || filter.scope.as_ref().is_none_or(|scope| scope.0.is_empty()))
    .then_some(summary))
}

/// Fills in the paths of the files, and says whether any is or was within `scope`.
pub(super) fn name_files(
    view: &View,
    summary: &mut Summary,
    scope: &RepoPath,
    snapshot: &Snapshot,
) -> Result<bool> {
    let mut any_within = false;
    for (file, path) in &mut summary.files {
        let is_within;
        (*path, is_within) = view.whereabouts(*file, scope, snapshot)?;
        any_within |= is_within;
    }
    summary.files.retain(|(file, _)| !view.is_note(*file));
    if !scope.0.is_empty() {
        as_edits(summary);
    }
    Ok(any_within)
}

/// The log of a path has the parts of a change, and not what publishes them. A claim with edits of its own is both.
pub(super) fn as_edits(summary: &mut Summary) {
    if summary.kind == OpKind::Publish && !summary.files.is_empty() {
        summary.kind = OpKind::Edits;
    }
}

/// Without paths, which only a view knows.
pub(super) fn summary(signed: &Signed, position: Position) -> Summary {
    let op = &signed.op;
    let settles = |edit: &Edit| matches!(edit, Edit::Content { settles, .. } | Edit::Name { settles, .. } if !settles.is_empty());
    let adopted = op.edits().iter().filter_map(Edit::adopts).count();
    let kind = match &op.body {
        Body::Genesis { .. } => OpKind::Genesis,
        Body::Grant(_) => OpKind::Grant,
        Body::Revoke(_) => OpKind::Revoke,
        Body::Tag(_) => OpKind::Tag,
        Body::Chunk(_) => OpKind::Chunk,
        Body::Staged(_) | Body::Part(_) => OpKind::Staged,
        Body::Claim(_) if op.attempt().is_some() => OpKind::Step,
        Body::Claim(claim) if claim.first.is_some() => OpKind::Staged,
        Body::Claim(claim)
            if adopted > 0 && claim.lists.iter().map(|it| it.count as usize).sum::<usize>() == adopted =>
        {
            OpKind::Decision
        }
        Body::Claim(claim) if claim.edits.is_empty() || !claim.lists.is_empty() => OpKind::Publish,
        Body::Edits(_) | Body::Claim(_) if op.edits().iter().any(settles) => OpKind::Decision,
        Body::Edits(_) | Body::Claim(_) => OpKind::Edits,
        Body::Publish(_) => OpKind::Publish,
        Body::Step { step: Step::Void, .. } => OpKind::Void,
        Body::Step { .. } | Body::Hold(_) | Body::Refuse { .. } => OpKind::Step,
        Body::Branch(_) => OpKind::Branch,
        Body::Protect(_) => OpKind::Protect,
        Body::Level(_) | Body::LimitedGrant(..) => OpKind::Grant,
    };
    Summary {
        id: signed.id,
        position,
        listed: Default::default(),
        author: if position.number == 0 { signed.id } else { op.author },
        vouched: op.vouched.clone(),
        parents: op.parents.clone(),
        stamp: op.stamp,
        message: op.message.clone(),
        labels: op.labels.clone(),
        kind,
        is_claimed: op.is_claimed(),
        files: op.files(signed.id).into_iter().map(|file| (file, RepoPath::default())).collect(),
    }
}

pub(super) fn summary_bytes(summary: &Summary) -> usize {
    let labels: usize = summary.labels.iter().map(|(key, value)| key.len() + value.len()).sum();
    let files: usize = summary.files.iter().map(|(_, path)| 40 + path.0.len()).sum();
    128 + 33 * summary.parents.len() + summary.message.len() + labels + files
}
