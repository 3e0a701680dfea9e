//! Lines that an edit has moved within their file.
//!
//! A move is stored as a removal and an insertion, and only their text ties the two. Whoever takes one half without the
//! other has the line twice, or not at all.

use ogv_core::{Contender, FileView, split_lines};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::contest::sides;
use crate::line::{Line, LineId, ids};
use crate::version::Version;

/// How often each text is among some lines.
struct Texts<'l>(FxHashMap<&'l [u8], usize>);

impl<'l> Texts<'l> {
    fn of<'a: 'l>(lines: impl IntoIterator<Item = &'l Line<'a>>) -> Self {
        let mut counts = FxHashMap::default();
        lines.into_iter().for_each(|line| *counts.entry(line.text.trim_ascii_end()).or_default() += 1);
        Self(counts)
    }

    fn count(&self, text: &[u8]) -> usize {
        self.0.get(text).copied().unwrap_or(0)
    }

    fn covers(&self, other: &Texts) -> bool {
        other.0.iter().all(|(text, count)| self.count(text) >= *count)
    }

    /// Those that can only mean one line of `file`. A `}` or a blank line never does.
    fn telling(&self, file: &Texts) -> impl Iterator<Item = &'l [u8]> {
        let texts = self.0.keys().copied();
        texts.filter(|text| file.count(text) == 1 && text.iter().any(u8::is_ascii_alphanumeric))
    }
}

/// The lines that a version adds, and those that it removes.
fn changed<'l, 'a>(version: &'l Version<'a>) -> [Vec<&'l Line<'a>>; 2] {
    let [added, removed] = version.difference();
    [(&version.lines, added), (&version.base, removed)].map(|(lines, among)| {
        lines.iter().filter(|line| line.id().is_some_and(|id| among.contains(&id))).collect()
    })
}

/// The texts that some versions add, and those that they remove.
fn changed_texts<'l, 'a: 'l>(versions: impl IntoIterator<Item = &'l Version<'a>>) -> [Texts<'l>; 2] {
    let changes = Vec::from_iter(versions.into_iter().map(changed));
    [0, 1].map(|which| Texts::of(changes.iter().flat_map(|change| &change[which]).copied()))
}

/// The sides of an applied edit that are still as it left them, if it has several.
fn intact<'a>(view: &'a FileView, edit: &'a Contender, standing: &FxHashSet<LineId>) -> Vec<Version<'a>> {
    let is_intact = |version: &Version| {
        let [added, removed] = version.difference();
        added.is_subset(standing) && removed.is_disjoint(standing)
    };
    let sides = sides(edit).iter().filter(|_| edit.settles.is_empty() && sides(edit).len() > 1);
    sides.map(|side| Version::of(view, side)).filter(is_intact).collect()
}

/// `kept` replaces some stretches of its `rivals`. Where one of those does nothing but move lines into or out of these
/// stretches, a version that takes it back. `file` has the lines of the view, which must be whole.
pub(crate) fn other_halves<'a>(
    view: &'a FileView,
    file: &[Line],
    kept: &[Version],
    rivals: &[&'a Contender],
) -> Vec<Version<'a>> {
    let (standing, texts, mut halves) = (FxHashSet::from_iter(ids(file)), Texts::of(file), Vec::new());
    let mut stretches = Vec::from_iter(kept.iter().map(|version| version.at.clone()));
    stretches.sort_by_key(|at| at.start);
    stretches.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        last.end = if touches { last.end.max(next.end) } else { last.end };
        touches
    });
    let met = |side: &Version| {
        stretches
            .get(stretches.partition_point(|at| at.end < side.at.start))
            .filter(|at| at.start <= side.at.end)
    };
    for rival in rivals {
        let (mut replaced, apart): (Vec<_>, Vec<_>) =
            intact(view, rival, &standing).into_iter().partition(|side| met(side).is_some());
        replaced
            .retain(|side| met(side).is_some_and(|at| at.start <= side.at.start && side.at.end <= at.end));
        let [added, removed] = changed_texts(&replaced);
        let is_half = |side: &Version| {
            let [arrived, left] = changed_texts([side]);
            removed.covers(&arrived)
                && added.covers(&left)
                && arrived.telling(&texts).chain(left.telling(&texts)).next().is_some()
        };
        halves.extend(apart.into_iter().filter(is_half).map(Version::reversed));
    }
    halves
}

/// The lines that `held` versions have only moved, where one of their `rivals` has moved them too, to a place where
/// they stay. The `replaced` lines of the `file` may not.
pub(crate) fn moved_twice(
    view: &FileView,
    file: &[Line],
    held: &[Version],
    rivals: &[&Contender],
    replaced: &FxHashSet<u32>,
) -> Vec<LineId> {
    let applied = rivals.iter().flat_map(|rival| sides(rival)).map(|side| Version::of(view, side));
    let applied = Vec::from_iter(applied);
    let written = FxHashSet::from_iter(applied.iter().flat_map(|side| changed(side)[0].clone()));
    let staying = (0..).zip(file).filter(|(at, line)| written.contains(line) && !replaced.contains(at));
    let (placed, texts) = (Texts::of(staying.map(|(_, line)| line)), Texts::of(file));
    let ([_, taken], [_, removed]) = (changed_texts(&applied), changed_texts(held));
    let is_moved = |lines: &Vec<&Line>| {
        let own = Texts::of(lines.iter().copied());
        [&placed, &taken, &removed].iter().all(|it| it.covers(&own)) && own.telling(&texts).next().is_some()
    };
    let added = held.iter().map(changed).map(|[added, _]| added);
    added.filter(is_moved).flatten().filter_map(Line::id).collect()
}

/// Whether a merge has a line that one side moved, although the other removed it or moved it elsewhere. Both took it
/// out of its old place, which passes for one change made twice.
pub fn outlives_a_removal(base: &[u8], ours: &[u8], theirs: &[u8], merged: &[u8]) -> bool {
    let versions = [base, ours, theirs, merged].map(|text| Vec::from_iter(split_lines(text).map(Line::new)));
    let [old, ours, theirs, merged] = versions.each_ref().map(Texts::of);
    old.telling(&old).any(|text| {
        matches!([&ours, &theirs, &merged].map(|it| it.count(text)), [1, 0, 1] | [0, 1, 1] | [1, 1, 2])
    })
}

/// The lines that an edit has removed in one stretch and written again in another.
pub(crate) fn moved_by(view: &FileView, edit: &Contender) -> Vec<LineId> {
    let versions = Vec::from_iter(sides(edit).iter().map(|side| Version::of(view, side)));
    let [added, removed] = changed_texts(&versions);
    let moved = FxHashSet::from_iter(added.telling(&removed));
    let gone = versions.iter().map(changed).flat_map(|[_, removed]| removed);
    gone.filter(|line| moved.contains(line.text.trim_ascii_end())).filter_map(Line::id).collect()
}
