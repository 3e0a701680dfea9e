//! Changes as an agent states them, by text and by path, and the text that they come to.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ogv_core::{Entry, FileView, Mode, RepoPath, Result, count_lines, fail};
use ogv_edit::substituted;

/// One thing to do to the tree. [`Client::plan`] makes one change of any number of them.
#[derive(Clone, Debug)]
pub enum Change {
    /// Adds a file with these bytes. Its path must be free.
    Create(Entry, Bytes),
    /// To a file, as it was read.
    To(Arc<FileView>, Wish),
    /// Moves every file that is under `from` now.
    MoveDirectory {
        /// The directory as it is.
        from: RepoPath,
        /// Its new path.
        to: RepoPath,
    },
}

impl Change {
    pub(crate) fn gives_a_path(&self) -> bool {
        !matches!(self, Self::To(_, wish) if !matches!(wish, Wish::Move(_) | Wish::Chmod(_)))
    }
}

/// What to do to a file. Each wish is about the text as it was read, and not as other wishes leave it.
#[derive(Clone, Debug)]
pub enum Wish {
    /// `old` stands there exactly once or, with `every`, at least once.
    Replace {
        /// The text to find.
        old: Bytes,
        /// What takes its place.
        new: Bytes,
        /// Whether to replace it wherever it stands.
        every: bool,
    },
    /// Replaces `old` wherever it is a whole word, which is at least once.
    Rename {
        /// The word to find.
        old: Bytes,
        /// What takes its place.
        new: Bytes,
    },
    /// These lines, counted from 0 in the whole file, become this text.
    Splice(Range<u32>, Bytes),
    /// Gives the whole file new bytes. Lines that stay keep their authors.
    Write(Bytes),
    /// Gives it a new path. Others' edits follow it there.
    Move(RepoPath),
    /// Makes it an ordinary file, an executable or a link.
    Chmod(Mode),
    /// Deletes it. The whole file must have been read.
    Delete,
}

/// What the `Replace` and `Write` wishes make of `text`, which was read from `view`'s file, if there are any.
pub fn rewritten(view: &FileView, text: &[u8], wishes: &[Wish]) -> Result<Option<Bytes>> {
    if let Some(new) = written(view, wishes)? {
        return Ok(Some(new.clone()));
    }
    let parts = substitutions(view, text, wishes)?;
    Ok((!parts.is_empty()).then(|| substituted(text, &parts).0.into()))
}

/// The bytes of a `Write`, which must be the only wish about the file's text.
pub(crate) fn written<'a>(view: &FileView, wishes: &'a [Wish]) -> Result<Option<&'a Bytes>> {
    let is_text = |it: &&Wish| {
        matches!(it, Wish::Write(_) | Wish::Replace { .. } | Wish::Rename { .. } | Wish::Splice(..))
    };
    let new = wishes.iter().find_map(|wish| if let Wish::Write(new) = wish { Some(new) } else { None });
    if new.is_some() && wishes.iter().filter(is_text).count() > 1 {
        fail!(
            Invalid,
            "{:?} is both written whole and changed again; do one or the other",
            view.last_entry.path
        );
    }
    Ok(new)
}

/// The ranges of `text` that the `Replace` and `Rename` wishes name, in order, each with what takes its place.
pub(crate) fn substitutions<'a>(
    view: &FileView,
    text: &[u8],
    wishes: &'a [Wish],
) -> Result<Vec<(Range<usize>, &'a [u8])>> {
    let (path, mut parts) = (&view.last_entry.path, Vec::new());
    for wish in wishes {
        match wish {
            Wish::Replace { old, new, every } => {
                parts.extend(
                    places(view, text, old, *every)?.into_iter().map(|at| (at..at + old.len(), &new[..])),
                );
            }
            Wish::Rename { old, new } => {
                let (all, before) = (places(view, text, old, true)?.into_iter(), parts.len());
                parts.extend(
                    all.map(|at| at..at + old.len()).filter(|at| is_word(text, at)).map(|at| (at, &new[..])),
                );
                if parts.len() == before {
                    fail!(NotFound, "the text to replace is in {path:?} only within longer words");
                }
            }
            _ => {}
        }
    }
    parts.sort_by_key(|(at, _)| at.start);
    if parts.windows(2).any(|pair| pair[1].0.start < pair[0].0.end) {
        fail!(Invalid, "two replacements in {path:?} overlap; make them one");
    }
    Ok(parts)
}

/// Whether no letter, digit or `_` stands on either side. A byte that is not UTF-8 may be a letter.
pub(crate) fn is_word(text: &[u8], at: &Range<usize>) -> bool {
    let before = text[at.start.saturating_sub(4)..at.start].utf8_chunks().last();
    let after = text[at.end..text.len().min(at.end + 4)].utf8_chunks().next();
    let before = before.map(|it| it.valid().chars().last().filter(|_| it.invalid().is_empty()));
    let neighbours = [before, after.map(|it| it.valid().chars().next())];
    neighbours.into_iter().flatten().all(|it| it.is_some_and(|it| !regex_syntax::is_word_character(it)))
}

fn places(view: &FileView, text: &[u8], old: &[u8], every: bool) -> Result<Vec<usize>> {
    let path = &view.last_entry.path;
    if view.lines.blob.is_some() {
        fail!(Invalid, "{path:?} is large or binary, so it has no lines to replace; write it whole");
    }
    if old.is_empty() {
        fail!(Invalid, "the text to replace is empty; quote some of {path:?}");
    }
    let mut found = memchr::memmem::find_iter(text, old);
    let Some(first) = found.next() else {
        fail!(NotFound, "the text to replace is not in {path:?} as it was read; quote it exactly");
    };
    if every {
        return Ok([first].into_iter().chain(found).collect());
    }
    // Searched from the next byte, since two places may overlap.
    if let Some(gap) = memchr::memmem::find(&text[first + 1..], old) {
        let [one, other] = [first, first + 1 + gap].map(|at| view.first_line + count_lines(&text[..=at]));
        fail!(Ambiguous, "the text to replace is in {path:?} at lines {one} and {other}; quote more of it");
    }
    Ok(vec![first])
}
