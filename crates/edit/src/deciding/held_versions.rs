//! What held edits would make of the stretches that they touch.
//!
//! Edits that are built on one held edit are a *family*. The sides of each repeat what they share, and lack what the
//! others did to it. So they are joined, by the identity of their lines, before they are compared with anything else.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ogv_core::{Contender, EditId, FileView, Result, Side, SourceIx};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::deciding::contest::{contenders, copied_lines, ends, is_decision, lines_by, require_sides, sides};
use crate::text::line::{Line, LineId, ids, ids_within, line_ids, lines_of, own_lines};
use crate::text::line_set::LineSet;

/// A side, or the sides that a family has in one place, ready to be compared.
#[derive(Clone)]
pub(crate) struct Version<'a> {
    pub at: Range<u32>,
    pub base: Vec<Line<'a>>,
    pub lines: Vec<Line<'a>>,
    /// False for a lost decision. What that removed, it chose against, and nobody else has.
    pub removes: bool,
    /// Two of a family have changed one place, and `lines` has the blocks of both.
    pub is_torn: bool,
}

impl<'a> Version<'a> {
    pub fn of(view: &'a FileView, side: &'a Side) -> Self {
        let [base, lines] = [&side.base, &side.lines].map(|lines| lines_of(view, lines));
        Self { at: side.at.clone(), base, lines, removes: true, is_torn: false }
    }

    /// The version that takes this one back.
    pub fn reversed(self) -> Self {
        Self { base: self.lines, lines: self.base, ..self }
    }

    /// Makes it remove none of these lines.
    pub fn spare(&mut self, spared: &FxHashSet<LineId>) {
        if !spared.is_empty() {
            let has = LineSet::from_iter(ids(&self.lines));
            self.base.retain(|line| line.id().is_none_or(|id| has.contains(&id) || !spared.contains(&id)));
        }
    }

    /// Whether their stretches overlap or meet.
    pub fn touches(&self, other: &Self) -> bool {
        self.at.start <= other.at.end && other.at.start <= self.at.end
    }

    /// The lines that it has and the base lacks, and those that it has taken out of the base.
    pub fn difference(&self) -> [FxHashSet<LineId>; 2] {
        let only_in = |own: &[Line], other: &[Line]| {
            let other = LineSet::from_iter(ids(other));
            ids(own).filter(|id| !other.contains(id)).collect()
        };
        [only_in(&self.lines, &self.base), only_in(&self.base, &self.lines)]
    }

    /// Its lines, but with those that stand there `now` at each end of the stretch that it does not change. Such an end
    /// reaches to a line that a decision has put back, and has no line that `is_contested`.
    pub fn sparing_ends(&self, now: &[Line<'a>], is_contested: impl Fn(LineId) -> bool) -> Vec<Line<'a>> {
        let [mut base, mut lines, mut now] = [&self.base, &self.lines, now].map(<[Line]>::to_vec);
        for _ in 0..2 {
            let free = |lines: &[Line]| ids(lines).take_while(|id| !is_contested(*id)).count();
            let same = base.iter().zip(&lines).take_while(|(old, new)| old == new).count().min(free(&base));
            let places = FxHashMap::from_iter(now[..free(&now)].iter().zip(0..));
            if let Some((own, at)) = (0..same).rev().find_map(|own| Some((own, *places.get(&base[own])?))) {
                [&mut base, &mut lines].into_iter().for_each(|it| drop(it.splice(..own, now[..at].to_vec())));
            }
            [&mut base, &mut lines, &mut now].into_iter().for_each(|it| it.reverse());
        }
        lines
    }

    /// Whether nothing is left of its change among the lines that stand there `now`.
    pub fn is_taken_back(&self, now: impl Iterator<Item = LineId>) -> bool {
        let ([added, removed], now) = (self.difference(), LineSet::from_iter(now));
        !added.iter().any(|id| now.contains(id)) && removed.iter().all(|id| now.contains(id))
    }
}

/// Whether nothing is left in a whole file of what an applied edit did in one stretch.
pub fn is_taken_back(view: &FileView, side: &Side) -> bool {
    let now = ids_within(view, side.at.clone());
    let version = Version::of(view, side);
    version.base != version.lines && version.is_taken_back(now)
}

/// An edit, and all the held ones that it is built on.
struct Branch<'a> {
    end: &'a Contender,
    under: BTreeSet<SourceIx>,
}

type BySource<'a> = BTreeMap<SourceIx, &'a Contender>;

fn branches<'a>(view: &FileView, known: &BySource, ends: &[&'a Contender]) -> Vec<Vec<Branch<'a>>> {
    let (mut families, mut family_of) = (Vec::<Vec<Branch>>::new(), BTreeMap::new());
    for &end in ends {
        let (mut under, mut todo) =
            (BTreeSet::new(), Vec::from_iter(end.builds_on.iter().filter(|_| !is_decision(view, end))));
        while let Some(&source) = todo.pop() {
            if under.insert(source) {
                todo.extend(known.get(&source).into_iter().flat_map(|each| &each.builds_on));
            }
        }
        let mut related = BTreeSet::from_iter(under.iter().filter_map(|it| family_of.get(it).copied()));
        let own = related.pop_first().unwrap_or(families.len());
        families.resize_with(families.len().max(own + 1), Vec::new);
        let joining =
            Vec::from_iter(related.into_iter().flat_map(|other| std::mem::take(&mut families[other])));
        for branch in joining.into_iter().chain([Branch { end, under }]) {
            family_of.extend(branch.under.iter().map(|&source| (source, own)));
            families[own].push(branch);
        }
    }
    families.retain(|family| !family.is_empty());
    families
}

fn by_source(view: &FileView) -> BySource<'_> {
    contenders(view)
        .filter(|each| each.track == ogv_core::TrackKind::Content)
        .map(|each| (each.source, each))
        .collect()
}

/// Groups edits of which none is built on another, in the order in which each family first comes.
pub(crate) fn families<'a>(view: &FileView, ends: &[&'a Contender]) -> Vec<Vec<&'a Contender>> {
    let families = branches(view, &by_source(view), ends).into_iter();
    families.map(|family| family.into_iter().map(|branch| branch.end).collect()).collect()
}

/// The `wanted` sides of edits of which none is built on another. Those of one family are in order, and apart.
pub(crate) fn versions_of<'a>(
    view: &'a FileView,
    ends: &[&'a Contender],
    wanted: impl Fn(&Side) -> bool,
) -> Result<Vec<Version<'a>>> {
    let known = if ends.len() > 1 { by_source(view) } else { BySource::new() };
    versions_over(view, &known, ends, wanted, &BTreeMap::new())
}

/// As [`versions_of`], to be merged with the tree and with one another.
///
/// A side's base is from before the held edits under it. So if one of those brought a line that the side removes, neither
/// has that line. Where it can come another way too, as by an equal decision, this puts it in the base.
pub(crate) fn versions_to_merge<'a>(view: &'a FileView, ends: &[&'a Contender]) -> Result<Vec<Version<'a>>> {
    if ends.iter().all(|end| end.builds_on.is_empty()) {
        return versions_of(view, ends, |_| true);
    }
    let (known, standing) = (by_source(view), FxHashSet::from_iter(line_ids(view, &view.lines)));
    let under = BTreeSet::from_iter(known.values().flat_map(|each| &each.builds_on));
    let shared = |each: &&'a Contender| {
        let written = sides(each).iter().flat_map(|side| own_lines(view, side)).filter_map(|line| line.id());
        let own = view.source(each.source).edit;
        let lines = written.filter(|id| id.0 == own && standing.contains(id)).chain(copied_lines(view, each));
        Some((each.source, FxHashSet::from_iter(lines))).filter(|(_, lines)| !lines.is_empty())
    };
    let shared = under.into_iter().filter_map(|it| known.get(it)).filter(|it| !it.in_tree).filter_map(shared);
    versions_over(view, &known, ends, |_| true, &shared.collect())
}

/// `shared` has, of some held edits, the lines that they bring and that may come another way too.
fn versions_over<'a>(
    view: &'a FileView,
    known: &BySource<'a>,
    ends: &[&'a Contender],
    wanted: impl Fn(&Side) -> bool,
    shared: &BTreeMap<SourceIx, FxHashSet<LineId>>,
) -> Result<Vec<Version<'a>>> {
    let mut all = Vec::new();
    for family in branches(view, known, ends) {
        let mut versions = Vec::new();
        for Branch { end, under } in &family {
            let (own, removes) =
                (require_sides(end)?.iter().filter(|side| wanted(side)), !is_decision(view, end));
            let mut own = Vec::from_iter(own.map(|side| Version { removes, ..Version::of(view, side) }));
            for (source, lines) in under.iter().filter_map(|source| shared.get_key_value(source)) {
                let had = FxHashSet::from_iter(own.iter().flat_map(|it| ids(&it.lines).chain(ids(&it.base))));
                let mut gone = lines - &had;
                // It only moves such a line back to where the base has it. Nothing would put it in there.
                let old = FxHashSet::from_iter(own.iter().flat_map(|it| ids(&it.base)));
                let back = lines_by(view, end).filter(|line| line.id().is_some_and(|id| old.contains(&id)));
                let back = FxHashSet::from_iter(back.map(|line| line.bare().to_vec()));
                let moved = lines_by(view, known[source]).filter(|line| back.contains(line.bare()));
                moved.filter_map(|line| line.id()).for_each(|id| _ = gone.remove(&id));
                for side in sides(known[source]).iter().filter(|_| !gone.is_empty()) {
                    let has_it = |it: &&mut Version| it.at.start <= side.at.start && side.at.end <= it.at.end;
                    if let Some(Version { base, .. }) = own.iter_mut().find(has_it) {
                        let (old, mut then) = (FxHashSet::from_iter(ids(base)), lines_of(view, &side.lines));
                        then.retain(|line| {
                            line.id().is_some_and(|id| old.contains(&id) || gone.contains(&id))
                        });
                        *base = weave([&base[..], &then].into_iter(), &FxHashSet::default()).0;
                    }
                }
            }
            versions.extend(own);
        }
        all.extend(if family.len() > 1 { joined(view, known, &family, versions)? } else { versions });
    }
    Ok(all)
}

/// The lines that an edit of a family brings back, after one under it had removed them. The other forks lack those only
/// because they have not seen that edit.
fn restorers(view: &FileView, known: &BySource, family: &[Branch]) -> FxHashMap<LineId, SourceIx> {
    let members = BTreeSet::from_iter(family.iter().flat_map(|it| it.under.iter().chain([&it.end.source])));
    let mut found = FxHashMap::default();
    for each in members.into_iter().filter_map(|it| known.get(it)) {
        let own = view.source(each.source).edit;
        let mut copies =
            FxHashSet::from_iter(lines_by(view, each).filter_map(|it| it.id()).filter(|id| id.0 != own));
        let under = each.builds_on.iter().filter(|_| !copies.is_empty()).filter_map(|it| known.get(it));
        let under = Vec::from_iter(under.flat_map(|it| sides(it)));
        under.iter().flat_map(|it| line_ids(view, &it.lines)).for_each(|id| _ = copies.remove(&id));
        let removed = under.iter().flat_map(|it| line_ids(view, &it.base)).filter(|id| copies.contains(id));
        found.extend(removed.map(|id| (id, each.source)));
    }
    found
}

fn joined<'a>(
    view: &'a FileView,
    known: &BySource<'a>,
    family: &[Branch<'a>],
    mut versions: Vec<Version<'a>>,
) -> Result<Vec<Version<'a>>> {
    let (written, mut gone) =
        (FxHashSet::from_iter(versions.iter().flat_map(|it| ids(&it.lines))), FxHashSet::default());
    let (mut removers, mut contested) = (FxHashMap::default(), FxHashSet::default());
    let restorers = restorers(view, known, family);
    for Branch { end, under } in family {
        let sides = Vec::from_iter(require_sides(end)?.iter().map(|side| Version::of(view, side)));
        // Of an edit that has been settled it has only the hunks that it is built on, and those are in its base.
        let open = under.iter().filter(|source| known.contains_key(source));
        let writers = FxHashSet::<EditId>::from_iter(open.map(|&source| view.source(source).edit));
        let copied =
            under.iter().filter_map(|source| known.get(source)).flat_map(|it| copied_lines(view, it));
        let had = written.iter().copied().filter(|id| writers.contains(&id.0));
        let had = had.chain(copied).chain(sides.iter().flat_map(|side| ids(&side.base)));
        let has = FxHashSet::from_iter(sides.iter().flat_map(|side| ids(&side.lines)));
        let mut shared_with = BTreeMap::new();
        let is_restored =
            |id: &LineId| restorers.get(id).is_some_and(|it| *it != end.source && !under.contains(it));
        for id in had.filter(|id| !has.contains(id) && !is_restored(id)) {
            gone.insert(id);
            // Two forks contend if each has removed a line that the last edits under both of them had.
            let (first, theirs) = *removers.entry(id).or_insert((end.source, under));
            let shared = shared_with.entry(first).or_insert_with(|| {
                let shared = under.intersection(theirs).filter(|_| first != end.source);
                let last = ends(&Vec::from_iter(shared.filter_map(|source| known.get(source).copied())));
                let lines = |it: &Contender| {
                    self::sides(it).iter().flat_map(|side| line_ids(view, &side.lines)).collect()
                };
                last.into_iter().map(lines).reduce(|a: FxHashSet<LineId>, b| &a & &b).unwrap_or_default()
            });
            contested.extend(shared.contains(&id).then_some(id));
        }
    }
    versions.sort_by_key(|version| (version.at.start, version.at.end));
    let mut places: Vec<(Range<u32>, Vec<Version>)> = Vec::new();
    for next in versions {
        match places.last_mut() {
            Some((at, same)) if next.at.start <= at.end => {
                at.end = at.end.max(next.at.end);
                same.push(next);
            }
            _ => places.push((next.at.clone(), vec![next])),
        }
    }
    let join = |(at, same): (Range<u32>, Vec<Version<'a>>)| {
        let (base, _) = weave(same.iter().map(|it| &it.base[..]), &FxHashSet::default());
        let (lines, is_torn) = weave(same.iter().map(|it| &it.lines[..]), &gone);
        // A line that both have removed is in neither's version, so its place is not known.
        Version { at, base, lines, removes: true, is_torn: is_torn || !contested.is_empty() }
    };
    Ok(places.into_iter().map(join).collect())
}

/// Every line of some versions that is not `gone`, once, after all that any of them has above it. Also says whether
/// that left a choice, in which case the earlier version's block comes first.
pub(crate) fn weave<'a: 'v, 'v>(
    versions: impl Iterator<Item = &'v [Line<'a>]>,
    gone: &FxHashSet<LineId>,
) -> (Vec<Line<'a>>, bool) {
    // Each line, those that follow it somewhere, and how many it follows that are still to be placed.
    let (mut numbers, mut nodes) = (FxHashMap::default(), Vec::<(&Line, Vec<usize>, usize)>::new());
    for version in versions {
        let mut above = None;
        for line in version {
            let number = *numbers.entry(line.id()).or_insert(nodes.len());
            nodes.extend((number == nodes.len()).then_some((line, Vec::new(), 0)));
            if let Some(above) = above.replace(number) {
                nodes[above].1.push(number);
                nodes[number].2 += 1;
            }
        }
    }
    let stays = Vec::from_iter(nodes.iter().map(|(line, ..)| line.id().is_none_or(|id| !gone.contains(&id))));
    let mut ready =
        BTreeSet::from_iter((0..nodes.len()).filter(|&it| nodes[it].2 == 0).map(|it| (stays[it], it)));
    let (mut woven, mut is_torn) = (Vec::new(), false);
    while let Some((is_kept, number)) = ready.pop_first() {
        is_torn |= is_kept && !ready.is_empty();
        woven.extend(is_kept.then(|| nodes[number].0.clone()));
        for next in std::mem::take(&mut nodes[number].1) {
            nodes[next].2 -= 1;
            ready.extend((nodes[next].2 == 0).then_some((stays[next], next)));
        }
    }
    // One has moved lines past others.
    let circling = nodes.iter().zip(stays).filter(|((.., above), stays)| *above > 0 && *stays);
    is_torn |= circling.clone().next().is_some();
    woven.extend(circling.map(|((line, ..), _)| Line::clone(line)));
    (woven, is_torn)
}
