//! Whether an operation's author may make it, given all else that the repository holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use futures::stream::{self, StreamExt};
use ogv_core::api::{Health, SetFacts};
use ogv_core::branch::Act;
use ogv_core::{Age, Body, ClaimKind, Claimant, Code, Credited, Error, Level, OpId, Position};
use ogv_core::{PublicKey, Raise, Result, Signed, Step, Token, error, fail};
use ogv_view::Catalog;

use crate::cluster::{Condition, Pact, Peers};
use crate::feed::Feeds;
use crate::ingest::OwnClients;
use crate::ingest::adoption::AdoptionCheck;
use crate::ingest::copies::check_copies;
use crate::ingest::keys::Keys;
use crate::ingest::late_work::check_opening;
use crate::ingest::room::check_paths_kept;
use crate::ingest::tuning::{LOOKS_AT_ONCE, SUPPORT_WAIT};
use crate::query::Query;
use crate::views::LiveView;
use crate::work::sized;

/// The figure in a node's status that gives the highest level of its release. The first release has none.
const SUPPORTED_LEVEL: &str = "supported_level";

pub struct Rights {
    pub keys: Arc<Keys>,
    pub query: Arc<Query>,
    pub feeds: Arc<Feeds>,
    pub peers: Arc<Peers>,
    pub clients: Arc<OwnClients>,
}

/// Where the operations that one names are found: in its own call, or else at a cut.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub live: &'a LiveView,
    pub beside: &'a BTreeMap<OpId, Arc<Signed>>,
    pub token: &'a Token,
    /// An admin is importing history, so the present state of the repository is no objection.
    pub is_import: bool,
}

impl Rights {
    /// What the catalog alone decides. Gives the key that must have signed, and where its grant is stored.
    pub async fn of_author(
        &self,
        live: &LiveView,
        signed: &Signed,
        is_import: bool,
    ) -> Result<(PublicKey, Position)> {
        let is_known = || {
            let catalog = live.view.catalog();
            catalog.has_grant(signed.op.author) && catalog.features().reaches(signed.op.level()).is_ok()
        };
        if !is_known() {
            Box::pin(self.keys.learn(live, is_known)).await?;
            if live.view.catalog().features().reaches(signed.op.level()).is_err() {
                Box::pin(self.check_level_is_unknown(signed.op.level())).await?;
            }
        }
        live.ask_catalog(|catalog| self.by_catalog(catalog, signed, is_import))
    }

    fn by_catalog(
        &self,
        catalog: &Catalog,
        signed: &Signed,
        is_import: bool,
    ) -> Result<(PublicKey, Position)> {
        let found = if is_import {
            catalog.authorise_past(signed)?
        } else {
            catalog
                .authorise(signed)
                .or_else(|refusal| self.keys.check_stamp(catalog, &signed.op).and(Err(refusal)))?
        };
        if is_import && !matches!(signed.op.body, Body::Level(_)) {
            return catalog.features().reaches(signed.op.level()).map(|()| found);
        }
        catalog.features().admits(&signed.op)?;
        check_copies(&signed.op)?;
        check_paths_kept(&signed.op)?;
        self.keys.check_in_force(catalog, signed.op.author)?;
        self.keys.check_change(catalog, &signed.op)?;
        Ok(found)
    }

    /// Whether [`Rights::of_body`] has anything to do.
    pub fn must_look(signed: &Signed) -> bool {
        let names_others = match &signed.op.body {
            Body::Level(_) | Body::Tag(_) | Body::Step { .. } => true,
            Body::Claim(claim) => claim.first.is_some() || !claim.lists.is_empty(),
            Body::Branch(branch) => {
                matches!(branch.act, Act::Close(_) | Act::Work(_)) || branch.number > highest_number(0)
            }
            _ => false,
        };
        names_others || signed.op.body.written().iter().any(|edit| !edit.terms().credits.is_empty())
    }

    /// What depends on other operations, or on other nodes. Its parents are saved.
    pub async fn of_body(&self, signed: &Arc<Signed>, context: Context<'_>) -> Result<()> {
        let author = context.live.view.catalog().author(signed.op.author).expect("it has been authorised");
        match &signed.op.body {
            Body::Level(Raise { level, .. }) => self.check_support(*level).await?,
            Body::Step { claim, step } => {
                let claimant = self.claimant(*claim, context).await?;
                author.grant.permits_step(author.id, *step, &claimant)?;
                let drives = claimant.driver != Some(ClaimKind::Node) && author.id == claimant.author;
                if matches!(step, Step::Void | Step::Withdraw) && !context.is_import {
                    self.check_void(*claim, drives, context).await?;
                }
            }
            Body::Branch(branch) => {
                if branch.number > highest_number(self.query.clock.now()) && !context.is_import {
                    fail!(Invalid, "the number {} leaves no room for later acts on the branch", branch.number; "use the branch's next number");
                }
                if let Act::Close(works) = &branch.act {
                    self.check_own_work(&branch.name, works, (signed.op.author, author.grant.key), context)
                        .await?;
                }
                if !context.is_import {
                    Box::pin(check_opening(&self.query, &self.feeds, &self.clients, signed, context)).await?;
                }
            }
            Body::Tag(tag) => {
                let is_rival =
                    |it: &Arc<Signed>| matches!(&it.op.body, Body::Tag(other) if other.name == tag.name);
                if !context.is_import && context.beside.range(..signed.id).any(|(_, it)| is_rival(it)) {
                    fail!(Invalid, "the call has another tag {:?}, and a tag never moves", tag.name; "choose another name");
                }
            }
            Body::Claim(claim) => {
                // A share with no parts is as good as a close.
                for share in signed.op.merging().map_or(&[][..], |it| &it.merges) {
                    if share.parts.is_empty() {
                        self.check_own_work(
                            &share.name,
                            &share.works,
                            (signed.op.author, author.grant.key),
                            context,
                        )
                        .await?;
                    }
                }
                let mut earlier = Vec::from_iter(
                    claim.lists.iter().map(|it| it.op).chain(claim.first.map(|age| age.first)),
                );
                earlier.dedup();
                let mut foreign = BTreeSet::new();
                let mut claimants = Vec::new();
                for some in earlier.chunks(LOOKS_AT_ONCE) {
                    claimants.extend(
                        try_join_all(Vec::from_iter(some.iter().map(|&op| self.claimant(op, context))))
                            .await?,
                    );
                }
                for (op, claimant) in earlier.into_iter().zip(claimants) {
                    match author.grant.permits_listing(author.id, &claimant) {
                        Err(_) if claimant.is_claimed && signed.op.may_adopt_from(op) => {
                            _ = foreign.insert(op)
                        }
                        permitted => permitted?,
                    }
                }
                if !foreign.is_empty() && !context.is_import {
                    Box::pin(AdoptionCheck { query: &self.query, context }.of(signed, foreign)).await?;
                }
                if let Some(age) = claim.first.filter(|_| !context.is_import) {
                    self.check_first(age, context).await?;
                }
            }
            _ => {}
        }
        self.check_credits(signed, context).await
    }

    /// A key that is limited to branches or to paths closes only what it has signed, under any of its grants.
    async fn check_own_work(
        &self,
        name: &str,
        works: &[OpId],
        (grant, key): (OpId, PublicKey),
        context: Context<'_>,
    ) -> Result<()> {
        let limits = context.live.view.catalog().limits(grant);
        if context.is_import || !limits.branches_only && limits.write.is_none() {
            return Ok(());
        }
        for some in works.chunks(LOOKS_AT_ONCE) {
            let signers =
                try_join_all(Vec::from_iter(some.iter().map(|&op| self.claimant(op, context)))).await?;
            let catalog = context.live.view.catalog();
            let is_foreign = |it: &&Claimant| catalog.author(it.author).is_none_or(|it| it.grant.key != key);
            if let Some(other) = signers.iter().find(is_foreign) {
                let other = catalog.name(other.author).unwrap_or_default();
                fail!(
                    Forbidden, "the branch {name} has work of {other:?}, and this key may close only its own";
                    "ask someone whose key is not limited to branches or to paths to run `ogv close {name}`"
                );
            }
        }
        Ok(())
    }

    /// A node tells its clients of a level once that is saved, which may be before it is acknowledged. So the refusal
    /// is final only if no seat can have it.
    async fn check_level_is_unknown(&self, level: Level) -> Result<()> {
        let topology = self.peers.topology();
        let seats = topology.layout().groups.iter().flat_map(|group| &group.seats);
        let call = Pact::Condition.into();
        let ask = |&seat| self.peers.call_within::<Condition>(SUPPORT_WAIT, seat, &call);
        let is_below = |it: &Condition| {
            it.health == Health::Ready
                && it.metrics.get("feature_level").is_none_or(|&own| own < level.0.into())
        };
        if !join_all(seats.map(ask)).await.iter().all(|answer| answer.as_ref().is_ok_and(is_below)) {
            fail!(Behind, "this node has not heard that the repository has feature level {level}"; "try again");
        }
        Ok(())
    }

    /// A level is raised only once every node has said that it supports it.
    async fn check_support(&self, level: Level) -> Result<()> {
        let topology = self.peers.topology();
        let ask = async |id| {
            (id, self.peers.call_within::<Condition>(SUPPORT_WAIT, id, &Pact::Condition.into()).await)
        };
        let mut answers = stream::iter(Vec::from_iter(topology.layout().members().map(ask))).buffered(128);
        while let Some((id, answer)) = answers.next().await {
            let name = &topology.layout().node(id).name;
            let Ok(status) = answer else {
                fail!(Invalid, "node {name} does not answer, so it is not known to support feature level {level}"; "start it, or remove it from the cluster");
            };
            let supported = status.metrics.get(SUPPORTED_LEVEL).copied().unwrap_or(0.0);
            if supported < level.0.into() {
                fail!(UnsupportedVersion, "node {name} supports feature level {supported}, and not {level}"; "upgrade every node first");
            }
        }
        Ok(())
    }

    /// Only a claim's driver may end it at once. Nodes void an idle claim within seconds, and anyone else waits for that.
    async fn check_void(&self, claim: OpId, drives: bool, context: Context<'_>) -> Result<()> {
        let facts = self.set(claim, context).await?;
        let mut steps = Vec::from_iter(facts.iter().flat_map(|facts| &facts.steps).map(|(step, _)| *step));
        let publish = Body::Step { claim, step: Step::Publish };
        steps.extend(context.beside.values().any(|it| it.op.body == publish).then_some(Step::Publish));
        if steps.iter().any(|step| matches!(step, Step::Void | Step::Withdraw)) {
            Ok(())
        } else if steps.contains(&Step::Publish) {
            fail!(Invalid, "the claim {claim} is published, so it cannot be voided"; "undo the change instead")
        } else if drives {
            Ok(())
        } else {
            fail!(Behind, "the driver of the claim {claim} may still publish it"; "try again in a few seconds")
        }
    }

    /// The log lists a change by its first attempt. So a later one must name a true first, of a change that has not landed.
    async fn check_first(&self, age: Age, context: Context<'_>) -> Result<()> {
        let facts = self.set(age.first, context).await?;
        let own = match (&facts, context.beside.get(&age.first)) {
            (Some(facts), _) => facts.age,
            (None, Some(first)) => first.op.claim().map(|claim| claim.age(first.op.stamp, first.id)),
            (None, None) => fail!(Behind, "the claim's first attempt is still being saved"; "try again"),
        };
        if own != Some(age) {
            fail!(
                Malformed,
                "the operation {} is not the first attempt of a change with that stamp",
                age.first
            );
        }
        let mut attempts = Vec::from_iter(facts.clone());
        for &later in facts.iter().flat_map(|it| &it.claims).filter(|&&it| it != age.first) {
            attempts.extend(self.set(later, context).await?.filter(|it| it.age == Some(age)));
        }
        let has_landed =
            |it: &SetFacts| !it.steps.is_empty() && it.steps.iter().all(|it| it.0 == Step::Publish);
        if attempts.iter().any(has_landed) {
            fail!(Invalid, "the change {} has landed, so it takes no further attempt", age.first; "make a new change");
        }
        Ok(())
    }

    async fn check_credits(&self, signed: &Arc<Signed>, context: Context<'_>) -> Result<()> {
        let credited = Credited::new(&signed.op);
        let (beside, mut stored): (Vec<_>, Vec<_>) =
            credited.writers().into_iter().partition(|id| context.beside.contains_key(id));
        let check = |writer: &Signed| {
            credited.check(writer).and_then(|()| ogv_core::check_held_again(signed.op.edits(), writer))
        };
        beside.iter().try_for_each(|id| check(&context.beside[id]))?;
        while !stored.is_empty() {
            let writers = fetch(&self.query, &stored, context).await?;
            stored.drain(..writers.len());
            writers.iter().try_for_each(check)?;
        }
        Ok(())
    }

    async fn claimant(&self, op: OpId, context: Context<'_>) -> Result<Claimant> {
        match context.beside.get(&op) {
            Some(signed) => Ok(signed.op.claimant()),
            None => match self.set(op, context).await? {
                Some(facts) => Ok(facts.claimant),
                None => Ok(fetch(&self.query, &[op], context).await?[0].op.claimant()),
            },
        }
    }

    async fn set(&self, op: OpId, context: Context<'_>) -> Result<Option<SetFacts>> {
        self.query.set(op, &context.live.snapshot(context.token, false).await?.token).await
    }
}

/// The highest number that an act on a branch may have at the time `now`. It rises faster than acts can count up.
fn highest_number(now: u64) -> u64 {
    (1 << 62) + (now << 10)
}

/// At least the first of `ops`.
pub async fn fetch(query: &Query, ops: &[OpId], context: Context<'_>) -> Result<Vec<Signed>> {
    let snapshot = context.live.snapshot(context.token, false).await?;
    let stored = query.operations(ops, &snapshot).await.map_err(not_yet)?;
    let bytes = stored.iter().map(|it| it.op.len()).sum();
    sized(bytes, || stored.into_iter().map(|it| Signed::decode(it.op)).collect()).await
}

/// A parent that is not in the index is on its way there.
fn not_yet(error: Error) -> Error {
    match error.code {
        Code::NotFound => {
            error!(Behind, "an operation that this one names is still being saved"; "try again")
        }
        _ => error,
    }
}
