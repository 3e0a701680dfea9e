//! A file as this working copy has it when no cut does: as last seen, with the edits landed from here since.
//!
//! That happens when a land is held, or merges with work that has not been synced. Its gaps are real ones,
//! so the next edit says only what is new, and contends with exactly what it touches.

use std::collections::BTreeSet;

use bytes::Bytes;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Edit, EditId, FileId, FileView, Hash, Hunk, Lines, Piece, Result, Source, SourceIx, Span};
use ogv_core::{Wanted, split_lines};

use crate::WorkingCopy;
use crate::index::damaged;

pub struct Lineage {
    file: FileId,
    /// `None` if the first of the edits creates the file.
    seen: Option<FileView>,
    edits: Vec<(Source, Edit)>,
}

impl WorkingCopy {
    pub(crate) async fn lineage(&self, client: &Client, file: FileId, needs_lines: bool) -> Result<Lineage> {
        let ahead = self.state.ahead(file);
        let wanted =
            Wanted { lines: (!needs_lines && ahead.is_empty()).then_some(0..0), ..Wanted::default() };
        let seen = match self.state.seen(file) {
            Some(token) => Some(client.at(token.clone()).read(Target::File(file), wanted).await?),
            None => None,
        };
        let operations = client.operations(&Vec::from_iter(ahead.iter().map(|edit| edit.op))).await?;
        let edits = ahead.iter().zip(operations).filter_map(|(&edit, (signed, receipt))| {
            let source =
                Source { edit, author: signed.op.author, vouched: None, stamp: signed.op.stamp, receipt };
            Some((source, signed.op.edits().get(edit.index as usize)?.clone()))
        });
        Ok(Lineage { file, seen, edits: edits.collect() })
    }
}

impl Lineage {
    /// The file without the edits in `left_out`, to which it adds those that are built on them.
    /// The view is for drafting against, and does not say who wrote each line.
    pub fn view(&self, left_out: &mut BTreeSet<EditId>) -> Result<FileView> {
        let (mut view, edits) = match (&self.seen, &self.edits[..]) {
            (Some(view), []) => return Ok(view.clone()),
            (Some(view), edits) => (view.clone(), edits),
            (None, [(source, Edit::Create { entry, content }), edits @ ..]) => {
                (created(self.file, source, entry, content.as_ref()), edits)
            }
            (None, _) => return Err(damaged("a file has no known version")),
        };
        let mut text = Text::of(&view);
        for (source, edit) in edits {
            let index = view.sources.len() as SourceIx;
            let fits = !left_out.contains(&source.edit)
                && match edit {
                    Edit::Name { change: Some(change), .. }
                        if change.spends == view.source(view.named_by).edit =>
                    {
                        (view.entry, view.named_by) = (change.entry.clone(), index);
                        true
                    }
                    Edit::Content { hunks, .. } => text.apply(&view.sources, index, hunks).is_some(),
                    _ => false,
                };
            if fits {
                view.sources.push(source.clone());
            } else {
                left_out.insert(source.edit);
            }
        }
        Ok(text.into_view(view))
    }
}

fn created(file: FileId, source: &Source, entry: &ogv_core::Entry, content: Option<&Piece>) -> FileView {
    let (lines, count) = match content {
        Some(Piece::Text(text)) => {
            (Lines { text: text.clone(), ..Lines::default() }, ogv_core::count_lines(text))
        }
        Some(Piece::Blob(blob)) => (Lines { blob: Some(blob.clone()), ..Lines::default() }, 1),
        _ => (Lines::default(), 0),
    };
    FileView {
        file,
        sources: vec![source.clone()],
        entry: Some(entry.clone()),
        last_entry: entry.clone(),
        in_tree: true,
        named_by: 0,
        deepest_name: 0,
        deepest_content: 0,
        total_lines: count,
        first_line: 0,
        lines,
        gaps: vec![Span { edit: 0, start: 0, count: count + 1 }],
        quiet_copies: Vec::new(),
        open_conflicts: 0,
        conflicts: Vec::new(),
        fates: Vec::new(),
    }
}

/// A piece for each line, and one more gap.
struct Text {
    lines: Vec<Piece>,
    gaps: Vec<(SourceIx, u32)>,
}

impl Text {
    fn of(view: &FileView) -> Self {
        let whole = view.lines.blob.clone().map_or_else(|| Piece::Text(view.lines.text.clone()), Piece::Blob);
        Self { lines: lines_of(&whole), gaps: gaps_of(view).collect() }
    }

    /// `None`, and no change, unless the hunks' gaps are here.
    fn apply(&mut self, sources: &[Source], maker: SourceIx, hunks: &[Hunk]) -> Option<()> {
        let (mut next, mut kept, mut made) = (Self { lines: Vec::new(), gaps: Vec::new() }, 0, 0);
        for hunk in hunks {
            let first = hunk.spends.first()?;
            let is_first = |&(source, number): &(SourceIx, u32)| {
                number == first.start && sources[source as usize].edit == first.edit
            };
            let start = kept + self.gaps.get(kept..)?.iter().position(is_first)?;
            let spent = hunk
                .spends
                .iter()
                .flat_map(|span| (span.start..span.start + span.count).map(|number| (span.edit, number)));
            let end = start + spent.clone().count() - 1;
            let here = self
                .gaps
                .get(start..=end)?
                .iter()
                .map(|&(source, number)| (sources[source as usize].edit, number));
            here.eq(spent).then_some(())?;
            let lines = Vec::from_iter(hunk.lines.iter().flat_map(lines_of));
            next.lines.extend_from_slice(&self.lines[kept.saturating_sub(1)..start]);
            next.gaps.extend_from_slice(&self.gaps[kept..start]);
            next.gaps.extend((made..=made + lines.len() as u32).map(|number| (maker, number)));
            (made, kept) = (made + lines.len() as u32 + 1, end + 1);
            next.lines.extend(lines);
        }
        next.lines.extend_from_slice(&self.lines[kept.saturating_sub(1)..]);
        next.gaps.extend_from_slice(&self.gaps[kept..]);
        *self = next;
        Some(())
    }

    fn into_view(self, view: FileView) -> FileView {
        let (total_lines, mut text, mut blob) = (self.lines.len() as u32, Vec::new(), None);
        for line in self.lines {
            match line {
                Piece::Text(line) => text.extend_from_slice(&line),
                Piece::Blob(whole) => blob = Some(whole),
                Piece::Copy(_) => {}
            }
        }
        let runs = self.gaps.chunk_by(|a, b| (a.0, a.1 + 1) == *b);
        let gaps =
            runs.map(|run| Span { edit: run[0].0, start: run[0].1, count: run.len() as u32 }).collect();
        let origins = vec![Span { edit: 0, start: 0, count: total_lines }];
        FileView { total_lines, gaps, lines: Lines { text: Bytes::from(text), blob, origins }, ..view }
    }
}

fn lines_of(piece: &Piece) -> Vec<Piece> {
    match piece {
        Piece::Text(text) => split_lines(text).map(|line| Piece::Text(text.slice_ref(line))).collect(),
        whole => vec![whole.clone()],
    }
}

/// Each gap's maker, and its number there.
pub fn gaps_of(view: &FileView) -> impl Iterator<Item = (SourceIx, u32)> {
    view.gaps.iter().flat_map(|run| (run.start..run.start + run.count).map(|number| (run.edit, number)))
}

/// Whether the view has this name, or none, and with a name these bytes.
pub fn is_version(view: &FileView, version: Option<(&ogv_core::Entry, Hash)>) -> bool {
    view.entry.as_ref() == version.map(|version| version.0)
        && version.is_none_or(|(_, hash)| hash_of(view) == hash)
}

pub fn hash_of(view: &FileView) -> Hash {
    view.lines.blob.as_ref().map_or_else(|| Hash::of(&view.lines.text), |blob| blob.hash)
}
