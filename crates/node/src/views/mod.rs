//! This node's views. The `manager` opens them and keeps them up, and is given the feed that fills them.

mod lag;
mod listeners;
mod live;
mod manager;
mod set;
mod sums;
mod upkeep;
mod waiters;

pub use live::LiveView;
pub use manager::ViewManager;
pub use set::Views;
