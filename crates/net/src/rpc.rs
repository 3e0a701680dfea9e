//! The calling end of a connection. A message is a call's number, then its bytes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Buf, Bytes};
use ogv_core::{Result, fail, limits};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::activity::Activity;
use crate::tuning::{CALL_QUEUE, FEW_CALLS, TICK};
use crate::{Connection, Receiver, Sender, closed, pause_until};

/// The most that a call or its answer may hold.
pub(crate) const BODY_BYTES: usize = limits::FRAME_BYTES - size_of::<u64>();
/// No call has this number. From the caller it is a ping, and from the other end a sign of life. A ping may carry the
/// number of a call whose answer is wanted no more.
pub(crate) const HEARTBEAT: u64 = 0;
/// A sign of life says which of these it is.
pub(crate) const ALIVE: &[u8] = &[0];
pub(crate) const RECEIVING: &[u8] = &[1];

/// Many calls at once on one connection, which closes when the last clone is dropped.
#[derive(Clone)]
pub struct Rpc(Arc<Handle>);

struct Handle {
    binding: [u8; 32],
    outgoing: mpsc::Sender<Outgoing>,
    calls: Arc<Mutex<Calls>>,
    activity: Arc<Activity>,
    called: Notify,
    driver: AbortHandle,
}

/// A call's number, its bytes, and how long after the last write it may wait for company.
type Outgoing = (u64, Bytes, Duration);

#[derive(Default)]
struct Calls {
    waiting: FxHashMap<u64, oneshot::Sender<Bytes>>,
    sent: u64,
    /// Abandoned calls are answered too.
    answered: u64,
    /// Whether the other end sends signs of life only when it is pinged.
    must_ping: bool,
    /// When the last message came.
    heard: Option<Instant>,
    /// The last ping, unless something has come since.
    pinged: Option<Instant>,
    /// The first such ping, and the signs of life until then.
    doubted: Option<(Instant, u64)>,
    /// When the other end last said that it has only part of a call.
    receiving: Option<Instant>,
    closed: bool,
}

impl Rpc {
    pub fn new(connection: Connection) -> Self {
        let Connection { binding, sender, receiver } = connection;
        let (outgoing, queue) = mpsc::channel(CALL_QUEUE);
        let (calls, activity) = (Arc::<Mutex<Calls>>::default(), receiver.activity.clone());
        let ending = FailOnDrop(calls.clone());
        let driver = tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = write_calls(sender, queue, &ending.0) => {}
                _ = read_answers(receiver, &ending.0) => {}
            }
        });
        let (called, driver) = (Notify::new(), driver.abort_handle());
        Self(Arc::new(Handle { binding, outgoing, calls, activity, called, driver }))
    }

    /// Cancel-safe: an abandoned call may still run, and its answer is dropped.
    pub async fn call(&self, request: Bytes) -> Result<Bytes> {
        self.call_spaced(request, Duration::ZERO).await
    }

    /// As [`Rpc::call`], but it is written no sooner than `spacing` after the last write, with all that came meanwhile.
    pub async fn call_spaced(&self, request: Bytes, spacing: Duration) -> Result<Bytes> {
        self.send(request, spacing, false).await
    }

    /// The same for a read that may take long. If it is abandoned, the other end is told.
    pub async fn call_or_cancel(&self, request: Bytes, spacing: Duration) -> Result<Bytes> {
        self.send(request, spacing, true).await
    }

    async fn send(&self, request: Bytes, spacing: Duration, cancels: bool) -> Result<Bytes> {
        if request.len() > BODY_BYTES {
            fail!(TooLarge, "a request has {} bytes, and the limit is {BODY_BYTES}; split it", request.len());
        }
        let turn = self.0.outgoing.reserve().await.map_err(|_| closed())?;
        let (answer, answered) = oneshot::channel();
        let (number, first) = {
            let mut calls = self.0.calls.lock();
            if calls.closed {
                return Err(closed());
            }
            calls.sent += 1;
            let number = calls.sent;
            calls.waiting.insert(number, answer);
            (number, number == calls.answered + 1 && !calls.must_ping)
        };
        let forget = ForgetOnDrop { rpc: &self.0, number, cancels };
        turn.send((number, request, spacing));
        if first {
            self.0.called.notify_one();
        }
        let answer = answered.await;
        std::mem::forget(forget);
        answer.map_err(|_| closed())
    }

    /// The other end will send no heartbeats, so only an unanswered [`Rpc::ping`] counts as its silence.
    pub fn rely_on_pings(&self) {
        self.0.calls.lock().must_ping = true;
    }

    /// For how long no whole message has come.
    pub fn quiet(&self) -> Duration {
        self.0.calls.lock().heard.map_or(Duration::MAX, |last| last.elapsed())
    }

    /// Asks for a sign of life, if the connection has been `quiet` for so long. The other end gives one as soon as it reads
    /// this, however busy its calls are. All the calls that wait share one ping.
    pub fn ping(&self, quiet: Duration) {
        let mut calls = self.0.calls.lock();
        let is_older = |time: Option<Instant>, age| time.is_none_or(|it| it.elapsed() >= age);
        if is_older(calls.heard, quiet) && is_older(calls.pinged, TICK) {
            let (now, signs) = (Instant::now(), self.signs_of_life());
            calls.pinged = Some(now);
            calls.doubted = calls.doubted.filter(|(_, before)| *before == signs).or(Some((now, signs)));
            self.0.outgoing.try_send((HEARTBEAT, Bytes::new(), Duration::ZERO)).ok();
            self.0.called.notify_one();
        }
    }

    /// For how long pings have gone unanswered, with not a byte of anything else either.
    pub fn unanswered(&self) -> Duration {
        let doubted = self.0.calls.lock().doubted.filter(|(_, before)| *before == self.signs_of_life());
        doubted.map_or(Duration::ZERO, |(since, _)| since.elapsed())
    }

    /// Grows whenever anything comes, even part of a message.
    pub fn signs_of_life(&self) -> u64 {
        self.0.activity.count()
    }

    /// When a large call or answer last made progress.
    pub fn transferred(&self) -> Option<Instant> {
        self.0.activity.transferred()
    }

    /// The same, for one that is not known to have arrived whole. A ping or its answer may be waiting behind that.
    pub fn midway(&self) -> Option<Instant> {
        self.transferred()
            .filter(|_| self.0.activity.is_midway.load(Relaxed))
            .max(self.0.calls.lock().receiving)
    }

    pub fn is_closed(&self) -> bool {
        self.0.calls.lock().closed
    }

    pub fn binding(&self) -> &[u8; 32] {
        &self.0.binding
    }

    pub fn same_connection(&self, other: &Rpc) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn close(&self) {
        self.0.driver.abort();
    }

    pub(crate) async fn closed(&self) {
        self.0.outgoing.closed().await;
    }

    /// Returns once answers are owed and not a byte has come for three ticks. Ticks are counted, so that
    /// a pause of this process is not taken for silence of the other.
    pub(crate) async fn gone_silent(&self) {
        let owed = || {
            let calls = self.0.calls.lock();
            if calls.must_ping { calls.pinged.is_some() } else { calls.sent > calls.answered }
        };
        let mut quiet_ticks = 0;
        while quiet_ticks < 3 {
            while !owed() {
                self.0.called.notified().await;
            }
            let before = self.0.activity.count();
            tokio::time::sleep(TICK).await;
            quiet_ticks = if self.0.activity.count() == before { quiet_ticks + 1 } else { 0 };
        }
    }

    /// Returns at the next byte received.
    pub(crate) fn heard(&self) -> impl Future<Output = ()> {
        let before = self.0.activity.count();
        async move {
            while self.0.activity.count() == before {
                self.0.activity.noted.notified().await;
            }
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

struct ForgetOnDrop<'a> {
    rpc: &'a Handle,
    number: u64,
    cancels: bool,
}

impl Drop for ForgetOnDrop<'_> {
    fn drop(&mut self) {
        if self.rpc.calls.lock().waiting.remove(&self.number).is_some() && self.cancels {
            let ping = Bytes::copy_from_slice(&self.number.to_le_bytes());
            self.rpc.outgoing.try_send((HEARTBEAT, ping, Duration::ZERO)).ok();
        }
    }
}

struct FailOnDrop(Arc<Mutex<Calls>>);

impl Drop for FailOnDrop {
    fn drop(&mut self) {
        let mut calls = self.0.lock();
        calls.closed = true;
        calls.waiting.clear();
    }
}

async fn write_calls(
    mut sender: Sender,
    mut queue: mpsc::Receiver<Outgoing>,
    calls: &Mutex<Calls>,
) -> Result<()> {
    let mut wrote = Instant::now();
    while let Some(first) = queue.recv().await {
        if !first.2.is_zero() {
            pause_until(wrote + first.2).await;
        }
        if calls.lock().waiting.len() > 1 + FEW_CALLS {
            sender.gather().await;
        }
        wrote = Instant::now();
        for (number, body, _) in std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok())) {
            sender.feed(&number.to_le_bytes(), body).await?;
        }
        sender.flush().await?;
    }
    Ok(())
}

async fn read_answers(mut receiver: Receiver, calls: &Mutex<Calls>) -> Option<()> {
    loop {
        let mut message = receiver.recv().await?;
        let number = message.try_get_u64_le().ok()?;
        if number == HEARTBEAT && message == RECEIVING {
            receiver.activity.note_transfer();
            calls.lock().receiving = Some(Instant::now());
        }
        let caller = {
            let mut calls = calls.lock();
            calls.answered += u64::from(number != HEARTBEAT);
            (calls.pinged, calls.heard) = (None, Some(Instant::now()));
            calls.waiting.remove(&number)
        };
        if let Some(caller) = caller {
            caller.send(message).ok();
        }
    }
}
