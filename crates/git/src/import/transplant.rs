//! Makes Git's change to a file on a version that it does not fit. It says nothing but that change: Git's earlier lines
//! may be in the tree by a decision, or have been dropped by one.

use std::ops::Range;

use ogv_core::{FileView, Result, split_lines};
use ogv_edit::{Change, Draft, diff_lines};

use super::blame::{Blame, Line, Text};
use super::lines;

/// For each line of `before`, its place in `other`, if that still has it.
fn places(before: &[u8], other: &[u8]) -> Vec<Option<usize>> {
    let (mut places, mut next) = (Vec::new(), 0);
    for Change { before, after } in diff_lines(before, other) {
        places.extend((next..after.start).map(Some));
        places.extend(before.map(|_| None));
        next = after.end;
    }
    places.extend((next..split_lines(other).count()).map(Some));
    places
}

/// `text` with the change, if that only removes lines which it has, and adds others next to one.
pub(super) fn beside(text: &[u8], before: &[u8], after: &[u8]) -> Option<Vec<u8>> {
    let (places, [own, new]) =
        (places(before, text), [text, after].map(|it| Vec::from_iter(split_lines(it))));
    let (mut lines, mut done) = (Vec::new(), 0);
    for Change { before: Range { start, end }, after } in diff_lines(before, after) {
        let at = match start.checked_sub(1) {
            _ if start < end => places[start],
            None => Some(0),
            Some(above) => {
                places[above].map(|at| at + 1).or(places.get(end).copied().unwrap_or(Some(own.len())))
            }
        }?;
        (start..end).zip(at..).all(|(line, place)| places[line] == Some(place)).then_some(())?;
        lines.extend(own.get(done..at)?.iter().chain(&new[after]));
        done = at + end - start;
    }
    lines.extend(&own[done..]);
    let mut text = Vec::new();
    for line in lines {
        text.extend(text.last().is_some_and(|last| *last != b'\n').then_some(b'\n'));
        text.extend_from_slice(line);
    }
    Some(text)
}

/// Drafts the change on an old view, over all that Git has changed there since. Of Git's earlier lines in those
/// stretches it repeats the ones that are `present`, as copies if it may refer to so new a view.
pub(super) fn onto(
    draft: &mut Draft,
    view: &FileView,
    present: &FileView,
    [before, after]: [&[u8]; 2],
    may_copy: bool,
) -> Result<()> {
    let standing = Text { bytes: present.lines.text.clone(), blame: Blame::of_view(present) };
    let (standing, new) = (standing.lines(), Vec::from_iter(split_lines(after)));
    let (in_view, in_after) = (places(before, &view.lines.text), places(before, after));
    let (in_present, from) = (places(before, &present.lines.text), places(after, before));
    // The lines that all three have part the stretches.
    let fixed = (0..in_view.len()).filter_map(|line| Some((line, in_view[line]?, in_after[line]?)));
    let end = (in_view.len(), view.total_lines as usize, new.len());
    let (mut lines, mut changes, mut start) = (Vec::new(), Vec::new(), (0, 0, 0));
    for stop in fixed.chain([end]) {
        if in_after[start.0..stop.0].contains(&None) || from[start.2..stop.2].contains(&None) {
            let first = lines.len();
            lines.extend((start.2..stop.2).filter_map(|at| {
                match from[at] {
                    Some(old) => in_present[old].map(|place| {
                        (new[at], if may_copy { standing[place].1.clone() } else { Line::Lost })
                    }),
                    None => Some((new[at], Line::Lost)),
                }
            }));
            let change = Change { before: start.1..stop.1, after: first..lines.len() };
            changes.extend((!change.before.is_empty() || !change.after.is_empty()).then_some(change));
        }
        start = (stop.0 + 1, stop.1 + 1, stop.2 + 1);
    }
    lines::splice(draft, view, &lines, changes)
}
