//! Git in and out: [`import`] brings a history, [`export`] writes a tree as a commit, and a [`Pusher`] takes a push.

mod checkout;
mod export;
mod held;
mod import;
mod lfs;
mod push;
mod record;
mod remote;
mod source;

pub use checkout::{Checkout, is_working_tree, rule_files};
pub use export::{Branches, Branching, Export, Exported, Mirror, Tagging, Tags, export};
pub use gix::ObjectId;
pub use import::{Import, Imported, import};
pub use push::{Local, Push, Pushed, Pusher, Refusal, Rejection, unquoted};
pub use record::{Record, records, token_of};
pub use source::{Change, Changes, Commit, Git, Person, Refused, Version};
