//! The answering end of a connection.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use ogv_core::Result;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::activity::Activity;
use crate::rpc::{ALIVE, BODY_BYTES, HEARTBEAT, RECEIVING};
use crate::tuning::*;
use crate::{Apart, Connection, Gate, Receiver, Sender};

/// An answer, which holds its request's part of the budget until it is written.
type Answer = (u64, Bytes, Option<OwnedSemaphorePermit>);

struct Shared {
    budget: Arc<Semaphore>,
    /// Bounded by the budget.
    answers: mpsc::UnboundedSender<Answer>,
    unread: AtomicUsize,
    wrote: AtomicBool,
    hang_up: Notify,
    /// By call. Dropping one says that its caller has gone.
    callers: Mutex<FxHashMap<u64, oneshot::Sender<()>>>,
}

/// Whoever has made one call.
pub struct Caller<'a> {
    shared: &'a Arc<Shared>,
    number: u64,
}

impl Caller<'_> {
    /// Ends once the caller has [cancelled](crate::Rpc::call_or_cancel) its call, or its connection has ended.
    pub fn gone(&self) -> impl Future<Output = ()> + use<> {
        let (present, gone) = oneshot::channel();
        self.shared.callers.lock().insert(self.number, present);
        let entry = Entry(self.shared.clone(), self.number);
        gone.map(move |_| drop(entry))
    }

    /// Ends the caller's connection.
    pub fn hang_up(&self) {
        self.shared.hang_up.notify_one();
    }
}

struct Entry(Arc<Shared>, u64);

impl Drop for Entry {
    fn drop(&mut self) {
        self.0.callers.lock().remove(&self.1);
    }
}

/// Answers calls until the connection ends. `handler` is called in the order of arrival, and each of its
/// futures runs to its end, even if the caller has gone.
pub async fn serve<F>(connection: Connection, handler: impl Fn(Bytes) -> F)
where
    F: Future<Output = Bytes> + Send + 'static,
{
    serve_callers(connection, move |request, _| handler(request)).await
}

/// As [`serve`], for a handler that can end its wait when a caller has gone.
pub async fn serve_callers<F>(connection: Connection, handler: impl Fn(Bytes, Caller) -> F)
where
    F: Future<Output = Bytes> + Send + 'static,
{
    let Connection { sender, receiver, .. } = connection;
    let (answers, queue) = mpsc::unbounded_channel();
    let (unread, wrote, hang_up, callers) = Default::default();
    let shared = Arc::new(Shared {
        budget: Arc::new(Semaphore::new(CONNECTION_BYTES)),
        answers,
        unread,
        wrote,
        hang_up,
        callers,
    });
    let (activity, gate, mut waiting) =
        (receiver.activity.clone(), receiver.gate.clone(), Waiting(VecDeque::new()));
    tokio::select! {
        biased;
        _ = shared.hang_up.notified() => {}
        _ = write_answers(sender, queue, &shared) => {}
        _ = beat(&activity, &gate, &shared) => {}
        _ = run_requests(receiver, handler, &mut waiting, &shared) => {}
    }
    shared.callers.lock().clear();
    waiting.start(REQUESTS, &shared);
}

async fn run_requests<F>(
    mut receiver: Receiver,
    handler: impl Fn(Bytes, Caller) -> F,
    waiting: &mut Waiting,
    shared: &Arc<Shared>,
) -> Option<()>
where
    F: Future<Output = Bytes> + Send + 'static,
{
    loop {
        // All that has come is read before more is started, so that the handler sees how long its queue is.
        let mut request = loop {
            if waiting.0.is_empty() {
                break receiver.recv().await?;
            } else if let Poll::Ready(request) = futures::poll!(pin!(receiver.recv())) {
                break request?;
            }
            waiting.start(STARTS, shared);
            if !waiting.0.is_empty() {
                tokio::task::yield_now().await;
            }
        };
        let number = request.try_get_u64_le().ok()?;
        if number == HEARTBEAT {
            request.try_get_u64_le().ok().map(|abandoned| shared.callers.lock().remove(&abandoned));
            shared.show_life(ALIVE);
            continue;
        }
        let charge = request.len().clamp(CONNECTION_BYTES / REQUESTS, CONNECTION_BYTES) as u32;
        let permit = match shared.budget.clone().try_acquire_many_owned(charge) {
            Ok(permit) => permit,
            Err(_) => {
                waiting.start(REQUESTS, shared);
                shared.budget.clone().acquire_many_owned(charge).await.ok()?
            }
        };
        let debt = Debt { shared: shared.clone(), number, permit: Some(permit), paid: false };
        let work = Box::pin(handler(request, Caller { shared, number }));
        waiting.0.push_back((work, debt));
    }
}

struct Request {
    work: Apart<BoxFuture<'static, Bytes>>,
    answer: Poll<Bytes>,
    debt: Debt,
}

/// Requests that have been read and not started. Bounded by the budget.
struct Waiting(VecDeque<(BoxFuture<'static, Bytes>, Debt)>);

impl Waiting {
    fn start(&mut self, most: usize, shared: &Shared) {
        let mut left = most.min(self.0.len());
        // A busy connection's task has enough to do, and a request that waited for a lock there would hold up all others.
        // On a quiet one, requests begin in order, and most end with no task of their own.
        let is_busy = left > BATCH || shared.in_hand() > BUSY_CALLS;
        while left > 0 {
            let count = BATCH.min(left);
            let begin =
                |(work, debt)| Request { work: Apart::among(count, work), answer: Poll::Pending, debt };
            let mut batch = Vec::from_iter(self.0.drain(..count).map(begin));
            left -= count;
            if is_busy || poll_together(&mut batch, &mut Context::from_waker(Waker::noop())).is_pending() {
                tokio::spawn(poll_fn(move |cx| poll_together(&mut batch, cx)));
            }
        }
    }
}

/// Requests that came together mostly wait for the same things, so they share a task and its wake-ups.
fn poll_together(batch: &mut Vec<Request>, cx: &mut Context) -> Poll<()> {
    batch.iter_mut().for_each(|request| request.answer = request.work.poll_unpin(cx));
    // Only now, since no other thread can take a task that this one wakes until this one rests.
    for Request { answer, debt, .. } in batch.extract_if(.., |request| request.answer.is_ready()) {
        _ = answer.map(|answer| debt.pay(answer));
    }
    if batch.is_empty() { Poll::Ready(()) } else { Poll::Pending }
}

/// An answer that is owed. If it cannot be given the connection closes, so that no caller waits for ever.
struct Debt {
    shared: Arc<Shared>,
    number: u64,
    permit: Option<OwnedSemaphorePermit>,
    paid: bool,
}

impl Debt {
    fn pay(mut self, answer: Bytes) {
        self.paid = answer.len() <= BODY_BYTES
            && self.shared.unread.fetch_add(answer.len(), Relaxed) <= UNREAD_BYTES
            && self.shared.answers.send((self.number, answer, self.permit.take())).is_ok();
    }
}

impl Drop for Debt {
    fn drop(&mut self) {
        if !self.paid {
            self.shared.hang_up.notify_one();
        }
    }
}

async fn write_answers(
    mut sender: Sender,
    mut queue: mpsc::UnboundedReceiver<Answer>,
    shared: &Shared,
) -> Result<()> {
    while let Some(first) = queue.recv().await {
        if shared.in_hand() > 1 + FEW_CALLS {
            sender.gather().await;
        }
        let ready = std::iter::once(first).chain(std::iter::from_fn(|| queue.try_recv().ok()));
        for (number, body, _permit) in ready {
            let size = body.len();
            sender.feed(&number.to_le_bytes(), body).await?;
            shared.unread.fetch_sub(size, Relaxed);
        }
        sender.flush().await?;
        shared.wrote.store(true, Relaxed);
    }
    Ok(())
}

/// Shows life while a request is arriving or running, so that the caller can tell slow from cut off. A caller that
/// pings is told only of the first, as its pings wait behind that request. An idle connection sets no timer.
async fn beat(activity: &Activity, gate: &Gate, shared: &Shared) {
    let mut seen = 0;
    loop {
        if gate.expects_pings() {
            activity.transferring.notified().await;
        } else if activity.count() == seen && shared.budget.available_permits() == CONNECTION_BYTES {
            activity.noted.notified().await;
            continue;
        }
        seen = activity.count();
        shared.wrote.store(false, Relaxed);
        tokio::time::sleep(TICK).await;
        if activity.is_midway.load(Relaxed)
            && activity.transferred().is_some_and(|last| last.elapsed() < TICK)
        {
            shared.show_life(RECEIVING);
        } else if !shared.wrote.load(Relaxed) {
            shared.show_life(ALIVE);
        }
    }
}

impl Shared {
    /// The requests whose answers are not yet written. A large one counts as several.
    fn in_hand(&self) -> usize {
        (CONNECTION_BYTES - self.budget.available_permits()) / (CONNECTION_BYTES / REQUESTS)
    }

    /// Its one unread byte keeps these from piling up behind a write that is stuck.
    fn show_life(&self, sign: &'static [u8]) {
        if self.unread.compare_exchange(0, sign.len(), Relaxed, Relaxed).is_ok() {
            self.answers.send((HEARTBEAT, Bytes::from_static(sign), None)).ok();
        }
    }
}
