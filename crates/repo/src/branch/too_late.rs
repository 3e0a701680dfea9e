//! A decision on a branch that comes too late. As on main, it gives a result that is not saved.

use ogv_core::{EditId, FileId, Result};
use ogv_edit::Why;
use ogv_edit::branch::{LaidFile, conflict_id};

use super::BranchAt;
use super::conflicts::Contest;
use super::tree::as_wanted;
use crate::history::log::no_lines;
use crate::{Client, Landed, Outcome};

/// What a decision closes: a file's stuck edits, or with none, its wait for a path.
#[derive(Clone)]
pub(crate) struct Covered {
    file: FileId,
    stuck: Vec<EditId>,
}

impl From<&Contest> for Covered {
    fn from(contest: &Contest) -> Self {
        Self { file: contest.id, stuck: contest.file.stuck.clone() }
    }
}

impl Covered {
    pub(super) fn waits_in(&self, now: &LaidFile) -> bool {
        !now.is_clean() && self.stuck.iter().all(|edit| now.stuck.contains(edit))
    }
}

impl Client {
    /// [`Client::too_late`], on a branch. If the file still has a conflict, `met` has that.
    pub(super) async fn undecided(&self, at: &BranchAt, covered: &Covered) -> Result<Landed> {
        let (now, token) = (at.file(covered.file).await?, at.token().clone());
        let mut landed = Landed { token, held: true, read_back: true, ..Landed::default() };
        let why = if now.is_clean() { Why::Decided } else { Why::Contested };
        if !now.is_clean() {
            landed.conflicts.push(conflict_id(at.name(), covered.file));
            landed.met.push(self.report_contest(&self.contest(at, covered.file).await?, false).await?);
        }
        landed.files.extend(now.view.map(|view| Outcome::foreseen(as_wanted(view, &no_lines()), Some(why))));
        Ok(landed)
    }

    /// The result of decisions that a node has refused, if another has closed one of their conflicts first.
    pub(super) async fn overtaken(&self, covers: &[Covered]) -> Result<Option<Landed>> {
        self.live().latest().await?;
        let at = self.live().branch_at().await?;
        for covered in covers {
            if !covered.waits_in(&at.file(covered.file).await?) {
                return self.undecided(&at, covered).await.map(Some);
            }
        }
        Ok(None)
    }
}
