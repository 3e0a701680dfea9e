//! Refuses what the node with the least memory could not apply. Once an operation is saved, every node must, at every start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use ogv_core::{Body, Cut, Edit, EditId, FileId, NodeId, OpId, Operation, Result, Signed, fail, limits};
use ogv_view::weight_of;
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::cluster::{Condition, Pact};
use crate::query::Query;
use crate::scheduler::FULL_BUDGET;
use crate::views::LiveView;

/// A node with a smaller budget counts as having this, so what fits it is taken without asking any other.
const LEAST_BUDGET: u64 = 128 << 20;
/// Applying a change takes about 1.5 KB for each of its files, and a node has four times its budget.
const BUDGET_PER_FILE: u64 = 512;
/// An edit that adds more to its file is held against the budget. Any other is against twice that, and only if it comes
/// to its file's node. So a file that has become too heavy for the one still takes small edits for long.
const HEAVY_EDIT: u64 = 256 << 10;
/// How long a node's figure is gone by, how long it is waited for, and how many are asked at once.
const KNOWN: Duration = Duration::from_secs(20);
const PATIENCE: Duration = Duration::from_secs(1);
const ASKED: usize = 128;
const REMEMBERED_CHANGES: usize = 1024;

pub struct Room {
    query: Arc<Query>,
    own: u64,
    /// What the nodes have said of their budgets, and when they were last asked.
    heard: Mutex<(BTreeMap<NodeId, u64>, Option<Instant>)>,
    /// What each part adds to a file, for the latest changes that have heavy ones. A track may put a part out of memory
    /// until its change lands, and then needs all at once.
    parts: parking_lot::Mutex<BTreeMap<ChangeOfFile, BTreeMap<OpId, u64>>>,
}

/// The parts of a change have one stamp and author.
type ChangeOfFile = (u64, OpId, FileId);

/// How many edits of other operations a claim lists, or a `Publish` may have.
fn most_edits(op: &Operation) -> u64 {
    match &op.body {
        Body::Publish(parts) => (parts.len() * limits::EDITS) as u64,
        _ => op.claim().iter().flat_map(|claim| &claim.lists).map(|it| u64::from(it.count)).sum(),
    }
}

/// What its edits add to files that exist. One that writes no line can only make its file lighter.
fn gains(op: &Operation) -> impl Iterator<Item = (FileId, u64)> {
    let writes = |edit: &&Edit| {
        edit.hunks().iter().any(|hunk| !hunk.lines.is_empty()) && edit.blobs().next().is_none()
    };
    op.edits().iter().filter(writes).map(|edit| (edit.file(EditId::default()), weight_of(edit) as u64))
}

/// What a file may weigh before it gains so much. `None` if that is too much for any.
fn most_before(gain: u64, budget: u64) -> Option<u64> {
    if gain > HEAVY_EDIT { budget.checked_sub(gain) } else { Some(2 * budget) }
}

/// For a new operation.
pub fn check_paths_kept(op: &Operation) -> Result<()> {
    let (paths, most) = match &op.body {
        Body::Protect(rule) => (&rule.paths[..], limits::RULE_PATH_BYTES),
        _ => (op.limits().and_then(|it| it.write.as_deref()).unwrap_or_default(), limits::KEY_PATH_BYTES),
    };
    let bytes = paths.iter().map(|path| path.0.len()).sum::<usize>();
    if bytes > most {
        fail!(TooLarge, "the paths have {bytes} bytes together, and the limit is {most}"; "name directories above them");
    }
    Ok(())
}

impl Room {
    pub fn new(query: Arc<Query>, budget: usize) -> Self {
        Self { query, own: budget as u64, heard: Mutex::default(), parts: Default::default() }
    }

    /// Whether [`Room::check`] has anything to do.
    pub fn must_look(live: &LiveView, op: &Operation) -> bool {
        let is_heavy = |(file, gain)| gain > HEAVY_EDIT || live.view.may_outweigh(file, 2 * LEAST_BUDGET);
        most_edits(op) > LEAST_BUDGET / BUDGET_PER_FILE || gains(op).any(is_heavy)
    }

    /// The packs that it `needs` have those of its parents that were saved before its call.
    pub async fn check(&self, live: &LiveView, signed: &Signed, needs: [&Cut; 2]) -> Result<()> {
        self.check_width(live, &signed.op, needs).await?;
        let mut all = BTreeMap::<FileId, u64>::new();
        gains(&signed.op).for_each(|(file, gain)| *all.entry(file).or_default() += gain);
        all.retain(|&file, gain| *gain > HEAVY_EDIT || live.view.serves(file));
        for (&file, gain) in all.iter_mut().filter(|(_, gain)| **gain > HEAVY_EDIT) {
            *gain = self.with_other_parts(signed, file, *gain);
        }
        // Nearly every file fits any node, and then no other need be asked for its budget.
        if all.is_empty() || self.too_heavy(&all, LEAST_BUDGET).await?.is_none() {
            return Ok(());
        }
        let budget = self.least_budget().await;
        if let Some(file) = self.too_heavy(&all, budget).await? {
            let path = live.watch(live.view.whereabouts(file, &Default::default(), &live.view.now()?))?.0;
            fail!(
                TooLarge, "with this edit, {path:?} would take more than the {} MiB that the node with the least memory has for one file", budget >> 20;
                "give the nodes more memory, split the file, or delete it and then add it anew"
            );
        }
        Ok(())
    }

    async fn too_heavy(&self, gains: &BTreeMap<FileId, u64>, budget: u64) -> Result<Option<FileId>> {
        let most =
            gains.iter().map(|(&file, &gain)| most_before(gain, budget).map(|most| (file, most)).ok_or(file));
        match most.collect::<Result<Vec<_>, _>>() {
            Ok(files) => self.query.heavy(&files).await,
            Err(file) => Ok(Some(file)),
        }
    }

    fn with_other_parts(&self, Signed { id, op, .. }: &Signed, file: FileId, gain: u64) -> u64 {
        if matches!(op.body, Body::Edits(_)) {
            return gain;
        }
        let mut parts = self.parts.lock();
        if parts.len() > REMEMBERED_CHANGES {
            parts.pop_first();
        }
        let of_change = parts.entry((op.stamp, op.author, file)).or_default();
        of_change.insert(*id, gain);
        of_change.values().sum()
    }

    async fn check_width(&self, live: &LiveView, op: &Operation, needs: [&Cut; 2]) -> Result<()> {
        let mut width = most_edits(op);
        if let Body::Publish(parts) = &op.body
            && width > LEAST_BUDGET / BUDGET_PER_FILE
        {
            let parts = parts.clone();
            try_join_all(needs.map(|packs| live.reach(packs))).await?;
            width = live.slowly(move |view| view.files_in(&parts)).await?;
        }
        if width > LEAST_BUDGET / BUDGET_PER_FILE
            && let most = self.least_budget().await / BUDGET_PER_FILE
            && width > most
        {
            fail!(
                TooLarge, "the change has {width} edits, and the node with the least memory can apply {most} at once";
                "land it in parts, such as a directory at a time, or give the nodes more memory"
            );
        }
        Ok(())
    }

    /// A node that does not answer counts as it last did.
    async fn least_budget(&self) -> u64 {
        let (peers, (budgets, asked_at)) = (&self.query.peers, &mut *self.heard.lock().await);
        let others = Vec::from_iter(peers.topology().layout().members().filter(|&node| node != peers.me));
        if asked_at.is_none_or(|at| at.elapsed() > KNOWN) {
            let ask = |&node: &NodeId| async move {
                let condition = peers.call_within::<Condition>(PATIENCE, node, &Pact::Condition.into()).await;
                Some((node, *condition.ok()?.metrics.get(FULL_BUDGET)? as u64))
            };
            let answers = stream::iter(Vec::from_iter(others.iter().map(ask))).buffer_unordered(ASKED);
            budgets.extend(answers.collect::<Vec<_>>().await.into_iter().flatten());
            *asked_at = Some(Instant::now());
        }
        others
            .iter()
            .filter_map(|node| budgets.get(node))
            .fold(self.own, |least, &it| least.min(it))
            .max(LEAST_BUDGET)
    }
}
