//! Operations, as every part of the program sees them, whichever format they were signed in.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The label of every undo, by which the log finds them.
pub const UNDO_KIND: (&str, &str) = ("ogv.kind", "undo");

use crate::branch::{Branch, Merging, Protect};
use crate::edit::{Form, each};
use crate::{
    Claim, Cut, Edit, EditId, FileId, Format, Grant, Hash, Held, Kind, Level, Limits, NodeId, OpId,
    PublicKey, Raise, Result, Step,
};

/// The version of the rule of reduction that a genesis names. Levels add to the rule without changing it.
pub const POLICY: u32 = 1;
/// The label that carries an operation's nonce. It is not among [`Operation::labels`].
pub const NONCE_LABEL: &str = "ogv.nonce";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Operation {
    pub format: Format,
    /// The genesis operation. Zero in the genesis itself.
    pub repository: OpId,
    /// The grant, or the genesis, that binds the signing key to a name. Zero in the genesis itself.
    pub author: OpId,
    /// For imported history: who the signer says wrote this.
    pub vouched: Option<String>,
    /// Ascending, without repeats, and without `author`, which is always a parent too.
    pub parents: Vec<OpId>,
    /// Packs that every cut with this operation must hold, with all that they rest on. Only in format 2.
    pub rests_on: Cut,
    /// The author's clock, in milliseconds since 1970.
    pub stamp: u64,
    pub message: String,
    pub labels: BTreeMap<String, String>,
    /// Tells it from another operation that says the same in the same millisecond. It is encoded as the label
    /// [`NONCE_LABEL`].
    pub nonce: Option<String>,
    pub body: Body,
}

/// What an operation does. Format 2 encodes this type, so new kinds go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body<R = EditId, T = Bytes> {
    /// Starts a repository at a level, and grants its first admin. It is part of every cut.
    Genesis {
        policy: u32,
        nonce: u64,
        admin: Grant,
        level: Level,
    },
    Grant(Grant),
    Revoke(PublicKey),
    Tag(Tag),
    /// Part of a blob.
    Chunk(T),
    Edits(Vec<Edit<R, T>>),
    /// Part of a large, unclaimed change. Its edits count only once a `Publish` lists it, and until then no other
    /// operation may name it as a parent.
    Staged(Vec<Edit<R, T>>),
    /// Makes these `Staged` parents count, all at once. Ascending, without repeats.
    Publish(Vec<OpId>),
    Level(Raise),
    /// Ascending, without repeats.
    Hold(Vec<Held>),
    /// Claimed edits, for a claim to list. Until one does, they are in neither the tree nor a conflict.
    Part(Vec<Edit<R, T>>),
    Claim(Box<Claim<R, T>>),
    /// `claim` is a parent.
    Step {
        claim: OpId,
        step: Step,
    },
    LimitedGrant(Grant, Limits),
    /// A witness's word that it has not published this attempt, which is a parent, and never will.
    Refuse {
        attempt: OpId,
        seat: NodeId,
    },
    Branch(Box<Branch<R, T>>),
    Protect(Box<Protect>),
}

/// Names the operations in some packs. A backup keeps packs as they are, so a tag outlives its cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub name: String,
    pub cut: Cut,
    /// The frontier hash of those operations.
    pub frontier: Hash,
}

impl<R, T> Body<R, T> {
    /// The edits for main that it holds itself.
    pub fn edits(&self) -> &[Edit<R, T>] {
        match self {
            Body::Edits(edits) | Body::Staged(edits) | Body::Part(edits) => edits,
            Body::Claim(claim) => &claim.edits,
            Body::Genesis { .. }
            | Body::Grant(_)
            | Body::Revoke(_)
            | Body::Tag(_)
            | Body::Chunk(_)
            | Body::Publish(_)
            | Body::Level(_)
            | Body::Hold(_)
            | Body::Step { .. }
            | Body::Refuse { .. }
            | Body::Branch(_)
            | Body::Protect(_)
            | Body::LimitedGrant(..) => &[],
        }
    }

    /// The operations that it names outside its edits. Each must be a parent.
    pub(crate) fn named(&self) -> Vec<OpId> {
        match self {
            Body::Publish(parts) => parts.clone(),
            Body::Hold(held) => held.iter().map(|it| it.edit.op).collect(),
            Body::Claim(claim) => {
                let change =
                    if let crate::Driver::Attempt(it) = claim.driver { Some(it.change) } else { None };
                claim
                    .lists
                    .iter()
                    .map(|it| it.op)
                    .chain(claim.first.map(|age| age.first))
                    .chain(change)
                    .chain(claim.driver.merging().into_iter().flat_map(Merging::named))
                    .collect()
            }
            Body::Step { claim, .. } | Body::Refuse { attempt: claim, .. } => vec![*claim],
            Body::Branch(branch) => branch.named(),
            Body::Protect(rule) => rule.replaces.clone(),
            Body::Genesis { .. }
            | Body::Grant(_)
            | Body::Revoke(_)
            | Body::Tag(_)
            | Body::Chunk(_)
            | Body::Edits(_)
            | Body::Staged(_)
            | Body::Level(_)
            | Body::Part(_)
            | Body::LimitedGrant(..) => Vec::new(),
        }
    }

    pub(crate) fn convert<F: Form<R, T>>(&self, form: &mut F) -> Result<Body<F::Ref, F::Text>> {
        let mut edits = |edits| each(edits, |edit: &Edit<R, T>| edit.convert(form));
        Ok(match self {
            &Body::Genesis { policy, nonce, ref admin, level } => {
                Body::Genesis { policy, nonce, admin: admin.clone(), level }
            }
            Body::Grant(grant) => Body::Grant(grant.clone()),
            Body::Revoke(key) => Body::Revoke(*key),
            Body::Tag(tag) => Body::Tag(tag.clone()),
            Body::Chunk(bytes) => Body::Chunk(form.chunk(bytes)),
            Body::Edits(list) => Body::Edits(edits(list)?),
            Body::Staged(list) => Body::Staged(edits(list)?),
            Body::Publish(parts) => Body::Publish(parts.clone()),
            Body::Level(raise) => Body::Level(*raise),
            Body::Hold(held) => Body::Hold(held.clone()),
            Body::Part(list) => Body::Part(edits(list)?),
            Body::Claim(claim) => Body::Claim(Box::new(Claim {
                first: claim.first,
                driver: claim.driver.clone(),
                edits: edits(&claim.edits)?,
                lists: claim.lists.clone(),
                moves: claim.moves.clone(),
                read: claim.read.clone(),
            })),
            &Body::Step { claim, step } => Body::Step { claim, step },
            &Body::Refuse { attempt, seat } => Body::Refuse { attempt, seat },
            Body::Branch(branch) => Body::Branch(Box::new(branch.convert(form)?)),
            Body::Protect(rule) => Body::Protect(rule.clone()),
            Body::LimitedGrant(grant, limits) => Body::LimitedGrant(grant.clone(), limits.clone()),
        })
    }
}

impl Operation {
    /// An operation whose parents are what `body` refers to, and `others`. It is in the oldest format that has
    /// its kind: see [`at_level`](Self::at_level).
    pub fn new(repository: OpId, author: OpId, stamp: u64, body: Body, others: &[OpId]) -> Self {
        let mut parents = body.named();
        parents.reserve(others.len() + 8);
        parents.extend(others);
        body.written().iter().for_each(|edit| edit.add_referenced(&mut parents));
        parents.retain(|parent| *parent != author);
        parents.sort_unstable();
        parents.dedup();
        let format = Format::at(body.level());
        let (vouched, message, labels, nonce, rests_on) = Default::default();
        Self { format, repository, author, vouched, parents, rests_on, stamp, message, labels, nonce, body }
    }

    /// The first operation of a new repository. `nonce` is random, so that no two are the same.
    pub fn genesis(key: PublicKey, name: &str, stamp: u64, nonce: u64) -> Self {
        Self::genesis_at(Level::SUPPORTED, key, name, stamp, nonce)
    }

    /// The same for a repository that starts at another level than the highest supported.
    pub fn genesis_at(level: Level, key: PublicKey, name: &str, stamp: u64, nonce: u64) -> Self {
        let admin = Grant { key, name: name.into(), kind: Kind::Person, admin: true, vouch: true };
        let body = Body::Genesis { policy: POLICY, nonce, admin, level };
        Self::new(OpId::default(), OpId::default(), stamp, body, &[])
    }

    /// Its labels as they are encoded, with its nonce.
    pub(crate) fn all_labels(&self) -> Cow<'_, BTreeMap<String, String>> {
        let mut labels = Cow::Borrowed(&self.labels);
        if let Some(nonce) = &self.nonce {
            labels.to_mut().insert(NONCE_LABEL.into(), nonce.clone());
        }
        labels
    }

    /// The edits that it holds itself.
    pub fn edits(&self) -> &[Edit] {
        self.body.edits()
    }

    /// What it does, in words, unless that is to edit files.
    pub fn purpose(&self) -> Option<String> {
        Some(match &self.body {
            Body::Genesis { admin, .. } => format!("Starts the repository, with {} as its admin", admin.name),
            Body::Grant(grant) | Body::LimitedGrant(grant, _) => {
                format!("Grants key {} to {}", grant.key.short(), grant.name)
            }
            Body::Revoke(key) => format!("Revokes key {}", key.short()),
            Body::Tag(tag) => format!("Makes the tag {}", tag.name),
            Body::Chunk(_) => "Holds a part of a large file".into(),
            Body::Level(raise) => format!("Raises the feature level to {}", raise.level),
            Body::Hold(_) => "Makes a contested edit wait".into(),
            Body::Step { claim, step } => {
                let verb = match step {
                    Step::Publish => "Publishes",
                    Step::Void => "Holds back",
                    Step::Withdraw => "Withdraws",
                    Step::Renew => "Renews",
                };
                format!("{verb} the change {}", claim.short())
            }
            Body::Refuse { attempt, .. } => format!("Gives up the attempt {}", attempt.short()),
            Body::Branch(branch) => branch.purpose(),
            Body::Protect(rule) if rule.paths.is_empty() => "Ends the protection of some paths".into(),
            Body::Protect(rule) => {
                format!(
                    "Protects {}",
                    Vec::from_iter(rule.paths.iter().map(crate::branch::scope_in_words)).join(", ")
                )
            }
            Body::Claim(_) => format!("Tries to land the change {}", self.attempt()?.change.short()),
            Body::Edits(_) | Body::Staged(_) | Body::Publish(_) | Body::Part(_) => {
                return None;
            }
        })
    }

    /// The key that this operation binds to a name, if it does.
    pub fn grant(&self) -> Option<&Grant> {
        match &self.body {
            Body::Genesis { admin: grant, .. } | Body::Grant(grant) | Body::LimitedGrant(grant, _) => {
                Some(grant)
            }
            _ => None,
        }
    }

    /// The limits of the key that it grants, if that has any.
    pub fn limits(&self) -> Option<&Limits> {
        if let Body::LimitedGrant(_, limits) = &self.body { Some(limits) } else { None }
    }

    pub fn claim(&self) -> Option<&Claim> {
        if let Body::Claim(claim) = &self.body { Some(claim) } else { None }
    }

    /// Whether its edits enter the tree only when a claim is published.
    pub fn is_claimed(&self) -> bool {
        matches!(self.body, Body::Part(_) | Body::Claim(_))
    }

    /// The files that its own edits change, given its own id.
    pub fn files(&self, own: OpId) -> BTreeSet<FileId> {
        (0..).zip(self.edits()).map(|(index, edit)| edit.file(EditId { op: own, index })).collect()
    }
}
