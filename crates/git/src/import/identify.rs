//! Works out which lines of the file Git's side is made of, from their text.
//!
//! Decisions go by identity. Keeping all removes the standing lines that a side's base has and the side lacks, and adds
//! the side's new lines unless they stand somewhere. So a line of people's is taken for an equal one of Git's only where
//! that cannot remove it.

use std::rc::Rc;

use ogv_edit::{Change, diff};
use rustc_hash::FxHashSet;

use super::blame::{Blame, Key, Line, Text, Writer};
use super::regions::{Comparison, Region, Unique, bare};

pub(super) type Lines<'a> = Vec<(&'a [u8], Line)>;

/// Each line of the three versions, as far as it is known.
pub(super) struct Identities<'a> {
    pub texts: &'a Comparison<'a>,
    pub taken: Vec<&'a Region>,
    pub base: Vec<Line>,
    ours: Vec<Line>,
    theirs: Vec<Line>,
    /// The lines that Git leaves where they are in the taken regions: their places in the base, and in its version.
    kept: Vec<(usize, usize)>,
    /// Git's own lines that it removes, and that a decision has left in another region than the base has them in.
    strayed: Vec<(usize, usize)>,
    used: FxHashSet<Key>,
}

impl<'a> Identities<'a> {
    /// Finds those that stand in the tree. `is_gits` says whether Git has had a line.
    pub fn new(texts: &'a Comparison<'a>, standing: &Blame, is_gits: impl Fn(&Line) -> bool) -> Self {
        let (taken, ours) = (texts.taken(), standing.lines());
        let kept = |it: &&Region| pairs(&texts.base, it.base.clone(), &texts.theirs, it.theirs.clone());
        let mut all = Self {
            texts,
            base: vec![Line::Lost; texts.base.len()],
            theirs: vec![Line::Lost; texts.theirs.len()],
            kept: taken.iter().flat_map(kept).collect(),
            strayed: Vec::new(),
            used: ours.iter().filter_map(Line::key).collect(),
            taken,
            ours,
        };
        let is_in_base = all.find_base(is_gits);
        all.find_moved(is_in_base);
        all
    }

    /// Gives, for each standing line, whether the base of its own region has it.
    fn find_base(&mut self, is_gits: impl Fn(&Line) -> bool) -> Vec<bool> {
        let (texts, kept) = (self.texts, FxHashSet::from_iter(self.kept.iter().map(|(base, _)| *base)));
        let (mut same, mut done) = (Vec::new(), (0, 0));
        for region in &texts.regions {
            same.extend((done.0..region.base.start).zip(done.1..));
            let is_clear = !texts.is_changed_here(region);
            let equal = pairs(&texts.base, region.base.clone(), &texts.ours, region.ours.clone()).into_iter();
            same.extend(
                equal.filter(|(base, ours)| is_clear || kept.contains(base) || is_gits(&self.ours[*ours])),
            );
            done = (region.base.end, region.ours.end);
        }
        same.extend((done.0..texts.base.len()).zip(done.1..));
        for line in &texts.unique {
            let Some((base, ours)) = line.base.zip(line.ours) else { continue };
            if line.theirs.is_some() || is_gits(&self.ours[ours]) {
                let region = &texts.regions[texts.regions.partition_point(|it| it.ours.end <= ours)];
                if region.base.contains(&base) {
                    same.push((base, ours));
                } else {
                    self.base[base] = self.standing_as(ours, texts.base[base]);
                    self.strayed.extend(line.theirs.is_none().then_some((base, ours)));
                }
            }
        }
        let mut is_in_base = vec![false; self.ours.len()];
        for (base, ours) in same {
            (self.base[base], is_in_base[ours]) = (self.standing_as(ours, texts.base[base]), true);
        }
        is_in_base
    }

    /// A line that Git moves or brings back may stand elsewhere already, and so may the equal lines around it.
    fn find_moved(&mut self, mut is_spoken_for: Vec<bool>) {
        let (texts, mut is_new) = (self.texts, vec![false; self.theirs.len()]);
        self.added().into_iter().for_each(|line| is_new[line] = true);
        let mut todo = Vec::from_iter(texts.unique.iter().filter_map(|it: &Unique| it.ours.zip(it.theirs)));
        while let Some((ours, theirs)) = todo.pop() {
            if is_spoken_for.get(ours) == Some(&false)
                && is_new.get(theirs) == Some(&true)
                && bare(texts.ours[ours]) == bare(texts.theirs[theirs])
            {
                (is_spoken_for[ours], is_new[theirs]) = (true, false);
                self.theirs[theirs] = self.standing_as(ours, texts.theirs[theirs]);
                todo.extend([(ours.wrapping_sub(1), theirs.wrapping_sub(1)), (ours + 1, theirs + 1)]);
            }
        }
    }

    fn standing_as(&self, line: usize, text: &[u8]) -> Line {
        with_text(&(self.texts.ours[line], self.ours[line].clone()), text)
    }

    /// The places of the lines that Git adds, and whose writers are not known yet.
    fn added(&self) -> Vec<usize> {
        let kept = FxHashSet::from_iter(self.kept.iter().map(|(_, theirs)| *theirs));
        let lines = self.taken.iter().flat_map(|region| region.theirs.clone());
        lines.filter(|line| !kept.contains(line) && self.theirs[*line].key().is_none()).collect()
    }

    /// The same for the base.
    pub fn missing(&self) -> Vec<usize> {
        let lines = self.taken.iter().flat_map(|region| region.base.clone());
        lines.filter(|line| self.base[*line].key().is_none()).collect()
    }

    /// Takes over the lines of a side that this one replaces, so that each stays its own commit's.
    pub fn inherit(&mut self, base: &Text, side: &Text) {
        let (missing, added) = (self.missing(), self.added());
        adopt(&mut self.base, &self.texts.base, missing, base, &mut self.used);
        adopt(&mut self.theirs, &self.texts.theirs, added, side, &mut self.used);
    }

    /// `found` has a guess for each line of the base.
    pub fn learn_base(&mut self, found: &[Line]) {
        let missing = self.missing();
        learn(&mut self.base, missing, found, &mut self.used);
    }

    /// `found` is what Git's history says of each line of its version.
    pub fn learn_theirs(&mut self, found: &[Line]) {
        let added = self.added();
        learn(&mut self.theirs, added, found, &mut self.used);
    }

    /// The base of a taken region. It starts with the lines that have strayed there, so that its side removes them.
    pub fn base_of(&self, region: &Region) -> Lines<'a> {
        let strayed = self.strayed.iter().filter(|(_, ours)| region.ours.contains(ours));
        let strayed = strayed.filter_map(|&(base, ours)| {
            let text =
                [self.texts.ours[ours], self.texts.base[base]].into_iter().find(|it| it.ends_with(b"\n"))?;
            Some((text, self.standing_as(ours, text)))
        });
        strayed.chain(region.base.clone().map(|at| (self.texts.base[at], self.base[at].clone()))).collect()
    }

    /// Git's lines in a taken region.
    pub fn side_of(&self, region: &Region) -> Lines<'a> {
        let (texts, first) = (self.texts, region.theirs.start);
        let mut lines =
            Vec::from_iter(region.theirs.clone().map(|at| (texts.theirs[at], self.theirs[at].clone())));
        let kept = self.kept[self.kept.partition_point(|(_, theirs)| *theirs < first)..].iter();
        for &(base, theirs) in kept.take_while(|(_, theirs)| *theirs < region.theirs.end) {
            lines[theirs - first].1 =
                with_text(&(texts.base[base], self.base[base].clone()), texts.theirs[theirs]);
        }
        lines
    }

    /// The file with other lines in each taken region, and where those are.
    pub fn file_with(&self, lines_of: impl Fn(&Region) -> Lines<'a>) -> (Lines<'a>, Vec<Change>) {
        let standing = |at: usize| (self.texts.ours[at], self.ours[at].clone());
        let (mut lines, mut changes, mut done) = (Vec::new(), Vec::new(), 0);
        for region in &self.taken {
            lines.extend((done..region.ours.start).map(standing));
            let first = lines.len();
            lines.extend(lines_of(region));
            changes.push(Change { before: region.ours.clone(), after: first..lines.len() });
            done = region.ours.end;
        }
        lines.extend((done..self.ours.len()).map(standing));
        (lines, changes)
    }
}

/// The places, among some of each, at which two versions have equal lines in the same order.
pub(super) fn pairs(
    old: &[&[u8]],
    old_places: impl IntoIterator<Item = usize>,
    new: &[&[u8]],
    new_places: impl IntoIterator<Item = usize>,
) -> Vec<(usize, usize)> {
    let (from, to) = (Vec::from_iter(old_places), Vec::from_iter(new_places));
    let changes = diff(from.iter().map(|&at| bare(old[at])), to.iter().map(|&at| bare(new[at])));
    let (mut pairs, mut done) = (Vec::new(), (0, 0));
    for Change { before, after } in
        changes.into_iter().chain([Change { before: from.len()..from.len(), after: 0..0 }])
    {
        pairs.extend(from[done.0..before.start].iter().copied().zip(to[done.1..].iter().copied()));
        done = (before.end, after.end);
    }
    pairs
}

/// Gives the `open` lines the identities of their equals in `known`, as far as those are not `used`.
fn adopt(lines: &mut [Line], texts: &[&[u8]], open: Vec<usize>, known: &Text, used: &mut FxHashSet<Key>) {
    let known = known.lines();
    let free = (0..known.len()).filter(|&at| known[at].1.key().is_some_and(|key| !used.contains(&key)));
    for (from, to) in pairs(&Vec::from_iter(known.iter().map(|it| it.0)), free, texts, open) {
        if known[from].1.key().is_some_and(|key| used.insert(key)) {
            lines[to] = with_text(&known[from], texts[to]);
        }
    }
}

fn learn(lines: &mut [Line], open: Vec<usize>, found: &[Line], used: &mut FxHashSet<Key>) {
    for at in open.into_iter().filter(|&at| found[at].key().is_none_or(|key| used.insert(key))) {
        lines[at] = found[at].clone();
    }
}

/// The same line, perhaps with a final newline more or less. It can then be credited, but not copied.
fn with_text((old, line): &(&[u8], Line), new: &[u8]) -> Line {
    match line {
        _ if *old == new => line.clone(),
        Line::By(writer, number) if old.ends_with(b"\n") != new.ends_with(b"\n") => {
            Line::By(Rc::new(Writer { source: writer.source.clone(), file: None }), *number)
        }
        _ => Line::Lost,
    }
}
