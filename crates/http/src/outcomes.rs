//! What became of a change, and news as it happens.

use std::time::Duration;

use axum::Json;
use ogv_client::{Bookmark, Happened, Landed, Watching};
use ogv_core::ConflictId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::conflicts::{Conflict, Whose, conflicts_within};
use crate::error::Answer;
use crate::files::{ChangedFile, Since};
use crate::json::{Credit, Text, strings, word};
use crate::query::{Caller, Params, Scope, When, Within};

/// Shorter than the time for which clients and proxies commonly wait for an answer.
const WAIT: Duration = Duration::from_secs(20);

#[derive(Serialize, ToSchema)]
pub struct Outcome {
    /// False of a draft, and of a change whose `if_unchanged` did not hold. Then `files` are those that had changed.
    saved: bool,
    /// Whether any of it is out of the tree: waiting in a conflict, dropped, or replaced by a merge by hand.
    held: bool,
    /// The ids of the open conflicts that name it, whether it is in the tree or held.
    conflicts: Vec<String>,
    /// Past 64 files, only those with a conflict.
    files: Vec<FileOutcome>,
    /// Of a draft: what it was asked to do, and cannot.
    left: Vec<Left>,
    /// Of a draft of a decision or an undo: whose lines it takes out of the tree.
    removed: Vec<Lost>,
    /// And whose held lines it gives up.
    dropped: Vec<Lost>,
    token: String,
}

#[derive(Serialize, ToSchema)]
struct FileOutcome {
    path: Text,
    /// `applied`, `held`, `settled` or `quiet`.
    fate: &'static str,
    /// Why it is out of the tree.
    reason: Option<String>,
    /// The decision that has merged the file by hand. Only the file shows what is left of the edit.
    merged_in: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Left {
    path: Text,
    /// Counted from 0.
    line: Option<u32>,
    reason: String,
}

/// Some lines of one operation, in one file.
#[derive(Serialize, ToSchema)]
struct Lost {
    path: Text,
    lines: u32,
    #[serde(flatten)]
    credit: Credit,
}

impl From<Landed> for Outcome {
    fn from(Landed { saved, held, conflicts, files, left, removed, dropped, token, .. }: Landed) -> Self {
        let file = |it: ogv_client::Outcome| FileOutcome {
            path: Text::of(&it.path.0),
            fate: it.fate.name(),
            reason: it.reason(),
            merged_in: it.merged_in.map(|op| op.to_string()),
        };
        let left =
            left.into_iter().map(|it| Left { path: Text::of(&it.path.0), line: it.line, reason: it.reason });
        let lost = |it: ogv_client::Lost| Lost {
            path: Text::of(&it.path.0),
            lines: it.lines,
            credit: (&it.credit).into(),
        };
        let [removed, dropped] = [removed, dropped].map(|all| all.into_iter().map(lost).collect());
        let (files, token) = (files.into_iter().map(file).collect(), token.to_string());
        Self {
            saved,
            held,
            conflicts: strings(conflicts),
            files,
            left: left.collect(),
            removed,
            dropped,
            token,
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Asked {
    /// The `op` of its draft.
    id: String,
    /// Waits up to 20 s until no open conflict names it.
    #[serde(default)]
    wait: bool,
}

/// What has become of a saved change.
#[utoipa::path(get, path = "/v1/outcome", params(Asked, When), responses((status = OK, body = Outcome)))]
pub async fn outcome(Caller(client): Caller, Params(Asked { id, wait }): Params<Asked>) -> Answer<Outcome> {
    let op = id.parse()?;
    if wait
        && !client.is_exact()
        && let Some(decided) = client.decided_within(op, WAIT).await?
    {
        return Ok(Json(client.with_condition(decided).await?.into()));
    }
    Ok(Json(client.with_condition(client.outcome_then(op).await?).await?.into()))
}

#[derive(Serialize, ToSchema)]
pub struct Update {
    changes: Vec<ChangedFile>,
    /// Those that have opened or gained a contender, in outline.
    conflicts: Vec<Conflict>,
    /// With `mine`, what has happened to your edits.
    notices: Vec<Notice>,
    /// Pass it as `since` to go on with no gap.
    token: String,
}

#[derive(Serialize, ToSchema)]
struct Notice {
    op: String,
    path: Text,
    /// `held`, `contested`, `decided`, or `removed` if a decision took lines of it out of the tree.
    happened: String,
    conflict: Option<String>,
    /// The decision, if one did it.
    by: Option<Credit>,
}

/// What has happened since a token: changes with their authors, and conflicts of every kind.
///
/// With `wait`, it answers as soon as there is something, or after 20 s.
#[utoipa::path(get, path = "/v1/watch", params(Since, Scope, Whose, When), responses((status = OK, body = Update)))]
pub async fn watch(
    Caller(client): Caller,
    Params(Since { since, wait }): Params<Since>,
    Params(scope): Params<Scope>,
    Params(whose): Params<Whose>,
) -> Answer<Update> {
    let since = Bookmark::named(&since, client.at_own_tree_of(&since).await?.token())?;
    client.observe(&since.cut)?;
    let ((now, mut within), author) =
        (scope.find_since(&client, &since.cut).await?, whose.author(&client).await?);
    let watching = |within: &Within| Watching { scope: within.path.clone(), author };
    let mut update = match wait {
        true => client.news_within(since.clone(), &watching(&within), WAIT).await?,
        false => now.update_since(since.clone(), &watching(&within)).await?,
    };
    let now = client.at(update.bookmark.cut.clone());
    // The file may have moved meanwhile.
    if wait && within.file.is_some() {
        within = scope.find_since(&now, &since.cut).await?.1;
        update = now.update_since(since, &watching(&within)).await?;
    }
    let conflicts = conflicts_within(&now, &within, &update.opened).await?;
    let changes = update.changed.iter().filter(|it| within.has(it.file)).map(|changed| {
        let mut file = ChangedFile::from(changed);
        file.ops.extend(update.ops.get(&changed.file).into_iter().flatten().map(Credit::from));
        file
    });
    let is_listed = |id: ConflictId| conflicts.iter().any(|it| it.id == id.to_string());
    let notices = update.notices.iter().filter(|it| {
        within.has(it.file) || it.happened == Happened::Contested && it.conflict.is_some_and(is_listed)
    });
    let notices = notices.map(|it| Notice {
        op: it.op.to_string(),
        path: Text::of(&it.path.0),
        happened: word(it.happened),
        conflict: it.conflict.map(|id| id.to_string()),
        by: it.by.as_ref().map(Credit::from),
    });
    let (notices, token) = (notices.collect(), update.bookmark.to_string());
    Ok(Json(Update { changes: changes.collect(), conflicts, notices, token }))
}
