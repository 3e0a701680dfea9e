//! What a bot may decide, with nobody looking.

use std::collections::BTreeSet;

use ogv_core::{Cause, Conflict, ConflictKind, Contender, FileView, Proposal, Result, SourceIx, TrackKind};

use crate::deciding::contest::{Contest, in_tree, is_written_merge, only_adds, with_sides};
use crate::deciding::decision::Treatment;
use crate::{Draft, Grain};

/// Which held edits a bot settles, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Routine {
    /// Keeps every block.
    All,
    Merge(Grain),
    /// Drops those that make the very same change as one in the tree.
    Once,
}

/// Whether this is a lost decision that only tried to add others' lines, so that dropping it loses nothing.
pub fn is_routine_attempt(view: &FileView, contender: &Contender) -> bool {
    !contender.settles.is_empty() && only_adds(view, contender) && !is_written_merge(view, contender)
}

/// An edit that is built on a stale attempt at a change waits under that change, even once a later attempt has landed.
fn is_over_lines(conflict: &Conflict) -> bool {
    let is_built_on_it = |each: &Contender| each.in_tree || !each.claimed && !each.builds_on.is_empty();
    conflict.kind.track() == Some(TrackKind::Content)
        || conflict.kind == ConflictKind::HeldChange && conflict.contenders.iter().all(is_built_on_it)
}

impl Draft {
    /// Settles what it safely can of one conflict, and leaves the rest open. Fails with `Code::Ambiguous` where
    /// edits cannot be merged, and then adds nothing.
    pub fn resolve(&mut self, view: &FileView, conflict: &Conflict, routine: Routine) -> Result<()> {
        self.resolve_sparing(view, conflict, routine, &BTreeSet::new())
    }

    /// As [`Draft::resolve`], but it leaves the `spared` edits open, with all that is built on them.
    pub fn resolve_sparing(
        &mut self,
        view: &FileView,
        conflict: &Conflict,
        routine: Routine,
        spared: &BTreeSet<SourceIx>,
    ) -> Result<()> {
        if !is_over_lines(conflict) || view.entry.is_none() {
            return Ok(());
        }
        self.deciding.is_routine = true;
        let contest = Contest::new(view, self.file(view));
        let held =
            Vec::from_iter(conflict.contenders.iter().filter(|each| !each.in_tree && contest.is_open(each)));
        let is_plain = |each: &Contender| match (&each.proposal, routine) {
            _ if spared.contains(&each.source) => false,
            (_, Routine::Once) => each.cause == Cause::Equal,
            // Its sides come with those of an edit that is built on it.
            (Proposal::Omitted, _) => true,
            (Proposal::Hunks(_), _) if !each.settles.is_empty() => is_routine_attempt(view, each),
            (Proposal::Hunks(_), _) => each.cause != Cause::Equal,
            _ => false,
        };
        let (mut originals, attempts): (Vec<_>, Vec<_>) =
            held.into_iter().filter(|each| is_plain(each)).partition(|each| each.settles.is_empty());
        if !contest.carried(&originals).into_iter().all(is_plain) {
            originals.retain(|each| contest.carried(&[each]).into_iter().all(is_plain));
        }
        originals = with_sides(originals);
        let grain = if let Routine::Merge(grain) = routine { Some(grain) } else { None };
        if routine == Routine::Once {
            let twins = Vec::from_iter(in_tree(conflict).map(|each| each.source));
            self.drop_all(view, &originals, &twins);
        } else if !originals.is_empty() {
            self.treat(&contest, conflict, &originals, Treatment::Combine { grain, revives: false })?;
        }
        self.settle_quietly(
            view,
            &Vec::from_iter(attempts.into_iter().filter(|it| it.proposal != Proposal::Omitted)),
        );
        Ok(())
    }
}
