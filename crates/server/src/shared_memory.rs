//! A directory in the machine's memory, which outlasts a node's process and is in no copy of its disk.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use ogv_core::{Layout, NodeId};
use ogv_disk::{Disk, RealDisk};

use crate::{Config, files};

const ROOT: &str = "/dev/shm";
const TMPFS: u64 = 0x0102_1994;
/// The data directory of which it tells.
const DATA: &str = "data";
/// A random name for the node's last start, which is in its folder too. If the two differ, the node has run without this
/// directory, and what is here is out of date.
const START: &str = "last-start";
/// What a node has left there is removed once it is this old, if that node does not run.
const KEPT: Duration = Duration::from_secs(24 * 3600);

/// For a node that may have run without noting that.
pub fn forget_last_start(folder: &Path) {
    fs::remove_file(folder.join(START)).ok();
}

/// It is in use until the file is closed. A node can do without.
pub fn open(config: &Config, layout: &Layout, id: NodeId) -> Result<(Arc<dyn Disk>, File)> {
    let start_in = |directory: &Path| fs::read(directory.join(START)).unwrap_or_default();
    let last_start = start_in(&config.folder);
    let noted =
        files::write(&config.folder.join(START), format!("{:016x}\n", rand::random::<u64>()).as_bytes());

    let user = rustix::process::geteuid().as_raw();
    ensure!(rustix::fs::statfs(ROOT)?.f_type as u64 == TMPFS, "{ROOT} is not in memory");
    let all = Path::new(ROOT).join(format!("ogv-{user}"));
    files::make_private_directory(&all)?;
    let found = all.symlink_metadata()?;
    ensure!(found.uid() == user && found.mode() & 0o077 == 0, "{} is not private", all.display());

    let (own, data) = (all.join(format!("{:016x}-{}", layout.cluster.0, id.0)), config.data.canonicalize()?);
    let is_current = noted.is_ok()
        && !last_start.is_empty()
        && start_in(&own) == last_start
        && fs::read(own.join(DATA)).is_ok_and(|it| it == data.as_os_str().as_bytes());
    if !is_current && own.try_exists()? {
        fs::remove_dir_all(&own)?;
    }
    // A folder that cannot be written could not show a run elsewhere.
    noted?;
    files::make_private_directory(&own)?;
    let lock = File::open(&own)?;
    lock.lock_shared()?;
    if !own.join(DATA).try_exists()? {
        files::write(&own.join(DATA), data.as_os_str().as_bytes())?;
    }
    files::write(&own.join(START), &start_in(&config.folder))?;
    all.read_dir()?.flatten().for_each(|other| _ = remove_if_abandoned(&other.path()));
    Ok((Arc::new(RealDisk::new(&own)?), lock))
}

fn remove_if_abandoned(directory: &Path) -> Result<()> {
    let newest = directory.read_dir()?.filter_map(|it| it.ok()?.metadata().ok()?.modified().ok()).max();
    if newest.is_some_and(|it| it.elapsed().is_ok_and(|age| age > KEPT)) {
        let lock = File::open(directory)?;
        lock.try_lock()?;
        fs::remove_dir_all(directory)?;
    }
    Ok(())
}
