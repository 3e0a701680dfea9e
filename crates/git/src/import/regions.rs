//! Compares a file three ways: the *base* that Git's change starts from, *ours* in the tree, and *theirs* in Git.

use std::ops::Range;

use ogv_core::split_lines;
use ogv_edit::{Change, changes_to_merge, diff, is_worded};
use rustc_hash::{FxHashMap, FxHashSet};

/// Some lines that one side has changed, or both have, in each version. An unchanged line stands between any two.
pub(super) struct Region {
    pub base: Range<usize>,
    pub ours: Range<usize>,
    pub theirs: Range<usize>,
}

/// Where each version has a line that is known by its text: none has it twice, and it has a letter or a digit.
#[derive(Clone, Copy)]
pub(super) struct Unique {
    pub base: Option<usize>,
    pub ours: Option<usize>,
    pub theirs: Option<usize>,
}

pub(super) struct Comparison<'a> {
    pub base: Vec<&'a [u8]>,
    pub ours: Vec<&'a [u8]>,
    pub theirs: Vec<&'a [u8]>,
    pub regions: Vec<Region>,
    /// Those in regions, that two versions have at least.
    pub unique: Vec<Unique>,
}

impl<'a> Comparison<'a> {
    pub fn new(base: &'a [u8], ours: &'a [u8], theirs: &'a [u8]) -> Self {
        let regions = regions(&changes_to_merge([base, ours, theirs]));
        let [base, ours, theirs] = [base, ours, theirs].map(|text| Vec::from_iter(split_lines(text)));
        let mut all = Self { unique: unique([&base, &ours, &theirs]), base, ours, theirs, regions };
        let unique = std::mem::take(&mut all.unique).into_iter();
        all.unique = unique.filter(|line| all.regions_of(line).iter().flatten().count() > 1).collect();
        all
    }

    /// Whether the tree has other lines there than the base.
    pub fn is_changed_here(&self, region: &Region) -> bool {
        self.base[region.base.clone()] != self.ours[region.ours.clone()]
    }

    fn is_new(&self, region: &Region) -> bool {
        let theirs = &self.theirs[region.theirs.clone()];
        *theirs != self.base[region.base.clone()] && *theirs != self.ours[region.ours.clone()]
    }

    /// The regions that Git's side takes in. Besides those that it changes, it has both ends of any move of which it has
    /// one, or keeping it would lose that line or double it.
    pub fn taken(&self) -> Vec<&Region> {
        let mut todo = Vec::from_iter((0..self.regions.len()).filter(|&at| self.is_new(&self.regions[at])));
        let mut linked = vec![Vec::new(); self.regions.len()];
        for ends @ [base, ours, theirs] in self.unique.iter().map(|line| self.regions_of(line)) {
            // Also if both sides have made that move, or Git would seem to remove the line.
            base.into_iter().for_each(|from| linked[from].extend(theirs));
            let ends = ends.into_iter().flatten().filter(|_| ours != theirs);
            ends.clone().for_each(|end| linked[end].extend(ends.clone()));
        }
        // Both sides have taken such a line out of its old place, which passes for one change made twice.
        for [base, ours, theirs] in self.unique.iter().map(|line| self.regions_of(line)) {
            todo.extend(ours.filter(|_| theirs.is_none() && ours != base));
        }
        let mut is_taken = vec![false; self.regions.len()];
        while let Some(at) = todo.pop() {
            is_taken[at] = true;
            todo.append(&mut linked[at]);
        }
        self.regions
            .iter()
            .zip(is_taken)
            .filter_map(|(region, is_taken)| is_taken.then_some(region))
            .collect()
    }

    /// The tree's text with Git's change, if that only adds lines wherever it clashes. Those go after the tree's.
    pub fn with_both(&self) -> Option<Vec<u8>> {
        let (mut lines, mut done) = (Vec::<&[u8]>::new(), 0);
        let taken = self.taken();
        let replaced = taken.iter().filter(|region| !self.is_changed_here(region));
        let replaced = FxHashSet::from_iter(replaced.flat_map(|region| region.ours.clone()));
        // A line that both have stands once: where the tree has it, unless Git's change takes it from there.
        let staying = self.unique.iter().filter(|line| line.ours.is_some_and(|at| !replaced.contains(&at)));
        let staying = FxHashSet::from_iter(staying.filter_map(|line| line.theirs));
        let lacked = |at: usize| (!staying.contains(&at)).then_some(self.theirs[at]);
        for region in taken {
            let (ours, theirs) = (&self.ours[region.ours.clone()], &self.theirs[region.theirs.clone()]);
            lines.extend(&self.ours[std::mem::replace(&mut done, region.ours.end)..region.ours.start]);
            if !self.is_changed_here(region) {
                lines.extend(region.theirs.clone().filter_map(lacked));
                continue;
            }
            let changes = diff(
                self.base[region.base.clone()].iter().map(|it| bare(it)),
                theirs.iter().map(|it| bare(it)),
            );
            if changes.is_empty() || changes.iter().any(|change| !change.before.is_empty()) {
                return None;
            }
            let added = changes.into_iter().flat_map(|change| change.after);
            lines.extend(ours.iter().copied().chain(added.filter_map(|at| lacked(region.theirs.start + at))));
        }
        lines.extend(&self.ours[done..]);
        let ending =
            if lines.first().is_some_and(|line| line.ends_with(b"\r\n")) { &b"\r\n"[..] } else { b"\n" };
        let last = lines.pop();
        let finished =
            lines.into_iter().flat_map(|line| [line, if line.ends_with(b"\n") { b"" } else { ending }]);
        Some(Vec::from_iter(finished.chain(last)).concat())
    }

    /// Whether people have moved a line into a [taken](Self::taken) region, or out of one.
    pub fn has_moves(&self) -> bool {
        let taken = FxHashSet::from_iter(self.taken().into_iter().map(|region| region.base.start));
        let is_taken = |at: &usize| taken.contains(&self.regions[*at].base.start);
        self.unique.iter().map(|line| self.regions_of(line)).any(|ends @ [base, ours, theirs]| {
            ours.is_some() && ours != base.or(theirs) && ends.iter().flatten().any(is_taken)
        })
    }

    /// Whether another version of the file has just Git's lines in one of these regions.
    pub fn is_made_in(&self, version: &[u8], regions: &[&Region]) -> bool {
        let (base, theirs) = (self.base.concat(), self.theirs.concat());
        let other = Comparison::new(&base, version, &theirs);
        let mut met = other.regions.iter().filter(|it| regions.iter().any(|own| own.base == it.base));
        met.any(|it| other.ours[it.ours.clone()] == other.theirs[it.theirs.clone()])
    }

    pub fn clashes(&self) -> bool {
        self.taken().iter().any(|region| self.is_changed_here(region))
    }

    /// The places in Git's version of the lines that both sides have added in one region.
    pub fn added_by_both(&self) -> FxHashSet<usize> {
        let is_shared =
            |line: &&Unique| matches!(self.regions_of(line), [None, ours, theirs] if ours == theirs);
        self.unique.iter().filter(is_shared).filter_map(|line| line.theirs).collect()
    }

    fn regions_of(&self, line: &Unique) -> [Option<usize>; 3] {
        let find = |line: Option<usize>, lines: fn(&Region) -> &Range<usize>| {
            let line = line?;
            let at = self.regions.partition_point(|region| lines(region).end <= line);
            lines(self.regions.get(at)?).contains(&line).then_some(at)
        };
        [find(line.base, |it| &it.base), find(line.ours, |it| &it.ours), find(line.theirs, |it| &it.theirs)]
    }
}

fn regions(changes: &[Vec<Change>; 2]) -> Vec<Region> {
    let mut spans = Vec::from_iter(changes.iter().flatten().map(|change| change.before.clone()));
    spans.sort_by_key(|span| span.start);
    spans.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        last.end = if touches { last.end.max(next.end) } else { last.end };
        touches
    });
    let region = |base: Range<usize>| {
        let [ours, theirs] = changes.each_ref().map(|changes| {
            let shifted = |line: usize, earlier: usize| {
                changes[..earlier].last().map_or(line, |last| last.after.end + line - last.before.end)
            };
            shifted(base.start, changes.partition_point(|it| it.before.end < base.start))
                ..shifted(base.end, changes.partition_point(|it| it.before.end <= base.end))
        });
        Region { base, ours, theirs }
    };
    spans.into_iter().map(region).collect()
}

fn unique(versions: [&[&[u8]]; 3]) -> Vec<Unique> {
    let mut found = FxHashMap::<&[u8], ([Option<usize>; 3], bool)>::default();
    for (version, lines) in versions.into_iter().enumerate() {
        for (at, line) in lines.iter().enumerate().filter(|(_, line)| is_worded(line)) {
            let (places, is_repeated) = found.entry(bare(line)).or_default();
            *is_repeated |= places[version].replace(at).is_some();
        }
    }
    let mut places = Vec::from_iter(found.into_values().filter(|it| !it.1).map(|it| it.0));
    places.sort_unstable();
    places.into_iter().map(|[base, ours, theirs]| Unique { base, ours, theirs }).collect()
}

/// A base that was merged with an export has a line twice if both sides had moved it. If each has since chosen the other's
/// place, they would seem to remove a copy each. So of a line that these versions have once, the base keeps only Git's.
pub(super) fn without_doubles(base: &[u8], [imported, ours, theirs]: [&[u8]; 3]) -> Vec<u8> {
    let [base, imported, ours, theirs] =
        [base, imported, ours, theirs].map(|text| Vec::from_iter(split_lines(text)));
    let once = unique([&imported, &ours, &theirs]).into_iter().filter_map(|line| line.ours.and(line.theirs));
    let mut counts = FxHashMap::from_iter(once.map(|at| (bare(theirs[at]), 0)));
    base.iter().for_each(|line| _ = counts.entry(bare(line)).and_modify(|count| *count += 1));
    let mut lines = base.clone();
    for at in diff(base.iter().copied(), theirs.iter().copied()).into_iter().flat_map(|change| change.before)
    {
        if let Some(count @ 2..) = counts.get_mut(bare(base[at])) {
            (*count, lines[at]) = (*count - 1, b"");
        }
    }
    lines.concat()
}

/// A line without its ending. A last line is the same line once another follows it.
pub(super) fn bare(line: &[u8]) -> &[u8] {
    line.strip_suffix(b"\r\n").or(line.strip_suffix(b"\n")).unwrap_or(line)
}

#[test]
fn a_joined_list_has_each_line_once_that_neither_side_removed() {
    use rand::prelude::*;
    let mut joined_lists = 0;
    for seed in 0..20_000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let base = Vec::from_iter((0..rng.gen_range(1..7)).map(|number| format!("old {number}\n")));
        let [ours, theirs] = ["ours", "theirs"].map(|side| {
            let mut lines = base.clone();
            for number in 0..rng.gen_range(1..4) {
                let line = match rng.gen_range(0..4) {
                    0 => lines.remove(rng.gen_range(0..lines.len())),
                    1 => format!("either {number}\n"),
                    _ => format!("{side} {number}\n"),
                };
                lines.insert(rng.gen_range(0..=lines.len()), line);
            }
            lines.concat().into_bytes()
        });
        let Some(joined) = Comparison::new(base.concat().as_bytes(), &ours, &theirs).with_both() else {
            continue;
        };
        let expected = std::collections::BTreeSet::from_iter(split_lines(&ours).chain(split_lines(&theirs)));
        let mut lines = Vec::from_iter(split_lines(&joined));
        lines.sort_unstable();
        let texts = [&ours, &theirs, &joined].map(|text| String::from_utf8_lossy(text));
        assert!(lines.into_iter().eq(expected), "seed {seed}: {base:?} {texts:?}");
        joined_lists += 1;
    }
    assert!(joined_lists > 10_000, "{joined_lists}");
}
