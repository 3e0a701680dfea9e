//! Runs a user's merge command on three versions of a file.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use ogv_client::{Tool, Versions};
use ogv_core::{RepoPath, Result, fail};

use crate::output::shell;

/// The shell's statuses for a command that cannot be run, and for one that is not found.
const NOT_RUN: [i32; 2] = [126, 127];

pub fn of(command: &str) -> Tool {
    let command: Arc<str> = command.into();
    Arc::new(move |path, versions| {
        let command = command.clone();
        let merging = tokio::task::spawn_blocking(move || run(&command, &path, &versions));
        merging.map(|merged| merged.map_err(std::io::Error::from)?).boxed()
    })
}

/// What `command` wrote to `$MERGED`, or `None` if it gave up. Paths reach it only as variables.
pub fn run(command: &str, path: &RepoPath, versions: &Versions) -> Result<Option<Bytes>> {
    let dir = tempfile::tempdir()?;
    let name = OsStr::from_bytes(path.as_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default());
    let mut tool = shell(command);
    let inputs =
        [("BASE", Some(&versions.base)), ("OURS", Some(&versions.ours)), ("THEIRS", Some(&versions.theirs))];
    for (variable, bytes) in inputs.into_iter().chain([("MERGED", None)]) {
        // Each keeps the file's own name, by which tools tell its language.
        let folder = dir.path().join(variable);
        fs::create_dir(&folder)?;
        bytes.map(|bytes| fs::write(folder.join(name), bytes)).transpose()?;
        tool.env(variable, folder.join(name));
    }
    let status =
        tool.env("OGV_PATH", OsStr::from_bytes(path.as_bytes())).stdout(std::io::stderr()).status()?;
    let merged = dir.path().join("MERGED").join(name);
    match status.code() {
        Some(0) if merged.exists() => Ok(Some(fs::read(merged)?.into())),
        Some(0) => fail!(Invalid, "the merge command wrote no result"; "have it write to \"$MERGED\""),
        Some(code) if NOT_RUN.contains(&code) => {
            fail!(Invalid, "{command:?} could not be run"; "check its spelling")
        }
        _ => Ok(None),
    }
}
