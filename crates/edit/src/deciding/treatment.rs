//! The label by which a decision says what its edits do not show. It is read only to tell authors of their work.
//!
//! A decision may lack a word, as those of 0.5 lack all. So what is said of a held edit must be true without one.

use std::collections::BTreeMap;

use ogv_core::{Contender, EditId, FileView, Operation, limits};
use rustc_hash::FxHashSet;

use crate::Draft;
use crate::deciding::contest::{is_decision, lines_by};
use crate::text::line::LineId;

pub(crate) const TREATS_LABEL: &str = "ogv.treats";

/// What a decision has done with a held edit or a file, where its lines do not tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Treatment {
    /// It does what the edit did: a removal, say, or words that it has merged into a line.
    Taken,
    /// On a branch, it has kept another side than this edit, which writes no line.
    Dropped,
    /// It has joined the file that has this id to another at its path, by hand.
    Merged,
}

impl Treatment {
    fn word_for(self, id: EditId) -> String {
        let how = match self {
            Self::Taken => "taken",
            Self::Dropped => "dropped",
            Self::Merged => "merged",
        };
        format!("{}:{}={how}", id.op.short(), id.index)
    }

    /// Whether `decision` says this of an edit.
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
        self.deciding.treated.insert(id, how);
    }

    /// Notes those of the `taken` edits that only remove lines, or that a merge has made again with none of theirs `placed`.
    pub(crate) fn note_taken(
        &mut self,
        view: &FileView,
        taken: &[&Contender],
        placed: &FxHashSet<LineId>,
        is_merged: bool,
    ) {
        // A lost decision comes with its subjects, also those that it had left out.
        let decisions = taken.iter().filter(|each| is_decision(view, each));
        let subjects = FxHashSet::from_iter(decisions.flat_map(|each| &each.settles).map(|it| it.0));
        for each in taken.iter().filter(|each| !subjects.contains(&each.source)) {
            if lines_by(view, each).all(|line| is_merged && line.id().is_none_or(|id| !placed.contains(&id)))
            {
                self.note_treatment(view.source(each.source).edit, Treatment::Taken);
            }
        }
    }
}
