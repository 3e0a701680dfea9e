//! Open conflicts, in outline and with their sides.

use std::collections::BTreeMap;

use axum::Json;
use ogv_client::{Authors, reply};
use ogv_core::api::Call;
use ogv_core::{FileView, OpId, Proposal, Signed};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::Answer;
use crate::json::{Credit, Page, Place, Text};
use crate::query::{Caller, Paging, Params, Scope, When, Which};

#[derive(Serialize, ToSchema)]
pub struct Conflict {
    id: String,
    file: String,
    /// The file's path, or the last that it had.
    path: Text,
    /// `content`, `name`, `deleted_and_edited` or `path_taken`.
    kind: &'static str,
    /// Those in the tree first.
    contenders: Vec<Contender>,
}

#[derive(Serialize, ToSchema)]
struct Contender {
    /// What a decision names to keep this one.
    edit: String,
    #[serde(flatten)]
    credit: Credit,
    in_tree: bool,
    /// Null in an outline.
    message: Option<String>,
    /// `lines`, `name`, `delete`, `drop` (a decision against another edit), `malformed`, or `omitted`
    /// where the answer would grow too large.
    proposes: &'static str,
    /// With `name`, where it would put the file.
    place: Option<Place>,
    /// With `lines`, each stretch that it changes. Empty in an outline.
    sides: Vec<Side>,
}

#[derive(Serialize, ToSchema)]
struct Side {
    /// The first line that stands in this stretch now, counted from 0.
    start: u32,
    /// The line after its last.
    end: u32,
    /// The stretch before the contest. Null for a large or binary file.
    base: Option<Text>,
    /// The stretch with this contender's change. Null for a large or binary file.
    text: Option<Text>,
}

fn describe(view: &FileView, authors: &Authors, operations: &BTreeMap<OpId, Signed>) -> Vec<Conflict> {
    let text = |lines: &ogv_core::Lines| lines.blob.is_none().then(|| Text::of(&lines.text));
    let side = |side: &ogv_core::Side| Side {
        start: side.at.start,
        end: side.at.end,
        base: text(&side.base),
        text: text(&side.lines),
    };
    let contender = |contender: &ogv_core::Contender| {
        let source = view.source(contender.source);
        let (proposes, place, sides) = match &contender.proposal {
            Proposal::Hunks(sides) => ("lines", None, sides.iter().map(side).collect()),
            Proposal::Name(Some(entry)) => ("name", Some(entry.into()), Vec::new()),
            Proposal::Name(None) => ("delete", None, Vec::new()),
            Proposal::Drop => ("drop", None, Vec::new()),
            Proposal::Malformed => ("malformed", None, Vec::new()),
            Proposal::Omitted => ("omitted", None, Vec::new()),
        };
        let message = operations.get(&source.edit.op).map(|signed| signed.op.message.clone());
        let (edit, credit) = (source.edit.to_string(), Credit::of(source, authors));
        Contender { edit, credit, in_tree: contender.in_tree, message, proposes, place, sides }
    };
    let conflict = |conflict: &ogv_core::Conflict| Conflict {
        id: conflict.id.to_string(),
        file: view.file.to_string(),
        path: Text::of(&view.last_entry.path.0),
        kind: conflict.kind.name(),
        contenders: conflict.contenders.iter().map(contender).collect(),
    };
    view.conflicts.iter().map(conflict).collect()
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Whose {
    /// Only the files in which a conflict names an edit of yours.
    #[serde(default)]
    mine: bool,
}

/// Open conflicts, in outline.
///
/// `limit` counts files.
#[utoipa::path(get, path = "/v1/conflicts", params(Scope, Whose, Paging, When), responses((status = OK, body = Page<Conflict>)))]
pub async fn conflicts(
    Caller(client): Caller,
    Params(scope): Params<Scope>,
    Params(Whose { mine }): Params<Whose>,
    Params(paging): Params<Paging>,
) -> Answer<Page<Conflict>> {
    let author = if mine { Some(client.welcome().await?.caller.id) } else { None };
    let call =
        Call::Conflicts { scope: scope.path(), author, after: paging.file_cursor()?, limit: paging.limit() };
    let response = client.call(call).await?;
    let (page, mut items) = (reply!(response.reply, Conflicts), Vec::new());
    for file in &page.items {
        items.extend(describe(&file.view, &client.authors_of(&file.view).await?, &BTreeMap::new()));
    }
    let next = page.items.last().filter(|_| page.more).map(|last| last.view.file.to_string());
    Ok(Json(Page { items, next, token: response.token.to_string() }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Only {
    /// Only the conflict with this id.
    conflict: Option<String>,
}

/// One file's open conflicts, with the base, each side and its message.
#[utoipa::path(get, path = "/v1/sides", params(Which, Only, When), responses((status = OK, body = Page<Conflict>)))]
pub async fn sides(
    Caller(client): Caller,
    Params(which): Params<Which>,
    Params(only): Params<Only>,
) -> Answer<Page<Conflict>> {
    let found = client.conflicts(which.target()?, only.conflict.map(|id| id.parse()).transpose()?).await?;
    let items = describe(&found.view, &found.authors, &found.operations);
    Ok(Json(Page { items, next: None, token: found.token.to_string() }))
}
