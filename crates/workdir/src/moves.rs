//! Sees a plain `mv` in a missing file and a new one.

use std::collections::BTreeSet;

use ogv_client::Client;
use ogv_core::api::Content;
use ogv_core::{DirectoryMove, FileId, Mode, RepoPath, Result, limits};
use ogv_edit::{Sketch, directory_moves, pair_moves};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use crate::changes::{Change, Now, Survey};
use crate::tree::{Tree, split};
use crate::{WorkingCopy, upload};

/// Past this many missing or new files, only those that kept their name are compared for likeness.
const MOST_COMPARED: usize = 1000;

/// The indexes of the missing files, and of the new ones, unless there are none of either.
fn unpaired(files: &[Change]) -> Option<[Vec<usize>; 2]> {
    let alone = (0..files.len()).filter(|&at| files[at].entries().count() == 1);
    let (missing, new): (Vec<_>, Vec<_>) = alone.partition(|&at| files[at].was.is_some());
    (!missing.is_empty() && !new.is_empty()).then_some([missing, new])
}

/// Those of [`unpaired`] that are worth reading.
fn comparable(tree: &Tree, files: &[Change]) -> Option<[Vec<usize>; 2]> {
    let mut sides = unpaired(files)?;
    let is_text = |at: &usize| {
        let has_lines = |now: &Now| {
            let local = || tree.look(&now.entry.path).ok()?;
            now.size <= limits::TEXT_FILE_BYTES as u64
                || local().is_some_and(|local| upload::has_lines(tree, &now.entry.path, local) == Ok(true))
        };
        files[*at].now.as_ref().is_none_or(has_lines)
            && files[*at].entries().all(|entry| entry.mode != Mode::Symlink)
    };
    let name = |at: &usize| split(files[*at].path()).1;
    let names = sides.each_ref().map(|side| FxHashSet::from_iter(side.iter().map(name)));
    for (side, others) in sides.iter_mut().zip(names.iter().rev()) {
        let few = side.len() <= MOST_COMPARED;
        side.retain(|at| is_text(at) && (few || others.contains(name(at))));
    }
    sides.iter().all(|side| !side.is_empty()).then_some(sides)
}

impl WorkingCopy {
    /// The directories that `changes` move as a whole, so that a file which someone adds to one meanwhile is not left
    /// behind. `scopes` are those that the changes were chosen by.
    pub(crate) fn moved_directories(
        &self,
        changes: &[Change],
        scopes: &[RepoPath],
    ) -> Result<Vec<DirectoryMove>> {
        let ends = changes
            .iter()
            .filter_map(|it| Some([&it.was.as_ref()?.entry.path, &it.now.as_ref()?.entry.path]));
        let moves = Vec::from_iter(ends.filter(|[from, to]| from != to));
        let chosen = BTreeSet::from_iter(changes.iter().flat_map(|it| &it.was).map(|was| was.tracked.file));
        directory_moves(&moves, |from, to| {
            Ok((scopes.is_empty() || scopes.iter().any(|it| from.is_within(it) || to.is_within(it)))
                && self.state.covers(from)
                && self.tree.directory(from, false)?.is_none()
                && self.files_from(from)?.is_subset(&chosen))
        })
    }

    /// The files that the tree has in `directory`, as far as this copy knows.
    fn files_from(&self, directory: &RepoPath) -> Result<BTreeSet<FileId>> {
        let moved = self
            .state
            .apart
            .iter()
            .filter(|(_, it)| it.moved_from.as_ref().is_some_and(|from| from.is_within(directory)));
        let unmoved = self.index.within(directory)?.into_values().map(|tracked| tracked.file);
        Ok(unmoved.chain(moved.map(|(file, _)| *file)).collect())
    }

    /// Returns false if it lacked the earlier version of a missing file.
    pub(crate) fn pair_moves(&self, files: &mut Vec<Change>) -> Result<bool> {
        if unpaired(files).is_none() {
            return Ok(true);
        }
        files.par_iter_mut().filter_map(|it| it.now.as_mut().filter(|it| it.hash.is_none())).try_for_each(
            |now| self.tree.hash(&now.entry.path).map(|hashed| now.hash = hashed.map(|(_, hash)| hash)),
        )?;
        let sides = unpaired(files).expect("hashing paired nothing");
        let sketch = |change: &Change| {
            let hash = change.was.as_ref().map(|was| was.tracked.hash).or_else(|| change.now.as_ref()?.hash);
            Sketch::of_hash(change.path(), hash.unwrap_or_default())
        };
        let sketches = sides.each_ref().map(|side| Vec::from_iter(side.iter().map(|&at| sketch(&files[at]))));
        self.pair(files, &sides, &sketches);

        let Some(sides) = comparable(&self.tree, files) else { return Ok(true) };
        let hashes =
            Vec::from_iter(sides[0].iter().flat_map(|&at| &files[at].was).map(|was| was.tracked.hash));
        let kept = self.bases.find(hashes.iter().copied());
        let bases: Option<Vec<Content>> = hashes.iter().map(|hash| kept.get(hash).cloned()).collect();
        bases.map_or(Ok(false), |bases| self.pair_alike(files, &sides, bases).map(|()| true))
    }

    /// Pairs missing files with new ones that are much alike, for which it fetches the missing ones. It also
    /// fetches the rules that have gone, which may have hidden some of the new files.
    #[ogv_core::boxed(?Send)]
    pub async fn find_moves(&self, client: &Client, survey: &mut Survey) -> Result<()> {
        let files = &mut survey.files;
        let rules = self.unknown_rules(files);
        let fetched = rules.iter().map(|was| was.tracked.hash).zip(self.bases(Some(client), &rules).await?);
        survey.fetched_rules.extend(fetched);
        if let Some(sides) = survey.may_hide_moves.then(|| comparable(&self.tree, files)).flatten() {
            let missing = Vec::from_iter(sides[0].iter().flat_map(|&at| &files[at].was));
            let bases = self.bases(Some(client), &missing).await?;
            self.pair_alike(files, &sides, bases)?;
        }
        survey.may_hide_moves = false;
        Ok(())
    }

    fn pair_alike(
        &self,
        files: &mut Vec<Change>,
        sides: &[Vec<usize>; 2],
        bases: Vec<Content>,
    ) -> Result<()> {
        let removed = sides[0].par_iter().zip(bases).map(|(&at, base)| match base {
            Content::Text(text) => Sketch::new(files[at].path(), &text),
            Content::Blob(blob) => Sketch::of_hash(files[at].path(), blob.hash),
        });
        let sketch = |path| Ok(Sketch::new(path, &self.tree.read(path)?.unwrap_or_default()));
        let added = sides[1].par_iter().map(|&at| sketch(files[at].path())).collect::<Result<_>>()?;
        let sketches = [removed.collect(), added];
        self.pair(files, sides, &sketches);
        Ok(())
    }

    fn pair(&self, files: &mut Vec<Change>, [missing, new]: &[Vec<usize>; 2], sketches: &[Vec<Sketch>; 2]) {
        let ends =
            files.iter().filter_map(|it| Some([&it.was.as_ref()?.entry.path, &it.now.as_ref()?.entry.path]));
        let known = Vec::from_iter(ends.filter(|[from, to]| from != to));
        for (from, to) in pair_moves(&sketches[0], &sketches[1], &known) {
            let was = files[missing[from]].was.take();
            if let (Some(was), Some(now)) = (&was, &mut files[new[to]].now) {
                now.entry.mode = self.tree.mode(now.entry.mode, was.entry.mode);
            }
            files[new[to]].was = was;
        }
        files.retain(|change| change.entries().count() > 0);
    }
}
