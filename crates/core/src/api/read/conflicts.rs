//! Lists of open conflicts, and news of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{NoticeCursor, Target};
use crate::{ConflictId, EditId, Fate, FileId, FileView, OpId, RepoPath, Shard, Source, Token};
use crate::{Wanted, WantedConflicts};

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
    /// If it is not exact, one that is of no change may also be told as it is at a [later cut](OpenConflict::token).
    pub skips_closed: bool,
}

/// A change with more is sought in all files.
const MOST_ATTEMPTS: usize = 64;

impl ConflictFilter {
    /// For all the files of a conflict that `files` show, if it is a change's.
    pub fn rest_of<'a>(id: ConflictId, files: impl IntoIterator<Item = &'a FileView>) -> Option<Self> {
        let changes = files.into_iter().filter_map(|view| view.conflict(id)?.change.as_ref());
        let attempts = changes.flat_map(|it| it.attempts.iter().copied().chain([it.age.first]));
        let attempts = Vec::from_iter(BTreeSet::from_iter(attempts));
        (!attempts.is_empty()).then(|| Self {
            ids: Some(id..=id),
            attempts,
            pending_before: u64::MAX,
            skips_closed: true,
            ..Self::default()
        })
    }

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
    /// The cut at which it is told, if that is later than its page's.
    pub token: Option<Token>,
}

pub const LISTED_CONTENDERS: u32 = 16;
pub const LISTED_FILES: usize = 64;

/// The longest that a node keeps a subscriber waiting.
pub const NOTICE_WAIT: Duration = Duration::from_secs(120);
/// Most conflicts are decided within this long, and one answer then tells of both ends.
pub const NOTICE_LINGER: Duration = Duration::from_millis(400);

/// Whose conflicts to hear of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// The edits of this grant, and those that contend for their places.
    Author(OpId),
    /// The edits of the files within this.
    Scope(RepoPath),
}

/// A wish to hear of what happens in every shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    pub subject: Subject,
    /// [That of the author's key](Shard::of_key). Any node can answer, but the one with its mailbox does at the least cost.
    pub home: Shard,
    pub cursor: NoticeCursor,
    /// Only the notices of the files within this. An author is told of only one file of a change.
    pub scope: RepoPath,
    /// The subscriber is making up for a gap. Meanwhile it wants just the notices that [open](Notice::opens) a conflict.
    pub is_catching_up: bool,
    pub wants_outlines: bool,
    /// The subscriber lands the author's changes itself, and so has outlined those that were held. Their outlines then
    /// have only the files of the notices, and a `file_count` of 0. Any news but that an edit of the author's has been
    /// pushed out then [waits for company](NOTICE_LINGER).
    pub knows_own: bool,
}

/// The token of the response has all that these tell of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notices {
    /// Those of one file are oldest first.
    pub notices: Vec<Notice>,
    /// If not, this node cannot tell what comes after these. [`Query::Happened`](super::Query::Happened) can, from the
    /// new cursor up to the token of the response.
    pub is_complete: bool,
    pub cursor: NoticeCursor,
    /// If they were wanted, and are few: the conflicts in which the notices' edits still wait, each with all its files,
    /// and the cut at which they are so.
    pub outlines: Option<(Vec<OpenConflict>, Token)>,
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
/// | Some | Open, in another | | It has passed to that conflict, which is no news for its author |
/// | Some | Any other | | It waits no more |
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
    /// Whether the operations of `edit` and of `holder` are known to be changes, and not parts or attempts of one.
    pub are_whole: [bool; 2],
    /// It waits because of a hold or a void, of which its landing tells, and not because another has pushed it out.
    pub is_stopped: bool,
}

impl Notice {
    /// The grants for which it is news.
    pub fn addressees(&self) -> impl Iterator<Item = OpId> + use<> {
        let (to_author, to_holder) = match (self.before, self.fate) {
            (before, Fate::Open(_)) => (before.is_none(), true),
            (None, _) => (self.holder.is_none(), true),
            (Some(_), _) => (true, false),
        };
        let holder = self.holder.map(|(_, author)| author).filter(|_| to_holder);
        let author = Some(self.edit.author).filter(|&author| to_author && Some(author) != holder);
        author.into_iter().chain(holder)
    }

    /// Whether the edit has begun to wait, so that someone needs to act.
    pub fn opens(&self) -> bool {
        self.before.is_none() && matches!(self.fate, Fate::Open(_))
    }

    /// What to read for the conflicts that the edits of some notices still wait in.
    pub fn readings<'a>(notices: impl IntoIterator<Item = &'a Notice>) -> Vec<(Target, Wanted)> {
        let (mut edits, mut waiting) = (BTreeSet::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for notice in notices {
            match (notice.before, notice.fate) {
                (_, Fate::Open(_)) => _ = edits.insert((notice.file, notice.edit.edit)),
                (Some(_), Fate::Settled(_)) => _ = edits.remove(&(notice.file, notice.edit.edit)),
                _ => {}
            }
        }
        edits.into_iter().for_each(|(file, edit)| _ = waiting.entry(file).or_default().insert(edit.op));
        let read = |(file, ops)| {
            let conflicts = WantedConflicts::Own(Vec::from_iter(ops));
            (Target::File(file), Wanted { lines: Some(0..0), conflicts, ..Wanted::default() })
        };
        waiting.into_iter().map(read).collect()
    }
}
