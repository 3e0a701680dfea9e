//! Lets a sync write into a directory that is mounted within the working copy.
//!
//! No rename crosses a mount. So the staged files of such a directory are copied to a staging directory on its own mount
//! before the steps are saved, and the steps are taken from there.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;
use std::time::SystemTime;

use ogv_core::{RepoPath, Result};
use rayon::prelude::*;
use rustix::fs::{self, AtFlags};

use crate::WorkingCopy;
use crate::access::{self, Access};
use crate::sealed::{seal, unseal};
use crate::state::State;
use crate::step::{Step, staged_name};
use crate::tree::{self, Local, failed, join, split};

/// Names those staging directories.
const LIST: &str = "staged/mounted";

impl WorkingCopy {
    /// The mounted directory in which the whole step can be taken, if there is one. `own` is the mount of `.ogv`.
    pub(crate) fn mounted_place(&self, step: &Step, own: Option<u64>) -> Option<RepoPath> {
        let top = |path: &RepoPath| {
            let mount = self.tree.is_elsewhere(path, own).then(|| self.tree.mount_of(path))?;
            path.directories().find(|above| self.tree.mount_of(above) == mount)
        };
        let mut tops = step.paths().map(top);
        let top = tops.next()??;
        // Another user's old file would have to be kept in `.ogv`.
        let is_anothers = |path: &RepoPath| matches!(self.tree.directory(&split(path).0, false), Ok(Some(it)) if tree::hides_writers(&it, split(path).1));
        let is_fit = tops.all(|other| other.as_ref() == Some(&top))
            && fs::access(self.tree.locate(&top), fs::Access::WRITE_OK).is_ok()
            && !step.old.as_ref().is_some_and(|old| is_anothers(&old.path));
        is_fit.then_some(top)
    }

    /// Copies the staged files of the steps that need it, durably, and notes where.
    pub(crate) fn stage_on_mounts(&self, state: &mut State) -> Result<()> {
        // What a killed sync has left on a mount that was then taken away must not pass for this one's.
        let name =
            format!(".ogv/staged-{:x}", SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos());
        let (own, mut copies) = (self.tree.mount_of(&".ogv".into()), Vec::new());
        let place = |step: &Step| Some((step.file, join(&self.mounted_place(step, own)?, name.as_bytes())));
        state.staged_on_mounts = state.steps.par_iter().filter_map(place).collect();
        if !state.staged_on_mounts.is_empty() {
            self.home.write(LIST, &seal(&BTreeSet::from_iter(state.staged_on_mounts.values())))?;
        }
        for (&file, directory) in &state.staged_on_mounts {
            let file = staged_name(file);
            let to = self
                .tree
                .directory(directory, true)?
                .ok_or_else(|| failed("write", directory)(rustix::io::Errno::NOTDIR))?;
            access::make_private(&to);
            copy(&self.staging()?, &to, &file).map_err(failed("write", directory))?;
            copies.push(join(directory, &file));
        }
        self.tree.flush_each(copies.iter(), true)
    }

    /// Those that the saved steps use. One is missing if its mount is.
    pub(crate) fn stagings_on_mounts(&self) -> Result<BTreeMap<RepoPath, OwnedFd>> {
        let mut found = BTreeMap::new();
        for directory in BTreeSet::from_iter(self.state.staged_on_mounts.values()) {
            found.extend(self.tree.directory(directory, false)?.map(|it| (directory.clone(), it)));
        }
        Ok(found)
    }

    /// Also those of a sync that was killed before it had saved its steps.
    pub(crate) fn clear_stagings_on_mounts(&self) -> Result<()> {
        let listed: Option<BTreeSet<RepoPath>> = self.home.read(LIST)?.as_deref().map(unseal).transpose()?;
        for directory in listed.unwrap_or_default() {
            self.tree.directory(&directory, false)?.inspect(crate::flush::remove_files);
            self.tree.prune(&join(&directory, b"file"))?;
        }
        Ok(())
    }
}

/// With its owner and rights. A step that only removes a file has nothing to copy.
fn copy(from: &OwnedFd, to: &OwnedFd, name: &[u8]) -> std::io::Result<()> {
    let Some(Local { mode, .. }) = tree::stat(from, name)?.as_ref().and_then(Local::of) else {
        return Ok(());
    };
    crate::stage::copy(tree::reader(from, name, mode)?, to, name, mode)?;
    Access::of(from, name, mode)?.unwrap_or_default().give(to, name)?;
    Ok(fs::unlinkat(from, name, AtFlags::empty())?)
}
