//! The branches of this clone's pushes to main, so that the next push closes one that was cut short.
//!
//! Each has an empty file, which is locked while its push runs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use ogv_client::Client;
use ogv_core::Result;

use super::{FOR_MAIN, branch};

fn folder(clone: &Path) -> PathBuf {
    clone.join("ogv-pushes")
}

/// Notes a push by way of the branch `name`, which runs for as long as the file is open.
pub fn begin(clone: &Path, name: &str) -> Result<File> {
    let path = folder(clone).join(name.trim_start_matches(FOR_MAIN));
    fs::create_dir_all(folder(clone))?;
    loop {
        let file = File::create(&path)?;
        file.lock_shared()?;
        // Another push may have removed it before the lock.
        if path.exists() {
            return Ok(file);
        }
    }
}

/// Closes those whose push has ended.
pub async fn close(client: &Client, clone: &Path) -> Result<()> {
    for entry in fs::read_dir(folder(clone)).into_iter().flatten().flatten() {
        let Some(_lock) = File::open(entry.path()).ok().filter(|it| it.try_lock().is_ok()) else { continue };
        let name = format!("{FOR_MAIN}{}", entry.file_name().to_string_lossy());
        let closing = async {
            match branch(client, &name).await?.facts().open {
                Some(_) => client.close_branch(&name, None, "").await.map(drop),
                None => Ok(()),
            }
        };
        match closing.await {
            Err(cause) if cause.retryable() => return Err(cause),
            _ => fs::remove_file(entry.path())?,
        }
    }
    Ok(())
}
