//! The one layer under every interface. It alone knows what a change, a conflict report or an undo is.
//!
//! A [`Snapshot`] reads, and never calls on a [`Client`], which adds all that writes.
//!
//! A change starts as a [`Plan`], is signed into a [`Parcel`], and ends as a [`Landed`]. The pure rules are
//! in `ogv-edit`, and the calls in `ogv-transport`. Front ends parse, call this, and render. What only
//! the MCP server or a working copy needs is hidden from the reference.

mod attempt;
mod bisect;
mod blame;
mod branch;
mod change;
mod check;
mod claim;
mod client;
mod compare;
mod conflicts;
mod copy_merge;
mod deadline;
mod decide;
mod differences;
mod dropped;
mod earlier;
mod files;
mod forbidden;
mod home;
mod imported;
mod keys;
mod land;
mod landed;
mod lists;
mod log;
mod logged;
mod meant;
mod met;
mod moment;
mod moved_lines;
mod notes;
mod outbox;
mod outcome;
mod owed;
mod own;
mod plan;
mod presenting;
#[doc(hidden)]
pub mod reader;
mod reading;
mod recall;
mod remedy;
mod renewal;
pub mod report;
mod reporter;
mod resolve;
mod rewrites;
mod rules;
mod sample;
mod search;
#[doc(hidden)]
pub mod secrets;
mod seen;
mod session;
mod setbacks;
mod side_tags;
mod sightings;
mod signing;
mod snapshot;
mod stale;
mod stepwise;
mod tags;
mod told;
mod trace;
mod twins;
mod unchanged;
mod undo;
mod undo_planner;
mod undone_paths;
mod undos;
mod unseen;
mod unsynced;
mod watch;
mod whole;
mod wish;

pub use bisect::Bisection;
pub use blame::{Blame, BlameLine};
pub use branch::{
    Acted, BRANCH_LABEL, BranchAt, BranchFile, BranchReport, BranchStatus, BranchSummary, Deed, Lack, MAIN,
    ProtectionRule, Queue, QueueJob, QueueRound, Stuck, TestRun, TreeToTest, Verdict,
};
pub use client::{Client, Embedded};
pub use conflicts::{ConflictPage, Conflicts, Listing};
pub use decide::Choice;
pub use differences::{Difference, in_context};
pub use home::{Home, create_key, read_key, write_private};
pub use imported::Published;
pub use landed::{Conclusion, Landed, Lost, Outcome, Standing};
pub use log::Shown;
pub use logged::{Logged, Search};
pub use ogv_edit::{Grain, Left, Versions, Why};
pub use ogv_transport::{Authors, CheckedOut, INCOMPLETE, Options, Stream, reply, wrong_reply};
pub use outbox::after_landing;
#[doc(hidden)]
pub use plan::HeldEdits;
pub use plan::{Parcel, Plan, Remake, Staged};
#[doc(hidden)]
pub use recall::{Recall, Withdrawal};
pub use remedy::{Remedy, Rule, Tool};
pub use resolve::{Resolver, Round};
pub use rewrites::Rewrite;
pub use rules::{RULES_PATH, Rules};
pub use search::{Found, by_name};
pub use seen::{Seen, Sight};
pub use session::Unconfirmed;
pub use setbacks::{Setback, Taken};
pub use sightings::Sightings;
pub use snapshot::{Cluster, Snapshot};
pub use told::{Telling, Told, ToldEdit};
pub use trace::{TracedHunk, Tracer};
pub use undo::{Undo, Undone};
#[doc(hidden)]
pub use unsynced::{Footing, Local, Own, Succession, Trail, is_version};
pub use watch::{Happened, Notice, Update, Watching};
pub use wish::{Change, Wish, rewritten};
