//! Work that is made from an earlier tree, whatever its branch has now, as a push from Git is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ogv_core::branch::Need;
use ogv_core::{DirectoryMove, EditId, FileId, NoteSet, OpId, Result, Signed, fail};
use ogv_edit::Sealed;
use ogv_edit::branch::Onto;

use super::BranchAt;
use super::carried_entries::carry_entries;
use super::lens::Overlay;
use crate::landing::change::apply_wishes;
use crate::{Change, Client, Plan, Snapshot};

/// What is to become of an earlier tree.
#[doc(hidden)]
#[derive(Default)]
pub struct FromBase {
    pub files: Vec<Change>,
    pub directories: Vec<DirectoryMove>,
    /// The moves of directories that its author knows of, above the paths that it gives.
    pub passed: NoteSet,
    /// Edits of the branch to give up.
    pub given_up: BTreeMap<FileId, Vec<EditId>>,
    /// The works that it takes the place of.
    pub replaced: Vec<Arc<Signed>>,
    /// Whether it is signed even if it has no edit, for the sake of its labels.
    pub is_needed: bool,
}

impl BranchAt {
    /// Reads the branch as it would be at the cut of `main`, which is exact, with just the works that are `kept`, and `more`.
    #[doc(hidden)]
    pub fn with_just(&self, main: &Snapshot, kept: &BTreeSet<OpId>, more: &[&Signed]) -> Snapshot {
        let overlay = Overlay::showing(self.name(), self.supposing(main, kept, more), main.known.clone());
        main.through(main.with_lens(Some(Arc::new(overlay))))
    }

    /// The first thing that the rules would ask of it, while nobody has reviewed or tested it.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn need_of_rules(&self) -> Result<Option<Need>> {
        let ((base, laid), rules) = (self.laid().await?, self.main().protections().await?);
        let changed = laid.paths(base);
        let need = rules.iter().find_map(|it| {
            let path = it.rule.met_by(&changed)?.clone();
            match it.rule.approvals {
                0 => Some(Need::Test { path, name: it.rule.tests.first()?.clone() }),
                missing => Some(Need::Approvals { path, missing, stale: Vec::new() }),
            }
        });
        Ok(need.or_else(|| laid.move_refused(base, rules.iter().map(|it| &it.rule))))
    }
}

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
        FromBase { files: changes, directories, passed, given_up, replaced, is_needed }: FromBase,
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
        given_up.into_iter().for_each(|(file, edits)| plan.draft.settle_work(file, edits));
        if plan.is_empty() && !is_needed {
            return Ok(None);
        }
        plan.draft.pass(&passed);
        on.leave_notes(&mut plan.draft, directories).await?;
        let tag = match from {
            Some(tag) => Some(self.tag_of_main(tag).await?),
            None => at.branch().tag(),
        };
        // One number is left for a start.
        let number = at.facts().next_number + 1;
        plan.on_branch.onto =
            Some(Box::new(Onto { name: at.name().into(), number, first_unseen: number, tag }));
        at.require_one_base()?;
        on.renew_moved_in(&mut plan).await?;
        futures::try_join!(on.refuse_the_forbidden(&plan), on.know_fresh_rules(&plan))?;
        on.enter_lists(&mut plan)?;
        carry_entries(&mut plan.draft, &replaced);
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
