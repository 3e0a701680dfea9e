//! The lines that third authors have added among a rival's. They are no part of the contest, so a keep spares them.

use std::collections::BTreeMap;

use bytes::Bytes;
use ogv_core::{Contender, EditId, FileView, Result, split_lines};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::counting::merged_file::counted;
use crate::deciding::contest::{sides, subjects};
use crate::drafting::rewrite::Rewrite;
use crate::drafting::scaffold::is_on_scaffold;
use crate::text::line::{Line, LineId, id_set, ids, is_worded, line_ids};
use crate::text::line_set::LineSet;
use crate::{Change, Draft, diff};

/// For some edits, the texts of the lines that each has put between others, in place of none.
pub type Insertions = BTreeMap<EditId, FxHashSet<Bytes>>;

/// The lines that a later version has between two neighbours of an earlier one.
pub(crate) fn inserted(earlier: &[Line], later: &[Line]) -> Vec<LineId> {
    let added = diff(earlier.iter().map(Line::id), later.iter().map(Line::id)).into_iter();
    added.filter(|it| it.before.is_empty()).flat_map(|it| ids(&later[it.after])).collect()
}

/// The lines that were there before the first of the `rivals`, and that no side of the `carried` edits has. An edit that
/// the undo of a decision holds again is signed after that rival, so it lacks what an undo of the rival has brought back.
fn from_before(view: &FileView, carried: &[&Contender], rivals: &[&Contender]) -> FxHashSet<LineId> {
    let first = rivals.iter().min_by_key(|it| view.source(it.source).stamp);
    let first = first.filter(|it| it.settles.is_empty() && rivals.iter().any(|it| !it.settles.is_empty()));
    let mut old = FxHashSet::from_iter(
        first.into_iter().flat_map(|it| sides(it)).flat_map(|it| line_ids(view, &it.base)),
    );
    let own = carried.iter().flat_map(|it| sides(it)).flat_map(|it| [&it.base, &it.lines]);
    own.flat_map(|it| line_ids(view, it)).for_each(|id| _ = old.remove(&id));
    // A later rival may have widened that base to lines of the contest.
    let parties = rivals.iter().map(|it| view.source(it.source).edit).chain(subjects(view, rivals));
    let parties = FxHashSet::from_iter(parties);
    old.retain(|id| !parties.contains(&id.0));
    old
}

/// How many more lines of each text a keep leaves.
struct Balance<'l>(FxHashMap<&'l [u8], isize>);

impl<'l> Balance<'l> {
    fn of<'a: 'l>(lines: impl Iterator<Item = (&'l Line<'a>, isize)>) -> Self {
        let mut balance = FxHashMap::default();
        lines.for_each(|(line, more)| *balance.entry(counted(&line.text)).or_default() += more);
        Self(balance)
    }

    /// The places of those that stay among some lines that would go. `new_in` gives the newcomers in a run by one
    /// writer. One whose text the keep puts in anyway does not stay, nor do only the `}`s of such.
    fn spared(&self, going: &[Line], new_in: impl Fn(&[Line]) -> FxHashSet<LineId>) -> Vec<usize> {
        let (writer, mut spared, mut first) = (|line: &Line| line.id().map(|id| id.0), Vec::new(), 0);
        for run in going.chunk_by(|a, b| writer(a) == writer(b)) {
            let new = new_in(run);
            let new = (first..).zip(run).filter(|(_, line)| line.id().is_some_and(|id| new.contains(&id)));
            let (coming, staying): (Vec<_>, Vec<_>) =
                new.partition(|(_, line)| is_worded(&line.text) && self.0[counted(&line.text)] >= 0);
            if coming.is_empty() || staying.iter().any(|(_, line)| is_worded(&line.text)) {
                spared.extend(staying.into_iter().map(|(place, _)| place));
            }
            first += run.len();
        }
        spared
    }
}

/// A whole `merged` file, with the `newcomers` of the file `now` that it lacks. Each is below what has taken its place.
pub(crate) fn with_newcomers<'a>(
    now: &[Line<'a>],
    mut merged: Vec<Line<'a>>,
    newcomers: &FxHashSet<LineId>,
) -> Vec<Line<'a>> {
    let lost = newcomers - &id_set(&merged);
    if lost.is_empty() {
        return merged;
    }
    let balance = Balance::of(now.iter().map(|it| (it, -1)).chain(merged.iter().map(|it| (it, 1))));
    let spared = |Change { before, after }| {
        let going = &now[before];
        let places = balance.spared(going, |run| &id_set(run) & &lost);
        (after.end, Vec::from_iter(places.into_iter().map(|at| going[at].clone())))
    };
    let spared = Vec::from_iter(diff(now.iter(), merged.iter()).into_iter().map(spared));
    spared.into_iter().rev().for_each(|(at, lines)| drop(merged.splice(at..at, lines)));
    merged
}

impl Draft {
    /// Has a `rewrite` leave newcomers where they stand. `between` has those whose neighbours show that they replace no
    /// line. Where a neighbour has been rewritten too, only their writer's edit does.
    pub(crate) fn spare_newcomers(
        &self,
        rewrite: &mut Rewrite,
        between: &FxHashSet<LineId>,
        [carried, rivals]: [&[&Contender]; 2],
    ) -> Result<()> {
        let restored = from_before(rewrite.view, carried, rivals);
        // A file's first lines have replaced none.
        let is_first = |line: &Line| line.id().is_some_and(|id| id.0 == rewrite.view.file.0);
        let takes_first = rewrite.balance().any(|(line, more)| more < 0 && is_first(line));
        if between.is_empty() && self.findings.inserted.is_empty() && restored.is_empty() && !takes_first {
            return Ok(());
        }
        let (view, all) = (rewrite.view, carried.iter().chain(rivals).flat_map(|it| sides(it)));
        let shown =
            LineSet::from_iter(all.flat_map(|it| line_ids(view, &it.base).chain(line_ids(view, &it.lines))));
        // A scaffold's rival need not be the one who has moved a line of its base.
        let bases =
            carried.iter().filter(|it| !it.in_tree && is_on_scaffold(view, it)).flat_map(|it| sides(it));
        let known = bases.flat_map(|it| split_lines(&it.base.text)).map(counted).filter(|it| is_worded(it));
        let known = FxHashSet::from_iter(known);
        let new_in = |run: &[Line]| {
            let texts = run[0].id().and_then(|id| self.findings.inserted.get(&id.0));
            let is_inserted = run[0].id().is_some_and(|id| id.0 == view.file.0)
                || texts.is_some_and(|it| run.iter().all(|line| it.contains(&line.text[..])));
            let unknown = run.iter().filter(|line| !known.contains(counted(&line.text))).filter_map(Line::id);
            let is_new = |id: &LineId| !shown.contains(id) && (is_inserted || between.contains(id));
            unknown.filter(|id| is_new(id) || restored.contains(id)).collect()
        };
        let (balance, mut spared) = (Balance::of(rewrite.balance()), Vec::new());
        for (at, _) in rewrite.changes() {
            let first = (at.start - view.first_line) as usize;
            spared.extend(balance.spared(rewrite.now(at)?, new_in).into_iter().map(|place| first + place));
        }
        spared.into_iter().for_each(|place| rewrite.spare(place));
        Ok(())
    }
}
