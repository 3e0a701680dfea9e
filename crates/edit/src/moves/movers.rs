//! The edits that a decision on main must know more of than its sides show, for [`Draft::moves`](crate::Draft::moves).
//!
//! As a rule there are none. None is found by reading anything but the conflict's own files.

use std::collections::BTreeSet;
use std::ops::Range;

use ogv_core::{Conflict, Contender, Edit, EditId, FileView, Piece, Source, SourceIx, split_lines};
use rustc_hash::FxHashSet;

use crate::counting::merged_file::counted;
use crate::deciding::contest::{copied_lines, in_tree, lines_by, sides};
use crate::deciding::held_versions::Version;
use crate::moves::changed_texts::{changed, changed_texts};
use crate::moves::in_decision::{ByText, shown, text};
use crate::predict::items;
use crate::text::line::{Line, ids_within, is_worded, lines_of};
use crate::text::line_set::LineSet;
use crate::text::sieve::Sieve;
use crate::{Case, Draft};

/// An edit may reach a reader so much later than one with a later stamp.
pub const UNDER_WAY_MS: u64 = 1000;
/// So many of a file's other edits are traced for one rival, the nearest in time.
pub const SERIES: usize = 16;

fn held(conflict: &Conflict) -> impl Iterator<Item = &Contender> {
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
    lines.filter(|id| !shown.contains(id)).map(|id| id.0).chain(later_movers(view, conflict)).collect()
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

/// The texts of held sides that have left the file although no rival has taken them out for good, and those who may have
/// taken them to another file.
#[derive(Default)]
pub struct Departed {
    texts: FxHashSet<Vec<u8>>,
    pub suspects: BTreeSet<EditId>,
}

impl Departed {
    pub fn of(case: &Case) -> Self {
        let mut found = Self::default();
        case.files().for_each(|(view, conflict)| found.add(view, conflict));
        found
    }

    fn add(&mut self, view: &FileView, conflict: &Conflict) {
        let rivals = Vec::from_iter(in_tree(conflict));
        let (own, theirs) = (shown(view, &Vec::from_iter(held(conflict))), shown(view, &rivals));
        let [side, their_base, their_side] = [&own[1], &theirs[0], &theirs[1]].map(|it| ByText::of(it));
        let is_due = |line: &&Line| side.has(line) && (their_side.has(line) || !their_base.has(line));
        let read = own[0].iter().filter(|line| is_worded(&line.text));
        let mut texts = FxHashSet::from_iter(read.filter(is_due).map(|line| counted(&line.text)));
        if texts.is_empty() {
            return;
        }
        let sieve = Sieve::of(texts.iter().copied());
        let file = split_lines(&view.lines.text).map(counted).filter(|text| sieve.may_have(text));
        file.for_each(|text| _ = texts.remove(text));
        let since = rivals.iter().map(|it| view.source(it.source).stamp).min();
        if let Some(since) = since.filter(|_| !texts.is_empty()) {
            let places = conflict.contenders.iter().flat_map(sides).map(|side| side.at.clone());
            self.suspects.extend(edits_since(view, since, places));
            self.texts.extend(texts.into_iter().map(<[u8]>::to_vec));
        }
    }

    pub fn is_written_by(&self, edit: &Edit) -> bool {
        let has_one = |text: &[u8]| split_lines(text).any(|it| self.texts.contains(counted(it)));
        edit.pieces().any(|it| matches!(it, Piece::Text(text) if has_one(text)))
    }
}

/// Some of the edits from a stamp on that a view names: those that made gaps in these places, and then the earliest.
pub fn edits_since(view: &FileView, since: u64, places: impl Iterator<Item = Range<u32>>) -> Vec<EditId> {
    let makers = Vec::from_iter(items(&view.gaps).map(|(maker, _)| view.source(maker).edit));
    let near = places.flat_map(|at| makers.get(at.start as usize..=at.end as usize).unwrap_or_default());
    let near = BTreeSet::from_iter(near);
    let mut later = Vec::from_iter(view.sources.iter().skip(1).filter(|it| it.stamp + UNDER_WAY_MS >= since));
    later.sort_by_key(|it| (!near.contains(&it.edit), it.stamp < since, it.stamp));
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
    // A side that has been widened may bring that one back too.
    let mut file = lines_of(view, &view.lines);
    file.extend(held(conflict).flat_map(sides).flat_map(|side| lines_of(view, &side.base)));
    file.retain(|line| !copies.has_this(line) && copies.like(line).any(|it| stamp(it) <= stamp(line)));
    file.iter().filter_map(|line| Some(line.id()?.0)).collect()
}

/// The edits that have only removed lines in some place: they made a gap, and neither line beside it.
fn cutters(view: &FileView) -> BTreeSet<SourceIx> {
    let (mut below, mut above) = (items(&view.lines.origins).map(|it| it.0), None);
    let is_bare = |maker: &SourceIx| {
        let next = below.next();
        std::mem::replace(&mut above, next) != Some(*maker) && next != Some(*maker)
    };
    items(&view.gaps).map(|it| it.0).filter(is_bare).collect()
}

/// For each rival that writes lines, the edits that may have cut what it has pasted: its author's other ones that have
/// left a mark on the file, and anyone's that have only removed lines somewhere.
pub fn cutters_for_rivals<'a>(
    draft: &Draft,
    view: &'a FileView,
    conflict: &Conflict,
) -> Vec<(&'a Source, Vec<&'a Source>)> {
    let makers = std::cell::LazyCell::new(|| BTreeSet::from_iter(view.gaps.iter().map(|run| run.edit)));
    let cutters = std::cell::LazyCell::new(|| cutters(view));
    let writes = |rival: &&Contender| sides(rival).iter().flat_map(|it| &it.own).any(|it| !it.is_empty());
    let with_others = |rival: &Contender| {
        let own = view.source(rival.source);
        let is_its_authors = |it: &Source| it.vouched == own.vouched && draft.have_one_author(it, own);
        let others = makers
            .iter()
            .filter(|&&it| it != 0 && (cutters.contains(&it) || is_its_authors(view.source(it))));
        let others = others.map(|&it| view.source(it)).filter(|it| it.edit.op != own.edit.op);
        Some((own, Vec::from_iter(others))).filter(|it| !it.1.is_empty())
    };
    in_tree(conflict).filter(|it| it.settles.is_empty()).filter(writes).filter_map(with_others).collect()
}
