//! The bytes of an image. Its base and each later step have one form: some sources, some splices, and their text.

use alloc::{borrow::Cow, vec::Vec};

use ogv_core::{Blob, Carried, Code, EditId, Error, OpId, Result, Source, SourceIx, Span, codec, limits};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::packing::Packed;

/// An edit that a step refers to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    pub source: Source,
    pub depth: u32,
    /// It is the only edit that its operation has on the track.
    pub is_alone: bool,
}

/// Puts new gaps, and the lines between them, in place of some old ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Splice {
    /// The number in the file of the first gap that goes, after the splices before this one.
    pub at: u32,
    /// How many gaps go. Only a base has none.
    pub spent: u32,
    pub gaps: Vec<Span<SourceIx>>,
    pub origins: Vec<Span<SourceIx>>,
}

#[derive(Clone, Debug, Default)]
pub struct Step<'a> {
    pub sources: Cow<'a, [Known]>,
    pub carried: Vec<Carried>,
    pub splices: Vec<Splice>,
    /// Only in a base, whose one line it is.
    pub blob: Option<Blob>,
    /// The lines of the splices, end to end.
    pub text: Cow<'a, [u8]>,
}

pub fn damaged() -> Error {
    Error::new(Code::Corrupt, "the image of a file is damaged")
}

impl<'a> Step<'a> {
    /// Appends it to `bytes`, with `text` last, and gives where each of its sources starts there.
    pub fn write(&self, bytes: &mut Vec<u8>, text: &Packed) -> SmallVec<[u32; 4]> {
        let append =
            |bytes: &mut Vec<u8>, write: &dyn Fn(Vec<u8>) -> Vec<u8>| *bytes = write(core::mem::take(bytes));
        append(bytes, &|bytes| codec::append(&self.sources.len(), bytes));
        let offsets = self.sources.iter().map(|known| {
            let offset = bytes.len() as u32;
            append(bytes, &|bytes| codec::append(known, bytes));
            offset
        });
        let offsets = SmallVec::from_iter(offsets);
        let rest = (&self.carried, &self.splices, &self.blob, text.size, text.bytes.len(), text.margins);
        append(bytes, &|bytes| codec::append(&rest, bytes));
        bytes.reserve_exact(text.bytes.len());
        bytes.extend_from_slice(&text.bytes);
        offsets
    }

    /// Reads the step that `bytes` start with, and gives what follows it. `room` is how much text may still come.
    pub fn read(bytes: &'a [u8], room: &mut usize) -> Result<(Self, &'a [u8])> {
        let (Stored { sources, carried, splices, blob, text }, rest) = Stored::read(bytes)?;
        *room = room.checked_sub(text.size).ok_or_else(damaged)?;
        let text = text.unpacked().ok_or_else(damaged)?;
        Ok((Self { sources: sources.into(), carried, splices, blob, text }, rest))
    }
}

/// A step whose text is still packed.
pub struct Stored<'a> {
    sources: Vec<Known>,
    carried: Vec<Carried>,
    pub splices: Vec<Splice>,
    pub blob: Option<Blob>,
    pub text: Packed<'a>,
}

impl<'a> Stored<'a> {
    /// The one that `bytes` start with, and what follows it.
    pub fn read(bytes: &'a [u8]) -> Result<(Self, &'a [u8])> {
        let ((sources, carried, splices, blob, size, stored, margins), rest) =
            codec::take(bytes).map_err(|_| damaged())?;
        let (text, rest) = rest.split_at_checked(stored).ok_or_else(damaged)?;
        let text = Packed { bytes: text.into(), size, margins };
        Ok((Self { sources, carried, splices, blob, text }, rest))
    }
}

/// The most text that the steps of one update can hold.
pub const ROOM: usize = 2 * limits::FRAME_BYTES;

/// Whether the source that `bytes` start with is of this operation. It starts with that id, after its length.
pub fn is_of(bytes: &[u8], op: OpId) -> bool {
    bytes[1..33] == op.0
}

pub fn is_edit(bytes: &[u8], edit: EditId) -> bool {
    is_of(bytes, edit.op) && codec::take::<u32>(&bytes[33..]).is_ok_and(|(index, _)| index == edit.index)
}

pub fn edit_at(bytes: &[u8]) -> EditId {
    codec::take(bytes).expect("an image's own bytes are sound").0
}

/// The source that `bytes` start with, which this process has written.
pub fn known_at(bytes: &[u8]) -> Known {
    codec::take(bytes).expect("an image's own bytes are sound").0
}

/// Puts `new` in place of `count` of the things that `spans` stand for, from number `at` on.
/// `None` if there are not so many.
pub fn splice(
    spans: &mut Vec<Span<u32>>,
    at: u32,
    count: u32,
    new: impl IntoIterator<Item = Span<u32>>,
) -> Option<()> {
    // The span that holds a number, from some span on, and how far into it that is.
    let seek = |mut index: usize, mut rest: u32| {
        while let Some(less) = spans.get(index).and_then(|span| rest.checked_sub(span.count)) {
            (index, rest) = (index + 1, less);
        }
        (index < spans.len() || rest == 0).then_some((index, rest))
    };
    let (first, before) = seek(0, at)?;
    let (last, gone) = seek(first, before.checked_add(count)?)?;
    let head = (before > 0).then(|| Span { count: before, ..spans[first] });
    let tail = (gone > 0).then(|| Span {
        start: spans[last].start + gone,
        count: spans[last].count - gone,
        ..spans[last]
    });
    let new = head.into_iter().chain(new).chain(tail).filter(|span| span.count > 0);
    spans.splice(first..last + usize::from(gone > 0), SmallVec::<[_; 8]>::from_iter(new));
    Some(())
}
