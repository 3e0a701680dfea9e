//! `ogv mv`: a move that is remembered, however much the file changes before it lands.

use ogv_core::{Code, Error, RepoPath, Result, fail};

use crate::WorkingCopy;
use crate::index::Updates;
use crate::tree::{self, GITIGNORE, failed, join, split};

impl WorkingCopy {
    /// Moves a file or a directory to `to`, or into it if it is a directory. Returns the new path.
    pub fn rename(&mut self, from: &RepoPath, to: &RepoPath) -> Result<RepoPath> {
        if let Some(op) = self.unconfirmed()? {
            fail!(
                NotConfirmed,
                "land {} is not confirmed; run `ogv land` first, or use plain `mv`",
                op.short()
            );
        }
        let (parent, name) = split(from);
        let to = if self.tree.directory(to, false)?.is_some() { join(to, name) } else { to.clone() };
        from.check()?;
        to.check()?;
        let source = self.tree.directory(&parent, false)?;
        let Some(source) = source.filter(|source| matches!(tree::stat(source, name), Ok(Some(_)))) else {
            fail!(NotFound, "there is no {from:?} to move; check its spelling");
        };
        if to.is_within(from) {
            fail!(Invalid, "cannot move {from:?} into itself; choose another place");
        }
        if !self.index.within(&to)?.is_empty() {
            fail!(Invalid, "{to:?} is taken; move it first, or delete it and land that");
        }
        let (mut state, mut updates) = (self.state.clone(), Updates::new());
        let moved = |old: &RepoPath| RepoPath([&to.0, &old.0[from.0.len()..]].concat().into());
        for (old, tracked) in self.index.within(from)? {
            let new = moved(&old);
            new.check()?;
            let apart = state.set_apart(tracked.file, Some(new.clone()));
            apart.moved_from =
                Some(apart.moved_from.take().unwrap_or(old.clone())).filter(|first| *first != new);
            updates.extend([(old, None), (new, Some(tracked))]);
        }
        let (target_parent, target_name) = split(&to);
        let Some(target) = self.tree.directory(&target_parent, true)? else {
            fail!(Invalid, "a file or a link is in the way of {to:?}; move that first");
        };
        // Asking the listing lets a name change only its case, on a disk that folds it.
        let names = tree::list(&target).map_err(failed("list", &target_parent))?;
        let respelled =
            from.0.eq_ignore_ascii_case(&to.0) && names.iter().all(|entry| entry.name != target_name);
        let exists = || Error::new(Code::Invalid, format!("{to:?} exists; move or remove it first"));
        if !respelled && tree::stat(&target, target_name).map_err(failed("read", &to))?.is_some() {
            return Err(exists());
        }
        // Only these can part an untracked file from its rule.
        if updates.is_empty() || self.tree.directory(from, false)?.is_some() || name == GITIGNORE {
            self.withhold_ignored(|path| if path.is_within(from) { moved(path) } else { path.clone() })?;
        }
        if respelled {
            rustix::fs::renameat(source, name, target, target_name).map_err(failed("move", from))?;
        } else if !tree::rename_to_free(&source, name, &target, target_name).map_err(failed("move", from))? {
            return Err(exists());
        }
        self.tree.flush([from, &to].into_iter(), false)?;
        state.withheld = self.state.withheld.clone();
        state.withheld.remove_within(from);
        self.commit(&updates, state)?;
        self.trim_withheld()?;
        Ok(to)
    }
}
