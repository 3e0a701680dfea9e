//! The log, and single operations.

use std::collections::BTreeMap;

use axum::Json;
use futures::TryStreamExt;
use ogv_client::{Client, Search};
use ogv_core::api::OpKind;
use ogv_core::{FileId, OpId, RepoPath, Result};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::{Answer, malformed};
use crate::json::{Page, Text, strings, to_base64};
use crate::query::{Caller, Paging, Params, Scope, When, Within, next_on};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Conditions {
    /// The signer's name, `SPONSOR/NAME` or public key, or the name that was vouched for.
    author: Option<String>,
    /// `KEY=VALUE`.
    label: Option<String>,
    /// The earliest stamp, in milliseconds since 1970.
    from: Option<u64>,
    /// The stamp to stop before.
    until: Option<u64>,
    /// A token or a tag. Only the operations that it lacks are listed.
    since: Option<String>,
}

impl Conditions {
    async fn search(self, client: &Client, within: Within, after: Option<OpId>) -> Result<Search> {
        let label = self
            .label
            .as_deref()
            .map(|label| label.split_once('=').ok_or_else(|| malformed("give a label as KEY=VALUE")));
        Ok(Search {
            labels: label.transpose()?.into_iter().map(|(key, value)| (key.into(), value.into())).collect(),
            author: self.author,
            stamps: Search::between(self.from, self.until),
            scope: if within.file.is_some() { RepoPath::default() } else { within.path },
            file: within.file,
            after,
            with_carriers: true,
            ..client.search_since(self.since.as_deref()).await?
        })
    }
}

#[derive(Serialize, ToSchema)]
pub struct Summary {
    op: String,
    /// The signer's name.
    signer: String,
    /// Who the signer says wrote it, for imported history.
    vouched: Option<String>,
    parents: Vec<String>,
    stamp: u64,
    message: String,
    labels: BTreeMap<String, String>,
    files: Vec<Touched>,
}

#[derive(Serialize, ToSchema)]
struct Touched {
    file: String,
    /// Its path, or the last that it had.
    path: Text,
}

fn touched(files: impl IntoIterator<Item = (FileId, RepoPath)>) -> Vec<Touched> {
    files
        .into_iter()
        .map(|(file, path)| Touched { file: file.to_string(), path: Text::of(&path.0) })
        .collect()
}

#[derive(Serialize, ToSchema)]
pub struct Logged {
    #[serde(flatten)]
    summary: Summary,
    /// `edits`, `decision`, `staged`, `publish`, `grant`, `revoke`, `tag`, `protect` or `genesis`.
    #[schema(value_type = String)]
    kind: OpKind,
    /// It came too late or its condition failed, so it has changed nothing and is in no conflict.
    withdrawn: bool,
}

/// Operations, newest first.
///
/// A file is followed across renames.
#[utoipa::path(get, path = "/v1/log", params(Scope, Conditions, Paging, When), responses((status = OK, body = Page<Logged>)))]
pub async fn log(
    Caller(client): Caller,
    Params(scope): Params<Scope>,
    Params(conditions): Params<Conditions>,
    Params(paging): Params<Paging>,
) -> Answer<Page<Logged>> {
    let search = conditions
        .search(&client, scope.find(&client).await?.1, paging.cursor(|cursor| cursor.parse().ok())?)
        .await?;
    let exact = client.snapshot().await?;
    let logged = |ogv_client::Logged { credit, kind, message, labels, parents, files, withdrawn }| {
        let (op, vouched) =
            (credit.op.to_string(), credit.vouched_by.as_ref().map(|_| credit.author.clone()));
        let (signer, parents, files) =
            (credit.vouched_by.unwrap_or(credit.author), strings(parents), touched(files));
        Logged {
            summary: Summary { op, signer, vouched, parents, stamp: credit.stamp, message, labels, files },
            kind,
            withdrawn,
        }
    };
    let (items, more) = paging.take(exact.search_log(search).map_ok(logged)).await?;
    let next = items.last().filter(|_| more).map(|last| last.summary.op.clone());
    Ok(Json(Page { items, next: next_on(&client, next), token: exact.token().to_string() }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Prefix {
    /// The operation's id, or a unique prefix of at least two digits.
    id: String,
}

#[derive(Serialize, ToSchema)]
pub struct Operation {
    #[serde(flatten)]
    summary: Summary,
    /// Its encoding and signature, in Base64.
    bytes: String,
    token: String,
}

/// One operation.
#[utoipa::path(get, path = "/v1/operation", params(Prefix, When), responses((status = OK, body = Operation)))]
pub async fn operation(Caller(client): Caller, Params(Prefix { id }): Params<Prefix>) -> Answer<Operation> {
    let shown = client.show(&id).await?;
    let ogv_core::Operation { vouched, parents, stamp, message, labels, .. } = shown.signed.op;
    let (op, signer, files) = (shown.signed.id.to_string(), shown.author.grant.name, touched(shown.paths));
    let summary = Summary { op, signer, vouched, parents: strings(parents), stamp, message, labels, files };
    Ok(Json(Operation { summary, bytes: to_base64(&shown.signed.bytes), token: client.token().to_string() }))
}
