//! The connection under one feed link. The driver polls all of them from its one task, so that a message crosses no
//! queue and wakes no other thread.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{FuturesUnordered, StreamExt};
use ogv_core::{NodeId, Release, Result, codec};
use ogv_net::{Connection, Network, Receiver, Sender};

use crate::cluster::Peers;
use crate::feed::message::Message;
use crate::feed::tuning::REDIAL;

/// Starts every message. A node that takes it for a call reads a number and then no node's id, and refuses it.
const MARK: &[u8] = b"ogv feed\xff\xff\xff";

/// What follows the mark: the sender's release, the sender and the node that it means to reach. A feed link joins only
/// nodes of one release.
type Head = (Release, NodeId, NodeId);

type Me = (Release, NodeId);

pub enum Event {
    Heard(Message),
    Flushed,
    Closed,
}

pub struct Wire {
    pub node: NodeId,
    me: Me,
    dialling: Option<BoxFuture<'static, Result<Connection>>>,
    receiver: Option<Receiver>,
    /// Away while it is `writing`.
    sender: Option<Sender>,
    writing: Option<BoxFuture<'static, Result<Sender>>>,
    waiting: Option<Bytes>,
}

/// The node that has dialled this one, if this is the first message of a feed link.
pub fn is_feed_link(message: &[u8], peers: &Peers) -> Option<NodeId> {
    open(message, (peers.release, peers.me)).map(|(from, _)| from)
}

fn open(message: &[u8], me: Me) -> Option<(NodeId, &[u8])> {
    let ((release, from, to), rest) = codec::take::<Head>(message.strip_prefix(MARK)?).ok()?;
    ((release, to) == me).then_some((from, rest))
}

/// Attempts overlap, as TCP's own retries are too far apart to notice a heal.
async fn dial(network: Arc<dyn Network>, address: String) -> Result<Connection> {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(network.connect(&address));
        if let Ok(Some(outcome)) = tokio::time::timeout(REDIAL, attempts.next()).await {
            return outcome;
        }
    }
}

impl Wire {
    pub fn dial(peers: &Peers, node: NodeId) -> Self {
        let (me, address) = ((peers.release, peers.me), peers.topology().layout().node(node).address.clone());
        let dialling = Some(dial(peers.network.clone(), address).boxed());
        Self { node, me, dialling, receiver: None, sender: None, writing: None, waiting: None }
    }

    pub fn accepted(peers: &Peers, node: NodeId, connection: Connection) -> Self {
        let (sender, receiver) = connection.split();
        Self {
            node,
            me: (peers.release, peers.me),
            dialling: None,
            receiver: Some(receiver),
            sender: Some(sender),
            writing: None,
            waiting: None,
        }
    }

    /// One at a time: the next may follow [`Event::Flushed`]. Gives its size.
    pub fn send(&mut self, message: &Message) -> usize {
        let head: Head = (self.me.0, self.me.1, self.node);
        let mut bytes = Vec::with_capacity(message.weight());
        bytes.extend_from_slice(MARK);
        self.waiting.insert(codec::append(&(head, message), bytes).into()).len()
    }

    pub fn poll(&mut self, cx: &mut Context) -> Poll<Event> {
        if let Some(dialling) = &mut self.dialling {
            let Ok(connection) = std::task::ready!(dialling.poll_unpin(cx)) else {
                return Poll::Ready(Event::Closed);
            };
            let (sender, receiver) = connection.split();
            (self.dialling, self.sender, self.receiver) = (None, Some(sender), Some(receiver));
        }
        if self.sender.is_some()
            && let Some((message, mut sender)) =
                self.waiting.take().and_then(|it| Some((it, self.sender.take()?)))
        {
            self.writing = Some(async move { sender.send(message).await.map(|()| sender) }.boxed());
        }
        if let Some(Poll::Ready(outcome)) = self.writing.as_mut().map(|writing| writing.poll_unpin(cx)) {
            (self.writing, self.sender) = (None, outcome.ok());
            return Poll::Ready(if self.sender.is_some() { Event::Flushed } else { Event::Closed });
        }
        let receiver = self.receiver.as_mut().expect("it has been dialled");
        pin!(receiver.recv()).poll(cx).map(|message| match message.as_deref().map(|it| open(it, self.me)) {
            Some(Some((from, rest))) if from == self.node => {
                codec::decode(rest).map_or(Event::Closed, Event::Heard)
            }
            _ => Event::Closed,
        })
    }
}
