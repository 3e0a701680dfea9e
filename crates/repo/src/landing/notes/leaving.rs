//! The notes that a move, the keeping of a held move, and the undo of a move leave.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::{Listed, Target};
use ogv_core::{
    Code, DirectoryMove, Edit, EditId, FileId, FileView, Note, NoteSet, RepoPath, Result, Signed, Wanted,
};
use ogv_edit::{Draft, Left, UNDO_LABEL};

use super::NOTES_PER_PATH;
use crate::deciding::reading::Reading;
use crate::history::log::no_lines;
use crate::{Client, Snapshot};

/// The new path that a draft gives each file which exists, or `None` if it deletes that.
fn renames(draft: &Draft) -> BTreeMap<FileId, Option<RepoPath>> {
    let names = draft.edits().filter(|edit| matches!(edit, Edit::Name { change: Some(_), .. }));
    names.map(|edit| (edit.file(EditId::default()), edit.entry().map(|it| it.path.clone()))).collect()
}

fn move_of(edit: &Edit) -> Option<DirectoryMove> {
    Some(DirectoryMove { to: edit.leads_to()?, from: edit.entry()?.path.clone() })
}

impl Snapshot {
    /// Has a draft leave a note for each of the directories that it moves.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn leave_notes(&self, draft: &mut Draft, moves: Vec<DirectoryMove>) -> Result<()> {
        let (live, mut old) = (self.live(), Vec::new());
        let notes = live.notes(&Vec::from_iter(moves.iter().map(|it| it.from.clone()))).await?;
        for DirectoryMove { from, to } in moves {
            let surplus = notes.at(&from).iter().rev().skip(NOTES_PER_PATH - 1);
            old.extend(surplus.map(|note| (Target::File(note.file), Wanted::default())));
            draft.leave_note(from, to);
        }
        if old.is_empty() {
            return Ok(());
        }
        live.read_all(old).await?.iter().try_for_each(|note| draft.delete(note))
    }

    /// The files in a directory that a draft leaves there, without their lines.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn left_in(&self, draft: &Draft, directory: &RepoPath) -> Result<Vec<FileView>> {
        let (live, renames) = (self.live(), renames(draft));
        let listed: Vec<Listed> = live.list(directory.clone(), true).try_collect().await?;
        let left = listed.iter().filter_map(|it| it.file).filter(|(file, _)| !renames.contains_key(file));
        let reads = Vec::from_iter(left.map(|(file, _)| (Target::File(file), no_lines())));
        let mut views = live.read_all(reads).await?;
        views.retain(|view| view.in_tree && view.last_entry.path.directories().any(|it| it == *directory));
        Ok(views)
    }

    /// Has a draft move some files after their directory, and say so. One whose new path is taken stays.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn take_along(&self, draft: &mut Draft, files: Vec<(FileView, RepoPath)>) -> Result<()> {
        let (wanted, leaving) =
            (files.iter().map(|it| it.1.clone()).collect(), renames(draft).into_keys().collect());
        let occupants = self.live().occupants(wanted, &leaving, 1).await?;
        let taken = Vec::from_iter(draft.paths().cloned().chain(occupants.into_iter().map(|(_, path)| path)));
        for (view, to) in files {
            let at = view.last_entry.path.clone();
            let (reason, path) = if taken.iter().any(|it| it.clashes_with(&to)) {
                if draft.notes().any(|note| at.is_within(note)) {
                    draft.leave_in_place(&view)?;
                }
                (format!("its directory has been moved, and it could not follow to {to:?}"), at)
            } else {
                draft.rename(&view, to.clone())?;
                (format!("its directory has been moved, so it is here and not at {at:?}"), to)
            };
            draft.account.left.push((Left { path, line: None, reason }, None));
        }
        Ok(())
    }
}

impl Client {
    /// No conflict names a note. So a decision that takes a held change does again what that did to notes, with all that
    /// is in their directories by now. It passes the notes that stood when the conflict was read.
    pub(crate) async fn carry_moves(&self, draft: &mut Draft, reading: &Reading) -> Result<()> {
        let (renames, mut moves) = (renames(draft), Vec::new());
        let is_made = |from: &RepoPath, to: &RepoPath| {
            reading.case().files().any(|(view, _)| {
                let path = &view.last_entry.path;
                path.is_within(from) && renames.get(&view.file) == Some(&Some(path.moved(from, to)))
            })
        };
        let originals =
            if renames.is_empty() { Vec::new() } else { Box::pin(self.originals_of(reading)).await? };
        for op in reading.operations.values().chain(&originals).map(|signed| &signed.op) {
            let of_format_2 = op.claim().into_iter().flat_map(|claim| claim.moves.clone());
            moves.extend(
                op.edits().iter().filter_map(move_of).chain(of_format_2).map(|moved| (op, moved, None)),
            );
            for edit in op.edits().iter().filter(|edit| matches!(edit, Edit::Name { change: Some(_), .. })) {
                let Some(note) = reading.notes.iter().find(|it| it.file == edit.file(EditId::default()))
                else {
                    continue;
                };
                let (from, to) = (note.last_entry.path.clone(), RepoPath(note.lines.text.clone()));
                match edit.entry() {
                    Some(_) => moves.push((op, DirectoryMove { from, to }, Some(note))),
                    None if is_made(&to, &from) => draft.delete(note)?,
                    None => {}
                }
            }
        }
        let ends = moves.iter().flat_map(|(_, it, _)| [it.from.clone(), it.to.clone()]);
        let since = self.at(reading.cut.clone()).notes(&Vec::from_iter(ends)).await?;
        for (op, meant, note) in moves {
            // Others may have moved either end meanwhile. A file that was deleted before that still has the old path.
            let targets = since.whereabouts(&meant.to);
            let made = since.whereabouts(&meant.from).into_iter().rev().find_map(|from| {
                let to = targets.iter().find(|to| !to.is_within(&from) && is_made(&from, to))?.clone();
                Some(DirectoryMove { from, to })
            });
            let Some(moved) = made.filter(|made| !draft.notes().any(|it| *it == made.from)) else { continue };
            let DirectoryMove { from, to } = &moved;
            match note.filter(|_| moved == meant) {
                Some(note) => draft.restore(note, note.last_entry.clone())?,
                None => self.leave_notes(draft, vec![moved.clone()]).await?,
            }
            let (added, mut strays) = (self.left_in(draft, from).await?, Vec::new());
            let namers =
                Vec::from_iter(added.iter().map(|view| view.source(view.named_by).author).chain([op.author]));
            let authors = self.live().authors(namers).await?;
            for view in added {
                // Its own author has put a later file there knowingly.
                let by = view.source(view.named_by);
                if *from == meant.from
                    && authors.get(by.author).grant.key == authors.get(op.author).grant.key
                    && by.stamp > op.stamp
                {
                    draft.leave_in_place(&view)?;
                } else {
                    let path = view.last_entry.path.moved(from, to);
                    strays.push((view, path));
                }
            }
            self.take_along(draft, strays).await?;
        }
        let notes = self.notes_for(reading, draft.paths().collect()).await?;
        draft.pass(&notes);
        for (view, _) in Vec::from_iter(reading.case().files()) {
            if view.entry.is_none()
                && !view.gaps.is_empty()
                && renames.get(&view.file) == Some(&Some(view.last_entry.path.clone()))
            {
                Box::pin(self.follow_on_return(draft, view, &notes)).await?;
            }
        }
        Ok(())
    }

    /// Has a deleted file that a draft restores follow the moves since its delete, if that path is free.
    async fn follow_on_return(&self, draft: &mut Draft, view: &FileView, notes: &NoteSet) -> Result<()> {
        let (from, deleted) = (&view.last_entry.path, view.source(view.named_by).stamp);
        self.follow_missed(draft, (view.file, from), notes, |note| note.stamp > deleted).await
    }

    /// Has a file to which a draft gives the path `from` follow the moves that it has missed, if that path is free.
    pub(crate) async fn follow_missed(
        &self,
        draft: &mut Draft,
        (file, from): (FileId, &RepoPath),
        notes: &NoteSet,
        is_missed: impl Fn(&Note) -> bool,
    ) -> Result<()> {
        let is_missed = |note: &Note| is_missed(note) && !draft.changes(note.file);
        let Some(to) = notes.follow(from, is_missed).filter(|to| to != from) else { return Ok(()) };
        let is_own = draft.paths().chain(draft.notes()).any(|it| it.clashes_with(&to));
        let is_free =
            !is_own && self.live().occupants([to.clone()].into(), &BTreeSet::new(), 1).await?.is_empty();
        let (reason, path) = if is_free {
            draft.redirect(file, &to, notes);
            (format!("its directory has been moved, so it is here and not at {from:?}"), to)
        } else {
            (format!("its directory has been moved, and it could not follow to {to:?}"), from.clone())
        };
        draft.account.left.push((Left { path, line: None, reason }, None));
        Ok(())
    }

    /// If an undo has held some renames again, the change that first made them. It has copied none of its notes.
    async fn originals_of(&self, reading: &Reading) -> Result<Vec<Signed>> {
        let copied = |signed: &Signed| {
            let edits = signed.op.edits().iter().filter(|_| signed.op.labels.contains_key(UNDO_LABEL));
            let names = edits.filter(|edit| matches!(edit, Edit::Name { .. }) && edit.entry().is_some());
            BTreeSet::from_iter(names.filter_map(|edit| Some(edit.terms().after.get(1)?.op)))
        };
        let mut todo = BTreeSet::from_iter(reading.operations.values().flat_map(copied));
        let (mut originals, mut read) = (Vec::<Signed>::new(), BTreeSet::new());
        while let Some(op) = todo.pop_first() {
            if read.insert(op) && originals.iter().all(|it| it.id != op) {
                let change = self.change_of(op).await?.operations;
                todo.extend(change.iter().flat_map(copied));
                originals.extend(change);
            }
        }
        Ok(originals)
    }

    /// Where an undo empties a directory by moving files back along a note, that goes, and another leads the other way.
    /// `namings` has the edit whose path each file gets back.
    pub(crate) async fn move_back(
        &self,
        draft: &mut Draft,
        namings: &BTreeMap<FileId, (u64, EditId)>,
    ) -> Result<()> {
        let (notes, renames) = (self.notes_over(draft.paths()).await?, renames(draft));
        let count = draft.paths().count();
        for note in Vec::from_iter(notes.iter()) {
            if !renames.values().flatten().any(|back| back.is_within(&note.from)) {
                continue;
            }
            let end = notes.end_of(note);
            let (mut listed, mut goes_back) = (self.list(end.clone(), true), false);
            let (mut is_emptied, mut has_strays) = (!note.from.is_within(&end), false);
            while is_emptied && let Some(Listed { path, file }) = listed.try_next().await? {
                let back = file.and_then(|(file, _)| renames.get(&file));
                goes_back |= back == Some(&Some(path.moved(&end, &note.from)));
                has_strays |= back.is_none();
                is_emptied = back.is_some() || renames.get(&note.file) == Some(&None);
            }
            // The move is undone. If it had made that directory, the files that have been added since go back with it.
            if is_emptied && goes_back && has_strays {
                let strays = self.left_in(draft, &end).await?;
                is_emptied = Box::pin(self.are_newer(&strays, note)).await?;
                let back = |view: FileView| {
                    let path = view.last_entry.path.moved(&end, &note.from);
                    (view, path)
                };
                if is_emptied {
                    self.take_along(draft, strays.into_iter().map(back).collect()).await?;
                }
            }
            if is_emptied && goes_back {
                if !renames.contains_key(&note.file) {
                    draft.delete(&self.read(Target::File(note.file), Wanted::default()).await?)?;
                }
                if !draft.notes().any(|it| *it == end) {
                    self.leave_notes(draft, vec![DirectoryMove { from: end.clone(), to: note.from.clone() }])
                        .await?;
                }
            }
        }
        let notes = if draft.paths().count() > count { self.notes_over(draft.paths()).await? } else { notes };
        self.heed_later_moves(draft, &notes, namings).await
    }

    /// Whether all these files were made after the move that left `note`. An older stamp says no, unless the move's lies ahead.
    pub(crate) async fn are_newer(&self, files: &[FileView], note: &Note) -> Result<bool> {
        if files.is_empty() {
            return Ok(true);
        }
        let (main, view) = (self.on_main(), self.read(Target::File(note.file), no_lines()).await?);
        let moved = main.counts_from(view.source(view.named_by).edit.op).await?;
        let before = main.at_packs(&main.packs_before(moved).await?);
        let existed = before.counts(&Vec::from_iter(files.iter().map(|view| view.source(0).edit.op))).await?;
        for (view, existed) in files.iter().zip(existed) {
            let stamp = view.source(0).stamp;
            let is_misdated = note.stamp > self.cluster().now();
            if stamp == note.stamp || stamp < note.stamp && (existed || !is_misdated) {
                return Ok(false);
            } else if existed {
                let then = self.at(before.token()).read(Target::File(view.file), no_lines()).await;
                match then {
                    Ok(then) if then.last_entry.path.is_within(&note.to) => return Ok(false),
                    Err(error) if error.code != Code::NotFound => return Err(error),
                    _ => {}
                }
            }
        }
        Ok(true)
    }

    /// An undo passes every note, unless its move had not renamed a file, and the name which that gets back did not pass it.
    /// A file that had left before the move then follows it. One that had waited behind the note waits again.
    async fn heed_later_moves(
        &self,
        draft: &mut Draft,
        notes: &NoteSet,
        namings: &BTreeMap<FileId, (u64, EditId)>,
    ) -> Result<()> {
        draft.pass(notes);
        let (renames, mut placed) = (renames(draft), BTreeSet::new());
        for note in BTreeSet::from_iter(notes.iter().filter(|note| !renames.contains_key(&note.file))) {
            let beneath = renames.iter().filter(|(_, path)| {
                path.as_ref().is_some_and(|it| it.directories().any(|it| it == note.from))
            });
            let named = Vec::from_iter(beneath.filter_map(|(file, _)| Some((*file, namings.get(file)?.1))));
            if named.is_empty() {
                continue;
            }
            let view = self.read(Target::File(note.file), no_lines()).await?;
            let moved = self.extent_of(view.source(view.named_by).edit.op).await?.1;
            let operations = self.by_id(named.iter().map(|(_, edit)| edit.op).collect()).await?;
            for (file, id) in named.into_iter().filter(|(file, _)| !moved.contains(file)) {
                let edit = operations.get(&id.op).and_then(|it| it.op.edits().get(id.index as usize));
                if edit.is_some_and(|edit| !edit.terms().passes.contains(&note.file.0.short_id())) {
                    let (view, from) = (
                        self.read(Target::File(file), no_lines()).await?,
                        renames[&file].clone().unwrap_or_default(),
                    );
                    match notes
                        .follow(&from, |it| it == note)
                        .filter(|_| view.source(view.named_by).stamp < note.stamp)
                    {
                        _ if !placed.insert(file) => {}
                        Some(to) => {
                            draft.redirect(file, &to, notes);
                            let reason =
                                format!("its directory has been moved, so it is here and not at {from:?}");
                            draft.account.left.extend(
                                (to != from).then_some((Left { path: to, line: None, reason }, None)),
                            );
                        }
                        None => draft.wait_behind(file, note.file),
                    }
                }
            }
        }
        Ok(())
    }
}
