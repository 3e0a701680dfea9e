//! What a node knows of its own soundness: its status, the audit that compares it with the others, and its load.

mod audit;
mod balance;
mod balancer;
mod clocks;
mod status;
mod watch;

pub use audit::Auditor;
pub use balancer::Balancer;
pub use clocks::Clocks;
pub use status::{Gauges, Status};
