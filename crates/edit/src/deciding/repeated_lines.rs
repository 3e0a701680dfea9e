//! Lines that a side has twice.
//!
//! Its base is pieced together from several moments, so a line that a decision has put elsewhere can be there in both
//! places. A held edit's own copy of a line can repeat one of the base too. A keep gives such a line its first place.

use bytes::Bytes;
use ogv_core::{FileView, Lines};

use crate::text::line::{Line, join, lines_of};
use crate::text::line_set::LineSet;

/// Leaves each line in its first place.
pub(crate) fn keep_first(lines: &mut Vec<Line>) {
    let mut seen = LineSet::default();
    lines.retain(|line| line.id().is_none_or(|id| seen.insert(id)));
}

/// The text of a side or of its base, with each line once.
pub fn shown_text(view: &FileView, lines: &Lines) -> Bytes {
    let runs = lines.origins.iter().map(|run| (view.source(run.edit).edit, run.start, run.count));
    let mut runs = Vec::from_iter(runs);
    runs.sort_unstable();
    if runs.is_sorted_by(|a, b| (a.0, a.1 + a.2) <= (b.0, b.1)) {
        return lines.text.clone();
    }
    let mut lines = lines_of(view, lines);
    keep_first(&mut lines);
    join(&lines).into()
}
