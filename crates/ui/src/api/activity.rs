//! What has happened since the page last asked. A busy repository is sampled, so the cost is the same at any rate.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use ogv_client::{Client, Logged, Search, wrong_reply};
use ogv_core::api::{Call, Filter, OpKind, Reply};
use ogv_core::{Cut, OpId, Result, Token};
use serde::Deserialize;
use serde_json::json;

use super::Shared;
use crate::wire::{self, Answer, Path, Who};

/// Operations looked at in one call, shared among the streams. Each stream gives at least its newest pack.
const SAMPLE: usize = 512;
const ROWS: usize = 60;
const RANKED: usize = 64;
/// An import or a reformat does not make its files hot.
const BULK_FILES: usize = 32;

#[derive(Deserialize)]
pub struct Since {
    since: Option<String>,
    /// The rows that the page has. A change can be withdrawn after it was first seen.
    #[serde(default)]
    shown: Vec<OpId>,
}

/// What was seen most: each with how often, and with how many operations those sightings stand for.
fn rank<K: Ord>(sightings: impl Iterator<Item = (K, f64)>) -> Vec<(K, (u32, f64))> {
    let mut tally = BTreeMap::<K, (u32, f64)>::new();
    for (key, weight) in sightings {
        let (seen, estimate) = tally.entry(key).or_default();
        (*seen, *estimate) = (*seen + 1, *estimate + weight);
    }
    let mut ranked = Vec::from_iter(tally);
    ranked.sort_by(|(_, a), (_, b)| b.1.total_cmp(&a.1));
    ranked.truncate(RANKED);
    ranked
}

pub async fn activity(session: Shared, Json(Since { since, shown }): Json<Since>) -> Answer {
    let (cut, token) = session.client.cut().await?;
    let client = session.client.at(token.clone());
    let since = since.map(|since| since.parse::<Token>()).transpose()?;
    let sample: Vec<(Logged, f64)> = match &since {
        Some(since) => newest(&client, &since.packs, &cut).await?,
        None => client.search_log(Search::default()).take(ROWS).map_ok(|op| (op, 1.0)).try_collect().await?,
    };
    let edits = || sample.iter().filter(|(op, _)| (1..=BULK_FILES).contains(&op.files.len()));
    let files = edits().flat_map(|(op, weight)| op.files.iter().map(|(file, _)| (*file, *weight)));
    let busy = edits().map(|(op, weight)| (Who::from(&op.credit), *weight));
    let (files, busy) = (rank(files), rank(busy));
    let paths = BTreeMap::from_iter(
        edits().flat_map(|(op, _)| &op.files).map(|(file, path)| (*file, Path::of(path))),
    );
    let files =
        Vec::from_iter(files.into_iter().map(|(file, tally)| (file.to_string(), tally, &paths[&file])));
    let sampled = sample.iter().any(|(_, weight)| *weight > 1.0);
    let new = sample.iter().take(ROWS).map(|(op, _)| op);
    let rows = Vec::from_iter(new.clone().map(wire::row));
    let withdrawn = match since {
        Some(since) if since.packs != cut => {
            let listed = new.map(|op| op.credit.op).chain(shown.into_iter().take(ROWS));
            try_join_all(listed.map(async |op| Result::<_>::Ok((op, client.is_withdrawn(op).await?)))).await?
        }
        _ => Vec::new(),
    };
    Ok(Json(json!({
        "cut": Token { packs: cut, ..token }.to_string(), "sampled": sampled,
        "exact": !sampled && files.len().max(busy.len()) < RANKED,
        "rows": rows, "withdrawn": withdrawn, "files": files, "authors": busy,
    })))
}

/// The newest operations of each stream beyond `since`, each with the number that it stands for.
async fn newest(client: &Client, since: &Cut, cut: &Cut) -> Result<Vec<(Logged, f64)>> {
    let grown = cut.beyond(since);
    let limit = SAMPLE.div_ceil(grown.iter().len().max(1)) as u32;
    let scans = Vec::from_iter(grown.iter().map(|last| async move {
        let packs = since.get(last.stream) + 1..last.number + 1;
        let call = Call::Scan { stream: last.stream, packs: packs.clone(), filter: Filter::default(), limit };
        let Reply::Scan { found, rest } = client.call(call).await?.reply else { return Err(wrong_reply()) };
        let weight = (packs.end - packs.start) as f64 / packs.end.saturating_sub(rest.end).max(1) as f64;
        Ok(found.into_iter().map(move |op| (op, weight)))
    }));
    let mut seen = BTreeSet::new();
    let mut sample = Vec::from_iter(try_join_all(scans).await?.into_iter().flatten());
    sample.retain(|(op, _)| {
        !matches!(op.kind, OpKind::Chunk | OpKind::Staged) && !op.kind.is_step() && seen.insert(op.id)
    });
    sample.sort_by_key(|(op, _)| std::cmp::Reverse(op.stamp));
    client.authors(Vec::from_iter(sample.iter().map(|(op, _)| op.author))).await?;
    try_join_all(sample.into_iter().map(async |(op, weight)| Ok((client.credited(op).await?, weight)))).await
}
