//! Edits: changes to one track of one file.
//!
//! The types are generic so that one definition serves three forms. In memory, references (`R`) are
//! [`EditId`]s. Encoded, they are indexes into the operation's parents. In the id, text (`T`) is its hash.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Credit, EditId, Entry, FileId, Hash, OpId, Result, ShortId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit<R = EditId, T = Bytes> {
    /// The root of both tracks of a new file. It makes the name slot, and one more gap than it has lines.
    /// An empty file has no content.
    Create { entry: Entry, content: Option<Piece<R, T>>, terms: Terms<R> },
    /// With no hunks, this is a drop.
    Content { file: R, hunks: Vec<Hunk<R, T>>, settles: Vec<R>, keeps: Vec<R>, terms: Terms<R> },
    /// With no change, this is a drop.
    Name { file: R, change: Option<Rename<R>>, settles: Vec<R>, keeps: Vec<R>, terms: Terms<R> },
}

/// What format 2 adds to an edit. The default is what an edit of format 1 means.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms<R = EditId> {
    pub manner: Manner,
    /// Edits that it names only to take depth from them: the deepest that its author saw on the track.
    pub after: Vec<R>,
    /// Which of the lines that it writes keep an earlier writer. Ascending and apart.
    pub credits: Vec<Credit<R>>,
    /// The notes above the path that it gives, which its author knows of. Ascending, and only in format 3.
    pub passes: Vec<ShortId>,
}

impl<R> Default for Terms<R> {
    fn default() -> Self {
        Self { manner: Manner::Plain, after: Vec::new(), credits: Vec::new(), passes: Vec::new() }
    }
}

/// Added to the number of the manner if `passes` follows the other terms. Few edits have any.
const PASSES: u8 = 64;

impl<R: Serialize> Serialize for Terms<R> {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Self { manner, after, credits, passes } = self;
        match passes.is_empty() {
            true => (*manner as u8, after, credits).serialize(out),
            false => (*manner as u8 | PASSES, after, credits, passes).serialize(out),
        }
    }
}

impl<'de, R: Deserialize<'de>> Deserialize<'de> for Terms<R> {
    fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_tuple(4, TermsVisitor(std::marker::PhantomData))
    }
}

struct TermsVisitor<R>(std::marker::PhantomData<R>);

impl<'de, R: Deserialize<'de>> serde::de::Visitor<'de> for TermsVisitor<R> {
    type Value = Terms<R>;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("an edit's terms")
    }

    fn visit_seq<A: serde::de::SeqAccess<'de>>(self, mut fields: A) -> Result<Terms<R>, A::Error> {
        let cut_short = || serde::de::Error::custom("an edit's terms are cut short");
        let head: u8 = fields.next_element()?.ok_or_else(cut_short)?;
        Ok(Terms {
            manner: Manner::deserialize(serde::de::value::U32Deserializer::new((head & !PASSES).into()))?,
            after: fields.next_element()?.ok_or_else(cut_short)?,
            credits: fields.next_element()?.ok_or_else(cut_short)?,
            passes: if head & PASSES == 0 {
                Vec::new()
            } else {
                fields.next_element()?.ok_or_else(cut_short)?
            },
        })
    }
}

/// How an edit enters the tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Manner {
    #[default]
    Plain,
    /// Its author knew that it is contested. It is never applied, so it displaces nothing. Not in a claim.
    Waits,
    /// In format 2, an insertion in a claim that is an ordinary edit once it is published.
    Loose,
    /// Adds whole lines to a list. Each hunk names one gap and does not spend it, so it contends with nothing.
    /// Only in format 3.
    Entry,
    /// It matters so little that it opens no conflict if it is held. It gives a list's last line its newline, which
    /// several may do at once. Only in format 3, and not in a claim.
    Yields,
    /// A name that waits for its path, as that of a held new file does. An undo gives it, to open that conflict again.
    /// Only in format 3.
    Defers,
}

impl Manner {
    /// Whether a node checks such an edit against the tree before saving it.
    pub fn is_checked(self) -> bool {
        !matches!(self, Manner::Waits | Manner::Loose)
    }
}

/// Spends an unbroken run of gaps, and makes one more gap than it has lines.
/// An edit numbers its new gaps from 0 through all its hunks, and likewise its new lines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hunk<R = EditId, T = Bytes> {
    pub spends: Vec<Span<R>>,
    pub lines: Vec<Piece<R, T>>,
}

impl<R, T> Hunk<R, T> {
    /// Whether it removes no line.
    pub fn has_one_gap(&self) -> bool {
        matches!(self.spends[..], [Span { count: 1, .. }])
    }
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
    pub hash: Hash,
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
    /// More of the same, which need not be parents. Ascending, and only in format 2.
    pub seen_short: Vec<ShortId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrackKind {
    Content,
    Name,
}

impl TrackKind {
    pub const BOTH: [TrackKind; 2] = [TrackKind::Content, TrackKind::Name];
}

/// The lines of `text`, each with its `\n`. Only the last may lack one.
pub fn split_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = text;
    std::iter::from_fn(move || {
        let end = memchr::memchr(b'\n', rest).map_or(rest.len(), |at| at + 1);
        rest.split_off(..end).filter(|line| !line.is_empty())
    })
}

/// Whether some text ends in a line with no `\n`.
pub fn lacks_newline(text: &[u8]) -> bool {
    text.last().is_some_and(|&byte| byte != b'\n')
}

/// What such a line is lent while another follows it: the ending of the first line in `file` that has one.
pub fn lent_newline<'a>(line: &[u8], file: impl IntoIterator<Item = &'a [u8]>) -> &'static [u8] {
    let first = file.into_iter().flat_map(split_lines).find(|line| !lacks_newline(line));
    if !line.ends_with(b"\r") && first.is_some_and(|it| it.ends_with(b"\r\n")) { b"\r\n" } else { b"\n" }
}

pub fn count_lines(text: &[u8]) -> u32 {
    (memchr::memchr_iter(b'\n', text).count() + usize::from(lacks_newline(text))) as u32
}

impl Edit {
    /// The same, but that it writes no lines of text.
    pub fn without_text(&self) -> Edit {
        let blobs =
            |hunk: &Hunk| hunk.lines.iter().filter(|it| matches!(it, Piece::Blob(_))).cloned().collect();
        match self {
            Edit::Create { entry, terms, .. } => {
                Edit::Create { entry: entry.clone(), content: None, terms: terms.clone() }
            }
            Edit::Content { file, hunks, settles, keeps, terms } => Edit::Content {
                file: *file,
                hunks: hunks
                    .iter()
                    .map(|hunk| Hunk { spends: hunk.spends.clone(), lines: blobs(hunk) })
                    .collect(),
                settles: settles.clone(),
                keeps: keeps.clone(),
                terms: terms.clone(),
            },
            Edit::Name { .. } => self.clone(),
        }
    }

    /// Whether it has the form of an entry: it settles nothing, and only inserts whole lines.
    pub fn can_be_entry(&self) -> bool {
        let is_whole = |piece: &Piece| match piece {
            Piece::Text(text) => text.ends_with(b"\n"),
            Piece::Copy(_) => true,
            Piece::Blob(_) => false,
        };
        let inserts = |hunk: &Hunk| hunk.has_one_gap() && !hunk.lines.is_empty();
        let hunks = self.hunks();
        !hunks.is_empty()
            && self.settles().is_empty()
            && hunks.iter().all(inserts)
            && self.pieces().all(is_whole)
    }

    /// The file that this edit changes, given the edit's own id.
    pub fn file(&self, own: EditId) -> FileId {
        match self {
            Edit::Create { .. } => FileId(own),
            Edit::Content { file, .. } | Edit::Name { file, .. } => FileId(*file),
        }
    }

    /// The held new file that this brings into the tree, if it is a name edit that both spends and keeps the `Create`.
    /// Its claim lists that edit, which stays a part of its own change.
    pub fn adopts(&self) -> Option<FileId> {
        let Self::Name { file, change: Some(change), keeps, .. } = self else { return None };
        (change.spends == *file && keeps[..] == [*file]).then_some(FileId(*file))
    }

    /// Every operation that this edit refers to, with repeats. Each must be a parent.
    pub fn referenced(&self) -> Vec<OpId> {
        let mut found = Vec::new();
        self.add_referenced(&mut found);
        found
    }

    pub(crate) fn add_referenced(&self, found: &mut Vec<OpId>) {
        found.extend(self.blobs().flat_map(|blob| &blob.chunks));
        self.each_named(|edit| found.push(edit.op));
    }

    /// Reports every edit that this one names, with repeats, in the order in which they are encoded.
    pub(crate) fn each_named(&self, mut note: impl FnMut(&EditId)) {
        fn copied(piece: &Piece) -> Option<&EditId> {
            if let Piece::Copy(span) = piece { Some(&span.edit) } else { None }
        }
        match self {
            Edit::Create { entry: _, content, terms: _ } => {
                content.iter().filter_map(copied).for_each(&mut note)
            }
            Edit::Content { file, hunks, settles, keeps, terms: _ } => {
                note(file);
                for Hunk { spends, lines } in hunks {
                    spends
                        .iter()
                        .map(|it| &it.edit)
                        .chain(lines.iter().filter_map(copied))
                        .for_each(&mut note);
                }
                settles.iter().chain(keeps).for_each(&mut note);
            }
            Edit::Name { file, change, settles, keeps, terms: _ } => {
                note(file);
                if let Some(Rename { spends, entry: _, seen, seen_short: _ }) = change {
                    [spends].into_iter().chain(seen).for_each(&mut note);
                }
                settles.iter().chain(keeps).for_each(&mut note);
            }
        }
        let Terms { manner: _, after, credits, passes: _ } = self.terms();
        after.iter().chain(credits.iter().map(|credit| &credit.lines.edit)).for_each(note);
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

    pub fn terms(&self) -> &Terms<R> {
        let (Edit::Create { terms, .. } | Edit::Content { terms, .. } | Edit::Name { terms, .. }) = self;
        terms
    }

    pub fn terms_mut(&mut self) -> &mut Terms<R> {
        let (Edit::Create { terms, .. } | Edit::Content { terms, .. } | Edit::Name { terms, .. }) = self;
        terms
    }

    /// The edits that it takes the place of, or gives up.
    pub fn settles(&self) -> &[R] {
        match self {
            Edit::Create { .. } => &[],
            Edit::Content { settles, .. } | Edit::Name { settles, .. } => settles,
        }
    }

    /// The edits that must be in the tree for it to be.
    pub fn keeps(&self) -> &[R] {
        match self {
            Edit::Create { .. } => &[],
            Edit::Content { keeps, .. } | Edit::Name { keeps, .. } => keeps,
        }
    }

    pub fn hunks(&self) -> &[Hunk<R, T>] {
        match self {
            Edit::Content { hunks, .. } => hunks,
            _ => &[],
        }
    }

    pub fn is_entry(&self) -> bool {
        self.terms().manner == Manner::Entry
    }

    /// The gaps that its hunks spend. An entry only names its own.
    pub fn spends(&self) -> impl Iterator<Item = &Span<R>> {
        let hunks = if self.is_entry() { &[] } else { self.hunks() };
        hunks.iter().flat_map(|hunk| &hunk.spends)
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

    /// The same edit in another form. Its parts are visited in the order in which they are encoded.
    pub(crate) fn convert<F: Form<R, T>>(&self, form: &mut F) -> Result<Edit<F::Ref, F::Text>> {
        Ok(match self {
            Edit::Create { entry, content, terms } => Edit::Create {
                entry: entry.clone(),
                content: content.as_ref().map(|piece| piece.convert(form)).transpose()?,
                terms: terms.convert(form)?,
            },
            Edit::Content { file, hunks, settles, keeps, terms } => Edit::Content {
                file: form.refer(file)?,
                hunks: each(hunks, |hunk| {
                    let spends = each(&hunk.spends, |span| span.convert(form))?;
                    Ok(Hunk { spends, lines: each(&hunk.lines, |piece| piece.convert(form))? })
                })?,
                settles: form.refer_all(settles)?,
                keeps: form.refer_all(keeps)?,
                terms: terms.convert(form)?,
            },
            Edit::Name { file, change, settles, keeps, terms } => Edit::Name {
                file: form.refer(file)?,
                change: match change {
                    Some(Rename { spends, entry, seen, seen_short }) => Some(Rename {
                        spends: form.refer(spends)?,
                        entry: entry.clone(),
                        seen: form.refer_all(seen)?,
                        seen_short: seen_short.clone(),
                    }),
                    None => None,
                },
                settles: form.refer_all(settles)?,
                keeps: form.refer_all(keeps)?,
                terms: terms.convert(form)?,
            },
        })
    }
}

/// Turns the references and texts of one form into those of another.
pub(crate) trait Form<R, T> {
    type Ref;
    type Text;

    fn refer(&mut self, edit: &R) -> Result<Self::Ref>;

    fn text(&mut self, text: &T) -> Self::Text;

    fn chunk(&mut self, bytes: &T) -> Self::Text {
        self.text(bytes)
    }

    fn blob_hash(&mut self, hash: Hash) -> Hash {
        hash
    }

    fn refer_all(&mut self, edits: &[R]) -> Result<Vec<Self::Ref>> {
        each(edits, |edit| self.refer(edit))
    }
}

/// A [`Form`] made of a function for references and one for texts.
pub(crate) struct Recast<A, B>(pub A, pub B);

impl<R, T, S, U, A: FnMut(&R) -> Result<S>, B: FnMut(&T) -> U> Form<R, T> for Recast<A, B> {
    type Ref = S;
    type Text = U;

    fn refer(&mut self, edit: &R) -> Result<S> {
        self.0(edit)
    }

    fn text(&mut self, text: &T) -> U {
        self.1(text)
    }
}

impl<R> Terms<R> {
    fn convert<T, F: Form<R, T>>(&self, form: &mut F) -> Result<Terms<F::Ref>> {
        let after = form.refer_all(&self.after)?;
        let credits = each(&self.credits, |credit| {
            let Credit { first, author, stamp, .. } = *credit;
            Ok(Credit {
                first,
                lines: credit.lines.convert(form)?,
                author,
                vouched: credit.vouched.clone(),
                stamp,
            })
        })?;
        Ok(Terms { manner: self.manner, after, credits, passes: self.passes.clone() })
    }
}

impl<R> Span<R> {
    pub(crate) fn convert<T, F: Form<R, T>>(&self, form: &mut F) -> Result<Span<F::Ref>> {
        Ok(Span { edit: form.refer(&self.edit)?, start: self.start, count: self.count })
    }
}

impl<R, T> Piece<R, T> {
    fn convert<F: Form<R, T>>(&self, form: &mut F) -> Result<Piece<F::Ref, F::Text>> {
        Ok(match self {
            Piece::Text(bytes) => Piece::Text(form.text(bytes)),
            Piece::Copy(span) => Piece::Copy(span.convert(form)?),
            Piece::Blob(blob) => Piece::Blob(Blob { hash: form.blob_hash(blob.hash), ..blob.clone() }),
        })
    }
}

impl<R> Piece<R> {
    /// How many lines it adds to its hunk.
    pub fn line_count(&self) -> u32 {
        match self {
            Piece::Text(text) => count_lines(text),
            Piece::Copy(span) => span.count,
            Piece::Blob(_) => 1,
        }
    }
}

pub(crate) fn each<A, B>(items: &[A], mut convert: impl FnMut(&A) -> Result<B>) -> Result<Vec<B>> {
    let mut converted = Vec::with_capacity(items.len());
    for item in items {
        converted.push(convert(item)?);
    }
    Ok(converted)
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

/// From the form in memory to the encoded one.
pub(crate) fn encoding(parents: &[OpId]) -> impl Form<EditId, Bytes, Ref = ParentRef, Text = Bytes> {
    Recast(|edit: &EditId| ParentRef::to(edit, parents), Bytes::clone)
}

/// Leaves out text, and what refers to other edits.
pub(crate) fn blanking() -> impl Form<EditId, Bytes, Ref = bool, Text = bool> {
    Recast(|_: &EditId| Ok(true), |_: &Bytes| true)
}

/// From the encoded form to the one in memory.
pub(crate) fn decoding(parents: &[OpId]) -> impl Form<ParentRef, Bytes, Ref = EditId, Text = Bytes> {
    Recast(|edit: &ParentRef| edit.resolve(parents), Bytes::clone)
}
