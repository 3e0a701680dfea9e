//! Branches: edits that reduction never sees, and that are laid over main's files wherever they are read.
//!
//! | Module | Its job |
//! |---|---|
//! | `state` | A branch's work, in order and by file |
//! | `base` | What is known of main at one cut, and what is still needed |
//! | `sheet` | Finding rows among a file's lines, and replacing them |
//! | `fit` | Which edits of one file fit |
//! | `lay` | All files, with the moves of directories and the paths that clash |
//! | `work` | Signing a draft as work |
//! | `late` | Whether work that is sent late would displace newer work |
//! | `effect` | What a merge's edits do to each file, however they are cut into parts |
//! | `marks` | What keeps an edit in its record when like records change places |
//! | `moved` | The lines that one side of a three-way merge has only moved |
//! | `net` | A laid branch as edits of main, and the check that they are just that |
//! | `undo` | Which edits an undo of some works gives up |
//! | `duel` | Main's rules for a keep and for keeping all, put to whole versions |
//! | `sides` | Three-way merges: deciding stuck edits, and taking a change from elsewhere |

mod base;
mod duel;
mod effect;
mod fit;
mod late;
mod lay;
mod marks;
mod moved;
mod net;
mod pasted;
mod sheet;
mod sides;
mod state;
mod undo;
mod work;

pub use base::{Base, Needs};
pub use fit::LaidFile;
pub use late::{is_late, is_newer};
pub use lay::{Laid, conflict_id};
pub use net::{Netted, is_outdated};
pub use sides::{OnClash, Rival, Sides, renews};
pub use state::{Branch, WORK_RECEIPT, WorkEdit};
pub use undo::Undoing;
pub use work::Onto;
