//! The other nodes: who they are, how to call them, and what this one tells them.

pub mod gossip;
mod membership;
pub mod peers;
pub mod status;
pub mod topology;
