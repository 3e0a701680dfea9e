//! Lines and bytes: diffs, merges and chunks. Nothing here knows of drafts or conflicts.

pub(crate) mod chunk;
pub(crate) mod diff;
pub(crate) mod directories;
pub(crate) mod line;
pub(crate) mod line_set;
pub(crate) mod line_starts;
pub(crate) mod markers;
pub(crate) mod merge;
pub(crate) mod moved_records;
pub(crate) mod renames;
pub(crate) mod replacement;
pub(crate) mod sieve;
