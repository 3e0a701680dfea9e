//! What writes send, and what they return.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{FileId, OpId, Receipt, codec, limits};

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
    /// How long before the call its edits were compared with a current view. Unless that was just now, the node
    /// compares them.
    pub checked_ms_ago: Option<u32>,
    pub if_stale: IfStale,
    /// The places in `ops` after which a pack ends, so that the state after each has a token.
    pub pack_ends: Vec<u32>,
    /// Answer only once the claims that the node drives have ended. Of an author's own claim, it says that the author can
    /// end that even if its grant has expired and been renewed. Version 0.2 cannot, and never sets it there.
    pub drive: bool,
}

impl Saving {
    /// Allows for the time that has passed since the call began, and for an earlier copy that may have been saved.
    pub fn note_attempt(&mut self, is_repeat: bool, waited_ms: u32) {
        self.checked_ms_ago = self.checked_ms_ago.map(|age| age.saturating_add(waited_ms));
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
    /// It is not saved, because these files have changed where it does. A `Publish` that is refused with no file may be
    /// saved by another copy, or its claim may have ended. So its sender must see how the claim ends, and not withdraw it.
    Stale(Vec<FileId>),
}
