//! A change on its way: planned, then signed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use ogv_core::api::Submission;
use ogv_core::{Cut, Edit, EditId, FileId, FileView, OpId, Result, Token, codec, fail};
use ogv_edit::{Account, Decision, Draft, Sealed, Sparse};
use serde::{Deserialize, Serialize};

use crate::Wish;
use crate::deciding::reading::Reading;

/// Makes a stale file's edit again, from the file as it is now. With `None`, the edit is held.
pub type Remake = Arc<dyn Fn(Arc<FileView>) -> BoxFuture<'static, Result<Option<Vec<Wish>>>> + Send + Sync>;

/// A draft, and how to land it. Nothing is signed or saved yet.
#[derive(Clone, Default)]
pub struct Plan {
    /// The edits.
    pub draft: Draft,
    /// The message, unless another is given.
    pub summary: String,
    /// Lets each file apply or be held alone.
    // Off, as half of a change can break the tree. It spares the other files when one is contested, and one call; the
    // time was not measured. Use it for edits that do not depend on each other. See `journal/driving-a-claim.md`.
    pub each_file: bool,
    /// What to do, in place of being held, about a file that has changed since it was read.
    pub remake: Option<Remake>,
    /// Reads each file back with its lines and their authors.
    pub reads_lines: bool,
    /// Parts of the same change that are saved already.
    pub staged: Vec<Staged>,
    #[doc(hidden)]
    pub on_branch: Sparse<OnBranch>,
    /// The views that its insertions came with. On a branch, those of all its changes.
    pub(crate) views: BTreeMap<FileId, Arc<FileView>>,
    /// Its edits pass all the notes that they are to.
    pub(crate) knows_notes: bool,
    pub(crate) decides: Vec<Deciding>,
    /// It has something besides one decision, and so cannot be made again.
    pub(crate) is_mixed: bool,
    pub(crate) intent: Intent,
    /// Text that was to be replaced everywhere in a file.
    pub(crate) sweeps: Vec<(FileId, Bytes)>,
    /// The lines that were read of each file that was not read whole.
    pub(crate) windows: BTreeMap<FileId, Range<u32>>,
}

/// What only a plan for a branch has.
#[derive(Clone, Default)]
pub struct OnBranch {
    /// The whole of each file as it was drafted on, and the cut of that. Landing finds any that is missing.
    pub bases: BTreeMap<FileId, (Arc<FileView>, Cut)>,
    /// The cut at which each file was read, which only this tells if another client has read it.
    pub read_at: BTreeMap<FileId, Token>,
    /// Where it goes.
    pub(crate) onto: Option<Box<ogv_edit::branch::Onto>>,
    /// What its decisions close.
    pub(crate) covers: Vec<crate::branch::Covered>,
    /// Its result, if one of its decisions has come too late. None of it is saved then.
    pub(crate) too_late: Option<Box<crate::Landed>>,
}

ogv_edit::blank!(OnBranch);

/// What a plan is for. Any of these may have decisions too.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Intent {
    #[default]
    Change,
    /// A bot's decisions. If they are stale nothing is saved, and the bot looks again.
    Routine,
    Undo,
}

/// A part of a change that is too large to hold in memory, from [`Client::stage`](crate::Client::stage).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Staged {
    /// The operation that holds the part.
    pub op: OpId,
    /// The file of each of its edits.
    pub files: Vec<FileId>,
    /// Whether it was saved for a claim to list. If not, its files land or are held one by one.
    pub is_claimed: bool,
}

impl From<Draft> for Plan {
    fn from(draft: Draft) -> Self {
        Self { draft, ..Self::default() }
    }
}

impl Plan {
    /// A plan that leaves no conflict if it cannot land.
    #[doc(hidden)]
    pub fn routine(draft: Draft) -> Self {
        Self { intent: Intent::Routine, ..draft.into() }
    }

    pub(crate) fn undo(draft: Draft, summary: String) -> Self {
        Self { intent: Intent::Undo, summary, ..draft.into() }
    }

    pub(crate) fn is_undo(&self) -> bool {
        self.intent == Intent::Undo
    }

    pub(crate) fn is_routine(&self) -> bool {
        self.intent == Intent::Routine
    }

    /// Whether it leaves no conflict if it cannot land.
    pub(crate) fn withdraws(&self) -> bool {
        self.is_routine() || !self.decides.is_empty()
    }

    /// Whether landing it would change nothing, and has no result to give.
    pub fn is_empty(&self) -> bool {
        self.draft.is_empty() && self.staged.is_empty() && self.on_branch.too_late.is_none()
    }

    /// A change to one file goes alone in any case. So it has no need to give up its claim, which keeps its name and
    /// its lines together, and keeps it from splitting another change.
    pub(crate) fn claim_if_lone(&mut self) {
        let created = || self.draft.edits().filter(|edit| matches!(edit, Edit::Create { .. })).count();
        if self.each_file && self.staged.is_empty() && self.draft.files().count() + created() == 1 {
            (self.each_file, self.draft.claiming.each_file) = (false, false);
        }
    }
}

/// A signed change. It applies once, however often and from wherever it is sent.
#[derive(Clone, Debug)]
pub struct Parcel {
    /// Its operations, in the order that they must be saved.
    pub sealed: Sealed,
    pub(crate) notes: Notes,
}

/// What its result needs, beyond the operations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Notes {
    pub account: Account,
    /// Only earlier releases have filled this.
    pub tolerant: BTreeSet<FileId>,
    pub is_decision: bool,
    pub is_undo: bool,
    /// Only changes that earlier releases have stored have this.
    pub seen: Option<Token>,
    pub reads_lines: bool,
    pub windows: BTreeMap<FileId, Range<u32>>,
    pub staged: Vec<Staged>,
    pub sweeps: Vec<(FileId, Bytes)>,
    /// From [`Parcel::say_again`].
    #[serde(skip)]
    pub says_again: crate::HeldEdits,
    /// It is a decision that was first sent on the condition that it still fits. Format 1 lacks this.
    #[serde(skip)]
    pub must_fit: bool,
}

const FORMAT: u8 = 2;

impl From<Sealed> for Parcel {
    fn from(sealed: Sealed) -> Self {
        Self { sealed, notes: Notes::default() }
    }
}

impl Parcel {
    /// The id by which the change is known.
    pub fn op(&self) -> OpId {
        self.sealed.op
    }

    /// The message that it was signed with.
    pub fn message(&self) -> &str {
        self.sealed.operations().last().map_or("", |last| &last.op.message)
    }

    /// A file as it will be once this has applied, so that another edit can build on it before it is sent.
    /// `view` is the whole file that the change was made against.
    pub fn applied_to(&self, view: &FileView) -> Result<FileView> {
        let works = Vec::from_iter(
            self.sealed.operations().filter(|it| it.op.work().is_some()).cloned().map(Arc::new),
        );
        if works.is_empty() {
            return ogv_edit::view_after(view, &self.sealed);
        }
        let laid = ogv_edit::branch::Branch::new(works, &[], &[]).lay_lines(view);
        match (laid.is_clean(), laid.view) {
            (true, Some(view)) => Ok(view),
            _ => fail!(Invalid, "the change was not made against this read of {:?}", view.last_entry.path),
        }
    }

    /// The bytes of a large file that this change writes.
    pub fn bytes_of(&self, blob: &ogv_core::Blob) -> Result<bytes::Bytes> {
        let own = BTreeMap::from_iter(self.sealed.operations().map(|signed| (signed.id, &signed.op.body)));
        let chunk = |id| match own.get(id) {
            Some(ogv_core::Body::Chunk(bytes)) => Ok(&bytes[..]),
            _ => fail!(Invalid, "the change does not hold the file's bytes"; "send it, and read the file"),
        };
        Ok(blob.chunks.iter().map(chunk).collect::<Result<Vec<_>>>()?.concat().into())
    }

    /// For storing it, or handing it to another process. It holds no secret.
    pub fn to_bytes(&self) -> Vec<u8> {
        codec::append(
            &(self.sealed.op, self.sealed.submissions(), &self.notes),
            vec![FORMAT, self.notes.must_fit.into()],
        )
    }

    /// Reads what [`Parcel::to_bytes`] gave.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let (must_fit, rest) = match bytes {
            [1, rest @ ..] | [FORMAT, 0, rest @ ..] => (false, rest),
            [FORMAT, 1, rest @ ..] => (true, rest),
            _ => {
                fail!(UnsupportedVersion, "this is not a signed change of format 1 or {FORMAT}"; "upgrade ogv")
            }
        };
        let (op, stages, notes): (OpId, Vec<Vec<Submission>>, Notes) = codec::decode(rest)?;
        let sealed = Sealed::of_submissions(op, &stages)?;
        Ok(Self { notes: Notes { must_fit, ..notes }, sealed })
    }
}

/// One decision of a plan.
#[derive(Clone)]
pub(crate) struct Deciding {
    /// As its decider saw it.
    pub reading: Arc<Reading>,
    pub decision: Decision,
    /// Some contenders' lines did not fit in the read, so it takes more than one operation.
    pub is_partial: bool,
    /// How many edits the draft had with it. Any more are its caller's own.
    pub edits: usize,
    /// What became of the conflict, if the decision has been found stale.
    pub since: Since,
    /// What it has read that a second try need not read again.
    pub facts: ogv_edit::Facts,
}

#[derive(Clone)]
pub(crate) enum Since {
    Unread,
    Closed,
    Open(Arc<Reading>),
}

pub type HeldEdits = BTreeMap<FileId, BTreeSet<EditId>>;
