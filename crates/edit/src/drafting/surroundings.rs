//! What must be known of an edit's place to make list entries of its insertions.

use std::collections::BTreeSet;

use ogv_core::{Credit, FileView, Mode, Piece, Source, Span};

use crate::is_binary;
use crate::text::line::ending;
use crate::text::replacement::Replacement;

/// What a file's draft keeps of its view, in case the file is a list.
#[derive(Clone, Debug, Default)]
pub(crate) struct Surroundings {
    /// The maker of the gap above each insertion. An edit that names it goes below it, whatever their stamps.
    pub above: Vec<Source>,
    /// The edit only adds lines of text.
    pub only_inserts: bool,
    /// Some of its hunks are at neither end of the file.
    pub is_between_lines: bool,
    /// To add them, its last hunk gives the file's last line a newline.
    pub ends_last_line: bool,
    /// The edit replaces all the lines.
    pub is_whole: bool,
    /// The file was text, and the edit makes it binary or a blob.
    pub ends_text: bool,
    /// How its lines end, or else the new ones, if it is text.
    pub newline: Option<&'static [u8]>,
}

impl Surroundings {
    pub fn of(view: &FileView, replacements: &[Replacement]) -> Self {
        let (old, pieces) = (&view.lines.text, || replacements.iter().flat_map(|it| &it.pieces));
        let was_text = view.lines.blob.is_none() && !is_binary(old) && view.last_entry.mode != Mode::Symlink;
        let is_text = |piece: &Piece| matches!(piece, Piece::Text(text) if !is_binary(text));
        let ends_last_line = |Replacement { at, pieces, credits }: &Replacement| {
            let keeps_its_writer =
                matches!(credits[..], [Credit { first: 0, lines: Span { count: 1, .. }, .. }]);
            let is_last_line = at.len() == 1 && at.end == view.total_lines && !old.ends_with(b"\n");
            is_last_line && keeps_its_writer && pieces.len() == 2 && pieces[0].line_count() == 1
        };
        let inserts = |it: &Replacement| it.at.is_empty() && !it.pieces.is_empty() && it.credits.is_empty();
        let (mut runs, mut first, mut above) = (&view.gaps[..], view.first_line, BTreeSet::new());
        for at in
            replacements.iter().map(|it| &it.at).filter(|at| at.is_empty() && at.start > view.first_line)
        {
            while first + runs[0].count < at.start {
                (first, runs) = (first + runs[0].count, &runs[1..]);
            }
            above.insert(runs[0].edit);
        }
        let last_ending = |text: &[u8]| memchr::memrchr(b'\n', text).and_then(|at| ending(&text[..=at]));
        let written =
            || pieces().find_map(|it| if let Piece::Text(text) = it { last_ending(text) } else { None });
        let is_whole = matches!(replacements, [only] if only.at == (0..view.total_lines));
        Self {
            above: above.into_iter().map(|maker| view.source(maker).clone()).collect(),
            only_inserts: was_text
                && replacements.iter().all(|it| inserts(it) || ends_last_line(it))
                && pieces().all(is_text),
            is_between_lines: replacements.iter().any(|it| 0 < it.at.start && it.at.end < view.total_lines),
            ends_last_line: replacements.last().is_some_and(ends_last_line),
            is_whole,
            ends_text: was_text
                && is_whole
                && !pieces().all(|it| is_text(it) || matches!(it, Piece::Copy(_))),
            newline: was_text.then(|| last_ending(old).or_else(written).unwrap_or(b"\n")),
        }
    }
}
