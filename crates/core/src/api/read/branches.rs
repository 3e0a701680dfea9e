//! What nodes say of branches and rules.

use serde::{Deserialize, Serialize};

use super::{Page, Stored};
use crate::branch::{Merge, Protect, Review, Test};
use crate::{EditId, Hash, Limits, OpId, PublicKey};

/// What is wanted of one branch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BranchReading {
    pub name: String,
    /// The works that the caller has, ascending. They are not sent again.
    pub known: Vec<OpId>,
    /// Every published merge of the name, and not only those that bear on its state.
    pub all_merges: bool,
}

/// A branch's name at one cut. The default is one that was never used.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchFacts {
    /// `None` while it has no work.
    pub open: Option<OpenBranch>,
    /// The number for the next act. It is 0 only if there has been none.
    pub next_number: u64,
    /// The state's works that are not known, in the order of laying. If there are more, ask again, knowing these.
    pub works: Page<Stored>,
    /// The published merges of any work whose file the state changes, whose note it passes, or whose edit it settles. Oldest first.
    pub merges: Vec<Merged>,
    /// The last work under the name, open or not.
    pub last_work: Option<OpId>,
    /// The edits that the state settles, although a merge has applied them. Ascending.
    pub applied: Vec<EditId>,
    /// Only with `all_merges`: an attempt to merge some of its work is pending, and may have passed the gate.
    pub is_merging: bool,
}

/// A branch that has work, without its edits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenBranch {
    pub name: String,
    pub state: Hash,
    /// In the order of laying: by number, and then by id.
    pub works: Vec<OpId>,
    /// The tag that its first work starts from.
    pub tag: Option<OpId>,
    /// The first line of the first message that its works have.
    pub title: String,
    /// The lowest and the highest stamp of its works.
    pub opened: u64,
    pub changed: u64,
    /// By ascending grant.
    pub authors: Vec<Signatory>,
    /// The others whose lines one of their own agents may have brought, as a pick or an undo does. By ascending grant.
    pub credited: Vec<Signatory>,
    /// Those since its first work, also of earlier states. By number.
    pub reviews: Vec<Said<Review>>,
    /// Those whose last state is this one. By number.
    pub tests: Vec<Said<Test>>,
}

/// A review or a test, with its operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Said<T> {
    pub op: OpId,
    pub by: Signatory,
    pub number: u64,
    pub stamp: u64,
    /// At most its first [`SAID_BYTES`].
    pub message: String,
    pub what: T,
}

pub const SAID_BYTES: usize = 4096;

/// A grant as it stands now, with all that the rules ask about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signatory {
    pub grant: OpId,
    pub key: PublicKey,
    pub name: String,
    pub admin: bool,
    pub limits: Limits,
    /// Its key is not revoked, and has not expired without being renewed.
    pub is_in_force: bool,
    /// Of an agent, the key and name of whoever granted it, and so on up to a person.
    pub sponsors: Vec<(PublicKey, String)>,
}

/// One branch's share of a published merge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merged {
    pub change: OpId,
    pub author: OpId,
    pub stamp: u64,
    pub merge: Merge,
}

/// An open branch passes if it meets every condition given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchFilter {
    /// Its name starts with this.
    pub prefix: String,
    /// One of its authors has this name.
    pub author: Option<String>,
    /// Some key's last word on its state is an approval.
    pub approved: bool,
}

impl BranchFilter {
    pub fn passes(&self, branch: &OpenBranch) -> bool {
        branch.name.starts_with(&self.prefix)
            && self.author.as_ref().is_none_or(|name| branch.authors.iter().any(|it| it.name == *name))
            && (!self.approved || branch.verdicts().any(|it| it.what.approves))
    }
}

/// A [`Protect`] that has paths, and that none replaces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protection {
    pub op: OpId,
    pub author: OpId,
    pub stamp: u64,
    pub rule: Protect,
}
