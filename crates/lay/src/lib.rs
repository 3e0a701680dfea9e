//! Lays a branch over its base, with the reads that it takes. Clients and nodes both do so, and must agree.
//!
//! The pure rule is in `ogv-edit`. This stands below `ogv-repo`, so that a node needs nothing of that.

mod commits;
mod late;
mod laying;
mod pushes;
mod works;

pub use commits::{as_oldest, as_tip, pushed_commits, works_with};
pub use late::refuse_displacing;
pub use laying::{if_found, lay, lay_some, sized, supply};
pub use pushes::{push_before, pushed_twice, rival_pushes};
pub use works::{edits_of, files_of, how_to_leave, read_branch, read_works, without_tag};
