//! The rules for clients. Every interface builds its operations here.
//!
//! A [`Draft`] gathers changes and decisions, each made against a [`FileView`](ogv_core::FileView), and
//! [`Draft::seal`] signs them. Nothing here opens a file or a socket, reads a clock or draws a random number.

mod account;
mod ahead;
mod beside;
mod blend;
mod check;
mod chunk;
mod contest;
mod decide;
mod decide_names;
mod diff;
mod draft;
mod hunks;
mod line;
mod markers;
mod merge;
mod moves;
pub mod predict;
mod seal;
mod tie;
mod undo;
mod weave;

pub use account::{Account, Left, Loss};
pub use ahead::view_after;
pub use beside::{Beside, changes_beside, stood_in};
pub use check::Why;
pub use chunk::{Chunks, is_binary, is_blob};
pub use contest::is_written_merge;
pub use decide::{Decision, Versions, edits_to_merge, lines_needed, other_files, versions};
pub use diff::{Change, diff, diff_lines};
pub use draft::Draft;
pub use markers::{has_markers, merge_with_markers};
pub use merge::{Grain, merge};
pub use moves::{Sketch, pair_moves};
pub use seal::{About, Outgoing, Sealed, Signer};
pub use tie::TieWatch;
