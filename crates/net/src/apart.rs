//! Futures that share a task. A task polls all that it holds at each wake-up, so `n` waiting calls would cost `n²` polls.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use futures::task::{ArcWake, AtomicWaker, waker_ref};

/// A future that is polled only once it has been woken itself.
pub struct Apart<F> {
    future: F,
    /// `None` if it has its task to itself.
    signal: Option<Arc<Signal>>,
}

struct Signal {
    is_woken: AtomicBool,
    task: AtomicWaker,
}

impl ArcWake for Signal {
    fn wake_by_ref(signal: &Arc<Self>) {
        signal.is_woken.store(true, Ordering::Release);
        signal.task.wake();
    }
}

impl<F> Apart<F> {
    /// For one of `count` futures that are polled together.
    pub fn among(count: usize, future: F) -> Self {
        let signal = || Arc::new(Signal { is_woken: true.into(), task: AtomicWaker::new() });
        Self { future, signal: (count > 1).then(signal) }
    }
}

impl<F: Future + Unpin> Future for Apart<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<F::Output> {
        let Self { future, signal } = &mut *self;
        let Some(signal) = signal else { return Pin::new(future).poll(cx) };
        // First, so that a wake-up which the look below misses reaches the task.
        signal.task.register(cx.waker());
        match signal.is_woken.swap(false, Ordering::AcqRel) {
            true => Pin::new(future).poll(&mut Context::from_waker(&waker_ref(signal))),
            false => Poll::Pending,
        }
    }
}

#[tokio::test]
async fn a_future_is_not_polled_for_the_wake_ups_of_its_neighbours() {
    use futures::FutureExt;

    let polls = std::cell::Cell::new(0);
    let (senders, receivers): (Vec<_>, Vec<_>) = (0..20).map(|_| tokio::sync::oneshot::channel()).unzip();
    let counted = receivers.into_iter().map(|mut receiver| {
        let polls = &polls;
        std::future::poll_fn(move |cx| {
            polls.set(polls.get() + 1);
            receiver.poll_unpin(cx)
        })
    });
    let mut all = futures::future::join_all(counted.map(|it| Apart::among(20, it)));
    // As a connection does, before the calls have a task.
    assert!(all.poll_unpin(&mut Context::from_waker(std::task::Waker::noop())).is_pending());
    tokio::spawn(async {
        for (number, sender) in senders.into_iter().enumerate() {
            tokio::task::yield_now().await;
            sender.send(number).unwrap();
        }
    });
    assert!(all.await.into_iter().flatten().eq(0..20));
    assert_eq!(polls.get(), 2 * 20);
}
