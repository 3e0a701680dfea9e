//! The answers to reads, from this node's views and stores or from others'.

mod answer;
mod around;
mod ask;
mod bounds;
mod branches;
mod changes;
mod claims;
mod conflicts;
mod dossier;
mod file;
mod gather;
mod history;
mod log;
mod notices;
mod operations;
mod picking;
mod recall;
mod search;
mod weights;

use std::sync::Arc;

pub use gather::Part;
use ogv_core::{ReceiptKey, Signed};
use ogv_store::Store;

use crate::clock::Clock;
use crate::cluster::Peers;
use crate::feed::{Losses, Places};
use crate::mail::Mailboxes;
use crate::scheduler::Scheduler;
use crate::views::Views;
use crate::vitals::Vitals;

pub struct Query {
    pub views: Arc<Views>,
    pub peers: Arc<Peers>,
    pub store: Arc<Store>,
    pub places: Arc<Places>,
    pub losses: Arc<Losses>,
    pub genesis: Arc<Signed>,
    pub receipts: ReceiptKey,
    pub vitals: Arc<Vitals>,
    pub scheduler: Arc<Scheduler>,
    pub clock: Arc<Clock>,
    pub mailboxes: Mailboxes,
}
