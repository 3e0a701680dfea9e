//! What the edits of a merge do to each file, however they are cut into parts.

use std::collections::BTreeMap;

use ogv_core::{Edit, EditId, Entry, FileId, Piece};

/// One file's edits, in order, without those that only keep its name or drop a quiet copy.
#[derive(Default)]
pub(super) struct Effect<'a>(Vec<(EditId, &'a Edit)>);

/// Has every file that one of the edits is of.
pub(super) fn effects<'a>(edits: impl Iterator<Item = (EditId, &'a Edit)>) -> BTreeMap<FileId, Effect<'a>> {
    let mut all = BTreeMap::<FileId, Effect>::new();
    for (id, edit) in edits {
        all.entry(edit.file(id)).or_default().0.extend((!is_idle(edit)).then_some((id, edit)));
    }
    all
}

/// Whether it changes neither lines nor a name.
pub(super) fn is_idle(edit: &Edit) -> bool {
    edit.hunks().is_empty() && !matches!(edit, Edit::Create { .. } | Edit::Name { change: Some(_), .. })
}

impl Effect<'_> {
    /// Whether both give the same names, and write the same bytes in place of the same gaps, in the same manner.
    pub fn is_same(&self, wanted: &Effect) -> bool {
        let manners = |it: &Effect| Vec::from_iter(it.edits().map(Edit::is_entry));
        // An entry is never cut up.
        let has_entry = self.edits().chain(wanted.edits()).any(Edit::is_entry);
        (!has_entry || manners(self) == manners(wanted))
            && self.names().eq(wanted.names())
            && self.gaps().eq(wanted.gaps())
            && self.text().eq(wanted.text())
            && self.other_pieces().eq(wanted.other_pieces())
    }

    fn edits(&self) -> impl Iterator<Item = &Edit> {
        self.0.iter().map(|(_, edit)| *edit)
    }

    /// Each with the name that it replaces.
    fn names(&self) -> impl Iterator<Item = (Option<EditId>, Option<&Entry>)> {
        self.edits().filter_map(|edit| match edit {
            Edit::Create { entry, .. } => Some((None, Some(entry))),
            Edit::Name { change, .. } => change.as_ref().map(|it| (Some(it.spends), it.entry.as_ref())),
            Edit::Content { .. } => None,
        })
    }

    /// An edit that is cut up also spends gaps of its own, which are left out.
    fn gaps(&self) -> impl Iterator<Item = (EditId, u32)> {
        let spent = self.edits().flat_map(Edit::hunks).flat_map(|hunk| &hunk.spends);
        let of_main = spent.filter(|run| self.0.iter().all(|(own, _)| *own != run.edit));
        of_main.flat_map(|run| (0..run.count).map(|offset| (run.edit, run.start + offset)))
    }

    fn text(&self) -> impl Iterator<Item = &u8> {
        let pieces = self.edits().flat_map(Edit::pieces);
        pieces.flat_map(|piece| if let Piece::Text(text) = piece { &text[..] } else { &[] })
    }

    fn other_pieces(&self) -> impl Iterator<Item = &Piece> {
        self.edits().flat_map(Edit::pieces).filter(|piece| !matches!(piece, Piece::Text(_)))
    }
}
