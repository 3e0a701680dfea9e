//! Gathers every shard's notices for this node's watchers, so that each of them needs only this node.
//!
//! A view makes the notices of its own files, and hands them over (`source`). While a node has watchers, a `collector`
//! asks each view of its region for those that are meant for the node's share of the keys, and sorts them into a `mailbox`.
//! So what passes between nodes follows the notices, and not the number of watchers. Where a mailbox has a gap, the views
//! are asked for one author's notices alone.

mod collector;
mod mailbox;
mod source;

use std::sync::Arc;

use collector::Collector;
pub use mailbox::{Mail, Mailbox, Reader};
use ogv_core::ShardSet;
use parking_lot::Mutex;
pub use source::{Recalled, hand_over, recall};

use crate::cluster::Peers;
use crate::views::{LiveView, Views};

pub struct Mailboxes {
    views: Arc<Views>,
    peers: Arc<Peers>,
    /// With how many have been opened.
    open: Mutex<(Vec<Arc<Mailbox>>, u64)>,
}

impl Mailboxes {
    pub fn new(views: Arc<Views>, peers: Arc<Peers>) -> Self {
        Self { views, peers, open: Mutex::default() }
    }

    /// One that has the notices for keys of `homes`: that of this node's own keys, or else one of all notices.
    pub fn having(&self, live: &Arc<LiveView>, homes: ShardSet) -> Arc<Mailbox> {
        let own = self.peers.topology().mail;
        let homes = if own.covers(&homes) { own } else { ShardSet::ALL };
        let (open, count) = &mut *self.open.lock();
        open.retain(|mailbox| !mailbox.is_closed());
        if let Some(mailbox) = open.iter().find(|mailbox| mailbox.homes == homes) {
            return mailbox.clone();
        }
        *count += 1;
        let mailbox = Arc::new(Mailbox::new(
            live.listeners.id.wrapping_add(*count),
            homes,
            live.view.room_for_notices(),
        ));
        let collector = Collector::new(mailbox.clone(), live.clone(), self.views.clone(), self.peers.clone());
        tokio::spawn(collector.run());
        open.push(mailbox.clone());
        mailbox
    }
}
