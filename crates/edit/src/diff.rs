//! Diffs, with the settings that Git uses for the same jobs.

use std::hash::Hash;
use std::ops::Range;

use gix_imara_diff::{Algorithm, Diff, InternedInput, Interner};
use ogv_core::split_lines;

/// Items `before` of the old sequence became items `after` of the new.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub before: Range<usize>,
    pub after: Range<usize>,
}

/// The changed lines, in order. At least one unchanged line stands between any two changes.
/// These decide who wrote a line, so they are found as `git blame` finds them.
pub fn diff_lines(before: &[u8], after: &[u8]) -> Vec<Change> {
    let input = intern(split_lines(before), split_lines(after));
    let mut diff = Diff::compute(Algorithm::Myers, &input);
    diff.postprocess_lines(&input);
    changes(&diff)
}

/// The same for sequences of anything, found as `git merge` finds them.
pub fn diff<T: Eq + Hash>(before: impl Iterator<Item = T>, after: impl Iterator<Item = T>) -> Vec<Change> {
    let input = intern(before, after);
    let mut diff = Diff::compute(Algorithm::Histogram, &input);
    diff.postprocess_no_heuristic(&input);
    changes(&diff)
}

/// For items that come once on each side. The histogram's time grows with the square of such changes.
pub(crate) fn diff_distinct<T: Eq + Hash>(
    before: impl Iterator<Item = T>,
    after: impl Iterator<Item = T>,
) -> Vec<Change> {
    changes(&Diff::compute(Algorithm::Myers, &intern(before, after)))
}

fn intern<T: Eq + Hash>(before: impl Iterator<Item = T>, after: impl Iterator<Item = T>) -> InternedInput<T> {
    let mut input = InternedInput { before: vec![], after: vec![], interner: Interner::new(64) };
    input.update_before(before);
    input.update_after(after);
    input
}

fn changes(diff: &Diff) -> Vec<Change> {
    let widen = |range: Range<u32>| range.start as usize..range.end as usize;
    diff.hunks().map(|hunk| Change { before: widen(hunk.before), after: widen(hunk.after) }).collect()
}

/// Some lines that a replacement has quoted, and the changes within them.
pub struct Quoted {
    pub lines: Range<usize>,
    pub changes: Vec<Change>,
}

/// `old` with other text in some ranges of its bytes, which are in order and apart, and the lines that this changes.
/// Each change stays within the lines of its ranges, however like them the lines around are.
pub fn substituted(old: &[u8], parts: &[(Range<usize>, &[u8])]) -> (Vec<u8>, Vec<Quoted>) {
    let line_end = |at: usize| memchr::memchr(b'\n', &old[at..]).map_or(old.len(), |end| at + end + 1);
    let (mut new, mut all, mut rest) = (Vec::with_capacity(old.len()), Vec::new(), parts);
    // How much of `old` is done, and how many lines that was and has become.
    let (mut done, mut old_line, mut new_line) = (0, 0, 0);
    while let [(first, _), ..] = rest {
        let start = memchr::memrchr(b'\n', &old[..first.start]).map_or(0, |at| at + 1);
        let same = split_lines(&old[done..start]).count();
        new.extend_from_slice(&old[done..start]);
        let (begins, mut end) = (new.len(), line_end(first.start));
        done = start;
        // It takes in each part that shares a line with the last, and a line that has been run into this one.
        loop {
            while let [(at, text), others @ ..] = rest
                && at.start < end
            {
                new.extend(old[done..at.start].iter().chain(*text));
                (done, end, rest) = (at.end, end.max(line_end(at.end - 1)), others);
            }
            new.extend_from_slice(&old[done..end]);
            done = end;
            if end == old.len() || new[begins..].last().is_none_or(|&last| last == b'\n') {
                break;
            }
            end = line_end(end);
        }
        let (before, after) = (&old[start..end], &new[begins..]);
        (old_line, new_line) = (old_line + same, new_line + same);
        let shifted = |Change { before, after }| Change {
            before: old_line + before.start..old_line + before.end,
            after: new_line + after.start..new_line + after.end,
        };
        let changes = diff_quoted(before, after).into_iter().map(shifted).collect();
        let lines = old_line..old_line + split_lines(before).count();
        (old_line, new_line) = (lines.end, new_line + split_lines(after).count());
        all.push(Quoted { lines, changes });
    }
    new.extend_from_slice(&old[done..]);
    (new, all)
}

/// Whoever quotes lines, and gives them back whole with more at one end, has added those. Likewise for a removal.
fn diff_quoted(before: &[u8], after: &[u8]) -> Vec<Change> {
    let [old, new] = [before, after].map(|text| Vec::from_iter(split_lines(text)));
    let (short, long) = if old.len() < new.len() { (&old, &new) } else { (&new, &old) };
    match short.len() {
        _ if old == new => Vec::new(),
        kept if long.starts_with(short) => vec![Change { before: kept..old.len(), after: kept..new.len() }],
        kept if long.ends_with(short) => {
            vec![Change { before: 0..old.len() - kept, after: 0..new.len() - kept }]
        }
        _ => diff_lines(before, after),
    }
}
