//! Brings saved packs from the stores to every view, and operations from every node to a store.
//!
//! `machine` decides, and never sees a socket or a clock; `driver` does what it says. `stored` gives it this node's
//! own packs, and `view` takes what it delivers. A view that has missed some fetches them from a holder's `supply`.

mod driver;
mod feeds;
mod inbox;
mod intake;
mod landmarks;
mod losses;
mod machine;
mod message;
mod news;
mod parcel;
mod places;
mod routes;
mod shelf;
mod stored;
mod supply;
mod tuning;
mod view;
mod wire;

pub use feeds::{Feeds, Handed};
pub use losses::{Frontier, Losses};
pub use machine::{Glimpse, LinkId, Wait};
pub use message::Entrant;
pub use places::{Places, bytes_of, label_of};
pub use tuning::Tuning;
use view::ViewFeed;
pub use wire::is_feed_link;
