//! What a file's view will be once our own edit has applied, so that the next can be drafted without a read.

use std::ops::Range;

use bytes::Bytes;
use ogv_core::{
    Carried, Credit, Edit, EditId, FileId, FileView, Hunk, Lines, OpId, Piece, Signed, Source, SourceIx,
    Span, count_lines, split_lines,
};
use rustc_hash::FxHashMap;

type Item = (SourceIx, u32);

/// The view of the file that an edit of a signed operation creates, if it creates one.
pub fn created_by(signed: &Signed, index: u32) -> Option<FileView> {
    let (own, edit) = (source_of(signed, index), signed.op.edits().get(index as usize)?);
    let mut view = FileView { sources: vec![own.clone()], ..created(own.edit, edit)? };
    if !edit.terms().credits.is_empty() {
        let mut credited = credited(&mut view, 0, edit);
        view.lines.origins = runs(&Vec::from_iter((0..view.total_lines).map(&mut credited)));
    }
    Some(view)
}

/// As [`created_by`], for an edit that is not signed. It knows no authors.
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
        lent: Default::default(),
        firm: false,
        trace: None,
    })
}

/// Applies an edit that was drafted on this view. `text` is what its hunks were meant to give.
pub fn apply(view: &mut FileView, signed: &Signed, index: u32, text: &Bytes) {
    apply_edit(view, source_of(signed, index), &signed.op.edits()[index as usize], text);
}

pub(crate) fn apply_edit(view: &mut FileView, source: Source, edit: &Edit, text: &Bytes) {
    let own = add_source(view, source);
    match edit {
        Edit::Content { hunks, settles, .. } => {
            view.deepest_content = own;
            view.quiet_copies.retain(|&(_, copy)| !settles.contains(&view.sources[copy as usize].edit));
            if !hunks.is_empty() {
                splice(view, own, edit);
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

/// Gives the origin of each line that the edit `own` writes. Ask for them in order.
fn credited(view: &mut FileView, own: SourceIx, edit: &Edit) -> impl FnMut(u32) -> Item + use<> {
    let carry = |credit: &Credit| {
        let (writer, shift) =
            (add_source(view, credit.source()), credit.first.wrapping_sub(credit.lines.start));
        view.carried.push(Carried { writer, by: own, shift });
        (credit.first..credit.first + credit.lines.count, writer, shift)
    };
    let mut credits = Vec::from_iter(edit.terms().credits.iter().map(carry)).into_iter().peekable();
    move |number| {
        while credits.next_if(|(lines, ..)| lines.end <= number).is_some() {}
        let credit = credits.peek().filter(|(lines, ..)| lines.contains(&number));
        credit.map_or((own, number), |&(_, writer, shift)| (writer, number.wrapping_sub(shift)))
    }
}

fn splice(view: &mut FileView, own: SourceIx, edit: &Edit) {
    let (hunks, mut written) = (edit.hunks(), credited(view, own, edit));
    let copies = edit.pieces().any(|piece| matches!(piece, Piece::Copy(_)));
    let standing = view.lines.origins.iter().filter(|_| copies).flat_map(|&run| {
        let Span { edit, start, .. } = view.copyable(run);
        let edit = view.source(edit).edit;
        (0..run.count).map(move |offset| ((edit, start + offset), (run.edit, run.start + offset)))
    });
    let standing = FxHashMap::from_iter(standing);
    let [old_gaps, old_lines] = [&view.gaps, &view.lines.origins].map(|runs| Vec::from_iter(items(runs)));
    let (mut gaps, mut lines) = (Vec::new(), Vec::new());
    let (mut next_gap, mut next_line, mut gaps_made, mut lines_made) = (0, 0, 0, 0);
    for (hunk, at) in hunks.iter().zip(places(view, hunks).expect("the hunks fit their own view")) {
        gaps.extend(&old_gaps[next_gap..at.start]);
        lines.extend(&old_lines[next_line..at.start]);
        (next_gap, next_line) = (at.end + usize::from(!edit.is_entry()), at.end);

        let kept = lines.len();
        for piece in &hunk.lines {
            if let &Piece::Copy(Span { edit, start, count }) = piece {
                let mut absent = None;
                for number in start..start + count {
                    let mut add = || (*absent.get_or_insert_with(|| add_source(view, source(edit))), number);
                    lines.push(standing.get(&(edit, number)).copied().unwrap_or_else(&mut add));
                }
            } else {
                lines.extend((lines_made..lines_made + piece.line_count()).map(&mut written));
            }
            lines_made += piece.line_count();
        }
        let count = (lines.len() - kept) as u32 + 1;
        gaps.extend(items(&[Span {
            edit: own,
            start: gaps_made,
            count: count - u32::from(edit.is_entry()),
        }]));
        gaps_made += count;
    }
    gaps.extend(&old_gaps[next_gap..]);
    lines.extend(&old_lines[next_line..]);
    (view.total_lines, view.gaps, view.lines.origins) = (lines.len() as u32, runs(&gaps), runs(&lines));
}

/// The pieces that have some of the lines which an edit writes, cut to those.
pub fn pieces_within(edit: &Edit, lines: Range<u32>) -> Vec<Piece> {
    let (mut found, mut first) = (Vec::new(), 0);
    for piece in edit.pieces() {
        let (from, to) = (lines.start.max(first), lines.end.min(first + piece.line_count()));
        found.extend((from < to).then(|| match piece {
            Piece::Copy(span) => {
                Piece::Copy(Span { start: span.start + from - first, count: to - from, ..*span })
            }
            Piece::Text(text) => {
                let offset = |line: u32| {
                    split_lines(text).take((line - first) as usize).map(<[u8]>::len).sum::<usize>()
                };
                Piece::Text(text.slice(offset(from)..offset(to)))
            }
            Piece::Blob(_) => piece.clone(),
        }));
        first += piece.line_count();
    }
    found
}

/// Each gap or line of some runs.
pub fn items<E: Copy>(runs: &[Span<E>]) -> impl Iterator<Item = (E, u32)> {
    runs.iter().flat_map(|run| (run.start..run.start + run.count).map(|index| (run.edit, index)))
}

fn runs(items: &[Item]) -> Vec<Span<SourceIx>> {
    let runs = items.chunk_by(|a, b| a.0 == b.0 && a.1 + 1 == b.1);
    runs.map(|run| Span { edit: run[0].0, start: run[0].1, count: run.len() as u32 }).collect()
}

fn add_source(view: &mut FileView, source: Source) -> SourceIx {
    view.sources.push(source);
    view.sources.len() as SourceIx - 1
}

/// Where it will be stored is not known.
pub fn source_of(signed: &Signed, index: u32) -> Source {
    let (op, edit) = (&signed.op, EditId { op: signed.id, index });
    Source { author: op.author, vouched: op.vouched.clone(), stamp: op.stamp, ..source(edit) }
}

/// For an edit of which only the id is known.
pub(crate) fn source(edit: EditId) -> Source {
    Source { edit, author: OpId::default(), vouched: None, stamp: 0, receipt: Default::default() }
}
