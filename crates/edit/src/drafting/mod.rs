//! A draft: changes to files, from line numbers to signed operations.

pub(crate) mod check;
pub(crate) mod copied_bytes;
pub(crate) mod draft;
pub(crate) mod each_file;
pub(crate) mod entries;
pub(crate) mod hunks;
pub(crate) mod intended_conflicts;
pub(crate) mod late_entries;
pub(crate) mod notes;
pub(crate) mod on_own_changes;
pub(crate) mod own_key;
pub(crate) mod parts;
pub(crate) mod plain;
pub(crate) mod purposes;
pub(crate) mod rewrite;
pub(crate) mod scaffold;
pub(crate) mod seal;
pub(crate) mod sparse;
pub(crate) mod split;
pub(crate) mod surroundings;
pub(crate) mod whole;
