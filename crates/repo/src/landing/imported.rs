//! History is saved with no check, so a change that it brings can meet a rival that was published here. One of the two
//! is then voided, so that it is held whole. As a rule that is the imported one, since work goes on from the other.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use ogv_core::api::{Ack, ConflictFilter, IfStale, Saving, SetFacts, Target};
use ogv_core::{
    Age, Body, Code, Conflict, ConflictKind, Contender, Cut, Driver, FileId, FileView, OpId, Position,
};
use ogv_core::{Result, Step, Token, Wanted, WantedConflicts};
use ogv_edit::About;

use crate::{Client, Snapshot};

type Set = BTreeSet<OpId>;

/// A claim that is published and not voided.
pub struct Published {
    /// Its id.
    pub claim: OpId,
    /// Of its change.
    pub age: Age,
    /// The id of its `Publish`.
    pub publish: OpId,
}

/// A conflict that keeps a part of some published claims out of the tree.
struct Split {
    file: FileId,
    losers: Set,
    /// The published claims that have its place in the tree.
    winners: Set,
    /// All that contend in it, each with its pack and its stamp.
    contenders: Vec<(OpId, Position, u64)>,
    /// If the losers are built on a held change, the steps that have ended that.
    endings: Set,
}

impl Snapshot {
    /// The published claims that have edits of `ops`.
    #[ogv_core::boxed]
    pub async fn published_claims(&self, ops: BTreeSet<OpId>) -> Result<Vec<Published>> {
        let (mut claims, mut published) = (ops.clone(), Vec::new());
        for op in ops {
            claims.extend(self.set(op).await?.into_iter().flat_map(|facts| facts.claims));
        }
        for claim in claims {
            if let Some(SetFacts { steps, age: Some(age), claimant, .. }) = self.set(claim).await?
                && claimant.driver != Some(ogv_core::ClaimKind::Change)
                && let Some(&(_, publish)) = steps.first()
                && steps.iter().all(|(step, _)| *step == Step::Publish)
            {
                published.push(Published { claim, age, publish });
            }
        }
        Ok(published)
    }
}

impl Client {
    /// For an admin who has saved history. `imported` says which of some operations are part of that. Gives the claims
    /// that it has voided. A change that is split within the history, or without it, stays as it is.
    ///
    /// After a loss, give `known_until`: the history had met all work with a stamp up to that. It may clash with such work
    /// all the same, if what made room for it is lost, and is then held too.
    pub async fn hold_what_an_import_splits(
        &self,
        known_until: Option<u64>,
        imported: impl Fn(&BTreeSet<OpId>) -> Result<BTreeSet<OpId>>,
    ) -> Result<Vec<OpId>> {
        let (mut asked, mut is_imported, mut voids, mut voided) = <(Set, Set, Set, Vec<OpId>)>::default();
        loop {
            let now = self.at(self.live().latest().await?);
            let splits = now.splits().await?;
            let named = splits.iter().flat_map(|it| {
                let claims = it.losers.iter().chain(&it.winners).chain(&it.endings).copied();
                claims.chain(it.contenders.iter().map(|(op, ..)| *op))
            });
            let new = Set::from_iter(named.filter(|&op| !voids.contains(&op) && asked.insert(op)));
            if !new.is_empty() {
                is_imported.extend(imported(&new)?);
            }
            let mut yielding = Set::new();
            for split in splits {
                let [losers, winners] = [&split.losers, &split.winners].map(|it| it & &is_imported);
                if !split.endings.is_disjoint(&voids) {
                    yielding.extend(split.losers);
                } else if !split.endings.is_subset(&is_imported) {
                    // With no work since a loss, the history had met those endings.
                    yielding.extend(losers.into_iter().filter(|_| known_until != Some(u64::MAX)));
                } else if now.has_met(&split, &is_imported, known_until.unwrap_or(0)).await? {
                    yielding.extend(
                        [losers, winners].into_iter().find(|it| !it.is_empty()).unwrap_or(split.losers),
                    );
                } else if known_until.is_some() && split.endings.is_empty() {
                    for claim in losers {
                        if now.had_room(claim, &split).await? {
                            yielding.insert(claim);
                        }
                    }
                }
            }
            if yielding.is_empty() {
                return Ok(voided);
            }
            for claim in yielding {
                voids.insert(self.void_published(claim).await?);
                voided.push(claim);
            }
        }
    }

    /// Whether `split` has imported work, and other work that was saved without knowing of that.
    async fn has_met(&self, split: &Split, is_imported: &Set, known_until: u64) -> Result<bool> {
        let (imported, own): (Vec<(OpId, Position, u64)>, Vec<_>) =
            split.contenders.iter().partition(|it| is_imported.contains(&it.0));
        let imported = Vec::from_iter(imported.into_iter().map(|(op, ..)| op));
        for (_, pack, _) in own.into_iter().filter(|it| it.2 > known_until && !imported.is_empty()) {
            let then = self.at(Token { packs: Cut::from_iter([pack]), ..self.token() });
            match then.operations(&imported).await {
                Err(error) if error.code == Code::NotFound => return Ok(true),
                found => drop(found?),
            }
        }
        Ok(false)
    }

    /// Whether `claim` cannot have been in this conflict when it was published: it came after all the others there, and
    /// its author did not agree to leave the file waiting.
    async fn had_room(&self, claim: OpId, split: &Split) -> Result<bool> {
        let attempt = self.operation(claim).await?;
        let Some(change) = attempt.op.attempt().map(|it| it.change) else { return Ok(false) };
        let change = self.operation(change).await?;
        let Some(Driver::Change(allowed)) = change.op.claim().map(|it| &it.driver) else { return Ok(false) };
        Ok(split.contenders.iter().all(|(.., stamp)| *stamp <= attempt.op.stamp)
            && !allowed.pathless.contains(&split.file)
            && !allowed.deletes.iter().any(|(file, _)| *file == split.file))
    }

    async fn splits(&self) -> Result<Vec<Split>> {
        let filter = ConflictFilter { skips_closed: true, ..ConflictFilter::default() };
        let (mut listed, mut splits) = (self.open_conflicts(filter.clone()), Vec::new());
        while let Some(mut open) = listed.try_next().await? {
            if open.file_count as usize > open.files.len() {
                let whole = ConflictFilter { ids: Some(open.id..=open.id), ..filter.clone() };
                open = self.open_conflicts(whole).try_next().await?.unwrap_or(open);
            }
            for mut view in open.files {
                let is_cut_short = |it: &Conflict| {
                    it.contenders.iter().filter(|each| !each.in_tree).count() < it.waiting as usize
                };
                if view.conflicts.iter().any(is_cut_short) {
                    let outline = Wanted {
                        lines: Some(0..0),
                        conflicts: WantedConflicts::Outline,
                        ..Wanted::default()
                    };
                    view = self.read(Target::File(view.file), outline).await?;
                }
                for conflict in view.conflicts.iter().filter(|it| it.id == open.id) {
                    splits.extend(self.split_by(&view, conflict).await?);
                }
            }
        }
        Ok(splits)
    }

    async fn split_by(&self, view: &FileView, conflict: &Conflict) -> Result<Option<Split>> {
        let claimed = |wanted: &dyn Fn(&Contender) -> bool| {
            let contenders = conflict.contenders.iter().filter(|it| it.claimed && wanted(it));
            Set::from_iter(contenders.map(|it| view.source(it.source).edit.op))
        };
        // In a change's own conflict, only what is built on it can be published.
        let may_be_firm = |it: &Contender| conflict.change.is_none() || !it.builds_on.is_empty();
        let [waiting, in_tree] = [claimed(&|it| !it.in_tree && may_be_firm(it)), claimed(&|it| it.in_tree)];
        let claims = async |ops| {
            Result::<Set>::Ok(Set::from_iter(self.published_claims(ops).await?.iter().map(|it| it.claim)))
        };
        let losers = claims(waiting).await?;
        if losers.is_empty() || conflict.kind == ConflictKind::PendingChange {
            return Ok(None);
        }
        let mut endings = Set::new();
        for &attempt in conflict.change.iter().flat_map(|change| &change.attempts) {
            let steps = self.set(attempt).await?.into_iter().flat_map(|facts| facts.steps);
            endings.extend(steps.filter(|(step, _)| *step != Step::Publish).map(|(_, op)| op));
        }
        let sources = conflict.contenders.iter().map(|it| view.source(it.source));
        let contenders = sources.map(|it| (it.edit.op, it.receipt.position, it.stamp)).collect();
        Ok(Some(Split { file: view.file, losers, winners: claims(in_tree).await?, contenders, endings }))
    }

    /// A node takes that only as history.
    async fn void_published(&self, claim: OpId) -> Result<OpId> {
        let about = About { after: vec![Ack { op: claim, receipt: Default::default() }], ..self.about("") };
        let void = self.signer().sign(Body::Step { claim, step: Step::Void }, &about)?;
        let saving = Saving {
            ops: vec![void.submission()],
            if_stale: IfStale::Ignore,
            overrides_rules: true,
            ..Saving::default()
        };
        self.live().save(saving).await.into_iter().try_for_each(|saved| saved.map(drop))?;
        Ok(void.signed.id)
    }
}
