//! Opens a working copy, and finishes what a killed command has left undone.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use ogv_core::{Result, fail};
use rustix::fs::Access;

use crate::home::Home;
use crate::index::Index;
use crate::own_git::OwnGit;
use crate::{GitRules, LOCK, WorkingCopy, resume, v1};

impl WorkingCopy {
    /// Waits up to `patience` for any other command here, and finishes the work of one that was killed.
    pub fn open(home: Home, patience: Duration, git_rules: GitRules) -> Result<Self> {
        let lock = home.lock(LOCK, patience)?;
        if [home.root.join(".ogv"), home.file("index")].iter().any(|it| it.is_symlink()) {
            fail!(
                Invalid, "the data in .ogv is reached through a link, so it may describe another working copy's files";
                "make each copy with `ogv clone` or `cp -a`"
            );
        }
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

    /// For a command that only shows changes. It also works where `.ogv` is read-only, as in some sandboxes.
    pub fn open_to_show(home: Home, patience: Duration, git_rules: GitRules) -> Result<Self> {
        if rustix::fs::access(home.file(LOCK), Access::WRITE_OK).is_ok() || !home.file(LOCK).exists() {
            return Self::open(home, patience, git_rules);
        }
        let lock = home.lock_with(File::options().read(true), LOCK, patience)?;
        let index = Index::open_to_read(&home.file("index"))?;
        let copy = Self { is_read_only: true, ..Self::of(home, index, lock, git_rules)? };
        if copy.home.file(resume::JOURNAL).exists() || !copy.state.steps.is_empty() {
            fail!(Invalid, "a clone or a sync did not finish, and .ogv is read-only"; "run `ogv sync` where it can be written");
        }
        Ok(copy)
    }

    /// Refuses `directory` if it is in a working tree of Git's that lies untracked within this copy. Whoever works there
    /// means those files, and not this copy's.
    pub fn refuse_nested_git(&self, directory: &Path) -> Result<()> {
        for top in directory.ancestors().take_while(|it| *it != self.home.root) {
            let path = self.home.locate(top, Path::new(""))?;
            if OwnGit::at(top).is_some() && self.index.within(&path)?.is_empty() {
                fail!(
                    Invalid, "nothing has landed, as this is in {path:?}, a working tree of Git's that is no part of the working copy around it";
                    "make a working copy with `ogv clone`, or to add these files name that directory from outside it"
                );
            }
        }
        Ok(())
    }
}
