//! The shapes of the first release, which never change: its operations, and a file as its clients read it.
//!
//! The rest of the program works on one model, which these are converted to and from. Small types that have stayed
//! the same, such as ids, cuts, entries and spans, are shared, and golden bytes pin them.

mod operation;
pub mod view;

pub(crate) use operation::{Edit, decode, encode};
