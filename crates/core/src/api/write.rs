//! What writes send, and what they return.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::api::Hindrance;
use crate::{FileId, OpId, Receipt, Step, Token, codec, fail, limits};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    /// [`Signed::bytes`].
    pub op: Bytes,
    /// For the parents, in their order. Any may be the default, or left off the end.
    pub receipts: Vec<Receipt>,
}

/// The operation is durable on a majority of a replica group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    pub op: OpId,
    pub receipt: Receipt,
}

/// Operations to save, parents first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Saving {
    #[serde(deserialize_with = "codec::cut_short::<{ limits::SUBMISSIONS }, _, _, _>")]
    pub ops: Vec<Submission>,
    /// How long before the call its edits were compared with a current view. It counts for a change that is made
    /// again. Other edits the node compares itself, unless an admin has done so just now.
    pub checked_ms_ago: Option<u32>,
    pub if_stale: IfStale,
    /// With [`IfStale::Ignore`]: the history is taken even where it changes protected paths.
    pub overrides_rules: bool,
    pub terms: Option<Box<ImportTerms>>,
    /// The places in `ops` after which a pack ends, so that the state after each has a token.
    pub pack_ends: Vec<u32>,
    /// Given if it ends in a claim, which the node sees to its end before it answers.
    pub driving: Option<Driving>,
    /// Another copy of this very call may have been saved.
    pub is_repeat: bool,
    /// An earlier call may have sent the same operations.
    pub is_resent: bool,
    /// Its sender only asks what became of those copies. What is not saved is refused as `Invalid`.
    pub is_given_up: bool,
}

/// What an import asks of a node, besides saving.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ImportTerms {
    /// With [`IfStale::Ignore`].
    History {
        /// The rules that the history itself brings. They were kept where it was made, and do not bind it here.
        #[serde(deserialize_with = "codec::cut_short::<{ limits::SUBMISSIONS }, _, _, _>")]
        own_rules: Vec<OpId>,
        /// Nothing is saved. What a rule would stop is refused, and the rest is [`Saved::Stale`].
        is_trial: bool,
    },
    /// The operations go on with a series of vouched ones that have this label. All are [`Saved::Stale`] if the series
    /// has one that is neither in the cut `since` nor among `own`. A node takes such calls one at a time.
    Series {
        label: (String, String),
        since: Token,
        #[serde(deserialize_with = "codec::cut_short::<{ limits::SUBMISSIONS }, _, _, _>")]
        own: Vec<OpId>,
        /// These operations drop edits of the series that are in the tree. The node puts those on hold, so they stay
        /// only if other work is built on them.
        #[serde(deserialize_with = "codec::cut_short::<{ limits::SUBMISSIONS }, _, _, _>")]
        retractions: Vec<OpId>,
    },
    /// With [`IfStale::Ignore`]. The operations are saved changes. Each that history has published, and that only nodes
    /// have voided, is published anew. All are [`Saved::Stale`], as none is saved again.
    LandAgain,
}

/// What the sender of a change asks of the node that drives it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Driving {
    /// It has just been signed, so no earlier call has sent it.
    pub is_new: bool,
    /// Its sender will make stale files again. So a stale attempt stays pending for a moment, and keeps younger rivals out.
    pub remakes: bool,
    /// It can do no more than take along the files that have come into a directory which it moves.
    pub only_follows: bool,
    /// It is only to be saved. It lands when it is sent again, and is held meanwhile.
    pub pauses: bool,
    /// If it is a claim that waits for its author's step and they send it, that stands for a `Publish`.
    pub publishes: bool,
}

impl Saving {
    /// Allows for the time that has passed since the call began, and for an earlier copy that may have been saved.
    pub fn note_attempt(&mut self, is_repeat: bool, waited_ms: u32) {
        self.checked_ms_ago = self.checked_ms_ago.map(|age| age.saturating_add(waited_ms));
        self.is_repeat |= is_repeat;
        if is_repeat && self.if_stale == IfStale::Refuse {
            self.if_stale = IfStale::Hold;
        }
    }
}

impl From<Vec<Submission>> for Saving {
    fn from(ops: Vec<Submission>) -> Self {
        Self { ops, ..Self::default() }
    }
}

/// What a node does with an operation that has an edit of lines or names which someone else has changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfStale {
    /// Saves it with a `Hold`, so that the edit waits in a conflict and displaces nothing.
    #[default]
    Hold,
    /// Saves nothing, and answers [`Saved::Stale`]. A call that is sent twice is taken as `Hold`.
    Refuse,
    /// Skips every check that depends on time or on a view. For an admin who imports a bundle.
    Ignore,
}

/// What became of one operation of a [`Saving`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Saved {
    Acked(Ack),
    /// It is not saved, because these files have changed where it does, or within its condition.
    Stale(Vec<FileId>),
    /// It is a change, which is saved and has been driven.
    Driven(Ack, Box<Ending>),
    /// This copy of it is not saved, because the home region of claims is out of reach.
    NoHome,
}

impl Saved {
    pub fn ack(&self) -> Option<Ack> {
        match self {
            Saved::Acked(ack) | Saved::Driven(ack, _) => Some(*ack),
            Saved::Stale(_) | Saved::NoHome => None,
        }
    }

    /// Its acknowledgement, or else why it is in neither the tree nor a conflict.
    pub fn acked(&self) -> crate::Result<Ack> {
        match self {
            Saved::NoHome => Err(no_home()),
            Saved::Stale(_) => fail!(Invalid, "it is not saved, as its files have changed"; "make it again"),
            Saved::Driven(_, ending) if let Some(refusal) = &ending.refusal => Err(refusal.clone()),
            Saved::Driven(_, ending) if ending.step == Some(Step::Withdraw) => {
                fail!(Invalid, "it is withdrawn, as it could not land whole"; "make it again")
            }
            Saved::Acked(ack) | Saved::Driven(ack, _) => Ok(*ack),
        }
    }
}

/// Why a node has saved nothing of a call whose token it cannot serve.
pub fn too_far_behind() -> crate::Error {
    crate::error!(Behind, "this region does not have all that the token of the write names"; "try again")
}

/// The hint of a node that refuses its own copy of a write, and cannot speak for an earlier one.
pub const AWAIT_EARLIER_COPY: &str =
    "send it again once that node is back or replaced, or an expired key is renewed";

/// Why a claim is refused on the far side of a partition.
pub fn no_home() -> crate::Error {
    crate::error!(
        NoMajority,
        "the cluster's home region is out of reach, or a seat that must be heard is, and every change to several files, move and delete needs it";
        "try again once it is back, or edit one file at a time. An admin must start or replace the nodes that `ogv cluster status` shows as down"
    )
}

/// What has come of driving a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// `None` if it is left pending for a moment, as its sender has asked.
    pub step: Option<Step>,
    /// What has kept it out of the tree, if this call has found that out. Each file is there once, with its gravest.
    pub obstacles: Vec<(FileId, Hindrance)>,
    /// Of a merge, why the gate has refused it, if this call has found that out.
    pub refusal: Option<crate::Error>,
    /// A receipt for the change that makes a child rest on its last step too.
    pub receipt: Receipt,
}
