//! What requests carry: tokens, pages, targets and bodies.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use futures::{Stream, TryStreamExt};
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Code, FileId, RepoPath, Result, Token, Wanted, limits};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;
use utoipa::openapi::{OpenApi, RefOr};

use crate::error::{Failure, malformed};

const PAGE: u32 = 1000;
const LARGEST_PAGE: u32 = 10_000;
/// A program may send these with every call.
const COMMON: [&str; 5] = ["after", "at", "branch", "cursor", "limit"];
/// Work on a larger body leaves the threads that answer requests.
pub const QUICK_BYTES: usize = 64 << 10;

/// The names that each call takes, by its path.
pub fn parameters(api: &OpenApi) -> BTreeSet<(String, String)> {
    let mut all = BTreeSet::new();
    for (path, calls) in &api.paths.paths {
        for parameter in calls.get.iter().chain(&calls.post).flat_map(|call| call.parameters.iter().flatten())
        {
            if let RefOr::T(known) = parameter {
                all.insert((path.clone(), known.name.clone()));
            }
        }
    }
    all
}

/// Refuses a parameter that the call does not have. Ignoring one would answer another question.
pub async fn refuse_unknown(
    State(known): State<Arc<BTreeSet<(String, String)>>>,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let (mut parts, body) = request.into_parts();
    let Params(given) = Params::<Vec<(String, String)>>::from_request_parts(&mut parts, &()).await?;
    let call = parts.uri.path();
    let is_known =
        |name: &String| COMMON.contains(&name.as_str()) || known.contains(&(call.into(), name.clone()));
    if let Some((name, _)) = given.iter().find(|(name, _)| !is_known(name)) {
        return Err(
            malformed(format!("there is no parameter {name:?} of {call}; see /v1/openapi.json")).into()
        );
    }
    Ok(next.run(Request::from_parts(parts, body)).await)
}

/// Part of the query.
pub struct Params<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Params<T> {
    type Rejection = Failure;
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        let query =
            axum::extract::Query::try_from_uri(&parts.uri).map_err(|cause| malformed(cause.body_text()))?;
        Ok(Self(query.0))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct When {
    /// A token. The answer has at least its operations.
    after: Option<String>,
    /// A token or a tag. The answer has exactly its operations.
    at: Option<String>,
    /// An open branch, in place of main.
    branch: Option<String>,
    #[param(ignore)]
    cursor: Option<String>,
}

/// A page's `next`. It names the branch, since a tag may have led there, and the page's token does not.
pub fn next_on(client: &Client, next: Option<String>) -> Option<String> {
    let branch = String::from_iter(client.branch_name().map(|name| format!("~{}~", hex::encode(name))));
    next.map(|next| branch + &next)
}

fn branch_and_place(cursor: &str) -> Option<(String, &str)> {
    let (branch, place) = cursor.strip_prefix('~')?.split_once('~')?;
    Some((String::from_utf8(hex::decode(branch).ok()?).ok()?, place))
}

/// The request's client, aimed by [`When`].
pub struct Caller(pub Client);

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Failure;
    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let client: Client = parts.extensions.remove().expect("every call is behind the guard");
        let Params(When { after, at, branch, cursor }) = Params::from_request_parts(parts, state).await?;
        let client = match (branch, cursor.as_deref().and_then(branch_and_place)) {
            (Some(name), _) => client.on_branch(&name)?,
            (None, Some((name, _))) => client.following(&name)?,
            (None, None) => client,
        };
        if let Some(after) = after {
            client.observe(&after.parse()?)?;
        }
        Ok(Self(match at {
            Some(at) => client.at_named(&at).await.map_err(|error| client.doubting(error))?,
            None => client,
        }))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The last page's `next`. Pass its `token` as `at`, too.
    cursor: Option<String>,
    /// The most items to give: 1,000 unless told, and 10,000 at most.
    limit: Option<u32>,
    #[param(ignore)]
    at: Option<String>,
}

impl Paging {
    pub fn limit(&self) -> u32 {
        self.limit.unwrap_or(PAGE).clamp(1, LARGEST_PAGE)
    }

    /// The items of a page, and whether there are more. It ends early once their JSON has [`limits::PAGE_BYTES`].
    pub async fn take<T: Serialize>(&self, all: impl Stream<Item = Result<T>>) -> Result<(Vec<T>, bool)> {
        let (mut all, mut items, mut bytes) = (pin!(all), Vec::new(), 0);
        while let Some(item) = all.try_next().await? {
            if items.len() == self.limit() as usize || bytes >= limits::PAGE_BYTES {
                return Ok((items, true));
            }
            bytes += serde_json::to_vec(&item).map_err(std::io::Error::from)?.len();
            items.push(item);
        }
        Ok((items, false))
    }

    /// Pages from different cuts could skip or repeat items, so a cursor needs `at`.
    pub fn cursor<T>(&self, parse: impl Fn(&str) -> Option<T>) -> Result<Option<T>> {
        let parse = |cursor| parse(cursor).filter(|_| self.at.is_some());
        let refusal = || malformed("pass the last page's `next` as `cursor`, and its `token` as `at`");
        let place = self.cursor.as_deref().map(|it| branch_and_place(it).map_or(it, |(_, place)| place));
        place.map(|cursor| parse(cursor).ok_or_else(refusal)).transpose()
    }

    pub fn file_cursor(&self) -> Result<Option<FileId>> {
        self.cursor(|cursor| cursor.parse().ok().map(FileId))
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Which {
    /// The file's path.
    path: Option<String>,
    /// Or its id, which also finds a file that is deleted or whose path is not UTF-8.
    file: Option<String>,
}

impl Which {
    pub fn target(&self) -> Result<Target> {
        target(self.path.as_deref(), self.file.as_deref())
    }
}

pub fn target(path: Option<&str>, file: Option<&str>) -> Result<Target> {
    match (path, file) {
        (Some(path), None) => Ok(Target::Path(path.into())),
        (None, Some(file)) => Ok(Target::File(FileId(file.parse()?))),
        _ => Err(malformed("name the file by either `path` or `file`")),
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Scope {
    /// A directory or a file. The default is the whole tree.
    path: Option<String>,
    /// Or a file's id, which also finds a file that is deleted or whose path is not UTF-8.
    file: Option<String>,
}

/// A [`Scope`] at one cut.
pub struct Within {
    /// Of a file that is given by its id, the last that it had.
    pub path: RepoPath,
    pub file: Option<FileId>,
    /// That file is not in the tree, so another may have its path.
    pub is_gone: bool,
}

impl Scope {
    /// Also gives the client for the rest of the call, which must find a file at the same path.
    pub async fn find(&self, client: &Client) -> Result<(Client, Within)> {
        if self.file.is_none() {
            let path = RepoPath::as_typed(self.path.as_deref().unwrap_or_default());
            return Ok((client.clone(), Within { path, file: None, is_gone: false }));
        }
        Within::of_file(client, target(self.path.as_deref(), self.file.as_deref())?).await
    }

    /// The same for what has happened since a cut. A file that has left the tree is found where it was.
    pub async fn find_since(&self, client: &Client, since: &Token) -> Result<(Client, Within)> {
        let (client, now) = self.find(client).await?;
        if !now.is_gone {
            return Ok((client, now));
        }
        match self.find(&client.at(since.clone())).await {
            Err(error) if error.code == Code::NotFound => Ok((client, now)),
            then => Ok((client, then?.1)),
        }
    }
}

impl Within {
    pub async fn of_file(client: &Client, target: Target) -> Result<(Client, Self)> {
        let (view, token) =
            client.read_with_token(target, Wanted { lines: Some(0..0), ..Wanted::default() }).await?;
        Ok((
            client.at(token),
            Self { path: view.last_entry.path, file: Some(view.file), is_gone: !view.in_tree },
        ))
    }

    /// Whether a file that was found by the path is meant.
    pub fn has(&self, file: FileId) -> bool {
        self.file.is_none_or(|own| own == file)
    }

    /// Whether the file is in the tree at one of these paths, so that others contend with it there.
    pub fn is_at(&self, paths: &[RepoPath]) -> bool {
        !self.is_gone && paths.contains(&self.path)
    }
}

pub async fn parse_body<T: DeserializeOwned + Send + 'static>(body: Bytes) -> Result<T> {
    let size = body.len();
    let parse = move || {
        serde_json::from_slice(&body).map_err(|cause| malformed(format!("the body is wrong: {cause}")))
    };
    if size > QUICK_BYTES { ogv_disk::blocking(parse).await } else { parse() }
}
