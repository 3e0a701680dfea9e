//! Taking operations back, and what that reads.

pub(crate) mod landed_undos;
pub(crate) mod undo;
