//! Cuts what a mirror lacks into steps, after each of which a tree can be read.
//!
//! A step costs the nodes a read of the past, and Git a tree for each directory above its files. So it is one pack
//! only while changes are few. Where they come in a *rush*, all of that is one step.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_client::Client;
use ogv_core::api::{Filter, OpKind, Summary};
use ogv_core::{Body, Position, RepoPath, Result, Signed, Token};
use rustc_hash::FxHashSet;

use crate::record::Record;
use crate::remote;
use crate::source::Git;

/// Of more operations than this since the last export, the older ones become one commit.
const MOST_OPERATIONS: usize = 100_000;
/// So many of those are read to learn who wrote them.
const MOST_CREDITED: usize = 2_000_000;
/// More packs than this are taken several at a time, so that the branch can catch up.
const MOST_STEPS: usize = 20_000;
/// A branch that lacks no more operations than this is not behind.
pub const FEW: usize = 500;
/// A step with more files is not fetched ahead, and is one commit.
pub const MOST_FILES: usize = 2000;
/// A rush has more operations than this in three seconds, by their stamps.
const RUSH: usize = 300;

/// The operations between two cuts, oldest first.
pub struct Step {
    pub ops: Vec<Summary>,
    pub cut: Token,
    pub kind: Kind,
    /// Whether `ops` tell who has changed each file.
    pub has_all: bool,
}

impl Step {
    /// Its operations, but for those that Git's own commits stand for.
    pub fn credited(&self) -> impl Iterator<Item = &Summary> {
        self.ops.iter().filter(|op| self.kind != Kind::Import || !is_imported(op))
    }
}

pub fn is_imported(op: &Summary) -> bool {
    op.vouched.is_some() || Record::of(op.clone()).is_some()
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// Each gets a commit, as far as they can be told apart.
    Changes,
    /// Each author's own files get one commit, and then the rest do, in one that names all authors.
    Rush,
    /// It brings commits that the Git repository has.
    Import,
}

pub struct Backlog {
    /// The last one ends at the client's cut.
    pub steps: Vec<Step>,
    /// Whether a tag may have been made meanwhile.
    pub has_tags: bool,
}

fn may_change_the_tree(op: &Summary) -> bool {
    use OpKind::*;
    !matches!(op.kind, Grant | Revoke | Tag | Chunk | Staged | Void | Branch | Protect)
}

/// `was_rushed` says that the last round had a rush. A few stragglers then do not end it.
pub async fn backlog(exact: &Client, git: &Git, since: Token, was_rushed: bool) -> Result<Backlog> {
    let mut log = exact.copies_since(since.clone(), Filter { skips_paths: true, ..Filter::default() }).fuse();
    let mut ops: Vec<Summary> = log.by_ref().take(MOST_OPERATIONS).try_collect().await?;
    let (is_cut_short, mut credited) = (ops.len() == MOST_OPERATIONS, BTreeSet::new());
    let is_first_of_its_author = |op: &Summary| {
        future::ready(
            may_change_the_tree(op) && !op.kind.is_step() && credited.insert((op.author, op.vouched.clone())),
        )
    };
    let older: Vec<Summary> =
        log.take(MOST_CREDITED).try_filter(is_first_of_its_author).try_collect().await?;
    let has_tags = is_cut_short || ops.iter().any(|op| op.kind == OpKind::Tag);
    ops.retain(may_change_the_tree);
    let rushed = rushed_packs(&ops);
    let calm = ops.iter().filter(|op| !rushed.contains(&op.position)).count();
    let is_one_rush = !rushed.is_empty() && calm <= if was_rushed { ops.len() / 2 } else { 0 };
    if is_one_rush && ops.iter().chain(&older).all(|op| op.vouched.is_none()) {
        let has_all = !is_cut_short && has_few_authors(&ops);
        let step = |ops| vec![Step { ops, cut: exact.token(), kind: Kind::Rush, has_all }];
        if has_all {
            put_claims_at_their_steps(exact, &mut ops).await?;
            ops.reverse();
            return Ok(Backlog { steps: step(ops), has_tags });
        }
        // Only the steps of earlier claims have authors to add.
        let (mut ended, work): (Vec<_>, Vec<_>) = ops.into_iter().partition(|op| op.kind == OpKind::Step);
        let known = FxHashSet::from_iter(work.iter().map(|op| op.id));
        ended.retain(|step| !step.parents.iter().all(|parent| known.contains(parent)));
        put_claims_at_their_steps(exact, &mut ended).await?;
        let ops = older.into_iter().chain(ended).chain(work).collect();
        return Ok(Backlog { steps: step(ops), has_tags });
    }
    put_claims_at_their_steps(exact, &mut ops).await?;
    let mut steps = by_packs(exact, git, since, ops, &rushed).await?;
    if let Some(first) = steps.first_mut().filter(|first| is_cut_short && first.kind != Kind::Import) {
        (first.kind, first.has_all) = (Kind::Rush, false);
        first.ops.extend(older);
    }
    Ok(Backlog { steps, has_tags })
}

pub fn has_few_authors(ops: &[Summary]) -> bool {
    FxHashSet::from_iter(ops.iter().map(|op| op.author)).len() <= FEW
}

/// None, unless the branch is behind.
fn rushed_packs(ops: &[Summary]) -> BTreeSet<Position> {
    let mut seconds = BTreeMap::<u64, usize>::new();
    ops.iter().filter(|_| ops.len() > FEW).for_each(|op| *seconds.entry(op.stamp / 1000).or_default() += 1);
    let around =
        |second: u64| seconds.range(second.saturating_sub(1)..=second + 1).map(|it| it.1).sum::<usize>();
    ops.iter().filter(|op| around(op.stamp / 1000) > RUSH).map(|op| op.position).collect()
}

/// `ops` are newest first.
async fn by_packs(
    exact: &Client,
    git: &Git,
    since: Token,
    ops: Vec<Summary>,
    rushed: &BTreeSet<Position>,
) -> Result<Vec<Step>> {
    let mut packs = BTreeMap::<_, Vec<Summary>>::new();
    ops.into_iter().rev().for_each(|op| packs.entry(op.position).or_default().push(op));
    // A pack's cut holds those of all the packs that it rests on, so their sizes put them in order.
    let size = async |(position, ops)| {
        let cut = exact.at(remote::token_at(exact, position)).cut().await?.0;
        Result::<_>::Ok((cut.iter().map(|last| last.number).sum::<u64>(), position, ops))
    };
    let mut packs: Vec<_> = stream::iter(packs).map(size).buffered(128).try_collect().await?;
    packs.sort_by_key(|(size, position, _)| (*size, *position));

    let (mut steps, mut cut, together) = (Vec::<Step>::new(), since, packs.len().div_ceil(MOST_STEPS));
    let mut seen = FxHashSet::default();
    for (number, (_, position, mut ops)) in packs.into_iter().enumerate() {
        // A retried operation enters the tree with its first copy. The attempts of one change differ in their parents.
        ops.retain(|op| seen.insert((op.id, op.parents.clone())));
        cut.packs.add(position);
        let records = Vec::from_iter(ops.iter().filter_map(|op| Record::of(op.clone())));
        let kind = if records.iter().any(|record| git.has(record.commit)) {
            Kind::Import
        } else if rushed.contains(&position) {
            Kind::Rush
        } else {
            Kind::Changes
        };
        // The tree's visits to tagged commits leave it as it was.
        let ops = if records.iter().any(Record::is_visit) { Vec::new() } else { ops };
        match steps.last_mut() {
            Some(last)
                if ops.is_empty()
                    || last.kind == kind && (kind != Kind::Changes || number % together > 0) =>
            {
                last.ops.extend(ops);
                last.cut = cut.clone();
            }
            _ => steps.push(Step { ops, cut: cut.clone(), kind, has_all: true }),
        }
    }
    match steps.last_mut() {
        Some(last) => last.cut = exact.token(),
        None => steps.push(Step { ops: Vec::new(), cut: exact.token(), kind: Kind::Changes, has_all: true }),
    }
    Ok(steps)
}

/// A claimed change enters the tree with the step that publishes it, which has no message or files, and may be a
/// node's. So that step stands for the change, and the claim itself for nothing.
async fn put_claims_at_their_steps(exact: &Client, ops: &mut Vec<Summary>) -> Result<()> {
    ops.retain(|op| !op.is_claimed || op.vouched.is_some());
    let unclear = ops.iter_mut().filter(|op| op.kind == OpKind::Step);
    for page in Vec::from_iter(unclear).chunks_mut(1024) {
        let signed = exact.operations(&Vec::from_iter(page.iter().map(|op| op.id))).await?;
        let (mut steps, mut claims) = (Vec::new(), Vec::new());
        for (op, (signed, _)) in page.iter_mut().zip(signed) {
            if let Body::Step { claim, step: ogv_core::Step::Publish } = signed.op.body {
                steps.push(op);
                claims.push(claim);
            }
        }
        let attempts = exact.operations(&claims).await?;
        let changes =
            Vec::from_iter(attempts.iter().map(|(it, _)| it.op.attempt().map_or(it.id, |it| it.change)));
        for (step, (claim, _)) in steps.into_iter().zip(exact.operations(&changes).await?) {
            let Signed { id, op, .. } = claim;
            let Some(body) = op.claim() else { continue };
            let files = if body.lists.is_empty() { op.files(id) } else { exact.extent_of(id).await?.1 };
            let decides = body.first.is_none() && op.edits().iter().any(|edit| !edit.settles().is_empty());
            // Like a decision, a merge brings in what others wrote.
            step.kind = if decides || op.merging().is_some() { OpKind::Decision } else { OpKind::Publish };
            (step.id, step.author, step.vouched) = (id, op.author, op.vouched.clone());
            (step.message, step.labels) = (op.message.clone(), op.labels.clone());
            step.files = files.into_iter().map(|file| (file, RepoPath::default())).collect();
        }
    }
    ops.retain(|op| op.kind != OpKind::Step);
    Ok(())
}
