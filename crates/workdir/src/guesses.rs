//! Brings the index in line with a plain `mv`, where a command needs that.

use std::collections::{BTreeMap, BTreeSet};

use ogv_client::Client;
use ogv_core::{FileId, Result};

use crate::WorkingCopy;
use crate::changes::Change;
use crate::index::Updates;
use crate::merging::{arrivals, clashes};
use crate::stage::Candidate;
use crate::sync_to::Merging;

impl WorkingCopy {
    /// Records the plain moves that a sync must know of, and returns whether there were any.
    ///
    /// To merge, those are the moves of files that it brings, and onto paths that it fills. Otherwise it leaves a
    /// missing file in any case, unless that is gone from the tree too.
    pub(crate) async fn adopt_moves(
        &mut self,
        exact: &Client,
        candidates: &BTreeMap<FileId, Candidate>,
        merging: &Merging,
    ) -> Result<bool> {
        let (merges, mut missing) = (!matches!(merging, Merging::Never), BTreeSet::new());
        for Candidate { entry, here, moved_from, .. } in candidates.values() {
            if let Some((tracked, place)) =
                here.as_ref().filter(|_| merges || entry.is_none() || moved_from.is_some())
                && self.tree.look(place)?.is_none()
            {
                missing.insert(tracked.file);
            }
        }
        if candidates.is_empty() || missing.is_empty() && !merges {
            return Ok(false);
        }
        let before = self.state.moves();
        let mut survey = self.survey(&[], false)?;
        self.find_moves(exact, &mut survey).await?;
        let (changes, arrivals) = (self.choose(survey)?.files, arrivals(candidates));
        let (mut state, mut left, mut arrived) = (self.state.clone(), Updates::new(), Updates::new());
        for Change { was, now } in changes.into_iter().filter(Change::is_guess) {
            let Some((was, path)) = was.zip(now.map(|now| now.entry.path)) else { continue };
            let (file, is_removed) = (was.tracked.file, |it: &Candidate| it.entry.is_none());
            let is_brought =
                missing.contains(&file) && (merges || candidates.get(&file).is_some_and(is_removed));
            if is_brought || merges && clashes(&arrivals, &path) {
                state.set_apart(file, Some(path.clone())).moved_from =
                    Some(was.entry.path).filter(|first| *first != path);
                state.guessed.insert(file);
                left.insert(was.place, None);
                arrived.insert(path, Some(was.tracked));
            }
        }
        left.append(&mut arrived);
        if !left.is_empty() {
            self.commit(&left, state)?;
        }
        Ok(self.state.moves() != before)
    }

    /// Forgets the moves of the files that are back where they came from. Returns whether there were any.
    pub(crate) fn take_back_moves(&mut self, changes: &[Change], are_all_paired: bool) -> Result<bool> {
        let new = BTreeSet::from_iter(
            changes.iter().filter(|it| are_all_paired && it.was.is_none()).map(Change::path),
        );
        // The survey leaves out what is ignored or a secret, but no rule hides a tracked file.
        let lost = changes.iter().filter(|it| it.now.is_none()).flat_map(|it| &it.was);
        let origins =
            Vec::from_iter(lost.filter(|was| was.place != was.entry.path).map(|was| &was.entry.path));
        let (tracked, mut hidden) = (self.index.get(origins.iter().copied().cloned())?, BTreeSet::new());
        let listed = BTreeSet::from_iter(changes.iter().flat_map(|it| &it.now).map(|now| &now.entry.path));
        for origin in origins.into_iter().filter(|it| !listed.contains(it) && !tracked.contains_key(*it)) {
            hidden.extend(self.tree.look(origin)?.map(|_| origin));
        }
        let is_back = |change: &&Change| match (&change.was, &change.now) {
            (Some(was), Some(now)) => change.is_guess() && now.entry.path == was.entry.path,
            // However much it has changed, if it is like no other file.
            (Some(was), None) => {
                was.place != was.entry.path
                    && (new.contains(&was.entry.path) || hidden.contains(&was.entry.path))
            }
            (None, _) => false,
        };
        let back = Vec::from_iter(changes.iter().filter(is_back).flat_map(|change| &change.was));
        // A land that is not confirmed names the places that files had.
        if back.is_empty() || self.unconfirmed()?.is_some() {
            return Ok(false);
        }
        let (mut state, mut updates) = (self.state.clone(), Updates::new());
        for was in back {
            state.set_apart(was.tracked.file, Some(was.entry.path.clone())).moved_from = None;
            updates.extend([(was.place.clone(), None), (was.entry.path.clone(), Some(was.tracked))]);
        }
        self.commit(&updates, state).map(|()| true)
    }
}
