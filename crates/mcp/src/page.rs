//! How answers are worded, and kept small.

use std::ops::Range;

use ogv_client::report::Credit;
use serde::Serialize;

/// A page of a file.
pub const TEXT_BYTES: usize = 24_000;
/// A page of anything else.
pub const LIST_BYTES: usize = 4_000;
/// What is shown of a message.
const SUBJECT_BYTES: usize = 200;

/// Takes lines until it is full.
pub struct Page {
    pub text: String,
    limit: usize,
}

impl Page {
    pub fn new(limit: usize) -> Self {
        Self { text: String::new(), limit }
    }

    /// Adds a line if it fits. The first always does.
    pub fn add(&mut self, line: &str) -> bool {
        let fits = self.text.is_empty() || self.text.len() + line.len() < self.limit;
        if fits {
            self.text.extend([line, "\n"]);
        }
        fits
    }
}

/// One page of `rows`, counted from 1, and which rows it has.
pub fn nth(rows: &[String], number: usize) -> (String, Range<usize>) {
    nth_of(rows, number, LIST_BYTES)
}

/// The same, for pages of so many `bytes`.
pub fn nth_of(rows: &[String], number: usize, bytes: usize) -> (String, Range<usize>) {
    let (mut shown, mut page) = (0..0, Page::new(0));
    for _ in 0..number {
        page = Page::new(bytes);
        shown = shown.end..shown.end + rows[shown.end..].iter().take_while(|row| page.add(row)).count();
        if page.text.is_empty() {
            break;
        }
    }
    (page.text, shown)
}

/// A line of a file, without its `\n`, cut at `limit` bytes.
pub fn line(bytes: &[u8], limit: usize) -> String {
    let text = String::from_utf8_lossy(bytes.strip_suffix(b"\n").unwrap_or(bytes));
    match text.split_at(text.floor_char_boundary(limit)) {
        (_, "") => text.into(),
        (start, rest) => format!("{start}[{} more bytes not shown]", rest.len()),
    }
}

/// Someone's text on one line, so that it cannot pass for another part of the answer.
pub fn one_line(text: impl ToString) -> String {
    let escape = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.into() };
    text.to_string().chars().map(escape).collect()
}

/// The start of a message's first line, in quotes.
pub fn subject(message: &str) -> String {
    format!("{:?}", line(message.lines().next().unwrap_or_default().as_bytes(), SUBJECT_BYTES))
}

pub fn who(Credit { author, kind, vouched_by, .. }: &Credit) -> String {
    one_line(match vouched_by {
        Some(signer) => format!("{author} (vouched for by {signer})"),
        None => format!("{author} ({})", word(kind)),
    })
}

/// The first few of `items`, and how many are left.
pub fn some(items: impl ExactSizeIterator<Item = String>) -> String {
    const SHOWN: usize = 5;
    let rest = items.len().saturating_sub(SHOWN);
    Vec::from_iter(items.take(SHOWN).chain((rest > 0).then(|| format!("and {rest} more")))).join(", ")
}

/// The name of a variant that has no fields.
pub fn word(variant: impl Serialize) -> String {
    serde_json::to_value(variant).and_then(serde_json::from_value).expect("the variant has no fields")
}
