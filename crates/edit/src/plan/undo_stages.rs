//! The order of an undo's steps. Each first asks for all that it needs and only then changes the plan, so it can be tried again.

use std::collections::BTreeSet;

use ogv_core::{Edit, Fate, FileId, FileView, Format, OpId, RepoPath, fail};

use crate::plan::facts::{Facts, Planning, Related, all, owned};
use crate::plan::operations::{carriers, deleter, files_of};
use crate::plan::undo::{Taken, UndoPlanner, settler};
use crate::plan::undos::Undos;
use crate::{Earlier, Undone, lacking_originals, needs_operations};

/// Files that are in memory at once.
const BATCH: usize = 2048;

#[derive(Default)]
pub(super) enum Stage {
    /// Finds the copies that undos have made of the chosen changes.
    #[default]
    Start,
    NextBatch,
    /// Reads a batch of files, each with the operations to trace there and whether its lines are needed.
    Trace(Vec<(FileId, Vec<OpId>, bool)>),
    /// Adds what later work has done there.
    Complete(Vec<FileView>),
    /// Takes the chosen operations back in each. It has those that the files need.
    Plan(Vec<FileView>, Vec<(FileView, Vec<Earlier>)>, BTreeSet<OpId>),
    /// Looks where decisions and undos have taken the chosen work. It has the operations that have to go too.
    Follow(Vec<FileView>, BTreeSet<OpId>),
    /// Takes in the operations that may have taken it elsewhere, and those.
    Widen(BTreeSet<OpId>, BTreeSet<OpId>),
    /// Once all files are planned, sees to it that no edit of an undone decision is left without a copy.
    HoldTheOwed,
    ContestPaths,
    LeaveTheBlocked,
    Done,
}

impl UndoPlanner {
    /// Goes on as far as the facts allow. They are all of one cut.
    pub fn plan(&mut self, facts: &mut Facts) -> Planning<()> {
        while !matches!(self.stage, Stage::Done) {
            let mut stage = std::mem::take(&mut self.stage);
            match self.after(&mut stage, facts) {
                Ok(next) => self.stage = next,
                Err(stop) => {
                    self.stage = stage;
                    return Err(stop);
                }
            }
        }
        Ok(())
    }

    fn after(&mut self, stage: &mut Stage, facts: &mut Facts) -> Planning<Stage> {
        use std::mem::take;
        Ok(match stage {
            Stage::Start => {
                let files = Vec::from_iter(self.chosen.files.keys().copied());
                self.start(facts.copies_of(&self.undos, &self.chosen.ops, &files)?);
                Stage::NextBatch
            }
            Stage::NextBatch => {
                self.start_again_if_outdated();
                facts.forget_if_large();
                match self.next_batch(BATCH) {
                    Some(reads) => Stage::Trace(reads),
                    None if !self.unmet.is_empty() => Stage::Done,
                    None => {
                        self.reopen_paths();
                        Stage::ContestPaths
                    }
                }
            }
            Stage::Trace(reads) => {
                let mut unmet = self.unmet.clone();
                let mut views =
                    facts.within(facts.traces(reads.clone())?, &self.paths, self.since, &mut unmet)?;
                self.unmet = unmet;
                self.sift(&mut views);
                Stage::Complete(views)
            }
            Stage::Complete(views) => {
                let mut fuller = facts.with_histories(views, &self.chosen.ops, &self.undos)?;
                fuller.iter_mut().for_each(|(view, _)| self.complete(view));
                let needed =
                    fuller.iter().flat_map(|(view, _)| needs_operations(view, &self.chosen.ops)).collect();
                Stage::Plan(take(views), fuller, needed)
            }
            Stage::Plan(views, fuller, needed) => {
                let mut operations = owned(facts.with_claims(needed.clone())?);
                while let lacking = lacking_originals(&operations)
                    && !lacking.is_empty()
                {
                    operations.extend(owned(facts.by_id(lacking)?));
                }
                all(fuller.iter().map(|(view, _)| {
                    facts.refuse_old_redos(view, &self.chosen.files[&view.file], &self.undos)
                }))?;
                let mut leftovers = BTreeSet::new();
                for (view, earlier) in fuller {
                    leftovers.extend(self.plan_file(view, earlier, &operations)?);
                }
                Stage::Follow(take(views), leftovers)
            }
            Stage::Follow(views, leftovers) => Stage::Widen(self.follow_work(facts, views)?, take(leftovers)),
            Stage::Widen(takers, leftovers) => {
                let operations = facts.by_id(&*takers | leftovers)?;
                leftovers.iter().for_each(|op| self.add_leftover(operations[op]));
                takers.iter().for_each(|op| self.follow(operations[op]));
                if self.end_batch() { Stage::HoldTheOwed } else { Stage::NextBatch }
            }
            Stage::HoldTheOwed => {
                let owed =
                    facts.hold_the_owed(&mut self.draft, &self.unsettled, &self.chosen.ops, &self.undos)?;
                self.spare(owed);
                Stage::NextBatch
            }
            Stage::ContestPaths => {
                facts.contest_paths(&mut self.draft, &self.over_paths)?;
                Stage::LeaveTheBlocked
            }
            Stage::LeaveTheBlocked => {
                facts.leave_the_blocked(&mut self.draft, &self.in_place)?;
                self.spare_unreturned();
                Stage::Done
            }
            Stage::Done => Stage::Done,
        })
    }

    /// Follows the chosen work of some files to other files. Gives its [takers](UndoPlanner::takers).
    fn follow_work(&mut self, facts: &Facts, views: &[FileView]) -> Planning<BTreeSet<OpId>> {
        let with_trace = |from: FileId, taken: Taken| {
            let reads = Vec::from_iter(self.joins(from, &taken).then(|| (from, taken.2.clone(), true)));
            Ok((taken, facts.traces(reads)?.pop()))
        };
        let found = all(views.iter().map(|view| {
            let taken = facts.taken_elsewhere(view, &self.chosen.ops)?.into_iter();
            Ok((all(taken.map(|it| with_trace(view.file, it)))?, facts.placers(view)?))
        }))?;
        let dropped = views.iter().filter(|view| settler(view).is_some());
        let dropped = BTreeSet::from_iter(dropped.map(|view| view.last_entry.path.clone()));
        let occupants = facts.occupants(dropped.clone(), &BTreeSet::new())?.into_iter();
        let (taken, placers): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        taken.into_iter().flatten().for_each(|(taken, traced)| self.follow_taken(taken, traced));
        occupants.filter(|(_, path)| dropped.contains(path)).for_each(|(file, _)| self.look_at(file));
        Ok(self.takers(views, placers.concat()))
    }
}

impl Facts {
    /// Format 1 applied a stale edit even to a deleted file, and its undos do not say what they made of that.
    fn refuse_old_redos(&self, view: &FileView, chosen: &[OpId], undos: &Undos) -> Planning<()> {
        let mut pairs = view.trace.iter().flat_map(|trace| trace.names.windows(2));
        let is_restored = pairs.any(|it| it[0].deletes && !it[1].deletes);
        let redone =
            self.by_id(chosen.iter().copied().filter(|&op| is_restored && undos.has(op)).collect())?;
        if let Some(old) = redone.values().find(|it| it.op.format == Format::One) {
            fail!(
                Invalid, "{} is an undo from feature level 0, which cannot be undone in {:?}, a restored file", old.id.short(), view.last_entry.path;
                "name its other paths, and take that file's lines from `ogv log -p`"
            );
        }
        Ok(())
    }

    /// The decisions that took `chosen` edits of a deleted file. Each comes with the file that it had been joined to, and
    /// all the operations that it took there.
    fn taken_elsewhere(&self, view: &FileView, chosen: &Undone) -> Planning<Vec<Taken>> {
        let fates = view.fates.iter().filter(|_| view.entry.is_none());
        let settlers =
            fates.filter_map(|(_, fate)| if let Fate::Settled(by) = fate { Some(by.op) } else { None });
        let mut found = Vec::new();
        for (id, decision) in self.by_id(settlers.collect())? {
            let taking = decision.op.edits().iter().filter(|edit| edit.keeps() == [view.file.0; 2]);
            let taken = Vec::from_iter(taking.flat_map(Edit::settles));
            // The change may have edited the other file too, and others' edits may have waited with it there.
            let taken_in = |file: FileId| {
                let there = files_of(decision).zip(decision.op.edits()).filter(|(it, _)| *it == file);
                there
                    .flat_map(|(_, edit)| edit.settles())
                    .chain(taken.iter().copied())
                    .map(|it| it.op)
                    .collect()
            };
            if let Some(deleter) =
                deleter(view).filter(|_| taken.iter().any(|edit| chosen.contains_key(&edit.op)))
            {
                found.extend(
                    (&carriers(view, self.related(Related::Change(deleter))?) & &decision.op.files(id))
                        .into_iter()
                        .map(|file| (file, id, taken_in(file))),
                );
            }
        }
        Ok(found)
    }

    /// The files that are within `paths`, or have been at some time `since`. With no paths, all of them.
    /// It takes each path that has a file out of `unmet`.
    fn within(
        &self,
        mut views: Vec<FileView>,
        paths: &[RepoPath],
        since: u64,
        unmet: &mut Vec<RepoPath>,
    ) -> Planning<Vec<FileView>> {
        let is_within = |path: &RepoPath| paths.is_empty() || paths.iter().any(|it| path.is_within(it));
        let inside = views.iter().filter(|view| is_within(&view.last_entry.path));
        let mut inside = BTreeSet::from_iter(inside.map(|view| view.file));
        unmet.retain(|path| !views.iter().any(|view| view.last_entry.path.is_within(path)));
        let renamed = views.iter().filter(|view| view.source(view.named_by).stamp >= since);
        let renamed = renamed.filter(|view| !unmet.is_empty() || !inside.contains(&view.file));
        let mut namings = Vec::from_iter(renamed.map(|view| (view.file, view.source(view.named_by).edit)));
        while !namings.is_empty() {
            let operations = self.by_id(namings.iter().map(|(_, edit)| edit.op).collect())?;
            for (file, id) in std::mem::take(&mut namings) {
                let op = &operations[&id.op].op;
                let edit = op.edits().get(id.index as usize);
                if let Some(entry) = edit.and_then(Edit::entry).filter(|it| is_within(&it.path)) {
                    inside.insert(file);
                    unmet.retain(|path| !entry.path.is_within(path));
                }
                if let Some(Edit::Name { change: Some(change), .. }) = edit.filter(|_| op.stamp >= since) {
                    namings.push((file, change.spends));
                }
            }
        }
        views.retain(|view| inside.contains(&view.file));
        Ok(views)
    }
}
