//! Diffs, with the settings that Git uses for the same jobs.

use std::hash::Hash;
use std::ops::Range;

use gix_imara_diff::{Algorithm, Diff, IndentHeuristic, IndentLevel, InternedInput, Interner, Token};
use ogv_core::{count_lines, split_lines};
use rustc_hash::FxHashMap;

/// Items `before` of the old sequence became items `after` of the new.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub before: Range<usize>,
    pub after: Range<usize>,
}

/// The changed lines, in order. At least one unchanged line stands between any two changes.
/// These decide who wrote a line, so they are found as `git blame` finds them.
pub fn diff_lines(before: &[u8], after: &[u8]) -> Vec<Change> {
    let (head, tail) = common_ends(before, after);
    let ends = [&before[..head], &before[before.len() - tail..]];
    let middles = [before, after].map(|text| &text[head..text.len() - tail]);
    let [[above, below], sizes] = [ends, middles].map(|texts| texts.map(|it| count_lines(it) as usize));
    // The line of each token. Each line of the common ends has a place, and those of the middles follow.
    let mut lines: Vec<&[u8]> = Vec::with_capacity(above + below + sizes[0] + sizes[1]);
    lines.resize(above + below, b"");
    let mut known = FxHashMap::with_capacity_and_hasher(sizes[0].max(sizes[1]), Default::default());
    let [mut before, mut after] = sizes.map(|size| vec![Token(0); above + size + below]);
    for (tokens, middle) in [&mut before, &mut after].into_iter().zip(middles) {
        for (token, line) in tokens[above..].iter_mut().zip(split_lines(middle)) {
            *token = *known.entry(line).or_insert_with(|| {
                lines.push(line);
                Token(lines.len() as u32 - 1)
            });
        }
    }
    // Of a line in a common end, it matters only whether a middle has it too. Its length mostly tells.
    let lengths = lines[above + below..].iter().fold(0u128, |all, line| all | 1 << (line.len() % 128));
    for (number, line) in ends.into_iter().flat_map(split_lines).enumerate() {
        // They descend, so that the diff's table of counts need not grow again and again.
        let own = above + below - 1 - number;
        lines[own] = line;
        let same = (lengths >> (line.len() % 128) & 1 == 1).then(|| known.get(line)).flatten();
        let (token, is_below) = (same.copied().unwrap_or(Token(own as u32)), usize::from(number >= above));
        (before[number + is_below * sizes[0]], after[number + is_below * sizes[1]]) = (token, token);
    }
    let mut diff = Diff::default();
    diff.compute_with(Algorithm::Myers, &before, &after, lines.len() as u32);
    let indent = |Token(line)| IndentLevel::for_ascii_line(lines[line as usize].iter().copied(), 8);
    diff.postprocess_with(&before, &after, IndentHeuristic::new(indent));
    changes(&diff)
}

/// The bytes of the lines that both texts start with, and of those that the rest of both ends with.
fn common_ends(a: &[u8], b: &[u8]) -> (usize, usize) {
    const BLOCK: usize = 256;
    let blocks = BLOCK * a.chunks_exact(BLOCK).zip(b.chunks_exact(BLOCK)).take_while(|(a, b)| a == b).count();
    let same = blocks + a[blocks..].iter().zip(&b[blocks..]).take_while(|(a, b)| a == b).count();
    let head = memchr::memrchr(b'\n', &a[..same]).map_or(0, |at| at + 1);
    let (a, b) = (&a[head..], &b[head..]);
    let blocks =
        BLOCK * a.rchunks_exact(BLOCK).zip(b.rchunks_exact(BLOCK)).take_while(|(a, b)| a == b).count();
    let [rest_of_a, rest_of_b] = [a, b].map(|text| text[..text.len() - blocks].iter().rev());
    let same = blocks + rest_of_a.zip(rest_of_b).take_while(|(a, b)| a == b).count();
    let starts_a_line = |text: &[u8]| text[..text.len() - same].last().is_none_or(|&last| last == b'\n');
    if starts_a_line(a) && starts_a_line(b) {
        return (head, same);
    }
    (head, memchr::memchr(b'\n', &a[a.len() - same..]).map_or(0, |at| same - at - 1))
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
    let added = parts.iter().map(|(_, text)| text.len()).sum::<usize>();
    let (mut new, mut all, mut rest) = (Vec::with_capacity(old.len() + added), Vec::new(), parts);
    // How much of `old` is done, and how many lines that was and has become.
    let (mut done, mut old_line, mut new_line) = (0, 0, 0);
    while let [(first, _), ..] = rest {
        let start = memchr::memrchr(b'\n', &old[..first.start]).map_or(0, |at| at + 1);
        let same = count_lines(&old[done..start]) as usize;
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

#[test]
fn common_ends_change_no_diff() {
    use rand::prelude::*;
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..5000 {
        let (kinds, size) = (rng.gen_range(1..40), [3, 30, 400][rng.gen_range(0..3)]);
        let line = |rng: &mut StdRng| match rng.gen_range(0..kinds) {
            0..3 => "\n".into(),
            kind => format!("{}{}\n", " ".repeat(kind % 3 * 4), "x".repeat(kind / 3)),
        };
        let old = Vec::from_iter((0..rng.gen_range(0..size)).map(|_| line(&mut rng)));
        let (mut new, start) = (old.clone(), rng.gen_range(0..=old.len()));
        for _ in 0..rng.gen_range(0..4) {
            let at = new.len().min(start + rng.gen_range(0..20));
            let added = Vec::from_iter((0..rng.gen_range(0..6)).map(|_| line(&mut rng)));
            new.splice(at..new.len().min(at + rng.gen_range(0..6)), added);
        }
        let [old, new] = [old, new].map(|lines| lines.concat().into_bytes());
        let [old, new] = [&old, &new].map(|text| &text[..text.len().saturating_sub(rng.gen_range(0..6) / 4)]);
        let input = intern(split_lines(old), split_lines(new));
        let mut whole = Diff::compute(Algorithm::Myers, &input);
        whole.postprocess_lines(&input);
        assert_eq!(diff_lines(old, new), changes(&whole), "{old:?} {new:?}");
    }
}
