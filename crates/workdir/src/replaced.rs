//! Files that a sync has replaced or removed without knowing whether a program had them open for writing.
//!
//! The system tells that only to a file's owner. So another user's file is kept in `.ogv/replaced` for a while, and
//! if something is written to it there, it comes back beside its old path.

use std::os::fd::OwnedFd;
use std::time::{Duration, SystemTime};

use ogv_core::{RepoPath, Result};
use rustix::fs::AtFlags;
use serde::{Deserialize, Serialize};

use crate::WorkingCopy;
use crate::loose_ends::Why;
use crate::merging::YOURS;
use crate::sealed::{damaged, seal, unseal};
use crate::step::Old;
use crate::tree::{self, failed};

const DIRECTORY: &str = ".ogv/replaced";
const LIST: &str = "replaced/list";
const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// The file is under the number of its inode.
#[derive(Serialize, Deserialize)]
struct Replaced {
    path: RepoPath,
    inode: u64,
    size_and_time: (i64, i64, i64),
    at: SystemTime,
}

fn size_and_time(stat: &rustix::fs::Stat) -> (i64, i64, i64) {
    (stat.st_size, stat.st_mtime, stat.st_mtime_nsec as i64)
}

impl WorkingCopy {
    fn replaced(&self) -> Result<Vec<Replaced>> {
        Ok(self.home.read(LIST)?.as_deref().map(unseal).transpose()?.unwrap_or_default())
    }

    fn replaced_directory(&self) -> Result<OwnedFd> {
        let handle = self
            .tree
            .directory(&DIRECTORY.into(), true)?
            .ok_or_else(|| damaged("`replaced` is not a directory"))?;
        // The files may have been private. Not every disk has permissions.
        rustix::fs::fchmod(&handle, rustix::fs::Mode::RWXU | rustix::fs::Mode::SGID).ok();
        Ok(handle)
    }

    /// Takes those of these old files out of `staging` that are another user's.
    pub(crate) fn keep_unsure(&self, staging: &OwnedFd, olds: Vec<(Vec<u8>, &Old)>) -> Result<()> {
        let mut unsure = Vec::new();
        for (name, old) in olds.into_iter().filter(|(name, _)| tree::hides_writers(staging, name)) {
            let Some(stat) = tree::stat(staging, &name).map_err(failed("read", &old.path))? else { continue };
            unsure.push((
                name,
                Replaced {
                    path: old.path.clone(),
                    inode: stat.st_ino,
                    size_and_time: size_and_time(&stat),
                    at: SystemTime::now(),
                },
            ));
        }
        if unsure.is_empty() {
            return Ok(());
        }
        let (directory, list) = (self.replaced_directory()?, self.replaced()?);
        self.home.write(LIST, &seal(&Vec::from_iter(list.iter().chain(unsure.iter().map(|it| &it.1)))))?;
        unsure.iter().try_for_each(|(name, it)| {
            rustix::fs::renameat(staging, &name[..], &directory, it.inode.to_string())
                .map_err(failed("keep", &it.path))
        })
    }

    /// Brings back those that have been written to, and forgets the old ones.
    pub(crate) fn check_replaced(&mut self) -> Result<()> {
        let list = self.replaced()?;
        if list.is_empty() {
            return Ok(());
        }
        let (directory, count, mut rest) = (self.replaced_directory()?, list.len(), Vec::new());
        for each in list {
            let (name, path) = (each.inode.to_string().into_bytes(), &each.path);
            let Some(stat) = tree::stat(&directory, &name).map_err(failed("read", path))? else { continue };
            if size_and_time(&stat) != each.size_and_time {
                let aside = self.name_aside(path, YOURS)?;
                self.withhold([aside.clone()], Why::SetAside)?;
                rest.extend((!self.tree.add(&directory, &name, &aside)?).then_some(each));
            } else if each.at.elapsed().is_ok_and(|age| age > KEPT_FOR) {
                rustix::fs::unlinkat(&directory, &name[..], AtFlags::empty())
                    .map_err(failed("remove", DIRECTORY))?;
            } else {
                rest.push(each);
            }
        }
        if rest.len() < count { self.home.write(LIST, &seal(&rest)) } else { Ok(()) }
    }
}
