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
