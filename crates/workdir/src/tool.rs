//! `sync --tool`: has the user's command merge the files that clash.
//!
//! A merge may be an hour's work by hand. So the tool runs only for files that the sync will bring, and each result is
//! kept in `.ogv/merged` until it is in its file. A sync that meets the same three versions of that file takes it from there.

use std::fs;

use bytes::Bytes;
use ogv_core::{Error, FileId, Hash, RepoPath, Result, codec};
use ogv_edit::Versions;
use rustix::fs::AtFlags;

use crate::access::Access;
use crate::stage::{Candidate, Verdict};
use crate::step::{Step, staged_name};
use crate::sync_to::MergeTool;
use crate::tree::{self, Local, failed};
use crate::{Skipped, WorkingCopy};

const DIRECTORY: &str = "merged";

/// A result of the tool's, and its name in `.ogv`.
pub struct Kept {
    file: FileId,
    path: RepoPath,
    name: String,
}

impl WorkingCopy {
    /// Stages the tool's results in place of markers. One at a time, as it may ask the user.
    pub(crate) fn run_tool(
        &self,
        tool: &MergeTool,
        verdicts: &mut [(Candidate, Verdict)],
        kept: &mut Vec<Kept>,
    ) -> Result<()> {
        for (candidate, verdict) in verdicts {
            let (Some(versions), Verdict::Step(step)) = (candidate.clash.take(), verdict) else { continue };
            let hashes = [&versions.base, &versions.ours, &versions.theirs].map(|it| Hash::of(it));
            let (path, name) = (
                candidate.path(),
                format!("{DIRECTORY}/{}", Hash::of(&codec::encode(&(step.file, hashes))).short()),
            );
            let merged = match self.home.read(&name)? {
                Some(merged) => merged.into(),
                None => match checked(tool, &path, &versions) {
                    Ok(Some(merged)) => merged,
                    // A command that has worked before is not mistyped, so this is the user giving up.
                    Err(cause) if kept.is_empty() => return Err(cause),
                    _ => continue,
                },
            };
            fs::create_dir_all(self.home.file(DIRECTORY)).map_err(failed("create", ".ogv/merged"))?;
            self.home.write(&name, &merged)?;
            kept.push(Kept { file: step.file, path, name });
            self.restage(step, &versions, &merged)?;
            candidate.trouble = None;
        }
        Ok(())
    }

    fn restage(&self, step: &mut Step, versions: &Versions, merged: &[u8]) -> Result<()> {
        let (staging, name) = (self.staging()?, staged_name(step.file));
        let replace = || -> std::io::Result<()> {
            let stat = rustix::fs::statat(&staging, &name[..], AtFlags::SYMLINK_NOFOLLOW)?;
            let local = Local::of(&stat).ok_or(std::io::ErrorKind::InvalidData)?;
            let access = Access::of(&staging, &name, local.mode)?.unwrap_or_default();
            rustix::fs::unlinkat(&staging, &name[..], AtFlags::empty())?;
            tree::write(&staging, &name, local.mode, merged)?;
            access.give(&staging, &name).map(drop)
        };
        replace().map_err(failed("write", ".ogv/staged"))?;
        step.put_merge(versions, merged);
        Ok(())
    }

    /// Removes the results that are in their files now, and says where the others are.
    pub(crate) fn tidy_merges(&self, kept: &[Kept]) -> Vec<Skipped> {
        let mut notes = Vec::new();
        for Kept { file, path, name } in kept {
            if self.state.seen(*file) == Some(&self.state.token) {
                fs::remove_file(self.home.file(name)).ok();
            } else {
                let reason = format!("your merge could not be put in its place, and is in .ogv/{name}");
                notes.push(Skipped { path: path.clone(), reason });
            }
        }
        notes
    }
}

fn checked(tool: &MergeTool, path: &RepoPath, versions: &Versions) -> Result<Option<Bytes>> {
    tool(path, versions)?.map(|merged| versions.check_merge(&merged).map(|()| merged)).transpose()
}

/// For a sync that fails after the tool has run.
pub fn with_kept(kept: &[Kept], cause: Error) -> Error {
    if kept.is_empty() {
        return cause;
    }
    cause.with_hint("your merges are kept in .ogv/merged, and the same command takes them from there")
}
