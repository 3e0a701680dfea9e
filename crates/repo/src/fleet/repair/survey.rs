//! Finds the keys that a rogue has made, and all that they have signed.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{KeyFacts, OpKind, Summary, Whose};
use ogv_core::branch::Branch;
use ogv_core::{Body, Kind, OpId, PublicKey, Result, Signed};
use ogv_transport::PARALLEL;

use crate::Client;
use crate::fleet::{Leftover, LeftoverKind, Times, name_of_rule};

/// So many grants are looked for in one log, and so many operations fetched at once.
const BATCH: usize = 256;

/// What a rogue has done since some time.
pub(super) struct Survey {
    pub rogue: PublicKey,
    /// The rogue's key and those that it has made, each with a grant.
    pub keys: BTreeMap<PublicKey, KeyFacts>,
    /// All their grants.
    pub grants: BTreeSet<OpId>,
    /// Their changes to main.
    pub changes: Vec<Summary>,
    /// What they have done on branches, oldest first.
    pub acts: Vec<(OpId, Branch)>,
    /// How many operations they have signed in all.
    pub operations: usize,
    /// What nothing can take back.
    pub left: Vec<Leftover>,
    /// Of the grants that it has met.
    times: Times,
}

/// Whose key a rogue's grant is of.
enum Granted {
    /// One that it has made, with all its grants.
    Own(Vec<KeyFacts>),
    Left(Leftover),
    Harmless,
}

impl Client {
    pub(super) async fn survey(&self, rogue: PublicKey, since: u64) -> Result<Survey> {
        let (keys, grants, changes, acts, left, times) = Default::default();
        let mut survey = Survey { rogue, keys, grants, changes, acts, operations: 0, left, times };
        let (mut next, mut acts, mut others) = (self.grants_of_key(rogue).await?, Vec::new(), Vec::new());
        while !next.is_empty() {
            let mut found = std::mem::take(&mut next);
            found.retain(|it| survey.grants.insert(it.author.id));
            let grants = Vec::from_iter(found.iter().map(|it| it.author.id));
            survey.keys.extend(found.into_iter().map(|it| (it.author.grant.key, it)));
            let mut granted = Vec::new();
            for (some, on_branches) in grants.chunks(BATCH).flat_map(|it| [(it, false), (it, true)]) {
                let mut log = self.signed_by(some.to_vec(), on_branches);
                while let Some(signed) = log.try_next().await? {
                    survey.operations += 1;
                    match signed.kind {
                        OpKind::Grant => {
                            survey.times.lock().insert(signed.id, signed.listed);
                            granted.push((signed.id, signed.listed.time >= since));
                        }
                        _ if signed.listed.time < since => {}
                        OpKind::Branch => acts.push((signed.listed, signed.id)),
                        OpKind::Revoke | OpKind::Tag | OpKind::Protect => others.push(signed.id),
                        _ => survey.changes.push(signed),
                    }
                }
            }
            let judged =
                granted.into_iter().map(|(op, is_since)| self.judge_grant(op, is_since, &survey, since));
            let judged: Vec<_> =
                stream::iter(Vec::from_iter(judged)).buffered(PARALLEL).boxed().try_collect().await?;
            for granted in judged {
                match granted {
                    Granted::Own(grants) => next.extend(grants),
                    Granted::Left(left) => survey.left.push(left),
                    Granted::Harmless => {}
                }
            }
        }
        acts.sort_unstable();
        for some in acts.chunks(BATCH) {
            let signed = self.by_id(some.iter().map(|it| it.1).collect()).await?;
            survey
                .acts
                .extend(some.iter().filter_map(|(_, op)| Some((*op, signed[op].op.branch()?.clone()))));
        }
        let rules = self.protections().await?;
        for some in others.chunks(BATCH) {
            for Signed { id, op, .. } in self.by_id(some.iter().copied().collect()).await?.into_values() {
                let left = match &op.body {
                    Body::Tag(tag) => {
                        LeftoverKind::Tag.left(&tag.name, id, "it has made this tag, and a tag never moves")
                    }
                    Body::Revoke(key) if !survey.keys.contains_key(key) => {
                        let name = self
                            .grants_of_key(*key)
                            .await?
                            .pop()
                            .map_or(key.to_string(), |it| it.author.grant.name);
                        LeftoverKind::Key.left(
                            name,
                            id,
                            "it has revoked this key, which is for good; grant a new one",
                        )
                    }
                    Body::Protect(rule) if rule.paths.is_empty() || rules.iter().any(|it| it.op == id) => {
                        let ended = self.by_id(rule.replaces.iter().copied().collect()).await?;
                        let ended = ended.values().find_map(|it| match &it.op.body {
                            Body::Protect(ended) if rule.paths.is_empty() => Some(ended),
                            _ => None,
                        });
                        let reason =
                            "it has made, changed or ended this rule; set it right with `ogv protect`";
                        LeftoverKind::Rule.left(name_of_rule(ended.unwrap_or(rule)), id, reason)
                    }
                    _ => continue,
                };
                survey.left.push(left);
            }
        }
        Ok(survey)
    }

    /// A key is the rogue's only if its first grant is. Or a rogue could have anyone's work undone, by granting them again.
    async fn judge_grant(&self, op: OpId, is_since: bool, survey: &Survey, since: u64) -> Result<Granted> {
        // The log counts a raise of the level among the grants.
        let Some(facts) = self.keys(Whose::Grant(op)).await?.pop() else { return Ok(Granted::Harmless) };
        let (grant, now) = (&facts.author.grant, self.cluster().now());
        let left = |reason| Ok(Granted::Left(LeftoverKind::Key.left(&grant.name, op, reason)));
        let is_idle = facts.has_stopped || facts.limits.has_expired(now);
        if grant.kind == Kind::Node
            || survey.keys.contains_key(&grant.key)
            || !is_since && (is_idle || grant.kind == Kind::Person)
        {
            return Ok(Granted::Harmless);
        }
        let all = self.grants_of_key(grant.key).await?;
        // A rotation leaves an agent with grants that have ended, beside those of its sponsor's new key.
        let earlier_agent = || {
            let ends = |it: &KeyFacts| {
                survey.grants.contains(&it.by) || it.author.revoked || it.limits.has_expired(now)
            };
            match all.iter().all(ends) {
                true => left(
                    "it was granted earlier, so its work stays, though it stops too; repair it as well if the rogue had it",
                ),
                false => Ok(Granted::Harmless),
            }
        };
        if !is_since {
            return earlier_agent();
        }
        if grant.key == self.signer().key.public() {
            return left("it has granted your own key, which is kept");
        }
        let mut order = Vec::new();
        for other in all.iter().filter(|_| all.len() > 1) {
            order.push((self.saved_among(other.author.id, &survey.times).await?, other.by));
        }
        match order
            .into_iter()
            .min()
            .is_none_or(|(saved, by)| saved.time >= since && survey.grants.contains(&by))
        {
            true => Ok(Granted::Own(all)),
            false if !is_idle && grant.kind == Kind::Agent => earlier_agent(),
            false if is_idle || facts.author.revoked => Ok(Granted::Harmless),
            false => left(
                "it has granted this person again, perhaps with more rights; to end those, rotate their key",
            ),
        }
    }
}
