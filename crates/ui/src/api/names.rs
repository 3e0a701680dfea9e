//! What the page offers for something typed: files, authors and tags.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use futures::TryStreamExt;
use ogv_core::RepoPath;
use serde::Deserialize;
use serde_json::json;
use tokio::time::{Instant, timeout_at};

use super::{Aimed, Shared};
use crate::wire::{Answer, Path, Who};

const OFFERED: usize = 20;
const TAGS: usize = 1000;
/// A search by name reads the tree's listing, so in a very large tree it stops early, and says so.
const SEARCH_TIME: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
pub struct Typed {
    text: String,
}

/// The files whose paths contain the text, whatever its case.
pub async fn find(Aimed(client): Aimed, Json(Typed { text }): Json<Typed>) -> Answer {
    let (text, deadline) = (text.to_lowercase(), Instant::now() + SEARCH_TIME);
    let (mut files, mut found, mut is_whole) = (client.list(RepoPath::default(), true), Vec::new(), false);
    while !is_whole
        && found.len() < 10 * OFFERED
        && let Ok(next) = timeout_at(deadline, files.try_next()).await
    {
        match next? {
            Some(file) if file.path.to_string().to_lowercase().contains(&text) => {
                found.push(Path::of(&file.path))
            }
            next => is_whole = next.is_none(),
        }
    }
    Ok(Json(json!({"paths": found, "whole": is_whole})))
}

pub async fn authors(session: Shared, Json(Typed { text }): Json<Typed>) -> Answer {
    let (text, all) = (text.to_lowercase(), session.client.all_authors().await?);
    let names =
        all.into_iter().map(|author| author.grant.name).filter(|name| name.to_lowercase().contains(&text));
    Ok(Json(BTreeSet::from_iter(names).into_iter().take(OFFERED).collect()))
}

/// Newest first.
pub async fn tags(session: Shared) -> Answer {
    let all = session.client.tags().await?;
    let newest = Vec::from_iter(all.iter().rev().take(TAGS));
    let authors = session.client.authors(Vec::from_iter(newest.iter().map(|it| it.author))).await?;
    let tags = newest.iter().map(|it| {
        json!({"name": it.tag.name, "op": it.op, "stamp": it.stamp, "who": Who::signer(authors.get(it.author))})
    });
    Ok(Json(json!({"tags": Vec::from_iter(tags), "total": all.len()})))
}
