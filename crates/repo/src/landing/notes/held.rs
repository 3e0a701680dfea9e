//! A file that is out of the tree is offered the path that its directory has moved to.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{Hindrance, Target};
use ogv_core::{FileId, FileView, Note, Proposal, RepoPath, Result, Signed, Wanted};
use ogv_edit::{Draft, Left, held_name, note_in};

use crate::Snapshot;
use crate::deciding::reading::{Reading, offer};
use crate::files::files_of;

impl Snapshot {
    /// For [`offer`]: the files of a held change whose paths are beneath notes that they do not pass.
    pub(crate) async fn moved_paths(
        &self,
        views: &[FileView],
        reading: &Reading,
    ) -> Result<BTreeMap<FileId, [RepoPath; 2]>> {
        let mut named = Vec::new();
        for view in views {
            if let Some((held, Some(entry))) = held_name(view, reading.id) {
                named.push((view.file, view.source(held.source).edit, &entry.path));
            }
        }
        let (notes, mut moved) =
            (self.notes_for(reading, named.iter().map(|it| it.2).collect()).await?, BTreeMap::new());
        for &(file, edit, path) in &named {
            if let Some(held) = reading.operations.get(&edit.op) {
                let to = Box::pin(self.at(reading.cut.clone()).moved_without_note(held, path)).await?;
                moved.extend(to.map(|to| (file, [path.clone(), to])));
            }
        }
        named.retain(|(.., path)| notes.above(path).next().is_some());
        let unread = BTreeSet::from_iter(
            named.iter().map(|it| it.1.op).filter(|op| !reading.operations.contains_key(op)),
        );
        let others = self.by_id(unread).await?;
        // A change that moves files back along a note means the old directory, as a move does once its keeping is undone.
        let is_reversed = |note: &&Note| {
            let leads_to = |view: &FileView| {
                let wanted = held_name(view, reading.id).and_then(|it| it.1.as_ref()).map(|it| &it.path);
                let wanted = wanted.filter(|it| view.in_tree && **it != view.last_entry.path);
                wanted
                    .and_then(|it| notes.follow(it, |it| it == *note))
                    .is_some_and(|it| it == view.last_entry.path)
            };
            views.iter().any(leads_to)
        };
        let reversed = Vec::from_iter(notes.iter().filter(is_reversed));
        for (file, id, path) in named {
            let signed = reading.operations.get(&id.op).or(others.get(&id.op));
            let edit = signed.and_then(|it| it.op.edits().get(id.index as usize));
            let is_missed = |note: &Note| {
                !reversed.contains(&note)
                    && edit.is_none_or(|it| !it.terms().passes.contains(&note.file.0.short_id()))
            };
            moved.extend(notes.follow(path, is_missed).map(|to| (file, [path.clone(), to])));
        }
        Ok(moved)
    }

    /// If a file waits behind a note, reads it as if it wanted the path that this leads to. A file that has that path
    /// takes the place of the note as its rival.
    pub(crate) async fn read_past_note(&self, reading: &mut Reading) -> Result<()> {
        let (id, view) = (reading.id, &mut reading.view);
        let Some(note) = view.conflict(id).and_then(note_in).map(|note| note.file) else { return Ok(()) };
        let (file, from) = (view.file, view.last_entry.path.clone());
        let Some(to) = self.notes_over([&from]).await?.follow(&from, |it| it.file == note) else {
            return Ok(());
        };
        offer(std::slice::from_mut(view), &[(file, [from, to.clone()])].into());
        let Some(&(holder, _)) = self.occupants([to.clone()].into(), &BTreeSet::new(), 1).await?.first()
        else {
            return Ok(());
        };
        let holder = self.read(Target::File(holder), Wanted::default()).await?;
        view.entry.iter_mut().chain([&mut view.last_entry]).for_each(|entry| entry.path.clone_from(&to));
        for conflict in view.conflicts.iter_mut().filter(|it| it.id == id) {
            let rival = &mut conflict.contenders[0];
            (rival.file, rival.source, rival.claimed) = (holder.file, view.sources.len() as u32, holder.firm);
            rival.proposal = Proposal::Name(holder.entry.clone());
        }
        view.sources.push(holder.source(holder.named_by).clone());
        reading.others = vec![holder];
        Ok(())
    }

    /// The files that a held change would leave in the directories which it moves. Its conflict does not name them.
    pub(crate) async fn left_behind(&self, operations: &[Signed]) -> Result<Vec<Left>> {
        let (own, mut left) = (BTreeSet::from_iter(operations.iter().flat_map(files_of)), Vec::new());
        for edit in Vec::from_iter(operations.iter().flat_map(|signed| signed.op.edits())) {
            let (Some(note), Some(to)) = (edit.entry(), edit.leads_to()) else { continue };
            let reason = format!("the move lacks it, so keep that to take it along to {to:?}");
            let files = self.left_in(&Draft::new(), &note.path).await?.into_iter();
            let missed = files.filter(|view| !own.contains(&view.file));
            left.extend(missed.map(|view| Left {
                path: view.last_entry.path,
                line: None,
                reason: reason.clone(),
            }));
        }
        Ok(left)
    }

    /// The files that a claimed change puts beneath notes which it does not pass.
    pub(crate) async fn missed_moves(&self, operations: &[Signed]) -> Result<BTreeMap<FileId, Hindrance>> {
        let (mut named, mut own) = (Vec::new(), BTreeSet::new());
        for signed in operations.iter().filter(|it| it.op.is_claimed()) {
            for (file, edit) in files_of(signed).zip(signed.op.edits()) {
                named.extend(edit.entry().map(|entry| (file, &entry.path, &edit.terms().passes)));
                own.insert(file);
            }
        }
        let (notes, mut obstacles) = (self.notes_over(named.iter().map(|it| it.1)).await?, BTreeMap::new());
        for (file, path, passes) in named {
            let is_missed =
                |note: &Note| !own.contains(&note.file) && !passes.contains(&note.file.0.short_id());
            obstacles.extend(notes.follow(path, is_missed).map(|to| (file, Hindrance::Moved(to))));
        }
        Ok(obstacles)
    }
}
