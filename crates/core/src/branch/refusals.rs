//! Refusals of late work, which both clients and nodes make.

use crate::{Error, error};

/// For work that was meant for an earlier branch of the same name.
pub fn namesake(name: &str) -> Error {
    error!(
        Invalid, "nothing is saved, as the branch {name} that you were on has ended, and others have started a new one of that name";
        "start another branch, or join theirs by a new `switch` or `on`, and make the change again"
    )
}
