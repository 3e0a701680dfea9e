//! The text that a decision leaves: one side, every block, or a merge. Lines keep their writers.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use ogv_core::{Contender, EditId, Error, FileView, Proposal, Result, Side, error, split_lines};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::contest::{copied_lines, ends, require_sides, sides};
use crate::hunks::require_whole;
use crate::line::{Line, LineId, ending, ids, is_opaque, is_same_text, lines_of, own_lines};
use crate::merge::{merge_by, merge_lines};
use crate::rewrite::Rewrite;
use crate::{Grain, diff_lines};

/// How far around a line that comes back a decision spends, if the line may have had other places.
pub(crate) const OTHER_PLACES: u32 = 64;

/// What some stretches of a file should become.
pub(crate) struct Blend<'a> {
    pub rewrite: Rewrite<'a>,
    view: &'a FileView,
    /// What the decision settles. Only it can place the lines that these wrote.
    settled: FxHashSet<EditId>,
    /// The lines that are in the file, or will be.
    pub present: FxHashSet<LineId>,
    /// The lines that those only copy. Rival decisions may each have given one a place of its own.
    copied: FxHashSet<LineId>,
}

/// A side, ready to be compared.
struct Version<'a> {
    at: Range<u32>,
    base: Vec<Line<'a>>,
    lines: Vec<Line<'a>>,
    /// False for a lost decision. What that removed, it chose against, and nobody else has.
    removes: bool,
}

impl<'a> Version<'a> {
    fn of(view: &'a FileView, side: &'a Side) -> Self {
        Self {
            at: side.at.clone(),
            base: lines_of(view, &side.base),
            lines: lines_of(view, &side.lines),
            removes: true,
        }
    }
}

impl<'a> Blend<'a> {
    pub fn new(view: &'a FileView, settled: &[&Contender]) -> Self {
        let rewrite = Rewrite::new(view);
        let (present, edits) = (ids(&rewrite.standing).collect(), settled.iter());
        let copied = edits.clone().flat_map(|each| copied_lines(view, each)).collect();
        Self {
            view,
            rewrite,
            present,
            copied,
            settled: edits.map(|each| view.source(each.source).edit).collect(),
        }
    }

    /// Puts the versions of `taken` in place of their rivals'. Lines that others have since added beside the
    /// rivals' lines stay. `carried` has them, and the open edits under them.
    pub fn take(
        &mut self,
        taken: &[&'a Contender],
        carried: &[&Contender],
        rivals: &[&'a Contender],
    ) -> Result<()> {
        // Its sides also show the edits under it, of which a decision may have dropped or placed some.
        let mut hunks =
            Vec::from_iter(carried.iter().flat_map(|edit| sides(edit)).filter(|it| !it.own.is_empty()));
        hunks.sort_by_key(|side| side.at.start);
        let is_unknown = carried.iter().any(|edit| edit.proposal == Proposal::Omitted);
        let is_open = |side: &&Side| {
            let within = hunks[hunks.partition_point(|it| it.at.start < side.at.start)..].iter();
            is_unknown
                || !side.own.is_empty()
                || within.take_while(|it| it.at.start <= side.at.end).any(|it| it.at.end <= side.at.end)
        };
        let mut versions = Vec::new();
        for contender in taken {
            versions.extend(
                require_sides(contender)?.iter().filter(is_open).map(|it| Version::of(self.view, it)),
            );
        }
        self.replace(versions, rivals)
    }

    /// Puts back what stood before these applied edits.
    pub fn revert(&mut self, applied: &[&'a Contender]) -> Result<()> {
        let mut versions = Vec::new();
        for contender in applied {
            let reversed = require_sides(contender)?.iter().map(|side| Version::of(self.view, side));
            versions.extend(reversed.map(|it| Version { base: it.lines, lines: it.base, ..it }));
        }
        self.replace(versions, applied)
    }

    fn replace(&mut self, mut versions: Vec<Version<'a>>, rivals: &[&'a Contender]) -> Result<()> {
        versions.sort_by_key(|version| (version.at.start, version.at.end));
        for version in &versions {
            ids(self.rewrite.now(&version.at)?).for_each(|id| _ = self.present.remove(&id));
        }
        let mut theirs = Vec::from_iter(rivals.iter().flat_map(|rival| sides(rival)));
        theirs.sort_by_key(|side| side.at.start);
        let overlaps = |a: &Version, b: &Version| b.at.start < a.at.end || a.at == b.at;
        for group in versions.chunk_by(overlaps) {
            let (first, end) = (&group[0], group.iter().map(|version| version.at.end).max().unwrap_or(0));
            let (at, now) = (first.at.start..end, self.rewrite.now(&first.at)?);
            let mut within = theirs[theirs.partition_point(|it| it.at.start < at.start)..].iter();
            let mut lines = first.lines.clone();
            if let Some(rival) = within.next().filter(|rival| rival.at.end <= first.at.end)
                && !is_opaque(&self.view.lines)
                && !is_opaque(&rival.lines)
                && lines.iter().all(|line| line.blob.is_none() && !crate::is_binary(&line.text))
            {
                let mut contested = substitute(now, &first.at, &rival.at, &lines_of(self.view, &rival.lines));
                // The two may share lines, and those that have gone since are to come back.
                let (known, own) = (
                    FxHashSet::from_iter(ids(&first.base).chain(ids(now))),
                    FxHashSet::from_iter(ids(&lines)),
                );
                contested.retain(|line| line.id().is_none_or(|id| known.contains(&id) || !own.contains(&id)));
                let merged =
                    merge_by([&contested, now, &lines], |line| line, false, |_, _, own| Some(own.to_vec()));
                lines = merged.expect("every clash is settled");
            }
            lines.extend_from_slice(self.rewrite.now(&(first.at.end..end))?);
            // A decision or an undo may have put one of its lines somewhere else by now.
            lines.retain(|line| line.id().is_none_or(|id| self.present.insert(id)));
            let others = group[1..].iter().map(|version| (0..lines.len(), version));
            let lines = keep_blocks(&lines, others, false, &mut |id| self.present.insert(id));
            self.set(&at, &lines)?;
        }
        Ok(())
    }

    /// Adds the changes of all of `edits`, which have hunks: merged at a grain, or else with every block kept whole.
    pub fn combine(&mut self, edits: &[&'a Contender], grain: Option<Grain>) -> Result<()> {
        let (view, ends) = (self.view, ends(edits));
        let mut theirs = FxHashSet::default();
        if edits.iter().any(|edit| copied_lines(view, edit).next().is_some()) {
            // A line that it brings back may stand anywhere by now.
            require_whole(view)?;
            theirs.extend(
                edits
                    .iter()
                    .flat_map(|edit| sides(edit))
                    .flat_map(|it| own_lines(view, it))
                    .filter_map(|it| it.id()),
            );
        }
        let mut versions = Vec::new();
        for end in ends {
            for side in require_sides(end)? {
                if is_opaque(&view.lines) || is_opaque(&side.lines) {
                    return Err(clash("the file is binary or large"));
                }
                versions.push(Version {
                    removes: end.settles.is_empty() || end.claimed,
                    ..Version::of(view, side)
                });
            }
        }
        for (at, cluster) in clusters(versions) {
            let now = self.rewrite.now(&at)?;
            // Any other line is from an edit that it was built on, and that a decision has dropped.
            let is_open = |id: LineId| self.settled.contains(&id.0) || theirs.contains(&id);
            let lines = match grain {
                Some(grain) => {
                    let merged = merge_cluster(now, &at, &cluster, is_open, grain);
                    let mut merged = merged.ok_or_else(|| clash("their changes overlap"))?;
                    ids(now).for_each(|id| _ = self.present.remove(&id));
                    merged.retain(|line| line.id().is_none_or(|id| self.present.insert(id)));
                    merged
                }
                None => {
                    let within =
                        |it: &Version| (it.at.start - at.start) as usize..(it.at.end - at.start) as usize;
                    let (versions, ends_file) =
                        (cluster.iter().map(|it| (within(it), it)), at.end == view.total_lines);
                    keep_blocks(now, versions, ends_file, &mut |id| is_open(id) && self.present.insert(id))
                }
            };
            self.set(&at, &lines)?;
        }
        Ok(())
    }

    /// Makes the file into `merged`. Each line that a side of `shown` has, or `elsewhere` does, keeps its writer.
    pub fn write(
        &mut self,
        merged: &'a [u8],
        shown: &[&'a Contender],
        elsewhere: Vec<Line<'a>>,
    ) -> Result<()> {
        let view = self.view;
        let (changes, new) = (diff_lines(&view.lines.text, merged), Vec::from_iter(split_lines(merged)));
        let replaced = changes.iter().flat_map(|change| &self.rewrite.standing[change.before.clone()]);
        let replaced = Vec::from_iter(replaced.cloned());
        ids(&replaced).for_each(|id| _ = self.present.remove(&id));
        let all = shown.iter().flat_map(|each| sides(each));
        let offered = (all.clone().map(|side| (side, own_lines(view, side))))
            .chain(all.flat_map(|side| [&side.lines, &side.base].map(|lines| (side, lines_of(view, lines)))))
            .flat_map(|(side, lines)| lines.into_iter().map(|line| (line, Some(side.at.clone()))));
        let mut pool = Pool::default();
        for (line, from) in replaced.into_iter().chain(elsewhere).map(|line| (line, None)).chain(offered) {
            if line.id().is_some_and(|id| self.present.insert(id)) {
                pool.add(line, from);
            }
        }
        for change in changes {
            let mut lines: Vec<Line> = Vec::new();
            for &text in &new[change.after] {
                let (line, from) = pool.take(text, lines.last()).unwrap_or((Line::new(text), None));
                if let Some((id, at)) = line.id().zip(from) {
                    self.guard(id, &at);
                }
                lines.push(line);
            }
            self.rewrite.put(change.before.start as u32..change.before.end as u32, lines);
        }
        self.present = ids(&self.rewrite.standing).chain(self.rewrite.placed()).collect();
        Ok(())
    }

    /// Takes the sides of `edits` that nothing has changed, in the tree or in this decision. Gives the first
    /// line of each contested one that the decision has passed over.
    pub fn take_the_rest(&mut self, edits: &[&'a Contender]) -> Result<Vec<u32>> {
        let mut passed = Vec::new();
        for side in ends(edits).into_iter().flat_map(sides).filter(|side| !side.own.is_empty()) {
            let Version { at, base, mut lines, .. } = Version::of(self.view, side);
            let now = self.rewrite.now(&at)?;
            if self.rewrite.touches(&at) {
                continue;
            } else if now == base {
                ids(now).for_each(|id| _ = self.present.remove(&id));
                lines.retain(|line| line.id().is_none_or(|id| self.present.insert(id)));
                self.set(&at, &lines)?;
            } else {
                passed.push(at.start);
            }
        }
        Ok(passed)
    }

    /// The least that must be replaced, but all of a stretch in which a line comes back.
    fn set(&mut self, at: &Range<u32>, lines: &[Line<'a>]) -> Result<()> {
        let standing = FxHashSet::from_iter(ids(self.rewrite.now(at)?));
        ids(lines).filter(|id| !standing.contains(id)).for_each(|id| self.guard(id, at));
        self.rewrite.set(at, lines)
    }

    /// A line that a settled edit wrote comes only with that edit's one settling. Any other could come back twice,
    /// so this spends the gaps where another edit would put it.
    fn guard(&mut self, line: LineId, at: &Range<u32>) {
        if !self.settled.contains(&line.0) {
            let around = if self.copied.contains(&line) { OTHER_PLACES } else { 0 };
            let (first, count) = (self.view.first_line, self.rewrite.standing.len() as u32);
            self.rewrite
                .spend(at.start.saturating_sub(around).max(first)..(at.end + around).min(first + count));
        }
    }
}

/// Lines that a merged file may have taken, by their text without its ending, each with the stretch that it is from.
#[derive(Default)]
struct Pool<'a> {
    by_text: FxHashMap<Vec<u8>, VecDeque<LineId>>,
    unused: FxHashMap<LineId, (Line<'a>, Option<Range<u32>>)>,
}

impl<'a> Pool<'a> {
    fn key(text: &[u8]) -> &[u8] {
        &text[..text.len() - ending(text).map_or(0, <[u8]>::len)]
    }

    fn add(&mut self, line: Line<'a>, from: Option<Range<u32>>) {
        let Some(id) = line.id() else { return };
        self.by_text.entry(Self::key(&line.text).into()).or_default().push_back(id);
        self.unused.insert(id, (line, from));
    }

    /// Of equal lines, it prefers the one that came after `previous`.
    fn take(&mut self, text: &'a [u8], previous: Option<&Line>) -> Option<(Line<'a>, Option<Range<u32>>)> {
        let equal = self.by_text.get_mut(Self::key(text))?;
        while equal.pop_front_if(|id| !self.unused.contains_key(id)).is_some() {}
        let next = previous.and_then(Line::id).map(|(writer, number)| (writer, number + 1));
        let fits = |id: &LineId| self.unused.get(id).is_some_and(|(line, _)| is_same_text(&line.text, text));
        let id = next.into_iter().chain(equal.front().copied()).find(fits)?;
        self.unused.remove(&id).map(|(line, from)| (line.with_text(text), from))
    }
}

fn clash(cause: &str) -> Error {
    error!(Ambiguous, "the contenders cannot be merged, as {cause}"; "keep one, or give the merged file")
}

/// Groups versions by the stretches that they overlap or touch. Within a group they keep their order.
fn clusters(versions: Vec<Version>) -> Vec<(Range<u32>, Vec<Version>)> {
    let mut spans = Vec::from_iter(versions.iter().map(|version| version.at.clone()));
    spans.sort_by_key(|at| at.start);
    let mut clusters: Vec<(Range<u32>, Vec<Version>)> = Vec::new();
    for at in spans {
        match clusters.last_mut() {
            Some((last, _)) if at.start <= last.end => last.end = last.end.max(at.end),
            _ => clusters.push((at, Vec::new())),
        }
    }
    for version in versions {
        let index = clusters.partition_point(|(at, _)| at.end < version.at.start);
        clusters[index].1.push(version);
    }
    clusters
}

/// `now`, which is lines `at`, with `lines` in place of the lines `inner`.
fn substitute<'a>(
    now: &[Line<'a>],
    at: &Range<u32>,
    inner: &Range<u32>,
    lines: &[Line<'a>],
) -> Vec<Line<'a>> {
    [&now[..(inner.start - at.start) as usize], lines, &now[(inner.end - at.start) as usize..]].concat()
}

fn merge_cluster<'a>(
    now: &[Line<'a>],
    at: &Range<u32>,
    cluster: &[Version<'a>],
    is_open: impl Fn(LineId) -> bool,
    grain: Grain,
) -> Option<Vec<Line<'a>>> {
    let mut merged = now.to_vec();
    for version in cluster {
        let [base, theirs] =
            [&version.base, &version.lines].map(|lines| substitute(now, at, &version.at, lines));
        let known: FxHashSet<LineId> = ids(&base).chain(ids(now)).collect();
        if !ids(&theirs).all(|id| known.contains(&id) || is_open(id)) {
            return None;
        }
        merged = merge_lines(&base, &merged, &theirs, grain)?;
    }
    Some(merged)
}

/// `now`, without the lines that the versions remove, and with each of their new lines that `place` allows.
/// Each version comes with the part of `now` that it is a version of.
fn keep_blocks<'a: 'v, 'v>(
    now: &[Line<'a>],
    versions: impl Iterator<Item = (Range<usize>, &'v Version<'a>)>,
    ends_file: bool,
    place: &mut impl FnMut(LineId) -> bool,
) -> Vec<Line<'a>> {
    let places: FxHashMap<LineId, usize> = ids(now).zip(0..).collect();
    let (mut blocks, mut removed) = (BTreeMap::<usize, Vec<Line>>::new(), FxHashSet::default());
    for (within, Version { base, lines, removes, .. }) in versions {
        let (old, new) = (FxHashSet::from_iter(ids(base)), FxHashSet::from_iter(ids(lines)));
        // Without credit, each appender has rewritten a last line that lacked its newline.
        let ended =
            base.last().filter(|last| last.is_unfinished() && last.id().is_some_and(|id| !new.contains(&id)));
        let is_ended = |line: &Line| ended.is_some_and(|last| is_same_text(&last.text, &line.text));
        let mut stand_in =
            ended.and_then(|_| now.iter().position(is_ended)).filter(|_| lines.iter().any(is_ended));
        let mut lacks =
            base.iter().filter(|line| !(stand_in.is_some() && is_ended(line))).filter_map(Line::id);
        let lacks = Vec::from_iter(lacks.by_ref().filter(|id| !new.contains(id)));
        // Appenders keep contending for a file's last gap, but none wants the gap above the winner's lines.
        let goes_first = ends_file && within.end == now.len() && lacks.is_empty();
        removed.extend(lacks.into_iter().filter(|_| *removes));
        let (mut block, mut after) = (Vec::new(), within.start);
        for line in lines {
            let Some(id) = line.id() else { continue };
            match places.get(&id).copied().or_else(|| stand_in.take_if(|_| is_ended(line))) {
                Some(standing) => {
                    blocks.entry(standing).or_default().append(&mut block);
                    after = standing + 1;
                }
                None if !old.contains(&id) && place(id) => block.push(line.clone()),
                None => {}
            }
        }
        blocks.entry(if goes_first { after } else { within.end }).or_default().append(&mut block);
    }
    let mut kept = Vec::with_capacity(now.len());
    for at in 0..=now.len() {
        kept.extend(blocks.remove(&at).into_iter().flatten());
        kept.extend(now.get(at).filter(|line| line.id().is_none_or(|id| !removed.contains(&id))).cloned());
    }
    kept
}
