//! Branches and rules, and the drafts that start, review, test, submit and close a branch.

use axum::Json;
use futures::TryStreamExt;
use ogv_client::{Client, Deed, ProtectionRule};
use ogv_core::api::BranchFilter;
use ogv_core::{Result, fail};
use ogv_edit::Sealed;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::error::Answer;
use crate::json::{Page, Text};
use crate::query::{Caller, Paging, Params, When};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Among {
    /// Only those whose names start with this.
    prefix: Option<String>,
    /// Only those on which an author of this name has landed.
    author: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ListedBranch {
    name: String,
    /// The first line of its first message.
    title: String,
    /// Names exactly the work that it has.
    state: String,
    /// Whether it starts from a tag, and so is never merged.
    release_line: bool,
    authors: Vec<String>,
    /// Those whose last word on this state is an approval. A rule may not count them all.
    approved_by: Vec<String>,
    rejected_by: Vec<String>,
    /// The time of its last work, in milliseconds since 1970.
    stamp: u64,
}

/// The open branches, by name.
#[utoipa::path(get, path = "/v1/branches", params(Among, Paging, When), responses((status = OK, body = Page<ListedBranch>)))]
pub async fn branches(
    Caller(client): Caller,
    Params(Among { prefix, author }): Params<Among>,
    Params(paging): Params<Paging>,
) -> Answer<Page<ListedBranch>> {
    let filter = BranchFilter { prefix: prefix.unwrap_or_default(), author, ..BranchFilter::default() };
    let (exact, after) = (client.snapshot().await?, paging.cursor(|it| Some(it.into()))?);
    let (items, more) =
        paging.take(exact.branches(filter, after).map_ok(|it| -> ListedBranch { as_schema(it) })).await?;
    let next = items.last().filter(|_| more).map(|last| last.name.clone());
    Ok(Json(Page { items, next, token: exact.token().to_string() }))
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Branch {
    name: String,
    /// `open`, `merged`, `closed` or `held`. Unless it is open, the lists are empty.
    status: String,
    /// The change that has merged it.
    merged_as: Option<String>,
    title: String,
    /// `main`, or the tag that a release line starts from.
    base: String,
    /// Names exactly the work that it has. A review gives it.
    state: Option<String>,
    authors: Vec<String>,
    /// Those that differ from its base or have a conflict, by path.
    files: Vec<BranchFile>,
    /// Oldest first.
    reviews: Vec<Review>,
    /// Those of this state, oldest first.
    tests: Vec<Test>,
    /// What keeps it from being submitted.
    needs: Vec<Need>,
    token: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct BranchFile {
    file: String,
    path: Text,
    /// `added`, `deleted`, `renamed` or `modified`.
    change: String,
    /// The path that a renamed file has in the base.
    from: Option<Text>,
    /// Set if an edit of the branch does not fit it.
    conflict: Option<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct Review {
    op: String,
    author: String,
    stamp: u64,
    message: String,
    approves: bool,
    /// False if the branch has changed since, or its author has reviewed again.
    current: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct Test {
    op: String,
    author: String,
    stamp: u64,
    message: String,
    name: String,
    passed: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct Need {
    /// `conflict`, `approval`, `rejected`, `test`, `failed_test`, `path`, `right`, `size`, `push` or `release_line`.
    kind: String,
    message: String,
    /// What supplies it.
    hint: String,
}

pub fn name_of(client: &Client) -> Result<&str> {
    match client.branch_name() {
        Some(name) => Ok(name),
        None => fail!(Malformed, "this is about a branch"; "name it in the parameter `branch`"),
    }
}

/// The branch that `branch` names: its files, reviews and tests, and what it needs in order to be submitted.
#[utoipa::path(get, path = "/v1/branch", params(When), responses((status = OK, body = Branch)))]
pub async fn branch(Caller(client): Caller) -> Answer<Branch> {
    let mut report = client.branch(name_of(&client)?).await?;
    // Here a file has its id too, and a path that is not UTF-8 keeps its bytes.
    let files = std::mem::take(&mut report.files);
    let files = files.iter().map(|it| BranchFile {
        file: it.file.to_string(),
        path: Text::of(&it.path.0),
        change: it.change().into(),
        from: it.from().map(|path| Text::of(&path.0)),
        conflict: it.conflict.map(|id| id.to_string()),
    });
    Ok(Json(Branch { files: files.collect(), ..as_schema(report) }))
}

/// The JSON that all interfaces share, as the type that describes it to OpenAPI.
fn as_schema<T: DeserializeOwned>(shared: impl Serialize) -> T {
    serde_json::to_value(shared).and_then(serde_json::from_value).expect("the schema describes it")
}

#[derive(Serialize, ToSchema)]
pub struct Rule {
    op: String,
    /// Files and directories. The empty path is the whole tree.
    paths: Vec<Text>,
    approvals: u32,
    /// With none, any key that may write the paths can review.
    reviewers: Vec<String>,
    tests: Vec<String>,
    /// Whose tests count, besides those of admins.
    testers: Vec<String>,
}

/// The rules by which paths change only through a branch.
#[utoipa::path(get, path = "/v1/rules", params(When), responses((status = OK, body = Page<Rule>)))]
pub async fn rules(Caller(client): Caller) -> Answer<Page<Rule>> {
    let rule = |ProtectionRule { op, paths, approvals, reviewers, tests, testers }| {
        let paths = paths.iter().map(|path| Text::of(&path.0)).collect();
        Rule { op: op.to_string(), paths, approvals, reviewers, tests, testers }
    };
    let items = client.protection_rules().await?.into_iter().map(rule).collect();
    Ok(Json(Page { items, next: None, token: client.token().to_string() }))
}

/// Something to do to the branch that the parameter `branch` names.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Act {
    /// Opens it, with no edits.
    Start {
        /// A tag, for a release line.
        from: Option<String>,
    },
    /// Approves or rejects it.
    Review {
        /// As you read it.
        state: String,
        approves: bool,
    },
    /// Records the outcome of a test.
    Test {
        name: String,
        /// The token at which you read the files that you tested.
        at: String,
        passed: bool,
    },
    /// Merges it into main.
    Submit {
        /// Refuses any other state.
        state: Option<String>,
    },
    /// Gives up its work.
    Close {
        /// Refuses any other state.
        state: Option<String>,
    },
}

impl Act {
    pub async fn sign(self, client: &Client, message: &str) -> Result<Sealed> {
        let deed = match self {
            Self::Submit { state } => {
                return client.sign_submit(name_of(client)?, state.as_deref(), message).await;
            }
            Self::Start { from } => Deed::Start { from },
            Self::Review { state, approves } => Deed::Review { approves, state: Some(state) },
            Self::Test { name, at, passed } => {
                crate::drafts::require_own_branch(client, &at)?;
                Deed::Test { name, tested: at.parse()?, passed }
            }
            Self::Close { state } => Deed::Close { state },
        };
        let outgoing = client.sign_deed(name_of(client)?, deed, message).await?;
        Ok(Sealed { op: outgoing.signed.id, stages: vec![vec![outgoing]] })
    }
}
