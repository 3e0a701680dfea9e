//! What a merge does with a change that both sides have made. It counts one that is at the same place once, and
//! one at two places twice, and neither is always right.

use std::collections::BTreeSet;

use ogv_core::split_lines;
use ogv_edit::{Grain, Versions, diff_lines, merge};
use rustc_hash::FxHashMap;

/// Whether taking their changes out of the merge again would take some of ours too. `merged` is `None` if they clash.
pub fn absorbs_ours(versions: &Versions, merged: Option<&[u8]>) -> bool {
    let Versions { base, ours, theirs } = versions;
    match merged {
        Some(merged) => merge(theirs, merged, base, Grain::Apart).is_none_or(|back| back != *ours),
        None => has_equal_change(versions),
    }
}

/// Whether both sides have made the very same change somewhere.
pub fn has_equal_change(Versions { base, ours, theirs }: &Versions) -> bool {
    let [ours, theirs] = [ours, theirs].map(|text| {
        let lines = Vec::from_iter(split_lines(text));
        let changes = diff_lines(base, text).into_iter();
        FxHashMap::from_iter(changes.map(|change| (change.before, lines[change.after].concat())))
    });
    ours.iter().any(|(place, lines)| theirs.get(place) == Some(lines))
}

/// A decision has put some lines of ours in their version, whose numbers there are `kept`. We have had them too,
/// so this puts them in the base. A merge then has each of them once, or as we have since changed it.
pub fn with_kept_lines(versions: Versions, kept: &BTreeSet<usize>) -> Versions {
    let [base, theirs] = [&versions.base, &versions.theirs].map(|text| Vec::from_iter(split_lines(text)));
    // Beside lines that the decision has removed, they may go first or last.
    let (mut bases, mut done) = ([Vec::new(), Vec::new()], 0);
    for change in diff_lines(&versions.base, &versions.theirs) {
        let shared = Vec::from_iter(kept.range(change.after).map(|&at| theirs[at]));
        let (same, removed) = (&base[done..change.before.start], &base[change.before.clone()]);
        bases[0].extend([same, removed, &shared].concat());
        bases[1].extend([same, &shared, removed].concat());
        done = change.before.end;
    }
    let bases = bases.map(|lines| join(lines.into_iter().chain(base[done..].iter().copied())));
    let distance = |base: &Vec<u8>| diff_lines(base, &versions.ours).len();
    Versions { base: bases.into_iter().min_by_key(distance).expect("there are two").into(), ..versions }
}

/// A line that ended its file without a newline may be followed by others now.
fn join<'a>(lines: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    lines.fold(Vec::new(), |mut text, line| {
        text.extend(text.last().is_some_and(|last| *last != b'\n').then_some(b'\n'));
        text.extend_from_slice(line);
        text
    })
}
