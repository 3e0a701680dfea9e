//! One node, as a client sees it: its connections, and whether it has been answering.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use ogv_core::api::{Answers, Approach, Call, Chain, Envelope, Pace, Proof, Ticket};
use ogv_core::{NodeId, PublicKey, Purpose, Result, SecretKey, Token, codec};
use ogv_net::{Link, Rpc};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::alarm::Alarm;
use crate::health::Health;
use crate::load::Load;
use crate::spread::Spread;
use crate::tuning::*;

/// A key, and the ticket that it has been given.
pub(crate) struct Bearer {
    pub(crate) key: SecretKey,
    ticket: OnceLock<Ticket>,
}

/// What a node is told of the attempts at a chain so far.
#[derive(Clone, Copy, Default)]
pub(crate) struct Attempt {
    pub(crate) approach: Approach,
    pub(crate) is_repeat: bool,
    pub(crate) avoid: Option<NodeId>,
}

pub(crate) struct Peer {
    usual: Line,
    /// Where several keys share the connection, megabytes travel on a second, so that no small call waits behind them.
    bulk: Line,
    /// Where they make many calls, they are also spread over these.
    more: OnceLock<Box<[Line]>>,
    spread: Spread,
    first_key: OnceLock<PublicKey>,
    is_shared: AtomicBool,
    /// Kept apart from writes, because a node with a stalled disk or group still answers reads.
    pub(crate) reads: Health,
    pub(crate) writes: Health,
    pub(crate) load: Load,
}

pub(crate) struct Line {
    pub(crate) link: Link,
    /// The last connection on which a key was proved. The node takes large frames only on such a one.
    proved: Mutex<Option<Rpc>>,
}

impl Bearer {
    pub(crate) fn new(key: SecretKey) -> Self {
        Self { key, ticket: OnceLock::new() }
    }

    fn envelope(&self, rpc: &Rpc, Attempt { approach, is_repeat, avoid }: Attempt) -> Envelope {
        let signed = || Proof::Signature(self.key.sign(Purpose::Connection, rpc.binding()));
        let proof = self.ticket.get().map_or_else(signed, |&ticket| Proof::Ticket(ticket));
        Envelope { key: self.key.public(), proof, approach, is_repeat, avoid }
    }
}

impl Peer {
    pub(crate) fn new(link: Link) -> Arc<Self> {
        let (more, spread, first_key, is_shared, reads, writes, load) = Default::default();
        Arc::new(Self {
            bulk: Line::new(link.twin()),
            usual: Line::new(link),
            more,
            spread,
            first_key,
            is_shared,
            reads,
            writes,
            load,
        })
    }

    pub(crate) fn link(&self) -> &Link {
        &self.usual.link
    }

    /// When a large call or answer last made progress.
    pub(crate) fn transferred(&self) -> Option<Instant> {
        self.latest(Rpc::transferred)
    }

    /// The same, for one that is still on its way.
    pub(crate) fn midway(&self) -> Option<Instant> {
        self.latest(Rpc::midway)
    }

    fn latest(&self, time: fn(&Rpc) -> Option<Instant>) -> Option<Instant> {
        let lines = [&self.usual, &self.bulk].into_iter().chain(self.more.get().into_iter().flatten());
        lines.filter_map(|line| time(line.proved.lock().as_ref()?)).max()
    }

    /// The connection for `key` to send `chain` on.
    pub(crate) fn line(&self, key: PublicKey, chain: &Chain) -> &Line {
        if *self.first_key.get_or_init(|| key) != key && !self.is_shared.load(Relaxed) {
            self.is_shared.store(true, Relaxed);
        }
        if self.is_shared.load(Relaxed) && is_bulky(chain) {
            return &self.bulk;
        }
        self.numbered(usize::from(key.0[0]) % self.spread.lines())
    }

    fn numbered(&self, number: usize) -> &Line {
        let more = || (1..LINES).map(|_| Line::new(self.link().twin())).collect();
        number.checked_sub(1).map_or(&self.usual, |at| &self.more.get_or_init(more)[at])
    }

    pub(crate) fn note_answer(&self) {
        if self.is_shared.load(Relaxed) {
            self.spread.note_answer(|number| self.numbered(number).link.ready().is_some());
        }
    }
}

impl Line {
    fn new(link: Link) -> Self {
        Self { link, proved: Mutex::default() }
    }

    /// Sends `chain` on `rpc`, which is this line's connection.
    pub(crate) async fn call(
        &self,
        rpc: &Rpc,
        bearer: &Bearer,
        attempt: Attempt,
        chain: &Chain,
        spacing: Duration,
        alarm: &Alarm,
    ) -> Result<Answers> {
        let between_pings = patience_for_poll(chain).unwrap_or(CALL_PING);
        let send = async |frame| -> Result<Answers> {
            let mut call = pin!(async {
                match chain.calls.iter().all(Call::is_long_read) {
                    true => rpc.call_or_cancel(frame, spacing).await,
                    false => rpc.call_spaced(frame, spacing).await,
                }
            });
            // An unanswered ping makes the link try a new connection.
            let answer = loop {
                match alarm.before(Instant::now() + between_pings, call.as_mut()).await {
                    Some(answer) => break answer?,
                    None => rpc.ping(between_pings),
                }
            };
            let answers: Answers = codec::decode::<Result<_>>(&answer)??;
            answers.ticket.inspect(|&ticket| _ = bearer.ticket.set(ticket));
            Ok(answers)
        };
        let envelope = bearer.envelope(rpc, attempt);
        let frame = |chain| chain_frame(envelope, chain);
        if self.proved.lock().as_ref().is_some_and(|proved| proved.same_connection(rpc)) {
            return send(frame(chain)).await;
        }
        rpc.rely_on_pings();
        let (first, has_ticket) = (frame(chain), matches!(envelope.proof, Proof::Ticket(_)));
        let greeting = Chain {
            token: Token::default(),
            exact: false,
            calls: vec![Call::Authors { grants: Vec::new() }],
        };
        let greet = async |frame| {
            let answers = send(frame).await?;
            if has_ticket || answers.ticket.is_some() {
                *self.proved.lock() = Some(rpc.clone());
            }
            Ok(answers)
        };
        Box::pin(async {
            if first.len() <= SMALL_FRAME {
                greet(first).await
            } else if has_ticket {
                // The node checks a ticket before it reads the next frame.
                futures::join!(greet(frame(&greeting)), send(first)).1
            } else {
                let answers = greet(frame(&greeting)).await?;
                if answers.ticket.is_some() { send(frame(chain)).await } else { Ok(answers) }
            }
        })
        .await
    }
}

/// If `chain` waits for something to happen, the time by which a sound node has answered it.
pub(crate) fn patience_for_poll(chain: &Chain) -> Option<Duration> {
    let poll = chain.calls.iter().find(|call| call.aim().1 == Pace::Poll)?;
    Some(if matches!(poll, Call::Wait) { POLL_PING } else { WATCH_PING })
}

/// The bytes of the operations that `chain` saves.
pub(crate) fn bytes_saved(chain: &Chain) -> usize {
    chain.calls.iter().filter_map(Call::submissions).flatten().map(|submission| submission.op.len()).sum()
}

fn is_bulky(chain: &Chain) -> bool {
    let is_checkout = |call: &Call| matches!(call, Call::Contents { files, .. } if files.len() >= BULK_FILES);
    chain.calls.iter().any(is_checkout) || bytes_saved(chain) >= BULK_BYTES
}

/// The encoding of a `Frame`, without a copy of the chain.
fn chain_frame(envelope: Envelope, chain: &Chain) -> Bytes {
    codec::append(&(envelope, chain), Vec::with_capacity(512 + bytes_saved(chain))).into()
}
