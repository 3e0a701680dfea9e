//! Searching history.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Summary;
use crate::{FileId, OpId, Position, RepoPath, Token, codec, limits};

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
    /// It changes this file, under whatever name.
    pub file: Option<FileId>,
    /// It is not in this cut.
    pub since: Option<Token>,
    /// It is listed no later than at each of these packs.
    pub up_to: Vec<Position>,
    /// Places an operation that is not [on time](ON_TIME) by its date, which `stamps` then means too. That is its stamp, but
    /// no later than its pack's time unless it is vouched for.
    pub by_date: bool,
    /// Finds the operations on branches, and no others. It does not go with a scope, a file or `by_date`.
    pub on_branches: bool,
    /// Its message has one of these.
    pub phrases: Option<Phrases>,
    /// Its [`COMMIT_LABEL`] starts with this, which has at least [`COMMIT_DIGITS`].
    pub commit: Option<Box<str>>,
}

/// The label with the id of an imported commit. It is indexed by its first digits.
pub const COMMIT_LABEL: &str = "git.commit";
pub const COMMIT_DIGITS: usize = 4;

/// As much of a label's value as the index goes by.
pub fn indexed_value<'v>(key: &str, value: &'v str) -> &'v str {
    value.get(..COMMIT_DIGITS).filter(|_| key == COMMIT_LABEL).unwrap_or(value)
}

/// Some texts to look for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Phrases(
    #[serde(deserialize_with = "codec::cut_short::<{ Phrases::MOST }, _, _, _>")] pub Vec<Bytes>,
);

impl Phrases {
    /// A node passes over any more.
    pub const MOST: usize = 64;

    pub fn any_in(&self, text: &str) -> bool {
        let is_in =
            |it: &Bytes| it.len() <= text.len() && memchr::memmem::find(text.as_bytes(), it).is_some();
        self.0.iter().any(is_in)
    }
}

/// An operation is on time if its stamp is within so many milliseconds of its pack's time. Imported ones are not.
pub const ON_TIME: u64 = 10_000;

/// The operations that any of these grants signed as its own, and those that are vouched to be this name's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct By {
    pub grants: Vec<OpId>,
    pub vouched: Option<String>,
}

/// A place in a log, which means the same on every node. The greater is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogCursor {
    /// That of the pack.
    pub time: u64,
    /// If the pack has that from one which was sealed by a clock that was ahead, the time by the clocks since. Or else 0.
    pub set_back: u64,
    /// How many packs are in the closure of the operation's pack, so that a child is newer than its parent.
    pub height: u64,
    pub position: Position,
    /// The operation's place in its own pack.
    pub place: u32,
    /// That pack, for a change that is listed at its `Publish`.
    pub stored: Option<Position>,
}

/// Some of a log, newest first. It may have no items and still go on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPage {
    pub items: Vec<Summary>,
    /// Where to go on, at the same cut.
    pub next: Option<LogCursor>,
}
