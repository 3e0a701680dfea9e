//! A change to some lines, by their numbers in a view, before it becomes a hunk.

use std::ops::Range;

use ogv_core::{Credit, FileView, Piece};

/// Lines `at` of the file become `pieces`.
pub(crate) struct Replacement {
    pub at: Range<u32>,
    pub pieces: Vec<Piece>,
    /// Their lines are counted from the first of `pieces`.
    pub credits: Vec<Credit>,
}

impl Replacement {
    pub fn new(at: Range<u32>, pieces: Vec<Piece>) -> Self {
        Self { at, pieces, credits: Vec::new() }
    }
}

/// The lines that the view holds.
pub(crate) fn window(view: &FileView) -> Range<u32> {
    view.first_line..view.first_line + view.lines.origins.iter().map(|run| run.count).sum::<u32>()
}
