//! The answering end of a connection.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::BoxFuture;
use ogv_core::Result;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::activity::Activity;
use crate::rpc::{ALIVE, BODY_BYTES, HEARTBEAT, RECEIVING};
use crate::tuning::{BATCH, CONNECTION_BYTES, FEW_CALLS, REQUESTS, STARTS, TICK, UNREAD_BYTES};
use crate::{Connection, Gate, Receiver, Sender};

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
    waiting.start(REQUESTS);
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
            waiting.start(STARTS);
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
                waiting.start(REQUESTS);
                shared.budget.clone().acquire_many_owned(charge).await.ok()?
            }
        };
        let debt = Debt { shared: shared.clone(), number, permit: Some(permit), paid: false };
        let work = Box::pin(handler(request, Caller { shared, number }));
        waiting.0.push_back(Request { work, answer: Poll::Pending, debt });
    }
}

struct Request {
    work: BoxFuture<'static, Bytes>,
    answer: Poll<Bytes>,
    debt: Debt,
}

/// Requests that have been read and not started. Bounded by the budget.
struct Waiting(VecDeque<Request>);

impl Waiting {
    /// None runs on the connection's task, where one that waited for a lock would hold up all others. The last task that
    /// is spawned runs next on this thread, so a few requests wake no other.
    fn start(&mut self, most: usize) {
        let mut left = most.min(self.0.len());
        while left > 0 {
            let batch = Vec::from_iter(self.0.drain(..BATCH.min(left)));
            left -= batch.len();
            tokio::spawn(answer_together(batch));
        }
    }
}

/// Requests that came together mostly wait for the same things, so they share a task and its wake-ups.
async fn answer_together(mut batch: Vec<Request>) {
    poll_fn(|cx| {
        batch.iter_mut().for_each(|request| request.answer = request.work.as_mut().poll(cx));
        // Only now, since no other thread can take a task that this one wakes until this one rests.
        for Request { answer, debt, .. } in batch.extract_if(.., |request| request.answer.is_ready()) {
            _ = answer.map(|answer| debt.pay(answer));
        }
        if batch.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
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
        let own = first.2.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        if shared.budget.available_permits() + own + FEW_CALLS * (CONNECTION_BYTES / REQUESTS)
            < CONNECTION_BYTES
        {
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
        if activity.transferred().is_some_and(|last| last.elapsed() < TICK) {
            shared.show_life(RECEIVING);
        } else if !shared.wrote.load(Relaxed) {
            shared.show_life(ALIVE);
        }
    }
}

impl Shared {
    /// Its one unread byte keeps these from piling up behind a write that is stuck.
    fn show_life(&self, sign: &'static [u8]) {
        if self.unread.compare_exchange(0, sign.len(), Relaxed, Relaxed).is_ok() {
            self.answers.send((HEARTBEAT, Bytes::from_static(sign), None)).ok();
        }
    }
}
