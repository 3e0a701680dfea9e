//! The checks that need an operation's parents: whether it is stale, and whether its author may touch those files.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use ogv_core::{Body, Result, Signed, Token};

use super::batch::{Admission, Batch, Candidate};
use crate::ingest::late_work::check_files;
use crate::ingest::paths::Bounds;
use crate::ingest::rights::{Context, Rights};
use crate::ingest::staleness::Finding;
use crate::ingest::tuning::LOOKS_AT_ONCE;

impl Admission {
    /// Looks up parents, and vets together the operations that lack none, so that they enter in the call's order.
    pub(super) async fn prepare(&self, batch: &Batch<'_>, candidates: &mut [Result<Candidate>]) {
        let missing = candidates.iter().flatten().flat_map(|it| &it.parents.missing);
        let unknown = BTreeSet::from_iter(missing.filter(|id| !batch.ops.contains_key(id)).copied());
        if !unknown.is_empty() {
            let located =
                Box::pin(self.finder.look_up(unknown.into_iter().collect(), &Token::default())).await;
            candidates.iter_mut().flatten().for_each(|it| it.parents.take_located(&it.signed, &located));
        }
        let is_ready = |it: &Candidate| it.parents.missing.iter().all(|id| batch.ops.contains_key(id));
        let mut ready = Vec::from_iter(candidates.iter_mut().filter(|it| it.as_ref().is_ok_and(is_ready)));
        let findings = self.vet(batch, &Vec::from_iter(ready.iter().flat_map(|it| it.as_ref())), &[]).await;
        for (candidate, finding) in ready.iter_mut().zip(findings) {
            match (candidate.as_mut(), finding) {
                (Ok(candidate), Ok(finding)) => candidate.finding = Some(finding),
                (_, finding) => **candidate = Err(finding.err().expect("only candidates are vetted")),
            }
        }
        // A step that comes with its claim would wait for that in vain.
        if let [.., Err(refusal), last] = candidates
            && last.as_ref().is_ok_and(
                |it| matches!(it.signed.op.body, Body::Step { claim, .. } if batch.ops.contains_key(&claim)),
            )
        {
            *last = Err(refusal.clone());
        }
    }

    /// For one whose parents were found late. It may only seem stale, as the view can lack others of its call, such as one
    /// that restores its file.
    pub(super) async fn vet_late(&self, batch: &Batch<'_>, candidate: &Candidate) -> Result<Finding> {
        match self.vet(batch, &[candidate], &[]).await.remove(0)? {
            Finding::Held(_) | Finding::Stale(_) if !candidate.parents.earlier.is_empty() => {
                let others = batch.ops.values().filter(|it| it.id != candidate.signed.id).map(Arc::as_ref);
                self.vet(batch, &[candidate], &Vec::from_iter(others)).await.remove(0)
            }
            finding => Ok(finding),
        }
    }

    /// The checks that need the parents. `others` come with the candidates, and their findings come last.
    async fn vet(
        &self,
        batch: &Batch<'_>,
        candidates: &[&Candidate],
        others: &[&Signed],
    ) -> Vec<Result<Finding>> {
        let (live, mut token) = (batch.live, batch.token.clone());
        token.cluster = self.peers.topology().layout().cluster;
        candidates.iter().for_each(|it| token.packs.join(&it.parents.needs));
        let context = Context { live, beside: &batch.ops, token: &token, is_import: batch.is_import() };
        let ops = Vec::from_iter(candidates.iter().map(|it| &*it.signed).chain(others.iter().copied()));
        let mut findings =
            self.checker.check(&ops, batch.if_stale, batch.is_checked, context, &batch.rests_on).await;
        let mut looks = Vec::new();
        for (Candidate { signed, .. }, finding) in candidates.iter().zip(&mut findings) {
            if let Some(bounds) = self.to_look_into(batch, signed) {
                looks.push(Box::pin(async move {
                    if let Err(error) = self.look_into(batch, signed, bounds, context).await {
                        *finding = Err(error);
                    }
                }));
            }
        }
        for some in looks.chunks_mut(LOOKS_AT_ONCE) {
            join_all(some).await;
        }
        drop(looks);
        findings
    }

    /// What its paths are held against, if more than staleness is left to check.
    pub(super) fn to_look_into(&self, batch: &Batch<'_>, signed: &Signed) -> Option<Bounds> {
        let view = &batch.live.view;
        let bounds = match batch.is_import() {
            true => Bounds::of_imported(batch.guard.as_ref(), signed),
            false => Bounds::of(&view.catalog(), signed),
        };
        (Rights::must_look(signed) || !bounds.are_none() || !view.unknown_creators(signed).is_empty())
            .then_some(bounds)
    }

    async fn look_into(
        &self,
        batch: &Batch<'_>,
        signed: &Arc<Signed>,
        bounds: Bounds,
        context: Context<'_>,
    ) -> Result<()> {
        if Rights::must_look(signed) {
            Box::pin(self.rights.of_body(signed, context)).await?;
        }
        if !context.is_import {
            Box::pin(check_files(&self.query, signed, context)).await?;
        }
        if !bounds.are_none() && signed.op.work().is_some_and(|it| !it.edits.is_empty()) {
            Box::pin(bounds.check_work(signed, &self.claims.gate.clients, context)).await?;
        } else if !bounds.are_none() {
            let moves = bounds.check(signed, &self.query, context).await?;
            batch.rests_on.lock().join(&moves);
        }
        Ok(())
    }
}
