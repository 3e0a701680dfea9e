//! The past: logs, cuts, tags, authors and differences.

pub(crate) mod around;
pub(crate) mod bisect;
pub(crate) mod blame;
pub(crate) mod differences;
pub(crate) mod earlier;
pub(crate) mod explained;
pub(crate) mod log;
pub(crate) mod logged;
pub(crate) mod moment;
pub(crate) mod side_tags;
pub(crate) mod steps;
pub(crate) mod stepwise;
pub(crate) mod tags;
pub(crate) mod trace;
