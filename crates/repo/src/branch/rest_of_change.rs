//! A branch holds a change only in the files where it does not fit. To drop it there takes back its other files too, or
//! is refused.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::Whose;
use ogv_core::{Edit, EditId, Entry, Error, FileId, OpId, Result, error};
use ogv_edit::branch::{Sides, WorkEdit};
use ogv_edit::{Draft, Loss, Treatment};

use super::BranchAt;
use super::conflicts::{Contest, is_idle};
use crate::deciding::settled_how::writes_anew;
use crate::report::Contender;
use crate::{Choice, Client, Plan};

/// So many of a change's other files are named.
const NAMED: usize = 3;

/// A change's edits, by file.
type Rest<'a> = BTreeMap<FileId, Vec<WorkEdit<'a>>>;

/// What the change of `held` still does in other files than `file`.
fn rest_of<'a>(at: &'a BranchAt, held: &WorkEdit, file: FileId) -> Rest<'a> {
    let mut rest = Rest::new();
    for edit in at.branch().change_of(held.work).filter(|it| !is_idle(it.edit)) {
        rest.entry(at.branch().on_main(edit.edit.file(edit.id))).or_default().push(edit);
    }
    rest.remove(&file);
    rest.retain(|&file, edits| {
        let gone = at.branch().given_up(file);
        let ops_of = |wanted: &dyn Fn(&Edit) -> bool| {
            BTreeSet::from_iter(at.branch().edits(file).filter(|it| wanted(it.edit)).map(|it| it.id.op))
        };
        // A merge by hand may stand for an edit of which it has kept no line.
        let is_merged = |id| !ops_of(&|it| it.settles().contains(&id)).is_disjoint(&ops_of(&writes_anew));
        edits.retain(|it| !gone.contains(&it.id) || is_merged(it.id));
        !edits.is_empty()
    });
    rest
}

/// The last entries of some files. A directory's note is among them.
async fn entries_of(at: &BranchAt, files: &[FileId]) -> Result<BTreeMap<FileId, Entry>> {
    let views = at.files(files).await?.into_iter().map(|it| it.view);
    Ok(files.iter().zip(views).filter_map(|(&file, view)| Some((file, view?.last_entry))).collect())
}

/// The first few paths of `count` files.
fn in_words(entries: &BTreeMap<FileId, Entry>, count: usize) -> String {
    let mut paths = Vec::from_iter(entries.values().take(NAMED).map(|it| it.path.to_string()));
    paths.extend((count > NAMED).then(|| format!("and {} more", count - NAMED)));
    paths.join(", ")
}

impl Contest {
    /// Whether an edit has met earlier work of the branch. If it has only met main, its change may have stood whole for long.
    fn has_met_work(&self, held: &WorkEdit) -> bool {
        let place = |op: OpId| self.at.branch().works().iter().position(|it| it.id == op);
        let occupant = || self.occupants.first().map(|it| it.source(it.named_by));
        let rival = self.rival().map(|it| it.0).or_else(occupant).and_then(|it| place(it.edit.op));
        rival.is_some_and(|rival| Some(rival) < place(held.id.op))
    }

    /// Whether a change is whole without its held edit: the tree has what that does, as after a pick, or it only takes
    /// along a file that has left a moved directory.
    fn is_needless(&self, held: &WorkEdit) -> bool {
        let Some(now) = &self.file.view else { return false };
        if self.stuck.is_empty() {
            let sides = Sides { base: None, ours: Some(now.clone()) };
            return matches!(&self.occupants[..], [other] if sides.is_done_in(other));
        }
        let has_left = |note: &Entry| {
            let is_within = |entry: &Option<Entry>| entry.iter().any(|it| it.path.is_within(&note.path));
            note.is_note() && is_within(&held.anchor.was) && !is_within(&now.entry)
        };
        let mut entries = self.at.branch().change_of(held.work).filter_map(|it| it.edit.entry());
        let mut sides = self.stuck.iter().filter(|it| it.edits.contains(&held.id)).flat_map(|it| &it.sides);
        held.edit.entry().is_some() && entries.any(has_left) || sides.any(|it| it.is_done_in(now))
    }

    /// The held edits of whose changes a choice leaves nothing in this file. `kept` is the held contender that it names.
    pub(super) fn dropped_by(&self, choice: &Choice, kept: Option<EditId>) -> Vec<EditId> {
        match choice {
            Choice::Drop if self.stuck.is_empty() => {
                return Vec::from_iter(self.file.view.iter().map(|it| it.source(it.named_by).edit));
            }
            Choice::Drop | Choice::Keep(_) => {}
            _ => return Vec::new(),
        }
        let side = self.stuck.iter().chain(&self.beneath).find(|it| Some(it.last()) == kept);
        let works = side.into_iter().flat_map(|it| &it.edits).filter_map(|it| self.at.edit(*it));
        let spared =
            BTreeSet::from_iter(works.flat_map(|it| self.at.branch().change_of(it.work)).map(|it| it.id));
        // Newest first, as an undo must go.
        self.file.stuck.iter().rev().copied().filter(|it| !spared.contains(it)).collect()
    }

    /// Has a decision say what its edits do not show.
    pub(super) fn note_treatments(&self, choice: &Choice, dropped: &[EditId], draft: &mut Draft) {
        let is_by_hand = !matches!(choice, Choice::Keep(_) | Choice::Drop | Choice::All | Choice::Merge(_));
        if is_by_hand && self.stuck.is_empty() {
            draft.note_treatment(self.id.0, Treatment::Merged);
        }
        let credits = draft.edits().flat_map(|it| &it.terms().credits);
        let credited = BTreeSet::from_iter(credits.map(|it| it.lines.edit));
        let changes_lines = draft.edits().any(|it| !it.hunks().is_empty());
        for held in Vec::from_iter(draft.edits().flat_map(Edit::settles).filter_map(|it| self.at.edit(*it))) {
            let writes = held.edit.pieces().next().is_some();
            let is_noted = match choice {
                Choice::Keep(_) => !writes,
                // It removes nothing that a rival has changed.
                Choice::All => !writes && changes_lines && !held.edit.hunks().is_empty(),
                Choice::Merge(_) => !credited.contains(&held.id),
                _ => false,
            };
            if is_noted {
                let how = if dropped.contains(&held.id) { Treatment::Dropped } else { Treatment::Taken };
                draft.note_treatment(held.id, how);
            }
        }
    }

    /// Has each held contender say which other files would go with it.
    pub(super) async fn name_other_files(&self, contenders: &mut [Contender]) -> Result<()> {
        for contender in contenders.iter_mut().filter(|it| !it.in_tree) {
            let Some(held) = self.at.edit(contender.edit).filter(|it| self.has_met_work(it)) else {
                continue;
            };
            let files = Vec::from_iter(rest_of(&self.at, &held, self.id).into_keys());
            if files.is_empty() || self.is_needless(&held) {
                continue;
            }
            let paths = in_words(&entries_of(&self.at, &files[..files.len().min(NAMED)]).await?, files.len());
            let own = contender.does.take().unwrap_or_else(|| "changes these lines".into());
            contender.does = Some(format!("{own}; if it is dropped, so is its change to {paths}"));
        }
        Ok(())
    }

    /// Refuses to drop an edit without the `rest` of its change.
    fn refusal(&self, held: &WorkEdit, rest: &BTreeMap<FileId, Entry>, why: &str) -> Error {
        let (op, name, path) = (held.id.op.short(), self.at.name(), self.path());
        error!(
            Ambiguous, "nothing was decided, as {op} also changes {}, and would be left half done: {why}", in_words(rest, rest.len());
            "`ogv undo {op} --branch {name}` takes back all of it. To keep the rest, name {path:?} there, or decide by giving that file as it is"
        )
    }
}

impl Client {
    /// For each change whose `dropped` edits the `draft` gives up, takes back the rest, or else fails.
    pub(super) async fn drop_whole(
        &self,
        plan: &mut Plan,
        (contest, at): (&Contest, &BranchAt),
        dropped: &[EditId],
        draft: &mut Draft,
    ) -> Result<()> {
        let mut seen = BTreeSet::new();
        for held in dropped.iter().filter_map(|it| at.edit(*it)).filter(|it| !contest.is_needless(it)) {
            if seen.contains(&held.id.op) {
                continue;
            }
            seen.extend(at.branch().change_of(held.work).map(|it| it.id.op));
            let rest = rest_of(at, &held, contest.id);
            let entries = entries_of(at, &Vec::from_iter(rest.keys().copied())).await?;
            if entries.is_empty() {
                continue;
            }
            let is_decided = |(&file, edits): (&FileId, &Vec<WorkEdit>)| {
                let mut since = at.branch().edits(file).skip_while(|it| it.id != edits[0].id);
                plan.draft.changes(file)
                    || edits.iter().any(|it| at.branch().is_settled(it.id))
                    || since.any(|it| !it.edit.settles().is_empty())
            };
            let refusal = |why: &str| contest.refusal(&held, &entries, why);
            match () {
                () if !contest.has_met_work(&held) => {
                    Err(refusal("a conflict with main drops no other file"))
                }
                () if rest.iter().any(is_decided) => Err(refusal("another decision counts on some of it")),
                () if !self.may_write_all(&entries).await? => {
                    Err(refusal("your key may not change all of it"))
                }
                () => (self.take_back(plan, (contest, &held), (&rest, &entries), draft).await)
                    .map_err(|cause| if cause.retryable() { cause } else { refusal(&cause.message) }),
            }?;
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
        (contest, held): (&Contest, &WorkEdit<'_>),
        (rest, entries): (&Rest<'_>, &BTreeMap<FileId, Entry>),
        draft: &mut Draft,
    ) -> Result<()> {
        let named = Vec::from_iter(entries.values().map(|it| it.path.clone()));
        let mut undo = Box::pin(self.live().undoing_on_branch(held.id.op, &named)).await?;
        let is_its_own = |it: &Loss| rest.values().flatten().any(|edit| edit.id.op == it.source.edit.op);
        undo.draft.account.removed.retain(|it| !is_its_own(it));
        for (file, Entry { path, .. }) in entries.iter().filter(|it| !it.1.is_note()) {
            let loss =
                |it: &WorkEdit| Loss { path: path.clone(), source: it.source(), lines: it.own_lines() };
            undo.draft.account.dropped.extend(rest[file].iter().map(loss));
        }
        // The undo of a directory's move covers the contested file too, if that is in there.
        if undo.draft.changes(contest.id) && contest.file.stuck.iter().all(|it| it.op == held.id.op) {
            let dropped = std::mem::take(&mut draft.account.dropped);
            *draft = Draft::new();
            draft.account.dropped = dropped;
        }
        plan.on_branch.bases.append(&mut undo.on_branch.bases);
        draft.join(undo.draft)
    }
}
