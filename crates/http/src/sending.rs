//! Large answers count in the node's budget until they are sent, and a client that stops taking one is cut off if room is short.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::Result;
use ogv_net::{Budget, Lease, Need};
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;

/// A smaller answer fits in its connection's buffers. A larger one is handed over in pieces of this size.
const PIECE_BYTES: usize = 64 << 10;
/// What a download may have fetched ahead.
const DOWNLOAD_BYTES: usize = 16 << 20;
const STALL: Duration = Duration::from_secs(30);

/// On each request: closes its connection.
#[derive(Clone, Default)]
pub struct HangUp(pub Arc<Notify>);

/// Refuses an answer that there is no room for, which is right only if the request has changed nothing.
pub fn counted(mut response: Response, budget: &Arc<Budget>, hang_up: HangUp) -> Result<Response> {
    let size = response.body().size_hint().exact();
    let bytes = size.map_or(DOWNLOAD_BYTES, |size| size as usize);
    if bytes <= PIECE_BYTES {
        return Ok(response);
    }
    let lease = budget.lease_now(if size.is_some() { Need::Answer } else { Need::Download }, bytes)?;
    response.headers_mut().extend(size.map(|size| (CONTENT_LENGTH, size.into())));
    Ok(response.map(|body| watched(body, lease, budget.clone(), hang_up)))
}

fn watched(body: Body, lease: Lease, budget: Arc<Budget>, hang_up: HangUp) -> Body {
    let (pieces, mut taken) = mpsc::channel(1);
    tokio::spawn(async move {
        let split = |data: Bytes| {
            let starts = (0..data.len()).step_by(PIECE_BYTES);
            starts.map(move |start| {
                Ok::<_, axum::Error>(Bytes::copy_from_slice(
                    &data[start..data.len().min(start + PIECE_BYTES)],
                ))
            })
        };
        let (_lease, mut rest) =
            (lease, body.into_data_stream().map_ok(split).map_ok(stream::iter).try_flatten());
        while let Some(piece) = rest.next().await {
            // The kernel's buffers can hide a slow reader's progress for minutes, so only a want of room ends one.
            let place = loop {
                match timeout(STALL, pieces.reserve()).await {
                    Ok(Ok(place)) => break place,
                    Ok(Err(_)) => return,
                    Err(_) if budget.used() >= budget.room() / 2 => return hang_up.0.notify_one(),
                    Err(_) => {}
                }
            };
            place.send(piece);
        }
    });
    Body::from_stream(stream::poll_fn(move |cx| taken.poll_recv(cx)))
}

#[tokio::test(start_paused = true)]
async fn an_unread_answer_keeps_its_room_until_its_client_is_cut_off() {
    let (budget, hang_up) = (Budget::new(4 << 20), HangUp::default());
    let answer = || counted(Response::new(vec![7; 2 << 20].into()), &budget, hang_up.clone());
    let _unread = answer().unwrap();
    assert_eq!(answer().unwrap_err().code, ogv_core::Code::Overloaded);
    hang_up.0.notified().await;
    let read = axum::body::to_bytes(answer().unwrap().into_body(), usize::MAX).await.unwrap();
    assert!(read == vec![7; 2 << 20] && budget.used() == 0);
}

#[tokio::test]
async fn downloads_leave_room_for_their_chunks() {
    let budget = Budget::new(256 << 20);
    let body = || Body::from_stream(stream::pending::<Result<Bytes>>());
    let begin = |_| counted(Response::new(body()), &budget, HangUp::default()).ok();
    let begun = Vec::from_iter((0..16).filter_map(begin));
    assert!(begun.len() == 12 && budget.for_answer(1 << 20).is_ok());
}
