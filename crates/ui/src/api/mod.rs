//! The page's calls. Each answer has a bounded size, however large or busy the repository is.

mod activity;
mod cluster;
mod conflicts;
mod decide;
mod diff;
mod files;
mod history;
mod operation;

use std::sync::Arc;

use axum::Router;
use axum::routing::post;
use ogv_client::Client;

struct Session {
    client: Client,
    logs: history::Logs,
    /// One decision at a time, so that a second click finds the conflict closed.
    deciding: tokio::sync::Mutex<()>,
}

type Shared = axum::extract::State<Arc<Session>>;

pub fn router(client: Client) -> Router {
    Router::new()
        .route("/welcome", post(cluster::welcome))
        .route("/status", post(cluster::status))
        .route("/digests", post(cluster::digests))
        .route("/list", post(files::list))
        .route("/file", post(files::file))
        .route("/lines", post(files::lines))
        .route("/activity", post(activity::activity))
        .route("/history", post(history::history))
        .route("/operation", post(operation::operation))
        .route("/conflicts", post(conflicts::conflicts))
        .route("/conflict", post(conflicts::conflict))
        .route("/decide", post(decide::decide))
        .with_state(Arc::new(Session { client, logs: Default::default(), deciding: Default::default() }))
}
