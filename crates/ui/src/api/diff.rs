//! Changed lines as rows for the page, up to a size.

use ogv_core::{Lines, split_lines};
use serde::Serialize;

use crate::wire;

const ROWS: usize = 2000;
const BYTES: usize = 256 << 10;

#[derive(Default, Serialize)]
pub struct Diff {
    /// A sign, the line's number in the tree if it is known, and its text. `@` parts two stretches, and
    /// `!` is a remark.
    rows: Vec<(char, Option<usize>, String)>,
    /// Rows that did not fit.
    hidden: usize,
    #[serde(skip)]
    bytes: usize,
}

impl Diff {
    pub fn push(&mut self, sign: char, number: Option<usize>, text: &[u8]) {
        if self.rows.len() >= ROWS || self.bytes >= BYTES {
            self.hidden += 1;
        } else if sign != '@' || !self.rows.is_empty() {
            self.bytes += text.len().min(wire::LINE_BYTES);
            self.rows.push((sign, number, wire::line(text)));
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

    /// All of `after`, and what it removed from `before`.
    pub fn compare(&mut self, before: &Lines, after: &Lines) {
        if let opaque @ ([Some(_), _] | [_, Some(_)]) = [before, after].map(wire::opaque) {
            for ((sign, lines), words) in [('-', before), ('+', after)].into_iter().zip(opaque) {
                match words {
                    Some(words) => self.push(sign, None, words.as_bytes()),
                    None => self.extend(sign, &Vec::from_iter(split_lines(&lines.text))),
                }
            }
            return;
        }
        let [old, new] = [before, after].map(|lines| Vec::from_iter(split_lines(&lines.text)));
        let mut done = 0;
        for change in ogv_edit::diff_lines(&before.text, &after.text) {
            self.extend(' ', &new[done..change.after.start]);
            self.extend('-', &old[change.before]);
            done = change.after.end;
            self.extend('+', &new[change.after]);
        }
        self.extend(' ', &new[done..]);
    }
}
