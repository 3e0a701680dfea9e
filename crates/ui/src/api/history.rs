//! The log, a page at a time and all at one cut.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use axum::Json;
use futures::TryStreamExt;
use ogv_client::{Logged, Search, Stream};
use ogv_core::fail;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, timeout_at};

use super::{Aimed, Shared};
use crate::wire::{self, Answer, Path};

const PAGE: usize = 100;
/// A filter that passes little gets short pages, so a search stops when its page is closed.
const PATIENCE: Duration = Duration::from_secs(1);
const OPEN_LOGS: usize = 16;

/// The logs that pages are reading, by cursor, least recently used first.
pub type Logs = Mutex<VecDeque<(u32, Stream<Logged>)>>;

#[derive(Deserialize)]
pub struct Query {
    path: Option<Path>,
    author: Option<String>,
    #[serde(default)]
    labels: BTreeMap<String, String>,
    /// Milliseconds since 1970.
    from: Option<u64>,
    until: Option<u64>,
    cursor: Option<u32>,
}

pub async fn history(session: Shared, Aimed(client): Aimed, Json(query): Json<Query>) -> Answer {
    let Query { path, author, labels, from, until, cursor } = query;
    let (scope, stamps) = (path.unwrap_or_default().decode(), Search::between(from, until));
    if cursor.is_none() && !client.is_exact() {
        client.latest().await?;
    }
    let mut log = match cursor {
        None => client.search_log(Search { scope, author, labels, stamps, ..Search::default() }),
        Some(cursor) => {
            let mut logs = session.logs.lock();
            match logs.iter().position(|(id, _)| *id == cursor).and_then(|at| logs.remove(at)) {
                Some((_, log)) => log,
                None => fail!(NotFound, "this list has been open too long to go on; reload the page"),
            }
        }
    };
    let (deadline, mut found, mut cursor) = (Instant::now() + PATIENCE, Vec::new(), Some(rand::random()));
    while cursor.is_some()
        && found.len() < PAGE
        && let Ok(next) = timeout_at(deadline, log.try_next()).await
    {
        match next? {
            Some(op) => found.push(op),
            None => cursor = None,
        }
    }
    let rows = Vec::from_iter(found.iter().map(wire::row));
    if let Some(cursor) = cursor {
        let mut logs = session.logs.lock();
        logs.push_back((cursor, log));
        if logs.len() > OPEN_LOGS {
            logs.pop_front();
        }
    }
    Ok(Json(json!({"rows": rows, "cursor": cursor})))
}
