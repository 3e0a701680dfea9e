//! The lines that one side of a three-way merge has only moved. Each is known by its text, which needs a letter or a digit.

use rustc_hash::FxHashMap;

use crate::text::line::{Line, is_worded};

fn is_telling(line: &&Line) -> bool {
    is_worded(&line.text)
}

/// Each text that the base and ours have once, and that the merge has more or less often than theirs: those two counts.
pub(super) fn miscounted<'a>([base, ours, theirs, merged]: [&'a [Line]; 4]) -> FxHashMap<&'a [u8], [u32; 2]> {
    let mut counts = FxHashMap::<&[u8], [u32; 4]>::default();
    for (version, lines) in [base, ours, theirs, merged].into_iter().enumerate() {
        lines.iter().filter(is_telling).for_each(|it| counts.entry(it.bare()).or_default()[version] += 1);
    }
    let odd = counts.into_iter().filter(|(_, it)| it[..2] == [1, 1] && it[2] != it[3]);
    odd.map(|(text, it)| (text, [it[2], it[3]])).collect()
}
