//! Building on one's own changes, on a version of the file that the tree does not have.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bytes::Bytes;
use ogv_core::{
    Edit, EditId, FileView, Piece, Result, Signed, Source, Span, fail, lacks_newline, lent_newline,
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::drafting::draft::has_lines;
use crate::drafting::hunks::require_whole;
use crate::predict::{apply_edit, items, places, source_of};
use crate::text::line::{ids, join, lines_of};
use crate::text::replacement::Replacement;
use crate::{Draft, Sealed, outgrows_an_edit};

/// The view of a whole file once the edits of `sealed`, which were drafted on it, have applied.
pub fn view_after(view: &FileView, sealed: &Sealed) -> Result<FileView> {
    require_whole(view)?;
    let works =
        Vec::from_iter(sealed.operations().filter(|it| it.op.work().is_some()).cloned().map(Into::into));
    if !works.is_empty() {
        let laid = crate::branch::Branch::new(works, &[], &[]).lay_lines(view);
        let (true, Some(next)) = (laid.is_clean(), laid.view) else {
            fail!(Invalid, "the change was made against another version of {:?}", view.last_entry.path);
        };
        return Ok(next);
    }
    let mut next = FileView { conflicts: Vec::new(), fates: Vec::new(), ..view.clone() };
    for signed in sealed.operations() {
        let edits = (0..).zip(signed.op.edits());
        for (index, _) in
            edits.filter(|&(index, edit)| edit.file(EditId { op: signed.id, index }) == view.file)
        {
            apply_signed(&mut next, signed, index)?;
        }
    }
    Ok(next)
}

/// Applies one edit to the view of its whole file. If it does not fit, the view is unchanged.
pub fn apply_signed(view: &mut FileView, signed: &Signed, index: u32) -> Result<()> {
    apply_from(view, source_of(signed, index), &signed.op.edits()[index as usize])
}

/// The same, in a view that lacks the edits which `absent` gives. An entry needs none of them, so it goes where their
/// lines would be.
pub fn apply_without<'a>(
    view: &mut FileView,
    signed: &Signed,
    index: u32,
    absent: impl Fn(EditId) -> Option<&'a Edit>,
) -> Result<()> {
    let mut edit = Cow::Borrowed(&signed.op.edits()[index as usize]);
    if edit.is_entry()
        && let Edit::Content { hunks, .. } = edit.to_mut()
    {
        for gap in hunks.iter_mut().flat_map(|hunk| &mut hunk.spends) {
            while let Some(earlier) = absent(gap.edit).and_then(|maker| replaced_by(maker, gap.start)) {
                *gap = earlier;
            }
        }
    }
    apply_from(view, source_of(signed, index), &edit)
}

/// The gap that stood in place of one that `maker` has made.
fn replaced_by(maker: &Edit, mut gap: u32) -> Option<Span> {
    for hunk in maker.hunks() {
        let lines = hunk.lines.iter().map(Piece::line_count).sum::<u32>();
        if gap <= lines {
            let (first, last) = (hunk.spends.first()?, hunk.spends.last()?);
            let span =
                if gap < lines { *first } else { Span { start: last.start + last.count - 1, ..*last } };
            return Some(Span { count: 1, ..span });
        }
        gap -= lines + 1;
    }
    None
}

fn apply_from(view: &mut FileView, source: Source, edit: &Edit) -> Result<()> {
    let is_renamed =
        matches!(edit, Edit::Name { change: Some(it), .. } if it.spends != view.source(view.named_by).edit);
    let Some(places) = places(view, edit.hunks()).filter(|_| !is_renamed) else {
        fail!(Invalid, "the change was made against another version of {:?}", view.last_entry.path);
    };
    let old = if places.is_empty() { Vec::new() } else { lines_of(view, &view.lines) };
    let has_copies = edit.pieces().any(|it| matches!(it, Piece::Copy(_)));
    let copies = old.iter().filter(|_| has_copies);
    let by_origin = FxHashMap::from_iter(
        copies.filter_map(|line| Some(((view.source(line.copy?.0).edit, line.copy?.1), line))),
    );
    let (mut text, mut done, mut lent) = (Vec::new(), 0, None);
    for (hunk, at) in edit.hunks().iter().zip(places) {
        text.extend(join(&old[done..at.start]));
        done = at.end;
        if let Some(Piece::Text(new)) = hunk.lines.first().filter(|_| lacks_newline(&text)) {
            text.extend_from_slice(lent_newline(&text, [&text[..], new]));
            lent = old[at.start - 1].copy.map(|(edit, number)| (view.source(edit).edit, number));
        }
        for piece in &hunk.lines {
            match piece {
                Piece::Text(new) => text.extend_from_slice(new),
                Piece::Blob(_) => {}
                Piece::Copy(span) => {
                    for number in span.start..span.start + span.count {
                        let Some(line) = by_origin.get(&(span.edit, number)) else {
                            fail!(Invalid, "the change brings back lines"; "land it, and read the file again");
                        };
                        text.extend_from_slice(&line.text);
                    }
                }
            }
        }
    }
    text.extend(join(&old[done..]));
    view.lent.extend(lent);
    apply_edit(view, source, edit, &text.into());
    Ok(())
}

impl Draft {
    /// [`Draft::write`] on a copy's `view`, some of whose edits a decision has `kept` in the file as it is `now`.
    ///
    /// If all lines between a change and such an edit are gone, the change is held, and nothing in the tree says on which
    /// side of that edit it belongs. So it also spends the gap beside it, and its side then shows both in their order.
    pub fn write_beside(
        &mut self,
        view: &FileView,
        bytes: Bytes,
        now: &FileView,
        kept: &BTreeSet<EditId>,
    ) -> Result<()> {
        if kept.is_empty() || !has_lines(view, &bytes) || outgrows_an_edit(&bytes) {
            return self.write(view, bytes);
        }
        let standing = FxHashSet::from_iter(ids(&lines_of(now, &now.lines)));
        let lines = (0..).zip(lines_of(view, &view.lines));
        let left = lines.filter(|(_, line)| line.id().is_some_and(|id| standing.contains(&id)));
        let left = BTreeSet::<u32>::from_iter(left.map(|(at, _)| at));
        let makers = Vec::from_iter(items(&view.gaps).map(|(maker, _)| view.source(maker).edit));
        let (mut replacements, mut gaps) = (self.rewrite(view, bytes, None)?, BTreeSet::new());
        for Replacement { at, .. } in &replacements {
            let (above, below) = (left.range(..at.start).next_back(), left.range(at.end..).next());
            gaps.extend(above.map(|line| line + 1).into_iter().chain(below.copied()));
        }
        let is_spent = |gap: u32| {
            let next = replacements.get(replacements.partition_point(|it| it.at.end < gap));
            next.is_some_and(|it| it.at.start <= gap)
        };
        gaps.retain(|&gap| kept.contains(&makers[gap as usize]) && !is_spent(gap));
        replacements.extend(gaps.into_iter().map(|gap| Replacement::new(gap..gap, Vec::new())));
        replacements.sort_by_key(|it| (it.at.start, it.at.end));
        self.replace(view, replacements, &[])
    }
}
