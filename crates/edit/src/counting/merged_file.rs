//! Whether the lines of a merged file add up.
//!
//! A move is stored as a removal and an insertion, so a merge that takes one half without the other loses a line, or has
//! it twice. Counting each text shows that, with no guess at which lines are the same. Only a text with a letter or a
//! digit is counted, and not a repeated one that comes and goes only within [rewritten blocks](crate::moves::blocks).

use std::cell::LazyCell;

use ogv_core::{Error, RepoPath, error, split_lines};
use rustc_hash::FxHashMap;

use crate::moves::blocks::Blocks;
use crate::text::line::{is_worded, unmarked};

/// How much of a line a refusal quotes.
const QUOTED: usize = 80;

/// What is counted of a line. Its ending and a byte-order mark depend on its place.
pub(crate) fn counted(line: &[u8]) -> &[u8] {
    unmarked(line).unwrap_or(line).trim_ascii_end()
}

pub(crate) fn counted_lines(text: &[u8]) -> Vec<&[u8]> {
    split_lines(text).map(counted).collect()
}

/// How often one text is in a whole file.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Count {
    /// In the version that the changes were made on.
    pub read: usize,
    /// How many of those others have removed for good. That makes no room for a line which is doubled elsewhere.
    pub gone: usize,
    /// How many others have added since, and stay. None of those stands for a line which is lost elsewhere.
    pub come: usize,
    /// How many of the very lines that they put in a rival has put in too, as an equal undo does. Those are as good as read.
    pub shared: usize,
    /// By how many they raise that.
    pub added: usize,
    /// By how many they lower it.
    pub removed: usize,
    /// In the file that they are merged into.
    pub now: usize,
    pub merged: usize,
    /// Each side adds and removes it only as part of a block.
    pub is_in_blocks: bool,
}

impl Count {
    /// Takes in one change, which leaves so many more.
    pub fn change_by(&mut self, more: isize) {
        *(if more < 0 { &mut self.removed } else { &mut self.added }) += more.unsigned_abs();
    }

    /// Whether it says nothing of moves, however much more of it was `read`.
    pub fn is_common(&self) -> bool {
        self.is_in_blocks && self.read.max(self.now) > 1
    }

    /// The lines that were there then and are there now stay, but for those that the changes remove. And no more are
    /// there than now or then, but for those that they add. A text that is new since then may come and go freely.
    pub fn fault(&self, text: &[u8]) -> Option<Miscount> {
        let (Self { gone, come, added, removed, now, merged, .. }, read) = (*self, self.read + self.shared);
        let is_lost = merged + removed < now.min(read + come);
        let is_doubled = merged > now.max(read.saturating_sub(removed + gone)) + added;
        (read > 0 && !self.is_common() && (is_lost || is_doubled))
            .then(|| Miscount { text: text.to_vec(), is_lost })
    }
}

/// A text of which a merge has fewer or more lines than either side asked for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Miscount {
    /// Without its ending.
    pub text: Vec<u8>,
    /// Otherwise it is there once too often.
    pub is_lost: bool,
}

impl Miscount {
    /// The refusal of a decision that would leave a file so.
    pub(crate) fn refusal(&self, path: &RepoPath) -> Error {
        let line = String::from_iter(String::from_utf8_lossy(&self.text).trim_start().chars().take(QUOTED));
        let harm = if self.is_lost { "lose" } else { "double" };
        error!(
            Ambiguous, "this would {harm} the line {line:?} of {path:?}, which may have been moved";
            "give the merged file"
        )
    }
}

/// The texts that do not add up, in order. A change from `read` to `wanted` was made again in `now`, and gave `merged`.
/// Each is the text of a whole file. `gone` has the lines that only the first two have: others have removed them, and the
/// merge leaves them out.
pub fn miscounts([read, wanted, now, merged]: [&[u8]; 4], gone: &[u8]) -> Vec<Miscount> {
    let mut counts = FxHashMap::<&[u8], [usize; 5]>::default();
    for (version, text) in [read, wanted, now, merged, gone].into_iter().enumerate() {
        let lines = split_lines(text).map(counted).filter(|it| is_worded(it));
        lines.for_each(|line| counts.entry(line).or_default()[version] += 1);
    }
    let blocks = LazyCell::new(|| {
        let mut blocks = Blocks::default();
        [wanted, now].into_iter().for_each(|side| blocks.add(&[[read, side].map(counted_lines)]));
        blocks
    });
    let fault = |(text, [read, wanted, now, merged, gone]): (&[u8], [usize; 5])| {
        let (added, removed) = (wanted.saturating_sub(read), read.saturating_sub(wanted));
        let count = Count { read, gone, added, removed, now, merged, ..Count::default() };
        count.fault(text).and_then(|_| Count { is_in_blocks: blocks.have(text), ..count }.fault(text))
    };
    let mut faults = Vec::from_iter(counts.into_iter().filter_map(fault));
    faults.sort();
    faults
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a line. A lost one is marked with `-`, and a doubled one with `+`.
    fn faults(versions: [&str; 4]) -> String {
        let texts = versions.map(|it| String::from_iter(it.chars().flat_map(|line| [line, '\n'])));
        let found = miscounts(texts.each_ref().map(String::as_bytes), b"").into_iter();
        found
            .map(|it| {
                format!("{}{}", if it.is_lost { '-' } else { '+' }, String::from_utf8(it.text).unwrap())
            })
            .collect()
    }

    #[test]
    fn half_a_move_does_not_add_up() {
        assert_eq!(faults(["abcя", "abcяx", "яabc", "abcx"]), "-я");
        assert_eq!(faults(["abc", "bca", "bac", "baca"]), "+a");
        assert_eq!(faults(["abaca", "axbaca", "baaca", "axbaaca"]), "+a");
    }

    #[test]
    fn a_side_may_take_its_rivals_place() {
        assert_eq!(faults(["abc", "axc", "ayc", "axc"]), "");
        assert_eq!(faults(["abc", "axbc", "ac", "axbc"]), "");
        assert_eq!(faults(["aba", "axba", "ayaba", "axba"]), "");
        assert_eq!(faults(["abc", "ac", "ac", "ac"]), "");
    }

    #[test]
    fn equal_lines_that_two_have_written_are_two() {
        assert_eq!(faults(["ab", "aab", "aba", "aaba"]), "");
    }

    #[test]
    fn a_repeated_line_of_rewritten_blocks_has_not_moved() {
        // Each side rewrites `abEc`, and the merge has both blocks.
        assert_eq!(faults(["abEc.E", "Eopq.E", "xyzE.E", "xyzEEopq.E"]), "");
        assert_eq!(faults(["abEc.", "Eopq.", "xyzE.", "xyzEEopq."]), "+E");
        // It leaves a place where nothing else changes.
        assert_eq!(faults(["aEb.E", "aEbo.E", "abxEyz.E", "aEboxEyz.E"]), "+E");
        // One edit takes it from one block to another.
        let [read, wanted] = ["Eabc1234567deEf", "Eopq1234567deEf"];
        assert_eq!(faults([read, wanted, "EuvEw1234567xyz", "Eopq1234567xyz"]), "-E");
    }

    #[test]
    fn endings_marks_and_punctuation_do_not_count() {
        assert_eq!(faults(["a}", "a}", "}a", "}a}"]), "");
        let marked = "\u{feff}a\r\nb".as_bytes();
        assert_eq!(miscounts([marked, marked, marked, b"x\na\nb\n"], b""), []);
    }
}
