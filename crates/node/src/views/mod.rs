//! This node's view. The `manager` opens it and keeps it up, and is given the feed that fills it.

mod lag;
mod listeners;
mod live;
mod manager;
mod moves;
mod past;
mod set;
mod sifting;
mod sums;
mod upkeep;
mod waiters;

pub use live::LiveView;
pub use manager::ViewManager;
pub use past::{Late, Moment, Past};
pub use set::Views;
