//! Runs a user's merge command on three versions of a file.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use ogv_client::{Tool, Versions};
use ogv_core::{RepoPath, Result, fail};

use crate::output::shell;
use crate::tester::on_closing;

/// The shell's statuses for a command that cannot be run, and for one that is not found.
const NOT_RUN: [i32; 2] = [126, 127];

pub fn of(command: &str) -> Tool {
    tool(command, Command::status)
}

/// For a bot. The command gets no terminal, and ends with this process.
pub fn unattended(command: &str) -> Tool {
    tool(command, |tool| {
        let mut child = tool.stdin(Stdio::null()).process_group(0).spawn()?;
        let mut killer = on_closing(r#"kill -KILL "-$1""#, child.id().to_string())?;
        let status = child.wait();
        killer.wait().and(status)
    })
}

type Runner = fn(&mut Command) -> std::io::Result<ExitStatus>;

fn tool(command: &str, runner: Runner) -> Tool {
    let command: Arc<str> = command.into();
    Arc::new(move |path, versions| {
        let command = command.clone();
        // The runtime would wait for a thread of its own before it ends.
        let (done, merging) = futures::channel::oneshot::channel();
        std::thread::spawn(move || done.send(run_by(runner, &command, &path, &versions)).ok());
        merging.map(|merged| merged.map_err(std::io::Error::other)?).boxed()
    })
}

/// What `command` wrote to `$MERGED`, or `None` if it gave up. Paths reach it only as variables.
pub fn run(command: &str, path: &RepoPath, versions: &Versions) -> Result<Option<Bytes>> {
    run_by(Command::status, command, path, versions)
}

fn run_by(runner: Runner, command: &str, path: &RepoPath, versions: &Versions) -> Result<Option<Bytes>> {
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
    let status = runner(tool.env("OGV_PATH", OsStr::from_bytes(path.as_bytes())).stdout(std::io::stderr()))?;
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
