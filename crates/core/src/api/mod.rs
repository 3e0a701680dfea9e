//! The calls that a node answers, whichever way they reach it. Any node answers any call.
//!
//! Values travel by position, so both ends must run one release. `ogv-net` sees to that.

mod call;
mod frame;
mod read;
mod status;
mod write;

pub use call::*;
pub use frame::*;
pub use read::*;
pub use status::*;
pub use write::*;
