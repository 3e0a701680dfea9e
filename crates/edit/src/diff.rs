//! The one diff: histogram, with no indent heuristic, which is what `git merge` uses.

use std::hash::Hash;
use std::ops::Range;

use gix_imara_diff::{Algorithm, Diff, InternedInput};
use ogv_core::split_lines;

/// Items `before` of the old sequence became items `after` of the new.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub before: Range<usize>,
    pub after: Range<usize>,
}

/// The changed lines, in order. At least one unchanged line stands between any two changes.
pub fn diff_lines(before: &[u8], after: &[u8]) -> Vec<Change> {
    diff(split_lines(before), split_lines(after))
}

/// The same, for sequences of anything.
pub fn diff<T: Eq + Hash>(before: impl Iterator<Item = T>, after: impl Iterator<Item = T>) -> Vec<Change> {
    let mut input =
        InternedInput { before: vec![], after: vec![], interner: gix_imara_diff::Interner::new(64) };
    input.update_before(before);
    input.update_after(after);
    let mut diff = Diff::compute(Algorithm::Histogram, &input);
    diff.postprocess_no_heuristic(&input);
    let widen = |range: Range<u32>| range.start as usize..range.end as usize;
    diff.hunks().map(|hunk| Change { before: widen(hunk.before), after: widen(hunk.after) }).collect()
}
