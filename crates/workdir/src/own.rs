//! A file as this working copy has it when no cut does: as last seen, with the edits landed from here since.
//!
//! That happens when a land is held, or merges with work that has not been synced. Its gaps are real ones,
//! so the next edit says only what is new, and contends with exactly what it touches.

use std::collections::BTreeSet;

use bytes::Bytes;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Edit, EditId, Entry, FileId, FileView, Hash, Hunk, Piece, Result, Wanted, split_lines};
use ogv_edit::predict;

use crate::WorkingCopy;
use crate::sealed::damaged;

pub struct Lineage {
    /// `None` if the first of the edits creates the file.
    seen: Option<FileView>,
    edits: Vec<(EditId, Edit)>,
}

impl WorkingCopy {
    pub(crate) async fn lineage(&self, client: &Client, file: FileId, needs_lines: bool) -> Result<Lineage> {
        let ahead = self.state.ahead(file);
        let wanted =
            Wanted { lines: (!needs_lines && ahead.is_empty()).then_some(0..0), ..Wanted::default() };
        let seen = match self.state.seen(file) {
            Some(token) => Some(client.at(token.clone()).read(Target::File(file), wanted).await?),
            None => None,
        };
        let operations = client.operations(&Vec::from_iter(ahead.iter().map(|edit| edit.op))).await?;
        let edit = |(&id, (signed, _)): (&EditId, (ogv_core::Signed, _))| {
            Some((id, signed.op.edits().get(id.index as usize)?.clone()))
        };
        Ok(Lineage { seen, edits: ahead.iter().zip(operations).filter_map(edit).collect() })
    }
}

impl Lineage {
    /// The file without the edits in `left_out`, to which it adds those that are built on them.
    pub fn view(&self, left_out: &mut BTreeSet<EditId>) -> Result<FileView> {
        let mut edits = self.edits.iter();
        let seen =
            self.seen.clone().or_else(|| edits.next().and_then(|(id, edit)| predict::created(*id, edit)));
        let mut view = seen.ok_or_else(|| damaged("a file has no known version"))?;
        // An edit that may be held lends its depth only to one that spends from it.
        let deepest = (view.deepest_content, view.deepest_name);
        for (id, edit) in edits {
            let text = match edit {
                _ if left_out.contains(id) => None,
                Edit::Name { change: Some(change), .. }
                    if change.spends != view.source(view.named_by).edit =>
                {
                    None
                }
                _ => text_after(&view, edit.hunks()),
            };
            match text {
                Some(text) => predict::apply(&mut view, *id, edit, &text),
                None => drop(left_out.insert(*id)),
            }
        }
        (view.deepest_content, view.deepest_name) = deepest;
        Ok(view)
    }
}

/// `None` unless the hunks' gaps are in the view. A land's hunks copy no lines.
fn text_after(view: &FileView, hunks: &[Hunk]) -> Option<Bytes> {
    // A blob is one line, with no text.
    let old = Vec::from_iter(split_lines(&view.lines.text).chain([&b""[..]]));
    let (mut text, mut kept) = (Vec::new(), 0);
    for (hunk, at) in hunks.iter().zip(predict::places(view, hunks)?) {
        text.extend_from_slice(&old[kept..at.start]);
        text.extend(
            hunk.lines
                .iter()
                .filter_map(|piece| if let Piece::Text(new) = piece { Some(&new[..]) } else { None }),
        );
        kept = at.end;
    }
    text.extend_from_slice(&old[kept..]);
    Some(text.concat().into())
}

/// Whether the view has this name, or none, and with a name these bytes.
pub fn is_version(view: &FileView, version: Option<(&Entry, Hash)>) -> bool {
    view.entry.as_ref() == version.map(|version| version.0)
        && version.is_none_or(|(_, hash)| hash_of(view) == hash)
}

pub fn hash_of(view: &FileView) -> Hash {
    view.lines.blob.as_ref().map_or_else(|| Hash::of(&view.lines.text), |blob| blob.hash)
}
