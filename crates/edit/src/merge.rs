//! Three-way merging.

use std::hash::Hash;
use std::ops::Range;

use ogv_core::split_lines;

use crate::diff::{Change, diff};
use crate::is_binary;
use crate::line::{Line, join};

/// How close two changes may be, and still merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grain {
    /// An unchanged line stands between them, as Git and reduction require.
    Apart,
    /// They change different lines.
    Lines,
    /// They change different words.
    Words,
}

/// Both sides' changes to `base`, or `None` if they clash. It never writes conflict markers.
pub fn merge(base: &[u8], ours: &[u8], theirs: &[u8], grain: Grain) -> Option<Vec<u8>> {
    if ours == theirs || base == theirs {
        return Some(ours.to_vec());
    }
    if base == ours {
        return Some(theirs.to_vec());
    }
    if [base, ours, theirs].into_iter().any(is_binary) {
        return None;
    }
    let [base, ours, theirs] =
        [base, ours, theirs].map(|text| Vec::from_iter(split_lines(text).map(Line::new)));
    merge_lines(&base, &ours, &theirs, grain).map(|lines| join(&lines))
}

pub(crate) fn merge_lines<'a>(
    base: &[Line<'a>],
    ours: &[Line<'a>],
    theirs: &[Line<'a>],
    grain: Grain,
) -> Option<Vec<Line<'a>>> {
    let clash = |base: &[Line<'a>], ours: &[Line<'a>], theirs: &[Line<'a>]| {
        let merged =
            (grain == Grain::Words).then(|| merge_words(&join(base), &join(ours), &join(theirs)))??;
        let line = |text: &[u8]| match ours.iter().chain(theirs).find(|line| line.text == text) {
            Some(written) => written.clone(),
            None => Line::new(text.to_vec()),
        };
        Some(split_lines(&merged).map(line).collect())
    };
    let merged = merge_by([base, ours, theirs], |line| &line.text[..], grain == Grain::Apart, clash)?;
    // One side ended the file without a newline, where the other went on.
    (!merged.iter().rev().skip(1).any(Line::is_unfinished)).then_some(merged)
}

fn merge_words(base: &[u8], ours: &[u8], theirs: &[u8]) -> Option<Vec<u8>> {
    let [base, ours, theirs] = [base, ours, theirs].map(words);
    merge_by([&base, &ours, &theirs], |word| *word, true, |_, _, _| None).map(|words| words.concat())
}

/// Words, and each byte between them. A number, a version or an address is one word, as two changes to different
/// parts of it would make one that nobody wrote.
fn words(text: &[u8]) -> Vec<&[u8]> {
    let is_in_word = |at: usize| {
        let beside_digits =
            || at > 0 && text[at - 1].is_ascii_digit() && text.get(at + 1).is_some_and(u8::is_ascii_digit);
        match text[at] {
            b',' | b' ' => beside_digits(),
            byte => byte.is_ascii_alphanumeric() || !byte.is_ascii() || b"_.-+:/@%~^#?&*\\".contains(&byte),
        }
    };
    let (mut words, mut start) = (Vec::new(), 0);
    for at in 1..=text.len() {
        if at == text.len() || !is_in_word(at - 1) || !is_in_word(at) {
            words.push(&text[start..at]);
            start = at;
        }
    }
    words
}

/// Merges sequences whose items are the same when their keys are. Where the sides changed one stretch in
/// different ways, `clash` is given its three versions. With `apart`, changes that touch are one stretch.
pub(crate) fn merge_by<'s, T: Clone, K: Eq + Hash + ?Sized + 's>(
    [base, ours, theirs]: [&'s [T]; 3],
    key: impl Fn(&'s T) -> &'s K,
    apart: bool,
    mut clash: impl FnMut(&[T], &[T], &[T]) -> Option<Vec<T>>,
) -> Option<Vec<T>> {
    let sides = [ours, theirs];
    let keys = |items: &'s [T]| items.iter().map(&key);
    let mut changes: Vec<(usize, Change)> = Vec::new();
    for (side, items) in sides.into_iter().enumerate() {
        changes.extend(diff(keys(base), keys(items)).into_iter().map(|change| (side, change)));
    }
    changes.sort_by_key(|(_, change)| (change.before.start, change.before.end));
    // An insertion beside another change may be part of what that change wrote too.
    let may_repeat = |(side, a): &(usize, Change), (other, b): &(usize, Change)| {
        let (first, second) = (&sides[*side][a.after.clone()], &sides[*other][b.after.clone()]);
        let written: rustc_hash::FxHashSet<&K> = keys(first).collect();
        (a.before.is_empty() && b.before.is_empty()) || keys(second).any(|key| written.contains(key))
    };
    let (mut merged, mut copied, mut rest) = (Vec::with_capacity(ours.len()), 0, &changes[..]);
    // Where the last stretch ended in the base, and in each side.
    let (mut base_end, mut side_ends) = (0, [0, 0]);
    while let [first, ..] = rest {
        let (start, mut last, mut taken) = (first.1.before.start, first, 1);
        while let Some(next) = rest.get(taken) {
            let (end, begins) = (last.1.before.end, next.1.before.start);
            if begins > end || (begins == end && !apart && !may_repeat(last, next)) {
                break;
            }
            last = if next.1.before.end >= end { next } else { last };
            taken += 1;
        }
        let (stretch, end) = (rest.split_off(..taken)?, last.1.before.end);
        let [in_ours, in_theirs]: [Range<usize>; 2] = [0, 1].map(|side| {
            let from = side_ends[side] + start - base_end;
            match stretch.iter().rfind(|(changed, _)| *changed == side) {
                Some((_, change)) => from..change.after.end + end - change.before.end,
                None => from..from + end - start,
            }
        });
        (base_end, side_ends) = (end, [in_ours.end, in_theirs.end]);
        let (mine, yours) = (&ours[in_ours.clone()], &theirs[in_theirs]);
        if stretch.iter().all(|(side, _)| *side == 0) || keys(mine).eq(keys(yours)) {
            continue;
        }
        merged.extend_from_slice(&ours[copied..in_ours.start]);
        copied = in_ours.end;
        if stretch.iter().all(|(side, _)| *side == 1) {
            merged.extend_from_slice(yours);
        } else {
            merged.extend(clash(&base[start..end], mine, yours)?);
        }
    }
    merged.extend_from_slice(&ours[copied..]);
    Some(merged)
}
