//! The changes that an author has made just before and just after one of theirs. A cut and its paste may be two of those.

use serde::{Deserialize, Serialize};

use crate::{FileId, Hash, OpId, Shard, Signed};

/// So many changes before, and as many after. Decisions do not count.
pub const NEAREST_CHANGES: usize = 4;
/// A change to more files than this counts, but is not named.
pub const MOST_FILES_NEARBY: usize = 32;

/// Whose an operation is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Maker {
    Grant(OpId),
    Vouched(String),
}

impl Maker {
    pub fn of(signed: &Signed) -> Self {
        signed.op.vouched.clone().map_or(Self::Grant(signed.op.author), Self::Vouched)
    }

    /// Its view lists all of this one's changes, whatever their files.
    pub fn shard(&self) -> Shard {
        match self {
            Self::Grant(grant) => Shard::of_op(*grant),
            Self::Vouched(name) => Shard(Hash::of(name.as_bytes()).0[0]),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Around {
    pub op: OpId,
    /// A grant stands for all those of its key.
    pub maker: Maker,
    pub stamp: u64,
    /// If it changes just one file, the changes to that one alone are not named.
    pub only_file: Option<FileId>,
}

impl Around {
    pub fn of(signed: &Signed) -> Self {
        let files = signed.op.files(signed.id);
        let only_file = files.first().copied().filter(|_| files.len() == 1);
        Self { op: signed.id, maker: Maker::of(signed), stamp: signed.op.stamp, only_file }
    }
}
