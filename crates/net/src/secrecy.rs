//! Who may have access to a file with a key, a client's or a node's.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

/// Only its owner may, but root may let a group read it: container platforms mount secrets so, and nobody can change that.
pub fn is_open_to_others(file: &Metadata) -> bool {
    file.mode() & if file.uid() == 0 { 0o037 } else { 0o077 } != 0
}
