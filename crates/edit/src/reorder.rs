//! Lines that an edit has moved within their file.
//!
//! A move is stored as a removal and an insertion, and only their text ties the two. Whoever takes one half without the
//! other has the line twice, or not at all.

use ogv_core::{Contender, FileView, Result, split_lines};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::contest::sides;
use crate::line::{Line, LineId, ids};
use crate::merge::{Equal, merge_by};
use crate::rewrite::Rewrite;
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

/// `rewrite` has put `kept` in place of some stretches of a `rival`, in a whole file. For each other stretch of the
/// rival's that does nothing but move lines into or out of those, a version that takes it back.
pub(crate) fn other_halves<'a>(
    rewrite: &Rewrite<'a>,
    kept: &[Version],
    rival: &'a Contender,
) -> Result<Vec<Version<'a>>> {
    let (file, sides) = (&rewrite.standing, sides(rival));
    if !rival.settles.is_empty() || sides.len() < 2 {
        return Ok(Vec::new());
    }
    let gone = FxHashSet::from_iter(rewrite.removed()?.into_iter().filter_map(Line::id));
    // A line that the rival removed is back, or the kept side has removed it too.
    let mut answered = rewrite.placed();
    answered.extend(kept.iter().flat_map(|version| changed(version)[1].clone()).filter_map(Line::id));
    let is_replaced = |side: &Version| {
        let [added, removed] = side.difference();
        added.is_subset(&gone) && removed.is_subset(&answered)
    };
    let (replaced, others): (Vec<_>, Vec<_>) =
        sides.iter().map(|side| Version::of(rewrite.view, side)).partition(is_replaced);
    let ([added, removed], texts) = (changed_texts(&replaced), Texts::of(file));
    let is_half = |side: &&Version| {
        let [arrived, left] = changed_texts([*side]);
        removed.covers(&arrived)
            && added.covers(&left)
            && arrived.telling(&texts).chain(left.telling(&texts)).next().is_some()
            && !kept.iter().any(|it| it.touches(side))
    };
    others.iter().filter(is_half).map(|side| Ok(taken_back(side, rewrite.now(&side.at)?))).collect()
}

/// What stands in a side's stretch `now`, without the lines that it added and with those that it removed. All that
/// others have done there since stays.
fn taken_back<'a>(side: &Version<'a>, now: &[Line<'a>]) -> Version<'a> {
    if now == side.lines {
        return side.clone().reversed();
    }
    let [added, removed] = side.difference();
    let [then, ours, before] = [&side.lines, now, &side.base].map(|lines| Vec::from_iter(ids(lines)));
    let both = |[_, ours, before]: [&[LineId]; 3]| {
        let back = before.iter().filter(|id| removed.contains(id));
        Some(back.chain(ours.iter().filter(|id| !added.contains(id))).copied().collect())
    };
    let merged = merge_by([&then, &ours, &before], |id| id, |id| id, (false, Equal::Once), both);
    let known = FxHashMap::from_iter(side.base.iter().chain(now).map(|line| (line.id(), line)));
    let lines = merged.expect("every clash is settled").into_iter().map(|id| known[&Some(id)].clone());
    Version { base: now.to_vec(), lines: lines.collect(), ..side.clone() }
}

/// Whether a merge has a line that one side moved, although the other removed it or moved it elsewhere. Both took it
/// out of its old place, which passes for one change made twice.
pub fn outlives_a_removal(base: &[u8], ours: &[u8], theirs: &[u8], merged: &[u8]) -> bool {
    !outliving([base, ours, theirs, merged]).is_empty()
}

/// The texts of those lines, with no white space at their ends.
pub(crate) fn outliving(texts: [&[u8]; 4]) -> FxHashSet<Vec<u8>> {
    let versions = texts.map(|text| Vec::from_iter(split_lines(text).map(Line::new)));
    let [old, ours, theirs, merged] = versions.each_ref().map(Texts::of);
    let outlives = |text: &&[u8]| {
        matches!([&ours, &theirs, &merged].map(|it| it.count(text)), [1, 0, 1] | [0, 1, 1] | [1, 1, 2])
    };
    old.telling(&old).filter(outlives).map(Vec::from).collect()
}

/// The lines that an edit has removed in one stretch and written again in another.
pub(crate) fn moved_by(view: &FileView, edit: &Contender) -> Vec<LineId> {
    let versions = Vec::from_iter(sides(edit).iter().map(|side| Version::of(view, side)));
    let [added, removed] = changed_texts(&versions);
    let moved = FxHashSet::from_iter(added.telling(&removed));
    let gone = versions.iter().map(changed).flat_map(|[_, removed]| removed);
    gone.filter(|line| moved.contains(line.text.trim_ascii_end())).filter_map(Line::id).collect()
}
