//! Where the files of a directory have gone since an earlier cut.

use std::collections::BTreeMap;

use ogv_core::api::Target;
use ogv_core::{RepoPath, Result, TrackKind};

use super::Namespace;
use crate::storage::FileIx;
use crate::timeline::Snapshot;

/// So many of a directory's files speak for it.
const SAMPLE: usize = 32;

impl Namespace {
    /// The nearest directory to this one that had files at `since`, if most of those are in it now.
    pub fn stayed(&self, directory: &RepoPath, since: &Snapshot, now: &Snapshot) -> Result<Option<RepoPath>> {
        let Some(nearest) = self.nearest(directory, since)? else { return Ok(None) };
        Ok(self.destination(&nearest, since, now)?.map(|(to, _)| to).filter(|to| *to == nearest))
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
        let Some((to, witness)) = self.destination(&from, since, now)? else { return Ok(None) };
        let is_move = !self.has_beneath(&to, since)?
            && self.imported_names(witness, now)? > self.imported_names(witness, since)?;
        Ok(is_move.then(|| directory.moved(&from, &to)))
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

    /// The directory in which most of those files that are not deleted have their old names, and one of them.
    fn destination(
        &self,
        directory: &RepoPath,
        since: &Snapshot,
        now: &Snapshot,
    ) -> Result<Option<(RepoPath, FileIx)>> {
        let (mut places, mut survivors) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for (ix, was) in self.first_files(directory, SAMPLE, since)? {
            let Some(entry) = self.entry(ix, now)? else { continue };
            survivors += 1;
            if let Some(place) = entry.path.0.strip_suffix(&was.0[directory.0.len()..]) {
                places.entry(RepoPath::new(place)).or_default().push(ix);
            }
        }
        Ok(places
            .into_iter()
            .find(|(_, files)| 2 * files.len() > survivors)
            .map(|(to, files)| (to, files[0])))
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
