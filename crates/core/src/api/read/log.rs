//! Searching history.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Summary;
use crate::{OpId, Position, RepoPath, codec, limits};

/// An operation passes if it meets every condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogFilter {
    pub by: Option<By>,
    /// No operation has more than the limit, so a longer list passes none, whole or not.
    #[serde(deserialize_with = "codec::cut_short::<{ limits::LABELS }, _, _, _>")]
    pub labels: BTreeMap<String, String>,
    pub stamps: Option<Range<u64>>,
    /// It changes a file that is or was within this. Every operation passes the root.
    pub scope: RepoPath,
}

/// The operations that any of these grants signed, and those that are vouched to be this name's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct By {
    pub grants: Vec<OpId>,
    pub vouched: Option<String>,
}

/// A place in a log, which means the same on every node. The greater is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogCursor {
    pub stamp: u64,
    /// How many packs are in the closure of the operation's pack, so that a child is newer than its parent.
    pub height: u64,
    pub position: Position,
    /// The operation's place in that pack.
    pub place: u32,
}

/// Some of a log, newest first. It may have no items and still go on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPage {
    pub items: Vec<Summary>,
    /// Where to go on, at the same cut.
    pub next: Option<LogCursor>,
}
