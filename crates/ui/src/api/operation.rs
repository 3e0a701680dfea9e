//! One operation: who made it and why, its lines, and what became of them.

use axum::Json;
use futures::future::try_join_all;
use ogv_client::Tracer;
use ogv_core::api::Target;
use ogv_core::{Body, Edit, EditId, Fate, Signed, Wanted};
use serde::Deserialize;
use serde_json::json;

use super::Shared;
use super::diff::Diff;
use crate::wire::{self, Answer, Path, Who};

const EDITS: usize = 20;
const PARENTS: usize = 40;

#[derive(Deserialize)]
pub struct Query {
    /// Or the start of it.
    id: String,
    #[serde(default)]
    skip: usize,
}

pub async fn operation(session: Shared, Json(Query { id, skip }): Json<Query>) -> Answer {
    let client = &session.client;
    let Signed { id, op, .. } = client.operation(client.find(&id).await?).await?;
    let grant = if matches!(op.body, Body::Genesis { .. }) { id } else { op.author };
    let who = Who::new(client.authors([grant]).await?.get(grant), op.vouched.as_deref());
    let numbered = (0..).zip(op.edits()).skip(skip).take(EDITS);
    let edits = Vec::from_iter(numbered.map(|(index, edit)| (EditId { op: id, index }, edit)));
    let reads = Vec::from_iter(edits.iter().map(|(own, edit)| {
        let wanted = Wanted { lines: Some(0..0), fates: vec![id], ..Wanted::default() };
        client.read(Target::File(edit.file(*own)), wanted)
    }));
    let (mut tracer, mut told) = (Tracer::new(client), Vec::new());
    for (view, (own, edit)) in try_join_all(reads).await?.into_iter().zip(edits) {
        let mut diff = Diff::default();
        for hunk in tracer.hunks(edit).await? {
            diff.push('@', None, b"");
            if hunk.is_binary() {
                diff.push('!', None, b"Binary data");
            } else {
                diff.extend('-', &hunk.removed);
                diff.extend('+', &hunk.added);
            }
        }
        let fate = view.fates.iter().find(|each| each.0 == own).map_or(Fate::Applied, |each| each.1);
        let (name, settles) = match edit {
            Edit::Create { entry, .. } => (Some(json!(Path::of(&entry.path))), &[][..]),
            Edit::Content { settles, .. } => (None, &settles[..]),
            Edit::Name { change, settles, .. } => {
                let path =
                    |it: &ogv_core::Rename| json!(it.entry.as_ref().map(|entry| Path::of(&entry.path)));
                (change.as_ref().map(path), &settles[..])
            }
        };
        told.push(json!({
            "file": view.file.to_string(), "path": Path::of(&view.last_entry.path), "fate": fate, "diff": diff,
            "creates": matches!(edit, Edit::Create { .. }), "names": name.is_some(), "name": name,
            "settles": Vec::from_iter(settles.iter().take(PARENTS).map(|edit| edit.op)),
        }));
    }
    let purpose = match &op.body {
        Body::Publish(parts) => {
            Some(format!("Publishes a large change, which is in {} parents", parts.len()))
        }
        _ => op.purpose(),
    };
    Ok(Json(json!({
        "id": id, "who": who, "stamp": op.stamp, "message": wire::line(op.message.as_bytes()), "labels": op.labels,
        "purpose": purpose, "parents": op.parents[..op.parents.len().min(PARENTS)], "parent_count": op.parents.len(),
        "total": op.edits().len(), "edits": told,
    })))
}
