//! Work that is made from an earlier tree, whatever its branch has now, as a push from Git is.

use std::collections::BTreeMap;

use ogv_core::{DirectoryMove, OpId, Result, fail};
use ogv_edit::Sealed;
use ogv_edit::branch::Onto;

use super::BranchAt;
use crate::landing::change::apply_wishes;
use crate::{Change, Client, Plan, Snapshot};

impl Client {
    /// Signs changes to files that were read from `base`, which is exact, as work on the branch `at`. If that is not open,
    /// its caller starts it, `from` that tag. A path that has been taken since is a conflict there, and no refusal.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn sign_from_base(
        &self,
        at: &BranchAt,
        from: Option<&str>,
        base: &Snapshot,
        (changes, moves): (Vec<Change>, Vec<DirectoryMove>),
        message: &str,
    ) -> Result<Option<Sealed>> {
        let (on, mut plan) = (self.live().following(at.name())?, Plan::default());
        on.refuse_secrets(&changes).await?;
        let mut files = BTreeMap::new();
        for change in changes {
            match change {
                Change::Create(entry, bytes) => plan.draft.create(entry, bytes)?,
                Change::To(view, wish) => files.entry(view.file).or_insert((view, Vec::new())).1.push(wish),
                Change::MoveDirectory { .. } => {
                    fail!(Invalid, "a directory's move must name each of its files")
                }
            }
        }
        for (file, (view, wishes)) in files {
            apply_wishes(&mut plan.draft, &view, &wishes, self.own_key())?;
            plan.views.insert(file, view.clone());
            plan.on_branch.bases.insert(file, (view, base.token().packs));
        }
        if plan.is_empty() {
            return Ok(None);
        }
        let notes = base.notes_over(plan.draft.paths()).await?;
        plan.draft.pass(&notes);
        base.leave_notes(&mut plan.draft, moves).await?;
        let tag = match from {
            Some(tag) => Some(self.tag_of_main(tag).await?),
            None => at.branch().tag(),
        };
        // One number is left for a start, or for the close of what this replaces.
        let number = at.facts().next_number + 1;
        plan.on_branch.onto =
            Some(Box::new(Onto { name: at.name().into(), number, first_unseen: number, tag }));
        at.require_one_base()?;
        on.renew_moved_in(&mut plan).await?;
        futures::try_join!(on.refuse_the_forbidden(&plan), on.know_fresh_rules(&plan))?;
        Ok(Some(on.sign(plan, message)?.sealed))
    }
}

impl Snapshot {
    /// The merge by which main has a work of the branch `name`.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn merge_of_work(&self, name: &str, work: OpId) -> Result<Option<OpId>> {
        Ok(self.merges_of(name).await?.iter().find(|it| it.merge.works.contains(&work)).map(|it| it.change))
    }
}
