//! Keeping a fleet in hand: moving it to a person's new key, and taking back what a rogue key did.
//!
//! Neither keeps any state. Each works out from the repository what is still to do, so it can be killed and run again.

mod repair;
mod rotation;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use ogv_core::api::{By, KeyFacts, LogCursor, LogFilter, Signatory, Summary, Whose};
use ogv_core::{OpId, PublicKey, Result};
pub use repair::{Repair, Repaired};
pub use rotation::{Rotated, Rotation};
use serde::Serialize;

use crate::{Client, Snapshot, Stream, wrong_reply};

/// How long a node has to show that it has caught up. One that takes longer is taken to be down.
const CATCHING_UP: Duration = Duration::from_secs(3);

/// When some operations were saved.
type Times = parking_lot::Mutex<BTreeMap<OpId, LogCursor>>;

/// Something that a rotation or a repair has not seen to.
#[derive(Clone, Debug, Serialize)]
pub struct Leftover {
    /// What it is.
    pub kind: LeftoverKind,
    /// The name of the key, branch or tag, or the path.
    pub name: String,
    /// The operation behind it, if there is just one.
    pub op: Option<OpId>,
    /// Why it is left, and what to do about it.
    pub reason: String,
}

/// What a [`Leftover`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LeftoverKind {
    /// A person's or an agent's key.
    Key,
    /// A rule that protects paths.
    Rule,
    /// A branch, open or not.
    Branch,
    /// A file of main.
    File,
    /// A tag.
    Tag,
}

impl LeftoverKind {
    fn left(self, name: impl ToString, op: impl Into<Option<OpId>>, reason: impl ToString) -> Leftover {
        Leftover { kind: self, name: name.to_string(), op: op.into(), reason: reason.to_string() }
    }
}

/// A key, with the name that it is granted to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct NamedKey {
    /// That name.
    pub name: String,
    /// Its public half.
    pub key: PublicKey,
}

impl From<&KeyFacts> for NamedKey {
    fn from(facts: &KeyFacts) -> Self {
        Self { name: facts.author.grant.name.clone(), key: facts.author.grant.key }
    }
}

/// Whether a key is `key`, or stops with it.
fn goes_back_to(signatory: &Signatory, key: PublicKey) -> bool {
    signatory.key == key || signatory.sponsors.iter().any(|it| it.0 == key)
}

/// The paths of a rule, as a [`Leftover`] names it.
fn name_of_rule(rule: &ogv_core::branch::Protect) -> String {
    let name = |path: &ogv_core::RepoPath| if path.0.is_empty() { ".".into() } else { path.to_string() };
    Vec::from_iter(rule.paths.iter().map(name)).join(" ")
}

impl Snapshot {
    async fn facts_of_grant(&self, grant: OpId) -> Result<KeyFacts> {
        self.keys(Whose::Grant(grant)).await?.pop().ok_or_else(wrong_reply)
    }

    pub(crate) async fn grants_of_key(&self, key: PublicKey) -> Result<Vec<KeyFacts>> {
        self.keys(Whose::KeyStart(key.to_string())).await
    }

    /// What these grants have signed, on branches or else elsewhere. Newest first.
    fn signed_by(&self, grants: Vec<OpId>, on_branches: bool) -> Stream<Summary> {
        self.indexed(LogFilter { by: Some(By::signers(grants)), on_branches, ..LogFilter::default() })
    }

    /// When an operation was saved, by the nodes' clocks. Its stamp is only its author's word, which a thief can set back.
    async fn saved(&self, op: OpId) -> Result<LogCursor> {
        self.saved_among(op, &Times::default()).await
    }

    /// The same for one of many. The log gives all that have one author and stamp, as all grants of a rotation do.
    async fn saved_among(&self, op: OpId, known: &Times) -> Result<LogCursor> {
        if let Some(&time) = known.lock().get(&op) {
            return Ok(time);
        }
        let signed = self.operation(op).await?.op;
        if matches!(signed.body, ogv_core::Body::Genesis { .. }) {
            return Ok(LogCursor::default());
        }
        let by = Some(By::signers(vec![signed.author]));
        let stamps = Some(signed.stamp..signed.stamp.saturating_add(1));
        let same: Vec<_> =
            self.indexed(LogFilter { by, stamps, ..LogFilter::default() }).try_collect().await?;
        let mut known = known.lock();
        known.extend(same.iter().map(|it| (it.id, it.listed)));
        known.get(&op).copied().ok_or_else(wrong_reply)
    }
}

impl Client {
    /// Waits until each node that answers has all that this client has seen. A node goes by the grants that it has.
    async fn await_every_node(&self) {
        let layout = self.cluster().layout();
        let ask = async |node| {
            let there = self.live().on_node(node).with_timeout(CATCHING_UP);
            there.keys(Whose::Grant(self.signer().author)).await
        };
        join_all(Vec::from_iter(layout.layout.members()).into_iter().map(ask)).await;
    }
}
