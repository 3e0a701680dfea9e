//! What a bot may decide, with nobody looking.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    Cause, Conflict, ConflictKind, Contender, Edit, FileView, Proposal, Result, Side, SourceIx, TrackKind,
};

use crate::contest::{
    Contest, copied_lines, ends, has_hunks, in_tree, is_written_merge, only_adds, sides, with_sides,
};
use crate::decide::Treatment;
use crate::line::{ids, is_opaque, lines_of, own_lines};
use crate::rewrite::Rewrite;
use crate::{Draft, Grain};

/// Which held edits a bot settles, and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Routine {
    /// Keeps those that only insert lines, equal or not.
    Insertions,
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

/// Whether the contender, which is `edit`, takes out more lines than it puts back. Its sides do not show that of
/// lines which came from a held edit under it.
pub fn removes_lines(view: &FileView, contender: &Contender, edit: &Edit) -> bool {
    let own = view.source(contender.source).edit;
    let gaps = edit.hunks().iter().flat_map(|hunk| &hunk.spends).map(|span| span.count as usize);
    let put_back = |side| ids(&own_lines(view, side)).filter(|id| id.0 != own).count();
    gaps.sum::<usize>() > edit.hunks().len() + sides(contender).iter().map(put_back).sum::<usize>()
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

    /// Keeps the entries of a list that wait only because they were put beside one of a held change. The lines of those,
    /// which are `held`, stay out. `spared` has them too, and all edits that remove lines.
    pub fn keep_entries_beside(
        &mut self,
        view: &FileView,
        conflict: &Conflict,
        held: &BTreeSet<SourceIx>,
        spared: &BTreeSet<SourceIx>,
    ) -> Result<()> {
        let shows_held = |side: &Side| side.lines.origins.iter().any(|run| held.contains(&run.edit));
        let waits_for_held = match conflict.kind {
            ConflictKind::HeldChange => true,
            // It is built on an entry that has been kept in this way.
            ConflictKind::Contended(TrackKind::Content) => {
                conflict.contenders.iter().flat_map(sides).any(shows_held)
            }
            _ => false,
        };
        let is_entry = |each: &&Contender| {
            !(each.in_tree || each.claimed || spared.contains(&each.source) || each.builds_on.is_empty())
                && has_hunks(each)
                && each.settles.is_empty()
                && copied_lines(view, each).next().is_none()
                && !sides(each).iter().any(|side| is_opaque(&side.lines))
        };
        let mut entries = with_sides(conflict.contenders.iter().filter(is_entry).collect());
        // To keep a change whose entry is not loose is to take its side, which would remove these again.
        let is_strict = conflict.contenders.iter().any(|each| each.claimed && !each.in_tree);
        if !waits_for_held || is_strict || view.entry.is_none() || entries.is_empty() {
            return Ok(());
        }
        let mut rewrite = Rewrite::new(view);
        let writers = BTreeSet::from_iter(entries.iter().map(|each| view.source(each.source).edit));
        let numbered = (view.first_line..).zip(&rewrite.standing);
        let standing = BTreeMap::from_iter(numbered.filter_map(|(at, line)| Some((line.id()?, at))));
        let (mut placed, mut places) = (BTreeSet::new(), BTreeMap::new());
        // The last of a chain shows the order of all.
        let last = BTreeSet::from_iter(ends(&entries).into_iter().map(|each| each.source));
        entries.sort_by_key(|each| (!last.contains(&each.source), view.source(each.source).stamp));
        for side in entries.iter().flat_map(|each| sides(each)) {
            // Each goes above the next line that stands, which may be an entry that was kept before.
            let mut lines = Vec::new();
            for line in lines_of(view, &side.lines) {
                let Some(id) = line.id() else { continue };
                if let Some(&at) = standing.get(&id) {
                    places.entry(at).or_insert_with(Vec::new).append(&mut lines);
                } else if writers.contains(&id.0) && placed.insert(id) {
                    lines.push(line);
                }
            }
            places.entry(side.at.end).or_insert_with(Vec::new).extend(lines);
        }
        places.into_iter().filter(|it| !it.1.is_empty()).for_each(|(at, lines)| rewrite.put(at..at, lines));
        let replacements = rewrite.replacements(self.file(view))?;
        self.replace(view, replacements, &Vec::from_iter(entries.iter().map(|each| each.source)))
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
        let contest = Contest::new(view, self.file(view));
        let held =
            Vec::from_iter(conflict.contenders.iter().filter(|each| !each.in_tree && contest.is_open(each)));
        let is_plain = |each: &Contender| match (&each.proposal, routine) {
            _ if spared.contains(&each.source) => false,
            (_, Routine::Once) => each.cause == Cause::Equal,
            // Its sides come with those of an edit that is built on it.
            (Proposal::Omitted, _) => true,
            (Proposal::Hunks(_), _) if !each.settles.is_empty() => is_routine_attempt(view, each),
            (Proposal::Hunks(_), Routine::Insertions) => only_adds(view, each),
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
