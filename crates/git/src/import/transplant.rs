//! Makes Git's change to a file on a version that it does not fit. It says nothing but that change: Git's earlier lines
//! may be in the tree by a decision, or have been dropped by one.

use std::ops::Range;

use ogv_core::{Cut, EditId, FileView, Result, Signed, Source, split_lines};
use ogv_edit::{Change, Draft, diff_lines};
use rustc_hash::{FxHashMap, FxHashSet};

use super::blame::{Blame, Line, Text};
use super::lines;

/// For each line of `before`, its place in `other`, if that still has it.
fn places(before: &[u8], other: &[u8]) -> Vec<Option<usize>> {
    // A last line is the same line once another follows it.
    let finished =
        |text: &[u8]| [text, if text.is_empty() || text.ends_with(b"\n") { b"" } else { b"\n" }].concat();
    let (before, other) = (&finished(before), &finished(other));
    let (mut places, mut next) = (Vec::new(), 0);
    for Change { before, after } in diff_lines(before, other) {
        places.extend((next..after.start).map(Some));
        places.extend(before.map(|_| None));
        next = after.end;
    }
    places.extend((next..split_lines(other).count()).map(Some));
    places
}

/// The file's text with a NUL in place of each line that Git has never had, so that no line of Git's is taken for it.
pub(super) fn known_to_git(view: &FileView, export: Option<&Cut>) -> Vec<u8> {
    let is_known = |writer: &Source| {
        writer.vouched.is_some() || export.is_some_and(|cut| cut.contains(writer.receipt.position))
    };
    let lines = split_lines(&view.lines.text).zip(view.authors(&view.lines));
    lines.flat_map(|(line, writer)| if is_known(writer) { line } else { b"\0\n" }).copied().collect()
}

/// Whether the change, made on `view`, would miss a line that it removes. Git has written that line again since, and
/// the view has the earlier one.
pub(super) fn is_stale(
    view: &FileView,
    (now, known): (&FileView, &[u8]),
    held: &[(EditId, Signed)],
    [before, after]: [&[u8]; 2],
) -> bool {
    let [old, standing] = [view, now].map(|view| {
        let lines =
            view.lines.origins.iter().flat_map(|run| (0..run.count).map(|at| (run.edit, run.start + at)));
        Vec::from_iter(lines.map(|(writer, number)| (view.source(writer).edit, number)))
    });
    let [had, has] = [&old, &standing].map(FxHashSet::from_iter);
    let (in_view, in_tree) = (places(before, &view.lines.text), places(before, known));
    let removed = diff_lines(before, after).into_iter().flat_map(|change| change.before);
    removed.filter_map(|line| Some((&old[in_view[line]?], &standing[in_tree[line]?]))).any(|(old, new)| {
        !has.contains(old) && !had.contains(new) && held.iter().all(|(edit, _)| *edit != old.0)
    })
}

/// The change from `before` to `after` in two parts, each as the text that it leaves: the stretches that the `known`
/// file can take, and those whose lines people have all replaced since `view`. `None` unless it has both.
pub(super) fn split(known: &[u8], view: &[u8], before: &[u8], after: &[u8]) -> Option<[Vec<u8>; 2]> {
    let (in_view, places) = (places(before, view), places(before, known));
    let [old, new] = [before, after].map(|text| Vec::from_iter(split_lines(text)));
    let clashes = |Change { before: Range { start, end }, after }: &Change| {
        let above = start.checked_sub(1).map_or(Some(0), |line| Some(places[line]? + 1));
        let below = places.get(*end).copied().unwrap_or(Some(split_lines(known).count()));
        places[*start..*end].iter().all(Option::is_none)
            && in_view[*start..*end].iter().any(Option::is_some)
            && (!after.is_empty() || above != below)
    };
    let (clashing, fitting): (Vec<_>, Vec<_>) = diff_lines(before, after).into_iter().partition(clashes);
    let with = |changes: Vec<Change>| {
        let (mut lines, mut done) = (Vec::new(), 0);
        for Change { before, after } in changes {
            lines.extend(old[done..before.start].iter().chain(&new[after]).copied());
            done = before.end;
        }
        [lines.concat(), old[done..].concat()].concat()
    };
    (!clashing.is_empty() && !fitting.is_empty()).then(|| [fitting, clashing].map(with))
}

/// `text` with the change, if that only removes lines which it has, and adds others next to one. Some may be gone
/// if `view`, the old version that [`onto`] would edit, lacks others that are still there.
pub(super) fn beside([text, known]: [&[u8]; 2], view: &[u8], before: &[u8], after: &[u8]) -> Option<Vec<u8>> {
    let (in_view, places, [own, new]) = (
        places(before, view),
        places(before, known),
        [text, after].map(|it| Vec::from_iter(split_lines(it))),
    );
    let changes = diff_lines(before, after);
    let mut removed = changes.iter().flat_map(|change| change.before.clone());
    let is_whole = removed.clone().all(|line| places[line].is_some());
    (is_whole || removed.any(|line| places[line].is_some() && in_view[line].is_none())).then_some(())?;
    let (mut lines, mut done) = (Vec::new(), 0);
    for Change { before: Range { start, end }, after } in changes {
        let present = Vec::from_iter(places[start..end].iter().flatten().copied());
        let at = match (present.first(), start.checked_sub(1)) {
            (Some(at), _) => Some(*at),
            (None, _) if after.is_empty() => continue,
            (None, None) => Some(0),
            (None, Some(above)) => {
                places[above].map(|at| at + 1).or(places.get(end).copied().unwrap_or(Some(own.len())))
            }
        }?;
        lines.extend(own.get(done..at)?.iter().chain(&new[after]));
        // What others have put between two of its lines stays.
        for pair in present.windows(2) {
            lines.extend(&own[pair[0] + 1..pair[1]]);
        }
        done = present.last().map_or(at, |place| place + 1);
    }
    lines.extend(&own[done..]);
    Some(joined(lines))
}

/// Git's two versions without those of its earlier changes to `view` that the `known` file does not have, and that
/// this change does not go on with. A decision has dropped them, so their removals must not be made again.
fn without_dropped(view: &[u8], known: &[u8], [before, after]: [&[u8]; 2]) -> [Vec<u8>; 2] {
    let [original, old, new] = [view, before, after].map(|text| Vec::from_iter(split_lines(text)));
    let (standing, changes) = (places(view, known), diff_lines(before, after));
    let mut counts = FxHashMap::<&[u8], [usize; 2]>::default();
    for (which, lines) in [&original, &old].into_iter().enumerate() {
        lines.iter().for_each(|line| counts.entry(line).or_default()[which] += 1);
    }
    // Git still has such a line, so to put it back would double it.
    let is_moved = |line: &&[u8]| counts[line] == [1, 1];
    let mut dropped = diff_lines(view, before);
    dropped.retain(|Change { before: removed, after: written }| {
        let near = changes[changes.partition_point(|it| it.before.end < written.start)..].iter();
        let goes_on = near.take_while(|it| it.before.start <= written.end).any(|it| {
            !written.is_empty() && it.before.start < written.end && written.start < it.before.end
                || new[it.after.clone()].iter().any(|line| original[removed.clone()].contains(line))
        });
        !goes_on
            && !original[removed.clone()].iter().any(is_moved)
            && standing[removed.clone()].iter().any(Option::is_some)
    });
    let restored = |changes: &[Change]| {
        let splices = dropped.iter().map(|it| (&it.after, &original[it.before.clone()]));
        let mut splices =
            Vec::from_iter(splices.chain(changes.iter().map(|it| (&it.before, &new[it.after.clone()]))));
        splices.sort_by_key(|(at, _)| (at.start, at.end));
        let (mut lines, mut done) = (Vec::new(), 0);
        for (at, with) in splices {
            lines.extend(old[done..at.start.max(done)].iter().chain(with));
            done = at.end.max(done);
        }
        joined(lines.into_iter().chain(&old[done..]))
    };
    [restored(&[]), restored(&changes)]
}

/// A line that was last gets its newline if another follows.
fn joined<'a>(lines: impl IntoIterator<Item = &'a &'a [u8]>) -> Vec<u8> {
    let mut text = Vec::new();
    for line in lines {
        text.extend(text.last().is_some_and(|last| *last != b'\n').then_some(b'\n'));
        text.extend_from_slice(line);
    }
    text
}

/// Drafts the change on an old view, over all that Git has changed there since. Of Git's earlier lines in those
/// stretches it repeats the ones that are `present`, as copies if it may refer to so new a view.
pub(super) fn onto(
    draft: &mut Draft,
    view: &FileView,
    (present, known): (&FileView, &[u8]),
    versions: [&[u8]; 2],
    may_copy: bool,
) -> Result<()> {
    let versions = without_dropped(&view.lines.text, known, versions);
    let [before, after] = versions.each_ref().map(|text| &text[..]);
    let standing = Text { bytes: present.lines.text.clone(), blame: Blame::of_view(present) };
    let (standing, new) = (standing.lines(), Vec::from_iter(split_lines(after)));
    let (in_view, in_after) = (places(before, &view.lines.text), places(before, after));
    let (in_present, from) = (places(before, known), places(after, before));
    // The lines that all three have part the stretches.
    let fixed = (0..in_view.len()).filter_map(|line| Some((line, in_view[line]?, in_after[line]?)));
    // A last line must be written again to gain or lose its newline.
    let [old, had] = [&view.lines.text[..], before].map(|text| Vec::from_iter(split_lines(text)));
    let fixed = fixed.filter(|&(_, own, gits)| old[own] == new[gits]);
    let end = (in_view.len(), view.total_lines as usize, new.len());
    let (mut lines, mut changes, mut start) = (Vec::new(), Vec::new(), (0, 0, 0));
    for stop in fixed.chain([end]) {
        if had[start.0..stop.0] != new[start.2..stop.2] {
            // Where it would also make the removals of a dropped change, it must have that change's lines too.
            let redoes = stop.1 - start.1 > in_view[start.0..stop.0].iter().flatten().count();
            let first = lines.len();
            lines.extend((start.2..stop.2).filter_map(|at| match from[at] {
                Some(old) if redoes && in_present[old].is_none() => Some((new[at], Line::Lost)),
                Some(old) => in_present[old].map(|place| {
                    let (text, line) = &standing[place];
                    (new[at], if may_copy && *text == new[at] { line.clone() } else { Line::Lost })
                }),
                None => Some((new[at], Line::Lost)),
            }));
            let change = Change { before: start.1..stop.1, after: first..lines.len() };
            changes.extend((!change.before.is_empty() || !change.after.is_empty()).then_some(change));
        }
        start = (stop.0 + 1, stop.1 + 1, stop.2 + 1);
    }
    lines::splice(draft, view, &lines, changes)
}
