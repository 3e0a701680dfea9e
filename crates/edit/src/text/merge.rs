//! Three-way merging.

use std::hash::Hash;
use std::ops::Range;

use ogv_core::split_lines;
use rustc_hash::FxHashSet;

use crate::is_binary;
use crate::text::diff::{Change, diff};
use crate::text::line::{Line, ids, join};
use crate::text::moved_records::changes_to_merge;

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
    let changes = changes_to_merge([base, ours, theirs]);
    let [base, ours, theirs] =
        [base, ours, theirs].map(|text| Vec::from_iter(split_lines(text).map(Line::new)));
    let (sides, manner) = ([&base[..], &ours, &theirs], (grain == Grain::Apart, Equal::Once));
    let clash = |sides: [&[_]; 3]| merge_words(sides, grain, Equal::Once);
    let merged = merge_changes(sides, changes, |line| &line.text, |line| &line.text, manner, clash)?;
    is_a_file(&merged).then(|| join(&merged))
}

/// What becomes of a change that both sides made.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Equal {
    Once,
    /// Two authors who each raise a counter by one must hear of it.
    Clash,
}

/// Not if one side ended the file without a newline, where the other went on.
fn is_a_file(lines: &[Line]) -> bool {
    !lines.iter().rev().skip(1).any(Line::is_unfinished)
}

/// Merges lines that know their writers, so that each change goes to the very lines that it was made to.
pub(crate) fn merge_identified<'a>(
    base: &[Line<'a>],
    ours: &[Line<'a>],
    theirs: &[Line<'a>],
    grain: Grain,
) -> Option<Vec<Line<'a>>> {
    // A side may have written lines again as they were. Their text tells which they are, if no two are equal.
    let clash = |sides: [&[Line<'a>]; 3]| {
        let [old, mine, yours] = sides.map(|lines| FxHashSet::from_iter(ids(lines)));
        // Changes that only touch clash for a line that both may have written, and their text cannot settle that.
        old.iter().find(|id| !mine.contains(id) && !yours.contains(id))?;
        // Nor can it place a line that a decision has given to both.
        if mine.iter().any(|id| yours.contains(id) && !old.contains(id)) {
            return None;
        }
        let is_plain =
            |lines: &&[Line]| FxHashSet::from_iter(lines.iter().map(|it| &it.text)).len() == lines.len();
        match sides.iter().all(is_plain) {
            true => merge_texts(sides, grain, Equal::Clash),
            false => merge_words(sides, grain, Equal::Clash),
        }
    };
    let manner = (grain == Grain::Apart, Equal::Once);
    merge_by([base, ours, theirs], |line| line, |line| &line.text, manner, clash).filter(|it| is_a_file(it))
}

/// As a merge of `base`, but `theirs` wins every clash. Lines that the two only add in one place do not clash.
pub(crate) fn overlay<'a>(base: &[Line<'a>], ours: &[Line<'a>], theirs: &[Line<'a>]) -> Vec<Line<'a>> {
    let clash = |[base, ours, theirs]: [&[Line<'a>]; 3]| {
        let own = FxHashSet::from_iter(theirs.iter().map(Line::id));
        let beside = ours.iter().filter(|line| base.is_empty() && !own.contains(&line.id()));
        Some(beside.chain(theirs).cloned().collect())
    };
    merge_by([base, ours, theirs], |line| line, |line| line, (false, Equal::Once), clash)
        .expect("every clash is settled")
}

fn merge_texts<'a>(sides: [&[Line<'a>]; 3], grain: Grain, equal: Equal) -> Option<Vec<Line<'a>>> {
    let manner = (grain == Grain::Apart, equal);
    merge_by(sides, |line| &line.text, |line| &line.text, manner, |sides| merge_words(sides, grain, equal))
}

/// A line that comes out as one side has it keeps its writer.
fn merge_words<'a>(sides: [&[Line<'a>]; 3], grain: Grain, equal: Equal) -> Option<Vec<Line<'a>>> {
    let texts = (grain == Grain::Words).then(|| sides.map(join))?;
    let [base, ours, theirs] = texts.each_ref().map(|text| words(text));
    let text = merge_by([&base, &ours, &theirs], |word| word, |word| word, (true, equal), |_| None)?.concat();
    let mut merged = Vec::from_iter(split_lines(&text).map(|line| Line::new(line.to_vec())));
    for side in &sides[1..] {
        let placed = FxHashSet::from_iter(ids(&merged));
        let free =
            Vec::from_iter(side.iter().filter(|line| line.id().is_none_or(|id| !placed.contains(&id))));
        let mut unknown = Vec::from_iter(merged.iter_mut().filter(|line| line.origin.is_none()));
        let changes = diff(free.iter().map(|line| &line.text), unknown.iter().map(|line| &line.text));
        let (mut from, mut to) = (0, 0);
        for change in changes.into_iter().chain([Change { before: free.len()..0, after: unknown.len()..0 }]) {
            unknown[to..change.after.start]
                .iter_mut()
                .zip(&free[from..])
                .for_each(|(new, old)| new.clone_from(old));
            (from, to) = (change.before.end, change.after.end);
        }
    }
    Some(merged)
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
/// So are changes that touch and have written items which are `alike`.
pub(crate) fn merge_by<'s, T: Clone, K: Eq + Hash + 's, A: Eq + Hash + 's>(
    versions: [&'s [T]; 3],
    key: impl Fn(&'s T) -> &'s K,
    alike: impl Fn(&'s T) -> &'s A,
    manner: (bool, Equal),
    clash: impl FnMut([&[T]; 3]) -> Option<Vec<T>>,
) -> Option<Vec<T>> {
    let changes = [1, 2].map(|side| diff(versions[0].iter().map(&key), versions[side].iter().map(&key)));
    merge_changes(versions, changes, key, alike, manner, clash)
}

/// The same, given what each side has changed.
pub(crate) fn merge_changes<'s, T: Clone, K: Eq + 's, A: Eq + Hash + 's>(
    [base, ours, theirs]: [&'s [T]; 3],
    of_sides: [Vec<Change>; 2],
    key: impl Fn(&'s T) -> &'s K,
    alike: impl Fn(&'s T) -> &'s A,
    (apart, equal): (bool, Equal),
    mut clash: impl FnMut([&[T]; 3]) -> Option<Vec<T>>,
) -> Option<Vec<T>> {
    let sides = [ours, theirs];
    let keys = |items: &'s [T]| items.iter().map(&key);
    let mut changes: Vec<(usize, Change)> = Vec::new();
    for (side, own) in of_sides.into_iter().enumerate() {
        changes.extend(own.into_iter().map(|change| (side, change)));
    }
    changes.sort_by_key(|(_, change)| (change.before.start, change.before.end));
    // An insertion beside another change may be part of what that change wrote too.
    let may_repeat = |(side, a): &(usize, Change), (other, b): &(usize, Change)| {
        let (first, second) = (&sides[*side][a.after.clone()], &sides[*other][b.after.clone()]);
        let written = FxHashSet::from_iter(first.iter().map(&alike));
        (a.before.is_empty() && b.before.is_empty()) || second.iter().any(|it| written.contains(alike(it)))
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
        let counts_once = || (equal == Equal::Once || mine.is_empty()) && keys(mine).eq(keys(yours));
        if stretch.iter().all(|(side, _)| *side == 0) || counts_once() {
            continue;
        }
        merged.extend_from_slice(&ours[copied..in_ours.start]);
        copied = in_ours.end;
        if stretch.iter().all(|(side, _)| *side == 1) {
            merged.extend_from_slice(yours);
        } else {
            merged.extend(clash([&base[start..end], mine, yours])?);
        }
    }
    merged.extend_from_slice(&ours[copied..]);
    Some(merged)
}
