//! Nothing in an empty directory says that it is a mount point. So a node's folder notes the volume that its data was on.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use ogv_core::fail;
use serde::{Deserialize, Serialize};

use crate::files;

const NOTE: &str = "volume.toml";

#[derive(PartialEq, Serialize, Deserialize)]
struct Note {
    data: PathBuf,
    mounted_at: PathBuf,
}

/// Mounts are told by their devices, since a service's sandbox may bind the directory onto itself.
fn device(path: &Path) -> Option<u64> {
    fs::metadata(path).ok().map(|it| it.dev())
}

fn is_mounted(path: &Path) -> bool {
    device(path).is_some_and(|own| path.parent().and_then(device).is_some_and(|above| above != own))
}

fn noted(folder: &Path) -> Option<Note> {
    files::read_toml(&folder.join(NOTE)).ok()
}

/// Refuses a data directory whose volume would hide what the node saves there.
pub fn require_mounted(data: &Path, folder: &Path) -> Result<()> {
    let data = std::path::absolute(data)?;
    if let Some(note) = noted(folder).filter(|it| it.data == data && !is_mounted(&it.mounted_at)) {
        fail!(
            Invalid, "{} was on a volume at {}, which is not mounted", data.display(), note.mounted_at.display();
            "mount it. If it is gone for good, run this command once with `--new-disk`"
        );
    }
    Ok(())
}

/// Notes where the data directory is now. A folder that cannot be written stays as it is, and so does the note of
/// another directory, unless this one is on a volume too.
pub fn note(data: &Path, folder: &Path) -> Result<()> {
    let mounted_at = data.canonicalize()?.ancestors().find(|it| is_mounted(it)).map(Path::to_owned);
    let (data, is_apart) = (std::path::absolute(data)?, device(data) != device(folder));
    let is_about_it = noted(folder).is_some_and(|it| it.data == data);
    match mounted_at.filter(|_| is_apart).map(|mounted_at| Note { data, mounted_at }) {
        note if note == noted(folder) || note.is_none() && !is_about_it => {}
        Some(note) => _ = files::write_toml(&folder.join(NOTE), &note),
        None => _ = fs::remove_file(folder.join(NOTE)),
    }
    Ok(())
}
