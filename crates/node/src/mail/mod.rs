//! Gathers every shard's notices for this node's watchers, so that each of them needs only this node.
//!
//! A view makes the notices of its own files, and hands them over (`source`). While a node has watchers, a `collector`
//! asks each view of its region for those that are meant for the node's share of the keys, and sorts them into a `mailbox`.
//! So what passes between nodes follows the notices, and not the number of watchers. Where a mailbox has a gap, a watcher
//! asks the views for its own notices, which they have stored.

mod collector;
mod mailbox;
mod source;

use std::sync::Arc;

use collector::Collector;
pub use mailbox::{Mail, Mailbox, Reader};
use ogv_core::ShardSet;
use parking_lot::Mutex;
pub use source::hand_over;

use crate::cluster::Peers;
use crate::views::{LiveView, Views};

/// A node keeps mailboxes for so many nodes' keys. Each takes its own calls, so for more it keeps one of all notices.
const SHARES: usize = 3;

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

    /// One that has the notices for keys of `wanted`: that of this node's own keys, that of a node whose watchers have
    /// come here, or else one of all notices.
    pub fn having(&self, live: &Arc<LiveView>, wanted: ShardSet) -> Arc<Mailbox> {
        let topology = self.peers.topology();
        let own = Some(topology.mail).filter(|own| own.covers(&wanted));
        let (open, count) = &mut *self.open.lock();
        open.retain(|mailbox| !mailbox.is_closed());
        let suits = |it: &&Arc<Mailbox>| own.map_or(it.homes.covers(&wanted), |own| it.homes == own);
        if let Some(mailbox) = open.iter().find(suits) {
            return mailbox.clone();
        }
        let keepers = || {
            let all = topology.layout().mailboxes(&topology.layout().node(self.peers.me).region);
            all.into_iter().map(|(_, keys)| keys).find(|keys| keys.covers(&wanted) && open.len() < SHARES)
        };
        let homes = own.or_else(keepers).unwrap_or(ShardSet::ALL);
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
