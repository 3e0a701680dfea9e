//! The open branches, one with all that a reviewer needs, and what a reviewer can do.

use std::collections::BTreeSet;

use axum::Json;
use futures::{StreamExt, TryStreamExt};
use ogv_client::{BranchAt, BranchFile, BranchSummary, Client};
use ogv_core::api::BranchFilter;
use ogv_core::{FileView, Result, split_lines};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Shared;
use super::diff::Diff;
use crate::wire::{self, Answer, Path, Who};

const PAGE: usize = 200;
const FILES: usize = 20;
/// Of a branch's reviews, tests and needs, and of a file's authors.
const LISTED: usize = 50;

#[derive(Deserialize)]
pub struct Among {
    #[serde(default)]
    prefix: String,
    after: Option<String>,
}

pub async fn branches(session: Shared, Json(Among { prefix, after }): Json<Among>) -> Answer {
    session.client.latest().await?;
    let all = session.client.branches(BranchFilter { prefix, ..BranchFilter::default() }, after);
    let mut branches: Vec<BranchSummary> = all.take(PAGE + 1).try_collect().await?;
    let next = (branches.len() > PAGE).then(|| branches[PAGE - 1].name.clone());
    branches.truncate(PAGE);
    Ok(Json(json!({"branches": branches, "next": next})))
}

#[derive(Deserialize)]
pub struct One {
    name: String,
    /// Later pages of files are read at the first one's cut.
    token: Option<String>,
    #[serde(default)]
    skip: usize,
    /// Only one file, with all its changed lines in full.
    #[serde(default)]
    whole: bool,
}

pub async fn branch(session: Shared, Json(One { name, token, skip, whole }): Json<One>) -> Answer {
    let client = session.client.at(match token {
        Some(token) => token.parse()?,
        None => session.client.latest().await?,
    });
    let at = client.following(&name)?.branch_at().await?;
    let mut report = at.report().await?;
    let files = std::mem::take(&mut report.files);
    let mut shown = Vec::new();
    for file in files.iter().skip(skip).take(if whole { 1 } else { FILES }) {
        shown.push(describe(&client, &at, file, Diff::new(whole)).await?);
    }
    report.needs.truncate(LISTED);
    report.reviews.drain(..report.reviews.len().saturating_sub(LISTED));
    report.tests.drain(..report.tests.len().saturating_sub(LISTED));
    let mut json = json!(report);
    json["files"] = shown.into();
    json["total"] = files.len().into();
    Ok(Json(json))
}

/// A file's changed lines, and who wrote those that it adds.
async fn describe(client: &Client, at: &BranchAt, file: &BranchFile, mut diff: Diff) -> Result<Value> {
    let (base, laid) = at.laid().await?;
    let old = base.file(file.file).filter(|_| file.before.is_some());
    let new = laid.view(file.file).filter(|view| view.entry.as_ref().is_some_and(|it| !it.is_note()));
    let mut added = Vec::new();
    let [before, after] = [old, new].map(as_shown);
    let lines = [&before, &after].map(|text| Vec::from_iter(split_lines(text)));
    for (sign, [was, is]) in ogv_client::in_context(&before, &after) {
        match sign {
            '@' => diff.push('@', None, b""),
            ' ' => diff.numbered(' ', is, &lines[1][is..=is]),
            '-' => diff.extend('-', &lines[0][was..=was]),
            _ => (diff.extend('+', &lines[1][is..=is]), added.push(is)).0,
        }
    }
    let mut who = BTreeSet::new();
    if let Some(view) = new {
        let authors = client.authors_of(view).await?;
        let writers = Vec::from_iter(view.authors(&view.lines));
        who.extend(added.iter().filter_map(|&line| Some(Who::of(writers.get(line)?, &authors))));
    }
    let [was, is] = [&file.before, &file.after].map(|entry| entry.as_ref().map(|it| it.mode));
    Ok(json!({
        "path": Path::of(&file.path), "change": file.change(), "from": file.from().map(Path::of), "conflict": file.conflict,
        "mode": is.filter(|&mode| mode != was.unwrap_or(ogv_core::Mode::File)),
        "who": Vec::from_iter(who.into_iter().take(LISTED)), "diff": diff,
    }))
}

/// What has no lines is one line that says so.
fn as_shown(view: Option<&FileView>) -> Vec<u8> {
    let Some(FileView { lines, .. }) = view else { return Vec::new() };
    wire::opaque(lines).map_or_else(|| lines.text.to_vec(), |words| (words + "\n").into_bytes())
}

#[derive(Deserialize)]
pub struct Verdict {
    name: String,
    /// The one that was on show.
    state: String,
    #[serde(default)]
    approves: bool,
    #[serde(default)]
    message: String,
}

pub async fn review(
    session: Shared,
    Json(Verdict { name, state, approves, message }): Json<Verdict>,
) -> Answer {
    Ok(Json(json!({"op": session.client.review(&name, approves, Some(&state), &message).await?.op})))
}

pub async fn submit(session: Shared, Json(Verdict { name, state, .. }): Json<Verdict>) -> Answer {
    Ok(Json(json!({"op": session.client.apart().submit_branch(&name, Some(&state), "").await?.op})))
}
