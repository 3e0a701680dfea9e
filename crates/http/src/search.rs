//! Searching for lines, and for files by name.

use std::time::Duration;

use axum::Json;
use ogv_client::by_name;
use ogv_core::api::{SearchCursor, Searching};
use ogv_core::{RepoPath, Result};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::{Answer, malformed};
use crate::json::{Credit, Text, word};
use crate::query::{Paging, Params, Scope, When, next_on};
use crate::reach::Lister;

/// After this long it answers with what it has.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Sought {
    /// A regular expression that a line must match, written as for ripgrep. Without it, files are found by `name`.
    pattern: Option<String>,
    /// Only files whose name has this text or fits this glob. With a slash, it is compared with the path.
    name: Option<String>,
    /// Take the pattern as plain text.
    fixed: Option<bool>,
    /// Match only whole words.
    word: Option<bool>,
    /// Match in any case.
    ignore_case: Option<bool>,
    /// Give the files that have a match, and no lines.
    files_only: Option<bool>,
    /// How many lines to give above and below each match, up to 100.
    context: Option<u32>,
}

impl Sought {
    fn searching(self, scope: RepoPath) -> Result<Searching> {
        let named = self.name.map(|name| by_name(&name, vec![scope.clone()]));
        if self.pattern.is_none() {
            return named.ok_or_else(|| malformed("give a `pattern`, a `name` or both"));
        }
        Ok(Searching {
            pattern: self.pattern,
            fixed: self.fixed.unwrap_or_default(),
            word: self.word.unwrap_or_default(),
            ignore_case: self.ignore_case.unwrap_or_default(),
            paths: vec![scope],
            globs: named.map_or(Vec::new(), |named| named.globs),
            files_only: self.files_only.unwrap_or_default(),
            context: self.context.unwrap_or_default(),
        })
    }
}

#[derive(Default, Serialize, ToSchema)]
pub struct Found {
    /// By path. A file whose matches go on past a page comes again.
    items: Vec<FoundFile>,
    /// The files that could not be searched.
    skipped: Vec<Skipped>,
    /// If there may be more, even when `items` is empty: pass this as `cursor`, and `token` as `at`.
    next: Option<String>,
    token: String,
}

#[derive(Serialize, ToSchema)]
struct FoundFile {
    file: String,
    path: Text,
    matches: Vec<Match>,
}

#[derive(Serialize, ToSchema)]
struct Match {
    /// Counted from 0.
    line: u32,
    /// With its line ending.
    text: Text,
    /// The lines of context.
    above: Text,
    below: Text,
    #[serde(flatten)]
    credit: Credit,
}

#[derive(Serialize, ToSchema)]
struct Skipped {
    path: Text,
    /// `too_large`, or `long_line` if a line is too long for so large a pattern.
    reason: String,
}

/// The lines that match a pattern, with their authors; or files by name.
///
/// A change to a file that was found passes this answer's `token` as `at`, and needs no other read.
#[utoipa::path(get, path = "/v1/search", params(Sought, Scope, Paging, When), responses((status = OK, body = Found)))]
pub async fn search(
    Lister(client): Lister,
    Params(sought): Params<Sought>,
    Params(scope): Params<Scope>,
    Params(paging): Params<Paging>,
) -> Answer<Found> {
    let from: SearchCursor = paging.cursor(|cursor| cursor.parse().ok())?.unwrap_or_default();
    let (client, within) = scope.find(&client).await?;
    let searching = sought.searching(within.path)?;
    if within.is_gone {
        return Ok(Json(Found {
            token: client.token().text_read_on(client.branch_name()),
            ..Found::default()
        }));
    }
    let found = client.search(&searching, from, paging.limit() as usize, PATIENCE).await?;
    let items = found.files.iter().map(|file| {
        let matches = file.hits.iter().map(|hit| {
            let [text, above, below] = [&hit.text, &hit.above, &hit.below].map(|bytes| Text::of(bytes));
            Match { line: hit.line, text, above, below, credit: (&found.credit(hit)).into() }
        });
        FoundFile { file: file.file.to_string(), path: Text::of(&file.path.0), matches: matches.collect() }
    });
    let skipped =
        found.skipped.iter().map(|(path, why)| Skipped { path: Text::of(&path.0), reason: word(why) });
    let (next, token) =
        (found.next.as_ref().map(ToString::to_string), found.token.text_read_on(client.branch_name()));
    Ok(Json(Found {
        items: items.collect(),
        skipped: skipped.collect(),
        next: next_on(&client, next),
        token,
    }))
}
