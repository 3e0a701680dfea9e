//! The open edits of one file, and how they are related.
//!
//! An *attempt* is a held decision. What it tried to settle is still open unless another decision got
//! there, so text is only ever taken from the *originals*, and an attempt is dropped.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    Conflict, ConflictId, ConflictKind, Contender, EditId, FileView, Proposal, Result, Side, SourceIx,
    TrackKind, fail,
};

use crate::hunks::FileDraft;
use crate::line::own_lines;

#[derive(Clone, Copy)]
pub(crate) struct Held<'a> {
    pub contender: &'a Contender,
    pub conflict: &'a Conflict,
    pub track: TrackKind,
}

pub(crate) struct Contest<'a> {
    pub view: &'a FileView,
    /// Without those that the draft has settled already.
    pub held: BTreeMap<SourceIx, Held<'a>>,
}

impl<'a> Contest<'a> {
    pub fn new(view: &'a FileView, draft: &FileDraft) -> Self {
        let mut held = BTreeMap::new();
        for conflict in &view.conflicts {
            let ConflictKind::Contended(track) = conflict.kind else { continue };
            let open = conflict.contenders.iter().filter(|each| !each.in_tree);
            let open = open.filter(|each| !draft.is_settled(view, each.source));
            held.extend(open.map(|contender| (contender.source, Held { contender, conflict, track })));
        }
        Self { view, held }
    }

    pub fn find(&self, edit: EditId) -> Option<Held<'a>> {
        self.held.iter().find(|(source, _)| self.view.source(**source).edit == edit).map(|(_, held)| *held)
    }

    pub fn held_in(&self, conflict: &Conflict) -> Vec<SourceIx> {
        let sources = conflict.contenders.iter().map(|each| each.source);
        sources.filter(|source| self.held.contains_key(source)).collect()
    }

    /// `edits`, with the open edits that they are built on or are attempts at: all whose text they carry.
    pub fn carried(&self, edits: &[SourceIx]) -> Result<BTreeSet<SourceIx>> {
        let (mut found, mut todo) = (BTreeSet::new(), edits.to_vec());
        while let Some(source) = todo.pop() {
            let Some(held) = self.held.get(&source).filter(|_| found.insert(source)) else { continue };
            todo.extend(&held.contender.builds_on);
            todo.extend(held.contender.settles.iter().filter(|(_, open)| *open).map(|(source, _)| source));
        }
        let unseen = |source: &SourceIx| {
            !self.held.contains_key(source) && contenders(self.view).all(|each| each.source != *source)
        };
        let settles = found.iter().flat_map(|source| &self.held[source].contender.settles);
        if self.view.conflicts.len() < self.view.open_conflicts as usize
            && settles.filter(|(_, open)| *open).any(|(source, _)| unseen(source))
        {
            fail!(
                Invalid,
                "a contender decides an edit in another conflict; read all of the file's conflicts"
            );
        }
        Ok(found)
    }

    /// The held attempts at `edits`, and at those attempts.
    pub fn attempts_at(&self, edits: impl IntoIterator<Item = SourceIx>) -> BTreeSet<SourceIx> {
        let mut by_subject: BTreeMap<SourceIx, Vec<SourceIx>> = BTreeMap::new();
        for (&attempt, held) in &self.held {
            for (subject, _) in &held.contender.settles {
                by_subject.entry(*subject).or_default().push(attempt);
            }
        }
        let (mut found, mut todo) = (BTreeSet::new(), Vec::from_iter(edits));
        while let Some(source) = todo.pop() {
            todo.extend(by_subject.remove(&source).into_iter().flatten().filter(|&each| found.insert(each)));
        }
        found
    }

    /// Those of `edits` that are no attempts, earliest first.
    pub fn originals(&self, edits: &BTreeSet<SourceIx>) -> Vec<&'a Contender> {
        let all = edits.iter().map(|source| self.held[source].contender);
        let mut originals: Vec<_> = all.filter(|each| each.settles.is_empty()).collect();
        originals.sort_by_key(|each| {
            let source = self.view.source(each.source);
            (source.stamp, source.edit)
        });
        originals
    }

    /// Drops those of `edits` that the draft has not settled. A drop needs what it `keeps`, and so can
    /// pull that back into the tree or be held with it: name only what the decider chose.
    pub fn drop_all(
        &self,
        draft: &mut FileDraft,
        edits: impl IntoIterator<Item = SourceIx>,
        keeps: &[SourceIx],
    ) {
        for source in edits {
            draft.drop_edit(self.view, self.held[&source].track, source, keeps);
        }
    }
}

pub(crate) fn contenders(view: &FileView) -> impl Iterator<Item = &Contender> {
    view.conflicts.iter().flat_map(|conflict| &conflict.contenders)
}

pub(crate) fn in_tree(conflict: &Conflict) -> impl Iterator<Item = &Contender> {
    conflict.contenders.iter().take_while(|each| each.in_tree)
}

pub(crate) fn sides(contender: &Contender) -> &[Side] {
    match &contender.proposal {
        Proposal::Hunks(sides) => sides,
        _ => &[],
    }
}

/// The sides of a contender whose change is about to be applied.
pub(crate) fn require_sides(contender: &Contender) -> Result<&[Side]> {
    match &contender.proposal {
        Proposal::Hunks(sides) if sides.is_empty() => {
            fail!(Invalid, "only an outline of the conflict was read; read it with its text")
        }
        Proposal::Hunks(sides) => Ok(sides),
        Proposal::Omitted => {
            fail!(TooLarge, "a contender's lines did not fit in one read; decide others first")
        }
        _ => fail!(Invalid, "a contender is malformed, so it cannot be applied; keep another"),
    }
}

pub(crate) fn find_conflict(view: &FileView, id: ConflictId) -> Result<&Conflict> {
    match view.conflict(id) {
        Some(conflict) => Ok(conflict),
        None => fail!(NotFound, "conflict {} is not open; list the conflicts again", id.short()),
    }
}

/// Whether this is a held decision with lines that its decider wrote, which no original has.
pub fn is_written_merge(contender: &Contender) -> bool {
    let writes = |side| own_lines(side).any(|line| line.origin.is_some_and(|(by, _)| by == contender.source));
    !contender.in_tree && !contender.settles.is_empty() && sides(contender).iter().any(writes)
}
