//! The other nodes: who they are, how to call them, and how far their stores are.

mod frontiers;
mod membership;
mod message;
mod pace;
mod peers;
mod scatter;
mod topology;

pub use frontiers::{Frontiers, Latest, Wait};
pub use membership::{Membership, PATIENCE};
pub use message::{FeedRequest, PeerCall, Question, reply};
pub use pace::Pace;
pub use peers::{Lane, Loopback, Peers, SLOW_HEDGE_DELAY};
pub use scatter::all_of;
pub use topology::Topology;
