//! Lines that remember who wrote them.

use std::borrow::Cow;

use ogv_core::{Lines, SourceIx, split_lines};

/// The edit that first wrote a line, and the line's number among those that the edit wrote.
pub(crate) type Origin = (SourceIx, u32);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Line<'a> {
    /// Empty for a blob.
    pub text: Cow<'a, [u8]>,
    /// `None` for a line that no edit has written yet.
    pub origin: Option<Origin>,
}

impl<'a> Line<'a> {
    pub fn new(text: impl Into<Cow<'a, [u8]>>) -> Self {
        Self { text: text.into(), origin: None }
    }

    pub fn is_unfinished(&self) -> bool {
        !self.text.ends_with(b"\n")
    }

    /// Ends the line so that another may follow, which makes it a new line.
    pub fn finish(&mut self) {
        if self.is_unfinished() {
            self.text.to_mut().push(b'\n');
            self.origin = None;
        }
    }
}

pub(crate) fn lines_of(lines: &Lines) -> Vec<Line<'_>> {
    let origins =
        lines.origins.iter().flat_map(|run| (run.start..run.start + run.count).map(|n| (run.edit, n)));
    let mut texts = split_lines(&lines.text);
    origins
        .map(|origin| Line { text: texts.next().unwrap_or_default().into(), origin: Some(origin) })
        .collect()
}

pub(crate) fn join(lines: &[Line]) -> Vec<u8> {
    lines.iter().map(|line| &line.text[..]).collect::<Vec<_>>().concat()
}
