//! What only Linux offers. Elsewhere it does nothing, or is never asked for.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;
use std::time::SystemTime;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// What all programs have written, and no disk has yet.
pub fn unwritten_bytes() -> Option<u64> {
    let figures = std::fs::read_to_string("/proc/meminfo").ok()?;
    let bytes = |name| {
        let figure = figures.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"))?;
        Some(figure.trim().parse::<u64>().ok()? << 10)
    };
    Some(bytes("Dirty:")? + bytes("Writeback:")?)
}

pub fn flush_disk(directory: OwnedFd) -> rustix::io::Result<()> {
    #[cfg(target_os = "linux")]
    return rustix::fs::syncfs(directory);
    #[cfg(not(target_os = "linux"))]
    Err(rustix::io::Errno::NOSYS)
}

/// Opens a path in one call, if no link and no mount is on its way. Whatever the error, the caller can walk it instead.
pub fn open_beneath(root: &OwnedFd, path: &[u8], flags: rustix::fs::OFlags) -> rustix::io::Result<OwnedFd> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{Mode, ResolveFlags, openat2};
        let way = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        openat2(root, if path.is_empty() { b"." } else { path }, flags, Mode::empty(), way)
    }
    #[cfg(not(target_os = "linux"))]
    Err(rustix::io::Errno::NOSYS)
}

/// Starts writing a file's bytes to the disk, so that flushing it later has little to wait for.
pub fn start_writing(file: &File) {
    #[cfg(target_os = "linux")]
    // SAFETY: it takes an open descriptor and numbers, and touches no memory.
    unsafe {
        libc::sync_file_range(std::os::fd::AsRawFd::as_raw_fd(file), 0, 0, libc::SYNC_FILE_RANGE_WRITE);
    }
}

/// Whether some program has this file open for writing. `file` is open for reading only. `None` if it is another
/// user's.
///
/// The system grants a lease for reading unless there is a writer. Network disks refuse it for reasons of their own.
#[cfg(target_os = "linux")]
pub fn has_writer(file: File) -> Option<bool> {
    // NFS, and two versions of SMB.
    const NETWORK_DISKS: [u32; 3] = [0x6969, 0xFF53_4D42, 0xFE53_4D42];
    const F_SETSIG: libc::c_int = 10;
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(&file);
    // SAFETY: both take an open descriptor and numbers, and touch no memory. The lease ends as the file is closed.
    let refused = unsafe {
        // A writer that comes meanwhile sends a signal. The usual one would end this process, and this one is ignored.
        libc::fcntl(descriptor, F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(descriptor, libc::F_SETLEASE, libc::F_RDLCK) != 0
    };
    match std::io::Error::last_os_error().kind() {
        _ if !refused
            || rustix::fs::fstatfs(file).is_ok_and(|disk| NETWORK_DISKS.contains(&(disk.f_type as u32))) =>
        {
            Some(false)
        }
        std::io::ErrorKind::PermissionDenied => None,
        cause => Some(cause == std::io::ErrorKind::WouldBlock),
    }
}

#[cfg(not(target_os = "linux"))]
pub fn has_writer(_: File) -> Option<bool> {
    Some(false)
}

/// tmpfs, ramfs and hugetlbfs.
const IN_MEMORY: [u32; 3] = [0x0102_1994, 0x8584_58F6, 0x9584_58F6];

pub fn is_in_memory(on_disk: impl AsFd) -> bool {
    rustix::fs::fstatfs(on_disk).is_ok_and(|disk| IN_MEMORY.contains(&(disk.f_type as u32)))
}

/// Whether a file on this disk can change and keep its times. A disk in memory maps a page writable as soon as it is
/// read, so a write through that mapping goes unnoticed.
///
/// An overlay does not say what lies beneath it, so that is tried with a file in `scratch`, a directory on it. One that
/// cannot be tried is not trusted.
pub fn hides_writes(on_disk: impl AsFd, scratch: Option<&Path>) -> bool {
    const OVERLAY: u32 = 0x794C_7630;
    match rustix::fs::fstatfs(on_disk).map(|disk| disk.f_type as u32) {
        _ if cfg!(not(target_os = "linux")) => false,
        Ok(OVERLAY) => !scratch.is_some_and(|it| shows_a_mapped_write(it).unwrap_or(false)),
        kind => kind.is_ok_and(|kind| IN_MEMORY.contains(&kind)),
    }
}

fn shows_a_mapped_write(directory: &Path) -> io::Result<bool> {
    let file = tempfile::tempfile_in(directory)?;
    file.write_all_at(&[0], 0)?;
    file.set_modified(SystemTime::UNIX_EPOCH)?;
    let rights = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the file has that one byte, no other program can name it, and the mapping is not used once it is removed.
    unsafe {
        let byte = mmap(std::ptr::null_mut(), 1, rights, MapFlags::SHARED, &file, 0)?.cast::<u8>();
        // As one instruction, they would fault as a write.
        byte.write_volatile(std::hint::black_box(byte.read_volatile()) + 1);
        munmap(byte.cast(), 1)?;
    }
    Ok(file.metadata()?.modified()? != SystemTime::UNIX_EPOCH)
}

/// As it was before this command wrote its first file.
pub(crate) static IS_QUIET: LazyLock<bool> =
    LazyLock::new(|| unwritten_bytes().is_some_and(|bytes| bytes < 32 << 20));

/// Call it for each file that has just been written, and will be flushed.
pub fn prepare_flush(file: &File) {
    if !*IS_QUIET {
        start_writing(file);
    }
}
