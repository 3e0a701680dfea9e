//! The text that a decision leaves: one side, every block, or a merge. Lines keep their authors.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use ogv_core::{
    Code, Contender, Error, FileView, Piece, Proposal, Result, Side, SourceIx, Span, split_lines,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Grain;
use crate::contest::{require_sides, sides};
use crate::diff::diff;
use crate::hunks::{FileDraft, Replacement, require_lines, require_whole};
use crate::line::{Line, Origin, is_opaque, join, lines_of, own_lines};
use crate::merge::{merge_by, merge_lines};

/// What some stretches of a file should become.
pub(crate) struct Blend<'a> {
    view: &'a FileView,
    /// The view's lines.
    standing: Vec<Line<'a>>,
    /// In order, and not overlapping.
    stretches: Vec<(Range<u32>, Vec<Line<'a>>)>,
    /// Lines that come back, and that no edit which the decision settles wrote.
    revived: FxHashSet<Origin>,
}

impl<'a> Blend<'a> {
    pub fn new(view: &'a FileView) -> Self {
        Self { view, standing: lines_of(&view.lines), stretches: Vec::new(), revived: FxHashSet::default() }
    }

    /// Puts a held edit's version in place of its rivals'. Lines that others have since added beside the
    /// rivals' lines stay.
    pub fn take(
        mut self,
        taken: &'a Contender,
        carried: &[&Contender],
        rivals: &[&'a Contender],
    ) -> Result<Self> {
        // Its sides also show the edits under it, of which a decision may have dropped or placed some.
        let is_open = |side: &&Side| {
            let has_hunk = |edit: &&Contender| {
                edit.proposal == Proposal::Omitted
                    || sides(edit).iter().any(|inner| !inner.own.is_empty() && covers(side, inner))
            };
            !side.own.is_empty() || carried.iter().any(has_hunk)
        };
        let taken_sides = Vec::from_iter(require_sides(taken)?.iter().filter(is_open));
        // It may have lines of other edits, which a decision or an undo has put somewhere else by now.
        let mut elsewhere = FxHashSet::default();
        if taken_sides.iter().flat_map(|side| &side.lines.origins).any(|run| run.edit != taken.source) {
            let numbered = (self.view.first_line..).zip(&self.standing);
            let outside = numbered.filter(|(at, _)| !taken_sides.iter().any(|side| side.at.contains(at)));
            elsewhere.extend(outside.filter_map(|(_, line)| line.origin));
        }
        let settled = FxHashSet::from_iter(carried.iter().map(|edit| edit.source));
        let mut placed = FxHashSet::default();
        for side in taken_sides {
            let (now, mut lines) = (self.stretch(&side.at)?, lines_of(&side.lines));
            lines.retain(|line| line.origin.is_none_or(|origin| !elsewhere.contains(&origin)));
            if let Some(rival) =
                rivals.iter().flat_map(|rival| sides(rival)).find(|other| covers(side, other))
                && ![&self.view.lines, &side.lines, &rival.lines].into_iter().any(is_opaque)
            {
                let contested = substitute(now, &side.at, &rival.at, lines_of(&rival.lines));
                let merged =
                    merge_by([&contested, now, &lines], |line| line, false, |_, _, own| Some(own.to_vec()));
                lines = merged.expect("every clash is settled");
            }
            // An earlier decision may have brought back a line that this side has too.
            lines.retain(|line| line.origin.is_none_or(|origin| placed.insert(origin)));
            let standing = FxHashSet::from_iter(origins(now));
            self.revived
                .extend(origins(&lines).filter(|it| !standing.contains(it) && !settled.contains(&it.0)));
            self.stretches.push((side.at.clone(), lines));
        }
        Ok(self)
    }

    /// Adds the changes of all of `originals`: merged at a grain, or else with every block kept whole.
    pub fn combine(mut self, originals: &[&'a Contender], grain: Option<Grain>) -> Result<Self> {
        let mut unplaced = FxHashSet::default();
        for original in originals {
            let own = require_sides(original)?.iter().flat_map(own_lines);
            unplaced.extend(own.filter_map(|line| line.origin));
        }
        if originals.iter().any(|original| copies_lines(original)) {
            // A line that it brings back may stand anywhere by now.
            require_whole(self.view)?;
            origins(&self.standing).for_each(|origin| _ = unplaced.remove(&origin));
        }
        for (at, cluster) in clusters(originals) {
            if is_opaque(&self.view.lines) || cluster.iter().any(|side| is_opaque(&side.lines)) {
                return Err(clash("the file is binary or large"));
            }
            let now = self.stretch(&at)?;
            let lines = match grain {
                Some(grain) => merge_cluster(now, &at, &cluster, &unplaced, grain),
                None => Some(keep_blocks(now, &at, &cluster, &mut unplaced, self.view.total_lines)),
            };
            self.stretches.push((at, lines.ok_or_else(|| clash("their changes overlap"))?));
        }
        Ok(self)
    }

    /// The least that must be replaced, but all of a stretch in which a line comes back. Any other edit that
    /// revives that line spends one of the stretch's gaps, so only one of them can apply.
    pub fn replacements(self, draft: &mut FileDraft) -> Vec<Replacement> {
        let (mut replacements, first) = (Vec::new(), self.view.first_line);
        for (at, mut lines) in self.stretches {
            let revives = origins(&lines).any(|origin| self.revived.contains(&origin));
            let followed = lines.len().saturating_sub(usize::from(at.end == self.view.total_lines));
            lines[..followed].iter_mut().for_each(Line::finish);
            if revives {
                replacements.push(Replacement { at, pieces: pieces(self.view, draft, &lines) });
                continue;
            }
            let now = &self.standing[(at.start - first) as usize..(at.end - first) as usize];
            for change in diff(now.iter().map(|line| line.origin), lines.iter().map(|line| line.origin)) {
                replacements.push(Replacement {
                    at: at.start + change.before.start as u32..at.start + change.before.end as u32,
                    pieces: pieces(self.view, draft, &lines[change.after]),
                });
            }
        }
        replacements
    }

    fn stretch(&self, at: &Range<u32>) -> Result<&[Line<'a>]> {
        let first = self.view.first_line;
        if at.start < first || (at.end - first) as usize > self.standing.len() {
            require_lines(self.view, at)?;
        }
        Ok(&self.standing[(at.start - first) as usize..(at.end - first) as usize])
    }
}

/// Whether its own hunks bring back lines that others wrote, as an undo's do.
pub(crate) fn copies_lines(contender: &Contender) -> bool {
    let mut own = sides(contender).iter().flat_map(own_lines);
    own.any(|line| line.origin.is_some_and(|(writer, _)| writer != contender.source))
}

fn covers(outer: &Side, inner: &Side) -> bool {
    outer.at.start <= inner.at.start && inner.at.end <= outer.at.end
}

fn clash(cause: &str) -> Error {
    let message = format!("the contenders cannot be merged, as {cause}; keep one, or give the merged file");
    Error::new(Code::Ambiguous, message)
}

/// The sides that hold the originals' own hunks, grouped by the stretches that they overlap or touch.
/// Within a group they keep the order of `originals`.
fn clusters<'a>(originals: &[&'a Contender]) -> Vec<(Range<u32>, Vec<&'a Side>)> {
    let own = |contender: &'a Contender| sides(contender).iter().filter(|side| !side.own.is_empty());
    let mut built_on: FxHashMap<SourceIx, Vec<&Side>> = FxHashMap::default();
    for &original in originals {
        for &earlier in &original.builds_on {
            built_on.entry(earlier).or_default().extend(own(original));
        }
    }
    let mut all = Vec::new();
    for &original in originals {
        // A later edit's side shows this one's lines as that edit left them.
        let later = built_on.get(&original.source).map_or(&[][..], Vec::as_slice);
        let shown = |side: &Side| later.iter().any(|by| covers(by, side));
        all.extend(own(original).filter(|side| !shown(side)));
    }
    let mut spans = Vec::from_iter(all.iter().map(|side| side.at.clone()));
    spans.sort_by_key(|at| at.start);
    let mut clusters: Vec<(Range<u32>, Vec<&Side>)> = Vec::new();
    for at in spans {
        match clusters.last_mut() {
            Some((last, _)) if at.start <= last.end => last.end = last.end.max(at.end),
            _ => clusters.push((at, Vec::new())),
        }
    }
    for side in all {
        let index = clusters.partition_point(|(at, _)| at.end < side.at.start);
        clusters[index].1.push(side);
    }
    clusters
}

/// `now`, which is lines `at`, with `lines` in place of the lines `inner`.
fn substitute<'a>(
    now: &[Line<'a>],
    at: &Range<u32>,
    inner: &Range<u32>,
    lines: Vec<Line<'a>>,
) -> Vec<Line<'a>> {
    [&now[..(inner.start - at.start) as usize], &lines, &now[(inner.end - at.start) as usize..]].concat()
}

fn origins(lines: &[Line]) -> impl Iterator<Item = Origin> {
    lines.iter().filter_map(|line| line.origin)
}

fn merge_cluster<'a>(
    now: &[Line<'a>],
    at: &Range<u32>,
    cluster: &[&'a Side],
    open: &FxHashSet<Origin>,
    grain: Grain,
) -> Option<Vec<Line<'a>>> {
    let mut merged = now.to_vec();
    for side in cluster {
        let [base, theirs] =
            [&side.base, &side.lines].map(|lines| substitute(now, at, &side.at, lines_of(lines)));
        // Any other line is from an edit that it was built on, and that a decision has dropped.
        let known: FxHashSet<Origin> = origins(&base).chain(origins(now)).collect();
        if !origins(&theirs).all(|origin| known.contains(&origin) || open.contains(&origin)) {
            return None;
        }
        merged = merge_lines(&base, &merged, &theirs, grain)?;
    }
    Some(merged)
}

/// Each line of `unplaced` is placed once, and no other line is added.
fn keep_blocks<'a>(
    now: &[Line<'a>],
    at: &Range<u32>,
    cluster: &[&'a Side],
    unplaced: &mut FxHashSet<Origin>,
    total_lines: u32,
) -> Vec<Line<'a>> {
    let places: FxHashMap<Origin, usize> = origins(now).zip(0..).collect();
    let mut is_new =
        |line: &Line| line.origin.is_some_and(|it| !places.contains_key(&it) && unplaced.remove(&it));
    let (insertions, others): (Vec<&Side>, Vec<&Side>) =
        cluster.iter().partition(|side| side.base.origins.is_empty());
    let mut blocks: BTreeMap<usize, Vec<Line>> = BTreeMap::new();
    for side in insertions {
        // Appenders keep contending for a file's last gap, but none wants the gap above the winner's lines.
        let edge = if side.at.end == total_lines { side.at.start } else { side.at.end };
        let mut place = (edge - at.start) as usize;
        for line in lines_of(&side.lines) {
            match line.origin.and_then(|origin| places.get(&origin)) {
                Some(standing) => place = standing + 1,
                None if is_new(&line) => blocks.entry(place).or_default().push(line),
                None => {}
            }
        }
    }
    let mut kept = now.to_vec();
    for (place, block) in blocks.into_iter().rev() {
        kept.splice(place..place, block);
    }
    for side in others {
        let (base, mut theirs) = (lines_of(&side.base), lines_of(&side.lines));
        let old: FxHashSet<Origin> = origins(&base).collect();
        let standing = |origin| old.contains(&origin) || places.contains_key(&origin);
        theirs.retain(|line| line.origin.is_some_and(standing) || is_new(line));
        let [base, theirs] = [base, theirs].map(|lines| substitute(now, at, &side.at, lines));
        let both = |_: &[Line], ours: &[Line<'a>], theirs: &[Line<'a>]| {
            Some(
                ours.iter()
                    .chain(theirs.iter().filter(|line| !line.origin.is_some_and(standing)))
                    .cloned()
                    .collect(),
            )
        };
        kept = merge_by([&base, &kept, &theirs], |line| line, false, both).expect("every clash is settled");
    }
    kept
}

/// Turns each new line that one of `contenders` has too into a copy, so that it keeps its author.
pub(crate) fn credit<'a>(
    view: &FileView,
    draft: &mut FileDraft,
    replacements: &mut [Replacement],
    contenders: impl Iterator<Item = &'a Contender> + Clone,
) {
    let all = contenders.flat_map(sides);
    let candidates = all.clone().flat_map(own_lines).chain(all.flat_map(|side| lines_of(&side.base)));
    let (mut seen, mut written) = (FxHashSet::default(), FxHashMap::<_, VecDeque<Origin>>::default());
    for line in candidates.filter(|line| seen.insert(line.origin)) {
        written.entry(line.text).or_default().extend(line.origin);
    }
    for replacement in replacements {
        let [Piece::Text(text)] = &replacement.pieces[..] else { continue };
        let mut lines: Vec<Line> = Vec::new();
        for text in split_lines(text) {
            let follows = lines.last().and_then(|line| line.origin).map(|(edit, number)| (edit, number + 1));
            let origin = written.get_mut(text).and_then(|unused| {
                unused.remove(unused.iter().position(|&origin| Some(origin) == follows).unwrap_or(0))
            });
            lines.push(Line { text: text.into(), origin });
        }
        replacement.pieces = pieces(view, draft, &lines);
    }
}

fn pieces(view: &FileView, draft: &mut FileDraft, lines: &[Line]) -> Vec<Piece> {
    let runs = lines.chunk_by(|a, b| a.origin.map(|(edit, number)| (edit, number + 1)) == b.origin);
    let piece = |run: &[Line]| match run[0].origin {
        Some((edit, start)) => {
            Piece::Copy(Span { edit: draft.refer(view, edit), start, count: run.len() as u32 })
        }
        None => Piece::Text(Bytes::from(join(run))),
    };
    runs.map(piece).collect()
}
