//! Whether a draft still fits a file as it is now.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Edit, EditId, Fate, FileId, FileView, OpId, RepoPath, Span};
use serde::{Deserialize, Serialize};

use crate::Draft;
use crate::deciding::contest::{contenders, sides};
use crate::text::line::line_ids;

/// Why an edit is not in the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    Contested,
    Renamed,
    Deleted,
    Edited,
    PathTaken,
    DirectoryMoved,
    Equal,
    Decided,
    Changed,
    WithChange,
    Dropped,
    /// A decision has text of its own in the file. Nothing says whether that stands for the edit.
    MergedByHand,
}

impl Why {
    /// To follow a file's path.
    pub fn words(self) -> &'static str {
        match self {
            Self::Contested => "someone else changed the same lines",
            Self::Renamed => "someone else moved it, deleted it or changed its mode",
            Self::Deleted => "someone else deleted it",
            Self::Edited => "someone else changed it, and the delete has not seen that",
            Self::PathTaken => "another file or a directory has that path",
            Self::DirectoryMoved => "its directory has been moved",
            Self::Equal => "someone else made the very same change",
            Self::Decided => "someone else decided the conflict first",
            Self::Changed => "it has changed since it was read",
            Self::WithChange => "it waits with the rest of its change",
            Self::Dropped => "a decision dropped it",
            Self::MergedByHand => {
                "it was merged, perhaps by hand, so read the file to see what is left of it"
            }
        }
    }
}

impl Draft {
    /// The existing files that it changes.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.changed.iter().filter(|(_, file)| !file.edits.is_empty()).map(|(id, _)| *id)
    }

    /// Its edits: those of existing files, and then the new files.
    pub fn edits(&self) -> impl Iterator<Item = &Edit> {
        self.changed.values().flat_map(|file| &file.edits).chain(&self.created)
    }

    /// The path that a file whose lines it changes had.
    pub fn path_of(&self, file: FileId) -> Option<&RepoPath> {
        self.changed.get(&file)?.path.as_ref()
    }

    /// The lines from before a contest that it puts back in a whole file, each as its writer and its number there.
    pub fn restored(&self, view: &FileView) -> BTreeSet<(EditId, u32)> {
        let Some(file) = self.changed.get(&view.file) else { return BTreeSet::new() };
        let old = contenders(view).flat_map(sides).flat_map(|side| line_ids(view, &side.base));
        let mut restored = BTreeSet::from_iter(old.filter(|id| file.placed.contains(id)));
        let mut present = crate::deciding::standing::Present::of(view);
        restored.retain(|&id| present.insert(id));
        restored
    }

    /// Takes out all that it does to one file.
    pub fn forget(&mut self, file: FileId) {
        self.changed.remove(&file);
    }

    /// The operations whose fates [`Draft::stale`] needs.
    pub fn subjects(&self, file: FileId) -> Vec<OpId> {
        let edits = self.changed.get(&file).into_iter().flat_map(|file| &file.edits);
        edits.flat_map(Edit::settles).map(|edit| edit.op).collect()
    }

    /// What stands in its way in `now`, a view of a whole file with the fates of its [`Draft::subjects`].
    pub fn stale(&self, now: &FileView) -> Option<Why> {
        let file = self.changed.get(&now.file)?;
        let fits = fitting(now);
        let fates = BTreeMap::from_iter(now.fates.iter().copied());
        let is_closed = |edit| matches!(fates.get(edit), Some(Fate::Applied | Fate::Settled(_)));
        file.edits.iter().find_map(|edit| match edit {
            _ if edit.settles().iter().any(is_closed) => Some(Why::Decided),
            Edit::Name { change: Some(rename), .. } if rename.spends != now.source(now.named_by).edit => {
                Some(Why::Renamed)
            }
            Edit::Name { change: Some(rename), .. } if rename.entry.is_none() => {
                let is_seen = |run: &Span<_>| rename.seen.binary_search(&now.source(run.edit).edit).is_ok();
                (!now.gaps.iter().all(|run| is_seen(run) || file.known.contains(&now.source(run.edit).edit)))
                    .then_some(Why::Edited)
            }
            _ if edit.hunks().is_empty() => None,
            _ if now.entry.is_none() && file.entry().is_none() && edit.settles().is_empty() => {
                Some(Why::Deleted)
            }
            _ => (!fits(edit)).then_some(Why::Contested),
        })
    }
}

/// Tells whether all the gaps that an edit spends are in `now`, a view of a whole file.
fn fitting(now: &FileView) -> impl Fn(&Edit) -> bool {
    let live = BTreeMap::from_iter(
        now.gaps.iter().map(|run| ((now.source(run.edit).edit, run.start), run.start + run.count)),
    );
    let is_blob = now.lines.blob.is_some();
    let is_live = move |span: &Span| {
        let run = live.range((span.edit, 0)..=(span.edit, span.start)).next_back();
        run.is_some_and(|(_, &end)| span.start + span.count <= end)
    };
    move |edit| edit.spends().all(&is_live) && !(edit.is_entry() && is_blob)
}
