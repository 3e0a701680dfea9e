//! Gets files onto the disk before the index has them. Otherwise, after a loss of power, an empty or older file
//! would pass for the user's edit, and be landed.
//!
//! Flushing the whole disk takes a third of the work of flushing many files one by one, but waits for all that other
//! programs have written. So it is done only where they have written next to nothing.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};

use ogv_core::{RepoPath, Result};
use rustix::fs::{AtFlags, DirEntry};

use crate::linux;
use crate::linux::IS_QUIET;
use crate::tree::{self, Tree, failed, join, split};

/// So many files are always flushed one by one.
const FEW: usize = 1000;
/// A flush mostly waits, and the disk serves all that wait with one write.
const AT_ONCE: usize = 64;
/// The files that one thread takes at a time.
const SHARE: usize = 8;

fn is_wholesale(files: usize) -> bool {
    files > FEW && *IS_QUIET
}

/// Works through `shares` on many more threads than there are cores.
fn while_the_disk_works<T: Sync>(shares: &[T], each: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    let next = AtomicUsize::new(0);
    let work = || std::iter::from_fn(|| shares.get(next.fetch_add(1, Ordering::Relaxed))).try_for_each(&each);
    thread::scope(|scope| {
        let others = Vec::from_iter((1..(shares.len() / 2).min(AT_ONCE)).map(|_| scope.spawn(work)));
        others.into_iter().fold(work(), |all, other| all.and(joined(other.join())))
    })
}

/// Removes what files it can from a directory. Where freed blocks are discarded, each waits for the disk as a flush does.
pub fn remove_files(directory: &OwnedFd) {
    let entries =
        Vec::from_iter(rustix::fs::Dir::read_from(directory).into_iter().flatten().map_while(Result::ok));
    let remove = |entry: &DirEntry| _ = rustix::fs::unlinkat(directory, entry.file_name(), AtFlags::empty());
    let remove_all = |share: &&[DirEntry]| {
        share.iter().for_each(remove);
        Ok(())
    };
    while_the_disk_works(&Vec::from_iter(entries.chunks(SHARE)), remove_all).ok();
}

impl Tree {
    /// Makes it durable that `paths` are there or not, and with `bytes` what they hold.
    pub fn flush<'p>(&self, paths: impl Iterator<Item = &'p RepoPath>, bytes: bool) -> Result<()> {
        let paths = Vec::from_iter(paths);
        if is_wholesale(paths.len()) { self.flush_disk() } else { self.flush_each(paths.into_iter(), bytes) }
    }

    /// The same, one by one, so it also reaches those on other disks than the root's.
    pub fn flush_each<'p>(&self, paths: impl Iterator<Item = &'p RepoPath>, bytes: bool) -> Result<()> {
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
        while_the_disk_works(&shares, |(directory, names)| self.flush_in(directory, names))
    }

    fn flush_disk(&self) -> Result<()> {
        let top = self.directory(&RepoPath::default(), false)?;
        top.map_or(Ok(()), linux::flush_disk).map_err(failed("write", "."))
    }

    fn flush_in(&self, directory: &RepoPath, names: &[&[u8]]) -> Result<()> {
        let Some(handle) = self.directory(directory, false)? else { return Ok(()) };
        if names.is_empty() {
            return rustix::fs::fsync(handle).map_err(failed("write", directory));
        }
        // A pipe or a socket may have taken a file's place.
        let flush = |name| match rustix::fs::statat(&handle, name, rustix::fs::AtFlags::SYMLINK_NOFOLLOW) {
            Ok(it) if !rustix::fs::FileType::from_raw_mode(it.st_mode).is_file() => Ok(()),
            _ => tree::open_file(&handle, name)?.map_or(Ok(()), |file| file.sync_all()),
        };
        names
            .iter()
            .try_for_each(|name| flush(name).map_err(|cause| failed("write", join(directory, name))(cause)))
    }
}

/// Keeps the disk busy while a clone is writing, so that its last flush has little left to do.
#[derive(Default)]
pub struct WriteBehind(Option<JoinHandle<Result<()>>>);

impl WriteBehind {
    /// Starts another flush if the last has ended. It never waits for the disk.
    pub fn keep_up(&mut self, tree: &Arc<Tree>, files: usize) -> Result<()> {
        if is_wholesale(files) && self.0.as_ref().is_none_or(JoinHandle::is_finished) {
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
