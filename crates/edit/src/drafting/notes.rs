//! What a draft does about notes: it leaves them, and passes them.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{
    Conflict, Contender, Edit, FileId, FileView, NoteSet, Proposal, Rename, RepoPath, Result, ShortId,
};

use crate::Draft;

/// The note that a file waits behind, if that is what a conflict is about.
pub fn note_in(conflict: &Conflict) -> Option<&Contender> {
    conflict
        .contenders
        .iter()
        .find(|each| matches!(&each.proposal, Proposal::Name(Some(entry)) if entry.is_note()))
}

impl Draft {
    /// Says that a directory has moved. The caller renames the files that are in it.
    pub fn leave_note(&mut self, from: RepoPath, to: RepoPath) {
        self.created.push(Edit::note(from, to));
    }

    /// The paths at which it leaves a note, or brings one back.
    pub fn notes(&self) -> impl Iterator<Item = &RepoPath> {
        self.edits().filter_map(Edit::entry).filter(|entry| entry.is_note()).map(|entry| &entry.path)
    }

    /// The paths that it gives files.
    pub fn paths(&self) -> impl Iterator<Item = &RepoPath> {
        self.edits().filter_map(Edit::entry).filter(|entry| !entry.is_note()).map(|entry| &entry.path)
    }

    /// Has each edit so far that gives a path pass those of `notes` which are above it.
    pub fn pass(&mut self, notes: &NoteSet) {
        if !notes.is_empty() {
            self.pass_with(|path| notes.passes(path).collect());
        }
    }

    /// Has each pass all that some `earlier` edits of the same change do.
    pub fn pass_like<'a>(&mut self, earlier: impl Iterator<Item = &'a Edit>) {
        if self.paths().next().is_some() {
            let passed = BTreeSet::from_iter(earlier.flat_map(|edit| &edit.terms().passes).copied());
            self.pass_with(|_| passed.clone());
        }
    }

    /// Has each that passes a note of a merge pass the branch's own note too. `made` leads from the second to the first.
    pub fn pass_originals(&mut self, made: &BTreeMap<FileId, FileId>) {
        let originals =
            BTreeMap::from_iter(made.iter().map(|(own, main)| (main.0.short_id(), own.0.short_id())));
        for edit in self.changed.values_mut().flat_map(|file| &mut file.edits).chain(&mut self.created) {
            let passes = &mut edit.terms_mut().passes;
            let all = passes.iter().filter_map(|it| originals.get(it)).chain(&*passes);
            *passes = Vec::from_iter(BTreeSet::from_iter(all.copied()));
        }
    }

    fn pass_with(&mut self, notes: impl Fn(&RepoPath) -> BTreeSet<ShortId>) {
        for edit in self.changed.values_mut().flat_map(|file| &mut file.edits).chain(&mut self.created) {
            if let Some(mut passes) = edit.entry().filter(|it| !it.is_note()).map(|it| notes(&it.path)) {
                passes.extend(&edit.terms().passes);
                edit.terms_mut().passes = Vec::from_iter(passes);
            }
        }
    }

    /// Has the name that it gives a file not pass a note after all, so that the file waits in a conflict.
    pub fn wait_behind(&mut self, file: FileId, note: FileId) {
        let edits = self.changed.get_mut(&file).into_iter().flat_map(|file| &mut file.edits);
        edits.for_each(|edit| edit.terms_mut().passes.retain(|it| *it != note.0.short_id()));
        self.tolerant.insert(file);
    }

    /// Puts another path, which passes `notes`, in the name that it gives a file.
    pub fn redirect(&mut self, file: FileId, to: &RepoPath, notes: &NoteSet) {
        for edit in self.changed.get_mut(&file).into_iter().flat_map(|file| &mut file.edits) {
            if let Edit::Name { change: Some(Rename { entry: Some(entry), .. }), terms, .. } = edit {
                (entry.path, terms.passes) =
                    (to.clone(), Vec::from_iter(BTreeSet::from_iter(notes.passes(to))));
            }
        }
    }

    /// Names a file again where it is, so that it passes the notes which the draft leaves.
    pub fn leave_in_place(&mut self, view: &FileView) -> Result<()> {
        self.file(view).name(view, view.entry.clone(), &[])
    }
}
