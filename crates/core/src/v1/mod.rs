//! Operations of format 1, whose shapes never change.
//!
//! The rest of the program works on one model, which these are converted to and from. Small types that have stayed
//! the same, such as ids, cuts, entries and spans, are shared, and golden bytes pin them.

mod operation;

pub(crate) use operation::{Edit, decode, encode};
