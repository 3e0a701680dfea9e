//! What a merge does with a change that both sides have made. It counts one that is at the same place once, and
//! one at two places twice, and neither is always right.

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

/// Whether a line that both sides have added may be in their merge more often than in either.
pub fn may_double(Versions { base, ours, theirs }: &Versions, merged: Option<&[u8]>) -> bool {
    let mut counts = FxHashMap::<&[u8], [usize; 4]>::default();
    for (side, text) in [base, ours, theirs, merged.unwrap_or_default()].into_iter().enumerate() {
        split_lines(text).for_each(|line| counts.entry(line.trim_ascii_end()).or_default()[side] += 1);
    }
    counts.into_values().any(|[base, ours, theirs, both]| {
        ours.min(theirs) > base && (merged.is_none() || both > ours.max(theirs))
    })
}

/// With a base against which all from the first difference between the two sides to the last is one clash.
pub fn as_one_clash(Versions { ours, theirs, .. }: Versions) -> Versions {
    let [one, other] = [&ours, &theirs].map(|text| Vec::from_iter(split_lines(text)));
    let start = one.iter().zip(&other).take_while(|(a, b)| a == b).count();
    let end = one[start..].iter().rev().zip(other[start..].iter().rev()).take_while(|(a, b)| a == b).count();
    // A side that had nothing there would count as unchanged.
    let is_empty = start + end == one.len().min(other.len());
    let (start, end) = match start {
        _ if !is_empty => (start, end),
        0 => (start, end.saturating_sub(1)),
        _ => (start - 1, end),
    };
    let base = [one[..start].concat(), one[one.len() - end..].concat()].concat().into();
    Versions { base, ours, theirs }
}
