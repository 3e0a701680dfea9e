//! The one layer under every interface. It alone knows what a change, a conflict report or an undo is.
//!
//! The pure rules are in `ogv-edit`, and the calls in `ogv-transport`. Front ends parse, call this, and render.

mod blame;
mod change;
mod client;
mod conflicts;
mod home;
mod keys;
mod land;
mod log;
pub mod reader;
mod resolve;
mod tags;
mod trace;
mod undo;
mod watch;

pub use blame::{Blame, BlameLine};
pub use change::{Change, Wish, rewritten};
pub use client::{Client, Cluster, Embedded};
pub use conflicts::Conflicts;
pub use home::{Home, create_key, is_key_file, read_key, write_private};
pub use land::{Landed, Outcome};
pub use log::Shown;
pub use ogv_transport::{Authors, CheckedOut, INCOMPLETE, Options, Stream, reply, wrong_reply};
pub use resolve::{Remedy, Resolver, Round, Rule, Tool};
pub use trace::{TracedHunk, Tracer};
pub use undo::Undone;
pub use watch::Update;
