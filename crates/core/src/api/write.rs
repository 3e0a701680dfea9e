//! What writes send, and what they return.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{OpId, Receipt};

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
