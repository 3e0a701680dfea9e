//! Authors decide their own held edits: at once if the read-back shows one, and otherwise when a sweep does.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join3;
use ogv_core::api::Target;
use ogv_core::{Contender, Fate, FileId, FileView, OpId, Proposal, Result, Wanted, WantedConflicts};
use ogv_edit::{Draft, lines_needed};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use tokio::time::sleep;

use crate::hot::{MARGIN, tail};
use crate::record::Count;
use crate::run::Run;
use crate::tree;

/// Of the hot file's held edits, the share that another agent decides the other way at the same time.
const RIVALLED: f64 = 0.1;
/// Between two looks at a held append.
const POLL: Duration = Duration::from_millis(50);
/// Past this many authors and files, held edits wait for a later sweep.
const MOST_AT_WORK: usize = 20_000;
const MOST_NAMED: usize = 64;
const NAMED_AT_ONCE: usize = 3;
/// An author with more than this to look at on one file has fallen behind.
const BACKLOG: usize = 5;

/// Who is deciding what. One task at a time decides for an author on a file.
#[derive(Default)]
pub struct Desk {
    /// The operations that each such task has yet to look at.
    work: Mutex<FxHashMap<(usize, FileId), Vec<OpId>>>,
    /// Each appender's latest operation, if the read-back showed it held.
    held_appends: Mutex<FxHashMap<usize, OpId>>,
    /// As last seen.
    log_lines: AtomicU32,
    log_waiting: AtomicU32,
}

impl Desk {
    pub fn log_lines(&self) -> u32 {
        self.log_lines.load(Relaxed)
    }

    pub fn note_appended(&self, who: usize, held: Option<OpId>, log_lines: u32) {
        self.log_lines.store(log_lines, Relaxed);
        self.held_appends.lock().extend(held.map(|op| (who, op)));
    }

    /// Adds to an author's work on a file. Returns whether the caller must see to it.
    fn claim(&self, who: usize, file: FileId, op: OpId) -> bool {
        let mut work = self.work.lock();
        let has_room = work.len() < MOST_AT_WORK;
        match work.entry((who, file)) {
            Entry::Occupied(mut ops) if ops.get().len() < MOST_NAMED && !ops.get().contains(&op) => {
                ops.get_mut().push(op);
                false
            }
            Entry::Vacant(place) if has_room => {
                place.insert(vec![op]);
                true
            }
            _ => false,
        }
    }

    /// Moves new work to `ops`. With nothing left to do, gives up the claim.
    fn refill(&self, who: usize, file: FileId, ops: &mut Vec<OpId>) -> bool {
        let mut work = self.work.lock();
        ops.append(work.get_mut(&(who, file)).expect("the caller has the claim"));
        ops.sort_unstable();
        ops.dedup();
        if ops.is_empty() {
            work.remove(&(who, file));
        }
        !ops.is_empty()
    }
}

/// Has an author decide a held operation. `view` has the conflicts that name it, if they have been read.
pub fn assign(run: &Arc<Run>, who: usize, file: FileId, op: OpId, view: Option<FileView>) {
    if run.desk.claim(who, file, op) {
        run.spawn(|run| async move { work(&run, who, file, op, view).await });
    }
}

/// Waits until an agent's latest append is in the tree.
pub async fn await_append(run: &Arc<Run>, who: usize) {
    let Some(op) = run.desk.held_appends.lock().remove(&who) else { return };
    while !run.desk.claim(who, run.files.log, op) {
        sleep(POLL).await;
    }
    work(run, who, run.files.log, op, None).await;
}

/// Hands every held edit in the tree to its author, if that is one of ours. Returns how many conflicts are open.
pub async fn sweep(run: &Arc<Run>) -> Result<u64> {
    let (mut open, mut waiting) = (0, 0);
    let client = &run.agents[0].client;
    let listed = client.contested(tree::ROOT.into(), None).map_ok(|each| each.view).try_collect::<Vec<_>>();
    let outline = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, fates: Vec::new() };
    let [hot, log] =
        [run.files.hot, run.files.log].map(|file| client.read(Target::File(file), outline.clone()));
    let (listed, hot, log) = try_join3(listed, hot, log).await?;
    for view in listed.into_iter().chain([hot, log]) {
        open += u64::from(view.open_conflicts);
        if view.file == run.files.log {
            waiting =
                view.conflicts.iter().map(|conflict| conflict.contenders.len() as u32 - 1).fold(0, u32::max);
        }
        for source in held(&view).map(|contender| view.source(contender.source)) {
            if let Some(&who) = run.owners.get(&source.author) {
                assign(run, who, view.file, source.edit.op, None);
            }
        }
    }
    run.desk.log_waiting.store(waiting, Relaxed);
    let mut slice = run.slice();
    slice.open_conflicts = slice.open_conflicts.max(open);
    Ok(open)
}

fn held(view: &FileView) -> impl Iterator<Item = &Contender> {
    view.conflicts.iter().flat_map(|conflict| &conflict.contenders).filter(|each| !each.in_tree)
}

async fn work(run: &Arc<Run>, who: usize, file: FileId, first: OpId, mut view: Option<FileView>) {
    let mut rng =
        SmallRng::seed_from_u64(u64::from_le_bytes(first.0.as_chunks().0[0]) ^ run.sponsor.cluster().now());
    let mut ops = Vec::new();
    while run.desk.refill(who, file, &mut ops) {
        let round = if file == run.files.log {
            absorb(run, who, ops, &mut rng).await
        } else if ops.len() > BACKLOG {
            view = None;
            give_up_all(run, who, file, ops).await
        } else {
            decide(run, who, file, ops, view.take(), &mut rng).await
        };
        // After a failure, a later sweep finds the edit again.
        ops = run.note("deciding", round).unwrap_or_default();
    }
}

/// An author's open edits in a view: first its own work, then its decisions that were held.
fn own<'a>(run: &Run, who: usize, view: &'a FileView) -> Vec<&'a Contender> {
    let is_own = |each: &&Contender| run.owners.get(&view.source(each.source).author) == Some(&who);
    let mut own: Vec<&Contender> = held(view).filter(is_own).collect();
    own.sort_by_key(|each| !each.settles.is_empty());
    own
}

fn holds_what_it_needs(view: &FileView) -> bool {
    let (needed, read) = (lines_needed(view), view.lines.origins.iter().map(|run| run.count).sum::<u32>());
    needed == (0..0) || view.first_line <= needed.start && needed.end <= view.first_line + read
}

/// Reads the conflicts that name `ops`, and with them the lines in question.
async fn look(
    run: &Run,
    who: usize,
    file: FileId,
    ops: &[OpId],
    mut lines: Option<std::ops::Range<u32>>,
) -> Result<FileView> {
    let mut margin = MARGIN;
    loop {
        let which = if file == run.files.log { WantedConflicts::Naming } else { WantedConflicts::Holding };
        let wanted = Wanted { lines, conflicts: which(ops.to_vec()), fates: Vec::new() };
        let (view, _) = run.agents[who].read(run, file, wanted).await?;
        if holds_what_it_needs(&view) || margin == u32::MAX {
            return Ok(view);
        }
        let needed = lines_needed(&view);
        lines = Some(needed.start.saturating_sub(margin)..needed.end.saturating_add(margin));
        margin = margin.saturating_mul(8);
    }
}

/// Applies each held edit again or gives it up, at even odds. Returns the operations to look at next.
async fn decide(
    run: &Arc<Run>,
    who: usize,
    file: FileId,
    mut ops: Vec<OpId>,
    view: Option<FileView>,
    rng: &mut SmallRng,
) -> Result<Vec<OpId>> {
    let (agent, is_hot) = (&run.agents[who], file == run.files.hot);
    // A round decides one edit, so reading about all that wait would make a backlog slow itself down.
    let later = ops.split_off(if view.is_some() { ops.len() } else { ops.len().min(NAMED_AT_ONCE) });
    // A parent lends its depth, so the previous operation is named only if the view is as new as it.
    let (previous, view) = match view.filter(holds_what_it_needs) {
        Some(view) => (None, view),
        None => (agent.previous(), look(run, who, file, &ops, is_hot.then_some(0..0)).await?),
    };
    let mut own = own(run, who, &view);
    own.sort_by_key(|each| each.proposal == Proposal::Omitted);
    let Some(first) = own.first() else { return Ok(later) };
    if first.proposal == Proposal::Omitted {
        return Ok([view.source(first.source).edit.op].into_iter().chain(later).collect());
    }
    let is_original = first.settles.is_empty();
    let draft = |take: bool, contenders: &[&Contender]| {
        let mut draft = Draft::new();
        if take && draft.take(&view, view.source(first.source).edit).is_err() {
            run.count(Count::NotTaken);
            draft = Draft::new();
        }
        contenders
            .iter()
            .try_for_each(|each| draft.give_up(&view, view.source(each.source).edit))
            .map(|()| draft)
    };
    let take = is_original && rng.r#gen();
    let attempts = own.iter().filter(|each| !each.settles.is_empty());
    let decided = Vec::from_iter(is_original.then_some(first).into_iter().chain(attempts).copied());
    let sealed = agent.seal(draft(take, &decided)?, previous)?;

    let hot_agents = run.agents.partition_point(|agent| agent.number < run.load.hot_agents);
    if is_hot && is_original && hot_agents > 1 && rng.gen_bool(RIVALLED) {
        let rival = (who + rng.gen_range(1..hot_agents)) % hot_agents;
        let opposite = run.agents[rival].seal(draft(!take, &[first])?, None)?;
        run.spawn(|run| async move {
            if run.note("deciding", run.agents[rival].submit(&run, &opposite, false).await).is_some() {
                run.count(Count::RivalDecisions);
                assign(&run, rival, file, opposite.op, None);
            }
        });
    }
    agent.submit(run, &sealed, false).await?;
    run.count(Count::Decisions);
    Ok(own.iter().map(|each| view.source(each.source).edit.op).chain([sealed.op]).chain(later).collect())
}

/// Withdraws all of an author's held edits in one decision. Applying stale edits again, one a round, makes
/// conflicts faster than it closes them.
async fn give_up_all(run: &Arc<Run>, who: usize, file: FileId, ops: Vec<OpId>) -> Result<Vec<OpId>> {
    let (agent, mut draft) = (&run.agents[who], Draft::new());
    let wanted =
        Wanted { lines: Some(0..0), conflicts: WantedConflicts::HoldingOutline(ops), fates: Vec::new() };
    let (view, _) = agent.read(run, file, wanted).await?;
    let own = own(run, who, &view);
    draft.give_up_all(&view, own.iter().map(|each| view.source(each.source).edit));
    if draft.is_empty() {
        return Ok(Vec::new());
    }
    let sealed = agent.seal(draft, None)?;
    agent.submit(run, &sealed, false).await?;
    run.count(Count::Decisions);
    Ok(vec![sealed.op])
}

/// With n appends held at one gap, keeps them all with chance 2/n. The chance is drawn first, so that
/// only the lucky read the whole conflict.
async fn absorb(run: &Arc<Run>, who: usize, mut ops: Vec<OpId>, rng: &mut SmallRng) -> Result<Vec<OpId>> {
    let (agent, file, chance) = (&run.agents[who], run.files.log, rng.r#gen::<f64>());
    sleep(POLL.mul_f64(rng.gen_range(0.5..1.5))).await;
    let wanted = Wanted { lines: Some(0..0), conflicts: WantedConflicts::None, fates: ops.clone() };
    let (view, _) = agent.read(run, file, wanted).await?;
    ops.retain(|op| view.fates.iter().any(|(edit, fate)| edit.op == *op && matches!(fate, Fate::Open(_))));
    if ops.is_empty() || chance * f64::from(run.desk.log_waiting.load(Relaxed)) >= 2.0 {
        return Ok(ops);
    }
    let previous = agent.previous();
    let view = look(run, who, file, &ops, tail(view.total_lines)).await?;
    let (own, mut draft) = (own(run, who, &view), Draft::new());
    if let Some(first) = own.first().filter(|each| each.settles.is_empty()) {
        draft.absorb(&view, view.source(first.source).edit.op, chance)?;
    }
    for attempt in own.iter().filter(|each| !each.settles.is_empty()) {
        draft.give_up(&view, view.source(attempt.source).edit)?;
    }
    if !draft.is_empty() {
        let sealed = agent.seal(draft, previous)?;
        agent.submit(run, &sealed, false).await?;
        run.count(Count::Decisions);
        ops.push(sealed.op);
    }
    Ok(ops)
}
