//! The lines that one side of a three-way merge has only moved. Each is known by its text, which needs a letter or a digit.

use rustc_hash::FxHashMap;

use crate::line::{Line, is_worded};
use crate::{Change, diff};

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

/// Theirs without the other end of each move that a merge has taken back at one end, unless that end has other changes too.
pub(super) fn taken_back<'a>(all @ [base, _, theirs, _]: [&[Line<'a>]; 4]) -> Option<Vec<Line<'a>>> {
    let (odd, mut mended) = (Some(miscounted(all)).filter(|it| !it.is_empty())?, theirs.to_vec());
    for Change { before, after } in diff(base.iter(), theirs.iter()).into_iter().rev() {
        let removed =
            base[before.clone()].iter().filter(is_telling).map(|it| odd.get(it.bare()) == Some(&[1, 0]));
        let added =
            theirs[after.clone()].iter().filter(is_telling).map(|it| odd.get(it.bare()) == Some(&[1, 2]));
        if removed.chain(added).reduce(|a, b| a && b) == Some(true) {
            mended.splice(after, base[before].iter().cloned());
        }
    }
    Some(mended)
}
