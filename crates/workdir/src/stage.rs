//! Decides what a sync does with each file, and writes the new versions aside. It changes nothing in the tree.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::OwnedFd;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Client;
use ogv_core::api::Content;
use ogv_core::{EditId, Entry, FileId, Hash, Mode, RepoPath, Result};
use ogv_edit::{Grain, Versions, merge, merge_with_markers, outlives_a_removal};
use rayon::prelude::*;

use crate::access::OTHER_GROUP;
use crate::changes::{Was, online};
use crate::checkout::{excuse, write_blob};
use crate::step::{Old, Step, staged_name};
use crate::sync_to::Merging;
use crate::tracked::{Tracked, hash_of};
use crate::upload::is_large;
use crate::{SyncTo, WorkingCopy, overlap, tree};

const CLASH: &str = "your changes clash with newer ones; `ogv sync --merge` merges them here, and a land records the conflict";
const GENERATED: &str = "it is a generated file, and there is a newer one; `ogv sync --merge` takes that, and you then generate it again";
const EQUAL: &str = "a change of yours equals a newer one; `ogv sync --merge` counts the two as one, and a land records the conflict";
const GONE_THERE: &str = "you changed it, and it is gone from the tree; land it to record the conflict";
const GONE_HERE: &str =
    "you deleted or moved it, and others changed it; land that, or sync with --discard or --merge";
const ALREADY_THERE: &str = "you have changed it to what that cut has, and going back would lose your change";
const PARTLY_THERE: &str =
    "that cut has some of your changes to it, and going back would lose them; land or discard them";

/// A file that may differ between the index and the new cut.
#[derive(Default)]
pub struct Candidate {
    pub file: FileId,
    /// At the new cut, if it belongs in this working copy.
    pub entry: Option<Entry>,
    /// Its path at the new cut, if that is outside this working copy.
    pub elsewhere: Option<RepoPath>,
    pub here: Option<(Tracked, RepoPath)>,
    pub moved_from: Option<RepoPath>,
    pub discard: bool,
    /// A switch without a merge brings it. Going back would lose a local change that the other tree has too.
    pub is_visited: bool,
    /// If held edits that the local changes say again have been decided: the lines of theirs that it has at the new cut.
    pub decided: Option<BTreeSet<usize>>,
    pub trouble: Option<Trouble>,
    /// For a merge tool, the versions that clash.
    pub clash: Option<Versions>,
    /// The id that the copy has it under, if it was created on a branch that has been merged since.
    pub made_of: Option<FileId>,
    pub stuck: Option<Stuck>,
}

/// How a clash was overcome.
#[derive(Clone, Copy)]
pub enum Trouble {
    /// With markers of this width.
    Marked(usize),
    /// Both moved it, and the tree's path holds.
    Renamed,
    /// The tree's version takes the place of the user's.
    GivesWay,
}

pub enum Verdict {
    /// The disk needs no change, and the index gets this.
    Record {
        tracked: Option<Tracked>,
        moved_from: Option<RepoPath>,
    },
    Step(Box<Step>),
    Leave(String),
    /// No other file waits for it: this disk can never hold it, or has it as the new cut does.
    Unfit(String),
}

impl Candidate {
    /// Where the user has it, or else where it would go.
    pub fn path(&self) -> RepoPath {
        self.here
            .as_ref()
            .map(|here| &here.1)
            .or(self.entry.as_ref().map(|it| &it.path))
            .cloned()
            .unwrap_or_default()
    }
}

impl Verdict {
    pub fn step(&self) -> Option<&Step> {
        if let Self::Step(step) = self { Some(step) } else { None }
    }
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
    pub(crate) fn judge_removal(&self, candidate: &mut Candidate, to: &SyncTo) -> Result<Verdict> {
        if let Some(Stuck::Stays(reason)) = &candidate.stuck {
            return Ok(Verdict::Leave(reason.clone()));
        }
        let Some(old) = self.old(candidate)? else {
            if to.cut.is_some() && candidate.here.is_some() {
                return Ok(Verdict::Unfit(ALREADY_THERE.into()));
            }
            if candidate.is_visited && candidate.here.is_some() {
                return Ok(Verdict::Leave(EQUAL.into()));
            }
            return Ok(match candidate.elsewhere.as_ref().filter(|_| candidate.here.is_some()) {
                Some(path) => moved_out("deleted", path),
                None => Verdict::Record { tracked: None, moved_from: None },
            });
        };
        if old.edited || candidate.moved_from.is_some() {
            match (&candidate.elsewhere, &to.merging) {
                (Some(path), _) => return Ok(moved_out("changed", path)),
                (None, Merging::Never) => return Ok(Verdict::Leave(GONE_THERE.into())),
                (None, _) => candidate.trouble = Some(Trouble::GivesWay),
            }
        }
        let step = Step { file: candidate.file, old: Some(old), new: None, staged: None, moved_from: None };
        Ok(Verdict::Step(Box::new(step)))
    }

    pub(crate) fn old(&self, candidate: &Candidate) -> Result<Option<Old>> {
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
        exact: Option<&Client>,
        staging: &OwnedFd,
        batch: Vec<(Candidate, Content)>,
        to: &SyncTo,
    ) -> Result<Vec<(Candidate, Verdict)>> {
        let judge = |(mut candidate, content): (Candidate, Content)| {
            let hash = hash_of(&content);
            if candidate.here.as_ref().is_none_or(|here| here.0.hash != hash) {
                self.bases.keep(&hash, content.clone());
            }
            let is_detour = to.cut.is_some() || candidate.is_visited;
            let (verdict, source) = match if is_detour { self.judge_detour(&candidate, hash)? } else { None }
            {
                Some(_) if candidate.is_visited => (Verdict::Leave(EQUAL.into()), None),
                Some(verdict) => (verdict, None),
                None => self.judge(&mut candidate, hash, &to.merging)?,
            };
            Ok(Judged { candidate, content, verdict, source })
        };
        let mut judged: Vec<Judged> = batch.into_par_iter().map(judge).collect::<Result<_>>()?;
        let to_merge = judged.iter_mut().filter(|each| matches!(each.source, Some((Source::Both, _))));
        self.merge_all(exact, to_merge.collect(), to).await?;
        stream::iter(&mut judged)
            .map(Ok)
            .try_for_each_concurrent(4, |each| async move {
                if let (Some((Source::Theirs, mode)), Content::Blob(blob)) = (&each.source, &each.content) {
                    let (client, name) =
                        (online(exact, &each.candidate.path())?, staged_name(each.candidate.file));
                    let written = write_blob(client, staging, &name, *mode, blob).await?;
                    each.excuse(written.map(drop))?;
                }
                Result::<()>::Ok(())
            })
            .await?;
        judged.par_iter_mut().try_for_each(|each| self.write_staged(staging, each))?;
        Ok(judged.into_iter().map(|each| (each.candidate, each.verdict)).collect())
    }

    /// A change that the new cut has too counts as merged. But a cut that the user chose is left again, and the way
    /// back would take that change with it. So such a file stays on record as it was.
    fn judge_detour(&self, candidate: &Candidate, hash: Hash) -> Result<Option<Verdict>> {
        let Entry { path, mode } = candidate.entry.as_ref().expect("only files in the tree are fetched");
        let Some((tracked, place)) = &candidate.here else {
            let is_there = self.index.get([path.clone()])?.is_empty()
                && self.tree.hash(path)?.is_some_and(|it| it.1 == hash);
            return Ok(is_there.then(|| Verdict::Unfit(ALREADY_THERE.into())));
        };
        let Some(old) = self.old(candidate)? else { return Ok(None) };
        let changed = [candidate.moved_from.is_some(), old.mode != tracked.mode, old.hash != tracked.hash];
        let same = [place == path, old.mode == *mode, old.hash == hash];
        Ok(changed.into_iter().zip(same).any(|(changed, same)| changed && same).then(|| match same {
            [true, true, true] => Verdict::Unfit(ALREADY_THERE.into()),
            _ => Verdict::Leave(PARTLY_THERE.into()),
        }))
    }

    fn judge(
        &self,
        candidate: &mut Candidate,
        hash: Hash,
        merging: &Merging,
    ) -> Result<(Verdict, Option<(Source, Mode)>)> {
        let old = || self.old(candidate);
        let Candidate { file, entry, here, moved_from, discard, stuck, .. } = &*candidate;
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
            return Ok((step(old()?, path, None), Some((Source::Theirs, mode))));
        };
        if let Some(Stuck::Stays(reason)) = stuck {
            return leave(reason);
        }
        let (leaves_clashes, mut trouble) = (matches!(merging, Merging::Never), None);
        let (path, moved_from) = match moved_from {
            Some(from) if *from == path => (place.clone(), Some(path)),
            Some(_) if *place != path && leaves_clashes => return leave(CLASH),
            Some(_) if *place != path => {
                trouble = Some(Trouble::Renamed);
                (path, None)
            }
            _ => (path, None),
        };
        if matches!(stuck, Some(Stuck::Overtaken))
            && let Some(old) = old()?.filter(|old| old.edited && old.hash != hash)
        {
            let verdict = step(Some(old), path, moved_from);
            candidate.trouble = Some(Trouble::GivesWay);
            return Ok((verdict, Some((Source::Theirs, mode))));
        }
        if matches!(stuck, Some(Stuck::Kept(..) | Stuck::Brought(..)))
            && let Some(old) = old()?.filter(|old| old.mode != Mode::Symlink)
        {
            let on_disk = if old.mode == tracked.mode { mode } else { old.mode };
            let verdict = step(Some(old), path, moved_from);
            candidate.trouble = trouble;
            return Ok((verdict, Some((Source::Both, on_disk))));
        }
        if (place, tracked.mode, tracked.hash) == (&path, mode, hash) {
            return Ok((
                Verdict::Record { tracked: Some(Tracked { file: *file, ..*tracked }), moved_from },
                None,
            ));
        }
        let old = old()?;
        let Some((old, source)) =
            old.as_ref().and_then(|old| Some((old.clone(), source(tracked, old, &new)?)))
        else {
            if leaves_clashes {
                return leave(if old.is_some() { CLASH } else { GONE_HERE });
            }
            let verdict = step(old, path, moved_from);
            candidate.trouble = Some(Trouble::GivesWay);
            return Ok((verdict, Some((Source::Theirs, mode))));
        };
        // If both raised a counter from 41 to 42, it should now be 43.
        if leaves_clashes
            && candidate.decided.is_none()
            && old.edited
            && old.hash == hash
            && hash != tracked.hash
        {
            return leave(EQUAL);
        }
        let on_disk = if old.mode == tracked.mode { mode } else { old.mode };
        let same_bytes = matches!(source, Source::Ours) || old.hash == hash;
        if same_bytes && (&old.path, old.mode) == (&path, on_disk) {
            return Ok((Verdict::Record { tracked: Some(new), moved_from }, None));
        }
        let verdict = step(Some(old), path, moved_from);
        candidate.trouble = trouble;
        Ok((verdict, Some((source, on_disk))))
    }

    /// Puts the merged bytes in place of each one's content, if there are any.
    async fn merge_all(&self, client: Option<&Client>, files: Vec<&mut Judged>, to: &SyncTo) -> Result<()> {
        let was = |(tracked, place): (Tracked, RepoPath)| Was {
            entry: Entry { path: place.clone(), mode: tracked.mode },
            place,
            tracked,
        };
        let olds = Vec::from_iter(files.iter().filter_map(|each| each.candidate.here.clone().map(was)));
        let bases = self.bases(client, &Vec::from_iter(&olds)).await?;
        let rules = match client.filter(|_| !olds.is_empty()) {
            Some(client) => client.rules().await?,
            None => Default::default(),
        };
        files.into_par_iter().zip(&olds).zip(bases).try_for_each(|((each, was), base)| {
            let small = self.tree.look(&was.place)?.is_some_and(|local| !is_large(local.stamp.size));
            let ours = if small { self.tree.read(&was.place)? } else { None };
            match (base, ours, &each.content) {
                (Content::Text(base), Some(ours), Content::Text(theirs)) => {
                    let is_generated = each.candidate.entry.iter().any(|it| rules.is_generated(&it.path));
                    each.merge(Versions { base, ours: ours.into(), theirs: theirs.clone() }, is_generated, to)
                }
                _ => each.overcome(None, &to.merging),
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
        let kept = step.old.as_ref().map_or(Ok(None), |old| self.tree.access(&old.path, mode))?;
        let path = step.paths().next().expect("a step has a path");
        let access = kept.unwrap_or_else(|| self.tree.inherited_access(path));
        let written = written.and_then(|()| access.give(staging, &name)).map(|is_kept| {
            if !is_kept {
                (each.verdict, each.source) = (Verdict::Leave(OTHER_GROUP.into()), None);
            }
        });
        each.excuse(written)
    }
}

/// Where the bytes come from, given a file as it was, is on the disk, and is in the tree. `None` if those clash.
fn source(was: &Tracked, ours: &Old, theirs: &Tracked) -> Option<Source> {
    let links = [was.mode, ours.mode, theirs.mode].iter().filter(|mode| **mode == Mode::Symlink).count();
    match () {
        () if !ours.edited || (ours.mode, ours.hash) == (theirs.mode, theirs.hash) => Some(Source::Theirs),
        () if links == 1 && (was.mode, was.hash) != (theirs.mode, theirs.hash) || links == 2 => None,
        () if ours.hash == was.hash || ours.hash == theirs.hash => Some(Source::Theirs),
        () if theirs.hash == was.hash => Some(Source::Ours),
        () => (links == 0).then_some(Source::Both),
    }
}

impl Judged {
    fn merge(&mut self, mut versions: Versions, is_generated: bool, to: &SyncTo) {
        if let Some(kept) = &self.candidate.decided {
            versions = overlap::with_kept_lines(versions, kept);
        }
        self.candidate.stuck.iter().for_each(|stuck| stuck.amend(&mut versions));
        let Versions { base, ours, theirs } = &versions;
        if is_generated && base != ours && base != theirs && ours != theirs {
            self.overcome(None, &to.merging);
            match &to.merging {
                Merging::Never => self.verdict = Verdict::Leave(GENERATED.into()),
                Merging::Tool(_) => self.candidate.clash = Some(versions),
                _ => {}
            }
            return;
        }
        let merged = merge(base, ours, theirs, Grain::Apart)
            .filter(|merged| !outlives_a_removal(base, ours, theirs, merged));
        if to.cut.is_some() && overlap::absorbs_ours(&versions, merged.as_deref()) {
            (self.verdict, self.source) = (Verdict::Leave(PARTLY_THERE.into()), None);
        } else if matches!(to.merging, Merging::Never)
            && self.candidate.decided.is_none()
            && merged.is_some()
            && overlap::has_equal_change(&versions)
        {
            (self.verdict, self.source) = (Verdict::Leave(EQUAL.into()), None);
        } else if let Some(merged) = merged {
            self.merged(&versions, merged.into());
        } else {
            self.overcome(Some(versions), &to.merging);
        }
    }

    fn merged(&mut self, versions: &Versions, merged: Bytes) {
        if let Verdict::Step(step) = &mut self.verdict {
            step.put_merge(versions, &merged);
            self.content = Content::Text(merged);
        }
    }

    /// For a file whose versions clash, or are too large to merge.
    fn overcome(&mut self, versions: Option<Versions>, merging: &Merging) {
        if matches!(merging, Merging::Never) {
            (self.verdict, self.source) = (Verdict::Leave(CLASH.into()), None);
        } else if let Some(((marked, width), versions)) =
            versions.as_ref().and_then(|it| Some((merge_with_markers(it)?, it)))
        {
            self.merged(versions, marked.into());
            self.candidate.trouble = Some(Trouble::Marked(width));
        } else {
            self.source = self.source.take().map(|(_, mode)| (Source::Theirs, mode));
            self.candidate.trouble = Some(Trouble::GivesWay);
        }
        self.candidate.clash = versions.filter(|_| matches!(merging, Merging::Tool(_)));
    }

    fn excuse(&mut self, written: io::Result<()>) -> Result<()> {
        if let (Err(cause), Some(entry)) = (written, &self.candidate.entry) {
            (self.verdict, self.source) = (Verdict::Unfit(excuse(cause, &entry.path)?), None);
        }
        Ok(())
    }
}

/// Returns the hash of the copy.
pub fn copy(mut from: tree::Reader, parent: &OwnedFd, name: &[u8], mode: Mode) -> io::Result<Hash> {
    if mode == Mode::Symlink {
        let mut target = Vec::new();
        from.read_to_end(&mut target)?;
        tree::write(parent, name, mode, &target)?;
    } else {
        io::copy(&mut from, &mut tree::create(parent, name, mode)?)?;
    }
    tree::hash(tree::reader(parent, name, mode)?)
}

/// What a sync is to do about a file's stuck edits.
pub enum Stuck {
    /// The file stays as it is, for this reason.
    Stays(String),
    /// The copy's version has the edits, and this is that without them. So they count as local changes.
    Kept(Vec<EditId>, bytes::Bytes),
    /// It lacks them. These are the versions without them and with them that their author had.
    Brought(Vec<EditId>, [bytes::Bytes; 2]),
    /// They are local changes, and the tree may have their lines by now. A merge could double those, so the file gives way.
    Overtaken,
}

impl Stuck {
    /// The versions to merge, in place of those of a file with no stuck edit.
    pub fn amend(&self, versions: &mut Versions) {
        match self {
            Self::Stays(_) | Self::Overtaken => {}
            Self::Kept(_, base) => versions.base = base.clone(),
            Self::Brought(_, sides) => [versions.base, versions.ours] = sides.clone(),
        }
    }
}

fn moved_out(deed: &str, path: &RepoPath) -> Verdict {
    Verdict::Leave(format!(
        "you {deed} it, and it has moved out of this clone, to {path:?}; land it first, or sync with --merge"
    ))
}
