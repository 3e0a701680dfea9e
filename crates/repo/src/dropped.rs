//! Tells the edits that a decision has taken from those that it has dropped. To reduction, both are settled.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::{Edit, EditId, Fate, FileId, OpId, Piece, Result};
use ogv_edit::Why;

use crate::outcome::files_of;
use crate::{Client, Outcome, Standing};

/// An edit of a decision, with its file.
type Made<'a> = (FileId, &'a Edit);

impl Client {
    /// Says why in each of `files` where a decision has dropped an edit of the operations `own`.
    pub(crate) async fn note_dropped(&self, files: &mut [Outcome], own: &BTreeSet<OpId>) -> Result<()> {
        let settled = |file: &Outcome| {
            let fates = file.view.fates.iter().filter(|_| file.fate == Standing::Settled);
            Vec::from_iter(fates.filter_map(|&(edit, fate)| match fate {
                Fate::Settled(by) if !own.contains(&by.op) => Some((edit, by.op)),
                _ => None,
            }))
        };
        let all = Vec::from_iter(files.iter().flat_map(settled));
        let (edited, mut decisions) =
            (self.by_id(all.iter().map(|it| it.0.op).collect()).await?, BTreeMap::new());
        for by in BTreeSet::from_iter(all.iter().map(|it| it.1)) {
            decisions.insert(by, self.change_of(by).await?.operations);
        }
        let made = BTreeMap::from_iter(decisions.iter().map(|(by, operations)| {
            (by, Vec::from_iter(operations.iter().flat_map(|it| files_of(it).zip(it.op.edits()))))
        }));
        for file in files {
            let is_dropped = |&(id, by): &(EditId, OpId)| {
                let edit = edited[&id.op].op.edits().get(id.index as usize);
                edit.is_some_and(|edit| !takes(&made[&by], file.view.file, edit, own))
            };
            file.why = file.why.or(settled(file).iter().any(is_dropped).then_some(Why::Dropped));
        }
        Ok(())
    }
}

/// Whether a decision does what `edit` did, or records a merge of its own in its place.
fn takes(decision: &[Made], file: FileId, edit: &Edit, own: &BTreeSet<OpId>) -> bool {
    let mut here = decision.iter().filter(|(of, _)| *of == file).map(|(_, made)| *made);
    match edit {
        Edit::Name { change: None, .. } => true,
        Edit::Name { change: Some(change), .. } => {
            here.any(|made| matches!(made, Edit::Name { change: Some(it), .. } if it.entry == change.entry))
        }
        Edit::Content { hunks, .. } if hunks.is_empty() => true,
        Edit::Content { .. } if edit.pieces().next().is_none() => here.any(|made| !made.hunks().is_empty()),
        // Lines may go to another file: one that has the path, or is made anew.
        _ => decision.iter().any(|&(of, made)| {
            let is_in_its_place =
                of == file || matches!(edit, Edit::Create { .. }) || matches!(made, Edit::Create { .. });
            let is_remade =
                edit.pieces().next().is_none() && made.entry().is_some() && made.entry() == edit.entry();
            is_remade || is_in_its_place && (quotes(made, edit, own) || writes_anew(made))
        }),
    }
}

/// Whether `made` has lines of the operations `own`, or lines that `edit` had copied.
fn quotes(made: &Edit, edit: &Edit, own: &BTreeSet<OpId>) -> bool {
    let copies = |edit: &Edit| {
        let copied =
            edit.pieces().filter_map(|it| if let Piece::Copy(span) = it { Some(span.edit.op) } else { None });
        BTreeSet::from_iter(copied.chain(edit.terms().credits.iter().map(|credit| credit.lines.edit.op)))
    };
    let (quoted, only_copies) = (copies(made), !writes_anew(edit));
    !quoted.is_disjoint(own) || only_copies && !quoted.is_disjoint(&copies(edit))
}

fn writes_anew(edit: &Edit) -> bool {
    let written = edit.pieces().map(|piece| match piece {
        Piece::Text(text) => ogv_core::count_lines(text),
        Piece::Blob(_) => 1,
        Piece::Copy(_) => 0,
    });
    written.sum::<u32>() > edit.terms().credits.iter().map(|credit| credit.lines.count).sum()
}
