//! What reduction says of a file: all that a client needs to show it, edit it and decide its conflicts.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Blob, ConflictId, EditId, Entry, FileId, OpId, Receipt, Span, TrackKind};

/// An edit, and who made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub edit: EditId,
    pub author: OpId,
    pub vouched: Option<String>,
    pub stamp: u64,
    /// Carried through reduction untouched. It is no part of any digest.
    pub receipt: Receipt,
}

/// An index into [`FileView::sources`].
pub type SourceIx = u32;

/// Some lines, and for each the edit that first wrote it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lines {
    /// Empty for a blob.
    pub text: Bytes,
    pub blob: Option<Blob>,
    /// Runs of lines, in order. Any part of one can be the span of a `Piece::Copy`.
    pub origins: Vec<Span<SourceIx>>,
}

/// Which parts of a file to report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    /// Counted from 0, and clamped to the file. `None` is every line.
    pub lines: Option<Range<u32>>,
    pub conflicts: WantedConflicts,
    /// Operations whose edits on this file are reported in [`FileView::fates`].
    pub fates: Vec<OpId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WantedConflicts {
    #[default]
    None,
    /// Every open conflict and its contenders, without their hunks' text.
    Outline,
    All,
    /// The conflicts that name one of these operations, and those that hold other attempts at them.
    Naming(Vec<OpId>),
    Only(ConflictId),
    /// As `Naming`, but not the conflicts that these operations have won: all that their author must decide.
    /// Only they, their rivals in the tree and the open edits whose text they carry, have their hunks.
    Holding(Vec<OpId>),
    /// The same conflicts in outline, which is enough to give the edits up.
    HoldingOutline(Vec<OpId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileView {
    pub file: FileId,
    /// Every edit that the rest refers to. The first created the file.
    pub sources: Vec<Source>,
    /// `None` if the file is deleted.
    pub entry: Option<Entry>,
    /// Its entry, or the last that it had.
    pub last_entry: Entry,
    /// Whether it has a path, and no other file or directory has a better claim to it.
    pub in_tree: bool,
    /// The maker of the live name slot.
    pub named_by: SourceIx,
    /// The deepest edit, held or not, on the name track.
    pub deepest_name: SourceIx,
    /// The deepest edit, held or not, on the content track.
    pub deepest_content: SourceIx,
    pub total_lines: u32,
    /// The number of the first line in `lines`, from 0.
    pub first_line: u32,
    pub lines: Lines,
    /// Runs of the gaps around `lines`: one more gap than lines.
    pub gaps: Vec<Span<SourceIx>>,
    /// (applied edit, held copy): whoever spends the gaps of the first should drop the second.
    pub quiet_copies: Vec<(SourceIx, SourceIx)>,
    /// How many conflicts are open, wanted or not.
    pub open_conflicts: u32,
    /// By ascending id. Only the first, if together they have more than 100,000 contenders.
    pub conflicts: Vec<Conflict>,
    pub fates: Vec<(EditId, Fate)>,
}

/// What became of an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// In the tree, or replaced by edits that had seen it.
    Applied,
    /// Named in this open conflict.
    Open(ConflictId),
    /// Dropped or absorbed by this decision.
    Settled(EditId),
    /// Held, and in no need of a decision: it repeats this edit, or was overruled by it.
    Quiet(EditId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictKind {
    /// Edits on one track spend the same slot.
    Contended(TrackKind),
    /// The file is deleted, and has edits that the delete did not see.
    DeletedAndEdited,
    /// Another file, or a directory, has a better claim to this file's path.
    PathTaken,
}

impl ConflictKind {
    /// What every interface calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Contended(TrackKind::Content) => "content",
            Self::Contended(TrackKind::Name) => "name",
            Self::DeletedAndEdited => "deleted_and_edited",
            Self::PathTaken => "path_taken",
        }
    }

    /// What its contenders do, to end a sentence such as "2 edits ...".
    pub fn dispute(self) -> &'static str {
        match self {
            Self::Contended(TrackKind::Content) => "change the same lines",
            Self::Contended(TrackKind::Name) => "give it different names or modes",
            Self::DeletedAndEdited => "delete it and change it",
            Self::PathTaken => "claim this path",
        }
    }
}

/// An open conflict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    pub id: ConflictId,
    pub kind: ConflictKind,
    /// Those in the tree first, then by ascending edit.
    pub contenders: Vec<Contender>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contender {
    pub source: SourceIx,
    /// The conflict's own file, except for the winner of a `PathTaken`.
    pub file: FileId,
    pub in_tree: bool,
    /// The edits that it settles, each with whether that edit is still open.
    pub settles: Vec<(SourceIx, bool)>,
    /// The edits that it keeps.
    pub keeps: Vec<SourceIx>,
    /// The held edits that it is directly built on.
    pub builds_on: Vec<SourceIx>,
    pub proposal: Proposal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proposal {
    /// In the order of the file. Empty in an outline.
    Hunks(Vec<Side>),
    /// `None` deletes the file.
    Name(Option<Entry>),
    Drop,
    /// It can never apply. A drop settles it.
    Malformed,
    /// Its hunks did not fit in this answer. Those of the edits named in `Naming` go first, then the deepest.
    Omitted,
}

/// One contender's version of a stretch of the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    /// The lines that stand in this stretch now. Replacing them by `lines` takes this side.
    pub at: Range<u32>,
    /// The stretch as it was before the contest.
    pub base: Lines,
    /// The stretch with this contender's change, and those of the held edits that it is built on.
    pub lines: Lines,
    /// For each of the contender's own hunks here, which of `lines` it put there, counted from 0.
    pub own: Vec<Range<u32>>,
}

impl FileView {
    pub fn source(&self, index: SourceIx) -> &Source {
        &self.sources[index as usize]
    }

    /// `None` unless it is open, and was asked for.
    pub fn conflict(&self, id: ConflictId) -> Option<&Conflict> {
        self.conflicts.iter().find(|conflict| conflict.id == id)
    }

    /// The edit that wrote each of `lines`, in order.
    pub fn authors<'a>(&'a self, lines: &'a Lines) -> impl Iterator<Item = &'a Source> {
        lines.origins.iter().flat_map(|run| std::iter::repeat_n(self.source(run.edit), run.count as usize))
    }
}
