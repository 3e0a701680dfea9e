//! Reads a file that is too large for one answer, in ranges of lines.

use std::collections::BTreeMap;
use std::ops::Range;

use ogv_core::api::{Call, Query, Reading, Target};
use ogv_core::{Carried, Code, EditId, FileView, Result, SourceIx, Span, Token, Wanted, fail, limits};
use ogv_reduce::Picture;

use crate::{Client, answer, wrong_reply};

const FIRST_PIECES: u32 = 4;
/// The most that a client within a node joins. Edits that copy lines can make a file of any size.
const EMBEDDED_BYTES: usize = 2 * limits::CHAINED_TEXT_FILE_BYTES;

impl Client {
    pub(crate) async fn read_in_ranges(&self, target: Target, wanted: Wanted) -> Result<(FileView, Token)> {
        let (exact, lines) = (self.snapshot().await?, wanted.lines.clone().unwrap_or(0..u32::MAX));
        let head = exact.read_range(target, lines.start..lines.start, wanted).await?;
        let (file, mut next, end) = (head.file, head.first_line, lines.end.min(head.total_lines));
        let _room = match &self.answerer {
            Some(answerer) => answerer.room_to_join(EMBEDDED_BYTES).await?,
            None => None,
        };
        let (mut whole, mut step) = (Whole::new(head), end.saturating_sub(next).div_ceil(FIRST_PIECES));
        while next < end {
            let past = end.min(next.saturating_add(step));
            match exact.read_range(Target::File(file), next..past, Wanted::default()).await {
                Ok(piece)
                    if self.answerer.is_some()
                        && whole.text.len() + piece.lines.text.len() > EMBEDDED_BYTES =>
                {
                    fail!(TooLarge, "those lines have more than {EMBEDDED_BYTES} bytes"; "read the file in ranges")
                }
                Ok(piece) => {
                    whole.append(piece);
                    next = past;
                }
                Err(error) if error.code == Code::TooLarge && step > 1 => step = step.div_ceil(2),
                Err(error) => return Err(error),
            }
        }
        whole.view.lines.text = whole.text.into();
        Ok((whole.view, exact.token()))
    }

    async fn read_range(&self, target: Target, lines: Range<u32>, wanted: Wanted) -> Result<FileView> {
        let reading =
            Reading { target, wanted: Wanted { lines: Some(lines.clone()), ..wanted }, known: None };
        let response = self
            .call(Call::Query(Query::Files { readings: vec![reading], conflicts_at_one_cut: false }))
            .await?;
        match answer!(response.reply, Files).pop().ok_or_else(wrong_reply)??.unpack()? {
            (view, None) => Ok(view),
            (head, Some(update)) => Picture::updated(None, &update)?.fill(head, Some(lines)),
        }
    }
}

/// An edit, and for a writer that is credited, the edit that carries its lines and by how far.
type SourceKey = (EditId, Option<(EditId, u32)>);

struct Whole {
    view: FileView,
    text: Vec<u8>,
    numbers: BTreeMap<SourceKey, SourceIx>,
}

fn carrier(view: &FileView, source: SourceIx) -> Option<&Carried> {
    view.carried.binary_search_by_key(&source, |it| it.writer).ok().map(|at| &view.carried[at])
}

fn key(view: &FileView, source: SourceIx) -> SourceKey {
    (view.source(source).edit, carrier(view, source).map(|it| (view.source(it.by).edit, it.shift)))
}

fn push_span(spans: &mut Vec<Span<SourceIx>>, span: Span<SourceIx>) {
    match spans.last_mut() {
        Some(last) if last.edit == span.edit && last.start + last.count == span.start => {
            last.count += span.count
        }
        _ if span.count > 0 => spans.push(span),
        _ => {}
    }
}

impl Whole {
    fn new(view: FileView) -> Self {
        let numbers =
            (0..view.sources.len() as SourceIx).map(|source| (key(&view, source), source)).collect();
        Self { view, text: Vec::new(), numbers }
    }

    /// The number here of a source of `piece`.
    fn number(&mut self, piece: &FileView, source: SourceIx) -> SourceIx {
        if let Some(&number) = self.numbers.get(&key(piece, source)) {
            return number;
        }
        let credit = carrier(piece, source).map(|it| (self.number(piece, it.by), it.shift));
        let writer = self.view.sources.len() as SourceIx;
        self.view.sources.push(piece.source(source).clone());
        self.view.carried.extend(credit.map(|(by, shift)| Carried { writer, by, shift }));
        self.numbers.insert(key(piece, source), writer);
        writer
    }

    fn append(&mut self, piece: FileView) {
        for (place, span) in piece.gaps.iter().enumerate() {
            // The gap before its first line is here already.
            let (edit, known) = (self.number(&piece, span.edit), u32::from(place == 0));
            push_span(
                &mut self.view.gaps,
                Span { edit, start: span.start + known, count: span.count - known },
            );
        }
        for span in &piece.lines.origins {
            let edit = self.number(&piece, span.edit);
            push_span(&mut self.view.lines.origins, Span { edit, ..*span });
        }
        for &(applied, copy) in &piece.quiet_copies {
            let pair = (self.number(&piece, applied), self.number(&piece, copy));
            if !self.view.quiet_copies.contains(&pair) {
                self.view.quiet_copies.push(pair);
            }
        }
        self.text.extend_from_slice(&piece.lines.text);
        self.view.lent.extend(piece.lent);
        self.view.lines.blob = piece.lines.blob;
    }
}
