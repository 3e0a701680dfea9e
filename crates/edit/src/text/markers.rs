//! Conflict markers, for merging by hand in a working copy. They never enter the tree.

use std::borrow::Cow;

use ogv_core::split_lines;

use crate::moves::reorder::outliving;
use crate::text::merge::{Equal, merge_changes};
use crate::text::moved_records::{changes_to_merge, joined};
use crate::{Change, Versions, is_binary};

/// As Git writes them, and editors know them.
pub(crate) const USUAL_WIDTH: usize = 7;

/// Both sides' changes, with markers around those that clash, and the markers' width. That is one which no line of
/// the three versions could be taken for. `None` unless all are text.
pub fn merge_with_markers(Versions { base, ours, theirs }: &Versions) -> Option<(Vec<u8>, usize)> {
    let texts = [base, ours, theirs];
    if texts.iter().any(|text| is_binary(text)) {
        return None;
    }
    let width = (USUAL_WIDTH..).find(|&width| !texts.iter().any(|text| has_markers(text, width)))?;
    let is_crlf = split_lines(ours).chain(split_lines(theirs)).next().is_some_and(|it| it.ends_with(b"\r\n"));
    let ending = if is_crlf { "\r\n" } else { "\n" };
    let marker =
        |sign: &str, label: &str| Cow::Owned(format!("{}{label}{ending}", sign.repeat(width)).into_bytes());
    let [base, ours, theirs] = texts.map(|text| Vec::from_iter(split_lines(text).map(Cow::Borrowed)));
    let merge = |changes: [Vec<Change>; 2], shows_base: bool| {
        let mark = |[base, ours, theirs]: [&[_]; 3]| {
            let base = if shows_base { base } else { &[] };
            let marked =
                [&[marker("<", " yours")], ours, &[marker("|", " base")], base, &[marker("=", "")], theirs];
            Some([&marked.concat()[..], &[marker(">", " theirs")]].concat())
        };
        let (versions, manner) = ([&base[..], &ours, &theirs], (true, Equal::Once));
        let mut merged = Vec::new();
        for line in merge_changes(versions, changes, |line| line, |line| line, manner, mark)? {
            if merged.last().is_some_and(|&last| last != b'\n') {
                merged.extend_from_slice(ending.as_bytes());
            }
            merged.extend_from_slice(&line);
        }
        Some(merged)
    };
    let changes = changes_to_merge(texts.map(|text| &text[..]));
    let moved = outliving([texts[0], texts[1], texts[2], &merge(changes.clone(), false)?]);
    // From a line's old place to its new one is then one change, which clashes with the other side's removal.
    let whole_moves = [(&changes[0], &ours), (&changes[1], &theirs)].map(|(changes, side)| {
        let is_of_a_move = |it: &&Change| {
            let mut lines = base[it.before.clone()].iter().chain(&side[it.after.clone()]);
            lines.any(|line| moved.contains(line.trim_ascii_end()))
        };
        joined(changes, changes.iter().filter(is_of_a_move).map(|it| &it.before))
    });
    Some((merge(whole_moves, true)?, width))
}

/// A row of `=` does not count, since it is also how people underline.
pub fn has_markers(text: &[u8], width: usize) -> bool {
    split_lines(text).any(|line| {
        let run = line.iter().take_while(|&&byte| byte == line[0]).count();
        b"<|>".contains(&line[0]) && run == width && line.get(width).is_none_or(u8::is_ascii_whitespace)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(base: &'static str, ours: &'static str, theirs: &'static str) -> (String, usize) {
        let versions = Versions { base: base.into(), ours: ours.into(), theirs: theirs.into() };
        merge_with_markers(&versions)
            .map(|(bytes, width)| (String::from_utf8(bytes).unwrap(), width))
            .unwrap()
    }

    #[test]
    fn only_what_clashes_is_marked_and_each_marker_has_a_line_of_its_own() {
        assert_eq!(
            merged("a\r\nb\r\nc", "A\r\nb\r\nx", "a\r\nb\r\ny").0,
            "A\r\nb\r\n<<<<<<< yours\r\nx\r\n||||||| base\r\nc\r\n=======\r\ny\r\n>>>>>>> theirs\r\n"
        );
    }

    #[test]
    fn an_edit_of_a_swapped_record_is_marked_with_both_records() {
        let base = "top\n[r0]\na\nb\n\n[r1]\na\nb\n\n[r2]\na\nb\n\n";
        let swapped = "top\n[r1]\na\nb\n\n[r0]\na\nb\n\n[r2]\na\nb\n\n";
        let edited = "top\n[r0]\na\nB\n\n[r1]\na\nb\n\n[r2]\na\nb\n\n";
        let [was, ours, theirs] = [base, edited, swapped].map(|text| &text[4..24]);
        let marked = format!("<<<<<<< yours\n{ours}||||||| base\n{was}=======\n{theirs}>>>>>>> theirs\n");
        assert_eq!(merged(base, edited, swapped).0, format!("top\n{marked}[r2]\na\nb\n\n"));
        // The same swap on both sides is no clash.
        let both = "top\n[r1]\na\nb\n\n[r0]\na\nb\n\n[r2]\na\nB\n\n";
        assert_eq!(merged(base, both, swapped).0, both);
    }

    #[test]
    fn a_moved_line_that_the_other_side_removed_is_marked_from_its_old_place_to_its_new() {
        assert_eq!(
            merged("a\npay\nb\nc\nd\n", "a\nb\nc\nd\n", "a\nb\nc\npay\nd\n").0,
            "a\n<<<<<<< yours\nb\nc\n||||||| base\npay\nb\nc\n=======\nb\nc\npay\n>>>>>>> theirs\nd\n"
        );
    }

    #[test]
    fn text_that_looks_like_a_marker_is_never_taken_for_one() {
        let (text, width) = merged("<<<<<<< left\n\n1\n", "<<<<<<< left\n\n2\n", "<<<<<<< left\n\n3\n");
        assert!(has_markers(text.as_bytes(), width));
        assert!(!has_markers(b"<<<<<<< left\n\n4\n", width));
    }
}
