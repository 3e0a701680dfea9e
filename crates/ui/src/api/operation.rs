//! One operation: who made it and why, its lines, and what became of them.

use axum::Json;
use ogv_client::{Telling, Told, ToldEdit};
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
    /// Its edits come first.
    file: Option<String>,
    #[serde(default)]
    skip: usize,
}

pub async fn operation(session: Shared, Json(Query { id, file, skip }): Json<Query>) -> Answer {
    let (first, edits) = (file.as_deref().map(wire::file_id).transpose()?, skip..skip.saturating_add(EDITS));
    let told = session.client.tell(&id, Telling { with_lines: true, first, edits }).await?;
    let Told { credit, mut message, mut labels, parents, purpose, part_of, total, edits, .. } = told;
    // The parts of a large import have neither.
    if let Some(whole) = part_of {
        let whole = session.client.operation(whole).await?.op;
        (message, labels) = (whole.message, whole.labels);
    }
    let edit = |ToldEdit { file, path, what, fate, hunks }: &ToldEdit| {
        let (mut diff, mut done) = (Diff::default(), None);
        for hunk in hunks {
            let line = hunk.line.map(|line| line as usize);
            if line.is_none() || line.map(|line| line - hunk.above.len()) != done {
                diff.push('@', None, b"");
            }
            match line {
                _ if hunk.is_binary() => diff.push('!', None, b"Binary data"),
                Some(line) => {
                    let end = line + hunk.added.len();
                    diff.numbered(' ', line - hunk.above.len(), &hunk.above);
                    diff.extend('-', &hunk.removed);
                    diff.extend('+', &hunk.added);
                    diff.numbered(' ', end, &hunk.below);
                    done = Some(end + hunk.below.len());
                }
                None => [('-', &hunk.removed), ('+', &hunk.added)]
                    .into_iter()
                    .for_each(|(sign, lines)| diff.extend(sign, lines)),
            }
        }
        json!({"file": file.to_string(), "path": Path::of(path), "what": what, "fate": fate, "diff": diff})
    };
    Ok(Json(json!({
        "id": credit.op, "who": Who::from(&credit), "stamp": credit.stamp, "message": wire::line(message.as_bytes()),
        "labels": labels, "part_of": part_of, "purpose": purpose, "parents": parents[..parents.len().min(PARENTS)], "parent_count": parents.len(),
        "total": total, "edits": Vec::from_iter(edits.iter().map(edit)),
    })))
}
