//! What happens from one cut to the next, for those who wait on it.

pub(crate) mod bookmark;
pub(crate) mod branches;
pub(crate) mod compare;
pub(crate) mod deadline;
mod hearing;
pub(crate) mod own_edits;
pub(crate) mod setbacks;
mod steps;
pub(crate) mod watch;
