//! What a working copy needs, with no word of disks.

pub(crate) mod recall;
pub(crate) mod unsynced;
