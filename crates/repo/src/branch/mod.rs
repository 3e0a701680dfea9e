//! Branches. One is a kind of [`Snapshot`], whose lens answers the reads of files from main's and the branch's work.
//!
//! `at` has a branch at one cut. `lens`, `tree`, `changed`, `search` and `log` read it, `work` lands on it, `report`
//! describes it, and `acts`, `merge`, `queue` and `protect` see to the way from there to main. `stuck`, `conflicts`, `decide` and `unseen` are for
//! edits that do not fit, `pick` and `undo` make a change again or take it back, and `unsynced` serves working copies.
//! `based` signs work that was made from an earlier tree, and `carried_entries` has that keep the ids of the entries which it replaces.
//! `late` refuses work that would displace newer work, `placing` finds the paths of picked files, `renewed` follows
//! files into protected paths, `merged_log` puts merged work in the log of main, and `merged_work` finds it for notices.

mod acts;
mod at;
mod based;
mod carried_entries;
mod changed;
mod conflicts;
mod decide;
mod imported;
mod late;
mod lens;
mod log;
mod merge;
mod merged_log;
mod merged_work;
mod moved_lines;
mod pick;
mod placing;
mod protect;
mod queue;
mod renewed;
mod report;
mod rest_of_change;
mod rivals;
mod search;
mod stuck;
mod too_late;
mod tree;
mod undo;
mod unseen;
mod unsynced;
mod work;

use std::sync::Arc;

pub use acts::{Acted, Deed};
pub use at::BranchAt;
pub use based::FromBase;
use lens::Overlay;
use ogv_core::Result;
use ogv_core::branch::check_name;
pub use protect::ProtectionRule;
pub use queue::{Queue, QueueJob, QueueRound, TreeToTest};
pub use report::{BranchFile, BranchReport, BranchStatus, BranchSummary, Lack, TestRun, Verdict};
pub use stuck::Stuck;
pub(crate) use too_late::Covered;

use self::lens::refuse_on_branch;
use crate::{Client, Snapshot};

/// What every interface calls the tree itself, where a branch could be named.
pub const MAIN: &str = "main";
/// The label by which a tag names the tree of a branch.
pub const BRANCH_LABEL: &str = "ogv.branch";

impl Snapshot {
    /// Reads a branch, or with [`MAIN`] the tree itself. Its reads fail unless the branch is open.
    pub fn on_branch(&self, name: &str) -> Result<Snapshot> {
        self.overlaid(name, true)
    }

    /// As [`Snapshot::on_branch`], but while the branch is not open it reads as main does.
    pub fn following(&self, name: &str) -> Result<Snapshot> {
        self.overlaid(name, false)
    }

    /// Reads the tree itself again.
    pub fn on_main(&self) -> Snapshot {
        self.through(self.with_lens(None))
    }

    /// The branch that it reads, unless that is main.
    pub fn branch_name(&self) -> Option<&str> {
        self.overlay().map(|overlay| overlay.name.as_str())
    }

    /// Refuses `what` on a branch.
    pub fn require_main(&self, what: &str) -> Result<()> {
        self.branch_name().map_or(Ok(()), |name| refuse_on_branch(what, name))
    }

    fn overlaid(&self, name: &str, must_be_open: bool) -> Result<Snapshot> {
        if name == MAIN {
            return Ok(self.on_main());
        }
        check_name(name)?;
        Ok(self.through(self.with_lens(Some(Arc::new(Overlay::new(name, must_be_open, self.known.clone()))))))
    }

    /// Reads the very branch that `other` does, and not just one of its name.
    pub(crate) fn overlaid_like(&self, other: &Snapshot) -> Snapshot {
        match other.overlay() {
            Some(overlay) => {
                self.through(self.with_lens(Some(Arc::new(overlay.for_session(self.known.clone())))))
            }
            None => self.on_main(),
        }
    }

    fn overlay(&self) -> Option<&Overlay> {
        self.lens()
    }
}

impl Client {
    /// Reads a branch and lands on it, or with [`MAIN`] the tree itself. Both fail unless the branch is open.
    pub fn on_branch(&self, name: &str) -> Result<Client> {
        Ok(self.moved_to(Snapshot::on_branch(self, name)?, true))
    }

    /// As [`Client::on_branch`], but while the branch is not open it reads as main does.
    pub fn following(&self, name: &str) -> Result<Client> {
        Ok(self.moved_to(Snapshot::following(self, name)?, false))
    }

    /// Reads and changes the tree itself again.
    pub fn on_main(&self) -> Client {
        self.moved_to(Snapshot::on_main(self), false)
    }
}
