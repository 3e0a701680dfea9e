//! What a file's view will be once our own edit has applied, so that the next can be drafted without a read.

use std::ops::Range;

use bytes::Bytes;
use ogv_core::{
    Edit, EditId, FileId, FileView, Hunk, Lines, OpId, Piece, Source, SourceIx, Span, count_lines,
};

type Item = (SourceIx, u32);

/// The view of the file that an edit creates, if it creates one.
pub fn created(id: EditId, edit: &Edit) -> Option<FileView> {
    let Edit::Create { entry, content, .. } = edit else { return None };
    let (text, blob, count) = match content {
        Some(Piece::Text(text)) => (text.clone(), None, count_lines(text)),
        Some(Piece::Blob(blob)) => (Bytes::new(), Some(blob.clone()), 1),
        Some(Piece::Copy(_)) | None => (Bytes::new(), None, 0),
    };
    let origins = Vec::from_iter((count > 0).then_some(Span { edit: 0, start: 0, count }));
    Some(FileView {
        file: FileId(id),
        sources: vec![source(id)],
        entry: Some(entry.clone()),
        last_entry: entry.clone(),
        in_tree: true,
        named_by: 0,
        deepest_name: 0,
        deepest_content: 0,
        total_lines: count,
        first_line: 0,
        lines: Lines { text, blob, origins },
        gaps: vec![Span { edit: 0, start: 0, count: count + 1 }],
        quiet_copies: Vec::new(),
        open_conflicts: 0,
        conflicts: Vec::new(),
        fates: Vec::new(),
        carried: Vec::new(),
        firm: false,
        trace: None,
    })
}

/// Applies an edit that was drafted on this view. `text` is what its hunks were meant to give.
pub fn apply(view: &mut FileView, id: EditId, edit: &Edit, text: &Bytes) {
    let own = add_source(view, id);
    match edit {
        Edit::Content { hunks, settles, .. } => {
            view.deepest_content = own;
            view.quiet_copies.retain(|&(_, copy)| !settles.contains(&view.sources[copy as usize].edit));
            if !hunks.is_empty() {
                splice(view, own, hunks);
                view.lines.blob = edit.blobs().next().cloned();
                view.lines.text = if view.lines.blob.is_some() { Bytes::new() } else { text.clone() };
            }
        }
        Edit::Name { change: Some(change), .. } => {
            (view.named_by, view.deepest_name) = (own, own);
            view.entry.clone_from(&change.entry);
            change.entry.iter().for_each(|entry| view.last_entry.clone_from(entry));
        }
        Edit::Name { change: None, .. } | Edit::Create { .. } => {}
    }
}

/// The lines that each hunk replaces, or `None` unless all its gaps are in the view.
pub fn places(view: &FileView, hunks: &[Hunk]) -> Option<Vec<Range<usize>>> {
    let mut gaps = items(&view.gaps).map(|(maker, index)| (view.source(maker).edit, index)).enumerate();
    let place = |hunk: &Hunk| {
        let spans = hunk.spends.iter();
        let mut spent =
            spans.flat_map(|span| (span.start..span.start + span.count).map(|index| (span.edit, index)));
        let first = spent.next()?;
        let (start, _) = gaps.find(|(_, gap)| *gap == first)?;
        let end =
            spent.try_fold(start, |_, wanted| Some(gaps.next().filter(|(_, gap)| *gap == wanted)?.0))?;
        Some(start..end)
    };
    hunks.iter().map(place).collect()
}

fn splice(view: &mut FileView, own: SourceIx, hunks: &[Hunk]) {
    let [old_gaps, old_lines] = [&view.gaps, &view.lines.origins].map(|runs| Vec::from_iter(items(runs)));
    let (mut gaps, mut lines) = (Vec::new(), Vec::new());
    let (mut next_gap, mut next_line, mut gaps_made, mut lines_made) = (0, 0, 0, 0);
    for (hunk, at) in hunks.iter().zip(places(view, hunks).expect("the hunks fit their own view")) {
        gaps.extend(&old_gaps[next_gap..at.start]);
        lines.extend(&old_lines[next_line..at.start]);
        (next_gap, next_line) = (at.end + 1, at.end);

        let kept = lines.len();
        for piece in &hunk.lines {
            let (edit, start, count) = match piece {
                Piece::Copy(span) => (add_source(view, span.edit), span.start, span.count),
                Piece::Text(text) => (own, lines_made, count_lines(text)),
                Piece::Blob(_) => (own, lines_made, 1),
            };
            lines.extend(items(&[Span { edit, start, count }]));
            lines_made += count;
        }
        let count = (lines.len() - kept) as u32 + 1;
        gaps.extend(items(&[Span { edit: own, start: gaps_made, count }]));
        gaps_made += count;
    }
    gaps.extend(&old_gaps[next_gap..]);
    lines.extend(&old_lines[next_line..]);
    (view.total_lines, view.gaps, view.lines.origins) = (lines.len() as u32, runs(&gaps), runs(&lines));
}

/// Each gap or line of some runs.
pub fn items(runs: &[Span<SourceIx>]) -> impl Iterator<Item = Item> {
    runs.iter().flat_map(|run| (run.start..run.start + run.count).map(|index| (run.edit, index)))
}

fn runs(items: &[Item]) -> Vec<Span<SourceIx>> {
    let runs = items.chunk_by(|a, b| a.0 == b.0 && a.1 + 1 == b.1);
    runs.map(|run| Span { edit: run[0].0, start: run[0].1, count: run.len() as u32 }).collect()
}

fn add_source(view: &mut FileView, id: EditId) -> SourceIx {
    view.sources.push(source(id));
    view.sources.len() as SourceIx - 1
}

/// Drafts need only the id.
fn source(edit: EditId) -> Source {
    Source { edit, author: OpId::default(), vouched: None, stamp: 0, receipt: Default::default() }
}
