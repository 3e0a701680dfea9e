//! What a node knows of its own soundness: its status, and the audit that compares it with the others.

mod audit;
mod clocks;
mod status;

pub use audit::Auditor;
pub use clocks::keep_comparing_clocks;
pub use status::{Gauges, Status};
