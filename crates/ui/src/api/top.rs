//! The busiest keys and the most contested files, as `ogv top` has them.

use axum::Json;
use futures::future::try_join;
use serde_json::json;

use super::Shared;
use crate::wire::{Answer, Path, Who};

const MINUTE: u64 = 60_000;
const ROWS: usize = 10;

pub async fn top(session: Shared) -> Answer {
    let client = &session.client;
    let since = client.cluster().now().saturating_sub(MINUTE);
    let (busiest, contested) = try_join(client.busiest(since), client.most_contested()).await?;
    let keys = busiest.keys.iter().take(ROWS).map(|it| {
        json!({"who": Who::signer(&it.author), "key": it.author.grant.key, "count": it.operations, "on_branches": it.on_branches})
    });
    let files =
        contested.files.iter().take(ROWS).map(|(path, open)| json!({"path": Path::of(path), "count": open}));
    Ok(Json(json!({
        "seconds": busiest.seconds, "keys": Vec::from_iter(keys), "files": Vec::from_iter(files), "exact": contested.is_exact,
    })))
}
