//! Compares a plan with the files as they are now.

use std::collections::BTreeSet;
use std::sync::Arc;

use ogv_core::api::Target;
use ogv_core::{EditId, FileId, FileView, Result, Wanted};
use ogv_edit::{Draft, Why, predict};

use crate::change::apply_wishes;
use crate::{Client, Landed, Outcome, Plan};

impl Client {
    /// What landing the plan would do now. Nothing is saved.
    pub async fn dry_run(&self, plan: impl Into<Plan>) -> Result<Landed> {
        let mut plan = plan.into();
        if let Some(refusal) = self.refresh(&mut plan).await? {
            return Ok(refusal);
        }
        let mut files = self.check(&plan.draft).await?;
        let created = plan.draft.edits().filter_map(|edit| predict::created(EditId::default(), edit));
        files.extend(created.map(|view| Outcome::foreseen(view, None)));
        let held = files.iter().any(Outcome::is_held);
        for file in files.iter_mut().filter(|file| held && !plan.each_file && !file.is_held()) {
            (file.fate, file.why) = (crate::Standing::Held, Some(Why::WithChange));
        }
        Ok(Landed { held, files, ..self.accounted(&plan.draft.account).await? })
    }

    /// Makes again what is stale and can be. Gives the result of a decision that has come too late.
    pub(crate) async fn refresh(&self, plan: &mut Plan) -> Result<Option<Landed>> {
        if plan.decides.is_empty() && plan.remake.is_none() {
            return Ok(None);
        }
        let mut stale = self.check(&plan.draft).await?;
        stale.retain(Outcome::is_held);
        if !stale.is_empty() && !plan.decides.is_empty() {
            let conflicts = Vec::from_iter(plan.decides.iter().map(|each| each.seen.conflict));
            let token = self.live().token();
            return Ok(Some(Landed {
                token,
                held: true,
                conflicts,
                files: stale,
                read_back: true,
                ..Landed::default()
            }));
        }
        for Outcome { view, .. } in stale {
            self.remake(plan, Arc::new(view)).await?;
        }
        Ok(None)
    }

    /// Returns whether the plan's function has made this file's edit again.
    async fn remake(&self, plan: &mut Plan, now: Arc<FileView>) -> Result<bool> {
        let Some(remake) = plan.remake.clone().filter(|_| now.in_tree) else { return Ok(false) };
        let Some(wishes) = remake(now.clone()).await? else { return Ok(false) };
        plan.draft.forget(now.file);
        apply_wishes(&mut plan.draft, &now, &wishes)?;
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
}
