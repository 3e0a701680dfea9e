//! Decides what a sync does with each file, and writes the new versions aside. It changes nothing in the tree.

use std::io;
use std::os::fd::OwnedFd;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Client;
use ogv_core::api::Content;
use ogv_core::{Entry, FileId, Hash, Mode, RepoPath, Result};
use ogv_edit::{Grain, merge};
use rayon::prelude::*;
use rustix::fs::{self, AtFlags};

use crate::WorkingCopy;
use crate::apply::{Old, Step, staged_name};
use crate::changes::{Was, hash_of};
use crate::checkout::{excuse, write_blob};
use crate::index::Tracked;
use crate::tree;
use crate::upload::is_large;

const CLASH: &str = "your changes clash with newer ones; land it to record the conflict";
const GONE_THERE: &str = "you changed it, and it is gone from the tree; land it to record the conflict";
const GONE_HERE: &str = "you deleted or moved it, and others changed it; land that, or sync with --discard";

/// A file that may differ between the index and the new cut.
pub struct Candidate {
    pub file: FileId,
    /// At the new cut, if it belongs in this working copy.
    pub entry: Option<Entry>,
    pub here: Option<(Tracked, RepoPath)>,
    pub moved_from: Option<RepoPath>,
    pub discard: bool,
}

pub enum Verdict {
    /// The disk needs no change, and the index gets this.
    Record {
        tracked: Option<Tracked>,
        moved_from: Option<RepoPath>,
    },
    Step(Box<Step>),
    Leave(String),
}

/// Where a step's bytes come from.
enum Source {
    Theirs,
    Ours,
    Both,
}

struct Judged {
    candidate: Candidate,
    content: Content,
    verdict: Verdict,
    /// For a step, with the mode that the file gets on the disk.
    source: Option<(Source, Mode)>,
}

impl WorkingCopy {
    pub(crate) fn judge_removal(&self, candidate: &Candidate) -> Result<Verdict> {
        let forget = Verdict::Record { tracked: None, moved_from: None };
        let Some(old) = self.old(candidate)? else { return Ok(forget) };
        Ok(match old.edited || candidate.moved_from.is_some() {
            true => Verdict::Leave(GONE_THERE.into()),
            false => Verdict::Step(Box::new(Step {
                file: candidate.file,
                old: Some(old),
                new: None,
                staged: None,
                moved_from: None,
            })),
        })
    }

    fn old(&self, candidate: &Candidate) -> Result<Option<Old>> {
        let Some((tracked, path)) = &candidate.here else { return Ok(None) };
        Ok(self.tree.hash(path)?.map(|(local, hash)| {
            let mode = self.tree.mode(local.mode, tracked.mode);
            let edited = !candidate.discard && (mode, hash) != (tracked.mode, tracked.hash);
            Old { path: path.clone(), mode, hash, edited }
        }))
    }

    /// Judges files that are in the tree at the new cut, and stages those that get a step.
    pub(crate) async fn stage(
        &self,
        exact: &Client,
        staging: &OwnedFd,
        batch: Vec<(Candidate, Content)>,
    ) -> Result<Vec<(Candidate, Verdict)>> {
        let judge = |(candidate, content): (Candidate, Content)| {
            let (verdict, source) = self.judge(&candidate, hash_of(&content))?;
            Ok(Judged { candidate, content, verdict, source })
        };
        let mut judged: Vec<Judged> = batch.into_par_iter().map(judge).collect::<Result<_>>()?;
        let to_merge = judged.iter_mut().filter(|each| matches!(each.source, Some((Source::Both, _))));
        self.merge_all(exact, to_merge.collect()).await?;
        stream::iter(&mut judged)
            .map(Ok)
            .try_for_each_concurrent(4, |each| async move {
                if let (Some((Source::Theirs, mode)), Content::Blob(blob)) = (&each.source, &each.content) {
                    let written =
                        write_blob(exact, staging, &staged_name(each.candidate.file), *mode, blob).await?;
                    each.excuse(written.map(drop))?;
                }
                Result::<()>::Ok(())
            })
            .await?;
        judged.par_iter_mut().try_for_each(|each| self.write_staged(staging, each))?;
        Ok(judged.into_iter().map(|each| (each.candidate, each.verdict)).collect())
    }

    fn judge(&self, candidate: &Candidate, hash: Hash) -> Result<(Verdict, Option<(Source, Mode)>)> {
        let Candidate { file, entry, here, moved_from, discard } = candidate;
        let Entry { path, mode } = entry.clone().expect("only files in the tree are fetched");
        let new = Tracked { file: *file, mode, hash, stamp: None };
        let step = |old, path, moved_from| {
            Verdict::Step(Box::new(Step {
                file: *file,
                old,
                new: Some((path, new)),
                staged: Some(hash),
                moved_from,
            }))
        };
        let leave = |reason: &str| Ok((Verdict::Leave(reason.into()), None));
        let Some((tracked, place)) = here.as_ref().filter(|_| !discard) else {
            return Ok((step(self.old(candidate)?, path, None), Some((Source::Theirs, mode))));
        };
        let (path, moved_from) = match moved_from {
            Some(from) if *from == path => (place.clone(), Some(path)),
            Some(_) if *place != path => return leave(CLASH),
            _ => (path, None),
        };
        if (place, tracked.mode, tracked.hash) == (&path, mode, hash) {
            return Ok((Verdict::Record { tracked: Some(*tracked), moved_from }, None));
        }
        let Some(old) = self.old(candidate)? else { return leave(GONE_HERE) };
        let on_disk = if old.mode == tracked.mode { mode } else { old.mode };
        let links = [tracked.mode, old.mode, mode].iter().filter(|mode| **mode == Mode::Symlink).count();
        let source = match () {
            () if !old.edited || (old.mode, old.hash) == (mode, hash) => Source::Theirs,
            () if links == 1 && (tracked.mode, tracked.hash) != (mode, hash) || links == 2 => {
                return leave(CLASH);
            }
            () if old.hash == tracked.hash || old.hash == hash => Source::Theirs,
            () if hash == tracked.hash => Source::Ours,
            () if links > 0 => return leave(CLASH),
            () => Source::Both,
        };
        let same_bytes = matches!(source, Source::Ours) || old.hash == hash;
        if same_bytes && (&old.path, old.mode) == (&path, on_disk) {
            return Ok((Verdict::Record { tracked: Some(new), moved_from }, None));
        }
        Ok((step(Some(old), path, moved_from), Some((source, on_disk))))
    }

    /// Puts the merged bytes in place of each one's content, or leaves the file if there are none.
    async fn merge_all(&self, client: &Client, mut files: Vec<&mut Judged>) -> Result<()> {
        let was = |(tracked, place): (Tracked, RepoPath)| Was {
            entry: Entry { path: place.clone(), mode: tracked.mode },
            place,
            tracked,
        };
        let olds = Vec::from_iter(files.iter().filter_map(|each| each.candidate.here.clone().map(was)));
        let bases = self.bases(client, &olds).await?;
        files.par_iter_mut().zip(olds).zip(bases).try_for_each(|((each, was), base)| {
            let small = self.tree.look(&was.place)?.is_some_and(|local| !is_large(local.stamp.size));
            let ours = if small { self.tree.read(&was.place)? } else { None };
            let merged = match (base, ours, &each.content, &mut each.verdict) {
                (Content::Text(base), Some(ours), Content::Text(theirs), Verdict::Step(step)) => {
                    // The step must check for the very bytes that went into the merge.
                    step.old.iter_mut().for_each(|old| old.hash = Hash::of(&ours));
                    let merged = merge(&base, &ours, theirs, Grain::Apart);
                    step.staged = merged.as_deref().map(Hash::of);
                    merged
                }
                _ => None,
            };
            match merged {
                Some(merged) => each.content = Content::Text(Bytes::from(merged)),
                None => each.leave(CLASH.into()),
            }
            Ok(())
        })
    }

    fn write_staged(&self, staging: &OwnedFd, each: &mut Judged) -> Result<()> {
        let (Some((source, mode)), Verdict::Step(step)) = (&each.source, &mut each.verdict) else {
            return Ok(());
        };
        let (name, mode) = (staged_name(step.file), *mode);
        let written = match (source, &each.content, &mut step.old) {
            (Source::Ours, _, Some(old)) => match self.tree.reader(&old.path)? {
                Some((_, reader)) => copy(reader, staging, &name, mode)
                    .map(|hash| (old.hash, step.staged) = (hash, Some(hash))),
                None => Err(rustix::io::Errno::NOENT.into()),
            },
            (_, Content::Text(text), _) => tree::write(staging, &name, mode, text).map(drop),
            (_, Content::Blob(_), _) => Ok(()),
        };
        if let (Ok(()), Some(old)) = (&written, &step.old)
            && let Some(kept) = self.tree.permissions(&old.path, mode)?
        {
            // A disk that refuses this has no permissions to keep.
            fs::chmodat(staging, &name[..], kept, AtFlags::empty()).ok();
        }
        each.excuse(written)
    }
}

impl Judged {
    fn leave(&mut self, reason: String) {
        (self.verdict, self.source) = (Verdict::Leave(reason), None);
    }

    fn excuse(&mut self, written: io::Result<()>) -> Result<()> {
        if let (Err(cause), Some(entry)) = (written, &self.candidate.entry) {
            self.leave(excuse(cause, &entry.path)?);
        }
        Ok(())
    }
}

/// Returns the hash of the copy.
fn copy(mut from: tree::Reader, parent: &OwnedFd, name: &[u8], mode: Mode) -> io::Result<Hash> {
    if mode == Mode::Symlink {
        let mut target = Vec::new();
        from.read_to_end(&mut target)?;
        tree::write(parent, name, mode, &target)?;
    } else {
        io::copy(&mut from, &mut tree::create(parent, name, mode)?)?;
    }
    tree::hash(tree::reader(parent, name, mode)?)
}
