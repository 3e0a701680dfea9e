//! The one check of a name that an export gives to a tag or a release line.
//!
//! Git looks a short name up in several places, and takes the first that has it. So whoever may only tag, or only work on a
//! branch, could put their tree in the place of a reviewed one.

use crate::source::Git;

/// A name that starts with one of these reads as another kind of reference, in the mirror or in its clones.
const KINDS: [&str; 7] = ["refs", "heads", "tags", "remotes", "branches", "origin", "upstream"];

/// Why Git would mistake `name`, whose reference is to be in the folder `own`, if it would.
pub fn mistaken(git: &Git, own: &str, name: &str) -> Option<String> {
    let is_reserved = match name.split_once('/') {
        Some((kind, _)) => KINDS.contains(&kind),
        None => ["origin", "upstream", "HEAD", "FETCH_HEAD"].contains(&name),
    };
    match git.references_named(name).find(|it| it.strip_prefix(own) != Some(name)) {
        Some(other) => Some(format!("Git takes that name for {other:?}, and one would hide the other")),
        None => is_reserved.then(|| {
            "Git takes that name for another reference in a clone, and one would hide the other".into()
        }),
    }
}
