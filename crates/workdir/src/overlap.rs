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

/// Of these lines of their version, the whole blocks that ours has gained too. The lack of one is no deletion.
pub fn added_by_us_too(versions: &Versions, lines: &BTreeSet<usize>) -> BTreeSet<usize> {
    if lines.is_empty() {
        return BTreeSet::new();
    }
    let [base, ours, theirs] = [&versions.base, &versions.ours, &versions.theirs]
        .map(|text| Vec::from_iter(split_lines(text).map(<[u8]>::trim_ascii_end)));
    let lines = Vec::from_iter(lines.iter().copied().filter(|at| *at < theirs.len()));
    let mut blocks = FxHashMap::<_, Vec<usize>>::default();
    for run in lines.chunk_by(|a, b| a + 1 == *b) {
        blocks.entry(&theirs[run[0]..][..run.len()]).or_default().extend(run);
    }
    let (all, count) = (blocks.len(), |text: &[&[u8]], block: &[&[u8]]| {
        text.windows(block.len()).filter(|it| *it == block).count()
    });
    blocks.retain(|block, at| count(&ours, block) >= count(&base, block) + at.len() / block.len());
    // An empty line or a brace may be any other, unless the rest is there too.
    let is_whole = blocks.len() == all;
    blocks.retain(|block, _| is_whole || block.iter().any(|line| line.iter().any(u8::is_ascii_alphanumeric)));
    blocks.into_values().flatten().collect()
}

/// A line that ended its file without a newline may be followed by others now.
fn join<'a>(lines: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
    lines.fold(Vec::new(), |mut text, line| {
        text.extend(text.last().is_some_and(|last| *last != b'\n').then_some(b'\n'));
        text.extend_from_slice(line);
        text
    })
}
