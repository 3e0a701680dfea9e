//! Decisions and undos, as functions of what is known.
//!
//! Each is given [`Facts`](facts::Facts). It comes to its end, or to a refusal, or says what else it needs and is then asked
//! again. So it reads nothing itself, and a test can play it with no node.

pub(crate) mod decision;
pub(crate) mod facts;
pub(crate) mod later_work;
pub(crate) mod operations;
pub(crate) mod reopened;
pub(crate) mod undo;
pub(crate) mod undo_stages;
pub(crate) mod undone_paths;
pub(crate) mod undos;
