//! Signed operations, and who signs them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use ogv_core::api::{Ack, Submission};
use ogv_core::branch::series_nonce;
use ogv_core::{
    Body, Cut, Edit, EditId, FileId, Level, NONCE_LABEL, OpId, Operation, PublicKey, Receipt, RepoPath,
    Result, SecretKey, Shard, Signed, fail, limits,
};

use crate::OwnKey;

/// A granted key, in one repository.
#[derive(Clone)]
pub struct Signer {
    pub repository: OpId,
    /// The key's grant.
    pub author: OpId,
    pub key: SecretKey,
    /// The key that it drafts for, or its sponsor. It signs that one's secret no more than its own.
    pub holder: OnceLock<PublicKey>,
}

/// What an operation says besides its body.
#[derive(Clone, Debug, Default)]
pub struct About {
    /// The author's clock, in milliseconds since 1970.
    pub stamp: u64,
    pub message: String,
    pub labels: BTreeMap<String, String>,
    /// See [`Operation::nonce`]. It takes the place of a label, if one is free.
    pub nonce: Option<String>,
    pub vouched: Option<String>,
    /// Further parents, such as the author's previous operation. A receipt may be the default.
    pub after: Vec<Ack>,
    /// The repository's. What is signed is lowered to what that admits.
    pub level: Level,
    /// Packs that every cut with the operation must hold.
    pub rests_on: Cut,
}

/// A signed operation, with the receipts that are known for its parents.
#[derive(Clone, Debug)]
pub struct Outgoing {
    pub signed: Signed,
    pub receipts: Vec<Receipt>,
}

/// A signed draft. Each stage may be sent in any order, once the one before is acknowledged.
#[derive(Clone, Debug)]
pub struct Sealed {
    /// The operation that makes the change visible: the last of the last stage.
    pub op: OpId,
    /// Chunks, if any; then parts, if any; then the edits, their claim, or what publishes the parts.
    pub stages: Vec<Vec<Outgoing>>,
}

impl Outgoing {
    pub fn submission(&self) -> Submission {
        Submission { op: self.signed.bytes.clone(), receipts: self.receipts.clone() }
    }

    /// Takes the receipt of a parent from an earlier stage, which spares the node a look-up.
    pub fn learn(&mut self, ack: &Ack) {
        if let Ok(index) = self.signed.op.parents.binary_search(&ack.op) {
            self.receipts[index] = ack.receipt;
        }
    }
}

impl Sealed {
    /// Its stages in a form that can be stored.
    pub fn submissions(&self) -> Vec<Vec<Submission>> {
        self.stages.iter().map(|stage| stage.iter().map(Outgoing::submission).collect()).collect()
    }

    pub fn of_submissions(op: OpId, stages: &[Vec<Submission>]) -> Result<Self> {
        let outgoing = |sent: &Submission| {
            Ok(Outgoing { signed: Signed::decode(sent.op.clone())?, receipts: sent.receipts.clone() })
        };
        let stages = stages.iter().map(|stage| stage.iter().map(outgoing).collect());
        Ok(Self { op, stages: stages.collect::<Result<_>>()? })
    }

    /// Its claim, if it ends in one. Saving that is not enough: it must be driven to its end.
    pub fn claim(&self) -> Option<&Signed> {
        self.operations().last().filter(|last| last.op.claim().is_some())
    }

    /// Every operation, parents first.
    pub fn operations(&self) -> impl Iterator<Item = &Signed> {
        self.stages.iter().flatten().map(|outgoing| &outgoing.signed)
    }

    /// Every edit, with its id. In a large change, these belong to the parts and not to `op`.
    pub fn edits(&self) -> impl Iterator<Item = (EditId, &Edit)> {
        self.operations().flat_map(|signed| {
            (0..).zip(signed.op.body.written()).map(|(index, edit)| (EditId { op: signed.id, index }, edit))
        })
    }

    /// The new files, in the order in which they were created.
    pub fn created(&self) -> impl Iterator<Item = (&RepoPath, FileId)> {
        self.edits().filter_map(|(id, edit)| match edit {
            Edit::Create { entry, .. } if !entry.is_note() => Some((&entry.path, FileId(id))),
            _ => None,
        })
    }
}

impl Signer {
    pub fn new(repository: OpId, author: OpId, key: SecretKey) -> Self {
        Self { repository, author, key, holder: OnceLock::new() }
    }

    /// What it knows of the keys that stand behind what it signs.
    pub fn own_key(&self) -> OwnKey {
        OwnKey { secret: Some(self.key.seed()), public: self.holder.get().copied() }
    }

    /// Signs any body, such as a grant or a tag.
    pub fn sign(&self, body: Body, about: &About) -> Result<Outgoing> {
        self.sign_with(body, about, &about.after, &BTreeMap::new())
    }

    /// Makes staged parts count, all at once.
    pub fn publish(&self, parts: impl IntoIterator<Item = OpId>, about: &About) -> Result<Outgoing> {
        self.sign(Body::Publish(Vec::from_iter(BTreeSet::from_iter(parts))), about)
    }

    pub(crate) fn sign_with(
        &self,
        body: Body,
        about: &About,
        after: &[Ack],
        receipts: &BTreeMap<OpId, Receipt>,
    ) -> Result<Outgoing> {
        self.sign_into(None, body, about, after, receipts)
    }

    /// The one place where edits become an operation, and are lowered to the repository's level. Its new files may be
    /// aimed at a `shard`.
    pub(crate) fn sign_into(
        &self,
        shard: Option<Shard>,
        mut body: Body,
        about: &About,
        after: &[Ack],
        receipts: &BTreeMap<OpId, Receipt>,
    ) -> Result<Outgoing> {
        if about.labels.contains_key(NONCE_LABEL) {
            fail!(Invalid, "the label {NONCE_LABEL:?} is ogv's own"; "choose another key");
        }
        let mut rests_on = about.rests_on.clone();
        if about.level >= Level::FORMAT_2 {
            shorten_deletes(&mut body, receipts, &mut rests_on);
        }
        let of_start = body.work().filter(|it| it.edits.is_empty()).map(|_| series_nonce(1, "", None));
        let others = Vec::from_iter(after.iter().map(|ack| ack.op));
        let op = Operation {
            vouched: about.vouched.clone(),
            message: about.message.clone(),
            labels: about.labels.clone(),
            nonce: about.nonce.clone().or(of_start).filter(|_| about.labels.len() < limits::LABELS),
            rests_on,
            ..Operation::new(self.repository, self.author, about.stamp, body, &others)
        };
        let op = op.at_level(about.level);
        op.check_limits()?;
        let of_parent = |op| receipts.get(op).copied().unwrap_or_default();
        let mut receipts = Vec::from_iter(op.parents.iter().map(of_parent));
        for ack in after {
            if let Ok(at) = op.parents.binary_search(&ack.op)
                && receipts[at] == Receipt::default()
            {
                receipts[at] = ack.receipt;
            }
        }
        let signed = match shard {
            Some(shard) => op.sign_into(shard, &self.key)?,
            None => op.sign(&self.key)?,
        };
        self.own_key().refuse_in(&signed)?;
        Ok(Outgoing { signed, receipts })
    }
}

/// A delete names the edits that it has seen. Past a few, it names them by short ids, which are no parents.
fn shorten_deletes(body: &mut Body, receipts: &BTreeMap<OpId, Receipt>, rests_on: &mut Cut) {
    const NAMED: usize = 32;
    let edits = match body {
        Body::Edits(edits) | Body::Staged(edits) | Body::Part(edits) => edits,
        Body::Claim(claim) => &mut claim.edits,
        _ => return,
    };
    for edit in edits {
        let Edit::Name { change: Some(rename), .. } = edit else { continue };
        if rename.seen.len() > NAMED {
            let position = |edit: &EditId| Some(receipts.get(&edit.op)?.position).filter(|it| it.number > 0);
            let short = Vec::from_iter(rename.seen.extract_if(.., |edit| position(edit).is_some()));
            short.iter().filter_map(position).for_each(|position| rests_on.add(position));
            rename.seen_short = Vec::from_iter(BTreeSet::from_iter(short.iter().map(EditId::short_id)));
        }
    }
}
