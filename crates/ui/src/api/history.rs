//! The log, a page at a time and all at one cut.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use axum::Json;
use futures::TryStreamExt;
use ogv_client::Stream;
use ogv_core::api::{Filter, Summary};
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
pub type Logs = Mutex<VecDeque<(u32, Stream<Summary>)>>;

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
    let stamps = from.or(until).map(|_| from.unwrap_or(0)..until.unwrap_or(u64::MAX));
    let with_parts = path.is_some();
    let mut log = match cursor {
        None => client.log(Filter { author, labels, stamps, scope: path.map(|it| it.decode()) }),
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
            Some(summary) => found.push(summary),
            None => cursor = None,
        }
    }
    if let Some(cursor) = cursor {
        let mut logs = session.logs.lock();
        logs.push_back((cursor, log));
        if logs.len() > OPEN_LOGS {
            logs.pop_front();
        }
    }
    Ok(Json(json!({"rows": wire::rows(&session.client, &found, with_parts).await?, "cursor": cursor})))
}
