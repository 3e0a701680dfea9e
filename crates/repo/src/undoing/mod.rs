//! Taking operations back, and what that reads.

pub(crate) mod later_work;
pub(crate) mod planner;
pub(crate) mod reopened;
pub(crate) mod undo;
pub(crate) mod undone_paths;
