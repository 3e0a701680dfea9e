//! The rules for clients. Every interface builds its operations here.
//!
//! A [`Draft`] gathers changes and decisions, each made against a [`FileView`](ogv_core::FileView), and
//! [`Draft::seal`] signs them. Nothing here opens a file or a socket, reads a clock or draws a random number.

mod account;
mod ahead;
mod beside;
mod blend;
mod case;
mod check;
mod chunk;
mod contest;
mod copies;
mod decide;
mod decide_files;
mod diff;
mod draft;
mod heir;
mod hunks;
mod insertion;
mod ledger;
mod line;
mod markers;
mod merge;
mod moves;
mod parts;
mod pool;
pub mod predict;
mod redos;
mod reopen;
mod replacement;
mod restore;
mod rewrite;
mod routine;
mod seal;
mod seniority;
mod split;
mod swaps;
mod targets;
mod undo;
mod version;
mod voids;
mod witnesses;

pub use account::{Account, Left, Loss};
pub use ahead::{apply_signed, view_after};
pub use beside::{changes_beside, first_disturbed};
pub use case::{Case, Implied, held_name, other_files};
pub use check::Why;
pub use chunk::{Chunks, is_binary, is_blob, lacks_lines};
pub use contest::{chosen_by, is_written_merge, only_adds};
pub use decide::{Decision, Versions, edits_to_merge, kept_with, lines_needed, versions};
pub use diff::{Change, diff, diff_lines, substituted};
pub use draft::Draft;
pub use line::BYTE_ORDER_MARK;
pub use markers::{has_markers, merge_with_markers};
pub use merge::{Grain, merge};
pub use moves::{Sketch, likeliest_sources, pair_moves};
pub use parts::{Claiming, UNDO_LABEL};
pub use redos::reversals;
pub use routine::{Routine, is_routine_attempt, removes_lines};
pub use seal::{About, Outgoing, Sealed, Signer};
pub use split::outgrows_an_edit;
pub use targets::{TARGETS_LABEL, TargetPage, Targets, UNDO_KIND};
pub use undo::{Undone, needs_lines, needs_operations};
pub use version::is_taken_back;
pub use voids::Earlier;
pub use witnesses::witnesses;
