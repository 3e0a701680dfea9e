//! Sends signed operations until they are acknowledged.

use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{Ack, Call, Submission};
use ogv_core::{Code, Error, Result};

use crate::retry::Retry;
use crate::{Client, reply, start, wrong_reply};

/// What goes in one call, unless one operation is larger.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_OPERATIONS: usize = 256;
const BATCHES_AT_ONCE: usize = 8;

impl Client {
    /// Saves operations, parents first, in one batch after another. Sending one again does no harm.
    /// If time runs out, the error is `NotConfirmed`.
    pub async fn submit(&self, operations: Vec<Submission>) -> Result<Vec<Ack>> {
        let mut acks = Vec::with_capacity(operations.len());
        for batch in batches(operations) {
            for result in self.submit_each(batch).await {
                acks.push(result?);
            }
        }
        Ok(acks)
    }

    /// Saves operations that do not wait for each other, several batches at a time.
    pub async fn submit_unordered(&self, operations: Vec<Submission>) -> Result<Vec<Ack>> {
        if operations.len() == 1 {
            return self.submit(operations).await;
        }
        let client = self.clone();
        let sending = stream::iter(batches(operations)).map(move |batch| {
            let client = client.clone();
            start(async move { client.submit(batch).await })
        });
        sending.buffered(BATCHES_AT_ONCE).boxed().try_concat().await
    }

    /// Saves one batch, and answers for each operation: a refused one does not stop the others.
    pub async fn submit_each(&self, batch: Vec<Submission>) -> Vec<Result<Ack>> {
        let mut results = vec![Err(Error::new(Code::Unavailable, String::new())); batch.len()];
        let (mut open, mut retry) = (Vec::from_iter(0..batch.len()), Retry::new(self.timeout));
        while !open.is_empty() {
            let sent = open.iter().map(|&place| batch[place].clone()).collect();
            let answered = self.offer(sent, &mut retry).await;
            let whole_failed = answered.is_err();
            let answers = answered.unwrap_or_else(|error| vec![Err(error); open.len()]);
            open.iter().zip(answers).for_each(|(&place, answer)| results[place] = answer);
            open.retain(|&place| results[place].as_ref().is_err_and(Error::retryable));
            let Some(Err(error)) = open.first().map(|&place| results[place].clone()) else { break };
            if whole_failed || !self.retries || retry.pause(error, self.chance()).await.is_err() {
                break;
            }
        }
        for &place in open.iter().filter(|_| self.retries) {
            results[place] = results[place].clone().map_err(not_confirmed);
        }
        results
    }

    async fn offer(&self, batch: Vec<Submission>, retry: &mut Retry) -> Result<Vec<Result<Ack>>> {
        let count = batch.len();
        let answers = reply!(self.call_within(Call::Submit(batch), retry).await?.reply, Submit);
        if answers.len() == count { Ok(answers) } else { Err(wrong_reply()) }
    }
}

fn not_confirmed(cause: Error) -> Error {
    let message = format!(
        "the write is not confirmed ({}). It may still land: send the same operation again, \
         as it cannot apply twice",
        cause.message
    );
    Error { code: Code::NotConfirmed, message, ..cause }
}

fn batches(operations: Vec<Submission>) -> Vec<Vec<Submission>> {
    let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for operation in operations {
        bytes += operation.op.len();
        match batches.last_mut() {
            Some(batch) if bytes <= BATCH_BYTES && batch.len() < BATCH_OPERATIONS => batch.push(operation),
            _ => {
                bytes = operation.op.len();
                batches.push(vec![operation]);
            }
        }
    }
    batches
}
