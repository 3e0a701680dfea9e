//! Which lines a file should have, once some edits are taken back.
//!
//! Each edit that put a line in or took it out has a vote on it, and so has each held edit that a decision took. An
//! undo has none: it voids those of its targets. A line belongs in the file if its last vote that counts is for it.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Dropped, EditId, FileView, OpId, Signed, SourceIx, Span, Trace, Traced, TrackKind};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::text::line::LineId;
use crate::undoing::undone::{Earlier, Moment, NOW, Voids};

/// What a hunk takes out and puts in, without the lines that its edit only keeps or moves.
#[derive(Default)]
pub(crate) struct Net {
    pub old: Vec<LineId>,
    pub new: Vec<LineId>,
    /// The lines that it takes out, and that its edit has again. Each with whether it is just as it was, and here.
    pub kept: Vec<(LineId, bool)>,
}

/// A traced edit of the file's lines.
pub(crate) struct Step<'a> {
    pub edit: &'a Traced,
    pub id: EditId,
    pub at: Moment,
    pub hunks: Vec<Net>,
    /// Of a decision, the traced edits that it settled, oldest first.
    pub taken: Vec<Step<'a>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Vote {
    pub is_for: bool,
    /// Unknown where the trace only shows that some edit must have done it.
    pub by: Option<SourceIx>,
    pub at: Moment,
    /// Its edit never saw the line, only what a void edit had put in its place.
    pub is_inherited: bool,
}

/// A hunk whose votes are void.
#[derive(Clone, Copy)]
pub(crate) struct Void<'l> {
    pub step: &'l Step<'l>,
    pub hunk: &'l Net,
    /// The applied edit that did it: its own, or the decision that took that.
    pub by: SourceIx,
}

/// The outcome of one count.
#[derive(Default)]
pub(crate) struct Tally<'l> {
    /// Each line's last vote that counts.
    pub votes: FxHashMap<LineId, Vote>,
    /// Whether each line was in the file before the first traced edit of it.
    began: FxHashMap<LineId, bool>,
    /// Newest first.
    pub void: Vec<Void<'l>>,
}

pub(crate) struct Ledger<'a> {
    view: &'a FileView,
    trace: &'a Trace,
    /// The applied edits, oldest first.
    pub steps: Vec<Step<'a>>,
    /// The place of each line that is in the file.
    pub standing: FxHashMap<LineId, usize>,
    /// The held edits that only carried the lines of others.
    copiers: &'a BTreeSet<SourceIx>,
    /// For each held edit that an undo has signed again, the operation that it stands for.
    pub originals: BTreeMap<SourceIx, OpId>,
    /// The undos among the held edits that decisions took.
    pub undos: BTreeSet<OpId>,
    /// The undos of decisions. What one of their hunks puts back is not in place of what it takes out.
    pub reopeners: BTreeSet<OpId>,
    /// The undos of merged work. They void no vote of its merge, so they vote for what they bring back.
    pub voters: BTreeSet<OpId>,
    /// For some lines that an edit has moved, the line that each was before.
    pub moved_from: FxHashMap<LineId, LineId>,
    /// For each line that is gone, the edit that took it out and the gap where it would stand.
    ghosts: FxHashMap<LineId, Vec<(SourceIx, u32)>>,
}

pub(crate) fn ids_of<'a>(
    view: &'a FileView,
    runs: &'a [Span<SourceIx>],
) -> impl Iterator<Item = LineId> + 'a {
    runs.iter().flat_map(|run| (run.start..run.start + run.count).map(|it| (view.source(run.edit).edit, it)))
}

impl<'a> Step<'a> {
    fn of(view: &FileView, edit: &'a Traced, at: Moment, taken: Vec<Step<'a>>) -> Self {
        let added = FxHashSet::from_iter(edit.hunks.iter().flat_map(|hunk| ids_of(view, &hunk.added)));
        let removed = FxHashSet::from_iter(edit.hunks.iter().flat_map(|hunk| ids_of(view, &hunk.removed)));
        let exact = |runs: &'a [Span<SourceIx>]| {
            runs.iter().flat_map(|run| (run.start..run.start + run.count).map(|number| (run.edit, number)))
        };
        let hunks = edit.hunks.iter().map(|hunk| {
            let (mut net, here) = (Net::default(), FxHashSet::from_iter(exact(&hunk.added)));
            for (id, line) in ids_of(view, &hunk.removed).zip(exact(&hunk.removed)) {
                if added.contains(&id) { net.kept.push((id, here.contains(&line))) } else { net.old.push(id) }
            }
            Net { new: ids_of(view, &hunk.added).filter(|id| !removed.contains(id)).collect(), ..net }
        });
        Self { edit, id: view.source(edit.source).edit, at, hunks: hunks.collect(), taken }
    }

    pub fn is_decision(&self) -> bool {
        !self.edit.settles.is_empty()
    }

    /// The held edits of which a decision has put any line in the file.
    pub fn placed_edits(&self) -> impl Iterator<Item = &Step<'a>> {
        let placed = FxHashSet::from_iter(self.new_lines().filter(|_| !self.taken.is_empty()));
        self.taken.iter().filter(move |it| it.new_lines().any(|id| placed.contains(id)))
    }

    pub fn old(&self) -> impl Iterator<Item = &LineId> {
        self.hunks.iter().flat_map(|hunk| &hunk.old)
    }

    pub fn new_lines(&self) -> impl Iterator<Item = &LineId> {
        self.hunks.iter().flat_map(|hunk| &hunk.new)
    }
}

impl Tally<'_> {
    /// `None` if no traced edit has touched the line, and its writer stays.
    pub fn wants(&self, id: &LineId, voids: &Voids) -> Option<bool> {
        let vote = self.votes.get(id);
        match voids.undone_at(id.0.op) {
            // Only one who knowingly brings it back afterwards outvotes the undo of its writer.
            Some(undone) => Some(vote.is_some_and(|it| it.is_for && it.at > undone)),
            None => vote.map(|it| it.is_for).or(self.began.get(id).copied()),
        }
    }

    /// The count goes from the newest edit back, so the first vote is the one that decides.
    fn cast(&mut self, id: LineId, is_for: bool, by: Option<SourceIx>, at: Moment) {
        self.votes.entry(id).or_insert(Vote { is_for, by, at, is_inherited: false });
    }

    fn against(&self, id: &LineId) -> Option<Vote> {
        self.votes.get(id).copied().filter(|vote| !vote.is_for)
    }

    /// Whoever has since removed what a hunk wrote answers for what it replaced, too: line by line if it replaced
    /// line for line, and else once nothing that it wrote is left.
    fn pass_on(&mut self, hunk: &Net) {
        self.pass_on_until(hunk, NOW)
    }

    /// The same, for the removals up to some moment.
    fn pass_on_until(&mut self, hunk: &Net, end: Moment) {
        let heirs = Vec::from_iter(hunk.new.iter().map(|id| self.against(id).filter(|it| it.at <= end)));
        let of_all = heirs.first().copied().flatten().filter(|_| heirs.iter().all(Option::is_some));
        for (number, &id) in hunk.old.iter().enumerate() {
            if let Some(heir) = if heirs.len() == hunk.old.len() { heirs[number] } else { of_all } {
                self.votes.entry(id).or_insert(Vote { is_inherited: true, ..heir });
            }
        }
    }
}

impl<'a> Ledger<'a> {
    pub fn new(view: &'a FileView, trace: &'a Trace, copiers: &'a BTreeSet<SourceIx>) -> Self {
        let (mut steps, mut taken) = (Vec::new(), Vec::new());
        for edit in trace.edits.iter().filter(|edit| edit.track == TrackKind::Content) {
            // The moments between are for what has no step here.
            let at = 2 * steps.len() + 1;
            match edit.taken_by {
                Some(_) => taken.push(Step::of(view, edit, at, Vec::new())),
                None => steps.push(Step::of(view, edit, at, std::mem::take(&mut taken))),
            }
        }
        let mut ghosts = FxHashMap::<_, Vec<_>>::default();
        for gone in &trace.gone {
            ids_of(view, &[gone.lines]).for_each(|id| ghosts.entry(id).or_default().push((gone.by, gone.at)));
        }
        let standing = ids_of(view, &view.lines.origins).zip(0..).collect();
        Self {
            view,
            trace,
            steps,
            standing,
            copiers,
            originals: BTreeMap::new(),
            undos: BTreeSet::new(),
            reopeners: BTreeSet::new(),
            voters: BTreeSet::new(),
            moved_from: FxHashMap::default(),
            ghosts,
        }
    }

    /// What is void before `targets` are taken back, and what is void after.
    pub fn voids(&self, earlier: &[Earlier], targets: &BTreeSet<OpId>) -> [Voids; 2] {
        // Undos that have no step here may share a moment, and then their stamps order them.
        let mut moments = BTreeMap::new();
        for step in self.steps.iter().flat_map(|step| step.taken.iter().chain([step])) {
            moments.entry(step.id.op).or_insert((step.at, 0));
        }
        // For each step, the lowest stamp from there on.
        let stamps = self.steps.iter().rev().map(|step| self.view.source(step.edit.source).stamp);
        let mut lowest = Vec::from_iter(stamps.scan(u64::MAX, |lowest, stamp| {
            *lowest = stamp.min(*lowest);
            Some(*lowest)
        }));
        lowest.reverse();
        let applied = self.steps.iter().rev().flat_map(|step| {
            let quiet = self.view.quiet_copies.iter().filter(|(applied, _)| *applied == step.edit.source);
            let twins = quiet.map(|(_, copy)| *copy).chain(step.edit.twins.iter().map(|it| it.source));
            let place = |it| (self.view.source(it).edit.op, (step.at, it == step.edit.source));
            twins.chain([step.edit.source]).map(place)
        });
        let applied = FxHashMap::from_iter(applied);
        let decisions = self.steps.iter().filter(|step| step.is_decision());
        let decisions = FxHashMap::from_iter(decisions.map(|step| (step.id.op, step.at)));
        // What an undo holds again may equal the rival of its original, which is older than the undone decision.
        let step_of = |undo: &Earlier| {
            let decided = undo.targets.iter().filter_map(|op| decisions.get(op)).max();
            let steps = undo.ops.iter().filter_map(|op| applied.get(op));
            steps.filter(|(at, is_own)| *is_own || Some(at) > decided).map(|(at, _)| *at).min()
        };
        let stepped = Vec::from_iter(earlier.iter().filter_map(|undo| Some((undo.stamp, step_of(undo)?))));
        let moment_of = |undo: &Earlier| {
            let own = step_of(undo).map(|at| (at, 0));
            let after_targets = undo.targets.iter().filter_map(|op| moments.get(op)).map(|(at, _)| at + 1);
            let by_stamp = 2 * lowest.partition_point(|&stamp| stamp <= undo.stamp);
            // An edit may have a slow clock, but an undo is stamped after those that it knows.
            let next = stepped.iter().filter(|(stamp, _)| own.is_none() && *stamp > undo.stamp);
            let by_stamp = next.map(|(_, at)| at - 1).fold(by_stamp, Moment::min);
            own.unwrap_or_else(|| (after_targets.fold(by_stamp, Moment::max), undo.stamp))
        };
        let finisher =
            |undo: &Earlier| undo.finisher.and_then(|op| earlier.iter().find(|it| it.ops.contains(&op)));
        let undos = earlier.iter().filter(|it| it.took_lines);
        let mut undos = Vec::from_iter(undos.map(|it| (moment_of(finisher(it).unwrap_or(it)), it)));
        for (at, undo) in &undos {
            undo.ops.iter().for_each(|&op| _ = moments.entry(op).or_insert(*at));
        }
        undos.sort_by_key(|(at, _)| std::cmp::Reverse(*at));
        // A dropped edit has no step, but a decision may have taken a copy of it.
        let mut firsts = moments.clone();
        let taken = self.steps.iter().flat_map(|step| &step.taken);
        for copy in taken {
            self.stands_for(copy).into_iter().for_each(|op| _ = firsts.entry(op).or_insert((copy.at, 0)));
        }
        let first = |ops: &BTreeSet<OpId>| ops.iter().filter_map(|op| firsts.get(op)).min().copied();
        // A target that was signed before an undo, and applied after it, may have displaced the removal of a line that
        // the undo found gone. Nobody has then brought that line back.
        let own = Vec::from_iter(self.steps.iter().filter(|step| targets.contains(&step.id.op)));
        let is_crossed = |at: Moment, undo: &Earlier| {
            let older = own.iter().filter(|step| self.view.source(step.edit.source).stamp < undo.stamp);
            let mut undone = older.flat_map(|step| step.old()).filter(|id| undo.targets.contains(&id.0.op));
            let since = || self.steps.iter().filter(|step| step.at >= at).flat_map(|step| step.new_lines());
            undone.next().is_some_and(|id| since().all(|it| it != id))
        };
        [&BTreeSet::new(), targets].map(|undone| {
            // The file as it was at any moment already shows the undos before that. So the count need only go back to
            // the first edit that is void now, and was not then.
            let (all, mut start) = (Voids::of_all(earlier, undone), first(targets).unwrap_or((NOW, 0)));
            let mut later = Vec::new();
            for &(at, undo) in undos.iter() {
                if at >= start || is_crossed(at.0, undo) {
                    let stands = undo.ops.iter().all(|&op| all.undone_at(op).is_none());
                    start = first(&undo.targets).filter(|_| stands).map_or(start, |at| at.min(start));
                    later.push((at.0, undo));
                }
            }
            Voids::of(&later, undone).since(start.0)
        })
    }

    pub fn count(&self, voids: &Voids) -> Tally<'_> {
        let traced = FxHashSet::from_iter(self.trace.edits.iter().map(|edit| edit.source));
        let stranger =
            |id: &LineId| self.ghosts.get(id)?.iter().map(|it| it.0).find(|by| !traced.contains(by));
        let mut tally = Tally::default();
        for (id, ghosts) in self.ghosts.iter().filter(|(id, _)| !self.standing.contains_key(id)) {
            if ghosts.iter().all(|(by, _)| !traced.contains(by)) {
                tally.cast(*id, false, stranger(id), NOW);
            }
        }
        let (repeats, chance) = (self.repeats(voids), self.met_by_chance(voids));
        let replaces = |hunk: &&Net| !chance.contains(&std::ptr::from_ref(*hunk));
        for step in self.steps.iter().rev().take_while(|step| step.at >= voids.since) {
            // A line that is not as this edit left it has been changed by an edit that the trace lacks.
            for Net { old, new, kept } in &step.hunks {
                let left_in = new.iter().chain(kept.iter().map(|(id, _)| id));
                for (id, was_in) in old.iter().map(|id| (id, false)).chain(left_in.map(|id| (id, true))) {
                    let is_in = tally.began.insert(*id, was_in).unwrap_or(self.standing.contains_key(id));
                    if is_in != was_in {
                        tally.cast(*id, is_in, stranger(id).filter(|_| !is_in), step.at + 1);
                    }
                }
            }
            if voids.undone_at(step.id.op).is_some() || repeats.contains(&step.id) {
                // After its redo, an undo's lines no longer stand for those that it had taken out.
                let end = voids.undone_at(step.id.op).filter(|_| voids.is_undo(step.id.op)).unwrap_or(NOW);
                step.hunks.iter().filter(replaces).for_each(|hunk| tally.pass_on_until(hunk, end));
                for (&old, &new) in step.new_lines().filter_map(|id| Some((self.moved_from.get(id)?, id))) {
                    tally.pass_on_until(&Net { old: vec![old], new: vec![new], ..Net::default() }, end);
                }
                tally.void.extend(step.hunks.iter().map(|hunk| Void { step, hunk, by: step.edit.source }));
            } else if voids.is_undo(step.id.op) {
                // Format 1 cannot credit a line, so an undo that gives one a newline writes it anew.
                let own = step.new_lines().filter(|id| id.0 == step.id || self.voters.contains(&step.id.op));
                own.for_each(|&id| tally.cast(id, true, Some(step.edit.source), step.at));
                let replacing = step.hunks.iter().filter(|_| !self.reopeners.contains(&step.id.op));
                replacing.filter(replaces).for_each(|hunk| tally.pass_on(hunk));
            } else {
                self.count_step(&mut tally, step, voids);
            }
            tally
                .began
                .extend(step.old().map(|&id| (id, true)).chain(step.new_lines().map(|&id| (id, false))));
        }
        tally
    }

    /// The hunks of undos that bring back only lines which nothing had replaced. What such a hunk takes out merely stood
    /// beside those.
    fn met_by_chance(&self, voids: &Voids) -> FxHashSet<*const Net> {
        let (mut only_removed, mut found) = (FxHashMap::default(), FxHashSet::default());
        for (step, hunk) in self.steps.iter().flat_map(|step| step.hunks.iter().map(move |it| (step, it))) {
            if voids.is_undo(step.id.op) && hunk.new.iter().all(|id| only_removed.get(id) == Some(&true)) {
                found.insert(std::ptr::from_ref(hunk));
            }
            let is_bare = hunk.new.is_empty() || found.contains(&std::ptr::from_ref(hunk));
            only_removed.extend(hunk.old.iter().map(|id| (id, is_bare)));
        }
        found
    }

    /// The edits that only do again what void edits did, as the undo of an undo does that lists no targets.
    fn repeats(&self, voids: &Voids) -> FxHashSet<EditId> {
        let (mut removed, mut repeats) = (FxHashSet::<&LineId>::default(), FxHashSet::default());
        for step in &self.steps {
            let is_void = |id: &LineId| voids.undone_at(id.0.op).is_some_and(|at| at > step.at);
            if voids.undone_at(step.id.op).is_some() {
                removed.extend(step.old());
            } else if !step.is_decision()
                && !voids.is_undo(step.id.op)
                && step.new_lines().next().is_some()
                && step.new_lines().all(is_void)
                && step.old().all(|id| removed.contains(id))
            {
                repeats.insert(step.id);
            }
        }
        repeats
    }

    /// The operations whose work a held edit only carried.
    fn stands_for(&self, held: &Step) -> BTreeSet<OpId> {
        let writers = held.new_lines().filter(|_| self.copiers.contains(&held.edit.source)).map(|id| id.0.op);
        let original = self.originals.get(&held.edit.source).filter(|_| held.new_lines().next().is_none());
        writers.chain(original.copied()).collect()
    }

    /// Counts an edit that stays, with the held edits that it took.
    fn count_step<'l>(&'l self, tally: &mut Tally<'l>, step: &'l Step<'l>, voids: &Voids) {
        let taken = self.taken_hunks(tally, step);
        let is_void = |each: &Step| {
            let mut ops = self.stands_for(each);
            // A held redo only does again what the writers of its lines did.
            ops.extend(each.new_lines().filter(|_| self.undos.contains(&each.id.op)).map(|id| id.0.op));
            !ops.is_empty() && ops.iter().all(|&op| voids.undone_at(op).is_some_and(|at| at > step.at))
                || !self.copiers.contains(&each.edit.source) && voids.undone_at(each.id.op).is_some()
        };
        let void_edits = BTreeSet::from_iter(step.taken.iter().filter(|it| is_void(it)).map(|it| it.id));
        // What the decision did for a held edit is that edit's doing. For each such line, whether all those are void.
        let mut done_for = FxHashMap::<LineId, bool>::default();
        for (each, hunk) in &taken {
            let removed = hunk.old.iter().filter(|id| !self.was_in(tally, id));
            for id in removed.chain(hunk.new.iter().filter(|id| self.was_in(tally, id))) {
                *done_for.entry(*id).or_insert(true) &= void_edits.contains(&each.id);
            }
        }
        let settled =
            BTreeSet::from_iter(step.edit.settles.iter().map(|it| self.view.source(it.source).edit));
        let is_for_nobody = !settled.is_empty() && settled.is_subset(&void_edits);
        let removals = taken.iter().filter(|(_, hunk)| hunk.new.is_empty()).flat_map(|(_, hunk)| &hunk.old);
        let removals = &FxHashSet::from_iter(removals) - &step.old().collect();
        let gaps = |id: &LineId| {
            // An undo may have put it back since.
            let beside = self.standing.get(id).into_iter().flat_map(|&at| [at as u32, at as u32 + 1]);
            self.ghosts.get(id).into_iter().flatten().map(|it| it.1).chain(beside)
        };
        let (removal_gaps, is_anywhere) = (
            FxHashSet::from_iter(removals.iter().flat_map(|id| gaps(id))),
            removals.iter().any(|id| !self.ghosts.contains_key(id)),
        );
        let movers = if void_edits.is_empty() { BTreeSet::new() } else { self.movers(step) };
        let contested = if void_edits.is_empty() { None } else { self.contested(tally, step, &movers) };
        for hunk in &step.hunks {
            let lines = || hunk.old.iter().chain(&hunk.new);
            let is_wanted =
                |id: &LineId| id.0 == step.id || settled.contains(&id.0) && !void_edits.contains(&id.0);
            let stays = hunk.new.iter().any(is_wanted) || lines().any(|id| done_for.get(id) == Some(&false));
            // Taking a side also puts back what its rival removed, and takes out what that wrote in its place.
            let is_rivals = !hunk.new.is_empty()
                || is_anywhere
                || hunk.old.iter().flat_map(gaps).any(|gap| removal_gaps.contains(&gap));
            let ends_a_move = !void_edits.is_empty() && self.takes_back_a_move(step, hunk, &movers);
            if !stays
                && (lines().any(|id| done_for.contains_key(id)) || is_for_nobody && is_rivals || ends_a_move)
            {
                for id in hunk.old.iter().filter(|id| contested.as_ref().is_some_and(|it| !it.contains(id))) {
                    tally.cast(*id, false, Some(step.edit.source), step.at);
                }
                void(tally, step, hunk, step);
                continue;
            }
            let votes = hunk.old.iter().map(|id| (id, false)).chain(hunk.new.iter().map(|id| (id, true)));
            for (&id, is_for) in votes.filter(|(id, _)| !done_for.contains_key(id)) {
                tally.cast(id, is_for, Some(step.edit.source), step.at);
            }
        }
        let mut struck = FxHashSet::<&LineId>::default();
        // To put back what an earlier one of them took out is no wish for a line that the file was without.
        let (mut taken_out, mut put_back) =
            (FxHashSet::<&LineId>::default(), FxHashSet::<&LineId>::default());
        for each in &step.taken {
            put_back.extend(each.new_lines().filter(|id| taken_out.contains(id) && !self.was_in(tally, id)));
            taken_out.extend(each.old());
        }
        // But if an undo has put it back, the earlier one no longer wishes to be without it.
        let undos =
            step.taken.iter().filter(|it| self.undos.contains(&it.id.op) && !void_edits.contains(&it.id));
        let mut spared =
            FxHashSet::from_iter(undos.flat_map(Step::new_lines).filter(|id| put_back.contains(id)));
        step.old().for_each(|id| _ = spared.remove(id));
        for (each, hunk) in taken {
            for id in hunk
                .new
                .iter()
                .filter(|id| !self.was_in(tally, id) && !struck.contains(id))
                .collect::<Vec<_>>()
            {
                tally.cast(*id, false, Some(step.edit.source), step.at);
            }
            struck.extend(&hunk.old);
            if void_edits.contains(&each.id) {
                void(tally, each, hunk, step);
                continue;
            }
            for &id in hunk
                .old
                .iter()
                .filter(|id| !self.was_in(tally, id) && !spared.contains(id))
                .collect::<Vec<_>>()
            {
                tally.cast(id, false, Some(each.edit.source), step.at);
            }
            for &id in hunk.new.iter().filter(|id| !put_back.contains(id)) {
                tally.cast(id, true, Some(each.edit.source), step.at);
            }
        }
    }

    /// The lines that a decision may have removed for its held edits: those that they remove, and those that their rivals
    /// or later edits put in. Any other was the decider's own choice. `None` if the trace lacks one of those edits.
    fn contested(&self, tally: &Tally, step: &Step, movers: &BTreeSet<EditId>) -> Option<FxHashSet<LineId>> {
        let mut first = step.at;
        for settled in &step.edit.settles {
            step.taken.iter().find(|it| it.edit.source == settled.source)?;
            let rival = self
                .steps
                .iter()
                .find(|it| Some(&it.edit.source) == settled.rivals.first() && it.at < step.at)?;
            first = first.min(rival.at);
        }
        let rivals = BTreeSet::from_iter(self.settlings(step).flat_map(|it| &it.rivals));
        let first = self.steps.iter().find(|it| rivals.contains(&it.edit.source)).map_or(first, |it| it.at);
        let intact = self.intact_rivals(tally, step);
        let is_rival = |it: &&Step| match &intact {
            Some(rivals) => rivals.contains(&it.edit.source) || movers.contains(&it.id),
            None => it.at >= first || it.id != self.view.file.0 && it.old().next().is_some(),
        };
        let hunks =
            self.steps.iter().take_while(|it| it.at < step.at).filter(is_rival).flat_map(|it| &it.hunks);
        let placed = hunks.flat_map(|it| it.new.iter().chain(it.kept.iter().map(|(id, _)| id)));
        let mut contested = FxHashSet::from_iter(placed.copied());
        // A line that was added within a rival's block has gone with that.
        for Net { old, .. } in step.hunks.iter().filter(|_| intact.is_some()) {
            for (at, line) in old
                .iter()
                .enumerate()
                .filter(|(at, line)| old.get(at + 1).is_some_and(|next| next.0 != line.0))
            {
                if let Some(end) = old[at + 1..].iter().position(|it| it.0 == line.0)
                    && contested.contains(line)
                {
                    let within = &old[at + 1..][..end];
                    let is_later = |id: &LineId| self.steps.iter().any(|it| it.id == id.0 && it.at > first);
                    contested.extend(within.iter().filter(|id| is_later(id)));
                }
            }
        }
        self.bystanders(step, first, movers).iter().for_each(|id| _ = contested.remove(id));
        contested.extend(step.taken.iter().flat_map(Step::old));
        Some(contested)
    }

    /// The lines that surely have no part in the contest which a decision ended, and which began at `first`. They are
    /// older, or only rewrite such lines, and neither a contender nor the decision has touched any that they descend from.
    fn bystanders(&self, step: &Step, first: Moment, movers: &BTreeSet<EditId>) -> FxHashSet<LineId> {
        let rivals = BTreeSet::from_iter(self.settlings(step).flat_map(|it| &it.rivals));
        let earlier = || self.steps.iter().take_while(|it| it.at < step.at);
        let contending = earlier().filter(|it| rivals.contains(&it.edit.source)).chain(&step.taken);
        let touched = FxHashSet::from_iter(contending.flat_map(|it| it.old().chain(it.new_lines())));
        let mut found = FxHashSet::default();
        for each in earlier().filter(|it| !rivals.contains(&it.edit.source) && !movers.contains(&it.id)) {
            for Net { old, new, .. } in each.hunks.iter().filter(|it| each.at < first || !it.old.is_empty()) {
                if old
                    .iter()
                    .all(|id| !touched.contains(id) && (id.0 == self.view.file.0 || found.contains(id)))
                {
                    found.extend(new.iter().filter(|id| id.0 == each.id && !touched.contains(id)));
                }
            }
        }
        found
    }

    /// How a decision has settled its held edits, and how earlier ones had settled those that they are copies of.
    fn settlings<'l>(&'l self, step: &'l Step) -> impl Iterator<Item = &'l Dropped> {
        let originals = BTreeSet::from_iter(step.taken.iter().flat_map(|it| self.stands_for(it)));
        let earlier = self.steps.iter().take_while(|it| it.at < step.at).flat_map(|it| &it.edit.settles);
        earlier
            .filter(move |it| originals.contains(&self.view.source(it.source).edit.op))
            .chain(&step.edit.settles)
    }

    /// The rivals of a decision's held edits, if it found them just as they were written. No other edit has then taken the
    /// place of one. A held edit that an undo or a lost decision has carried does not show its first rivals.
    fn intact_rivals(&self, tally: &Tally, step: &Step) -> Option<BTreeSet<SourceIx>> {
        let mut rivals = BTreeSet::from_iter(step.edit.settles.iter().flat_map(|it| &it.rivals).copied());
        rivals.remove(&step.edit.source);
        let later = self.steps.iter().filter(|it| it.at > step.at);
        later.for_each(|it| _ = rivals.remove(&it.edit.source));
        let is_plain = |it: &Step| !it.is_decision() && it.new_lines().all(|id| id.0 == it.id);
        let removed = FxHashSet::from_iter(step.old());
        let is_intact = |it: &&Step| {
            is_plain(it)
                && it.hunks.iter().all(|hunk| !hunk.new.is_empty())
                && it.new_lines().all(|id| removed.contains(id) || self.was_in(tally, id))
        };
        let intact = self.steps.iter().filter(|it| rivals.contains(&it.edit.source)).filter(is_intact);
        let are_originals =
            step.taken.iter().all(|it| is_plain(it) && !self.copiers.contains(&it.edit.source));
        (are_originals && intact.count() == rivals.len()).then_some(rivals)
    }

    /// The earlier edits that had taken out a line which a decision has put back, or which its held edits take out too.
    fn movers(&self, step: &Step) -> BTreeSet<EditId> {
        let answered = FxHashSet::from_iter(step.new_lines().chain(step.taken.iter().flat_map(Step::old)));
        let earlier = self.steps.iter().take_while(|it| it.at < step.at);
        earlier.filter(|it| it.old().any(|id| answered.contains(id))).map(|it| it.id).collect()
    }

    /// Whether a hunk of a decision may only remove what the rival had moved out of the contested lines. An undo that
    /// takes those away again must bring this back. A decider who wrote lines has merged by hand.
    fn takes_back_a_move(&self, step: &Step, hunk: &Net, movers: &BTreeSet<EditId>) -> bool {
        let is_rival = |writer: EditId| {
            // The decision itself may be the first to spend a gap of the held edit.
            let rivals =
                step.edit.settles.iter().map(|it| it.rivals.first().map(|&it| self.view.source(it).edit));
            writer != self.view.file.0 && rivals.flatten().any(|it| it == writer || it == step.id)
        };
        hunk.new.is_empty()
            && hunk.old.iter().all(|id| is_rival(id.0) || movers.contains(&id.0))
            && step.new_lines().all(|id| id.0 != step.id)
    }

    /// The hunks of held edits that a decision has carried out, in whole or in part. Newest first.
    fn taken_hunks<'l>(&self, tally: &Tally, step: &'l Step<'l>) -> Vec<(&'l Step<'l>, &'l Net)> {
        let (mut taken, mut struck) = (Vec::new(), FxHashSet::default());
        let writers = FxHashSet::from_iter(step.taken.iter().map(|each| each.id));
        let removed = FxHashSet::from_iter(step.old());
        let replaced = FxHashSet::from_iter(step.taken.iter().flat_map(Step::old));
        // A removal may be one end of a move. If the other end was left out, a line that was gone already does not
        // show that the decider took it, and to count it would lose that line when its other mover is undone.
        let is_left_out = |hunk: &Net| {
            hunk.new.len() > hunk.old.len()
                && hunk.new.iter().all(|id| !self.was_in(tally, id) && !replaced.contains(id))
        };
        let halved = step.taken.iter().filter(|each| each.hunks.iter().any(is_left_out));
        let halved = FxHashSet::from_iter(halved.map(|each| each.id));
        for (each, hunk) in
            step.taken.iter().rev().flat_map(|each| each.hunks.iter().map(move |it| (each, it)))
        {
            let is_taken = match hunk.new.is_empty() {
                true if halved.contains(&each.id) => hunk.old.iter().any(|id| removed.contains(id)),
                true => hunk.old.iter().any(|id| !self.was_in(tally, id)),
                false => hunk.new.iter().any(|id| self.was_in(tally, id) || struck.contains(id)),
            };
            // The line of one that it is built on has been settled with it.
            let is_settled = |id: &LineId| writers.contains(&id.0) && !self.was_in(tally, id);
            if is_taken || hunk.old.iter().any(is_settled) {
                struck.extend(hunk.old.iter().copied());
                taken.push((each, hunk));
            }
        }
        taken
    }

    /// Whether a line was in the file just after the edit that the count has reached.
    fn was_in(&self, tally: &Tally, id: &LineId) -> bool {
        tally.began.get(id).copied().unwrap_or(self.standing.contains_key(id))
    }
}

fn void<'l>(tally: &mut Tally<'l>, step: &'l Step<'l>, hunk: &'l Net, applied: &Step) {
    tally.pass_on(hunk);
    tally.void.push(Void { step, hunk, by: applied.edit.source });
}

/// What is to be taken back in one file, and all that is known about it.
#[derive(Clone, Copy)]
pub(crate) struct Request<'a> {
    pub view: &'a FileView,
    pub trace: &'a Trace,
    pub targets: &'a BTreeSet<OpId>,
    pub earlier: &'a [Earlier],
    pub copiers: &'a BTreeSet<SourceIx>,
    pub originals: &'a BTreeMap<SourceIx, OpId>,
    pub operations: &'a BTreeMap<OpId, Signed>,
}

/// The edit that made each of the file's gaps.
pub(crate) fn gap_makers(view: &FileView) -> Vec<SourceIx> {
    view.gaps.iter().flat_map(|run| std::iter::repeat_n(run.edit, run.count as usize)).collect()
}
