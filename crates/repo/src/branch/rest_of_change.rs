//! A branch holds a change only in the files where it does not fit. To drop it there takes back its other files too.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::Whose;
use ogv_core::{Edit, EditId, Entry, FileId, OpId, RepoPath, Result, error};
use ogv_edit::branch::WorkEdit;
use ogv_edit::{Draft, Loss, Treatment};

use super::BranchAt;
use super::conflicts::{Contest, is_idle};
use crate::report::Contender;
use crate::{Choice, Client, Left, Plan};

/// So many of a change's other files are named in a listing.
const NAMED: usize = 3;

/// A change's edits, by file.
type Rest<'a> = BTreeMap<FileId, Vec<WorkEdit<'a>>>;

/// What the change of `held` does in other files than `file`.
fn rest_of<'a>(at: &'a BranchAt, held: &WorkEdit, file: FileId) -> Rest<'a> {
    let mut rest = Rest::new();
    for edit in at.branch().change_of(held.work).filter(|it| !is_idle(it.edit)) {
        rest.entry(at.branch().on_main(edit.edit.file(edit.id))).or_default().push(edit);
    }
    rest.remove(&file);
    rest
}

impl Contest {
    /// Whether an edit has met earlier work of the branch. If it has only met main, its change may have stood whole for
    /// long, and is decided file by file.
    fn has_met_work(&self, held: &WorkEdit) -> bool {
        let place = |op: OpId| self.at.branch().works().iter().position(|it| it.id == op);
        let rival = self.rival().and_then(|(source, _)| place(source.edit.op));
        rival.is_some_and(|rival| Some(rival) < place(held.id.op))
    }

    /// The stuck edits of whose changes a choice leaves nothing in this file. `kept` is the held contender that it names.
    pub(super) fn dropped_by(&self, choice: &Choice, kept: Option<EditId>) -> Vec<EditId> {
        if !matches!(choice, Choice::Drop | Choice::Keep(_)) {
            return Vec::new();
        }
        let side = self.stuck.iter().chain(&self.beneath).find(|it| Some(it.last()) == kept);
        let works = side.into_iter().flat_map(|it| &it.edits).filter_map(|it| self.at.edit(*it));
        let spared =
            BTreeSet::from_iter(works.flat_map(|it| self.at.branch().change_of(it.work)).map(|it| it.id));
        // Newest first, as an undo must go.
        self.file.stuck.iter().rev().copied().filter(|it| !spared.contains(it)).collect()
    }

    /// Has a decision say what its edits will not show.
    pub(super) fn note_choice(&self, choice: &Choice, dropped: &[EditId], draft: &mut Draft) {
        match choice {
            Choice::All | Choice::Drop => {}
            Choice::Merge(_) => draft.note_treatment(self.id.0, Treatment::Merged),
            Choice::Keep(_) => {
                let dropped = dropped.iter().filter_map(|it| self.at.edit(*it));
                for held in dropped.filter(|it| it.edit.pieces().next().is_none()) {
                    draft.note_treatment(held.id, Treatment::Dropped);
                }
            }
            _ => draft.note_treatment(self.id.0, Treatment::ByHand),
        }
    }

    /// Has each held contender say which other files would go with it.
    pub(super) async fn name_other_files(&self, contenders: &mut [Contender]) -> Result<()> {
        for contender in contenders.iter_mut().filter(|it| self.file.stuck.contains(&it.edit)) {
            let Some(held) = self.at.edit(contender.edit) else { continue };
            let files = Vec::from_iter(rest_of(&self.at, &held, self.id).into_keys());
            if files.is_empty() || !self.has_met_work(&held) {
                continue;
            }
            let (named, more) = files.split_at(files.len().min(NAMED));
            let views = self.at.files(named).await?.into_iter().filter_map(|it| it.view);
            let mut paths = Vec::from_iter(views.map(|it| it.last_entry.path.to_string()));
            paths.extend((!more.is_empty()).then(|| format!("and {} more", more.len())));
            let own = contender.does.take().unwrap_or_else(|| "changes these lines".into());
            contender.does =
                Some(format!("{own}; if it is dropped, so is its change to {}", paths.join(", ")));
        }
        Ok(())
    }
}

impl Client {
    /// For each change whose `dropped` edits the `draft` gives up, takes back the rest, or else says that it stays.
    pub(super) async fn drop_whole(
        &self,
        plan: &mut Plan,
        (contest, at): (&Contest, &BranchAt),
        dropped: &[EditId],
        draft: &mut Draft,
    ) -> Result<()> {
        let mut seen = BTreeSet::new();
        for held in dropped.iter().filter_map(|it| at.edit(*it)) {
            if seen.contains(&held.id.op) {
                continue;
            }
            seen.extend(at.branch().change_of(held.work).map(|it| it.id.op));
            // The plan may decide the change's other conflicts too.
            let earlier = BTreeSet::from_iter(plan.draft.edits().flat_map(Edit::settles).copied());
            let mut rest = rest_of(at, &held, contest.id);
            rest.retain(|&file, edits| {
                let gone = at.branch().given_up(file);
                edits.retain(|it| !gone.contains(&it.id) && !is_dropped_by(&plan.draft, &earlier, file, it));
                !edits.is_empty()
            });
            let laid = at.files(&Vec::from_iter(rest.keys().copied())).await?;
            let (mut paths, mut waits) = (BTreeMap::new(), false);
            for ((&file, edits), laid) in rest.iter().zip(laid) {
                match edits.iter().any(|it| laid.stuck.contains(&it.id) && !earlier.contains(&it.id)) {
                    true => waits = true,
                    false => paths.extend(laid.view.map(|it| (file, it.last_entry))),
                }
            }
            if paths.is_empty() {
                continue;
            }
            let is_decided = |(&file, edits): (&FileId, &Vec<WorkEdit>)| {
                let mut since = at.branch().edits(file).skip_while(|it| it.id != edits[0].id);
                plan.draft.changes(file)
                    || edits.iter().any(|it| at.branch().is_settled(it.id))
                    || since.any(|it| !it.edit.settles().is_empty())
            };
            let why = match () {
                () if !contest.has_met_work(&held) => "a conflict with main is decided file by file",
                () if waits => "it is still held in another file",
                () if rest.iter().any(is_decided) => "another decision counts on some of it",
                () if !self.may_write_all(&paths).await? => "your key may not change all of it",
                () => {
                    self.take_back(plan, &held, (&rest, &paths), draft).await?;
                    continue;
                }
            };
            let op = held.id.op.short();
            let reason =
                format!("{op} stays here, as {why}; `ogv undo {op}` takes back the rest of that change");
            let left = |path: RepoPath| (Left { path, line: None, reason: reason.clone() }, None);
            draft.account.left.extend(paths.into_values().filter(|it| !it.is_note()).map(|it| left(it.path)));
        }
        Ok(())
    }

    async fn may_write_all(&self, files: &BTreeMap<FileId, Entry>) -> Result<bool> {
        let own = self.live().keys(Whose::Grant(self.signer().author)).await?.pop();
        Ok(own.is_none_or(|own| files.values().all(|it| own.limits.may_write(&it.path))))
    }

    async fn take_back(
        &self,
        plan: &mut Plan,
        held: &WorkEdit<'_>,
        (rest, paths): (&Rest<'_>, &BTreeMap<FileId, Entry>),
        draft: &mut Draft,
    ) -> Result<()> {
        let (op, named) = (held.id.op.short(), Vec::from_iter(paths.values().map(|it| it.path.clone())));
        let refusal = |cause: ogv_core::Error| match cause.retryable() {
            true => cause,
            false => error!(
                Ambiguous, "nothing was decided, as the rest of {op} would have to go too: {}", cause.message;
                "undo what builds on it first, or give this file as it is, and the rest then stays"
            ),
        };
        let mut undo = Box::pin(self.live().undoing_on_branch(held.id.op, &named)).await.map_err(refusal)?;
        if undo.draft.account.removed.is_empty() {
            for (file, Entry { path, .. }) in paths.iter().filter(|it| !it.1.is_note()) {
                let loss =
                    |it: &WorkEdit| Loss { path: path.clone(), source: it.source(), lines: it.own_lines() };
                undo.draft.account.dropped.extend(rest[file].iter().map(loss));
            }
        }
        plan.bases.append(&mut undo.bases);
        draft.join(undo.draft).map_err(refusal)
    }
}

/// Whether a draft, which settles the edits `settled`, gives this one up and keeps nothing of it.
fn is_dropped_by(draft: &Draft, settled: &BTreeSet<EditId>, file: FileId, edit: &WorkEdit) -> bool {
    settled.contains(&edit.id) && draft.edits().filter(|it| it.file(EditId::default()) == file).all(is_idle)
}
