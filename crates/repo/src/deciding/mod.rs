//! Finding, showing and deciding conflicts.

pub(crate) mod conflicts;
pub(crate) mod contender_names;
pub(crate) mod copy_merge;
pub(crate) mod decide;
pub(crate) mod presenting;
pub(crate) mod reading;
pub(crate) mod recent_conflicts;
pub(crate) mod remedy;
pub(crate) mod reporter;
pub(crate) mod resolve;
pub(crate) mod rewrites;
pub(crate) mod sample;
pub(crate) mod seen;
pub(crate) mod settled_how;
pub(crate) mod sightings;
pub(crate) mod unseen;
