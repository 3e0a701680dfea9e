//! Nothing in an empty directory says that it is a mount point. So a node's folder notes the volume that its data was on.
//!
//! The note also shows whether release 0.6 has run the node since this one did, which nothing else outside the data does.
//! That release obeys a note as it is written here, but then replaces or removes it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::Result;
use ogv_core::fail;
use serde::{Deserialize, Serialize};

use crate::{files, shared_memory};

const NOTE: &str = "volume.toml";

/// Both are empty if the data is on no volume of its own.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Note {
    data: PathBuf,
    /// Spelt as `/a/b/../b`, whereas 0.6 writes `/a/b`.
    mounted_at: PathBuf,
}

impl Note {
    fn is_of_this_release(&self) -> bool {
        *self == Self::default() || self.mounted_at.components().any(|it| it == Component::ParentDir)
    }

    fn mount_point(&self) -> &Path {
        let mut ancestors = self.mounted_at.ancestors();
        ancestors.find(|it| it.ends_with("..")).and_then(Path::parent).unwrap_or(&self.mounted_at)
    }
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
    if let Some(note) = noted(folder).filter(|it| it.data == data && !is_mounted(it.mount_point())) {
        fail!(
            Invalid, "{} was on a volume at {}, which is not mounted", data.display(), note.mount_point().display();
            "mount it. If it is gone for good, run this command once with `--new-disk`"
        );
    }
    Ok(())
}

/// Notes where the data directory is now. A folder that cannot be written stays as it is, and so does the note of
/// another directory, unless this one is on a volume too.
pub fn note(data: &Path, folder: &Path) -> Result<()> {
    let found = noted(folder);
    if !found.as_ref().is_some_and(Note::is_of_this_release) {
        shared_memory::forget_last_start(folder);
    }
    let mounted_at = data.canonicalize()?.ancestors().find(|it| is_mounted(it)).map(Path::to_owned);
    let (data, is_apart) = (std::path::absolute(data)?, device(data) != device(folder));
    let spelt =
        |data, at: &Path| Note { data, mounted_at: at.join("..").join(at.file_name().unwrap_or_default()) };
    let note = match (mounted_at.filter(|_| is_apart), &found) {
        (Some(mounted_at), _) => spelt(data, &mounted_at),
        (None, Some(other)) if other.data != data && *other != Note::default() => {
            spelt(other.data.clone(), other.mount_point())
        }
        (None, _) => Note::default(),
    };
    if found.as_ref() != Some(&note) {
        files::write_toml(&folder.join(NOTE), &note).ok();
    }
    Ok(())
}
