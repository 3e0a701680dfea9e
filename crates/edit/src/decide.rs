//! Decisions on conflicts.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use ogv_core::{
    Conflict, ConflictId, ConflictKind, Contender, EditId, FileId, FileView, Lines, OpId, Proposal, Result,
    Side, SourceIx, TrackKind, fail, split_lines,
};

use crate::blend::{Blend, copies_lines, credit};
use crate::contest::{Contest, Held, contenders, find_conflict, in_tree, require_sides, sides};
use crate::draft::has_lines;
use crate::hunks::{FileDraft, Replacement, require_whole};
use crate::line::is_opaque;
use crate::tie::chain_to_pause_for;
use crate::{Draft, Grain, is_written_merge};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Keeps this contender, with what it is built on, and drops the others.
    Keep(EditId),
    /// Keeps every contender's lines, each block whole.
    All,
    /// Records these bytes as the merged file.
    File(Bytes),
    /// Merges every contender three ways.
    Merge(Grain),
}

/// The whole file three ways, for a merge tool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versions {
    pub base: Bytes,
    pub ours: Bytes,
    pub theirs: Bytes,
}

/// The file before the contest, as it is, and with this held contender's change.
pub fn versions(view: &FileView, contender: EditId) -> Result<Versions> {
    require_whole(view)?;
    let sides = require_sides(find_contender(view, contenders(view), contender)?)?;
    if view.lines.blob.is_some()
        || sides.iter().any(|side| side.base.blob.is_some() || side.lines.blob.is_some())
    {
        fail!(Invalid, "the file is too large to merge; keep one contender");
    }
    let with = |version: fn(&Side) -> &Lines| {
        let mut parts = Vec::from_iter(split_lines(&view.lines.text));
        for side in sides.iter().rev() {
            parts.splice(side.at.start as usize..side.at.end as usize, [&version(side).text[..]]);
        }
        Bytes::from(parts.concat())
    };
    Ok(Versions {
        base: with(|side| &side.base),
        ours: view.lines.text.clone(),
        theirs: with(|side| &side.lines),
    })
}

/// The held edits for a merge tool to bring in, one after another, before [`Decision::File`]. Between them
/// they carry the text of all that the decision will settle, and none twice.
pub fn edits_to_merge(view: &FileView, conflict: ConflictId) -> Result<Vec<EditId>> {
    let contest = Contest::new(view, &FileDraft::default());
    let carried = contest.carried(&contest.held_in(find_conflict(view, conflict)?))?;
    let mut edits = Vec::from_iter(carried.iter().map(|source| contest.held[source].contender));
    edits.retain(|each| matches!(each.proposal, Proposal::Hunks(_) | Proposal::Omitted));
    edits.retain(|each| is_written_merge(each) || each.settles.iter().all(|(_, open)| !open));
    let under =
        edits.iter().flat_map(|each| each.settles.iter().map(|(source, _)| source).chain(&each.builds_on));
    let under = BTreeSet::from_iter(under);
    Ok(edits
        .iter()
        .filter(|each| !under.contains(&each.source))
        .map(|each| view.source(each.source).edit)
        .collect())
}

/// The files, besides the view's own, whose whole views a decision on this conflict needs.
pub fn other_files(view: &FileView, conflict: ConflictId) -> Vec<FileId> {
    let contenders = find_conflict(view, conflict).into_iter().flat_map(|each| &each.contenders);
    contenders.map(|each| each.file).filter(|file| *file != view.file).collect()
}

/// The lines that a view must hold for its conflicts to be decided, other than by [`Decision::File`].
pub fn lines_needed(view: &FileView) -> Range<u32> {
    if view.conflicts.iter().any(|conflict| conflict.kind != ConflictKind::Contended(TrackKind::Content))
        || contenders(view).any(|each| !each.in_tree && each.settles.is_empty() && copies_lines(each))
    {
        return 0..view.total_lines;
    }
    let stretches = contenders(view).filter(|each| !each.in_tree).flat_map(sides).map(|side| side.at.clone());
    stretches.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or(0..0)
}

impl Draft {
    /// Closes a conflict. The view has `WantedConflicts::All`, and `others` has the [`other_files`].
    /// Fails with `Code::Ambiguous` where contenders cannot be merged, and then adds nothing.
    pub fn decide(
        &mut self,
        view: &FileView,
        others: &[FileView],
        conflict: ConflictId,
        decision: &Decision,
    ) -> Result<()> {
        let conflict = find_conflict(view, conflict)?;
        let contest = Contest::new(view, self.file(view));
        match (conflict.kind, decision) {
            (ConflictKind::PathTaken, _) => self.decide_path(view, others, conflict, decision),
            (ConflictKind::DeletedAndEdited, _) => self.decide_deleted(view, conflict, decision),
            (_, Decision::Keep(kept)) => {
                let kept = find_contender(view, &conflict.contenders, *kept)?;
                match contest.held.get(&kept.source) {
                    Some(&held) => self.take_held(&contest, held)?,
                    None if kept.in_tree => {
                        contest.drop_all(self.file(view), contest.held_in(conflict), &[kept.source])
                    }
                    None => {}
                }
                self.drop_with_attempts(&contest, contest.held_in(conflict));
                Ok(())
            }
            (ConflictKind::Contended(TrackKind::Name), _) => {
                fail!(Ambiguous, "the contenders give the file different names or modes; keep one of them")
            }
            (_, Decision::File(bytes)) => self.record_merge(&contest, conflict, bytes.clone()),
            (_, Decision::All | Decision::Merge(_)) => {
                let held = contest.held_in(conflict);
                if let Some(merge) = held.iter().find(|each| is_written_merge(contest.held[each].contender)) {
                    let op = view.source(*merge).edit.op.short();
                    fail!(
                        Ambiguous,
                        "{op} is a merge with text of its own; keep one contender, or give the file"
                    );
                }
                let grain = if let Decision::Merge(grain) = decision { Some(*grain) } else { None };
                self.combine(&contest, &held, grain)
            }
        }
    }

    /// Puts one held edit in the tree, and leaves the other contenders open. The view has
    /// `WantedConflicts::Naming` its operation, or `All`. Does nothing unless the edit is open, and only
    /// drops a held decision whose subject another has settled.
    pub fn take(&mut self, view: &FileView, held: EditId) -> Result<()> {
        let contest = Contest::new(view, self.file(view));
        let Some(found) = contest.find(held) else { return Ok(()) };
        if found.contender.settles.iter().all(|(_, open)| *open) {
            self.take_held(&contest, found)
        } else {
            self.give_up(view, held)
        }
    }

    /// Withdraws one held edit and the held attempts at it, whatever becomes of its rivals. The view may be an outline with no lines.
    /// Does nothing unless the edit is open.
    pub fn give_up(&mut self, view: &FileView, held: EditId) -> Result<()> {
        self.give_up_all(view, [held]);
        Ok(())
    }

    /// [`Draft::give_up`] for many edits at once, as an author who has fallen behind should.
    pub fn give_up_all(&mut self, view: &FileView, held: impl IntoIterator<Item = EditId>) {
        let contest = Contest::new(view, self.file(view));
        let open = held.into_iter().filter_map(|edit| contest.find(edit)).map(|it| it.contender.source);
        self.drop_with_attempts(&contest, open.collect());
    }

    /// For an author who waits on a held insertion: with n held at its gap, keeps them all if
    /// `chance`, drawn evenly from 0 to 1, is under 2/n. Returns whether it did.
    pub fn absorb(&mut self, view: &FileView, mine: OpId, chance: f64) -> Result<bool> {
        let is_original = |each: &&Contender| !each.in_tree && each.settles.is_empty();
        let is_mine = |each: &Contender| view.source(each.source).edit.op == mine;
        let originals = view.conflicts.iter().map(|conflict| conflict.contenders.iter().filter(is_original));
        let Some(here) = originals.into_iter().find(|here| here.clone().any(is_mine)) else {
            return Ok(false);
        };
        let odds = chance * here.clone().count() as f64;
        // A decision is deeper than what it settles, so it would spoil a pause. But the other chain may end.
        if odds >= 2.0 || odds >= 2.0 / 16.0 && chain_to_pause_for(view).is_some() {
            return Ok(false);
        }
        let contest = Contest::new(view, self.file(view));
        let inserts = |side: &Side| side.base.origins.is_empty() && !is_opaque(&side.lines);
        let insertions = here.filter(|each| !sides(each).is_empty() && sides(each).iter().all(inserts));
        let open =
            Vec::from_iter(insertions.map(|each| each.source).filter(|it| contest.held.contains_key(it)));
        self.combine(&contest, &open, None)?;
        Ok(!open.is_empty())
    }

    fn take_held(&mut self, contest: &Contest, Held { contender, conflict, track }: Held) -> Result<()> {
        let (view, carried) = (contest.view, contest.carried(&[contender.source])?);
        let originals = contest.originals(&carried);
        let mut settles = sources(&originals);
        if !settles.contains(&contender.source) {
            settles.push(contender.source);
        }
        match &contender.proposal {
            Proposal::Name(entry) => self.file(view).name(view, entry.clone(), &settles)?,
            // Said again from deeper down, the drop displaces the edit that overruled it.
            Proposal::Drop => {
                for &(dropped, _) in &contender.settles {
                    self.file(view).drop_edit(view, track, dropped, &contender.keeps);
                }
                self.file(view).drop_edit(view, track, contender.source, &[]);
            }
            _ => {
                let blend =
                    Blend::new(view).take(contender, &originals, &Vec::from_iter(in_tree(conflict)))?;
                let replacements = blend.replacements(self.file(view));
                self.settle_by(contest, replacements, &settles)?;
            }
        }
        self.drop_with_attempts(contest, Vec::from_iter(carried));
        Ok(())
    }

    fn combine(&mut self, contest: &Contest, held: &[SourceIx], grain: Option<Grain>) -> Result<()> {
        // What did not fit in the read stays open, for the next decision.
        let was_read = |each: &SourceIx| contest.held[each].contender.proposal != Proposal::Omitted;
        let (view, mut carried) = (contest.view, contest.carried(held)?);
        carried.retain(was_read);
        if let ([first, ..], true) = (held, carried.is_empty()) {
            require_sides(contest.held[first].contender)?;
        }
        let mut originals = contest.originals(&carried);
        originals.retain(|each| each.proposal != Proposal::Malformed);
        if !originals.is_empty() {
            let replacements = Blend::new(view).combine(&originals, grain)?.replacements(self.file(view));
            self.settle_by(contest, replacements, &sources(&originals))?;
        }
        let spent = &contest.attempts_at(carried.iter().copied()) | &carried;
        let routine =
            spent.into_iter().filter(was_read).filter(|each| !is_written_merge(contest.held[each].contender));
        contest.drop_all(self.file(view), routine, &[]);
        Ok(())
    }

    fn record_merge(&mut self, contest: &Contest, conflict: &Conflict, bytes: Bytes) -> Result<()> {
        let (view, carried) = (contest.view, contest.carried(&contest.held_in(conflict))?);
        let by_lines = has_lines(view, &bytes);
        let mut replacements = self.rewrite(view, bytes)?;
        if by_lines {
            let writers = carried.iter().map(|source| contest.held[source].contender);
            credit(view, self.file(view), &mut replacements, writers);
        }
        self.settle_by(contest, replacements, &sources(&contest.originals(&carried)))?;
        self.drop_with_attempts(contest, Vec::from_iter(carried));
        Ok(())
    }

    /// One edit spends all their rights to apply, so that their text can land only once.
    fn settle_by(&mut self, contest: &Contest, change: Vec<Replacement>, edits: &[SourceIx]) -> Result<()> {
        // With nothing to change, their text is in the tree by the grace of their rivals, which must stay.
        for &edit in if change.is_empty() { edits } else { &[] } {
            let rivals = Vec::from_iter(in_tree(contest.held[&edit].conflict).map(|each| each.source));
            contest.drop_all(self.file(contest.view), [edit], &rivals);
        }
        self.replace(contest.view, change, edits)
    }

    pub(crate) fn drop_with_attempts(&mut self, contest: &Contest, edits: Vec<SourceIx>) {
        let attempts = contest.attempts_at(edits.iter().copied());
        contest.drop_all(self.file(contest.view), &BTreeSet::from_iter(edits) | &attempts, &[]);
    }
}

fn sources(contenders: &[&Contender]) -> Vec<SourceIx> {
    contenders.iter().map(|each| each.source).collect()
}

pub(crate) fn find_contender<'a>(
    view: &FileView,
    among: impl IntoIterator<Item = &'a Contender>,
    edit: EditId,
) -> Result<&'a Contender> {
    match among.into_iter().find(|each| view.source(each.source).edit == edit) {
        Some(contender) => Ok(contender),
        None => fail!(NotFound, "{} is not a contender; choose one that the conflict names", edit.op.short()),
    }
}
