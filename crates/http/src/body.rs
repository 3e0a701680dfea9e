//! Reads request bodies, within bounds on their size, their time and the memory that all of them take.

use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use futures::StreamExt;
use ogv_core::{Result, fail};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

const BODY_BYTES: usize = 32 << 20;
const BODY_TIME: Duration = Duration::from_secs(60);
/// A draft of as many files as it may have takes far fewer values.
const MOST_VALUES: usize = 1 << 20;
/// About what each takes once it is parsed.
const VALUE_BYTES: usize = 32;
/// The large bodies in hand take at most this part of a node's budget, as the work on one takes several times its bytes.
const ROOM_SHARE: usize = 4;
/// And at most so many bytes. Smaller ones are bounded by the number of requests, so that
/// whoever uses up this room cannot stop ordinary edits.
const ROOM_BYTES: usize = 8 * BODY_BYTES;
const SMALL_BYTES: usize = 64 << 10;

/// The memory that one node has for bodies.
pub struct Room(Semaphore);

/// A body that has not been read to its end. Many clients send all of theirs before they look for an answer,
/// and would see only a broken connection if it were refused unread. So when this is dropped, the rest is
/// read and thrown away.
pub struct Unread(pub Body);

impl Unread {
    pub fn is_small(&self) -> bool {
        self.0.size_hint().upper().is_some_and(|size| size <= SMALL_BYTES as u64)
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        if !self.0.is_end_stream() {
            let mut rest = std::mem::take(&mut self.0).into_data_stream();
            tokio::spawn(timeout(BODY_TIME, async move { while let Some(Ok(_)) = rest.next().await {} }));
        }
    }
}

impl Room {
    /// For a node whose budget has so many bytes. It has room for the largest body.
    pub fn within(budget: usize) -> Self {
        Self(Semaphore::new((budget / ROOM_SHARE).clamp(BODY_BYTES + MOST_VALUES * VALUE_BYTES, ROOM_BYTES)))
    }

    /// The whole body, and the room that it takes until that is dropped.
    pub async fn read(&self, mut body: Unread) -> Result<(Bytes, SemaphorePermit<'_>)> {
        match timeout(BODY_TIME, self.fill(&mut body.0)).await {
            Ok(read) => read,
            Err(_) => {
                fail!(Unavailable, "the body did not arrive within {BODY_TIME:?}; send it again, in parts")
            }
        }
    }

    /// A body of stated length takes its room at once, and any other as it arrives.
    async fn fill(&self, body: &mut Body) -> Result<(Bytes, SemaphorePermit<'_>)> {
        let (mut bytes, mut room) = (Vec::new(), self.take(0)?);
        loop {
            let size = (body.size_hint().lower() as usize).saturating_add(bytes.len());
            if size > BODY_BYTES {
                fail!(TooLarge, "the body has more than {BODY_BYTES} bytes; send it in parts");
            }
            room.merge(self.take(size.saturating_sub(SMALL_BYTES + room.num_permits()))?);
            match std::future::poll_fn(|cx| std::pin::Pin::new(&mut *body).poll_frame(cx)).await {
                Some(Ok(frame)) => bytes.extend_from_slice(frame.data_ref().map_or(&[], |data| data)),
                Some(Err(cause)) => fail!(Malformed, "the body cannot be read ({cause}); send it again"),
                None => break,
            }
        }
        *body = Body::empty();
        if bytes.len() > SMALL_BYTES {
            let values = ogv_core::json_values(&bytes);
            if values > MOST_VALUES {
                fail!(TooLarge, "the body has more than {MOST_VALUES} values; send it in parts");
            }
            room.merge(self.take(values * VALUE_BYTES)?);
        }
        Ok((bytes.into(), room))
    }

    fn take(&self, bytes: usize) -> Result<SemaphorePermit<'_>> {
        match self.0.try_acquire_many(bytes as u32) {
            Ok(room) => Ok(room),
            Err(_) => fail!(
                Overloaded,
                "this node has too many large requests in hand; wait a moment and try again"
            ),
        }
    }
}
