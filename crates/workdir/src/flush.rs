//! Gets files onto the disk before the index has them. Otherwise, after a loss of power, an empty or older file
//! would pass for the user's edit, and be landed.
//!
//! Each file is flushed by itself. Flushing the whole disk would also wait for all that other programs have written.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use ogv_core::{RepoPath, Result};

use crate::tree::{self, Tree, failed, join, split};

/// A flush mostly waits, and the disk serves all that wait with one write.
const AT_ONCE: usize = 64;
/// The flushes that repay starting a thread, and that it takes at a time.
const SHARE: usize = 8;

impl Tree {
    /// Makes it durable that `paths` are there or not, and with `bytes` what they hold.
    pub fn flush<'p>(&self, paths: impl Iterator<Item = &'p RepoPath>, bytes: bool) -> Result<()> {
        let mut directories = BTreeMap::<RepoPath, Vec<&[u8]>>::new();
        for (directory, name) in paths.map(split) {
            if !directories.contains_key(&directory) {
                let above = directory.directories().chain([RepoPath::default()]);
                above.for_each(|above| _ = directories.entry(above).or_default());
            }
            directories.entry(directory).or_default().extend(bytes.then_some(name));
        }
        // No names stand for the directory itself.
        let files =
            directories.iter().flat_map(|(path, names)| names.chunks(SHARE).map(move |names| (path, names)));
        let shares = Vec::from_iter(files.chain(directories.keys().map(|path| (path, &[][..]))));
        let next = AtomicUsize::new(0);
        let work = || {
            let mut taken = std::iter::from_fn(|| shares.get(next.fetch_add(1, Ordering::Relaxed)));
            taken.try_for_each(|(directory, names)| self.flush_in(directory, names))
        };
        thread::scope(|scope| {
            let others = Vec::from_iter((1..(shares.len() / 2).min(AT_ONCE)).map(|_| scope.spawn(work)));
            others.into_iter().fold(work(), |all, other| all.and(joined(other.join())))
        })
    }

    fn flush_in(&self, directory: &RepoPath, names: &[&[u8]]) -> Result<()> {
        let Some(handle) = self.directory(directory, false)? else { return Ok(()) };
        if names.is_empty() {
            return rustix::fs::fsync(handle).map_err(failed("write", directory));
        }
        let flush = |name| tree::open_file(&handle, name)?.map_or(Ok(()), |file| file.sync_all());
        names
            .iter()
            .try_for_each(|name| flush(name).map_err(|cause| failed("write", join(directory, name))(cause)))
    }
}

pub fn joined<T>(ended: thread::Result<T>) -> T {
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
