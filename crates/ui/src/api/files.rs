//! A page of a directory, who wrote a file, and a window of its lines.

use std::collections::BTreeMap;

use axum::Json;
use ogv_client::{Blame, reply};
use ogv_core::api::{Call, Target};
use ogv_core::{Hash, codec};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Aimed, Shared};
use crate::wire::{self, Answer, Path, Who};

const ENTRIES: u32 = 500;
const WINDOW: u32 = 500;
const LEGEND: usize = 12;
/// Points in the strip that shows a whole file's authors.
const STRIP: usize = 200;

#[derive(Deserialize)]
pub struct Directory {
    path: Path,
    after: Option<Path>,
}

pub async fn list(Aimed(client): Aimed, Json(Directory { path, after }): Json<Directory>) -> Answer {
    let (scope, after) = (path.decode(), after.as_ref().map(Path::decode));
    let call = Call::List { scope, recursive: false, after, limit: ENTRIES };
    let page = reply!(client.call(call).await?.reply, List);
    let entries = page
        .items
        .iter()
        .map(|it| json!({"path": Path::of(&it.path), "mode": it.file.map(|(_, mode)| mode)}));
    Ok(Json(json!({"entries": Vec::from_iter(entries), "more": page.more})))
}

#[derive(Deserialize)]
pub struct File {
    path: Path,
    /// The file that the page shows already, which is followed when it moves.
    file: Option<String>,
    /// What the page shows already. If that is still so, the answer is null.
    version: Option<Hash>,
}

pub async fn file(Aimed(client): Aimed, Json(File { path, file, version }): Json<File>) -> Answer {
    let target =
        file.as_deref().map(wire::file_id).transpose()?.map_or(Target::Path(path.decode()), Target::File);
    let blame = client.blame(target, None).await?;
    let view = &blame.view;
    let runs = Vec::from_iter(view.lines.origins.iter().map(|run| (view.source(run.edit), run)));
    let origins = Vec::from_iter(runs.iter().map(|(source, run)| (source.edit, run.start, run.count)));
    let current =
        Hash::of(&codec::encode(&(view.file, &view.entry, view.in_tree, view.open_conflicts, origins)));
    if version == Some(current) {
        return Ok(Json(Value::Null));
    }
    let mut shares = BTreeMap::<Who, u32>::new();
    for (source, run) in &runs {
        *shares.entry(Who::of(source, &blame.authors)).or_default() += run.count;
    }
    let mut shares = Vec::from_iter(shares);
    shares.sort_by_key(|(_, lines)| std::cmp::Reverse(*lines));
    let by_agents: u32 = shares.iter().filter(|(who, _)| who.agent).map(|(_, lines)| lines).sum();
    let step = (view.total_lines as usize).div_ceil(STRIP).max(1);
    let strip = view.authors(&view.lines).step_by(step).map(|source| Who::of(source, &blame.authors));
    Ok(Json(json!({
        "file": view.file.to_string(), "token": blame.token.to_string(), "version": current,
        "path": Path::of(&view.last_entry.path), "in_tree": view.in_tree,
        "mode": view.last_entry.mode, "total": view.total_lines, "bytes": view.lines.text.len(),
        "opaque": wire::opaque(&view.lines), "conflicts": view.open_conflicts,
        "authors": shares.len(), "shares": shares[..shares.len().min(LEGEND)], "by_agents": by_agents,
        "strip": Vec::from_iter(strip), "window": WINDOW, "first": window(&blame),
    })))
}

#[derive(Deserialize)]
pub struct Window {
    file: String,
    token: String,
    start: u32,
}

pub async fn lines(session: Shared, Json(Window { file, token, start }): Json<Window>) -> Answer {
    let (client, target) = (session.client.at(token.parse()?), Target::File(wire::file_id(&file)?));
    Ok(Json(window(&client.blame(target, Some(start..start.saturating_add(WINDOW))).await?)))
}

/// Each line is its text, and a key of `sources`.
fn window(blame: &Blame) -> Value {
    let (mut sources, mut lines) = (BTreeMap::new(), Vec::new());
    for line in blame.lines().take(WINDOW as usize) {
        let next = sources.len();
        lines.push((wire::line(line.text), sources.entry(line.source.edit).or_insert((next, line.source)).0));
    }
    let sources = sources.into_values().map(|(key, source)| {
        (key, json!({"op": source.edit.op, "stamp": source.stamp, "who": Who::of(source, &blame.authors)}))
    });
    json!({"lines": lines, "sources": BTreeMap::from_iter(sources)})
}
