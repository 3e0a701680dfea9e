//! What the page offers for something typed: files, authors and tags.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use ogv_client::by_name;
use serde::Deserialize;
use serde_json::json;

use super::{Aimed, Shared};
use crate::wire::{Answer, Path, Who};

const OFFERED: usize = 20;
const TAGS: usize = 1000;
/// A search by name that takes longer stops early, and says so.
const SEARCH_TIME: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
pub struct Typed {
    text: String,
}

pub async fn find(Aimed(client): Aimed, Json(Typed { text }): Json<Typed>) -> Answer {
    let searching = by_name(&text, Vec::new());
    let found = client.search(&searching, Default::default(), 10 * OFFERED, SEARCH_TIME).await?;
    let paths = Vec::from_iter(found.files.iter().map(|file| Path::of(&file.path)));
    Ok(Json(json!({"paths": paths, "whole": found.next.is_none()})))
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
