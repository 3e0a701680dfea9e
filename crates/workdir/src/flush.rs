//! Gets files onto the disk before the index has them. Otherwise, after a loss of power, an empty or older file
//! would pass for the user's edit, and be landed.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use ogv_core::{RepoPath, Result};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use crate::tree::{Tree, failed};

/// For more files it is quicker to flush the whole disk, with what other programs have written. Only Linux can.
const FLUSHED_SINGLY: usize = if cfg!(target_os = "linux") { 1000 } else { usize::MAX };

impl Tree {
    /// Makes it durable that `paths` are there or not, and with `bytes` what they hold.
    pub fn flush<'p>(&self, paths: impl Iterator<Item = &'p RepoPath>, bytes: bool) -> Result<()> {
        let paths = Vec::from_iter(paths);
        if paths.len() > FLUSHED_SINGLY {
            return self.flush_disk();
        }
        paths.par_iter().filter(|_| bytes).try_for_each(|path| self.flush_file(path))?;
        let above = paths.iter().flat_map(|path| path.directories()).chain([RepoPath::default()]);
        FxHashSet::from_iter(above).par_iter().try_for_each(|path| {
            self.directory(path, false)?.map_or(Ok(()), rustix::fs::fsync).map_err(failed("write", path))
        })
    }

    fn flush_disk(&self) -> Result<()> {
        #[cfg(target_os = "linux")]
        rustix::fs::syncfs(&self.root).map_err(failed("write", "."))?;
        Ok(())
    }
}

/// Keeps the disk busy while a clone is writing, so that its last flush has little left to do.
#[derive(Default)]
pub struct WriteBehind(Option<JoinHandle<Result<()>>>);

impl WriteBehind {
    /// Starts another flush if the last has ended. It never waits for the disk.
    pub fn keep_up(&mut self, tree: &Arc<Tree>, files: usize) -> Result<()> {
        if files > FLUSHED_SINGLY && self.0.as_ref().is_none_or(JoinHandle::is_finished) {
            self.finish()?;
            let tree = tree.clone();
            self.0 = Some(thread::spawn(move || tree.flush_disk()));
        }
        Ok(())
    }

    /// Linux reports a failed write only once, so it may be this flush that heard of it.
    pub fn finish(&mut self) -> Result<()> {
        self.0.take().map_or(Ok(()), |running| joined(running.join()))
    }
}

pub fn joined<T>(ended: thread::Result<T>) -> T {
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
