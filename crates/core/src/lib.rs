//! The formats that every part of `ogv` shares. Nothing here does I/O or reads a clock.

pub mod api;
pub mod codec;
mod cut;
mod deal;
mod digest;
mod edit;
mod error;
mod id;
mod key;
mod layout;
pub mod limits;
mod operation;
mod pack;
mod patch;
mod path;
mod seat;
mod signed;
mod state;

pub use cut::*;
pub use digest::*;
pub use edit::*;
pub use error::*;
pub use id::*;
pub use key::*;
pub use layout::*;
pub use operation::*;
pub use pack::*;
pub use patch::*;
pub use path::*;
pub use signed::*;
pub use state::*;
