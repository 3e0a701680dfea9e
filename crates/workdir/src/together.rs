//! Keeps a sync from bringing half a change.
//!
//! A file that stays behind misses every change made to it since. So the other files of those changes stay too, and
//! then the files of the changes that those miss. All the rest is brought.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::Client;
use ogv_core::api::{Summary, Target};
use ogv_core::{Cut, FileId, OpId, RepoPath, Result, Token};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::stage::{Candidate, Verdict};
use crate::{IN_FLIGHT, WorkingCopy};

/// Past this many files' histories, or this many changes to one, nothing is brought at all.
const MOST_FOLLOWED: usize = 2000;
/// A history is only roughly in order of age. It is read until this many operations in a row are old.
const OLD_IN_A_ROW: usize = 32;

/// What has been followed so far.
#[derive(Default)]
pub struct Together {
    files: FxHashSet<FileId>,
    changes: FxHashSet<OpId>,
    cuts: FxHashMap<Token, Cut>,
}

impl Together {
    /// Leaves each file that was changed together with one that is left. Returns whether there were any.
    pub async fn leave_companions(
        &mut self,
        copy: &WorkingCopy,
        exact: &Client,
        verdicts: &mut [(Candidate, Verdict)],
    ) -> Result<bool> {
        let is_left = |(it, verdict): &&(Candidate, Verdict)| {
            matches!(verdict, Verdict::Leave(_)) && self.files.insert(it.file)
        };
        let left = Vec::from_iter(verdicts.iter().filter(is_left).map(|(it, _)| (it.file, it.path())));
        let gone =
            FxHashSet::from_iter(verdicts.iter().filter(|it| it.0.entry.is_none()).map(|it| it.0.file));
        let steps =
            verdicts.iter_mut().filter(|_| !left.is_empty()).filter(|(_, verdict)| verdict.step().is_some());
        let mut steps = BTreeMap::from_iter(steps.map(|(it, verdict)| (it.file, verdict)));
        if steps.is_empty() {
            return Ok(false);
        }
        let count = steps.len();
        for (file, path) in &left {
            let (seen, mut files) = (copy.state.seen(*file), Vec::new());
            if exact.branch_name().is_some() {
                files.extend(exact.branch_at().await?.changed_with(*file, seen).await?);
            }
            if let Some((name, seen)) = copy.branch().zip(seen).filter(|_| gone.contains(file)) {
                files.extend(exact.merged_with(name, *file, seen).await?);
            }
            for verdict in files.iter().filter_map(|file| steps.remove(file)) {
                *verdict = Verdict::Leave(format!("it was changed together with {path:?}, which stays"));
            }
        }
        let exact = &exact.on_main();
        let missed = self.missed(copy, exact, &left).await?;
        let Some(missed) = missed else {
            let reason = format!("too much was changed together with {:?}, which stays", left[0].1);
            steps.into_values().for_each(|verdict| *verdict = Verdict::Leave(reason.clone()));
            return Ok(true);
        };
        for (path, summary) in missed {
            if self.changes.insert(summary.id) {
                // A sync that goes back in time misses changes that its cut lacks.
                let (operations, files) = exact.live().extent_of(summary.id).await?;
                self.changes.extend(operations);
                for verdict in files.iter().filter_map(|file| steps.remove(file)) {
                    *verdict = Verdict::Leave(format!("it was changed together with {path:?}, which stays"));
                }
            }
        }
        Ok(steps.len() < count)
    }

    /// The operations on these files that only one of their two cuts has, or `None` if there are too many.
    async fn missed<'p>(
        &mut self,
        copy: &WorkingCopy,
        exact: &Client,
        left: &'p [(FileId, RepoPath)],
    ) -> Result<Option<Vec<(&'p RepoPath, Summary)>>> {
        if self.files.len() > MOST_FOLLOWED {
            return Ok(None);
        }
        let new = exact.token();
        for token in left.iter().filter_map(|(file, _)| copy.state.seen(*file)).chain([&new]) {
            if !self.cuts.contains_key(token) {
                self.cuts.insert(token.clone(), exact.at(token.clone()).cut().await?.0);
            }
        }
        let (nothing, mut searches) = (Cut::default(), Vec::new());
        for (file, path) in left {
            let old = copy.state.seen(*file);
            searches.push((path, *file, &new, old.map_or(&nothing, |old| &self.cuts[old])));
            // A sync may go back in time.
            let is_later = |old: &&Token| !self.cuts[&new].covers(&old.packs);
            searches.extend(old.filter(is_later).map(|old| (path, *file, old, &self.cuts[&new])));
        }
        let search = async |(path, file, at, without): (&'p RepoPath, _, &Token, _)| {
            let found = operations_beyond(&exact.at(at.clone()), file, without).await?;
            Result::<_>::Ok(
                (found.len() <= MOST_FOLLOWED).then(|| found.into_iter().map(move |it| (path, it))),
            )
        };
        let found: Vec<_> = stream::iter(searches).map(search).buffered(IN_FLIGHT).try_collect().await?;
        Ok(found.into_iter().collect::<Option<Vec<_>>>().map(|all| all.into_iter().flatten().collect()))
    }
}

async fn operations_beyond(client: &Client, file: FileId, cut: &Cut) -> Result<Vec<Summary>> {
    let (mut history, mut found, mut old) = (client.history(Target::File(file)), Vec::new(), 0);
    while old < OLD_IN_A_ROW && found.len() <= MOST_FOLLOWED {
        match history.try_next().await {
            Ok(Some(summary)) if cut.contains(summary.position) => old += 1,
            Ok(Some(summary)) => {
                found.push(summary);
                old = 0;
            }
            Err(error) if error.code != ogv_core::Code::NotFound => return Err(error),
            _ => break,
        }
    }
    Ok(found)
}
