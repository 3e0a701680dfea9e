//! Has a busy thread finish what it has begun before it begins more.
//!
//! A thread runs its tasks in the order in which they wake. Once it is full, every step of every edit waits as long as all
//! the work in hand takes, and no node can see that queue. An edit that waits between its read and its save grows stale,
//! and then costs several. So only a few pieces of new work begin each time that the thread has gone through its tasks.
//! The rest waits before its first read, where that does no harm.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::runtime::{Handle, Id};
use tokio::sync::oneshot;

/// So many begin in each round.
const PER_ROUND: usize = 8;

#[derive(Default)]
struct Turnstile {
    /// In this round.
    passed: usize,
    waiting: VecDeque<oneshot::Sender<()>>,
}

thread_local!(static OWN: RefCell<Option<(Id, Arc<Mutex<Turnstile>>)>> = const { RefCell::new(None) });

/// Returns when new work may begin.
pub(crate) async fn pass() {
    if let Some(called) = join() {
        called.await.ok();
    }
}

fn join() -> Option<oneshot::Receiver<()>> {
    let runtime = Handle::current();
    let shared = OWN.with_borrow_mut(|own| {
        own.take_if(|(id, _)| *id != runtime.id());
        own.get_or_insert_with(|| (runtime.id(), Arc::default())).1.clone()
    });
    let mut turnstile = shared.lock();
    if turnstile.passed == PER_ROUND {
        let (call, called) = oneshot::channel();
        turnstile.waiting.push_back(call);
        return Some(called);
    }
    turnstile.passed += 1;
    if turnstile.passed == PER_ROUND {
        // In a task of its own, as a caller may stop polling.
        drop(turnstile);
        runtime.spawn(turn(shared));
    }
    None
}

async fn turn(shared: Arc<Mutex<Turnstile>>) {
    loop {
        tokio::task::yield_now().await;
        let mut turnstile = shared.lock();
        turnstile.passed = 0;
        while turnstile.passed < PER_ROUND {
            let Some(call) = turnstile.waiting.pop_front() else { return };
            turnstile.passed += usize::from(call.send(()).is_ok());
        }
    }
}

#[tokio::test]
async fn what_has_begun_ends_before_most_new_work_begins_and_that_keeps_its_order() {
    let (steps, mut tasks) = (Arc::new(Mutex::new(Vec::new())), tokio::task::JoinSet::new());
    for task in 0..1000 {
        let steps = steps.clone();
        tasks.spawn(async move {
            pass().await;
            steps.lock().push(Some(task));
            for _ in 0..3 {
                tokio::task::yield_now().await;
            }
            steps.lock().push(None);
        });
    }
    tasks.join_all().await;
    let steps = steps.lock();
    let in_hand = steps.iter().scan(0, |count, step| {
        *count = if step.is_some() { *count + 1 } else { *count - 1 };
        Some(*count)
    });
    assert!(in_hand.max().unwrap() <= 5 * PER_ROUND);
    assert!(steps.iter().flatten().copied().eq(0..1000));
}

#[test]
fn a_runtime_that_is_driven_only_now_and_then_lets_all_pass() {
    for _ in 0..2 {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        (0..3 * PER_ROUND).for_each(|_| runtime.block_on(pass()));
    }
}
