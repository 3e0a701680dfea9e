//! Keys, and what a user keeps of them.

pub(crate) mod home;
pub(crate) mod keys;
pub(crate) mod renewal;
