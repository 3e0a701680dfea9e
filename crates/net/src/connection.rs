//! A duplex of whole messages, over a socket or in memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::BoxFuture;
use ogv_core::{Result, limits};
use tokio::sync::mpsc;

use crate::activity::Activity;
use crate::frames::{self, FrameReader, FrameWriter};
use crate::tuning::{MEMORY_QUEUE, STRANGER_BYTES, TICK, TRANSFER_BYTES};
use crate::{Budget, Lease, Need, TlsStream, closed};

pub trait Network: Send + Sync {
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<Connection>>;
}

/// Messages arrive whole and in order, until either end is dropped.
pub struct Connection {
    /// The same at both ends, and on no other connection: a signature of it cannot be replayed.
    pub binding: [u8; 32],
    pub sender: Sender,
    pub receiver: Receiver,
}

pub struct Sender(Outlet);

pub struct Receiver {
    inlet: Inlet,
    pub(crate) activity: Arc<Activity>,
    pub(crate) gate: Gate,
    peeked: Option<Bytes>,
    budget: Option<Arc<Budget>>,
    /// For the message that is arriving.
    lease: Option<Lease>,
}

/// A socket is driven by whichever task uses it, so a message crosses no queue on its way.
enum Outlet {
    Memory(mpsc::Sender<Bytes>),
    Socket(FrameWriter),
}

enum Inlet {
    Memory(mpsc::Receiver<Bytes>),
    Socket(FrameReader),
}

/// What the answering end has learned of its caller.
#[derive(Clone)]
pub struct Gate(Arc<Caller>);

struct Caller {
    is_known: AtomicBool,
    pings: AtomicBool,
}

impl Gate {
    /// Lets in messages of the full size. Until then, only small ones are.
    pub fn open(&self) {
        self.0.is_known.store(true, Relaxed);
    }

    pub fn is_open(&self) -> bool {
        self.0.is_known.load(Relaxed)
    }

    /// The caller pings when it wants a sign of life, so it is sent no heartbeats.
    pub fn expect_pings(&self) {
        self.0.pings.store(true, Relaxed);
    }

    pub(crate) fn expects_pings(&self) -> bool {
        self.0.pings.load(Relaxed)
    }

    fn limit(&self) -> usize {
        if self.is_open() { limits::FRAME_BYTES } else { STRANGER_BYTES }
    }
}

impl Connection {
    /// Both ends of a connection in memory.
    pub fn pair(binding: [u8; 32]) -> (Connection, Connection) {
        let ((to_a, at_a), (to_b, at_b)) = (mpsc::channel(MEMORY_QUEUE), mpsc::channel(MEMORY_QUEUE));
        (Self::from_channels(binding, to_b, at_a), Self::from_channels(binding, to_a, at_b))
    }

    /// One end of a connection whose messages the caller carries.
    pub fn from_channels(binding: [u8; 32], out: mpsc::Sender<Bytes>, from: mpsc::Receiver<Bytes>) -> Self {
        Self::new(binding, Outlet::Memory(out), Inlet::Memory(from), true)
    }

    pub(crate) fn from_socket(binding: [u8; 32], stream: TlsStream, authenticated: bool) -> Self {
        let (reader, writer) = frames::split(stream);
        Self::new(binding, Outlet::Socket(writer), Inlet::Socket(reader), authenticated)
    }

    fn new(binding: [u8; 32], outlet: Outlet, inlet: Inlet, authenticated: bool) -> Self {
        let gate = Gate(Arc::new(Caller { is_known: authenticated.into(), pings: false.into() }));
        Self {
            binding,
            sender: Sender(outlet),
            receiver: Receiver {
                inlet,
                activity: Arc::default(),
                gate,
                peeked: None,
                budget: None,
                lease: None,
            },
        }
    }

    /// To be opened once the other end has proved a granted key.
    pub fn gate(&self) -> Gate {
        self.receiver.gate.clone()
    }

    /// Leaves each large message in the socket until `budget` has room for it.
    pub fn charge_to(&mut self, budget: Arc<Budget>) {
        self.receiver.budget = Some(budget);
    }

    pub fn split(self) -> (Sender, Receiver) {
        (self.sender, self.receiver)
    }
}

impl Sender {
    pub async fn send(&mut self, message: Bytes) -> Result<()> {
        self.feed(&[], message).await?;
        self.flush().await
    }

    /// Queues `head` and `body` as one message.
    pub(crate) async fn feed(&mut self, head: &[u8], body: Bytes) -> Result<()> {
        match &mut self.0 {
            Outlet::Socket(writer) => writer.feed(head, body).await.map_err(|_| closed()),
            Outlet::Memory(channel) => {
                let message = if head.is_empty() { body } else { [head, &body].concat().into() };
                channel.send(message).await.map_err(|_| closed())
            }
        }
    }

    pub(crate) async fn flush(&mut self) -> Result<()> {
        match &mut self.0 {
            Outlet::Socket(writer) => writer.flush().await.map_err(|_| closed()),
            Outlet::Memory(_) => Ok(()),
        }
    }

    /// Lets the tasks that are ready add their messages, so that one system call sends them all.
    pub(crate) async fn gather(&self) {
        if matches!(self.0, Outlet::Socket(_)) {
            tokio::task::yield_now().await;
        }
    }
}

impl Receiver {
    /// The next message, which is left to be received.
    pub async fn peek(&mut self) -> Option<Bytes> {
        self.peeked = self.recv().await;
        self.peeked.clone()
    }

    /// The next message, or `None` once the connection has ended. Cancel-safe.
    pub async fn recv(&mut self) -> Option<Bytes> {
        if self.peeked.is_some() {
            return self.peeked.take();
        }
        match &mut self.inlet {
            Inlet::Socket(reader) => {
                let length =
                    reader.length(&self.activity).await.filter(|&length| length <= self.gate.limit())?;
                if let Some(budget) =
                    self.budget.as_ref().filter(|_| length >= TRANSFER_BYTES && self.lease.is_none())
                {
                    self.lease = Some(Box::pin(room_for(length, budget, &self.activity)).await);
                }
                let body = reader.body(length, &self.activity).await?;
                Some(match self.lease.take() {
                    Some(lease) => lease.attach(body),
                    None => body,
                })
            }
            Inlet::Memory(channel) => channel.recv().await.inspect(|_| self.activity.note()),
        }
    }
}

/// The sender is told meanwhile that its message is arriving, so that it does not send it elsewhere too.
async fn room_for(length: usize, budget: &Arc<Budget>, activity: &Activity) -> Lease {
    let mut lease = std::pin::pin!(budget.lease(Need::Bulk, length));
    loop {
        let outcome = tokio::time::timeout(TICK / 2, &mut lease).await;
        activity.is_midway.store(outcome.is_err(), Relaxed);
        match outcome {
            Ok(lease) => return lease,
            Err(_) => activity.note_transfer(),
        }
    }
}
