//! This node's views: `keeper` opens them, `follow` keeps them current, and `audit` checks them.

mod audit;
pub mod follow;
pub mod intake;
pub mod keeper;
pub mod live;
pub mod waiters;
