//! Branches, their reviews and merges, and the rules that protect paths. Reduction reads none of this.

mod checks;
mod needs;
mod refusals;
mod series;
mod settling;
mod uncredited;

use std::collections::BTreeSet;

use bytes::Bytes;
pub use checks::check_name;
pub use needs::*;
pub use refusals::namesake;
use serde::{Deserialize, Serialize};
pub use series::{incomplete, series_nonce};
pub use settling::Settling;
pub use uncredited::Uncredited;

use crate::edit::{Form, each};
use crate::{
    Body, Cut, Driver, Edit, EditId, Entry, FileId, Hash, OpId, Operation, PublicKey, RepoPath, Result, Span,
};

/// On each work of a push from Git, the id of its tip. With what it rests on, it stands for all that its author has on the branch.
pub const PUSH_LABEL: &str = "git.pushed";
/// Starts a label for each of its oldest commits, which ends in that one's id.
pub const WITH_LABEL: &str = "git.with.";
/// On one that rests on work of that branch, the number of the last such.
pub const KEPT_LABEL: &str = "git.kept";
/// On one that goes on from an earlier push, the last work of that.
pub const AFTER_LABEL: &str = "git.after";
/// On one that takes the place of earlier pushes, the number of their first work.
pub const REPLACING_LABEL: &str = "git.replacing";

/// Something that is done under a branch's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch<R = EditId, T = Bytes> {
    pub name: String,
    /// More than that of every act which its author has seen under the name. Acts go by number, and then by id.
    pub number: u64,
    pub act: Act<R, T>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act<R = EditId, T = Bytes> {
    Work(Work<R, T>),
    /// Takes this work off the branch. Parents, ascending.
    Close(Vec<OpId>),
    Review(Review),
    Test(Test),
}

/// Edits on a branch. With none, it only opens the branch.
///
/// They say where they go by their anchors alone. So a hunk spends nothing, a rename `spends` its file and has `seen`
/// nothing, no edit `keeps` another, and a credit stands for each copy. Each is plain or an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work<R = EditId, T = Bytes> {
    /// The tag that the branch starts from, which is a parent. With `None` it follows main.
    pub tag: Option<OpId>,
    pub edits: Vec<Edit<R, T>>,
    /// One for each edit.
    pub anchors: Vec<Anchor>,
}

/// What an edit on a branch expects of its file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// One for each hunk.
    pub rows: Vec<Row>,
    /// For a rename, the file's entry before it. `None` if that was deleted.
    pub was: Option<Entry>,
    /// For a delete or a restore, the [`hash_of_origins`] of the file's lines.
    pub holds: Option<Hash>,
    /// Where its author read the file, as in a token. It is only used to decide a conflict.
    pub seen: Cut,
}

/// The lines that a hunk removes, and their neighbours. `None` is an end of the file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub above: Option<Origin>,
    /// Runs of origins.
    pub removes: Vec<Span>,
    pub below: Option<Origin>,
}

/// The edit that first wrote a line, and the line's number there. That edit need not be a parent.
pub type Origin = (EditId, u32);

/// What makes a change a merge. Its claim has a condition and no edits of its own, and lists just the merges' parts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merging {
    /// In the order in which the branches are laid over main. No name comes twice.
    pub merges: Vec<Merge>,
    /// The operations that say that just these states have passed their tests. Parents, ascending.
    pub tests: Vec<OpId>,
}

/// One branch's share of a merge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merge {
    pub name: String,
    /// The state. Parents, ascending.
    pub works: Vec<OpId>,
    /// The `Part`s that have its net change, in order. Parents. There is none if it changes nothing.
    pub parts: Vec<OpId>,
    /// Each file that the branch has created, and the file that a part creates for it. Ascending.
    pub made: Vec<(FileId, FileId)>,
}

/// An admin's word that some paths change only by a merge. It is a rule until another replaces it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protect {
    /// Files and directories, ascending. The empty path is the whole tree. With none, it only ends other rules.
    pub paths: Vec<RepoPath>,
    pub approvals: u32,
    /// Ascending. With none, any key that may write the changed paths on main can review.
    pub reviewers: Vec<PublicKey>,
    /// The names of the tests that must have passed, ascending.
    pub tests: Vec<String>,
    /// Whose tests count, besides those of admins. Ascending.
    pub testers: Vec<PublicKey>,
    /// Parents, ascending.
    pub replaces: Vec<OpId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Review {
    /// See [`hash_of_state`].
    pub state: Hash,
    pub approves: bool,
}

/// The outcome of a test of main at `cut`, with some branches laid over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Test {
    pub name: String,
    /// In the order in which they were laid. The last is that of the branch under whose name this is.
    pub states: Vec<Hash>,
    /// As in a token.
    pub cut: Cut,
    pub passed: bool,
}

/// What reviews and tests call the state that has these works, which may come in any order.
pub fn hash_of_state(works: impl IntoIterator<Item = OpId>) -> Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(b"ogv3 st:");
    for work in BTreeSet::from_iter(works) {
        hasher.update(&work.0);
    }
    Hash(hasher.finalize().into())
}

/// For [`Anchor::holds`], given the origin of each of a file's lines in order.
pub fn hash_of_origins(origins: impl IntoIterator<Item = Origin>) -> Hash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(b"ogv3 or:");
    for (edit, number) in origins {
        hasher.update(&edit.op.0).update(&edit.index.to_le_bytes()).update(&number.to_le_bytes());
    }
    Hash(hasher.finalize().into())
}

impl Row {
    /// Whether it has one line on both sides, and so is no place. With an empty hunk, it only asks that this line still
    /// stands, or else the gap that `removes` names.
    pub fn is_mark(&self) -> bool {
        self.above.is_some()
            && self.above == self.below
            && matches!(self.removes[..], [Span { count: 1, .. }])
    }
}

impl Anchor {
    /// The rows of the edit's changes, and the marks that follow them.
    pub fn rows_and_marks(&self, edit: &Edit) -> (&[Row], &[Row]) {
        let all = self.rows.iter().zip(edit.hunks()).skip(1).rev();
        let marks = all.take_while(|(row, hunk)| row.is_mark() && hunk.lines.is_empty()).count();
        self.rows.split_at(self.rows.len() - marks)
    }
}

impl Protect {
    /// Whether it guards a file at `path`. One above a protected path is guarded too, as it would keep files out of that.
    pub fn guards(&self, path: &RepoPath) -> bool {
        self.paths.iter().any(|protected| protected.clashes_with(path))
    }

    /// Whether `path` is one of its paths, or lies beneath one.
    pub fn covers(&self, path: &RepoPath) -> bool {
        self.paths.iter().any(|protected| path.is_within(protected))
    }
}

impl Merge {
    pub fn state(&self) -> Hash {
        hash_of_state(self.works.iter().copied())
    }
}

impl Merging {
    pub(crate) fn named(&self) -> impl Iterator<Item = OpId> {
        self.merges.iter().flat_map(|it| it.works.iter().chain(&it.parts)).chain(&self.tests).copied()
    }
}

impl<R, T> Act<R, T> {
    /// The state that it speaks against, if it is a rejection or a failed test.
    pub fn objection(&self) -> Option<Hash> {
        match self {
            Act::Review(Review { state, approves: false }) => Some(*state),
            Act::Test(Test { states, passed: false, .. }) => states.last().copied(),
            _ => None,
        }
    }
}

impl<R, T> Branch<R, T> {
    pub fn work(&self) -> Option<&Work<R, T>> {
        if let Act::Work(work) = &self.act { Some(work) } else { None }
    }

    /// The operations that it names outside its edits.
    pub(crate) fn named(&self) -> Vec<OpId> {
        match &self.act {
            Act::Work(work) => Vec::from_iter(work.tag),
            Act::Close(works) => works.clone(),
            Act::Review(_) | Act::Test(_) => Vec::new(),
        }
    }

    pub(crate) fn convert<F: Form<R, T>>(&self, form: &mut F) -> Result<Branch<F::Ref, F::Text>> {
        let act = match &self.act {
            Act::Work(Work { tag, edits, anchors }) => Act::Work(Work {
                tag: *tag,
                edits: each(edits, |edit| edit.convert(form))?,
                anchors: anchors.clone(),
            }),
            Act::Close(works) => Act::Close(works.clone()),
            Act::Review(review) => Act::Review(*review),
            Act::Test(test) => Act::Test(test.clone()),
        };
        Ok(Branch { name: self.name.clone(), number: self.number, act })
    }

    /// What it does, in words.
    pub(crate) fn purpose(&self) -> String {
        let name = &self.name;
        match &self.act {
            Act::Work(work) if work.edits.is_empty() => format!("Opens the branch {name}"),
            Act::Work(_) => format!("Changes the branch {name}"),
            Act::Close(_) => format!("Closes the branch {name}"),
            Act::Review(Review { approves: true, .. }) => format!("Approves the branch {name}"),
            Act::Review(_) => format!("Rejects the branch {name}"),
            Act::Test(test) if test.passed => format!("The branch {name} passes the test {}", test.name),
            Act::Test(test) => format!("The branch {name} fails the test {}", test.name),
        }
    }
}

impl<R, T> Body<R, T> {
    pub fn work(&self) -> Option<&Work<R, T>> {
        if let Body::Branch(branch) = self { branch.work() } else { None }
    }

    /// The edits whose text it holds, be they for main or for a branch. A credit may name any of them.
    pub fn written(&self) -> &[Edit<R, T>] {
        self.work().map_or_else(|| self.edits(), |work| &work.edits)
    }
}

impl Driver {
    pub fn merging(&self) -> Option<&Merging> {
        if let Driver::Change(allowance) = self { allowance.merging.as_deref() } else { None }
    }
}

impl Operation {
    pub fn branch(&self) -> Option<&Branch> {
        if let Body::Branch(branch) = &self.body { Some(branch) } else { None }
    }

    pub fn work(&self) -> Option<&Work> {
        self.body.work()
    }

    /// What it merges, if it is a change that does.
    pub fn merging(&self) -> Option<&Merging> {
        self.claim()?.driver.merging()
    }
}
