//! Compares a plan with the files as they are now, and makes again what is stale.

use std::collections::BTreeSet;
use std::sync::Arc;

use ogv_core::api::{Sites, Target};
use ogv_core::{
    ConflictId, Edit, EditId, FileId, FileView, Level, RepoPath, Result, Wanted, WantedConflicts,
};
use ogv_edit::{Draft, Why, predict};

use crate::landing::change::apply_wishes;
use crate::{Client, Landed, Outcome, Plan, Standing, Wish};

impl Client {
    /// What landing the plan would do now. Nothing is saved.
    pub async fn dry_run(&self, plan: impl Into<Plan>) -> Result<Landed> {
        Ok(self.foresee(plan.into()).await?.0)
    }

    /// The same, with the plan that this is true of, as what is stale is made again. A decision that comes too late has none.
    #[ogv_core::boxed]
    pub async fn foresee(&self, mut plan: Plan) -> Result<(Landed, Option<Plan>)> {
        Box::pin(self.refuse_the_forbidden(&plan)).await?;
        if self.branch_name().is_some() {
            return Box::pin(self.foresee_work(plan)).await;
        }
        plan.claim_if_lone();
        if let Some(basis) = &plan.draft.claiming.read
            && let changed @ [_, ..] = &self.changed_within(basis).await?[..]
        {
            return Ok((self.unsaved(changed).await?, Some(plan)));
        }
        self.know_rules(&plan).await?;
        self.spend_other_generated(&mut plan).await?;
        self.enter_lists(&mut plan)?;
        let mut files = self.check(&plan.draft).await?;
        let stale = Vec::from_iter(files.iter().filter(|file| file.is_held()).map(|file| file.view.file));
        if !stale.is_empty() {
            if plan.decides.is_empty() {
                self.remake(&mut plan, &stale).await?;
            } else if !self.decide_again(&mut plan).await? {
                return Ok((self.too_late(&plan, &stale).await?, None));
            }
            files = self.check(&plan.draft).await?;
        }
        let created = plan.draft.edits().filter_map(|edit| predict::created(EditId::default(), edit));
        files.extend(created.map(|view| Outcome::foreseen(view, None)));
        files.retain(|file| !file.view.last_entry.is_note());
        // A decision or an undo gives way to what has its paths, or has meant to wait for them.
        let misplaced = if plan.decides.is_empty() && !plan.is_undo() {
            Box::pin(self.misplaced(&plan)).await?
        } else {
            Vec::new()
        };
        for (file, path, why) in misplaced {
            // New files all have one id here.
            let is_it = |it: &&mut Outcome| {
                it.view.file == file && (file != FileId(EditId::default()) || it.path == path)
            };
            for outcome in files.iter_mut().filter(is_it).filter(|it| !it.is_held()) {
                (outcome.fate, outcome.why) = (Standing::Held, Some(why));
            }
        }
        let held = files.iter().any(Outcome::is_held);
        let is_whole = !plan.each_file && plan.draft.is_claimed(Level::SUPPORTED);
        for file in files.iter_mut().filter(|file| held && is_whole && !file.is_held()) {
            (file.fate, file.why) = (Standing::Held, Some(Why::WithChange));
        }
        let conflicts = plan.draft.undoing.reopens.iter().copied().collect();
        Ok((Landed { held, files, conflicts, ..self.accounted(&plan.draft.account).await? }, Some(plan)))
    }

    /// The files of a plan that cannot have the paths which it gives them.
    async fn misplaced(&self, plan: &Plan) -> Result<Vec<(FileId, RepoPath, Why)>> {
        let (client, file_of) = (self.live(), |edit: &Edit| edit.file(EditId::default()));
        let named = Vec::from_iter(
            plan.draft
                .edits()
                .filter_map(|it| Some((it, it.entry().filter(|it| !it.is_note())?.path.clone()))),
        );
        let renames = plan.draft.edits().filter(|edit| matches!(edit, Edit::Name { change: Some(_), .. }));
        let paths = Vec::from_iter(named.iter().map(|(_, path)| path.clone()));
        let (leaving, paths) = (BTreeSet::from_iter(renames.map(file_of)), BTreeSet::from_iter(paths));
        let Sites { notes, mut occupants, .. } = client.sites(paths, leaving.len() as u32 + 1).await?;
        occupants.retain(|(file, _)| !leaving.contains(file));
        let taken = BTreeSet::from_iter(occupants.into_iter().map(|(_, path)| path));
        let above = BTreeSet::from_iter(taken.iter().flat_map(RepoPath::directories));
        let hindered = named.into_iter().filter_map(|(edit, path)| {
            let is_taken = above.contains(&path)
                || taken.contains(&path)
                || path.directories().any(|it| taken.contains(&it));
            let has_moved = notes.passes(&path).any(|note| !edit.terms().passes.contains(&note));
            let why = is_taken.then_some(Why::PathTaken).or(has_moved.then_some(Why::DirectoryMoved))?;
            Some((file_of(edit), path, why))
        });
        Ok(hindered.collect())
    }

    /// Whether a stale file's edit might be made again.
    pub(crate) fn can_remake(&self, plan: &Plan) -> bool {
        plan.remake.is_some() || plan.draft.claiming.read.is_some() || self.may_miss_a_rule(plan)
    }

    /// Makes the edits of some files again, from those as they are now. Returns whether it could for all.
    pub(crate) async fn remake(&self, plan: &mut Plan, stale: &[FileId]) -> Result<bool> {
        let (client, mut reads) = (self.live(), Vec::new());
        let listed = client.enter_new_lists(plan).await?;
        for &file in stale.iter().filter(|file| !listed.contains(file)) {
            // A new file cannot be made again.
            if !plan.draft.changes(file) || plan.remake.is_none() {
                return Ok(false);
            }
            reads.push((Target::File(file), Wanted::default()));
        }
        let mut is_whole = true;
        for now in client.read_all(reads).await? {
            let (file, mut again) = (now.file, Draft::new());
            if client.remake_file(plan, Arc::new(now), &mut again).await? {
                plan.views.remove(&file);
                plan.draft.forget(file);
                plan.draft.join(again)?;
            } else {
                is_whole = false;
            }
        }
        Ok(is_whole)
    }

    /// Adds to `again` what the plan does to a file, made from the file as it is `now`. Returns whether it could.
    pub(crate) async fn remake_file(
        &self,
        plan: &Plan,
        now: Arc<FileView>,
        again: &mut Draft,
    ) -> Result<bool> {
        if !now.in_tree {
            return Ok(false);
        }
        let Some(remake) = &plan.remake else { return Ok(false) };
        let Some(mut wishes) = remake(now.clone()).await? else { return Ok(false) };
        // A part that is made again would stand among the lines of another's version.
        let is_part =
            |wish: &Wish| matches!(wish, Wish::Replace { .. } | Wish::Rename { .. } | Wish::Splice(..));
        if self.is_generated(&now.last_entry.path) && wishes.iter().any(is_part) {
            return Ok(false);
        }
        // All that the plan did to the file is replaced, so its new name must be said again.
        let rename = plan.draft.edits().find_map(|edit| match edit {
            Edit::Name { file, change, .. } if FileId(*file) == now.file => change.as_ref(),
            _ => None,
        });
        if let Some(rename) = rename.filter(|_| !wishes.iter().any(|wish| matches!(wish, Wish::Delete))) {
            let is_named = wishes.iter().any(|wish| matches!(wish, Wish::Move(_) | Wish::Chmod(_)));
            match &rename.entry {
                Some(entry) if rename.spends == now.source(now.named_by).edit => {
                    let moves = entry.path != now.last_entry.path
                        && !wishes.iter().any(|it| matches!(it, Wish::Move(_)));
                    let chmods = entry.mode != now.last_entry.mode
                        && !wishes.iter().any(|it| matches!(it, Wish::Chmod(_)));
                    wishes.extend(moves.then(|| Wish::Move(entry.path.clone())));
                    wishes.extend(chmods.then_some(Wish::Chmod(entry.mode)));
                }
                // Someone else has named it since, and only the plan's author may overrule that.
                Some(_) if !is_named => return Ok(false),
                _ => {}
            }
        }
        apply_wishes(again, &now, &wishes, self.own_key())?;
        self.spend_if_generated(again, &now)?;
        again.pass_like(plan.draft.edits().filter(|edit| edit.file(EditId::default()) == now.file));
        Ok(true)
    }

    /// Each existing file of a draft as it is now, and whether its edits would be held.
    async fn check(&self, draft: &Draft) -> Result<Vec<Outcome>> {
        let wanted = |file: FileId| {
            let fates = Vec::from_iter(BTreeSet::from_iter(draft.subjects(file)));
            (Target::File(file), Wanted { fates, ..Wanted::default() })
        };
        let views = self.live().read_all(draft.files().map(wanted).collect()).await?;
        let outcome = |view| {
            let why = draft.stale(&view);
            Outcome::foreseen(view, why)
        };
        Ok(views.into_iter().map(outcome).collect())
    }

    /// The result of a change that left nothing behind, because these files had changed.
    #[ogv_core::boxed]
    pub async fn unsaved(&self, stale: &[FileId]) -> Result<Landed> {
        self.unsaved_beside(stale, Vec::new()).await
    }

    /// The same, which names those of `conflicts` that are still open in the files given for them.
    pub(crate) async fn unsaved_beside(
        &self,
        stale: &[FileId],
        conflicts: Vec<(FileId, ConflictId)>,
    ) -> Result<Landed> {
        let read = |file, conflicts| {
            (Target::File(file), Wanted { lines: Some(0..0), conflicts, fates: Vec::new() })
        };
        let open = conflicts
            .into_iter()
            .map(|(file, id)| read(file, WantedConflicts::Page { id, after: None, limit: 1 }));
        let reads = stale.iter().map(|&file| read(file, WantedConflicts::None)).chain(open);
        let mut views = self.live().read_each(reads.collect()).await?;
        let open = views.split_off(stale.len()).into_iter().collect::<Result<Vec<_>>>()?;
        let mut conflicts = Vec::from_iter(open.iter().flat_map(|view| &view.conflicts).map(|it| it.id));
        conflicts.dedup();
        let files = views.into_iter().flatten().map(|view| Outcome::foreseen(view, Some(Why::Changed)));
        Ok(Landed {
            token: self.live().token(),
            held: true,
            files: files.collect(),
            conflicts,
            read_back: true,
            ..Landed::default()
        })
    }
}
