//! Has each edit of a generated file contend with any other, wherever in the file the two are.

use std::collections::BTreeMap;

use ogv_core::api::Target;
use ogv_core::{Conflict, FileView, RepoPath, Result, Wanted, fail};
use ogv_edit::{Case, Decision, Draft, later_writers};

use crate::report::{self, Suggested};
use crate::rules::GENERATE_AGAIN;
use crate::{Landed, Left, Plan, Snapshot};

impl Snapshot {
    /// By the rules that this session read last.
    pub(crate) fn is_generated(&self, path: &RepoPath) -> bool {
        self.known.rules.last().is_some_and(|rules| rules.is_generated(path))
    }

    /// Sees to one file of a draft, given the view on which that was made.
    pub(crate) fn spend_if_generated(&self, draft: &mut Draft, view: &FileView) -> Result<()> {
        if self.is_generated(&view.last_entry.path) { draft.spend_whole(view) } else { Ok(()) }
    }

    /// The same for a plan that is anchored on a branch. A decision there needs it too, as main may move on under it.
    pub(crate) fn spend_generated_work(&self, plan: &mut Plan) -> Result<()> {
        let bases = plan.on_branch.bases.values().filter(|_| plan.intent == super::plan::Intent::Change);
        bases.into_iter().try_for_each(|(view, _)| self.spend_if_generated(&mut plan.draft, view))
    }

    /// The same on main, for files that were drafted by hand or on some of their lines. It reads them as they are now.
    pub(crate) async fn spend_other_generated(&self, plan: &mut Plan) -> Result<()> {
        if !plan.follows_rules() || !plan.decides.is_empty() || self.branch_name().is_some() {
            return Ok(());
        }
        let files = plan.draft.partly_rewritten();
        let files =
            files.filter(|(file, path)| self.is_generated(path) && !plan.draft.decides_lines_of(*file));
        let reads = Vec::from_iter(files.map(|(file, _)| (Target::File(file), Wanted::default())));
        if reads.is_empty() {
            return Ok(());
        }
        // One whose gaps have been spent contends as it is.
        for now in Box::pin(self.live().read_all(reads)).await? {
            if plan.draft.stands_on(&now) && !plan.draft.is_as_deep_as(&now) {
                let path = &now.last_entry.path;
                fail!(Invalid, "nothing is saved, as {path:?} has changed since it was read"; "{GENERATE_AGAIN}");
            }
            plan.draft.spend_whole(&now)?;
        }
        Ok(())
    }

    /// A keep spares what has been written since the contest, which in such a file would be a blend.
    pub(crate) async fn refuse_keeping_under_later_work(
        &self,
        case: &Case<'_>,
        decision: &Decision,
    ) -> Result<()> {
        let &Decision::Keep(kept) = decision else { return Ok(()) };
        let is_held = |(view, conflict): (&FileView, &Conflict)| {
            conflict.contenders.iter().any(|it| !it.in_tree && view.source(it.source).edit == kept)
        };
        let keeps_held = case.files().any(is_held);
        for (view, _) in case.files().filter(|(view, conflict)| keeps_held && has_later_work(view, conflict))
        {
            self.know_rules_for_edits().await?;
            if self.is_generated(&view.last_entry.path) {
                fail!(
                    Ambiguous, "{:?} is a generated file, and has changed again since the contest", view.last_entry.path;
                    "drop what is held and generate it again, or give the whole file"
                );
            }
        }
        Ok(())
    }

    /// To keep all sides of such a file would blend them, even if they only add lines.
    pub(crate) async fn suggesting_no_blend(
        &self,
        mut conflict: report::Conflict,
    ) -> Result<report::Conflict> {
        if conflict.suggested == Suggested::All {
            Box::pin(self.know_rules_for_edits()).await?;
            if conflict.paths.iter().any(|path| self.is_generated(path)) {
                conflict.suggested = Suggested::Keep;
            }
        }
        Ok(conflict)
    }

    /// Tells the author of a held edit of such a file what to do, since no merge of it would be right.
    pub(crate) fn tell_of_generated(&self, landed: &mut Landed) {
        let waits = |why| {
            !matches!(why, Some(crate::Why::WithChange | crate::Why::Dropped | crate::Why::MergedByHand))
        };
        let held =
            landed.files.iter().filter(|it| it.is_held() && waits(it.why) && self.is_generated(&it.path));
        let left = |path: &RepoPath| Left { path: path.clone(), line: None, reason: GENERATE_AGAIN.into() };
        landed.left.extend(BTreeMap::from_iter(held.map(|it| (&it.path, left(&it.path)))).into_values());
    }
}

/// Whether others than the contenders have changed the file since the first of those in the tree did.
fn has_later_work(view: &FileView, conflict: &Conflict) -> bool {
    let rivals = || conflict.contenders.iter().filter(|it| it.in_tree).map(|it| it.source);
    let Some(first) = rivals().map(|it| view.source(it).stamp).min() else { return false };
    let is_later = |maker| view.source(maker).stamp >= first && rivals().all(|it| it != maker);
    view.gaps.iter().any(|run| is_later(run.edit)) || !later_writers(view, conflict).is_empty()
}
