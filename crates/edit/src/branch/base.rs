//! What is known of the tree that a branch is laid over.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::Sites;
use ogv_core::{FileId, FileView, Note, NoteSet, RepoPath};

/// Some of main at one cut, with the branches that have been put in since. Whatever is added is as it was at that cut.
#[derive(Clone, Debug, Default)]
pub struct Base {
    files: BTreeMap<FileId, Option<FileView>>,
    pub(super) notes: NoteSet,
    pub(super) occupants: Occupants,
    /// The paths whose notes are known, each with whether files lie beneath it.
    sites: BTreeMap<RepoPath, bool>,
    /// Those whose files are all among the occupants.
    directories: BTreeSet<RepoPath>,
    /// The files that are no longer as the cut has them.
    changed: BTreeSet<FileId>,
    /// How many have been put in.
    branches: u32,
    /// If set, every other file stands here as an empty one.
    with_lines: Option<BTreeSet<FileId>>,
}

/// What must be added to a [`Base`] before a branch can be laid over it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Needs {
    /// For [`Base::add_file`].
    pub files: BTreeSet<FileId>,
    /// For [`Base::add_sites`]. One file beneath each is enough.
    pub paths: BTreeSet<RepoPath>,
    /// For [`Base::add_directory`].
    pub directories: BTreeSet<RepoPath>,
}

impl Needs {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.paths.is_empty() && self.directories.is_empty()
    }

    /// So that a batch of branches can be asked for at once.
    pub fn join(&mut self, other: Needs) {
        self.files.extend(other.files);
        self.paths.extend(other.paths);
        self.directories.extend(other.directories);
    }

    pub(super) fn met(self) -> Result<(), Needs> {
        if self.is_empty() { Ok(()) } else { Err(self) }
    }
}

/// Files of a tree, by path.
#[derive(Clone, Debug, Default)]
pub(super) struct Occupants(pub BTreeMap<RepoPath, FileId>);

impl Occupants {
    pub fn beneath(&self, directory: &RepoPath) -> impl Iterator<Item = FileId> {
        let from = self.0.range(RepoPath::new([directory.as_bytes(), b"/"].concat())..);
        from.take_while(|(path, _)| path.is_within(directory)).map(|(_, file)| *file)
    }

    /// Those that leave no room for a file at `path`.
    pub fn clashing(&self, path: &RepoPath) -> impl Iterator<Item = FileId> {
        let above = path.directories().chain([path.clone()]);
        above.filter_map(|it| self.0.get(&it).copied()).chain(self.beneath(path))
    }
}

/// The path that a file has in the tree, or waits for.
pub(super) fn path_of(view: &FileView) -> Option<&RepoPath> {
    view.entry.as_ref().filter(|entry| !entry.is_note()).map(|entry| &entry.path)
}

pub(super) fn note_of(view: &FileView) -> Option<Note> {
    let from = view.entry.as_ref().filter(|entry| entry.is_note())?.path.clone();
    let (stamp, to) = (view.source(view.named_by).stamp, RepoPath(view.lines.text.clone()));
    Some(Note { stamp, file: view.file, from, to })
}

impl Base {
    /// Takes a view of the whole file, or `None` if there is no such file.
    pub fn add_file(&mut self, file: FileId, mut view: Option<FileView>) {
        if let Some(view) = view.as_mut().filter(|_| !self.needs_lines(file)) {
            (view.lines, view.total_lines, view.lent) = Default::default();
        }
        self.files.entry(file).or_insert(view);
    }

    /// One for checking a merge of just these branches, which takes no lines of the files that they only move.
    pub fn for_checking<'a>(branches: impl Iterator<Item = &'a super::Branch>) -> Self {
        let only_moves = |it: super::WorkEdit| {
            let entries = it.anchor.was.as_ref().zip(it.edit.entry()).filter(|_| it.anchor.holds.is_none());
            entries.is_some_and(|(old, new)| old.mode == new.mode && !new.is_note())
        };
        let files = branches.flat_map(|it| it.files().filter(move |&file| !it.edits(file).all(only_moves)));
        Self { with_lines: Some(files.collect()), ..Self::default() }
    }

    /// Otherwise it is given a view of no lines.
    pub fn needs_lines(&self, file: FileId) -> bool {
        self.with_lines.as_ref().is_none_or(|files| files.contains(&file))
    }

    pub fn add_sites(&mut self, Sites { paths, notes, occupants }: Sites) {
        let found = Occupants(occupants.iter().map(|(file, path)| (path.clone(), *file)).collect());
        for path in paths {
            let is_directory = found.beneath(&path).next().is_some();
            self.sites.insert(path, is_directory);
        }
        self.notes.extend(notes.iter().filter(|note| !self.changed.contains(&note.file)).cloned());
        self.add_occupants(occupants);
    }

    /// Takes every file beneath a directory.
    pub fn add_directory(&mut self, directory: RepoPath, files: Vec<(FileId, RepoPath)>) {
        self.directories.insert(directory);
        self.add_occupants(files);
    }

    fn add_occupants(&mut self, files: Vec<(FileId, RepoPath)>) {
        let unchanged = files.into_iter().filter(|(file, _)| !self.changed.contains(file));
        self.occupants.0.extend(unchanged.map(|(file, path)| (path, file)));
    }

    pub fn file(&self, file: FileId) -> Option<&FileView> {
        self.files.get(&file)?.as_ref()
    }

    /// The files of the branches that have been put in.
    pub fn changed(&self) -> impl Iterator<Item = &FileView> {
        self.changed.iter().filter_map(|file| self.file(*file))
    }

    /// Puts in the files of one branch. It comes after all that it was laid over, whatever their clocks say.
    pub(super) fn put(&mut self, views: impl IntoIterator<Item = FileView>) {
        self.branches += 1;
        let stamp = u64::MAX - u64::from(u32::MAX - self.branches);
        views.into_iter().for_each(|view| self.put_file(view, stamp));
    }

    fn put_file(&mut self, view: FileView, stamp: u64) {
        let file = view.file;
        if let Some(old) = self.file(file).and_then(path_of).cloned()
            && self.occupants.0.get(&old) == Some(&file)
        {
            self.occupants.0.remove(&old);
        }
        self.occupants.0.extend(path_of(&view).filter(|_| view.in_tree).map(|path| (path.clone(), file)));
        if view.last_entry.is_note() {
            let others = self.notes.iter().filter(|note| note.file != file).cloned();
            self.notes = others.chain(note_of(&view).map(|note| Note { stamp, ..note })).collect();
        }
        self.changed.insert(file);
        self.files.insert(file, Some(view));
    }

    pub(super) fn need_file(&self, file: FileId, needs: &mut Needs) {
        needs.files.extend(Some(file).filter(|file| !self.files.contains_key(file)));
    }

    /// The notes above a path.
    pub(super) fn need_notes(&self, path: &RepoPath, needs: &mut Needs) {
        needs.paths.extend(Some(path).filter(|path| !self.sites.contains_key(*path)).cloned());
    }

    /// Those, and every file that is in the way of one at that path.
    pub(super) fn need_room(&self, path: &RepoPath, needs: &mut Needs) {
        self.need_notes(path, needs);
        if self.sites.get(path) == Some(&true) {
            self.need_directory(path, needs);
        }
    }

    pub(super) fn need_directory(&self, path: &RepoPath, needs: &mut Needs) {
        needs.directories.extend(Some(path).filter(|path| !self.directories.contains(*path)).cloned());
    }
}
