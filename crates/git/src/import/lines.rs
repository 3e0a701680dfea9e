//! Gives a file the lines that a commit calls for, each with its writer.

use std::ops::Range;

use bytes::Bytes;
use ogv_core::{Credit, FileView, Piece, Result, Span, count_lines, limits};
use ogv_edit::{Change, Draft, diff, lacks_lines};
use rustc_hash::{FxHashMap, FxHashSet};

use super::blame::{Blame, Line, Text, is_text};

type Lines<'a> = [(&'a [u8], Line)];

/// More than a hunk, a credit or a run of spent gaps takes.
const RUN_BYTES: usize = 256;
/// Counted for each line beside its text, which bounds their number too.
const LINE_BYTES: usize = 8;

/// `standing` with a side commit's change, as far as that still fits it. `parents` are the versions that the commit
/// made `after` from.
pub(super) fn replay(standing: &Text, parents: &[Blame], after: &Text) -> Text {
    let keys = |blame: &Blame| FxHashSet::from_iter(blame.lines().iter().filter_map(Line::key));
    let (kept, present) = (keys(&after.blame), keys(&standing.blame));
    let parents = Vec::from_iter(parents.iter().map(keys));

    let (mut added, mut anchor) = (FxHashMap::<_, Vec<_>>::default(), None);
    for (text, line) in after.lines() {
        match line.key() {
            Some(key) if present.contains(&key) => anchor = Some(key),
            _ if matches!(line, Line::New(_)) => added.entry(anchor).or_default().push((text, line)),
            _ => {}
        }
    }
    let is_removed =
        |key| !kept.contains(&key) && !parents.is_empty() && parents.iter().all(|it| it.contains(&key));
    let mut target = added.remove(&None).unwrap_or_default();
    for (text, line) in standing.lines() {
        let key = line.key();
        target.extend((!key.is_some_and(is_removed)).then_some((text, line)));
        target.extend(added.remove(&key).unwrap_or_default());
    }
    // Each side may end the file without a newline, and only one of those lines can be last.
    let last = target.pop();
    target.retain(|(text, _)| text.ends_with(b"\n"));
    target.extend(last);
    Text::of(&target)
}

/// Whether a change to `parent` is one to this file, and not to another that had its path in some other history.
pub(super) fn is_related(standing: &Blame, parent: &Blame) -> bool {
    let writers = |blame: &Blame| {
        Vec::from_iter(blame.runs().iter().filter_map(|run| run.0.key()).map(|key| (key.0, key.1)))
    };
    let (own, theirs) = (FxHashSet::from_iter(writers(standing)), writers(parent));
    own.is_empty() || theirs.is_empty() || theirs.iter().any(|writer| own.contains(writer))
}

/// Drafts the change from `standing`, which is what `view` holds, to `target`. Returns false if one edit may not hold that.
pub(super) fn change(draft: &mut Draft, view: &FileView, standing: &Text, target: &Text) -> Result<bool> {
    let (old, new) = (standing.lines(), target.lines());
    let changes = differences(&old, &new);
    let fits = is_text(&standing.bytes) && is_text(&target.bytes) || fits(view, &new, &changes);
    if fits { splice(draft, view, &new, changes).map(|()| true) } else { Ok(false) }
}

fn fits(view: &FileView, new: &Lines, changes: &[Change]) -> bool {
    let written =
        changes.iter().flat_map(|it| &new[it.after.clone()]).map(|(text, _)| text.len() + LINE_BYTES);
    let runs = |lines: &Lines| lines.chunk_by(|a, b| a.1.is_followed_by(&b.1)).count();
    let spent = changes.iter().map(|it| it.before.len()).sum::<usize>().min(view.gaps.len());
    let runs = spent + changes.iter().map(|it| 1 + runs(&new[it.after.clone()])).sum::<usize>();
    let removed = changes.iter().map(|it| it.before.len() * LINE_BYTES);
    written.chain(removed).sum::<usize>() + runs * RUN_BYTES <= limits::TEXT_FILE_BYTES
}

/// Where to cut a [`change`] that one edit may not hold. At each stop, the first so many lines of `standing` have been
/// replaced by the first so many of `target`.
pub(super) fn stops(view: &FileView, standing: &Text, target: &Text) -> Vec<(usize, usize)> {
    let (old, new) = (standing.lines(), target.lines());
    let (changes, mut stops, mut size) = (differences(&old, &new), Vec::new(), 0);
    if fits(view, &new, &changes) {
        return stops;
    }
    let weight = |lines: &Lines, at: usize, first: usize| {
        let starts_a_run = at == first || !lines[at - 1].1.is_followed_by(&lines[at].1);
        LINE_BYTES + usize::from(starts_a_run) * 2 * RUN_BYTES
    };
    for Change { before, after } in changes {
        let removed = before.clone().map(|at| ((at, after.start), weight(&old, at, before.start)));
        let added =
            after.clone().map(|at| ((before.end, at), weight(&new, at, after.start) + new[at].0.len()));
        for (stop, weight) in removed.chain(added) {
            if size > 0 && size + weight > limits::TEXT_FILE_BYTES / 2 {
                stops.push(stop);
                size = 0;
            }
            size += weight;
        }
    }
    stops
}

/// The credits of an edit that writes all of `text`.
pub(super) fn credits(text: &Text) -> Vec<Credit> {
    let is_blob = text.is_written_whole() || lacks_lines(&text.bytes, text.bytes.len() as u64);
    let count = if is_blob { 1 } else { count_lines(&text.bytes) };
    let (mut credits, mut first) = (Vec::new(), 0);
    for (line, count) in text.blame.runs() {
        credits.extend(credit(first, line, *count));
        first += count;
    }
    if first == count { credits } else { Vec::new() }
}

fn credit(first: u32, line: &Line, count: u32) -> Option<Credit> {
    if let Line::By(writer, start) = line {
        Some(Credit::new(first, &writer.source, *start, count))
    } else {
        None
    }
}

pub(super) fn differences(old: &Lines, new: &Lines) -> Vec<Change> {
    // A line may have gained or lost its final newline, and kept its writer.
    let key = |(at, (text, line)): (usize, &(&[u8], Line))| line.key().map(|key| (key, text.len())).ok_or(at);
    diff(old.iter().enumerate().map(key), (old.len()..).zip(new).map(key))
}

pub(super) fn splice(draft: &mut Draft, view: &FileView, lines: &Lines, changes: Vec<Change>) -> Result<()> {
    let (mut credits, mut first) = (Vec::new(), 0);
    let mut piece = |run: &Lines| {
        let (line, count) = (&run[0].1, run.len() as u32);
        first += count;
        match line {
            Line::By(writer, start) if writer.file == Some(view.file) => {
                Piece::Copy(Span { edit: writer.source.edit, start: *start, count })
            }
            _ => {
                credits.extend(credit(first - count, line, count));
                Piece::Text(join(run))
            }
        }
    };
    let is_unwritten = |line: &Line| line.key().is_none();
    let follows =
        |(_, a): &(_, Line), (_, b): &(_, Line)| a.is_followed_by(b) || is_unwritten(a) && is_unwritten(b);
    let hunk = |Change { before, after }| -> (Range<u32>, Vec<Piece>) {
        (before.start as u32..before.end as u32, lines[after].chunk_by(follows).map(&mut piece).collect())
    };
    draft.splice_pieces(view, Vec::from_iter(changes.into_iter().map(hunk)))?;
    draft.credit(Some(view.file), credits);
    Ok(())
}

fn join(lines: &Lines) -> Bytes {
    Vec::from_iter(lines.iter().map(|(text, _)| *text)).concat().into()
}
