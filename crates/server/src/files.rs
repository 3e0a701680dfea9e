//! The small files that describe a node or a cluster: versioned, private, and replaced whole.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use ogv_core::{SignedLayout, codec, fail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT: u8 = 1;

#[derive(Deserialize)]
struct Versioned {
    format: u8,
}

fn check_format(format: u8) -> Result<()> {
    if format != FORMAT {
        fail!(UnsupportedVersion, "format {format} is not supported: this release has {FORMAT}; upgrade ogv");
    }
    Ok(())
}

fn reading<T>(path: &Path, read: impl FnOnce() -> Result<T>) -> Result<T> {
    read().with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    reading(path, || {
        let mut table: toml::Table = fs::read_to_string(path)?.parse()?;
        check_format(table.clone().try_into::<Versioned>()?.format)?;
        table.remove("format");
        Ok(table.try_into()?)
    })
}

/// Refuses a file that others can read, as a careless copy leaves it.
pub fn read_secret<T: DeserializeOwned>(path: &Path) -> Result<T> {
    if ogv_net::is_open_to_others(&reading(path, || Ok(path.metadata()?))?) {
        fail!(Forbidden, "{0} holds secrets, and others can read it; run `chmod 600 {0}`", path.display());
    }
    read_toml(path)
}

pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, format!("format = {FORMAT}\n{}", toml::to_string(value)?).as_bytes())
}

pub fn read_layout(path: &Path) -> Result<SignedLayout> {
    reading(path, || {
        let bytes = fs::read(path)?;
        let (format, encoded) = bytes.split_first().unwrap_or((&FORMAT, &[]));
        check_format(*format)?;
        match codec::decode::<SignedLayout>(encoded) {
            Ok(layout) if layout.signature_holds() => Ok(layout),
            _ => fail!(Corrupt, "the layout is damaged; copy another node's"),
        }
    })
}

pub fn write_layout(path: &Path, layout: &SignedLayout) -> Result<()> {
    write(path, &codec::encode(&(FORMAT, layout)))
}

/// Durably replaces a file with one that only its owner can read.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let replace = || -> Result<()> {
        let directory = path.parent().context("it has no directory")?;
        let mut draft = tempfile::NamedTempFile::new_in(directory)?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        sync_directory(directory)
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

pub fn sync_directory(directory: &Path) -> Result<()> {
    Ok(File::open(directory)?.sync_all()?)
}

pub fn make_private_directory(path: &Path) -> Result<()> {
    let made = ogv_disk::make_directories(path, 0o700);
    made.with_context(|| format!("cannot make the directory {}", path.display()))
}

/// Whether a directory holds nothing but what a fresh file system or an interrupted [`write`] leaves.
pub fn is_blank(directory: &Path) -> Result<bool> {
    for entry in directory.read_dir()? {
        let name = entry?.file_name();
        if name != "lost+found" && !name.as_encoded_bytes().starts_with(b".tmp") {
            return Ok(false);
        }
    }
    Ok(true)
}
