//! Claims, which land a change to several files whole or not at all, and holds, which make one edit wait.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::branch::Merging;
use crate::{ClusterId, Cut, Edit, EditId, FileId, NodeId, OpId, Operation, RepoPath, Signed, TrackKind};

/// A change, or one attempt to land it. Its edits are saved outside the tree until a [`Step::Publish`] puts them all in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim<R = EditId, T = Bytes> {
    /// The change's first attempt, which is a parent. `None` if this is it.
    pub first: Option<Age>,
    pub driver: Driver,
    /// It lists all of these.
    pub edits: Vec<Edit<R, T>>,
    /// The edits that it lists of parts and of earlier attempts. Ascending and apart.
    pub lists: Vec<Listing>,
    /// Only in format 2: the directories that its edits move. Reduction does not read these.
    pub moves: Vec<DirectoryMove>,
    /// What must not have changed for it to be published. Reduction does not read this.
    pub read: Option<Basis>,
}

impl Claim {
    /// A first attempt, which its author drives.
    pub fn new(edits: Vec<Edit>) -> Self {
        Self { first: None, driver: Driver::Author, edits, lists: Vec::new(), moves: Vec::new(), read: None }
    }

    /// The change that merges some branches, given all their `parts`.
    pub fn merge<'a>(merging: Merging, parts: impl IntoIterator<Item = &'a Signed>, read: Basis) -> Self {
        let whole = |part: &Signed| Listing { op: part.id, start: 0, count: part.op.edits().len() as u32 };
        let mut lists = Vec::from_iter(parts.into_iter().map(whole));
        lists.sort_unstable_by_key(|it| it.op);
        Self { driver: Driver::Change(merging.into()), lists, read: Some(read), ..Self::new(Vec::new()) }
    }

    /// Its change's age, given its own stamp and id.
    pub fn age(&self, stamp: u64, own: OpId) -> Age {
        self.first.unwrap_or(Age { stamp, first: own })
    }

    /// Whether it lists this edit of another operation.
    pub fn lists(&self, edit: EditId) -> bool {
        let past = self.lists.partition_point(|it| (it.op, it.start) <= (edit.op, edit.index));
        self.lists[..past].last().is_some_and(|it| it.op == edit.op && edit.index - it.start < it.count)
    }
}

/// Names a change by its first attempt. Of two rivals, the lower goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Age {
    pub stamp: u64,
    pub first: OpId,
}

/// What a claim is, and so who ends it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Driver {
    /// It stays pending until its author takes a step. A `Publish` of theirs asks a node to make an attempt.
    Author,
    /// It stays pending until a node has made an attempt, which that does at once.
    Node,
    /// Only in format 3. It lists nothing by itself, and is saved together with a node's attempt at it.
    Change(Allowance),
    /// Only in format 3.
    Attempt(Attempt),
}

/// A [`Driver`] without its details.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimKind {
    Author,
    Node,
    Change,
    Attempt,
}

impl Driver {
    pub fn kind(&self) -> ClaimKind {
        match self {
            Driver::Author => ClaimKind::Author,
            Driver::Node => ClaimKind::Node,
            Driver::Change(_) => ClaimKind::Change,
            Driver::Attempt(_) => ClaimKind::Attempt,
        }
    }
}

/// What the author of a change has agreed to. Reduction does not read this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedAllowance", into = "EncodedAllowance")]
pub struct Allowance {
    /// If it cannot land, it leaves no conflict.
    pub withdraws: bool,
    /// The files that it may leave waiting for their paths.
    pub pathless: Vec<FileId>,
    /// The files that it deletes so as to open a conflict, each with the short ids of the edits that its author knew there.
    pub deletes: Deletes,
    /// The branches that it merges. It then withdraws, and allows nothing else.
    pub merging: Option<Box<Merging>>,
}

type Deletes = Vec<(FileId, Vec<crate::ShortId>)>;

impl From<Merging> for Allowance {
    fn from(merging: Merging) -> Self {
        Self { withdraws: true, merging: Some(Box::new(merging)), ..Self::default() }
    }
}

#[derive(Serialize, Deserialize)]
enum EncodedAllowance {
    Holds(Vec<FileId>, Deletes),
    Withdraws(Vec<FileId>, Deletes),
    Merges(Merging),
}

impl From<Allowance> for EncodedAllowance {
    fn from(Allowance { withdraws, pathless, deletes, merging }: Allowance) -> Self {
        match merging {
            Some(merging) => Self::Merges(*merging),
            None if withdraws => Self::Withdraws(pathless, deletes),
            None => Self::Holds(pathless, deletes),
        }
    }
}

impl From<EncodedAllowance> for Allowance {
    fn from(encoded: EncodedAllowance) -> Self {
        use EncodedAllowance::*;
        match encoded {
            Holds(pathless, deletes) => Self { withdraws: false, pathless, deletes, merging: None },
            Withdraws(pathless, deletes) => Self { withdraws: true, pathless, deletes, merging: None },
            Merges(merging) => merging.into(),
        }
    }
}

/// One try by one node to land a change. Its claim lists the change's edits, and all that the change lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// A parent.
    pub change: OpId,
    /// That of the change.
    pub author: OpId,
    /// It ends with a `Withdraw` where another would with a `Void`.
    pub withdraws: bool,
    pub cluster: ClusterId,
    pub driver: NodeId,
    /// Either may publish it, and only both together or its driver may void it. They are one seat if there is no other.
    pub witnesses: [NodeId; 2],
    /// Tells it from its driver's other attempts.
    pub nonce: u64,
}

impl Attempt {
    /// The step that ends it without landing it.
    pub fn failure(&self) -> Step {
        if self.withdraws { Step::Withdraw } else { Step::Void }
    }

    /// Its claim, given its change.
    pub fn claim(self, change: &Signed) -> Claim {
        let claim = change.op.claim().expect("a change is a claim");
        let own = Listing { op: change.id, start: 0, count: claim.edits.len() as u32 };
        let mut lists = Vec::from_iter(claim.lists.iter().copied().chain([own]).filter(|it| it.count > 0));
        lists.sort_unstable_by_key(|it| (it.op, it.start));
        let (first, read) = (change.age(), claim.read.clone());
        Claim {
            first,
            driver: Driver::Attempt(self),
            lists,
            read,
            moves: Vec::new(),
            ..Claim::new(Vec::new())
        }
    }
}

impl Operation {
    pub fn claim_kind(&self) -> Option<ClaimKind> {
        Some(self.claim()?.driver.kind())
    }

    pub fn attempt(&self) -> Option<&Attempt> {
        if let Driver::Attempt(attempt) = &self.claim()?.driver { Some(attempt) } else { None }
    }
}

/// Consecutive edits of a `Part` or a `Claim`, which is a parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub op: OpId,
    pub start: u32,
    pub count: u32,
}

impl Listing {
    /// The fewest listings that cover these edits, in the order that a claim needs.
    pub fn covering(edits: impl IntoIterator<Item = EditId>) -> Vec<Listing> {
        let mut edits = Vec::from_iter(edits);
        edits.sort_unstable();
        edits.dedup();
        let runs = edits.chunk_by(|a, b| a.op == b.op && a.index + 1 == b.index);
        runs.map(|run| Listing { op: run[0].op, start: run[0].index, count: run.len() as u32 }).collect()
    }
}

/// A directory's old path, and its new one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryMove {
    pub from: RepoPath,
    pub to: RepoPath,
}

/// What the author of a claim has read and tested.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    /// As in a token: these packs and all that they rest on.
    pub cut: Cut,
    /// Files and directories. The empty path is the whole tree.
    pub paths: Vec<RepoPath>,
}

/// What can follow a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Puts its edits in the tree, unless it has a `Void`. The operation rests on the cut that its driver looked at.
    Publish,
    /// Keeps its edits out of the tree, and leaves them in a conflict.
    Void,
    /// A `Void` that leaves no conflict, unless the claim has a `Publish`.
    Withdraw,
    /// Says that the author of a claim who is to end it is still at work. It changes no file.
    Renew,
}

/// An unclaimed edit that a node found to be contested when it came. It waits, as if its author had said so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Held {
    pub file: FileId,
    /// A `Create` is held on both tracks, whichever this is.
    pub track: TrackKind,
    /// Its operation is a parent.
    pub edit: EditId,
}

/// What the receipt of a claim named in earlier releases. It is the id of no operation.
pub fn as_driven_by(claim: OpId, author: OpId) -> OpId {
    OpId(blake3::keyed_hash(&author.0, &claim.0).into())
}
