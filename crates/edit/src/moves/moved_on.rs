//! Lines that an undo brings back, and that had been pasted and then moved on to another file.
//!
//! The pasted line is a new one, so the undone edit's trace does not lead to it. The file's node is asked who has removed it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use ogv_core::api::{Removals, Remover};
use ogv_core::{FileId, FileView, OpId, RepoPath, Source};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Left;
use crate::branch::{Branch, WorkEdit};
use crate::counting::lookalikes::{remark, written_by};
use crate::counting::merged_file::counted;
use crate::plan::facts::{Facts, Planning, Related, all};
use crate::predict::items;
use crate::text::line::is_worded;
use crate::undoing::restore::lines_written;

/// An undo may bring back millions of lines. It asks about so many bytes of each file's.
const MOST_BYTES: usize = 64 << 10;

/// The question about one file's lines.
#[derive(Clone, Debug)]
pub(crate) struct MovedOn(Removals);

impl MovedOn {
    /// For the texts that come back, of which `cut` was the first to remove any.
    pub fn of(file: FileId, cut: &Source, back: &[&[u8]]) -> Option<Self> {
        let mut room = MOST_BYTES;
        let fits = |text: &&[u8]| room.checked_sub(text.len()).map(|rest| room = rest).is_some();
        let texts = back.iter().map(|it| counted(it)).filter(|it| is_worded(it)).filter(fits);
        let texts = BTreeSet::from_iter(texts).into_iter();
        let question = Removals {
            file,
            held: cut.edit,
            read: vec![cut.edit],
            signed: cut.stamp,
            writers: Vec::new(),
            authors: Vec::new(),
            texts: texts.map(|text| (Bytes::copy_from_slice(text), Remover::Wide)).collect(),
        };
        (!question.texts.is_empty()).then_some(Self(question))
    }

    /// Quotes each text that a later change has taken to another file, unless that is `undone` too.
    pub fn remarks(&self, path: &RepoPath, undone: &BTreeSet<OpId>, facts: &Facts) -> Planning<Vec<Left>> {
        let (Self(question), mut taken) = (self, BTreeMap::<_, Vec<&[u8]>>::new());
        for (number, edit) in facts.removers(question)?.edits.iter().filter(|it| !undone.contains(&it.1.op)) {
            taken
                .entry(edit.op)
                .or_default()
                .extend(question.texts.get(*number as usize).map(|it| &it.0[..]));
        }
        let mut removers = facts.by_id(taken.keys().copied().collect())?;
        removers.retain(|_, it| it.op.stamp > question.signed);
        let remarks = all(removers.into_iter().map(|(op, signed)| {
            let change =
                if signed.op.is_claimed() { facts.related(Related::Change(op))? } else { vec![signed] };
            let written = Vec::from_iter(change.into_iter().map(written_by));
            let is_moved = |text: &&[u8]| {
                written.iter().filter_map(|it| it.get(text)).flatten().any(|it| *it != question.file)
            };
            Ok(moved_by(op, path, taken[&op].iter().copied().filter(is_moved)))
        }))?;
        Ok(remarks.into_iter().flatten().collect())
    }
}

fn moved_by<'t>(op: OpId, path: &RepoPath, texts: impl Iterator<Item = &'t [u8]>) -> Option<Left> {
    remark(path, &format!("back, although {} has moved an equal line to another file", op.short()), texts)
}

impl Branch {
    /// The same for the texts that come `back` on a branch, where its own works have written the pasted lines.
    pub(crate) fn moved_on(&self, view: &FileView, since: u64, back: &[&[u8]]) -> Vec<Left> {
        let back = FxHashSet::from_iter(back.iter().map(|it| counted(it)).filter(|it| is_worded(it)));
        let later =
            Vec::from_iter(self.edits(view.file).filter(|it| !back.is_empty() && it.work.op.stamp > since));
        let mut pasted = FxHashMap::default();
        for it in &later {
            let lines = lines_written(it.edit).into_iter().map(counted).zip(0..);
            pasted
                .extend(lines.filter(|it| back.contains(it.0)).map(|(text, number)| ((it.id, number), text)));
        }
        let remark = |mover: &WorkEdit| {
            let removed = mover.anchor.rows.iter().flat_map(|row| items(&row.removes));
            let mut taken = removed.filter_map(|id| pasted.get(&id).copied()).peekable();
            taken.peek()?;
            let others =
                self.change_of(mover.work).filter(|it| self.on_main(it.edit.file(it.id)) != view.file);
            let written = FxHashSet::from_iter(others.flat_map(|it| lines_written(it.edit)).map(counted));
            moved_by(mover.id.op, &view.last_entry.path, taken.filter(|it| written.contains(it)))
        };
        later.iter().filter_map(remark).collect()
    }
}
