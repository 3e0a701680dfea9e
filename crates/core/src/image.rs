//! A file's lines as a node keeps them ready to send. `ogv_reduce` makes and reads the bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Names one state of one node's image of a file. Another node may not know it, and then sends the whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageVersion {
    /// How many bytes of steps have led to it.
    pub offset: u64,
    /// Of the first base and all those steps.
    pub hash: [u8; 8],
}

/// What brings a reader to the latest state of an image.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageUpdate {
    /// `None` if the steps go on from the version that the reader named.
    pub base: Option<Bytes>,
    pub steps: Bytes,
    pub version: ImageVersion,
}
