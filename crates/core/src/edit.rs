//! Edits: changes to one track of one file.
//!
//! The types are generic so that one definition serves three forms. In memory, references (`R`) are
//! [`EditId`]s. Encoded, they are indexes into the operation's parents. In the id, text (`T`) is its hash.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{EditId, Entry, FileId, OpId, Result};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit<R = EditId, T = Bytes> {
    /// The root of both tracks of a new file. It makes the name slot, and one more gap than it has lines.
    /// An empty file has no content.
    Create { entry: Entry, content: Option<Piece<R, T>> },
    /// With no hunks, this is a drop.
    Content { file: R, hunks: Vec<Hunk<R, T>>, settles: Vec<R>, keeps: Vec<R> },
    /// With no change, this is a drop.
    Name { file: R, change: Option<Rename<R>>, settles: Vec<R>, keeps: Vec<R> },
}

/// Spends an unbroken run of gaps, and makes one more gap than it has lines.
/// An edit numbers its new gaps from 0 through all its hunks, and likewise its new lines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hunk<R = EditId, T = Bytes> {
    pub spends: Vec<Span<R>>,
    pub lines: Vec<Piece<R, T>>,
}

/// Consecutive gaps, or consecutive lines, that one edit made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span<R = EditId> {
    pub edit: R,
    pub start: u32,
    pub count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece<R = EditId, T = Bytes> {
    /// One or more new lines, split after each `\n`.
    Text(T),
    /// Lines that a parent's edit made on this track, with their bytes and authors.
    Copy(Span<R>),
    /// A whole large or binary file, which counts as its only line.
    Blob(Blob),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    pub size: u64,
    /// BLAKE3 of the bytes. Readers check it.
    pub hash: crate::Hash,
    /// `Chunk` operations, in order. Each is a parent.
    pub chunks: Vec<OpId>,
}

/// Spends a name slot and makes a new one: a move, a change of mode, a delete or a restore.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rename<R = EditId> {
    /// The edit that made the slot.
    pub spends: R,
    /// `None` deletes the file.
    pub entry: Option<Entry>,
    /// For a delete, the makers of the content gaps that its author saw live.
    pub seen: Vec<R>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrackKind {
    Content,
    Name,
}

/// The lines of `text`, each with its `\n`. Only the last may lack one.
pub fn split_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = text;
    std::iter::from_fn(move || {
        let end = memchr::memchr(b'\n', rest).map_or(rest.len(), |at| at + 1);
        rest.split_off(..end).filter(|line| !line.is_empty())
    })
}

pub fn count_lines(text: &[u8]) -> u32 {
    let unfinished = text.last().is_some_and(|&byte| byte != b'\n');
    (memchr::memchr_iter(b'\n', text).count() + usize::from(unfinished)) as u32
}

impl Edit {
    /// The file that this edit changes, given the edit's own id.
    pub fn file(&self, own: EditId) -> FileId {
        match self {
            Edit::Create { .. } => FileId(own),
            Edit::Content { file, .. } | Edit::Name { file, .. } => FileId(*file),
        }
    }

    /// Every operation that this edit refers to, with repeats. Each must be a parent.
    pub fn referenced(&self) -> Vec<OpId> {
        let mut found: Vec<OpId> = self.blobs().flat_map(|blob| &blob.chunks).copied().collect();
        let mut note = |edit: &EditId| {
            found.push(edit.op);
            Ok(())
        };
        self.convert(&mut note, &|_| ()).expect("noting a reference cannot fail");
        found
    }
}

impl<R, T> Edit<R, T> {
    pub fn is_on(&self, track: TrackKind) -> bool {
        match self {
            Edit::Create { .. } => true,
            Edit::Content { .. } => track == TrackKind::Content,
            Edit::Name { .. } => track == TrackKind::Name,
        }
    }

    /// The path and mode that this edit would give its file.
    pub fn entry(&self) -> Option<&Entry> {
        match self {
            Edit::Create { entry, .. } => Some(entry),
            Edit::Name { change, .. } => change.as_ref()?.entry.as_ref(),
            Edit::Content { .. } => None,
        }
    }

    pub fn hunks(&self) -> &[Hunk<R, T>] {
        match self {
            Edit::Content { hunks, .. } => hunks,
            _ => &[],
        }
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Piece<R, T>> {
        let created = match self {
            Edit::Create { content, .. } => content.as_ref(),
            _ => None,
        };
        created.into_iter().chain(self.hunks().iter().flat_map(|hunk| &hunk.lines))
    }

    pub fn blobs(&self) -> impl Iterator<Item = &Blob> {
        self.pieces().filter_map(|piece| match piece {
            Piece::Blob(blob) => Some(blob),
            _ => None,
        })
    }

    /// The same edit in another form.
    pub(crate) fn convert<S, U>(
        &self,
        refer: &mut impl FnMut(&R) -> Result<S>,
        text: &impl Fn(&T) -> U,
    ) -> Result<Edit<S, U>> {
        Ok(match self {
            Edit::Create { entry, content } => Edit::Create {
                entry: entry.clone(),
                content: content.as_ref().map(|piece| piece.convert(refer, text)).transpose()?,
            },
            Edit::Content { file, hunks, settles, keeps } => Edit::Content {
                file: refer(file)?,
                hunks: each(hunks, |hunk| {
                    let spends = each(&hunk.spends, |span| span.convert(refer))?;
                    Ok(Hunk { spends, lines: each(&hunk.lines, |piece| piece.convert(refer, text))? })
                })?,
                settles: each(settles, &mut *refer)?,
                keeps: each(keeps, &mut *refer)?,
            },
            Edit::Name { file, change, settles, keeps } => Edit::Name {
                file: refer(file)?,
                change: match change {
                    Some(Rename { spends, entry, seen }) => Some(Rename {
                        spends: refer(spends)?,
                        entry: entry.clone(),
                        seen: each(seen, &mut *refer)?,
                    }),
                    None => None,
                },
                settles: each(settles, &mut *refer)?,
                keeps: each(keeps, &mut *refer)?,
            },
        })
    }
}

impl<R> Span<R> {
    fn convert<S>(&self, refer: &mut impl FnMut(&R) -> Result<S>) -> Result<Span<S>> {
        Ok(Span { edit: refer(&self.edit)?, start: self.start, count: self.count })
    }
}

impl<R, T> Piece<R, T> {
    fn convert<S, U>(
        &self,
        refer: &mut impl FnMut(&R) -> Result<S>,
        text: &impl Fn(&T) -> U,
    ) -> Result<Piece<S, U>> {
        Ok(match self {
            Piece::Text(bytes) => Piece::Text(text(bytes)),
            Piece::Copy(span) => Piece::Copy(span.convert(refer)?),
            Piece::Blob(blob) => Piece::Blob(blob.clone()),
        })
    }
}

pub(crate) fn each<A, B>(items: &[A], convert: impl FnMut(&A) -> Result<B>) -> Result<Vec<B>> {
    items.iter().map(convert).collect()
}

/// An encoded reference: an index into the sorted parents, and the edit's index in that operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ParentRef(u32, u32);

impl ParentRef {
    pub(crate) fn to(edit: &EditId, parents: &[OpId]) -> Result<Self> {
        match parents.binary_search(&edit.op) {
            Ok(parent) => Ok(Self(parent as u32, edit.index)),
            Err(_) => crate::fail!(Malformed, "an edit refers to {}, which is not a parent", edit.op),
        }
    }

    pub(crate) fn resolve(&self, parents: &[OpId]) -> Result<EditId> {
        match parents.get(self.0 as usize) {
            Some(&op) => Ok(EditId { op, index: self.1 }),
            None => crate::fail!(Malformed, "an edit refers to parent {} of {}", self.0, parents.len()),
        }
    }
}
