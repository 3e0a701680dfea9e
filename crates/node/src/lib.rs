//! One node, as a store and a view, over any disk and network: the server and the simulator run the same code.
//!
//! Each part owns its state, and imports only parts that come before it in this list.
//!
//! | Part | Its job |
//! |---|---|
//! | `scheduler` | Decides which work is taken now |
//! | `cluster` | Who the other nodes are, and calls to them |
//! | `views` | Opens this node's views, and says how far they are |
//! | `feed` | Brings saved packs to views |
//! | `search` | Finds lines and files in one view |
//! | `mail` | Gathers every shard's notices for this node's watchers |
//! | `query` | Answers reads |
//! | `ingest` | Checks operations, and seals them into packs for `ogv_store` |
//! | `duties` | The work that a node signs itself |
//! | `health` | Status and self-audit |
//! | `rpc` | Takes calls from connections to the part that answers them |

mod bell;
mod census;
mod clock;
mod cluster;
mod duties;
mod feed;
mod health;
mod ingest;
mod mail;
mod node;
mod query;
mod rpc;
mod scheduler;
mod search;
mod tuning;
mod views;
mod vitals;
mod work;

pub use clock::WallClock;
pub use cluster::{give_layout, layout_at};
pub use feed::Tuning as FeedTuning;
pub use health::Gauges;
pub use ingest::{node_grant, node_grants};
pub use node::{Config, Node};
pub use ogv_view::Heavy;
pub use tuning::Tuning;
