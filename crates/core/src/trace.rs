//! What some operations did to a file, and what has become of that: all that an undo needs besides the file.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{EditId, Entry, OpId, SourceIx, Span, TrackKind};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// Their applied edits; and those that a decision took, each before that decision. Each is after those that it
    /// builds on.
    pub edits: Vec<Traced>,
    /// The lines that those edits removed or added and that no longer stand, in the order of the file.
    pub gone: Vec<Gone>,
    /// The names that the file has had, from the one before the first of those edits to the one that it has.
    pub names: Vec<Named>,
    /// Only for [`Exchanges`](crate::WantedConflicts::Exchanges), which has nothing else: the hunks of each edit. One that is
    /// too large, malformed or not on the content track is left out.
    pub exchanges: Vec<(EditId, Vec<Exchanged>)>,
}

/// The texts of one hunk, each as runs of whole lines. A blob has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchanged {
    pub removed: Vec<Bytes>,
    pub added: Vec<Bytes>,
}

impl Trace {
    /// No operation has this id. Among those to trace, it stands for the edits that bear on the lines of the others.
    /// It also asks for the removals that were dropped beside the traced edits, each as if its drop had taken it.
    pub const RELATED: OpId = OpId([0xff; 32]);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    pub source: SourceIx,
    /// For a delete, the last that the file had.
    pub entry: Entry,
    pub deletes: bool,
    /// With this name the file waits for its path.
    pub waits: bool,
    /// Whether a claim gave this name, or has kept it. It then goes before other names for its path.
    pub firm: bool,
    /// Whether it [adopts](crate::Edit::adopts) the file.
    pub adopts: bool,
    /// For a delete, the makers of the live gaps that it had not seen.
    pub unseen: Vec<SourceIx>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traced {
    pub source: SourceIx,
    pub track: TrackKind,
    /// The decision that settled it, unless it is applied.
    pub taken_by: Option<SourceIx>,
    pub hunks: Vec<TracedHunk>,
    /// Whether it keeps any edit.
    pub keeps: bool,
    pub settles: Vec<Dropped>,
    /// The edits that made the same change, and were dropped in its favour.
    pub twins: Vec<Dropped>,
}

/// Runs of origins, as in [`Lines`](crate::Lines).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TracedHunk {
    /// No line followed it, as its author saw the file.
    pub is_at_end: bool,
    pub removed: Vec<Span<SourceIx>>,
    pub added: Vec<Span<SourceIx>>,
}

/// A settled edit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dropped {
    pub source: SourceIx,
    /// The decision that settled it.
    pub by: SourceIx,
    /// The applied edits that spend its gaps, in the order of those.
    pub rivals: Vec<SourceIx>,
}

/// Lines of one origin that are no longer in the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gone {
    pub lines: Span<SourceIx>,
    /// The gap where they would stand now, counted from 0.
    pub at: u32,
    /// Every edit that brings them back spends this gap. So only one can, and only while they are out. It is `at`,
    /// unless entries have parted the two.
    pub home: u32,
    /// The edit that last took them out.
    pub by: SourceIx,
    /// Whether that edit put other lines in their place.
    pub is_replaced: bool,
    /// The last of them, if it lacks its newline. Empty for a blob.
    pub unfinished: Option<Bytes>,
    /// Whether the first of them ends in a carriage return and a newline.
    pub is_crlf: bool,
}
