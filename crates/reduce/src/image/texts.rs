//! The texts that a file has had between two bases of its image, for readers of the past who want only its bytes.
//!
//! The image's owner *marks* the moments that it can name. When the base is replaced, it gets those marks back with the old
//! base and tail, less all that says who wrote what. The text at a mark is then one base and a few splices.

use alloc::{borrow::Cow, boxed::Box, vec::Vec};

use bytes::Bytes;
use ogv_core::api::Content;
use ogv_core::{Blob, Result, Span, codec};

use super::packing::{Margins, Packed};
use super::picture::lines_of;
use super::step::{Stored, damaged, splice};
use super::{HASH_BYTES, Image};

/// A heavier base and tail are not worth a copy.
const MOST_BYTES: usize = 2 << 20;
/// Patches that change no text lead to no new base. Past so many marks, the older half goes.
const MOST_MARKS: usize = 2048;

/// A moment in the life of an image.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    /// That of the last patch that it had, and when that came, by its owner's clock.
    pub locator: u64,
    pub time: u64,
    /// The length of its tail.
    tail: u32,
}

/// A base and its steps.
#[derive(Clone, Debug)]
pub struct Texts {
    /// Oldest first, and never empty.
    pub marks: Box<[Mark]>,
    pub bytes: Vec<u8>,
}

/// The first line of each, and how many go and come.
type Splices = Vec<[u32; 3]>;
/// What comes before a step's text: the length of the tail that it ends, its splices, the blob of a base, and the text's
/// size, stored size and margins.
type Head = (u32, Splices, Option<Blob>, usize, usize, Margins);

impl Image {
    /// Notes that the file is as it is now after the patch with this locator.
    pub fn mark(&mut self, locator: u64, time: u64) {
        if self.marks.len() >= MOST_MARKS {
            self.marks.drain(..MOST_MARKS / 2);
        }
        if !self.base.is_empty() && self.marks.last().is_none_or(|last| last.locator != locator) {
            self.marks.push(Mark { locator, time, tail: self.tail.len() as u32 });
        }
    }

    /// Those since its base was made, oldest first.
    pub fn marks(&self) -> &[Mark] {
        &self.marks
    }

    /// What has the text at each of those, unless that is too much.
    pub fn texts(&self) -> Option<Vec<u8>> {
        let mut steps = &self.tail[self.after_base as usize..self.marks.last()?.tail as usize];
        let size = Some(self.base.len() + steps.len()).filter(|&size| size <= MOST_BYTES)?;
        let (mut bytes, mut tail) = (Vec::with_capacity(size), self.after_base);
        let read = |bytes| Stored::read(bytes).expect("an image's own bytes are sound");
        bytes = append(bytes, read(&self.base).0, 0);
        while !steps.is_empty() {
            let (step, rest) = read(steps);
            tail += (steps.len() - rest.len() + HASH_BYTES) as u32;
            (bytes, steps) = (append(bytes, step, tail), &rest[HASH_BYTES..]);
        }
        Some(bytes)
    }

    /// Those that the last new base has ended, once.
    pub fn take_texts(&mut self) -> Option<Texts> {
        self.ended.take().map(|it| *it)
    }

    /// Call it before the base is replaced.
    pub(super) fn end_texts(&mut self) {
        if let Some(bytes) = self.texts() {
            self.ended = Some(Box::new(Texts { marks: self.marks[..].into(), bytes }));
        }
        self.marks.clear();
    }
}

fn append(bytes: Vec<u8>, Stored { splices, blob, text, .. }: Stored, tail: u32) -> Vec<u8> {
    let lines = |origins: &[Span<u32>]| origins.iter().map(|run| run.count).sum();
    let splices = splices.iter().map(|it| [it.at, it.spent.saturating_sub(1), lines(&it.origins)]);
    let head: Head = (tail, splices.collect(), blob, text.size, text.bytes.len(), text.margins);
    let mut bytes = codec::append(&head, bytes);
    bytes.extend_from_slice(&text.bytes);
    bytes
}

impl Mark {
    /// The file at this mark, given the `texts` that it came with.
    pub fn content(&self, mut texts: &[u8]) -> Result<Content> {
        let mut steps = Vec::new();
        while !texts.is_empty() {
            let ((tail, splices, blob, size, stored, margins), rest) = codec::take::<Head>(texts)?;
            if tail > self.tail {
                break;
            } else if let Some(blob) = blob {
                return Ok(Content::Blob(blob));
            }
            let text;
            (text, texts) = rest.split_at_checked(stored).ok_or_else(damaged)?;
            let text = Packed { bytes: text.into(), size, margins }.unpacked();
            steps.push((splices, text.ok_or_else(damaged)?));
        }
        text_after(&steps).map(Content::Text).ok_or_else(damaged)
    }
}

/// The splices are carried out on a list of pieces of what each put in, so the text is copied only once.
fn text_after(steps: &[(Splices, Cow<[u8]>)]) -> Option<Bytes> {
    // For each splice: its text from some line on, the number of that line, and how many it has in all.
    let (mut written, mut pieces) = (Vec::new(), Vec::new());
    for (splices, text) in steps {
        let mut text = &text[..];
        for (number, &[at, gone, lines]) in splices.iter().enumerate() {
            splice(&mut pieces, at, gone, [Span { edit: written.len() as u32, start: 0, count: lines }])?;
            let own = if number + 1 == splices.len() { text } else { lines_of(text, lines)? };
            written.push((own, 0, lines));
            text = &text[own.len()..];
        }
    }
    let mut parts = Vec::with_capacity(pieces.len());
    for Span { edit, start, count } in pieces {
        let (text, line, lines) = &mut written[edit as usize];
        let from_start = &text[lines_of(text, start - *line)?.len()..];
        let own = if start + count == *lines { from_start } else { lines_of(from_start, count)? };
        parts.push(own);
        (*text, *line) = (&from_start[own.len()..], start + count);
    }
    Some(parts.concat().into())
}
