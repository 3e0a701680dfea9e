//! Lands again the changes that imported history has published, and that this cluster had voided before it knew that.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::{ConflictFilter, IfStale, ImportTerms, Saving, Submission, Target};
use ogv_core::{Fate, FileId, OpId, Result, Step, Wanted};

use crate::{Client, Snapshot};

type Set = BTreeSet<OpId>;

/// An attempt at a held change that has a `Publish`.
struct Crossed {
    /// One of its files.
    file: FileId,
    publishes: Set,
    endings: Set,
}

impl Client {
    /// For an admin who has saved history. `imported` says which of some operations are part of that. Gives the attempts that
    /// stand for those which were voided. A change that someone has decided since stays as it is.
    pub async fn land_what_an_import_publishes(&self, imported: impl Fn(&Set) -> Result<Set>) -> Result<Set> {
        let now = self.at(self.live().latest().await?);
        let (crossed, mut stand_ins) = (now.crossed().await?, Set::new());
        if crossed.is_empty() {
            return Ok(stand_ins);
        }
        let brought = imported(&crossed.values().flat_map(|it| &it.publishes | &it.endings).collect())?;
        for (attempt, Crossed { file, publishes, endings }) in crossed {
            if !publishes.is_disjoint(&brought)
                && endings.is_disjoint(&brought)
                && let Some(change) = now.undecided_change(attempt, file).await?
            {
                stand_ins.extend(self.land_again(change).await?);
            }
        }
        Ok(stand_ins)
    }

    /// Gives the change's attempts.
    async fn land_again(&self, change: OpId) -> Result<Vec<OpId>> {
        let live = self.live();
        let saving = Saving {
            ops: vec![Submission { op: live.operation(change).await?.bytes.clone(), receipts: Vec::new() }],
            if_stale: IfStale::Ignore,
            terms: Some(Box::new(ImportTerms::LandAgain)),
            ..Saving::default()
        };
        live.save(saving).await.into_iter().try_for_each(|saved| saved.map(drop))?;
        Ok(live.set(change).await?.map(|facts| facts.attempts).unwrap_or_default())
    }
}

impl Snapshot {
    async fn crossed(&self) -> Result<BTreeMap<OpId, Crossed>> {
        let filter = ConflictFilter { skips_closed: true, ..ConflictFilter::default() };
        let (mut listed, mut crossed) = (self.open_conflicts(filter), BTreeMap::new());
        while let Some(open) = listed.try_next().await? {
            // A conflict names only the attempts of the few edits that it lists.
            let change = open
                .files
                .iter()
                .find_map(|view| Some((view.file, view.conflict(open.id)?.change.as_ref()?)));
            let Some((file, change)) = change else { continue };
            for attempt in self.set(change.age.first).await?.into_iter().flat_map(|facts| facts.claims) {
                let steps = self.set(attempt).await?.map(|facts| facts.steps).unwrap_or_default();
                let [publishes, endings] = [true, false].map(|publishes| {
                    Set::from_iter(
                        steps.iter().filter(|it| (it.0 == Step::Publish) == publishes).map(|it| it.1),
                    )
                });
                if !publishes.is_empty() {
                    crossed.insert(attempt, Crossed { file, publishes, endings });
                }
            }
        }
        Ok(crossed)
    }

    /// The change of an attempt, if its edits still wait. A decision takes them all, so any one `file` tells.
    async fn undecided_change(&self, attempt: OpId, file: FileId) -> Result<Option<OpId>> {
        let attempt = self.operation(attempt).await?;
        let listed = attempt.op.claim().into_iter().flat_map(|claim| &claim.lists).map(|it| it.op);
        let fates = Vec::from_iter(Set::from_iter(listed));
        let view =
            self.read(Target::File(file), Wanted { lines: Some(0..0), fates, ..Wanted::default() }).await?;
        let waits = view.fates.iter().any(|(_, fate)| matches!(fate, Fate::Open(_)));
        Ok(attempt.op.attempt().map(|it| it.change).filter(|_| waits))
    }
}
