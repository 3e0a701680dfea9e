//! Takes a copy's held edits back among its local changes, so that it can merge them or add to them, and land again.
//!
//! They stay in their conflict until that land withdraws them.

use std::collections::{BTreeMap, BTreeSet};

use ogv_core::api::{Content, Target};
use ogv_core::{
    ConflictId, ConflictKind, EditId, Entry, FileId, FileView, Result, Wanted, WantedConflicts, fail,
};

use crate::unsynced::content_of;
use crate::{Client, Succession, Trail};

pub type HeldEdits = BTreeMap<FileId, BTreeSet<EditId>>;

/// Which held edits to recall. A change to several files always comes whole.
pub enum Recall {
    All,
    /// Every change to several files.
    Changes,
    Of(BTreeSet<FileId>),
}

impl Client {
    /// The held ones among the edits that a copy has landed. One that equals its rival has nothing to merge.
    pub async fn held_edits(&self, trails: &[Trail<'_>], which: Recall) -> Result<HeldEdits> {
        let views = self.outlines(trails.iter().map(|trail| trail.file)).await?;
        let mut held = BTreeMap::<FileId, (BTreeSet<EditId>, BTreeSet<ConflictId>)>::new();
        for (trail, view) in trails.iter().zip(&views) {
            for (edit, conflict) in waiting(view).filter(|(edit, _)| trail.ahead.contains(edit)) {
                let is_change = conflict.kind == ConflictKind::HeldChange;
                if is_change || matches!(conflict.kind, ConflictKind::Contended(_)) {
                    let (edits, changes) = held.entry(trail.file).or_default();
                    edits.insert(edit);
                    changes.extend(is_change.then_some(conflict.id));
                }
            }
        }
        let (mut chosen, mut met) = (HeldEdits::new(), BTreeSet::new());
        loop {
            let is_wanted = |file: &FileId, changes: &BTreeSet<_>| match &which {
                Recall::All => true,
                Recall::Changes => !changes.is_empty(),
                Recall::Of(files) => files.contains(file) || !changes.is_disjoint(&met),
            };
            let found = Vec::from_iter(held.extract_if(.., |file, (_, changes)| is_wanted(file, changes)));
            if found.is_empty() {
                return Ok(chosen);
            }
            for (file, (edits, changes)) in found {
                chosen.insert(file, edits);
                met.extend(changes);
            }
        }
    }

    /// Each file as the copy would have it without its edits in `held`, or `None` if those create it.
    pub async fn without_held(
        &self,
        trails: &[Trail<'_>],
        held: &HeldEdits,
    ) -> Result<Vec<Option<(Entry, Content)>>> {
        let lineages = self.lineages(&Vec::from_iter(trails.iter().map(|&trail| (trail, true)))).await?;
        let version = |(trail, lineage): (&Trail, crate::unsynced::Lineage)| {
            let edits = &held[&trail.file];
            let view = lineage.view(&mut edits.clone())?;
            Ok(view
                .entry
                .clone()
                .filter(|_| !edits.contains(&trail.file.0))
                .map(|entry| (entry, content_of(view))))
        };
        trails.iter().zip(lineages).map(version).collect()
    }

    /// Those of some recalled edits that nobody has decided since.
    pub async fn still_held(&self, recalled: &HeldEdits) -> Result<HeldEdits> {
        let views = self.outlines(recalled.keys().copied()).await?;
        let open = views.iter().map(|view| (view.file, open_among(view, &recalled[&view.file])));
        Ok(open.filter(|(_, edits)| !edits.is_empty()).collect())
    }

    /// Has a land withdraw the recalled edits that it says again.
    pub async fn withdraw_recalled(&self, land: &mut Succession, recalled: &HeldEdits) -> Result<()> {
        for view in self.outlines(recalled.keys().copied()).await? {
            let edits = &recalled[&view.file];
            if open_among(&view, edits) != *edits {
                return Self::decided_meanwhile();
            }
            land.withdrawal.give_up_all(&view, edits.iter().copied());
        }
        Ok(())
    }

    /// The refusal of a land whose earlier attempt can no longer be withdrawn. It may be in the tree.
    pub fn decided_meanwhile<T>() -> Result<T> {
        fail!(
            Invalid, "nothing has landed, as somebody has decided the held change that this was to replace";
            "run `ogv sync --merge`, and land what is left"
        )
    }

    async fn outlines(&self, files: impl Iterator<Item = FileId>) -> Result<Vec<FileView>> {
        let wanted = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, ..Wanted::default() };
        self.read_all(files.map(|file| (Target::File(file), wanted.clone())).collect()).await
    }
}

fn waiting(view: &FileView) -> impl Iterator<Item = (EditId, &ogv_core::Conflict)> {
    view.conflicts.iter().flat_map(move |conflict| {
        let held = conflict.contenders.iter().filter(|it| !it.in_tree);
        held.map(move |it| (view.source(it.source).edit, conflict))
    })
}

fn open_among(view: &FileView, edits: &BTreeSet<EditId>) -> BTreeSet<EditId> {
    waiting(view).map(|(edit, _)| edit).filter(|edit| edits.contains(edit)).collect()
}
