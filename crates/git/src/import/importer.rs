//! The state of an import. Each of its steps adds methods to this, in a file of its own.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_client::Client;
use ogv_core::{Cut, RepoPath, Token};
use rustc_hash::{FxHashMap, FxHashSet};

use super::blames::{Ancestry, Tracing};
use super::files::Files;
use super::outbox::Outbox;
use super::report::Imported;
use super::touched::{Stretch, Visits};
use crate::source::{Git, Version};

/// Content in one draft. A larger commit is signed and sent in parts.
pub(super) const DRAFT_BYTES: usize = 16 << 20;

pub(super) struct Importer<'a> {
    pub git: &'a Git,
    pub client: &'a Client,
    /// All that the repository held at the start.
    pub cut: Cut,
    pub tip: ObjectId,
    /// As they were when the import began.
    pub rules: ogv_client::Rules,
    /// The exports among its ancestors, once they have been needed.
    pub exports: Option<BTreeSet<ObjectId>>,
    pub doubts: Doubts,
    /// The last commit of earlier imports.
    pub since: Option<ObjectId>,
    /// The last exact commit, and its tree.
    pub last: Option<ObjectId>,
    pub tree: ObjectId,
    /// Of the last commit, or the last visit to one.
    pub number: u64,
    /// Those of all commits, if any is to be visited. One that an interrupted import brought too has several.
    pub numbers: FxHashMap<ObjectId, Vec<u64>>,
    /// The exports that have been passed over, until the next commit that is imported. None descends from another.
    pub passed: Vec<(ObjectId, Option<Token>)>,
    /// The cut of the newest export that this import has met.
    pub export: Option<Token>,
    /// The last export whose cut was needed, with all of that cut.
    pub export_cut: Option<(Token, Cut)>,
    pub unmerged: Unmerged,
    pub files: Files,
    pub stretch: Stretch,
    /// While the tree visits tags, and will retract that.
    pub visits: Option<Visits>,
    pub ancestry: Ancestry,
    pub tracing: Tracing,
    pub outbox: Outbox,
    pub report: Imported,
}

#[derive(Default)]
pub(super) struct Doubts {
    /// The last commit of earlier imports, and its cut.
    pub resumed: Option<(ObjectId, Token)>,
    /// The paths that have been looked into.
    pub settled: FxHashSet<RepoPath>,
    /// The cut of the newest export that the commit descends from, once that has been needed.
    pub export: Option<Option<Token>>,
}

impl Doubts {
    pub fn of(resumed: Option<(ObjectId, Token)>) -> Self {
        Self { resumed, ..Self::default() }
    }
}

/// The exports on any branch, that earlier imports have not met.
#[derive(Default)]
pub(super) struct Unmerged {
    /// Each with its cut. Those of one branch are oldest first.
    pub exports: Vec<(ObjectId, Token)>,
    /// What they have made of each path, with their places among `exports`.
    pub versions: BTreeMap<RepoPath, Vec<(usize, Option<Version>)>>,
    /// See [`Unmerged::named`].
    pub named: OnceCell<BTreeSet<usize>>,
}
