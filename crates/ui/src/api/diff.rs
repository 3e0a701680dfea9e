//! Changed lines as rows for the page, up to a size.

use ogv_core::{Hash, split_lines};
use serde::Serialize;

use crate::wire;

const ROWS: usize = 2000;
const BYTES: usize = 256 << 10;

#[derive(Default, Serialize)]
pub struct Diff {
    /// A sign, the line's number in the tree if it is known, and its text. `@` parts two stretches,
    /// `#` names a file, and `!` is a remark.
    rows: Vec<(char, Option<usize>, String)>,
    /// Rows that did not fit.
    hidden: usize,
    /// Rows that lack their ends.
    shortened: usize,
    #[serde(skip)]
    bytes: usize,
    #[serde(skip)]
    is_whole: bool,
}

impl Diff {
    pub fn new(is_whole: bool) -> Self {
        Self { is_whole, ..Self::default() }
    }

    pub fn push(&mut self, sign: char, number: Option<usize>, text: &[u8]) {
        if !self.is_whole && (self.rows.len() >= ROWS || self.bytes >= BYTES) {
            self.hidden += 1;
        } else if sign != '@' || !self.rows.is_empty() {
            let most = if self.is_whole { usize::MAX } else { wire::LINE_BYTES };
            self.bytes += text.len().min(most);
            self.shortened += usize::from(text.strip_suffix(b"\n").unwrap_or(text).len() > most);
            self.rows.push((sign, number, wire::line_within(text, most)));
        }
    }

    pub fn extend(&mut self, sign: char, lines: &[impl AsRef<[u8]>]) {
        for line in lines.iter().map(AsRef::as_ref) {
            self.push(sign, None, line);
            if !line.ends_with(b"\n") {
                self.push('!', None, b"No newline at the end");
            }
        }
    }

    /// Lines of which the first has this place in the file, counted from 0.
    pub fn numbered(&mut self, sign: char, first: usize, lines: &[impl AsRef<[u8]>]) {
        (first + 1..).zip(lines).for_each(|(number, line)| self.push(sign, Some(number), line.as_ref()));
    }

    /// All of `after`, and what it removed from `before`. `opaque` has the size and hash of those that are no text.
    pub fn compare(&mut self, before: &[u8], after: &[u8], opaque: [Option<(u64, Hash)>; 2]) {
        let [old, new] = [before, after].map(|text| Vec::from_iter(split_lines(text)));
        if opaque != [None; 2] {
            for ((sign, lines), opaque) in [('-', old), ('+', new)].into_iter().zip(opaque) {
                match opaque {
                    Some(opaque) => self.push(sign, None, wire::in_words(opaque).as_bytes()),
                    None => self.extend(sign, &lines),
                }
            }
            return;
        }
        let mut done = 0;
        for change in ogv_edit::diff_lines(before, after) {
            self.extend(' ', &new[done..change.after.start]);
            self.extend('-', &old[change.before]);
            done = change.after.end;
            self.extend('+', &new[change.after]);
        }
        self.extend(' ', &new[done..]);
    }
}
