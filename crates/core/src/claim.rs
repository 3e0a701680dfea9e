//! Claims, which land a change to several files whole or not at all, and holds, which make one edit wait.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Body, Cut, Edit, EditId, FileId, OpId, Operation, Purpose, RepoPath, Result, SecretKey, Seed, Signed,
    TrackKind, Unsigned,
};

/// On a `Renew`, its value is the signature of a spare `Withdraw`. On that `Withdraw`, it is `true`.
pub const SPARE_LABEL: &str = "ogv.spare";

/// One attempt to land a change. Its edits are saved outside the tree until a [`Step::Publish`] puts them all in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim<R = EditId, T = Bytes> {
    /// The change's first attempt, which is a parent. `None` if this is it.
    pub first: Option<Age>,
    pub driver: Driver,
    /// It lists all of these.
    pub edits: Vec<Edit<R, T>>,
    /// The edits that it lists of parts and of earlier attempts. Ascending and apart.
    pub lists: Vec<Listing>,
    /// The directories that its edits move. Reduction does not read these.
    pub moves: Vec<DirectoryMove>,
    /// What must not have changed for it to be published. Reduction does not read this.
    pub read: Option<Basis>,
}

impl Claim {
    /// A first attempt, which its author drives.
    pub fn new(edits: Vec<Edit>) -> Self {
        Self { first: None, driver: Driver::Author, edits, lists: Vec::new(), moves: Vec::new(), read: None }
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

/// Who looks for a claim's rivals, and publishes it or tries again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Driver {
    Author,
    /// For a program that signs once and posts.
    Node,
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

/// Says that a claim means to leave nothing under `from`.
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
    /// A `Void` by the claim's own author, which leaves no conflict unless the claim has a `Publish`.
    Withdraw,
    /// Says that its driver is still at work. It changes no file.
    Renew,
}

impl Operation {
    /// Signs a `Renew` that carries a spare `Withdraw` of its claim. Only the author may sign that step, and may be gone
    /// when it is due.
    pub fn sign_with_spare(mut self, key: &SecretKey) -> Result<Signed> {
        if let Some(spare) = self.spare() {
            let signature = key.sign(Purpose::Operation, &spare.id.0);
            self.labels.insert(SPARE_LABEL.into(), hex::encode(signature.as_bytes()));
        }
        self.sign(key)
    }

    /// The `Withdraw` that this `Renew` carries. Its signature has not been checked.
    pub fn signed_spare(&self) -> Option<Signed> {
        let mut bytes = self.spare()?.bytes;
        bytes.extend(hex::decode(self.labels.get(SPARE_LABEL)?).ok()?);
        Signed::decode(bytes.into()).ok()
    }

    /// It has no text to hide, so its seed is fixed.
    fn spare(&self) -> Option<Unsigned> {
        let Body::Step { claim, step: Step::Renew } = self.body else { return None };
        let labels = [(SPARE_LABEL.into(), "true".into())].into();
        let body = Body::Step { claim, step: Step::Withdraw };
        Operation { body, labels, message: String::new(), nonce: None, ..self.clone() }
            .unsigned(Seed([0; 16]))
            .ok()
    }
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

/// Stands for a claim together with the grant that drives it. It is the id of no operation.
pub fn as_driven_by(claim: OpId, author: OpId) -> OpId {
    OpId(blake3::keyed_hash(&author.0, &claim.0).into())
}
