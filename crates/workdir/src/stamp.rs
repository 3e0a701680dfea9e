//! Tells from a file's times that it has not changed, so that it need not be read.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::SystemTime;

use ogv_core::Result;
use rustix::fs::{self, Stat};
use serde::{Deserialize, Serialize};

/// What changes whenever a file or directory does, provided that the disk's clock has moved on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub size: u64,
    #[serde(with = "postcard::fixint::le")]
    modified: i64,
    #[serde(with = "postcard::fixint::le")]
    changed: i64,
    pub inode: u64,
}

/// A reading of the disk's own clock, which may be coarser than the system's, or another machine's.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct DiskTime(i64);

impl DiskTime {
    pub fn now(scratch: &File) -> Result<Self> {
        let now = fs::Timespec { tv_sec: 0, tv_nsec: fs::UTIME_NOW };
        let touched = fs::futimens(scratch, &fs::Timestamps { last_access: now, last_modification: now });
        let stat = touched.and_then(|()| fs::fstat(scratch)).map_err(io::Error::from)?;
        Ok(Self(Stamp::of(&stat).changed))
    }

    pub fn second(self) -> i64 {
        self.0.div_euclid(1_000_000_000)
    }

    /// When a file was made, on a disk that records that. Moving or changing it does not alter this.
    pub fn of_birth(file: &Path) -> Option<Self> {
        let born = file.symlink_metadata().ok()?.created().ok()?;
        Some(Self(born.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_nanos() as i64))
    }
}

impl Stamp {
    #[allow(clippy::unnecessary_cast, reason = "the fields' types depend on the platform")]
    pub fn of(stat: &Stat) -> Self {
        let nanos = |seconds: i64, nanos: i64| seconds.wrapping_mul(1_000_000_000).wrapping_add(nanos);
        Self {
            size: stat.st_size as u64,
            modified: nanos(stat.st_mtime as i64, stat.st_mtime_nsec as i64),
            changed: nanos(stat.st_ctime as i64, stat.st_ctime_nsec as i64),
            inode: stat.st_ino as u64,
        }
    }

    /// The nanoseconds from when the file was last written or renamed until `time`.
    pub fn age(self, time: DiskTime) -> i64 {
        time.0.saturating_sub(self.changed)
    }

    /// When the file was last written, by its own account, in milliseconds.
    pub fn written_ms(self) -> u64 {
        (self.modified / 1_000_000).max(0) as u64
    }

    /// This stamp, if it vouches for bytes read after `time`. One from the same tick does not: the file
    /// could be written again without changing it.
    pub fn settled(self, time: DiskTime) -> Option<Self> {
        (self.changed.max(self.modified) < time.0).then_some(self)
    }
}
