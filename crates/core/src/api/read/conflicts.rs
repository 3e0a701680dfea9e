//! Lists of open conflicts, and news of them.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ConflictId, EditId, Fate, FileId, FileView, OpId, RepoPath, ShardSet, Source, Token};

/// A conflict passes if it meets every condition in some file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConflictFilter {
    /// The file's path, or the last that it had, is within this.
    pub scope: RepoPath,
    /// An edit by this grant waits in it, or has the place that they contend for.
    pub author: Option<OpId>,
    pub ids: Option<RangeInclusive<ConflictId>>,
    /// If nothing but one id is asked for, and that is of a change: the attempts at it, where they are known. It is
    /// then sought only in their files, and found in all of them even if it has been closed since.
    pub attempts: Vec<OpId>,
    /// A change that is still landing passes only if its first attempt has an earlier stamp than this.
    pub pending_before: u64,
    /// One that has been closed since the cut may be left out even if the request is exact, which is far cheaper.
    pub skips_closed: bool,
}

/// A change with more is sought in all files.
const MOST_ATTEMPTS: usize = 64;

impl ConflictFilter {
    /// Its id and attempts, if it asks for one change's conflict and has no other condition.
    pub fn one_change(&self) -> Option<(ConflictId, &[OpId])> {
        let ids = self.ids.as_ref().filter(|ids| ids.start() == ids.end())?;
        let is_all = self.scope.0.is_empty() && self.author.is_none() && self.pending_before == u64::MAX;
        (is_all && (1..=MOST_ATTEMPTS).contains(&self.attempts.len()))
            .then_some((*ids.start(), &self.attempts))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenConflict {
    pub id: ConflictId,
    /// The files that it passed in, by ascending id. Only a change's conflict has more than one. Each has no lines, and
    /// this conflict alone, with no sides and at most [`LISTED_CONTENDERS`] of its waiting edits.
    pub files: Vec<FileView>,
    /// How many there are. Unless the filter has `ids`, `files` stops at [`LISTED_FILES`].
    pub file_count: u32,
}

pub const LISTED_CONTENDERS: u32 = 16;
pub const LISTED_FILES: usize = 64;

/// The longest that a node keeps a subscriber waiting.
pub const NOTICE_WAIT: Duration = Duration::from_secs(120);

/// Whose conflicts to hear of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// The edits of this grant, and those that contend for their places.
    Author(OpId),
    /// The edits of the files within this.
    Scope(RepoPath),
}

/// A wish to hear of what happens in some shards. One node answers for as many of those as it serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    pub subject: Subject,
    pub shards: ShardSet,
    pub cursor: NoticeCursor,
}

/// How far a subscriber has heard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoticeCursor {
    /// It has heard of all that the packs of this token caused. Any node can go on from here, with some repeats.
    pub since: Token,
    /// The view that it last heard from, and the number of that one's next notice. That view goes on with no repeats.
    pub place: Option<(u64, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notices {
    /// Oldest first.
    pub notices: Vec<Notice>,
    /// The shards that this answers for. If those are not all that were asked about, it came at once.
    pub shards: ShardSet,
    pub cursor: NoticeCursor,
    /// If not, the node has forgotten some notices, and [`Query::Happened`](super::Query::Happened) must make up
    /// for them.
    pub is_complete: bool,
    /// Whether these were picked by the cursor's token, for want of a place. They may then repeat or contradict what
    /// another node has told, which met the packs in another order.
    pub is_by_token: bool,
}

/// A file that was looked at, with its notices, of which there may be none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileNotices {
    pub file: FileId,
    pub notices: Vec<Notice>,
}

/// An edit has begun or ceased to wait in a conflict, or has moved to another. Claims that are pending give none.
///
/// | `before` | `fate` | `holder` | Says |
/// |---|---|---|---|
/// | None | Open | | It has begun to wait |
/// | The same conflict | Open | Some | That edit is in its way too |
/// | Some | Any other | | It waits there no more |
/// | None | Settled | None | It was held and settled since the last look |
/// | None | Applied | None | It was held since the last look, and has come back with no decision |
/// | None | Settled | Some | The decision took lines of that edit out of the tree |
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub file: FileId,
    /// The file's path, or the last that it had.
    pub path: RepoPath,
    pub edit: Source,
    /// The conflict that it waited in until now.
    pub before: Option<ConflictId>,
    pub fate: Fate,
    /// The edit that has the place which it contends for, or had that until this one ceased to wait, and its author.
    pub holder: Option<(EditId, OpId)>,
    /// If it is settled: by which edit, and whether that one's operation changes any of the file's lines.
    pub decision: Option<Box<(Source, bool)>>,
}
