//! The open conflicts in outline, and one with its sides.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::Json;
use ogv_client::Rewrite;
use ogv_client::report::{Conflict, Contender, Proposes, Side};
use ogv_client::{Choice, Listing, Seen};
use ogv_core::{Hash, codec, split_lines};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Aimed;
use super::diff::Diff;
use crate::wire::{self, Answer, Path, Who};

const PAGE: u32 = 100;
const CONFLICTS_IN_FILE: usize = 20;
const NAMED: usize = 2;
const CONTENDERS: usize = 12;
/// The largest file that the page offers to merge by hand.
const MERGE_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
pub struct Scope {
    #[serde(default)]
    path: Path,
    after: Option<String>,
}

pub async fn conflicts(Aimed(client): Aimed, Json(Scope { path, after }): Json<Scope>) -> Answer {
    let page =
        client.conflict_page(&Listing { scope: path.decode(), author: None }, after.as_deref(), PAGE).await?;
    let mut files: BTreeMap<Path, Vec<&Conflict>> = BTreeMap::new();
    page.conflicts
        .iter()
        .for_each(|conflict| files.entry(Path::of(&conflict.path)).or_default().push(conflict));
    let mut files = Vec::from_iter(files);
    files.sort_by_key(|(_, all)| Reverse(all.len()));
    let files = files.into_iter().map(|(path, all)| {
        let conflicts = all.iter().take(CONFLICTS_IN_FILE).map(|conflict| {
            let who =
                Vec::from_iter(conflict.contenders.iter().take(NAMED).map(|each| Who::from(&each.credit)));
            json!({"id": conflict.id, "contenders": conflict.total, "who": who})
        });
        json!({"path": path, "open": all.len(), "conflicts": Vec::from_iter(conflicts)})
    });
    Ok(Json(json!({"files": Vec::from_iter(files), "next": page.next})))
}

#[derive(Deserialize)]
pub struct One {
    /// Or the start of it.
    id: String,
    /// Later pages of contenders are read at the first one's cut.
    seen: Option<Seen>,
    #[serde(default)]
    skip: usize,
}

pub async fn conflict(Aimed(client): Aimed, Json(One { id, seen, skip }): Json<One>) -> Answer {
    let conflict =
        if let Some(seen) = seen { client.sides_as_seen(&seen).await? } else { client.conflict(&id).await? };
    let mut shown = Vec::from_iter(&conflict.contenders);
    shown.sort_by_key(|each| (!each.in_tree, each.credit.stamp));
    let mut contenders = Vec::new();
    for each in shown.into_iter().skip(skip).take(CONTENDERS) {
        let mut diff = sides(&conflict, each);
        // What is at stake is a whole file.
        if conflict.kind.track().is_none() && each.sides.is_empty() && each.proposes != Proposes::Delete {
            let whole = client.contenders_file(&conflict.seen, each.edit).await?;
            whole.iter().for_each(|text| diff.compare(&[], text, [None; 2]));
        }
        contenders.push(json!({
            "edit": each.edit.to_string(), "op": each.credit.op, "who": Who::from(&each.credit), "stamp": each.credit.stamp,
            "message": wire::line(each.message.as_deref().unwrap_or_default().as_bytes()), "labels": each.labels,
            "in_tree": each.in_tree, "rewritten": each.is_rewritten(),
            "words": each.does, "diff": diff, "can_keep": each.proposes != Proposes::Malformed,
        }));
    }
    let text = conflict
        .with_unopposed()
        .filter(|text| conflict.paths.len() == 1 && text.len() <= MERGE_BYTES && !text.contains(&0));
    let refusal = async |choice| match client.plan_decision(&conflict.seen, choice).await {
        Err(error) if error.retryable() => Err(error),
        planned => Ok(planned.err().map(|error| error.to_string())),
    };
    let cannot_merge = match &text {
        Some(text) => refusal(Choice::File(text.clone().into())).await?,
        None => None,
    };
    // All that a merge is typed on. One that was typed on anything else could undo what its author has not seen.
    let standing = Vec::from_iter(conflict.contenders.iter().map(|each| (each.edit, each.in_tree)));
    let version = Hash::of(&codec::encode(&(&conflict.text, standing)));
    Ok(Json(json!({
        "sides_are_crlf": sides_are_crlf(&conflict), "version": version, "cannot_merge": cannot_merge,
        "id": conflict.id, "seen": conflict.seen, "path": Path::of(&conflict.path), "kind": conflict.kind.name(), "over": conflict.kind.dispute(),
        "paths": Vec::from_iter(conflict.paths.iter().map(Path::of)), "files": conflict.files, "suggested": conflict.suggested,
        "total": conflict.contenders.len(), "contenders": contenders, "rewrites": rewrites(&conflict),
        "text": text.and_then(|text| String::from_utf8(text).ok()),
        "line": conflict.contenders.last().and_then(|each| Some(conflict.contested_first(each).first()?.start)),
        "cannot_keep_all": refusal(Choice::All).await?,
    })))
}

fn sides_are_crlf(conflict: &Conflict) -> bool {
    let sides = conflict.contenders.iter().flat_map(|each| &each.sides).filter(|it| it.path == conflict.path);
    let mut lines = sides.flat_map(|it| it.base.iter().chain(&it.text)).flat_map(|text| split_lines(text));
    lines.find(|line| line.ends_with(b"\n")).is_some_and(|line| line.ends_with(b"\r\n"))
}

fn sides(conflict: &Conflict, contender: &Contender) -> Diff {
    let (mut diff, mut done) = (Diff::default(), 0);
    let sides = conflict.contested_first(contender);
    for (index, side) in sides.iter().enumerate() {
        let follows = |earlier: &Side, later: &Side| earlier.path == later.path && earlier.end <= later.start;
        let next = sides.get(index + 1).filter(|next| follows(side, next));
        if index == 0 || !follows(sides[index - 1], side) {
            done = 0;
            if conflict.files > 1 {
                diff.push('#', None, side.path.as_bytes());
            }
        }
        let (above, start) = (Vec::from_iter(split_lines(&side.above)), side.start as usize);
        if start - above.len() > done && done > 0 || done == 0 && conflict.files == 1 {
            diff.push('@', None, b"");
        }
        let above = &above[above.len().saturating_sub(start.saturating_sub(done))..];
        diff.numbered(' ', start - above.len(), above);
        let [base, text] = [&side.base, &side.text].map(|text| text.as_deref().unwrap_or_default());
        diff.compare(base, text, side.opaque);
        let room = next.map_or(usize::MAX, |next| next.start.saturating_sub(side.end) as usize);
        let below = Vec::from_iter(split_lines(&side.below).take(room));
        diff.numbered(' ', side.end as usize, &below);
        done = side.end as usize + below.len();
    }
    diff
}

/// What others have written in the contested lines since.
fn rewrites(conflict: &Conflict) -> Vec<Value> {
    let describe = |Rewrite { side, replaced, .. }| {
        let (mut diff, is_deleted) = (Diff::default(), side.start == side.end);
        if conflict.files > 1 {
            diff.push('#', None, side.path.as_bytes());
        }
        diff.numbered(
            ' ',
            side.start as usize,
            &Vec::from_iter(split_lines(side.now.as_deref().unwrap_or_default())),
        );
        let by =
            side.rewritten_by.iter().take(CONTENDERS).map(|by| json!({"op": by.op, "who": Who::from(by)}));
        json!({"by": Vec::from_iter(by), "deleted": is_deleted, "stays": replaced.is_empty(), "diff": diff})
    };
    conflict.rewrites().into_iter().take(CONTENDERS).map(describe).collect()
}
