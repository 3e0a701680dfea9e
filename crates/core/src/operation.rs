//! Operations, and the checks on them that need no other operation.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::edit::each;
use crate::{Cut, Edit, EditId, FileId, Hash, OpId, Piece, PublicKey, Result, fail, limits};

/// The version of the rule of reduction that this release computes.
pub const POLICY: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation<R = EditId, T = Bytes> {
    /// The genesis operation. Zero in the genesis itself.
    pub repository: OpId,
    /// The grant, or the genesis, that binds the signing key to a name. Zero in the genesis itself.
    pub author: OpId,
    /// For imported history: who the signer says wrote this.
    pub vouched: Option<String>,
    /// Ascending, without repeats, and without `author`, which is always a parent too.
    pub parents: Vec<OpId>,
    /// The author's clock, in milliseconds since 1970.
    pub stamp: u64,
    pub message: String,
    pub labels: BTreeMap<String, String>,
    pub body: Body<R, T>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body<R = EditId, T = Bytes> {
    /// Starts a repository, and grants its first admin. It is part of every cut.
    Genesis {
        policy: u32,
        nonce: u64,
        admin: Grant,
    },
    Grant(Grant),
    Revoke(PublicKey),
    Tag(Tag),
    /// Part of a blob.
    Chunk(T),
    Edits(Vec<Edit<R, T>>),
    /// Part of a large change. Its edits count only once a `Publish` lists it, and until then no other
    /// operation may name it as a parent.
    Staged(Vec<Edit<R, T>>),
    /// Makes these `Staged` parents count, all at once. Ascending, without repeats.
    Publish(Vec<OpId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub key: PublicKey,
    pub name: String,
    pub kind: Kind,
    /// May grant and revoke any key, and change the layout.
    pub admin: bool,
    /// May set `vouched`.
    pub vouch: bool,
}

impl Grant {
    /// Refuses an operation that needs rights which this grant lacks, whatever else the repository holds.
    pub fn permits(&self, op: &Operation) -> Result<()> {
        if op.vouched.is_some() && !self.vouch {
            fail!(Forbidden, "{:?} may not vouch for other authors; ask an admin for that right", self.name);
        }
        let sponsors = |new: &Grant| {
            self.kind == Kind::Person && new.kind == Kind::Agent && !new.admin && (self.vouch || !new.vouch)
        };
        match &op.body {
            Body::Genesis { .. } => fail!(WrongRepository, "this repository has its genesis already"),
            Body::Grant(new) if !self.admin && !sponsors(new) => {
                fail!(
                    Forbidden,
                    "only an admin may make this grant: a person may grant agents, and an agent nothing"
                )
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Person,
    Agent,
}

/// Names the operations in some packs. A backup keeps packs as they are, so a tag outlives its cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub name: String,
    pub cut: Cut,
    /// The frontier hash of those operations.
    pub frontier: Hash,
}

impl<R, T> Operation<R, T> {
    /// The edits of an `Edits` or `Staged` body.
    pub fn edits(&self) -> &[Edit<R, T>] {
        match &self.body {
            Body::Edits(edits) | Body::Staged(edits) => edits,
            _ => &[],
        }
    }

    /// What it does, in words, unless that is to edit files.
    pub fn purpose(&self) -> Option<String> {
        Some(match &self.body {
            Body::Genesis { admin, .. } => format!("Starts the repository, with {} as its admin", admin.name),
            Body::Grant(grant) => format!("Grants key {} to {}", grant.key.short(), grant.name),
            Body::Revoke(key) => format!("Revokes key {}", key.short()),
            Body::Tag(tag) => format!("Makes the tag {}", tag.name),
            Body::Chunk(_) => "Holds a part of a large file".into(),
            Body::Edits(_) | Body::Staged(_) | Body::Publish(_) => return None,
        })
    }

    pub(crate) fn convert<S, U>(
        &self,
        mut refer: impl FnMut(&R) -> Result<S>,
        text: impl Fn(&T) -> U,
    ) -> Result<Operation<S, U>> {
        let mut edits = |edits| each(edits, |edit: &Edit<R, T>| edit.convert(&mut refer, &text));
        let body = match &self.body {
            &Body::Genesis { policy, nonce, ref admin } => {
                Body::Genesis { policy, nonce, admin: admin.clone() }
            }
            Body::Grant(grant) => Body::Grant(grant.clone()),
            Body::Revoke(key) => Body::Revoke(*key),
            Body::Tag(tag) => Body::Tag(tag.clone()),
            Body::Chunk(bytes) => Body::Chunk(text(bytes)),
            Body::Edits(list) => Body::Edits(edits(list)?),
            Body::Staged(list) => Body::Staged(edits(list)?),
            Body::Publish(parts) => Body::Publish(parts.clone()),
        };
        Ok(Operation {
            repository: self.repository,
            author: self.author,
            vouched: self.vouched.clone(),
            parents: self.parents.clone(),
            stamp: self.stamp,
            message: self.message.clone(),
            labels: self.labels.clone(),
            body,
        })
    }
}

impl Operation {
    /// An operation whose parents are what `body` refers to, and `others`.
    pub fn new(repository: OpId, author: OpId, stamp: u64, body: Body, others: &[OpId]) -> Self {
        let mut parents = others.to_vec();
        match &body {
            Body::Edits(edits) | Body::Staged(edits) => {
                parents.extend(edits.iter().flat_map(Edit::referenced))
            }
            Body::Publish(parts) => parents.extend(parts),
            _ => {}
        }
        parents.retain(|parent| *parent != author);
        parents.sort_unstable();
        parents.dedup();
        let (message, labels) = Default::default();
        Self { repository, author, vouched: None, parents, stamp, message, labels, body }
    }

    /// The first operation of a new repository. `nonce` is random, so that no two are the same.
    pub fn genesis(key: PublicKey, name: &str, stamp: u64, nonce: u64) -> Self {
        let admin = Grant { key, name: name.into(), kind: Kind::Person, admin: true, vouch: true };
        Self::new(
            OpId::default(),
            OpId::default(),
            stamp,
            Body::Genesis { policy: POLICY, nonce, admin },
            &[],
        )
    }

    /// The key that this operation binds to a name, if it does.
    pub fn grant(&self) -> Option<&Grant> {
        match &self.body {
            Body::Genesis { admin: grant, .. } | Body::Grant(grant) => Some(grant),
            _ => None,
        }
    }

    /// The files that this operation changes, given its own id.
    pub fn files(&self, own: OpId) -> BTreeSet<FileId> {
        (0..).zip(self.edits()).map(|(index, edit)| edit.file(EditId { op: own, index })).collect()
    }

    /// Refuses what is not part of the format: every decoded operation has passed this.
    pub(crate) fn check_form(&self) -> Result<()> {
        let ascending = |ids: &[OpId]| ids.is_sorted_by(|a, b| a < b);
        let is_parent = |id: &OpId| self.parents.binary_search(id).is_ok();
        if !ascending(&self.parents) || is_parent(&self.author) {
            fail!(NotCanonical, "parents must be ascending, without repeats and without the author's grant");
        }
        match &self.body {
            Body::Genesis { policy, .. } if *policy != POLICY => {
                fail!(
                    UnsupportedVersion,
                    "policy version {policy} is not supported: this release has {POLICY}; upgrade ogv"
                )
            }
            Body::Publish(parts) if !ascending(parts) || !parts.iter().all(is_parent) => {
                fail!(NotCanonical, "published parts must be parents, ascending and without repeats")
            }
            _ => {}
        }
        for edit in self.edits() {
            let spans = edit.hunks().iter().flat_map(|hunk| &hunk.spends);
            let copies = edit.pieces().filter_map(|piece| match piece {
                Piece::Copy(span) => Some(span),
                _ => None,
            });
            if spans.chain(copies).any(|span| span.count == 0 || span.start.checked_add(span.count).is_none())
                || edit.pieces().any(|piece| matches!(piece, Piece::Text(text) if text.is_empty()))
            {
                fail!(NotCanonical, "an edit holds an empty or overflowing span, or an empty text");
            }
            if matches!(edit, Edit::Create { content: Some(Piece::Copy(_)), .. }) {
                fail!(Malformed, "a new file has no lines to copy");
            }
            if !edit.blobs().flat_map(|blob| &blob.chunks).all(is_parent) {
                fail!(Malformed, "each chunk of a blob must be a parent");
            }
        }
        Ok(())
    }

    /// Refuses unsafe paths and keys, and anything past the [`limits`].
    pub fn check_limits(&self) -> Result<()> {
        let edits = self.edits();
        let changed: BTreeSet<&EditId> = (edits.iter())
            .filter_map(|edit| match edit {
                Edit::Content { file, .. } | Edit::Name { file, .. } => Some(file),
                Edit::Create { .. } => None,
            })
            .collect();
        let spent = edits.iter().flat_map(Edit::hunks).flat_map(|hunk| &hunk.spends).map(|span| span.count);
        let copied = edits.iter().flat_map(Edit::pieces).map(|piece| match piece {
            Piece::Copy(span) => span.count,
            _ => 0,
        });
        let tag = match &self.body {
            Body::Tag(tag) => Some(&tag.name),
            _ => None,
        };
        let names = || self.vouched.iter().chain(tag).chain(self.grant().map(|grant| &grant.name));
        let longest = names().chain(self.labels.iter().flat_map(<[_; 2]>::from)).map(String::len).max();
        let largest = edits.iter().flat_map(Edit::blobs).map(|blob| blob.size).max();
        let sizes = [
            ("parents", self.parents.len() as u64, limits::PARENTS as u64),
            ("edits", edits.len() as u64, limits::EDITS as u64),
            (
                "files times parents",
                (changed.len() * self.parents.len()) as u64,
                limits::FILES_TIMES_PARENTS as u64,
            ),
            ("gaps spent and lines copied", spent.chain(copied).map(u64::from).sum(), limits::SPANNED),
            ("bytes of message", self.message.len() as u64, limits::MESSAGE_BYTES as u64),
            ("labels", self.labels.len() as u64, limits::LABELS as u64),
            ("bytes in a name or label", longest.unwrap_or(0) as u64, limits::NAME_BYTES as u64),
            ("bytes in one file", largest.unwrap_or(0), limits::FILE_BYTES),
        ];
        if let Some((what, size, limit)) = sizes.iter().find(|(_, size, limit)| size > limit) {
            fail!(TooLarge, "the operation has {size} {what}, and the limit is {limit}; make it smaller");
        }
        if let Some(name) = names().find(|name| name.is_empty() || name.contains(char::is_control)) {
            fail!(Malformed, "the name {name:?} is empty or holds a control character; choose another");
        }
        if let Some(Grant { key, .. }) = self.grant().filter(|grant| grant.key.is_weak()) {
            fail!(Malformed, "anyone can sign as the key {key}; grant one that `ogv key new` made");
        }
        edits.iter().filter_map(Edit::entry).try_for_each(|entry| entry.path.check())
    }
}
