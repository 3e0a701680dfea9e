//! Keeps an edit on a branch in its record.
//!
//! When two like records change places, their equal lines keep their origins and their order, so a row among those still
//! fits. Only the records' names and the gaps are new. A [mark](Row::is_mark) names one of each.

use std::collections::BTreeMap;

use ogv_core::branch::Row;
use ogv_core::{FileView, Span, split_lines};

use crate::predict::items;
use crate::text::line::line_ids;
use crate::text::moved_records::counts;
use crate::text::replacement::Replacement;

/// For each replacement that has only repeated lines in and beside it, the nearest line on each side that is there once.
pub(super) fn marks_of(view: &FileView, all: &[Replacement]) -> Vec<Row> {
    let lines = Vec::from_iter(split_lines(&view.lines.text));
    let counts = counts(&lines);
    let names = Vec::from_iter((0..lines.len() as u32).filter(|&at| counts[lines[at as usize]] == 1));
    let mut marks = BTreeMap::new();
    for Replacement { at, .. } in all {
        let (above, below) = names.split_at(names.partition_point(|name| name + 1 < at.start));
        if below.first().is_none_or(|name| *name > at.end) {
            marks.extend(above.last().map(|name| ((*name, true), at.start)));
            marks.extend(below.first().map(|name| ((*name, false), at.end)));
        }
    }
    if marks.is_empty() {
        return Vec::new();
    }
    let (origins, gaps) = (Vec::from_iter(line_ids(view, &view.lines)), Vec::from_iter(items(&view.gaps)));
    let mark = |((name, _), gap): ((u32, bool), u32)| {
        let (name, (maker, start)) = (Some(origins[name as usize]), gaps[gap as usize]);
        Row {
            above: name,
            removes: vec![Span { edit: view.source(maker).edit, start, count: 1 }],
            below: name,
        }
    };
    marks.into_iter().map(mark).collect()
}
