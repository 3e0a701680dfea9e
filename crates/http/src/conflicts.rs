//! Open conflicts, in outline and with their sides.

use axum::Json;
use futures::{StreamExt, TryStreamExt, future};
use ogv_client::{Client, Listing, report};
use ogv_core::api::Target;
use ogv_core::{ConflictId, ConflictKind, OpId, Result, Wanted, WantedConflicts};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::Answer;
use crate::json::{Credit, Page, Place, Text, word};
use crate::query::{Caller, Paging, Params, Scope, When, Which, Within, next_on};

#[derive(Serialize, ToSchema)]
pub struct Conflict {
    pub id: String,
    file: String,
    /// The file's path, or the last that it had.
    path: Text,
    /// Every contested file of a held change.
    paths: Vec<Text>,
    /// How many files a held change has, contested or not.
    files: u32,
    /// `content`, `name`, `deleted_and_edited`, `path_taken`, `equal`, `overruled`, `pending_change` or `held_change`.
    kind: &'static str,
    /// Those in the tree first. An outline of a crowded conflict may have only some.
    contenders: Vec<Contender>,
    /// How many contenders it has.
    total: u32,
    /// `all` if every contender only adds lines, and otherwise `keep`.
    suggested: String,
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
    path: Text,
    /// The first line that stands in this stretch now, counted from 0.
    start: u32,
    /// The line after its last.
    end: u32,
    /// The stretch before the contest. Null for a large or binary file.
    base: Option<Text>,
    /// The stretch with this contender's change. Null for a large or binary file.
    text: Option<Text>,
    /// The stretch as it stands in the tree, which keeping a held contender replaces.
    now: Option<Text>,
    /// Who has written in the stretch since the contest, apart from the contenders.
    rewritten_by: Vec<Credit>,
}

impl From<&report::Conflict> for Conflict {
    fn from(conflict: &report::Conflict) -> Self {
        let side = |side: &report::Side| {
            let [base, text, now] =
                [&side.base, &side.text, &side.now].map(|text| text.as_deref().map(Text::of));
            let (path, rewritten_by) =
                (Text::of(&side.path.0), side.rewritten_by.iter().map(Credit::from).collect());
            Side { path, start: side.start, end: side.end, base, text, now, rewritten_by }
        };
        let contender = |each: &report::Contender| Contender {
            edit: each.edit.to_string(),
            credit: (&each.credit).into(),
            in_tree: each.in_tree,
            message: each.message.clone(),
            proposes: each.proposes.name(),
            place: each.entry.as_ref().map(Place::from),
            sides: each.sides.iter().map(side).collect(),
        };
        Self {
            id: conflict.id.to_string(),
            file: conflict.file.to_string(),
            path: Text::of(&conflict.path.0),
            paths: conflict.paths.iter().map(|path| Text::of(&path.0)).collect(),
            kind: conflict.kind.name(),
            contenders: conflict.contenders.iter().map(contender).collect(),
            files: conflict.files,
            total: conflict.total,
            suggested: word(conflict.suggested),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Whose {
    /// Only what names an edit of yours.
    #[serde(default)]
    mine: bool,
}

impl Whose {
    pub async fn author(&self, client: &Client) -> Result<Option<OpId>> {
        Ok(if self.mine { Some(client.welcome().await?.caller.id) } else { None })
    }
}

/// Those of the conflicts that were found by the path which are meant. `client` is at their cut.
pub async fn conflicts_within(
    client: &Client,
    within: &Within,
    found: &[report::Conflict],
) -> Result<Vec<Conflict>> {
    let mut own = Vec::new();
    // A held change names only one of its files by id.
    if let Some(file) = within.file.filter(|&file| found.iter().any(|it| it.files > 1 && it.file != file)) {
        let wanted = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, ..Wanted::default() };
        own = client.read(Target::File(file), wanted).await?.conflicts;
    }
    let is_meant = |it: &&report::Conflict| {
        let is_rival = matches!(it.kind, ConflictKind::PathTaken | ConflictKind::HeldChange)
            && it.files == 1
            && within.is_at(&it.paths)
            && it.contenders.iter().any(|side| side.in_tree);
        within.has(it.file) || is_rival || own.iter().any(|own| own.id == it.id)
    };
    Ok(found.iter().filter(is_meant).map(Conflict::from).collect())
}

/// Open conflicts, in outline.
#[utoipa::path(get, path = "/v1/conflicts", params(Scope, Whose, Paging, When), responses((status = OK, body = Page<Conflict>)))]
pub async fn conflicts(
    Caller(client): Caller,
    Params(scope): Params<Scope>,
    Params(whose): Params<Whose>,
    Params(paging): Params<Paging>,
) -> Answer<Page<Conflict>> {
    let (client, within) = scope.find(&client).await?;
    let listing = Listing { scope: within.path.clone(), author: whose.author(&client).await? };
    let after = paging.cursor(|cursor| Some(cursor.to_owned()))?;
    let page = client.conflict_page(&listing, after.as_deref(), paging.limit()).await?;
    let items = conflicts_within(&client, &within, &page.conflicts).await?;
    Ok(Json(Page { items, next: next_on(&client, page.next), token: page.token.to_string() }))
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
    let only: Option<ConflictId> = only.conflict.map(|id| id.parse()).transpose()?;
    let (view, token) =
        client.read_with_token(which.target()?, Wanted { lines: Some(0..0), ..Wanted::default() }).await?;
    let (exact, path) = (client.at(token), view.last_entry.path);
    let outlines =
        exact.list_conflicts(Listing { scope: path.clone(), author: None }).try_filter(move |it| {
            let is_here = it.file == view.file || it.path != path && it.paths.contains(&path);
            future::ready(is_here && only.is_none_or(|id| id == it.id))
        });
    let reports = outlines.map_ok(|outline| {
        let exact = exact.clone();
        async move { Ok(Conflict::from(&exact.sides(&outline.seen).await?)) }
    });
    let items = reports.try_buffered(8).boxed().try_collect().await?;
    Ok(Json(Page { items, next: None, token: exact.token().to_string() }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Named {
    /// The conflict's id, or the start of it.
    id: String,
}

#[derive(Serialize, ToSchema)]
pub struct Whole {
    #[serde(flatten)]
    conflict: Conflict,
    /// The whole file, from which to make a merge. Null for a large file.
    text: Option<Text>,
    /// Exactly what was read. A decision passes it as `at`.
    token: String,
}

/// One open conflict, with its sides.
#[utoipa::path(get, path = "/v1/conflict", params(Named, When), responses((status = OK, body = Whole)))]
pub async fn conflict(Caller(client): Caller, Params(Named { id }): Params<Named>) -> Answer<Whole> {
    let found = client.conflict(&id).await?;
    let (text, token) =
        (found.text.as_deref().map(Text::of), found.seen.token.text_read_on(client.branch_name()));
    Ok(Json(Whole { conflict: (&found).into(), text, token }))
}
