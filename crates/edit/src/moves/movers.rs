//! The edits that a decision on main must know more of than its sides show, for [`Draft::moves`](crate::Draft::moves).
//!
//! As a rule there are none. None is found by reading anything but the conflict's own files.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use ogv_core::api::UNDER_WAY_MS;
use ogv_core::{Conflict, Contender, EditId, FileView, split_lines};
use rustc_hash::FxHashSet;

use crate::Case;
use crate::deciding::contest::{copied_lines, in_tree, lines_by, sides};
use crate::deciding::held_versions::Version;
use crate::moves::changed_texts::{changed, changed_texts};
use crate::moves::in_decision::{ByText, shown, text};
use crate::text::line::{Line, ids_within, is_worded, lines_of};
use crate::text::line_set::LineSet;

/// So many of a file's other edits are traced on a mere suspicion.
const SERIES: usize = 16;

pub(crate) fn held(conflict: &Conflict) -> impl Iterator<Item = &Contender> {
    conflict.contenders.iter().filter(|each| !each.in_tree)
}

/// Those whose lines a keep may spare: who have written since in the stretches that it would replace, or may have moved a
/// line on from where a rival had moved it.
pub fn later_writers(view: &FileView, conflict: &Conflict) -> BTreeSet<EditId> {
    // An earlier decision's side has the lines that it found there, and does not say how they came.
    let all =
        conflict.contenders.iter().filter(|each| !each.in_tree || each.settles.is_empty()).flat_map(sides);
    let shown = LineSet::of(view, all.flat_map(|side| side.base.origins.iter().chain(&side.lines.origins)));
    let stretches =
        BTreeSet::from_iter(held(conflict).flat_map(sides).map(|side| (side.at.start, side.at.end)));
    let place = |line: u32| line.saturating_sub(view.first_line);
    let lines = stretches.into_iter().flat_map(|(start, end)| ids_within(view, place(start)..place(end)));
    let writers = lines.filter(|id| !shown.contains(id) && id.0 != view.file.0).map(|id| id.0);
    writers.chain(later_movers(view, conflict)).collect()
}

fn later_movers(view: &FileView, conflict: &Conflict) -> BTreeSet<EditId> {
    let movers = Vec::from_iter(in_tree(conflict).filter(|each| each.settles.is_empty()));
    let [base, side] = shown(view, &movers);
    let (base, own) = (ByText::of(&base), ByText::of(&side));
    let has_left = |line: &&Line| is_worded(&line.text) && base.like(line).any(|old| !own.has_this(old));
    let moved = FxHashSet::from_iter(side.iter().filter(has_left).map(text));
    let file = if moved.is_empty() { Vec::new() } else { lines_of(view, &view.lines) };
    let all = ByText::of(&file);
    let others =
        file.iter().filter(|it| moved.contains(text(it)) && !own.has_this(it) && all.like(it).count() == 1);
    others.filter_map(|line| Some(line.id()?.0)).filter(|writer| *writer != view.file.0).collect()
}

/// The earliest of the edits from a stamp on that a view names.
pub fn edits_since(view: &FileView, since: u64) -> Vec<EditId> {
    let mut later = Vec::from_iter(view.sources.iter().skip(1).filter(|it| it.stamp + UNDER_WAY_MS >= since));
    later.sort_by_key(|it| (it.stamp < since, it.stamp));
    later.into_iter().take(SERIES).map(|it| it.edit).collect()
}

/// The texts in the stretches of the held sides, before the contest. Keeping those sides decides what becomes of them.
pub(crate) fn texts_taken_over(conflict: &Conflict) -> impl Iterator<Item = &[u8]> {
    held(conflict).flat_map(sides).flat_map(|side| split_lines(&side.base.text)).map(<[u8]>::trim_ascii_end)
}

/// The rivals whose changes may have the other end of a move, and those who may have moved a line that a held edit brings
/// back. Unless the decision `replaces` rivals' lines, only a line that a held edit moves can be at stake.
pub fn movers_to_trace(case: &Case, replaces: bool) -> BTreeSet<EditId> {
    let versions = |view, edit| sides(edit).iter().map(move |side| Version::of(view, side));
    let own = case.files().flat_map(|(view, it)| held(it).flat_map(move |edit| versions(view, edit)));
    let own = std::cell::LazyCell::new(|| Vec::from_iter(own));
    let moved = std::cell::LazyCell::new(|| {
        let [added, removed] = changed_texts(own.iter());
        FxHashSet::from_iter(added.worded().filter(|text| removed.count(text) > 0))
    });
    let mut found = BTreeSet::new();
    for (view, conflict) in case.files() {
        let takes_one = |rival| {
            !moved.is_empty()
                && versions(view, rival)
                    .any(|it| changed(&it)[1].iter().any(|line| moved.contains(text(line))))
        };
        let is_wide = case.files().nth(1).is_some();
        let rivals =
            in_tree(conflict).filter(|it| it.claimed && replaces || (it.claimed || is_wide) && takes_one(it));
        found.extend(rivals.map(|it| view.source(it.source).edit));
        found.extend(movers_of_copies(view, conflict));
    }
    found
}

/// Those who have written the text of a line that a held edit would bring back, since that was first written.
fn movers_of_copies(view: &FileView, conflict: &Conflict) -> Vec<EditId> {
    let copies = FxHashSet::from_iter(held(conflict).flat_map(|it| copied_lines(view, it)));
    if copies.is_empty() {
        return Vec::new();
    }
    let mut lines = Vec::from_iter(held(conflict).flat_map(|it| lines_by(view, it)));
    lines.retain(|line| is_worded(&line.text) && line.id().is_some_and(|id| copies.contains(&id)));
    let (copies, stamp) = (ByText::of(&lines), |line: &Line| line.origin.map(|it| it.0.stamp));
    let writer = |line: &Line| line.id().map(|id| id.0);
    // A side that has been widened may bring that one back too, and so may another lost decision.
    let mut standing = lines_of(view, &view.lines);
    standing.retain(|line| copies.has(line));
    let (mut others, standing) = (standing.clone(), ByText::of(&standing));
    others.extend(held(conflict).flat_map(sides).flat_map(|side| lines_of(view, &side.base)));
    others.retain(|line| copies.has(line) && !copies.has_this(line));
    others
        .extend(lines.iter().filter(|line| copies.like(line).any(|it| writer(it) != writer(line))).cloned());
    let is_later = |line: &Line| copies.like(line).any(|it| stamp(it) <= stamp(line));
    // A mover's clock may be behind the first writer's. But of several equal lines, an earlier one is just that.
    others.retain(|line| is_later(line) || standing.like(line).nth(1).is_none());
    let writers =
        others.iter().filter_map(|line| Some((Reverse(stamp(line)), writer(line)?, is_later(line))));
    let writers = BTreeSet::from_iter(writers.filter(|it| it.1 != view.file.0));
    let (later, earlier): (Vec<_>, Vec<_>) = writers.into_iter().partition(|it| it.2);
    later.iter().chain(earlier.iter().take(SERIES)).map(|it| it.1).collect()
}
