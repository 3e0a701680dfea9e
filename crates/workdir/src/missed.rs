//! Where the tree differs from the working copy, apart from local changes: the files that a sync had to leave, those
//! whose edits are held, and those that lands have noticed others changing.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_client::Client;
use ogv_core::api::Changed;
use ogv_core::{Basis, Entry, FileId, RepoPath, Result, Token};

use crate::loose_ends::Missed;
use crate::state::State;
use crate::tracked::hash_of;
use crate::{IN_FLIGHT, WorkingCopy};

/// Enough to tell the user that the tree has moved on.
const MOST: usize = 100;
/// A land does not wait longer to say so.
const PATIENCE: Duration = Duration::from_millis(300);

impl State {
    fn checked(&self) -> &Token {
        self.missed.up_to.as_ref().unwrap_or(&self.token)
    }

    /// What has been missed by the client's cut. `is_own` tells the files that the land in hand has changed.
    pub async fn missed_by(&self, exact: &Client, is_own: impl Fn(FileId) -> bool) -> Missed {
        let mut missed = self.missed.clone();
        missed.is_cut_short |= missed.paths.len() > MOST;
        if missed.is_cut_short {
            return missed;
        }
        let scopes = stream::iter(self.scopes.clone());
        let changed =
            scopes.flat_map_unordered(IN_FLIGHT, |scope| exact.changed(self.checked().clone(), scope));
        let others = changed.try_filter(|it| future::ready(!is_own(it.file))).take(MOST + 1);
        match tokio::time::timeout(PATIENCE, others.try_collect::<Vec<Changed>>()).await {
            Ok(Ok(changed)) => {
                let is_all = changed.len() <= MOST;
                missed.paths.extend(
                    changed
                        .into_iter()
                        .flat_map(|it| it.before.into_iter().chain(it.after))
                        .map(|it| it.path),
                );
                missed.up_to = if is_all { Some(exact.token()) } else { missed.up_to };
                missed.is_cut_short = !is_all;
            }
            _ => missed.is_cut_short = true,
        }
        missed
    }
}

impl WorkingCopy {
    /// A file that the client's cut has otherwise than the copy last saw or landed it, if there is any.
    #[ogv_core::boxed(?Send)]
    pub async fn first_difference(&self, exact: &Client) -> Result<Option<RepoPath>> {
        let (candidates, mut same_names) = (self.candidates(exact).await?, Vec::new());
        for it in candidates.values() {
            let own = it.here.as_ref().map(|(tracked, place)| Entry {
                path: it.moved_from.as_ref().unwrap_or(place).clone(),
                mode: tracked.mode,
            });
            if own != it.entry {
                return Ok(Some(it.path()));
            }
            same_names.extend(own.map(|entry| (it.file, entry)));
        }
        let mut fetched = exact.fetch(same_names);
        while let Some(batch) = fetched.try_next().await? {
            for each in batch {
                let candidate = &candidates[&each.file];
                if candidate.here.as_ref().is_some_and(|(tracked, _)| tracked.hash != hash_of(&each.content))
                {
                    return Ok(Some(candidate.path()));
                }
            }
        }
        Ok(None)
    }

    /// What a land rests on if nothing within `paths` may have changed, or else the files there that are known to
    /// differ from the tree's. With no paths, that is all of the working copy.
    pub(crate) fn basis(&self, paths: &[RepoPath]) -> Result<Basis, Vec<RepoPath>> {
        let state = &self.state;
        let paths = if paths.is_empty() { &state.scopes } else { paths };
        let known = state.missed.paths.iter().filter(|path| paths.iter().any(|scope| path.is_within(scope)));
        let known = Vec::from_iter(known.cloned());
        if known.is_empty() {
            Ok(Basis { cut: state.checked().packs.clone(), paths: paths.to_vec() })
        } else {
            Err(known)
        }
    }
}
