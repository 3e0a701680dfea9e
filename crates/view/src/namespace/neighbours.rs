//! Where the files of a directory have gone since an earlier cut.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use ogv_core::api::{Listed, Target};
use ogv_core::{RepoPath, Result, TrackKind};

use super::Namespace;
use super::paths::prefix_of;
use crate::storage::FileIx;
use crate::timeline::Snapshot;

/// So many of a directory's entries speak for it.
const SAMPLE: usize = 32;

/// Where one entry of a directory is now.
struct Vote {
    is_file: bool,
    survivor: Option<FileIx>,
    /// The directory in which it has its old name, or had it when it was deleted.
    place: Option<RepoPath>,
}

/// The directory that has most of the entries and no fewer than half of the files among them, and one that is there.
fn destination(votes: &[Vote]) -> Option<(RepoPath, FileIx)> {
    votes.iter().find_map(|vote| {
        let (ayes, noes): (Vec<_>, Vec<_>) = votes.iter().partition(|it| it.place == vote.place);
        let files = |votes: &[&Vote]| votes.iter().filter(|it| it.is_file).count();
        vote.place
            .clone()
            .zip(vote.survivor)
            .filter(|_| ayes.len() > noes.len() && files(&ayes) >= files(&noes))
    })
}

impl Namespace {
    /// The nearest directory to this one that had files at `since`, if most of those are in it now.
    pub fn stayed(&self, directory: &RepoPath, since: &Snapshot, now: &Snapshot) -> Result<Option<RepoPath>> {
        let Some(nearest) = self.nearest(directory, since)? else { return Ok(None) };
        let mut votes = self.votes(&nearest, since, now)?;
        votes.retain(|it| it.survivor.is_some());
        Ok(destination(&votes).map(|(to, _)| to).filter(|to| *to == nearest))
    }

    /// Where `directory` is now, if an import has taken all that was there at `since` to a new directory. An import
    /// makes no claim, and so records no move.
    pub fn moved_by_import(
        &self,
        directory: &RepoPath,
        since: &Snapshot,
        now: &Snapshot,
    ) -> Result<Option<RepoPath>> {
        let Some(from) = self.nearest(directory, since)? else { return Ok(None) };
        for limit in [1, SAMPLE] {
            for (ix, _) in self.first_files(&from, limit, now)? {
                if self.entry(ix, since)?.is_some_and(|entry| entry.path.is_within(&from)) {
                    return Ok(None);
                }
            }
        }
        // Those that were deleted where they stood count against it: one like file, such as a licence, makes no move.
        let Some((to, witness)) = destination(&self.votes(&from, since, now)?) else { return Ok(None) };
        let is_move = !self.has_beneath(&to, since)?
            && self.imported_names(witness, now)? > self.imported_names(witness, since)?;
        Ok(is_move.then(|| directory.moved(&from, &to)))
    }

    /// Where a file that is held at `path` may be offered instead, as its directory is gone. That depends on which
    /// moves its author had seen, so this has each place that the files which were beside it have gone to.
    pub fn followed(&self, path: &RepoPath, now: &Snapshot) -> Result<BTreeSet<RepoPath>> {
        let mut places = BTreeSet::new();
        for directory in Vec::from_iter(path.directories()).into_iter().rev() {
            if !places.is_empty() || self.has_beneath(&directory, now)? {
                break;
            }
            let mut count = 0;
            self.paths.scan(&prefix_of(&directory), &[], |was, claimants| {
                for &(ix, _) in claimants {
                    let Some(entry) = self.entry(ix, now)? else { continue };
                    let to = entry.path.0.strip_suffix(&was[directory.0.len()..]).map(RepoPath::new);
                    places.extend(to.map(|to| path.moved(&directory, &to)));
                    count += 1;
                }
                Ok(if count < SAMPLE { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            })?;
        }
        Ok(places)
    }

    /// `directory`, or the nearest above it that has files.
    fn nearest(&self, directory: &RepoPath, snapshot: &Snapshot) -> Result<Option<RepoPath>> {
        for above in Vec::from_iter(directory.directories()).into_iter().chain([directory.clone()]).rev() {
            if self.has_beneath(&above, snapshot)? {
                return Ok(Some(above));
            }
        }
        Ok(None)
    }

    /// What has become of a directory's entries. A subdirectory has one vote, that of its first file that is left.
    fn votes(&self, directory: &RepoPath, since: &Snapshot, now: &Snapshot) -> Result<Vec<Vote>> {
        let mut votes = Vec::new();
        for Listed { path, file } in self.list(directory, false, None, SAMPLE, since)?.items {
            let mut vote = Vote { is_file: file.is_some(), survivor: None, place: None };
            let files = match file {
                Some((file, _)) => vec![(self.find(&Target::File(file), since)?, path)],
                None => self.first_files(&path, SAMPLE / 4, since)?,
            };
            for (ix, was) in files {
                let path = self.named(ix, now)?.last_path.clone();
                vote.place = path.0.strip_suffix(&was.0[directory.0.len()..]).map(RepoPath::new);
                if self.entry(ix, now)?.is_some() {
                    vote.survivor = Some(ix);
                    break;
                }
            }
            votes.push(vote);
        }
        Ok(votes)
    }

    fn first_files(
        &self,
        directory: &RepoPath,
        limit: usize,
        snapshot: &Snapshot,
    ) -> Result<Vec<(FileIx, RepoPath)>> {
        let listed = self.list(directory, true, None, limit, snapshot)?.items.into_iter();
        let files = listed.filter_map(|it| Some((it.file?.0, it.path)));
        files.map(|(file, path)| Ok((self.find(&Target::File(file), snapshot)?, path))).collect()
    }

    /// How often imports have named the file.
    fn imported_names(&self, ix: FileIx, snapshot: &Snapshot) -> Result<usize> {
        let file = self.files.get(ix);
        let id = file.track(ix, TrackKind::Name);
        let (mut decoder, mut count) = (self.chains.decoder(id), 0);
        for link in self.chains.links_between(id, 0, file.names.tail, Some(snapshot))? {
            count += usize::from(decoder.patch(&link)?.vouched.is_some());
        }
        Ok(count)
    }
}
