//! What reduction says of a file: all that a client needs to show it, edit it and decide its conflicts.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Age, Blob, ConflictId, EditId, Entry, FileId, OpId, Receipt, Span, Trace, TrackKind};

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
    /// Runs of lines, in order. [`FileView::copyable`] turns any part of one into the span of a `Piece::Copy`.
    pub origins: Vec<Span<SourceIx>>,
}

/// Says that a source is a writer whom an edit of this file credits, and where that edit has the lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    /// Each credit has a source of its own, which only origins refer to.
    pub writer: SourceIx,
    pub by: SourceIx,
    /// What a line's number in `by` is more than its number in `writer`, wrapping.
    pub shift: u32,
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
    /// The conflicts in which these operations wait, with no other contenders than their edits and the applied ones
    /// in the way of those. It costs the same however many others wait there. Only their own edits have
    /// sides, unless those are built on many held hunks, and nothing is said of what stands.
    Own(Vec<OpId>),
    /// One conflict, with at most `limit` of its waiting edits, from after `after` on, and the applied ones in their way.
    Page {
        id: ConflictId,
        after: Option<EditId>,
        limit: u32,
    },
    /// One conflict with what is [`behind`](Conflict::behind) it. The sides of `first` are the last to be omitted.
    Deciding {
        id: ConflictId,
        first: Vec<OpId>,
    },
    /// As `Own`, in outline, and with the file's [`trace`](FileView::trace) of these operations.
    Undoing(Vec<OpId>),
    /// As `Deciding`, but the lines of its sides have no text, and nothing is said of what stands. It fits where a
    /// contender's text does not.
    Spans {
        id: ConflictId,
        first: Vec<OpId>,
    },
    /// Of each conflict, only the waiting edits that may bring back what another edit did, with their sides: all but those
    /// that write lines of their own between gaps of applied edits. Nothing is said of what stands.
    Borrowing,
    /// No conflict, but the texts that these edits remove and add, in [`Trace::exchanges`]. Any cut that has them gives the same.
    Exchanges(Vec<EditId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileView {
    pub file: FileId,
    /// Every edit that the rest refers to. The first created the file.
    pub sources: Vec<Source>,
    /// By ascending writer.
    pub carried: Vec<Carried>,
    /// The lines that were written with no newline, and are shown with one because another follows. A `Piece::Copy` of
    /// one would lack it. Each is named as in such a piece.
    pub lent: BTreeSet<(EditId, u32)>,
    /// `None` if the file is deleted, or its `Create` is not applied.
    pub entry: Option<Entry>,
    /// Its entry, or the last that it had.
    pub last_entry: Entry,
    /// Whether it has a path, and no other file or directory has a better claim to it.
    pub in_tree: bool,
    /// Whether a published claim gave it its name or keeps that. A claim that changes any other file must keep its name.
    pub firm: bool,
    /// The maker of the live name slot, or the `Create` if there is none.
    pub named_by: SourceIx,
    /// The deepest edit, held or not, on the name track.
    pub deepest_name: SourceIx,
    /// The deepest edit, held or not, on the content track.
    pub deepest_content: SourceIx,
    pub total_lines: u32,
    /// The number of the first line in `lines`, from 0.
    pub first_line: u32,
    pub lines: Lines,
    /// Runs of the gaps around `lines`: one more gap than lines, or none while the `Create` is not applied.
    pub gaps: Vec<Span<SourceIx>>,
    /// (applied edit, held copy): whoever spends the gaps of the first should drop the second.
    pub quiet_copies: Vec<(SourceIx, SourceIx)>,
    /// How many conflicts are open, wanted or not.
    pub open_conflicts: u32,
    /// By ascending id. Only the first, if together they have more than 100,000 contenders.
    pub conflicts: Vec<Conflict>,
    pub fates: Vec<(EditId, Fate)>,
    /// Only for [`WantedConflicts::Undoing`] and [`WantedConflicts::Exchanges`].
    pub trace: Option<Box<Trace>>,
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
    /// Listed by a claim that has been neither published nor voided. Meanwhile it is in this conflict.
    Pending(ConflictId),
    /// Claimed, and in neither the tree nor a conflict: its author withdrew it, or no claim lists it yet.
    Withdrawn,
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
    /// A contended conflict in which every waiting edit makes the same change as one in the tree.
    Equal(TrackKind),
    /// A contended conflict in which every waiting edit is a decision that lost to another.
    Overruled(TrackKind),
    /// A claimed change, of which an attempt has been neither published nor voided. It has one id in all its files.
    PendingChange,
    /// A claimed change whose attempts were all voided, or a new file that waits.
    HeldChange,
}

impl ConflictKind {
    /// What every interface calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Contended(TrackKind::Content) => "content",
            Self::Contended(TrackKind::Name) => "name",
            Self::DeletedAndEdited => "deleted_and_edited",
            Self::PathTaken => "path_taken",
            Self::Equal(_) => "equal",
            Self::Overruled(_) => "overruled",
            Self::PendingChange => "pending_change",
            Self::HeldChange => "held_change",
        }
    }

    /// What its contenders do, to end a sentence such as "2 edits ...".
    pub fn dispute(self) -> &'static str {
        match self {
            Self::Contended(TrackKind::Content) => "change the same lines",
            Self::Contended(TrackKind::Name) => "give it different names or modes",
            Self::DeletedAndEdited => "delete it and change it",
            Self::PathTaken => "claim this path",
            Self::Equal(_) => "make the same change",
            Self::Overruled(_) => "decide it differently",
            Self::PendingChange => "meet in a change that is still landing",
            Self::HeldChange => "meet in a change that is held",
        }
    }

    /// The track of a conflict over one slot, which an ordinary decision on that track settles.
    pub fn track(self) -> Option<TrackKind> {
        match self {
            Self::Contended(track) | Self::Equal(track) | Self::Overruled(track) => Some(track),
            Self::DeletedAndEdited | Self::PathTaken | Self::PendingChange | Self::HeldChange => None,
        }
    }
}

/// An open conflict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    pub id: ConflictId,
    pub kind: ConflictKind,
    /// How many edits wait in it, in this file, whether or not `contenders` has them all.
    pub waiting: u32,
    /// Of a pending or held change.
    pub change: Option<Change>,
    /// Those in the tree first, then by ascending edit. A `Create` that is held is there once for each track.
    pub contenders: Vec<Contender>,
    /// Only for [`WantedConflicts::Deciding`]: the open edits of other conflicts that its waiting edits are built on or
    /// are attempts at, directly or not, and all that its waiting drops keep.
    pub behind: Vec<Contender>,
    /// What stands in the tree now wherever one of its sides is: all that taking a side would replace. Ascending and apart.
    pub standing: Vec<Excerpt>,
}

/// A change whose edits are kept out of the tree together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub age: Age,
    /// Its claims that list edits of this file, ascending. None for a new file that waits.
    pub attempts: Vec<OpId>,
}

/// A stretch of the file as it is, with all that an edit of it needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    /// The number of its first line, from 0.
    pub first_line: u32,
    pub lines: Lines,
    /// Runs of the gaps around `lines`: one more gap than lines.
    pub gaps: Vec<Span<SourceIx>>,
}

/// Why an open edit is not in the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// It met another edit, or was signed or held to wait. Also said of the contenders that are in the tree.
    Contended,
    /// An applied edit makes the same change.
    Equal,
    /// It is a decision, and an applied one decided otherwise.
    Overruled,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contender {
    pub source: SourceIx,
    /// The conflict's own file, except for the winner of a `PathTaken`.
    pub file: FileId,
    pub track: TrackKind,
    pub in_tree: bool,
    /// Only a claim may settle it.
    pub claimed: bool,
    pub cause: Cause,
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
    /// Its hunks did not fit in this answer. Those of the edits that the read names go first, then those in the tree.
    Omitted,
}

/// One contender's version of a stretch of the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Side {
    /// The lines that stand in this stretch now. Replacing them by `lines` takes this side.
    pub at: Range<u32>,
    /// The stretch as it was before the contest, with the hunks of settled edits that the contender is built on.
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

    /// Where an edit of this file has the bytes of these lines of an origin: the span to give a `Piece::Copy`.
    /// The copy keeps their writer.
    pub fn copyable(&self, lines: Span<SourceIx>) -> Span<SourceIx> {
        match self.carried.binary_search_by_key(&lines.edit, |carried| carried.writer) {
            Ok(at) => {
                let Carried { by, shift, .. } = self.carried[at];
                Span { edit: by, start: lines.start.wrapping_add(shift), ..lines }
            }
            Err(_) => lines,
        }
    }

    /// Whether any of these origins has a [lent](Self::lent) newline.
    pub fn is_lent(&self, lines: Span<SourceIx>) -> bool {
        !self.lent.is_empty() && {
            let Span { edit, start, count } = self.copyable(lines);
            let edit = self.source(edit).edit;
            self.lent.range((edit, start)..(edit, start + count)).next().is_some()
        }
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
