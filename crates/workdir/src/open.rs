//! Opens a working copy, and finishes what a killed command has left undone.

use std::time::Duration;

use ogv_core::{Result, fail};

use crate::home::Home;
use crate::index::Index;
use crate::{GitRules, LOCK, WorkingCopy, resume, v1};

impl WorkingCopy {
    /// Waits up to `patience` for any other command here, and finishes the work of one that was killed.
    pub fn open(home: Home, patience: Duration, git_rules: GitRules) -> Result<Self> {
        let lock = home.lock(LOCK, patience)?;
        if !home.file("index").exists() && home.file(resume::JOURNAL).exists() {
            fail!(Invalid, "the clone into {:?} did not finish", home.root; "run the same `ogv clone` again to finish it");
        }
        if v1::is_old(&home) {
            v1::migrate(&home)?;
        }
        let index = Index::open(&home.file("index"))?;
        let mut copy = Self::of(home, index, lock, git_rules)?;
        if copy.home.file(resume::JOURNAL).exists() {
            copy.move_in()?;
        }
        if !copy.state.steps.is_empty() {
            copy.take_steps()?;
        }
        copy.check_replaced()?;
        copy.home.hide_from_git_clean().ok();
        copy.show_cut();
        Ok(copy)
    }
}
