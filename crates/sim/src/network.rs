//! Connections between simulated processes. Like TCP, each keeps its order, waits out a partition, and may
//! be reset. Nothing passes between two runtimes except here, which is what makes a run repeatable.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{BoxFuture, pending};
use ogv_core::{Code, Error, Result};
use ogv_net::Connection;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use rustc_hash::FxHasher;
use tokio::sync::mpsc::error::{TryRecvError, TrySendError};
use tokio::sync::{mpsc, oneshot};

use crate::process::{Pid, Process, Site, Time};

const BUFFERED_MESSAGES: usize = 256;

pub struct Network {
    rng: StdRng,
    /// The process that an address leads to, alive or not.
    pub addresses: BTreeMap<String, Pid>,
    /// From, to.
    pub blocked: BTreeSet<(Site, Site)>,
    /// Processes whose machine went without closing their connections.
    pub vanished: BTreeSet<Pid>,
    /// The region of each site.
    pub regions: Vec<usize>,
    /// One way between two regions.
    pub distance: Time,
    /// The share of messages that take far longer.
    pub stragglers: f64,
    /// The time of the last step.
    pub clock: Arc<AtomicU64>,
    /// Every message that a client has sent, with when.
    pub from_clients: Vec<(Time, Bytes)>,
    /// How many messages nodes have sent each other, and the bytes that anyone has sent.
    pub between_nodes: usize,
    pub bytes: usize,
    dialled: Arc<Mutex<Vec<Dial>>>,
    pipes: Vec<Pipe>,
    connections: u64,
    trace: FxHasher,
}

struct Dial {
    from: Pid,
    address: String,
    answer: oneshot::Sender<Result<Connection>>,
}

/// One direction of a connection.
struct Pipe {
    connection: u64,
    sender: Pid,
    sites: (Site, Site),
    is_between_nodes: bool,
    /// `None` once the sender has closed its end.
    source: Option<mpsc::Receiver<Bytes>>,
    /// Each with its time of arrival.
    on_the_way: VecDeque<(Time, Bytes)>,
    sink: mpsc::Sender<Bytes>,
}

struct Socket {
    of: Pid,
    dialled: Arc<Mutex<Vec<Dial>>>,
}

impl ogv_net::Network for Socket {
    fn connect(&self, address: &str) -> BoxFuture<'static, Result<Connection>> {
        let (answer, answered) = oneshot::channel();
        self.dialled.lock().push(Dial { from: self.of, address: address.into(), answer });
        Box::pin(async move {
            match answered.await {
                Ok(outcome) => outcome,
                Err(_lost) => pending().await,
            }
        })
    }
}

impl Network {
    pub fn new(rng: StdRng) -> Self {
        let (addresses, blocked, vanished, regions, dialled, pipes, trace) = Default::default();
        let (distance, stragglers, clock, from_clients, connections) = Default::default();
        Self {
            rng,
            addresses,
            blocked,
            vanished,
            regions,
            distance,
            stragglers,
            clock,
            from_clients,
            between_nodes: 0,
            bytes: 0,
            dialled,
            pipes,
            connections,
            trace,
        }
    }

    pub fn socket(&self, of: Pid) -> Arc<dyn ogv_net::Network> {
        Arc::new(Socket { of, dialled: self.dialled.clone() })
    }

    pub fn trace(&self) -> u64 {
        self.trace.finish()
    }

    /// Breaks about this share of the connections, with whatever is on its way.
    pub fn reset(&mut self, share: f64) {
        let broken: BTreeSet<u64> = self
            .pipes
            .iter()
            .map(|pipe| pipe.connection)
            .filter(|_| self.rng.gen_bool(share / 2.0))
            .collect();
        self.pipes.retain(|pipe| !broken.contains(&pipe.connection));
    }

    /// Breaks the connections of one site in the same way.
    pub fn reset_at(&mut self, site: Site) {
        self.pipes.retain(|pipe| pipe.sites.0 != site && pipe.sites.1 != site);
    }

    /// Takes what has been sent, and delivers what has arrived by `now`.
    pub fn step(&mut self, now: Time, processes: &BTreeMap<Pid, Process>) {
        self.clock.store(now, Relaxed);
        let dials = std::mem::take(&mut *self.dialled.lock());
        dials.into_iter().for_each(|dial| self.connect(dial, processes));
        let Self {
            rng,
            blocked,
            vanished,
            regions,
            distance,
            stragglers,
            from_clients,
            between_nodes,
            bytes,
            pipes,
            trace,
            ..
        } = self;
        pipes.retain_mut(|pipe| {
            while let Some(source) = &mut pipe.source {
                match source.try_recv() {
                    Ok(message) => {
                        if processes.get(&pipe.sender).is_some_and(|sender| sender.node.is_none()) {
                            from_clients.push((now, message.clone()));
                        }
                        *between_nodes += usize::from(pipe.is_between_nodes);
                        *bytes += message.len();
                        let usual =
                            if regions[pipe.sites.0] == regions[pipe.sites.1] { 1 } else { *distance };
                        let extra = if rng.gen_bool(*stragglers) { 1500 } else { usual / 2 + 2 };
                        pipe.on_the_way.push_back((now + usual + rng.gen_range(0..extra) - 1, message));
                    }
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => pipe.source = None,
                }
            }
            if (pipe.on_the_way.is_empty() && pipe.source.is_some()) || blocked.contains(&pipe.sites) {
                return true;
            }
            while let Some((_, message)) = pipe.on_the_way.front().filter(|(arrival, _)| *arrival <= now) {
                if let Err(TrySendError::Full(_)) = pipe.sink.try_send(message.clone()) {
                    break;
                }
                (now, pipe.connection, message).hash(trace);
                pipe.on_the_way.pop_front();
            }
            pipe.source.is_some()
                || !pipe.on_the_way.is_empty()
                || (vanished.contains(&pipe.sender) && !pipe.sink.is_closed())
        });
    }

    /// A dial that gets no answer is dropped: the dialler's own timeout ends it.
    fn connect(&mut self, Dial { from, address, answer }: Dial, processes: &BTreeMap<Pid, Process>) {
        let (Some(caller), Some(&to)) = (processes.get(&from), self.addresses.get(&address)) else { return };
        let Some(callee) = processes.get(&to) else {
            if !self.vanished.contains(&to) {
                answer
                    .send(Err(Error::new(Code::Unavailable, format!("{address} refused the connection"))))
                    .ok();
            }
            return;
        };
        let (there, back) = ((caller.site, callee.site), (callee.site, caller.site));
        if callee.is_paused || self.blocked.contains(&there) || self.blocked.contains(&back) {
            return;
        }
        if let Some(own) = caller.release.filter(|&own| caller.node.is_none() && Some(own) != callee.release)
        {
            answer.send(Err(ogv_net::other_release(own, &address))).ok();
            return;
        }
        self.connections += 1;
        let (connection, binding) = (self.connections, self.rng.r#gen());
        let mut lay_pipe = |sender, sites| {
            let ((inlet, source), (sink, outlet)) =
                (mpsc::channel(BUFFERED_MESSAGES), mpsc::channel(BUFFERED_MESSAGES));
            self.pipes.push(Pipe {
                connection,
                sender,
                sites,
                is_between_nodes: caller.node.is_some(),
                source: Some(source),
                on_the_way: VecDeque::new(),
                sink,
            });
            (inlet, outlet)
        };
        let ((ask, asked), (reply, replied)) = (lay_pipe(from, there), lay_pipe(to, back));
        let accepted = Connection::from_channels(binding, reply, asked);
        let (node, is_peer) =
            (callee.node.clone().expect("only nodes have addresses"), caller.node.is_some());
        callee.runtime.spawn(async move {
            if is_peer { node.serve_peer(accepted).await } else { node.serve_client(accepted).await }
        });
        answer.send(Ok(Connection::from_channels(binding, ask, replied))).ok();
    }
}
