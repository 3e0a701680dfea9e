//! The other nodes: who they are, and how to call them.

mod agreement;
mod ask;
mod ballot;
mod kept;
mod lines;
mod membership;
mod message;
mod outside;
mod pace;
mod pact;
mod peers;
mod scatter;
mod topology;

pub use agreement::Agreement;
pub use ask::{Ask, Collecting, SearchPart};
pub use ballot::{Mover, Vote};
pub use lines::keep_comparing_lines;
pub use membership::Membership;
pub use message::{FeedRequest, PeerCall, Question, other_release, reply};
pub use outside::{give_layout, layout_at};
pub use pace::Pace;
pub use pact::{Answer as PactAnswer, Condition, Pact};
pub use peers::{Lane, Loopback, Peers, SLOW_HEDGE_DELAY};
pub use scatter::all_of;
pub use topology::{Route, Topology};
