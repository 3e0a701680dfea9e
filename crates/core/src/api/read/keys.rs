//! Finding grants, of which there may be millions.

use serde::{Deserialize, Serialize};

use super::Author;
use crate::{Limits, OpId};

/// Which grants to list. Revoked ones are among them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Whose {
    All,
    Admins,
    Grant(OpId),
    Named(String),
    /// The agents of the people of this name, and those that these have granted in turn.
    AgentsOf(String),
    /// The keys that start with these hexadecimal digits. If those are very many, only some.
    KeyStart(String),
    /// As `AgentsOf`, without those that have expired by this time.
    UnexpiredAgentsOf(String, u64),
}

/// A grant, with all that binds its key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyFacts {
    pub author: Author,
    pub limits: Limits,
    /// The grant of whoever made it.
    pub by: OpId,
}
