//! The `git` program's own answers.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use ogv_core::{Mode, RepoPath};
use ogv_git::ObjectId;

pub struct Oracle(pub PathBuf);

/// Each file's mode, and Git's hash of its bytes.
pub type Listing = BTreeMap<RepoPath, (Mode, ObjectId)>;

impl Oracle {
    pub fn output(&self, arguments: &[impl AsRef<OsStr>]) -> Result<Output> {
        Command::new("git").arg("-C").arg(&self.0).args(arguments).output().context("cannot run git")
    }

    pub fn run(&self, arguments: &[impl AsRef<OsStr>]) -> Result<Vec<u8>> {
        let output = self.output(arguments)?;
        ensure!(output.status.success(), "git failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(output.stdout)
    }

    /// The ids on each line of a command's output.
    pub fn ids(&self, arguments: &[&str]) -> Result<Vec<Vec<ObjectId>>> {
        let text = String::from_utf8(self.run(arguments)?)?;
        text.lines().map(|line| line.split(' ').map(|id| Ok(id.parse()?)).collect()).collect()
    }

    /// The files of a commit or tree that ogv can carry.
    pub fn listing(&self, id: ObjectId) -> Result<Listing> {
        let mut files = Listing::new();
        for line in self.run(&["ls-tree", "-rz", &id.to_string()])?.split(|&byte| byte == 0) {
            let Some(tab) = line.iter().position(|&byte| byte == b'\t') else { continue };
            let fields = Vec::from_iter(str::from_utf8(&line[..tab])?.split(' '));
            let mode = match fields[0] {
                "100644" => Mode::File,
                "100755" => Mode::Executable,
                "120000" => Mode::Symlink,
                _ => continue,
            };
            let path = RepoPath::new(&line[tab + 1..]);
            if path.check().is_ok() {
                files.insert(path, (mode, fields[2].parse()?));
            }
        }
        Ok(files)
    }
}

pub fn blob_id(like: ObjectId, bytes: &[u8]) -> Result<ObjectId> {
    Ok(gix::objs::compute_hash(like.kind(), gix::objs::Kind::Blob, bytes)?)
}

pub fn differences<'a>(ours: &'a Listing, theirs: &'a Listing) -> Vec<&'a RepoPath> {
    let paths = ours.keys().chain(theirs.keys().filter(|path| !ours.contains_key(*path)));
    paths.filter(|path| ours.get(*path) != theirs.get(*path)).collect()
}

pub fn share(part: usize, whole: usize) -> String {
    format!("{part} ({:.2}%)", 100.0 * part as f64 / whole.max(1) as f64)
}
