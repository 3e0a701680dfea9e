//! Lines that remember who wrote them.

use std::borrow::Cow;
use std::ops::Range;

use ogv_core::{Blob, EditId, FileView, Lines, Side, Source, SourceIx, Span, lacks_newline, split_lines};
use rustc_hash::FxHashSet;

use crate::is_binary;

/// What makes a line the same line, wherever it is copied: the edit that first wrote it, and its number there.
pub(crate) type LineId = (EditId, u32);

#[derive(Clone, Debug)]
pub(crate) struct Line<'a> {
    /// Empty for a blob.
    pub text: Cow<'a, [u8]>,
    pub blob: Option<&'a Blob>,
    /// `None` for a line that no edit has written yet.
    pub origin: Option<(&'a Source, u32)>,
    /// Where an edit of the file in hand has just these bytes.
    pub copy: Option<(SourceIx, u32)>,
}

impl<'a> Line<'a> {
    pub fn new(text: impl Into<Cow<'a, [u8]>>) -> Self {
        Self { text: text.into(), blob: None, origin: None, copy: None }
    }

    pub fn id(&self) -> Option<LineId> {
        self.origin.map(|(writer, number)| (writer.edit, number))
    }

    pub fn is_unfinished(&self) -> bool {
        !self.text.ends_with(b"\n")
    }

    /// The same line with other bytes, which differ only in the final newline or the byte-order mark.
    pub fn with_text(&self, text: impl Into<Cow<'a, [u8]>>) -> Self {
        let text = text.into();
        Self { copy: self.copy.filter(|_| text == self.text), text, ..*self }
    }

    /// The same line, for another file.
    pub fn carried(self) -> Self {
        Self { copy: None, ..self }
    }

    /// For the last line of a file with no final newline. A blank one would be no line at all.
    pub fn lose_its_ending(&mut self) {
        if !self.bare().is_empty() && !self.is_unfinished() {
            (self.text, self.copy) = (self.bare().to_vec().into(), None);
        }
    }

    /// Its text, without the newline.
    pub fn bare(&self) -> &[u8] {
        bare(&self.text)
    }
}

/// A line's text without its ending.
pub(crate) fn bare(text: &[u8]) -> &[u8] {
    text.strip_suffix(b"\r\n").or(text.strip_suffix(b"\n")).unwrap_or(text)
}

/// Whether a text has a letter or a digit, in any script and encoding. A `}` or a blank line never tells which line it is.
pub fn is_worded(text: &[u8]) -> bool {
    text.iter().any(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii())
}

impl PartialEq for Line<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id() && self.text == other.text
    }
}

impl Eq for Line<'_> {}

impl std::hash::Hash for Line<'_> {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        match self.id() {
            Some(id) => id.hash(state),
            None => self.text.hash(state),
        }
    }
}

/// Whether two lines are the same, but perhaps for a final newline that one of them lacks.
pub(crate) fn is_same_text(a: &[u8], b: &[u8]) -> bool {
    let ends = |short: &[u8], long: &[u8]| {
        !short.ends_with(b"\n") && matches!(long.strip_prefix(short), Some(b"\n" | b"\r\n"))
    };
    a == b || ends(a, b) || ends(b, a)
}

/// An editor keeps this at the start of a file, whichever line comes first.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

/// A line's text after its byte-order mark, if it has one.
pub(crate) fn unmarked(line: &[u8]) -> Option<&[u8]> {
    line.strip_prefix(BYTE_ORDER_MARK.as_bytes())
}

/// The ending of a line that has one.
pub(crate) fn ending(line: &[u8]) -> Option<&'static [u8]> {
    [&b"\r\n"[..], b"\n"].into_iter().find(|ending| line.ends_with(ending))
}

/// A last line with an ending. One that has lost only half of its own gets the other half.
pub(crate) fn finished(line: &[u8], ending: &[u8]) -> Vec<u8> {
    [line, if line.ends_with(b"\r") { b"\n" } else { ending }].concat()
}

/// The lines of a run of origins, without their text.
pub(crate) fn run_of(view: &FileView, run: Span<SourceIx>) -> impl Iterator<Item = Line<'_>> {
    let (writer, copy) = (view.source(run.edit), view.copyable(run));
    (0..run.count).map(move |offset| Line {
        origin: Some((writer, run.start + offset)),
        copy: Some((copy.edit, copy.start + offset)),
        ..Line::new(&[][..])
    })
}

/// `lines` is some part of `view`.
pub(crate) fn lines_of<'a>(view: &'a FileView, lines: &'a Lines) -> Vec<Line<'a>> {
    let mut all = Vec::with_capacity(lines.origins.iter().map(|run| run.count as usize).sum());
    each_line(view, lines).for_each(|line| all.push(line));
    all
}

pub(crate) fn each_line<'a>(view: &'a FileView, lines: &'a Lines) -> impl Iterator<Item = Line<'a>> {
    lines_in(view, &lines.text, lines.blob.as_ref(), lines.origins.iter().copied())
}

/// The lines of some runs of origins, with whose first line `text` starts.
pub(crate) fn lines_in<'a>(
    view: &'a FileView,
    text: &'a [u8],
    blob: Option<&'a Blob>,
    runs: impl IntoIterator<Item = Span<SourceIx>>,
) -> impl Iterator<Item = Line<'a>> {
    let mut texts = split_lines(text);
    let all = runs.into_iter().flat_map(|run| run_of(view, run));
    all.map(move |line| {
        let text = texts.next().unwrap_or_default();
        let is_lent = |&(edit, number): &_| view.lent.contains(&(view.source(edit).edit, number));
        let copy = line.copy.filter(|it| !is_lent(it) || lacks_newline(text));
        Line { text: text.into(), blob, copy, ..line }
    })
}

pub(crate) fn line_ids<'a>(view: &'a FileView, lines: &'a Lines) -> impl Iterator<Item = LineId> + 'a {
    let runs = lines.origins.iter().map(|run| (view.source(run.edit).edit, run.start..run.start + run.count));
    runs.flat_map(|(writer, numbers)| numbers.map(move |number| (writer, number)))
}

/// Those at some places among the lines that the view has.
pub(crate) fn ids_within(view: &FileView, places: Range<u32>) -> impl Iterator<Item = LineId> {
    let mut next = 0;
    view.lines.origins.iter().flat_map(move |run| {
        let [start, end] =
            [places.start, places.end].map(|at| run.start + at.saturating_sub(next).min(run.count));
        next += run.count;
        (start..end).map(|number| (view.source(run.edit).edit, number))
    })
}

pub(crate) fn ids<'a>(lines: &'a [Line]) -> impl Iterator<Item = LineId> + 'a {
    lines.iter().filter_map(|line| line.id())
}

pub(crate) fn id_set(lines: &[Line]) -> FxHashSet<LineId> {
    let mut set = FxHashSet::with_capacity_and_hasher(lines.len(), Default::default());
    set.extend(ids(lines));
    set
}

pub(crate) fn join(lines: &[Line]) -> Vec<u8> {
    lines.iter().map(|line| &line.text[..]).collect::<Vec<_>>().concat()
}

/// The lines that a contender's own hunks put in this stretch.
pub(crate) fn own_lines<'a>(view: &'a FileView, side: &'a Side) -> Vec<Line<'a>> {
    let lines = if side.own.is_empty() { Vec::new() } else { lines_of(view, &side.lines) };
    side.own.iter().flat_map(|own| &lines[own.start as usize..own.end as usize]).cloned().collect()
}

/// Whether these are a blob or a binary, which is only ever replaced whole.
pub(crate) fn is_opaque(lines: &Lines) -> bool {
    lines.blob.is_some() || is_binary(&lines.text)
}
