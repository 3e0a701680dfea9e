//! The label by which a decision says what its edits do not show. It is read only to tell authors of their work.

use std::collections::BTreeMap;

use ogv_core::{EditId, FileId, Operation, limits};

use crate::{Case, Decision, Draft};

pub(crate) const TREATS_LABEL: &str = "ogv.treats";

/// What a decision has done with a file, or with one held edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Treatment {
    /// It has given a file the text that a person or a tool has made.
    ByHand,
    /// It has merged all that it settles in a file, perhaps into lines that nobody wrote.
    Merged,
    /// On a branch, it has kept another side than this edit, which writes no line.
    Dropped,
}

impl Treatment {
    fn word_for(self, id: EditId) -> String {
        let how = match self {
            Self::ByHand => "hand",
            Self::Merged => "merged",
            Self::Dropped => "dropped",
        };
        format!("{}:{}={how}", id.op.short(), id.index)
    }

    /// Whether `decision` says this of an edit, or of the file that has this id.
    pub fn is_said_by(self, decision: &Operation, id: EditId) -> bool {
        let word = self.word_for(id);
        decision.labels.get(TREATS_LABEL).is_some_and(|words| words.split(' ').any(|it| it == word))
    }
}

/// The label's value, with the words that fit.
pub(crate) fn list_treated(treated: &BTreeMap<EditId, Treatment>) -> String {
    let mut room = limits::NAME_BYTES;
    let words = treated.iter().map(|(&id, how)| how.word_for(id)).take_while(|word| {
        room = room.saturating_sub(word.len() + 1);
        room > 0
    });
    Vec::from_iter(words).join(" ")
}

impl Draft {
    /// Has it say so, once it is sealed.
    pub fn note_treatment(&mut self, id: EditId, how: Treatment) {
        self.treated.insert(id, how);
    }

    pub(crate) fn note_decision(&mut self, case: &Case, decision: &Decision) {
        for view in std::iter::once(case.view).chain(case.others) {
            let (FileId(id), is_first) = (view.file, view.file == case.view.file);
            match decision {
                Decision::Merge(_) if is_first => self.note_treatment(id, Treatment::Merged),
                Decision::File(_) if is_first => self.note_treatment(id, Treatment::ByHand),
                Decision::Amend(file, _) if *file == view.file => self.note_treatment(id, Treatment::ByHand),
                Decision::Files(files) if files.contains_key(&view.last_entry.path) => {
                    self.note_treatment(id, Treatment::ByHand)
                }
                _ => {}
            }
        }
    }
}
