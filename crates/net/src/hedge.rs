//! Slow is worse than dead: no call waits for a failure detector.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use ogv_core::{Code, Error, Result};

use crate::release::{beside_other_release, is_other_release};

/// Tries `candidates` in order: the next one at once after a retryable error, or after `delay` of silence,
/// while earlier attempts go on. The first success or final error wins. If all fail, the error is the
/// first that says more than `Unavailable`. A stranger at one address says nothing of the others, so `Untrusted` is
/// not final here. Nor is a node of another release, which is the error only if no other node is worth trying again.
pub async fn hedged<C, T, F>(
    candidates: impl IntoIterator<Item = C>,
    delay: Duration,
    mut attempt: impl FnMut(C) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    try_each(candidates, |candidate| (attempt(candidate), tokio::time::sleep(delay)), None).await
}

/// As [`hedged`], but each attempt comes with a future that ends when it is overdue. And `Overloaded` is no reason to
/// try the next, which would only spread the overload: unless another attempt is running, it is final.
pub fn hedged_by<C, T, F, O>(
    candidates: impl IntoIterator<Item = C>,
    attempt: impl FnMut(C) -> (F, O),
) -> impl Future<Output = Result<T>>
where
    F: Future<Output = Result<T>>,
    O: Future<Output = ()>,
{
    try_each(candidates, attempt, Some(Code::Overloaded))
}

async fn try_each<C, T, F, O>(
    candidates: impl IntoIterator<Item = C>,
    mut attempt: impl FnMut(C) -> (F, O),
    stays_at: Option<Code>,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
    O: Future<Output = ()>,
{
    let mut candidates = candidates.into_iter();
    let mut running = Vec::new();
    let (mut failure, mut refusal): (Option<Error>, _) = (None, None);
    loop {
        // Boxed before it could take room in this future too.
        let begun = candidates.next().map(&mut attempt).map(|(call, overdue)| (Box::pin(call), overdue));
        let outcome = match begun {
            Some((call, overdue)) => {
                running.push(call);
                tokio::select! {
                    biased;
                    outcome = poll_fn(|cx| next_ended(&mut running, cx)) => outcome,
                    () = overdue => continue,
                }
            }
            None => poll_fn(|cx| next_ended(&mut running, cx)).await,
        };
        match outcome {
            Some(Err(error)) if Some(error.code) == stays_at && running.is_empty() => return Err(error),
            Some(Err(error)) if is_other_release(&error) => refusal = Some(error),
            Some(Err(error)) if error.retryable() || error.code == Code::Untrusted => {
                failure = failure.filter(|earlier| earlier.code != Code::Unavailable).or(Some(error));
            }
            Some(outcome) => return outcome,
            None => {
                return Err(match (failure, refusal) {
                    (Some(failure), Some(_)) if failure.retryable() => beside_other_release(failure),
                    (_, Some(error)) | (Some(error), None) => error,
                    (None, None) => crate::unavailable("no node can answer this now"),
                });
            }
        }
    }
}

/// Nearly always there is one attempt, for which `FuturesUnordered` would wake the task twice as often.
fn next_ended<F: Future>(running: &mut Vec<Pin<Box<F>>>, cx: &mut Context) -> Poll<Option<F::Output>> {
    for at in 0..running.len() {
        if let Poll::Ready(outcome) = running[at].as_mut().poll(cx) {
            running.remove(at);
            return Poll::Ready(Some(outcome));
        }
    }
    if running.is_empty() { Poll::Ready(None) } else { Poll::Pending }
}
