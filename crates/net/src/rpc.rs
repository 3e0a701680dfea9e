//! The calling end of a connection. A message is a call's number, then its bytes.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use ogv_core::{Result, fail, limits};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::connection::Activity;
use crate::{Connection, Receiver, Sender, closed, pause_until};

/// The most that a call or its answer may hold.
pub(crate) const BODY_BYTES: usize = limits::FRAME_BYTES - size_of::<u64>();
/// A server that owes answers and has sent nothing for this long sends a heartbeat.
pub(crate) const TICK: Duration = Duration::from_millis(250);
/// No call has this number.
pub(crate) const HEARTBEAT: u64 = 0;
/// Calls that wait to be written. Further callers wait their turn.
const QUEUE: usize = 1024;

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
    closed: bool,
}

impl Rpc {
    pub fn new(connection: Connection) -> Self {
        let Connection { binding, sender, receiver } = connection;
        let (outgoing, queue) = mpsc::channel(QUEUE);
        let (calls, activity) = (Arc::<Mutex<Calls>>::default(), receiver.activity.clone());
        let ending = FailOnDrop(calls.clone());
        let driver = tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = write_calls(sender, queue) => {}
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
            (number, number == calls.answered + 1)
        };
        let forget = ForgetOnDrop(&self.0.calls, number);
        turn.send((number, request, spacing));
        if first {
            self.0.called.notify_one();
        }
        let answer = answered.await;
        std::mem::forget(forget);
        answer.map_err(|_| closed())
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
            calls.sent > calls.answered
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

struct ForgetOnDrop<'a>(&'a Mutex<Calls>, u64);

impl Drop for ForgetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.lock().waiting.remove(&self.1);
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

async fn write_calls(mut sender: Sender, mut queue: mpsc::Receiver<Outgoing>) -> Result<()> {
    let mut wrote = Instant::now();
    while let Some(first) = queue.recv().await {
        pause_until(wrote + first.2).await;
        sender.gather().await;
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
        let caller = {
            let mut calls = calls.lock();
            calls.answered += u64::from(number != HEARTBEAT);
            calls.waiting.remove(&number)
        };
        if let Some(caller) = caller {
            caller.send(message).ok();
        }
    }
}
