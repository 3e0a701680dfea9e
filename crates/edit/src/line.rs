//! Lines that remember who wrote them.

use std::borrow::Cow;

use ogv_core::{Lines, Side, SourceIx, split_lines};

use crate::is_binary;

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

/// The lines that a contender's own hunks put in this stretch.
pub(crate) fn own_lines(side: &Side) -> impl Iterator<Item = Line<'_>> {
    let numbered = (0..).zip(lines_of(&side.lines));
    numbered.filter(|(number, _)| side.own.iter().any(|own| own.contains(number))).map(|(_, line)| line)
}

/// Whether these are a blob or a binary, which is only ever replaced whole.
pub(crate) fn is_opaque(lines: &Lines) -> bool {
    lines.blob.is_some() || is_binary(&lines.text)
}
