//! What a decision or an undo does to others' work, so that its result can name it.

use std::collections::BTreeMap;

use ogv_core::{Contender, FileView, Proposal, RepoPath, Source};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::deciding::contest::{lines_by, sides};
use crate::text::line::{Line, line_ids};
use crate::text::line_set::LineSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Lines that leave the tree, by their writer.
    pub removed: Vec<Loss>,
    /// Held edits that are settled without all of their lines.
    pub dropped: Vec<Loss>,
    /// Each with the edit that stood in the way, if one did.
    pub left: Vec<(Left, Option<Source>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub path: RepoPath,
    pub source: Source,
    pub lines: u32,
}

/// Something that was asked for and could not be done.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Left {
    pub path: RepoPath,
    /// Where in the file, counted from 0, as it was before the change.
    pub line: Option<u32>,
    pub reason: String,
}

impl Account {
    pub(crate) fn remove(&mut self, view: &FileView, lines: &[Line]) {
        self.removed.extend(by_writer(view, lines.iter().filter_map(|line| Some(line.origin?.0))));
    }

    /// Notes what is missing of some held edits that are settled, given the lines that the file will have.
    pub(crate) fn drop(&mut self, view: &FileView, edits: &[&Contender], present: &LineSet) {
        for edit in edits.iter().filter(|edit| edit.proposal != Proposal::Drop) {
            // One that it only gives another ending is no line of its own.
            let old = FxHashSet::from_iter(sides(edit).iter().flat_map(|side| line_ids(view, &side.base)));
            let lines = lines_by(view, edit).filter(|line| line.id().is_none_or(|id| !old.contains(&id)));
            let lines = Vec::from_iter(lines);
            let missing = lines.iter().filter(|line| line.id().is_none_or(|id| !present.contains(&id)));
            self.dropped.extend(by_writer(view, missing.filter_map(|line| Some(line.origin?.0))));
            if lines.is_empty() && present.is_empty() || edit.proposal == Proposal::Omitted {
                let (path, source) = (view.last_entry.path.clone(), view.source(edit.source).clone());
                self.dropped.push(Loss { path, source, lines: 0 });
            }
        }
    }

    pub fn join(&mut self, other: Account) {
        self.removed.extend(other.removed);
        self.dropped.extend(other.dropped);
        self.left.extend(other.left);
    }
}

/// From the writer of each line.
fn by_writer<'a>(view: &FileView, writers: impl Iterator<Item = &'a Source>) -> impl Iterator<Item = Loss> {
    let mut losses = BTreeMap::new();
    for source in writers {
        let loss = || Loss { path: view.last_entry.path.clone(), source: source.clone(), lines: 0 };
        losses.entry(source.edit.op).or_insert_with(loss).lines += 1;
    }
    losses.into_values()
}
