//! Reads of files: one, many, and one that is too large for an answer.

use bytes::Bytes;
use ogv_core::api::Target;
use ogv_core::{Carried, Code, FileView, RepoPath, Result, SourceIx, Span, Token, Wanted};

use crate::{Client, wrong_reply};

impl Client {
    /// Reads one file, by its path or its id. `wanted` picks its lines, and what else to report.
    pub async fn read(&self, target: Target, wanted: Wanted) -> Result<FileView> {
        Ok(self.read_all(vec![(target, wanted)]).await?.remove(0))
    }

    /// Also gives the cut that was read: reading exactly at it gives the same view.
    pub async fn read_with_token(&self, target: Target, wanted: Wanted) -> Result<(FileView, Token)> {
        let reads = self.prepare_reads([(target.clone(), wanted.clone())]);
        let response = self.call(reads.call(true)).await?;
        let view =
            match self.finish_reads(reads, Some(response.reply)).await?.pop().ok_or_else(wrong_reply)? {
                Err(error) if error.code == Code::TooLarge => {
                    self.at(response.token.clone()).read_in_pieces(target, wanted).await
                }
                view => view,
            };
        Ok((view?, response.token))
    }

    /// The whole file at `path`, ready to be edited.
    pub async fn read_path(&self, path: impl Into<RepoPath>) -> Result<FileView> {
        self.read(Target::Path(path.into()), Wanted::default()).await
    }

    /// All the bytes of the file at `path`.
    pub async fn cat(&self, path: impl Into<RepoPath>) -> Result<Bytes> {
        self.bytes(&self.read_path(path).await?.lines).await
    }

    /// Many files, in the order asked, each with its own answer: one that is missing does not fail the rest.
    pub async fn read_each(&self, reads: Vec<(Target, Wanted)>) -> Result<Vec<Result<FileView>>> {
        let mut views = self.read_files(reads.clone()).await?;
        for (view, (target, wanted)) in views.iter_mut().zip(reads) {
            if view.as_ref().is_err_and(|error| error.code == Code::TooLarge) {
                *view = Box::pin(self.read_in_pieces(target, wanted)).await;
            }
        }
        Ok(views)
    }

    /// As [`Client::read_each`], but it fails if any does.
    pub async fn read_all(&self, reads: Vec<(Target, Wanted)>) -> Result<Vec<FileView>> {
        self.read_each(reads).await?.into_iter().collect()
    }

    async fn read_in_pieces(&self, target: Target, wanted: Wanted) -> Result<FileView> {
        let exact = self.snapshot().await?;
        let read = async |target, wanted| exact.read_files(vec![(target, wanted)]).await?.remove(0);
        let range = wanted.lines.clone().unwrap_or(0..u32::MAX);
        let mut view = read(target, Wanted { lines: Some(range.start..range.start), ..wanted }).await?;
        let (mut first, end, mut text) = (view.first_line, range.end.min(view.total_lines), Vec::new());
        let mut count = (end - first).div_ceil(4);
        while first < end {
            let last = end.min(first + count);
            match read(Target::File(view.file), Wanted { lines: Some(first..last), ..Wanted::default() })
                .await
            {
                Err(error) if error.code == Code::TooLarge && count > 1 => count /= 2,
                piece => {
                    text.extend_from_slice(&append(&mut view, piece?));
                    first = last;
                }
            }
        }
        view.lines.text = text.into();
        Ok(view)
    }
}

/// Adds the next lines of the same file, and gives their text.
fn append(view: &mut FileView, next: FileView) -> Bytes {
    let shift = view.sources.len() as SourceIx;
    let moved = |run: &Span<SourceIx>| Span { edit: run.edit + shift, ..*run };
    // Both have the gap between them.
    if let Some(last) = view.gaps.last_mut() {
        last.count -= 1;
    }
    view.gaps.pop_if(|last| last.count == 0);
    view.gaps.extend(next.gaps.iter().map(moved));
    view.lines.origins.extend(next.lines.origins.iter().map(moved));
    view.carried.extend(next.carried.iter().map(|it| Carried {
        writer: it.writer + shift,
        by: it.by + shift,
        ..*it
    }));
    let copies = next.quiet_copies.iter().filter(|(applied, _)| *applied != next.named_by);
    view.quiet_copies.extend(copies.map(|(applied, copy)| (applied + shift, copy + shift)));
    view.sources.extend(next.sources);
    next.lines.text
}
