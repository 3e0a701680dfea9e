//! The page's calls. Each answer has a bounded size, however large or busy the repository is.

mod activity;
mod branches;
mod cluster;
mod conflicts;
mod decide;
mod diff;
mod files;
mod history;
mod names;
mod operation;
mod search;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::extract::{DefaultBodyLimit, FromRequestParts};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use ogv_client::Client;
use percent_encoding::percent_decode;

use crate::wire::Failure;

struct Session {
    client: Client,
    logs: history::Logs,
    pending: decide::Pending,
}

type Shared = State<Arc<Session>>;

/// The client for a call that reads: on the branch in its `Branch` header, and exactly at the tag or token in `At`.
struct Aimed(Client);

impl FromRequestParts<Arc<Session>> for Aimed {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, session: &Arc<Session>) -> Result<Self, Failure> {
        let client = match parts.headers.get("branch") {
            Some(name) => session.client.on_branch(&percent_decode(name.as_bytes()).decode_utf8_lossy())?,
            None => session.client.clone(),
        };
        Ok(Self(match parts.headers.get("at") {
            Some(at) => client.at_named(&percent_decode(at.as_bytes()).decode_utf8_lossy()).await?,
            None => client,
        }))
    }
}

async fn doubting(State(client): State<Client>, mut response: Response) -> Response {
    match response.extensions_mut().remove() {
        Some(error) => Failure::from(client.doubting_anew(error).await).into_response(),
        None => response,
    }
}

pub fn router(client: Client) -> Router {
    let doubts = axum::middleware::map_response_with_state(client.clone(), doubting);
    Router::new()
        .route("/welcome", post(cluster::welcome))
        .route("/status", post(cluster::status))
        .route("/digests", post(cluster::digests))
        .route("/list", post(files::list))
        .route("/file", post(files::file))
        .route("/lines", post(files::lines))
        .route("/find", post(names::find))
        .route("/search", post(search::search))
        .route("/tags", post(names::tags))
        .route("/authors", post(names::authors))
        .route("/activity", post(activity::activity))
        .route("/history", post(history::history))
        .route("/operation", post(operation::operation))
        .route("/conflicts", post(conflicts::conflicts))
        .route("/conflict", post(conflicts::conflict))
        .route("/decide", post(decide::decide))
        .route("/branches", post(branches::branches))
        .route("/branch", post(branches::branch))
        .route("/review", post(branches::review))
        .route("/submit", post(branches::submit))
        .route("/pending", post(decide::pending))
        .route("/resend", post(decide::resend))
        .layer(doubts)
        .layer(DefaultBodyLimit::max(8 << 20))
        .with_state(Arc::new(Session { client, logs: Default::default(), pending: Default::default() }))
}
