//! Notes: the hidden files that a directory move leaves at the old path, and where they lead.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Edit, Entry, FileId, Mode, Piece, RepoPath, ShortId};

/// A note that stands at some cut.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Note {
    /// That of its naming edit: when the directory was moved, or when that was done again after an undo.
    pub stamp: u64,
    pub file: FileId,
    pub from: RepoPath,
    pub to: RepoPath,
}

/// Some notes, by their paths. Those of one path are oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoteSet(BTreeMap<RepoPath, Vec<Note>>);

impl NoteSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Note> {
        self.0.values().flatten()
    }

    pub fn at(&self, directory: &RepoPath) -> &[Note] {
        self.0.get(directory).map_or(&[], Vec::as_slice)
    }

    pub fn contains(&self, note: &Note) -> bool {
        self.at(&note.from).contains(note)
    }

    /// Those that a file at `path` is beneath.
    pub fn above<'a>(&'a self, path: &RepoPath) -> impl Iterator<Item = &'a Note> {
        path.directories().flat_map(|directory| self.at(&directory))
    }

    /// What an edit must have in [`Terms::passes`](crate::Terms::passes) to put a file at `path`.
    pub fn passes(&self, path: &RepoPath) -> impl Iterator<Item = ShortId> {
        self.above(path).map(|note| note.file.0.short_id())
    }

    /// Where a note's directory is by now.
    pub fn end_of(&self, note: &Note) -> RepoPath {
        self.follow(&within(&note.from), |it| it == note)
            .and_then(|it| it.directories().last())
            .unwrap_or(note.to.clone())
    }

    /// A directory, and then each path to which a move of it, or of one above it, has led by now.
    pub fn whereabouts(&self, directory: &RepoPath) -> Vec<RepoPath> {
        let within = within(directory);
        let ends = self
            .above(&within)
            .filter_map(|note| self.follow(&within, |it| it == note)?.directories().last());
        [directory.clone()].into_iter().chain(ends).collect()
    }

    /// Where a file that was meant for `path` belongs, if a note above it is `missed`. It goes along the oldest of those,
    /// and from there along each later move. That may bring it back to `path`.
    pub fn follow(&self, path: &RepoPath, missed: impl Fn(&Note) -> bool) -> Option<RepoPath> {
        let (mut note, mut path) = (self.above(path).filter(|note| missed(note)).min()?, path.clone());
        loop {
            path = path.moved(&note.from, &note.to);
            match self.above(&path).filter(|later| later.stamp > note.stamp).min() {
                Some(later) => note = later,
                None => return Some(path),
            }
        }
    }
}

/// Stands for any file in a directory.
fn within(directory: &RepoPath) -> RepoPath {
    RepoPath::new([directory.as_bytes(), b"/"].concat())
}

impl Extend<Note> for NoteSet {
    fn extend<I: IntoIterator<Item = Note>>(&mut self, notes: I) {
        for note in notes {
            let same_path = self.0.entry(note.from.clone()).or_default();
            if let Err(at) = same_path.binary_search(&note) {
                same_path.insert(at, note);
            }
        }
    }
}

impl FromIterator<Note> for NoteSet {
    fn from_iter<I: IntoIterator<Item = Note>>(notes: I) -> Self {
        let mut set = Self::default();
        set.extend(notes);
        set
    }
}

impl Entry {
    pub fn is_note(&self) -> bool {
        self.mode == Mode::Note
    }
}

impl Edit {
    /// Creates the note which says that a directory has moved.
    pub fn note(from: RepoPath, to: RepoPath) -> Self {
        let (entry, content) = (Entry { path: from, mode: Mode::Note }, Some(Piece::Text(to.0)));
        Self::Create { entry, content, terms: Default::default() }
    }

    /// If it creates a note, the directory's new path.
    pub fn leads_to(&self) -> Option<RepoPath> {
        match self {
            Self::Create { entry, content: Some(Piece::Text(to)), .. } if entry.is_note() => {
                Some(RepoPath::new(to))
            }
            _ => None,
        }
    }

    /// Whether it names a note or passes one, which only format 3 can.
    pub(crate) fn has_notes(&self) -> bool {
        self.entry().is_some_and(Entry::is_note) || !self.terms().passes.is_empty()
    }
}
