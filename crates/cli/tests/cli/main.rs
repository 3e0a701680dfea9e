//! The `ogv` binary, run as a user would run it, against real nodes.

mod bench;
mod conventions;
mod deciding;
mod git;
mod harness;
mod operating;
mod queue;
#[cfg(feature = "sim")]
mod sim;
mod workdir;
