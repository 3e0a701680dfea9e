//! Files, listings and changes.

use axum::Json;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use ogv_client::{reply, report};
use ogv_core::api::{Call, Changed};
use ogv_core::{EditId, Fate, RepoPath, Result, Wanted};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::{Answer, Failure};
use crate::json::{Credit, Page, Place, Text, word};
use crate::query::{Caller, Paging, Params, Scope, When, Which, next_on};
use crate::reach::Lister;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Part {
    /// The first line to give, counted from 0.
    start: Option<u32>,
    /// The line to stop before.
    end: Option<u32>,
    /// Operations, with commas between them, whose edits of this file are reported in `fates`.
    fates: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct File {
    /// Its id, which stays the same when it is moved.
    file: String,
    /// Null if it is deleted.
    place: Option<Place>,
    /// False if it is deleted, or another file has a better claim to its path.
    in_tree: bool,
    total_lines: u32,
    /// The number of the first line of `text`, counted from 0.
    start: u32,
    /// Null for a large or binary file, which counts as one line: get it from `/v1/raw`.
    text: Option<Text>,
    /// Who wrote `text`, in order.
    authors: Vec<Run>,
    open_conflicts: u32,
    fates: Vec<EditFate>,
    /// Exactly what was read. A change to this file passes it as `at`.
    token: String,
}

/// Consecutive lines from one edit.
#[derive(Serialize, ToSchema)]
struct Run {
    lines: u32,
    #[serde(flatten)]
    credit: Credit,
}

#[derive(Serialize, ToSchema)]
struct EditFate {
    edit: String,
    /// `applied`; `open`, in `conflict`; `settled`, by the decision `by`; or `quiet`, as it repeats or was
    /// overruled by `by`; or `withdrawn` by its author.
    fate: &'static str,
    conflict: Option<String>,
    by: Option<String>,
}

fn edit_fate((edit, fate): &(EditId, Fate)) -> EditFate {
    let (fate, conflict, by) = match fate {
        Fate::Applied => ("applied", None, None),
        Fate::Withdrawn => ("withdrawn", None, None),
        Fate::Open(conflict) | Fate::Pending(conflict) => ("open", Some(conflict.to_string()), None),
        Fate::Settled(by) => ("settled", None, Some(by.to_string())),
        Fate::Quiet(by) => ("quiet", None, Some(by.to_string())),
    };
    EditFate { edit: edit.to_string(), fate, conflict, by }
}

/// A file's lines, and who wrote each.
#[utoipa::path(get, path = "/v1/file", params(Which, Part, When), responses((status = OK, body = File)))]
pub async fn file(
    Caller(client): Caller,
    Params(which): Params<Which>,
    Params(part): Params<Part>,
) -> Answer<File> {
    let fates = part.fates.iter().flat_map(|ops| ops.split(',')).map(str::parse).collect::<Result<_>>()?;
    let lines = part.start.or(part.end).map(|_| part.start.unwrap_or(0)..part.end.unwrap_or(u32::MAX));
    let (view, token) =
        client.read_with_token(which.target()?, Wanted { lines, fates, ..Wanted::default() }).await?;
    let authors = client.authors_of(&view).await?;
    let runs = view.lines.origins.iter().map(|run| Run {
        lines: run.count,
        credit: (&report::Credit::of(view.source(run.edit), &authors)).into(),
    });
    Ok(Json(File {
        file: view.file.to_string(),
        place: view.entry.as_ref().map(Place::from),
        in_tree: view.in_tree,
        total_lines: view.total_lines,
        start: view.first_line,
        text: view.lines.blob.is_none().then(|| Text::of(&view.lines.text)),
        authors: runs.collect(),
        open_conflicts: view.open_conflicts,
        fates: view.fates.iter().map(edit_fate).collect(),
        token: token.text_read_on(client.branch_name()),
    }))
}

/// A file's bytes, of any size.
///
/// If a large file fails its hash, the answer stops short of its `Content-Length`.
#[utoipa::path(get, path = "/v1/raw", params(Which, When), responses(
    (status = OK, content_type = "application/octet-stream", headers(("ogv-token" = String, description = "Exactly what was read.")))
))]
pub async fn raw(Caller(client): Caller, Params(which): Params<Which>) -> Result<Response, Failure> {
    let (view, token) = client.read_with_token(which.target()?, Wanted::default()).await?;
    let (size, body) = match &view.lines.blob {
        Some(blob) => (blob.size, Body::from_stream(client.with_retries().blob(blob))),
        None => (view.lines.text.len() as u64, Body::from(view.lines.text)),
    };
    let inert =
        [(header::CONTENT_TYPE, "application/octet-stream"), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")];
    Ok((
        inert,
        [("content-length", size.to_string()), ("ogv-token", token.text_read_on(client.branch_name()))],
        body,
    )
        .into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Depth {
    /// Lists every file beneath. Otherwise a directory is one item.
    #[serde(default)]
    recursive: bool,
}

#[derive(Serialize, ToSchema)]
pub struct Item {
    path: Text,
    /// `directory`, `file`, `executable` or `symlink`.
    mode: String,
    /// Null for a directory.
    file: Option<String>,
}

/// What is in a directory, in byte order of path.
#[utoipa::path(get, path = "/v1/list", params(Scope, Depth, Paging, When), responses((status = OK, body = Page<Item>)))]
pub async fn list(
    Lister(client): Lister,
    Params(scope): Params<Scope>,
    Params(Depth { recursive }): Params<Depth>,
    Params(paging): Params<Paging>,
) -> Answer<Page<Item>> {
    let after = paging.cursor(|cursor| hex::decode(cursor).ok().map(RepoPath::new))?;
    let (client, within) = scope.find(&client).await?;
    if within.is_gone {
        return Ok(Json(Page {
            items: Vec::new(),
            next: None,
            token: client.token().text_read_on(client.branch_name()),
        }));
    }
    let response =
        client.call(Call::List { scope: within.path, recursive, after, limit: paging.limit() }).await?;
    let page = reply!(response.reply, List);
    let items = page.items.iter().map(|listed| Item {
        path: Text::of(&listed.path.0),
        mode: listed.file.map_or("directory".into(), |(_, mode)| word(mode)),
        file: listed.file.map(|(file, _)| file.to_string()),
    });
    let next = page.items.last().filter(|_| page.more).map(|last| hex::encode(&last.path.0));
    Ok(Json(Page {
        items: items.collect(),
        next: next_on(&client, next),
        token: response.token.text_read_on(client.branch_name()),
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// The token to compare with.
    pub since: String,
    /// Waits up to a few seconds for anything new. To watch, repeat with each answer's `token` as `since`.
    #[serde(default)]
    pub wait: bool,
}

#[derive(Serialize, ToSchema)]
pub struct ChangedFile {
    file: String,
    /// Null if it was not in the tree at `since`.
    before: Option<Place>,
    /// Null if it is not in the tree now.
    after: Option<Place>,
    /// From `/v1/watch` only: who changed it, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ops: Vec<Credit>,
}

impl From<&Changed> for ChangedFile {
    fn from(Changed { file, before, after }: &Changed) -> Self {
        let [before, after] = [before, after].map(|entry| entry.as_ref().map(Place::from));
        Self { file: file.to_string(), before, after, ops: Vec::new() }
    }
}

/// The files that may differ from what they were at a token.
#[utoipa::path(get, path = "/v1/changes", params(Since, Scope, Paging, When), responses((status = OK, body = Page<ChangedFile>)))]
pub async fn changes(
    Caller(client): Caller,
    Params(Since { since, wait }): Params<Since>,
    Params(scope): Params<Scope>,
    Params(paging): Params<Paging>,
) -> Answer<Page<ChangedFile>> {
    let (since, after) = (since.parse()?, paging.file_cursor()?);
    client.observe(&since)?;
    if wait && after.is_none() {
        client.wait().await?;
    }
    let (client, within) = scope.find_since(&client, &since).await?;
    let response = client
        .call(Call::Changed { since, scope: within.path.clone(), after, limit: paging.limit() })
        .await?;
    let page = reply!(response.reply, Changed);
    let items = page.items.iter().filter(|it| within.has(it.file)).map(ChangedFile::from);
    let next = page.items.last().filter(|_| page.more).map(|last| last.file.to_string());
    Ok(Json(Page {
        items: items.collect(),
        next: next_on(&client, next),
        token: response.token.text_read_on(client.branch_name()),
    }))
}
