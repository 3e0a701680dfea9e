//! Decisions on conflicts that no held edit is behind: a path that is taken, and an edit to a deleted file.

use bytes::Bytes;
use ogv_core::{Conflict, FileView, Hash, Result, fail};

use crate::decide::find_contender;
use crate::hunks::require_whole;
use crate::line::is_opaque;
use crate::{Decision, Draft};

impl Draft {
    pub(crate) fn decide_deleted(
        &mut self,
        view: &FileView,
        conflict: &Conflict,
        decision: &Decision,
    ) -> Result<()> {
        let restore = match decision {
            Decision::Keep(kept) => !find_contender(view, &conflict.contenders, *kept)?.in_tree,
            Decision::All => true,
            Decision::File(bytes) => self.write(view, bytes.clone()).map(|()| true)?,
            Decision::Merge(_) => {
                fail!(Ambiguous, "the file was deleted and also edited; keep one of the two")
            }
        };
        self.file(view).name(view, restore.then(|| view.last_entry.clone()), &[])
    }

    pub(crate) fn decide_path(
        &mut self,
        view: &FileView,
        others: &[FileView],
        conflict: &Conflict,
        decision: &Decision,
    ) -> Result<()> {
        let is_rival = |other: &&FileView| {
            other.file != view.file && conflict.contenders.iter().any(|each| each.file == other.file)
        };
        let Some(rival) = others.iter().find(is_rival) else {
            fail!(Invalid, "deciding who has a path needs the other file too; read it first");
        };
        let (mut kept, mut lost) = (rival, view);
        if let Decision::Keep(edit) = decision {
            if find_contender(view, &conflict.contenders, *edit)?.file == view.file {
                (kept, lost) = (view, rival);
            }
        } else {
            let (path, beneath) = (&view.last_entry.path, &rival.last_entry.path);
            if path != beneath {
                fail!(Ambiguous, "{path:?} is both a file and a directory; move the file, or keep one");
            }
            require_whole(view)?;
            require_whole(rival)?;
            let hash =
                |view: &FileView| view.lines.blob.as_ref().map_or(Hash::of(&view.lines.text), |it| it.hash);
            match decision {
                Decision::File(bytes) => self.write(rival, bytes.clone())?,
                _ if hash(view) == hash(rival) && view.entry == rival.entry => {}
                Decision::All if !is_opaque(&view.lines) && !is_opaque(&rival.lines) => {
                    let end = rival.total_lines;
                    self.splice(rival, end..end, Bytes::clone(&view.lines.text))?;
                }
                _ => {
                    fail!(Ambiguous, "two different files claim {path:?}; keep one, or give the merged file")
                }
            }
        }
        self.file(lost).name(lost, None, &[])?;
        // The kept file's name is written again, so that the opposite decision contends with this one.
        self.file(kept).name(kept, kept.entry.clone(), &[])
    }
}
