//! Stops a key, and takes back what it and the keys that it granted have done.
//!
//! `survey` finds that, `branches` takes it off the open branches and reopens those that it closed, and `undoing` takes it out
//! of main. A step that could apply twice labels its operation, and a later run passes over what has such a label.

mod branches;
mod survey;
mod undoing;

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use ogv_core::api::LogFilter;
use ogv_core::{Kind, OpId, PublicKey, Result, fail};
use serde::Serialize;

use self::survey::Survey;
use super::{Leftover, NamedKey};
use crate::Client;
use crate::identity::keys::{KEY_DIGITS, refuse_several};

/// On each operation of a repair, the rogue's key.
const ROGUE_LABEL: &str = "ogv.repair";
/// And the operation that it undoes, picks or answers, if that is just one.
const STEP_LABEL: &str = "ogv.repairs";

/// Whose deeds to take back.
#[derive(Clone, Debug, Default)]
pub struct Repair {
    /// A name, `SPONSOR/NAME`, or a key or six or more of its first digits. It must mean one key.
    pub who: String,
    /// Only what the nodes have saved from this time on, and only the keys that it has granted since.
    pub since: Option<u64>,
    /// Saves nothing, and says what would be done.
    pub is_dry_run: bool,
}

/// What one run of a repair has done, or would do.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Repaired {
    /// The key and those that it has granted, whether this run or an earlier one has stopped them.
    pub revoked: Vec<NamedKey>,
    /// The files of main in which their work is undone.
    pub undone: BTreeSet<String>,
    /// The operations that did that. To undo one brings the work back.
    pub undos: Vec<OpId>,
    /// The open branch that undoes their work in protected paths, once it is reviewed and submitted.
    pub revert_branch: Option<String>,
    /// The open branches that no longer have their work.
    pub removed_from: BTreeSet<String>,
    /// The branches that have the work again which they had closed.
    pub reopened: BTreeSet<String>,
    /// What is not taken back.
    pub left: Vec<Leftover>,
}

/// One pass over all that a survey has found.
struct Mending<'a> {
    /// It is live, and on main.
    client: &'a Client,
    survey: &'a Survey,
    is_dry_run: bool,
    done: &'a mut Repaired,
}

/// An operation of an earlier pass or run.
struct Earlier {
    op: OpId,
    stamp: u64,
    /// What it was for. That of the one undo of all the rest has none.
    step: Option<OpId>,
}

impl Client {
    /// For admins. It fails while a replica group is out of reach, and can be called again after any failure.
    #[ogv_core::boxed]
    pub async fn repair(&self, asked: &Repair) -> Result<Repaired> {
        let client = &self.live().on_main();
        if !asked.is_dry_run {
            client.resend().await?;
        }
        client.everything().await?;
        let (rogue, since) = (client.rogue_called(&asked.who).await?, asked.since.unwrap_or(0));
        let (mut survey, mut done) = (client.survey(rogue, since).await?, Repaired::default());
        loop {
            if !asked.is_dry_run {
                survey = client.stop(survey, since).await?;
            }
            done.revoked =
                BTreeSet::from_iter(survey.keys.values().map(NamedKey::from)).into_iter().collect();
            done.left = survey.left.clone();
            let mut mending =
                Mending { client, survey: &survey, is_dry_run: asked.is_dry_run, done: &mut done };
            Box::pin(mending.remove_works()).await?;
            Box::pin(mending.undo()).await?;
            Box::pin(mending.list_held_edits()).await?;
            Box::pin(mending.reopen()).await?;
            Box::pin(mending.list_stuck_branches()).await?;
            if asked.is_dry_run {
                return Ok(done);
            }
            // A write that a node had taken before it heard of the revocation may have been saved since.
            client.everything().await?;
            let again = client.survey(rogue, since).await?;
            if again.operations == survey.operations {
                return Ok(done);
            }
            survey = again;
        }
    }

    async fn rogue_called(&self, who: &str) -> Result<PublicKey> {
        let own = self.facts_of_grant(self.signer().author).await?.author;
        if !own.grant.admin || own.grant.kind != Kind::Person {
            fail!(Forbidden, "only a person who is an admin may repair"; "ask one, or see `ogv undo --author`");
        }
        let found = Vec::from_iter(self.keys_called(who, KEY_DIGITS).await?.into_iter().map(|it| it.author));
        match found.first().map(|it| &it.grant) {
            None => fail!(NotFound, "no granted key is called {who:?}"; "check its spelling"),
            Some(grant) if found.iter().any(|it| it.grant.key != grant.key) => refuse_several(who, &found),
            Some(grant) if grant.key == own.grant.key => {
                fail!(Invalid, "that is your own key"; "rotate it first, and then repair it with the new one")
            }
            Some(grant) if grant.kind == Kind::Node => {
                fail!(Invalid, "that is a key of nodes, which write no line of their own")
            }
            Some(grant) => Ok(grant.key),
        }
    }

    /// Revokes the keys of a survey, and any that they have granted meanwhile. Gives a survey from after that.
    async fn stop(&self, mut survey: Survey, since: u64) -> Result<Survey> {
        loop {
            let working = survey.keys.iter().filter(|(_, it)| !it.has_stopped);
            let revocations = working.map(|(key, _)| Ok(self.sign_revocation(*key, "Repair")?.submission()));
            self.submit(revocations.collect::<Result<_>>()?).await?;
            self.await_every_node().await;
            self.everything().await?;
            survey = self.survey(survey.rogue, since).await?;
            if survey.keys.values().all(|it| it.has_stopped) {
                return Ok(survey);
            }
        }
    }
}

impl Mending<'_> {
    /// A client whose operations say what they are for.
    fn labelled(&self, step: Option<OpId>) -> Client {
        let client = self.client.with_label(ROGUE_LABEL, self.survey.rogue);
        step.map_or(client.clone(), |op| client.with_label(STEP_LABEL, op))
    }

    /// Anyone can set a label, so only those of admins count.
    async fn earlier(&self, on_branches: bool) -> Result<Vec<Earlier>> {
        let labels = BTreeMap::from([(ROGUE_LABEL.into(), self.survey.rogue.to_string())]);
        let log = self.client.indexed(LogFilter { labels, on_branches, ..LogFilter::default() });
        let mut found: Vec<_> = log.try_collect().await?;
        let authors = self.client.authors(BTreeSet::from_iter(found.iter().map(|it| it.author))).await?;
        found.retain(|it| authors.get(it.author).grant.admin && !self.survey.grants.contains(&it.author));
        let step = |labels: &BTreeMap<String, String>| labels.get(STEP_LABEL)?.parse().ok();
        Ok(found.iter().map(|it| Earlier { op: it.id, stamp: it.stamp, step: step(&it.labels) }).collect())
    }
}

/// A refusal leaves one step undone, and is given in words. Any other failure ends the run.
fn refusal_of<T>(outcome: Result<T>) -> Result<Result<T, String>> {
    use ogv_core::Code::{Ambiguous, Forbidden, Invalid, NotFound, TooLarge};
    match outcome {
        Err(error) if matches!(error.code, Ambiguous | Forbidden | Invalid | NotFound | TooLarge) => {
            Ok(Err(error.to_string()))
        }
        outcome => outcome.map(Ok),
    }
}
