//! Files that have stuck edits on the copy's branch.
//!
//! A sync leaves such a file while the copy's version has those edits. With `--merge` they become local changes, with
//! markers where they clash, and the next land gives them up for what the file then has.

use std::collections::BTreeMap;

use ogv_client::{Client, Succession};
use ogv_core::{EditId, Entry, FileId, FileView, Hash, Mode, RepoPath, Result, fail};
use ogv_edit::branch::{Sides, conflict_id};
use ogv_edit::is_binary;

use crate::changes::Change;
use crate::index::Updates;
use crate::loose_ends::Settles;
use crate::stage::{Candidate, Stuck, Trouble, Verdict};
use crate::{Merging, Skipped, SyncTo, WorkingCopy};

const OVERTAKEN: &str = "the conflict that you are merging has been closed meanwhile";
const START_AGAIN: &str = "`ogv sync --merge` brings the branch's version, and keeps yours beside it";

/// The text of a file in the tree that can be merged by lines.
fn text(view: &Option<FileView>) -> Option<bytes::Bytes> {
    let has_lines = |it: &&FileView| {
        it.lines.blob.is_none() && !is_binary(&it.lines.text) && it.last_entry.mode != Mode::Symlink
    };
    Some(view.as_ref().filter(|it| it.in_tree).filter(has_lines)?.lines.text.clone())
}

impl WorkingCopy {
    /// Makes a candidate of each file that a sync must do something about, as it has a conflict on the client's branch.
    pub(crate) async fn find_stuck(
        &self,
        exact: &Client,
        to: &SyncTo,
        candidates: &mut BTreeMap<FileId, Candidate>,
    ) -> Result<()> {
        if exact.branch_name().is_none() || to.cut.is_some() {
            return Ok(());
        }
        let (at, merges) = (exact.branch_at().await?, !matches!(to.merging, Merging::Never));
        // A decision that keeps nothing of an edit need not change its file.
        for (&file, Settles { path, .. }) in &self.state.branching.settles {
            if candidates.values().all(|it| it.made_of != Some(file))
                && let Some((place, tracked)) =
                    self.index.get([path.clone()])?.pop_first().filter(|it| it.1.file == file)
            {
                let (entry, here) =
                    (Some(Entry { path: place.clone(), mode: tracked.mode }), Some((tracked, place)));
                candidates.entry(file).or_insert(Candidate { file, entry, here, ..Candidate::default() });
            }
        }
        for (file, laid) in at.contested().await? {
            let entry = laid.view.as_ref().filter(|it| it.in_tree).map(|it| &it.last_entry);
            if let Some(entry) = entry.filter(|_| merges && !candidates.contains_key(&file))
                && let Some((place, tracked)) =
                    self.index.get([entry.path.clone()])?.pop_first().filter(|it| it.1.file == file)
            {
                let (entry, here) = (Some(entry.clone()), Some((tracked, place)));
                candidates.insert(file, Candidate { file, entry, here, ..Candidate::default() });
            }
            let Some(candidate) = candidates.get_mut(&file).filter(|it| it.here.is_some()) else { continue };
            let own =
                at.stuck_in_copy(&self.state.trail(candidate.made_of.unwrap_or(file)), &laid.stuck).await?;
            let only_writes =
                |edits: &[EditId]| at.branch().edits(file).all(|it| !it.names() || !edits.contains(&it.id));
            let id = conflict_id(at.name(), file).short();
            let for_a_decision = || {
                Stuck::Stays(format!(
                    "it is in conflict {id} on the branch; see `ogv conflicts`, and decide that"
                ))
            };
            let has_only_lines = |edits: &[EditId], sides: &Sides| {
                only_writes(edits) && text(&laid.view).is_some() && !sides.is_partly_in(laid.view.as_ref())
            };
            candidate.stuck = match own {
                _ if laid.is_pathless => Some(for_a_decision()).filter(|_| !self.switches(exact)),
                Some((edits, sides)) => {
                    Some(match text(&sides.base).filter(|_| has_only_lines(&edits, &sides)) {
                        Some(base) if merges => Stuck::Kept(edits, base),
                        Some(_) => Stuck::Stays(format!(
                            "an edit of it no longer fits the branch; `ogv sync --merge` merges that here, or decide conflict {id}"
                        )),
                        None => for_a_decision(),
                    })
                }
                // Its markers could not be told from those of other local changes.
                None if !merges || self.state.branching.settles.contains_key(&file) => None,
                None if self.old(candidate)?.is_none_or(|old| old.edited) => None,
                None => at.stuck(laid).await?.into_iter().next().and_then(|first| {
                    let Sides { base, ours } = &first.sides.filter(|it| has_only_lines(&first.edits, it))?;
                    Some(Stuck::Brought(first.edits, [text(base)?, text(ours)?]))
                }),
            };
        }
        for candidate in candidates.values_mut() {
            if let Some(own) = self.state.branching.settles.get(&candidate.made_of.unwrap_or(candidate.file))
                && at.has_taken(candidate.file, &own.edits).await?
            {
                candidate.stuck = Some(if merges {
                    Stuck::Overtaken
                } else {
                    Stuck::Stays(format!("{OVERTAKEN}; {START_AGAIN}"))
                });
            }
        }
        Ok(())
    }

    /// The branch's conflicts that are neither among the local changes nor `told` of.
    pub(crate) async fn other_conflicts(&self, exact: &Client, told: &[Skipped]) -> Result<Vec<Skipped>> {
        let Some(name) = exact.branch_name() else { return Ok(Vec::new()) };
        let (at, mut others) = (exact.branch_at().await?, Vec::new());
        for (file, laid) in at.contested().await? {
            let path = laid.view.as_ref().map(|it| it.last_entry.path.clone()).unwrap_or_default();
            if !self.state.branching.settles.contains_key(&file) && told.iter().all(|it| it.path != path) {
                let id = conflict_id(name, file).short();
                others.push(Skipped {
                    path,
                    reason: format!(
                        "your files lack an edit that waits in conflict {id}; see `ogv conflicts`"
                    ),
                });
            }
        }
        Ok(others)
    }

    /// Has a land give up the stuck edits that were merged into its files, or of which a merge within `scopes` kept nothing.
    pub(crate) async fn settle_merged(
        &self,
        client: &Client,
        changes: &[Change],
        scopes: &[RepoPath],
        land: &mut Succession,
    ) -> Result<()> {
        for (&file, Settles { edits, path }) in &self.state.branching.settles {
            let is_unchanged = || {
                let tracked = self.index.get([path.clone()])?.remove(path).filter(|it| it.file == file);
                let now: Option<Hash> = self.tree.hash(path)?.map(|it| it.1);
                Result::<_>::Ok(tracked.is_some_and(|it| Some(it.hash) == now))
            };
            if changes.iter().flat_map(|it| &it.was).any(|was| was.tracked.file == file)
                || (scopes.is_empty() || scopes.iter().any(|scope| path.is_within(scope))) && is_unchanged()?
            {
                if client.at(client.latest().await?).branch_at().await?.has_taken(file, edits).await? {
                    fail!(Invalid, "nothing has landed, as in {path:?} {OVERTAKEN}"; "{START_AGAIN}");
                }
                land.settles.insert(file, edits.clone());
            }
        }
        Ok(())
    }

    /// Once a land has given them up.
    pub(crate) fn forget_settled(&mut self, land: &Succession) -> Result<()> {
        if land.settles.keys().all(|file| !self.state.branching.settles.contains_key(file)) {
            return Ok(());
        }
        let mut state = self.state.clone();
        state.branching.settles.retain(|file, _| !land.settles.contains_key(file));
        state.marked.retain(|(file, _)| !land.settles.contains_key(file));
        self.commit(&Updates::new(), state)
    }

    /// The stuck edits that stay among the local changes if these verdicts are carried out.
    pub(crate) fn settles_after(&self, verdicts: &[(Candidate, Verdict)]) -> BTreeMap<FileId, Settles> {
        let mut all = self.state.branching.settles.clone();
        for (candidate, verdict) in verdicts {
            let file = candidate.made_of.unwrap_or(candidate.file);
            match verdict {
                Verdict::Record { .. } if matches!(candidate.stuck, Some(Stuck::Overtaken)) => {
                    drop(all.remove(&file))
                }
                Verdict::Step(step) => all
                    .get_mut(&file)
                    .into_iter()
                    .zip(step.paths())
                    .for_each(|(own, path)| own.path.clone_from(path)),
                _ => {}
            }
        }
        all
    }
}

/// The stuck edits that each step of these verdicts makes local changes. With none, it takes away those that were.
pub fn merged_by(verdicts: &[(Candidate, Verdict)]) -> BTreeMap<FileId, Vec<EditId>> {
    let edits = |it: &Candidate| match (&it.stuck, it.trouble) {
        (Some(Stuck::Overtaken), _) | (_, Some(Trouble::GivesWay)) => Some(Vec::new()),
        (Some(Stuck::Kept(edits, _) | Stuck::Brought(edits, _)), _) => Some(edits.clone()),
        _ => None,
    };
    let stepping = verdicts.iter().filter(|(_, verdict)| verdict.step().is_some());
    stepping.filter_map(|(it, _)| Some((it.file, edits(it)?))).collect()
}
