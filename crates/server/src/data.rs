//! A data directory belongs to one node of one cluster, and to one process at a time.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use ogv_core::{Layout, NodeId, fail};
use serde::{Deserialize, Serialize};

use crate::files;

pub const OWNER: &str = "owner.toml";
/// No start of a node writes it. The node's folder has a copy of the newest.
const NEW_DISK: &str = "new-disk";
/// A process that is ending may close thousands of connections before it lets go of the directory.
const LOCK_WAIT: Duration = Duration::from_secs(2);

#[derive(PartialEq, Serialize, Deserialize)]
struct Owner {
    cluster: String,
    node: String,
}

/// Makes the directory if it is missing. It is ours until the file is closed, or the process ends.
pub fn claim(directory: &Path, layout: &Layout, id: NodeId) -> Result<File> {
    files::make_private_directory(directory)?;
    let (lock, shown) = (File::open(directory)?, directory.display());
    let began = Instant::now();
    while let Err(error) = lock.try_lock() {
        match error {
            TryLockError::WouldBlock if began.elapsed() < LOCK_WAIT => std::thread::sleep(LOCK_WAIT / 100),
            TryLockError::WouldBlock => fail!(Unavailable, "another process is using {shown}; stop it first"),
            other => return Err(other.into()),
        }
    }
    make_own(directory, layout, id).map(|()| lock)
}

/// Fails unless the directory is this node's, or was blank.
fn make_own(directory: &Path, layout: &Layout, id: NodeId) -> Result<()> {
    let shown = directory.display();
    let own = Owner { cluster: format!("{:016x}", layout.cluster.0), node: layout.node(id).name.clone() };
    let advice = "give this node its own directory, or an empty one";
    if files::is_blank(directory)? {
        files::write_toml(&directory.join(OWNER), &own)?;
    } else if !directory.join(OWNER).try_exists()? {
        fail!(Invalid, "{shown} holds other files, and no {OWNER}; {advice}");
    }
    match files::read_toml::<Owner>(&directory.join(OWNER))? {
        found if found == own => Ok(()),
        found if found.cluster == own.cluster => {
            fail!(Invalid, "{shown} holds the data of node {}, not of {}; {advice}", found.node, own.node)
        }
        found => {
            fail!(WrongRepository, "{shown} holds the data of another cluster, {}; {advice}", found.cluster)
        }
    }
}

/// Claims the directory, and notes that it is no stand-in for a volume that is not mounted.
pub fn call_new(directory: &Path, layout: &Layout, id: NodeId) -> Result<()> {
    let _claim = claim(directory, layout, id)?;
    files::write(&directory.join(NEW_DISK), &[])
}

/// The same for a node that has a `folder`, and may have had another directory called new. That mark no longer counts, as it
/// may be on the mount point beneath this volume. The node may be running.
pub fn call_new_instead(directory: &Path, folder: &Path, layout: &Layout, id: NodeId) -> Result<()> {
    let has_owner = || directory.join(OWNER).try_exists();
    // A node that is starting may get the lock first. It keeps that, and writes the owner.
    if !has_owner()?
        && let Err(cause) = claim(directory, layout, id)
        && !has_owner()?
    {
        return Err(cause);
    }
    make_own(directory, layout, id)?;
    let mark = format!("{:016x}\n", rand::random::<u64>());
    if let Err(cause) = files::write(&folder.join(NEW_DISK), mark.as_bytes()) {
        fail!(
            Io, "the disk is not marked, as the node's folder must record which mark is the newest: {cause:#}";
            "run this with the folder writable, and keep the file `{NEW_DISK}` that it leaves there"
        );
    }
    files::write(&directory.join(NEW_DISK), mark.as_bytes())
}

fn mark_in(directory: &Path) -> Option<Vec<u8>> {
    fs::read(directory.join(NEW_DISK)).ok()
}

pub fn is_called_new(directory: &Path, folder: &Path) -> Result<bool> {
    Ok(directory.join(NEW_DISK).try_exists()?
        && mark_in(folder).is_none_or(|newest| mark_in(directory) == Some(newest)))
}

/// Whether a node has ever run on this directory. It keeps its layout there from its first start.
pub fn has_served(directory: &Path) -> bool {
    directory.join(crate::config::LAYOUT).exists()
}

/// Whether a process is using it now.
pub fn is_claimed(directory: &Path) -> bool {
    File::open(directory).is_ok_and(|lock| lock.try_lock_shared().is_err())
}
