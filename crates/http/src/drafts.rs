//! Builds operations for callers that can sign but have no encoder. The rules for clients stay in one place.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::body::Bytes;
use ogv_client::Client;
use ogv_core::api::Target;
use ogv_core::{Code, Entry, FileId, FileView, Mode, RepoPath, Result, Wanted, WantedConflicts, fail};
use ogv_disk::blocking;
use ogv_edit::{Decision, Draft, Signer};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::Answer;
use crate::json::Text;
use crate::operations::Envelope;
use crate::query::{Caller, When, parse_body, target};

const CHANGES: usize = 10_000;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Wish {
    /// Why.
    message: String,
    /// Such as model, run and task.
    #[serde(default)]
    labels: BTreeMap<String, String>,
    /// New files.
    #[serde(default)]
    create: Vec<NewFile>,
    /// Existing files, each at most once.
    #[serde(default)]
    change: Vec<FileChange>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewFile {
    path: Text,
    text: Text,
    /// `file` (the default), `executable` or `symlink`.
    #[schema(value_type = Option<String>)]
    mode: Option<Mode>,
}

/// At most one of `text`, `splices`, `delete` and `decide`. `move_to` and `mode` go with the first two, or alone.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct FileChange {
    /// The file's path at `at`.
    path: Option<String>,
    /// Or its id.
    file: Option<String>,
    /// The token with which you read this file. The change is made against that, so it never
    /// overwrites what you have not seen.
    at: String,
    /// All of its new bytes. Lines that stay keep their authors.
    text: Option<Text>,
    /// Ranges of lines to replace, numbered as you read them.
    splices: Option<Vec<Splice>>,
    move_to: Option<Text>,
    #[schema(value_type = Option<String>)]
    mode: Option<Mode>,
    #[serde(default)]
    delete: bool,
    decide: Option<Decide>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Splice {
    /// The first line to replace, counted from 0.
    start: u32,
    /// The line to stop before. With `start` equal to it, this inserts.
    end: u32,
    text: Text,
}

/// Exactly one of `keep`, `all` and `text`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Decide {
    conflict: String,
    /// Keeps the contender with this `edit`.
    keep: Option<String>,
    /// Keeps every contender's lines, each block whole.
    #[serde(default)]
    all: bool,
    /// Records these bytes as the whole merged file.
    text: Option<Text>,
}

#[derive(Serialize, ToSchema)]
pub struct Drafted {
    /// The operation that makes the change visible, which is the last.
    op: String,
    /// Sign each, and send them in this order to `/v1/operations`, in one call or several.
    operations: Vec<Envelope>,
}

/// Builds the operations for a change, for you to sign.
///
/// Nothing is saved. All the files become visible together.
#[utoipa::path(post, path = "/v1/drafts", params(When), request_body = Wish, responses((status = OK, body = Drafted)))]
pub async fn draft(Caller(client): Caller, body: Bytes) -> Answer<Drafted> {
    let Wish { message, labels, create, change } = parse_body(body).await?;
    if create.len() + change.len() > CHANGES {
        fail!(TooLarge, "a draft has at most {CHANGES} files; split it, or use the Rust client");
    }
    let mut builder = Builder::default();
    for change in change {
        builder = builder.change(&client, change).await?;
    }
    for NewFile { path, text, mode } in create {
        let entry = Entry { path: RepoPath(path.into_bytes()?), mode: mode.unwrap_or(Mode::File) };
        builder.claim(entry.path.clone())?;
        builder.draft.create(entry, text.into_bytes()?)?;
    }
    builder.check_claims(&client).await?;
    // An id does not cover its signature, so any key will do until the caller signs.
    let signer = Signer { author: client.welcome().await?.caller.id, ..client.signer().clone() };
    let about = client.with_labels(labels).about(&message);
    let drafted = blocking(move || {
        let sealed = builder.draft.seal(&signer, &about)?;
        let operations = sealed.stages.iter().flatten().map(Envelope::unsigned).collect();
        Result::<_>::Ok(Drafted { op: sealed.op.to_string(), operations })
    });
    Ok(Json(drafted.await?))
}

#[derive(Default)]
struct Builder {
    draft: Draft,
    changed: BTreeSet<FileId>,
    /// The files that leave their paths, and the paths that files come to.
    leaving: BTreeSet<FileId>,
    claimed: BTreeSet<RepoPath>,
}

impl Builder {
    async fn change(mut self, client: &Client, change: FileChange) -> Result<Self> {
        let client = client.at(change.at.parse()?);
        let conflicts = if change.decide.is_some() { WantedConflicts::All } else { WantedConflicts::None };
        let target = target(change.path.as_deref(), change.file.as_deref())?;
        let view = client.read(target, Wanted { conflicts, ..Wanted::default() }).await?;
        if !self.changed.insert(view.file) {
            fail!(Malformed, "{:?} is changed twice; make it one change", view.last_entry.path);
        }
        let others = match &change.decide {
            Some(decide) => client.other_files(&view, decide.conflict.parse()?).await?,
            None => Vec::new(),
        };
        blocking(move || self.apply(&view, &others, change).map(|()| self)).await
    }

    fn apply(&mut self, view: &FileView, others: &[FileView], change: FileChange) -> Result<()> {
        let keeps_name = change.move_to.is_none() && change.mode.is_none();
        match (change.text, change.splices, change.delete, change.decide) {
            (None, None, false, None) => {}
            (Some(text), None, false, None) => self.draft.write(view, text.into_bytes()?)?,
            (None, Some(splices), false, None) => {
                let splices =
                    splices.into_iter().map(|each| Ok((each.start..each.end, each.text.into_bytes()?)));
                self.draft.splice_all(view, splices.collect::<Result<Vec<_>>>()?)?;
            }
            (None, None, true, None) if keeps_name => {
                self.leaving.insert(view.file);
                self.draft.delete(view)?;
            }
            (None, None, false, Some(decide)) if keeps_name => {
                self.draft.decide(view, others, decide.conflict.parse()?, &decide.decision()?)?;
            }
            _ => fail!(
                Malformed,
                "a change has one of `text`, `splices`, `delete` and `decide`, and the last two stand alone"
            ),
        }
        if let Some(path) = change.move_to.map(Text::into_bytes).transpose()?.map(RepoPath) {
            self.leaving.insert(view.file);
            self.claim(path.clone())?;
            self.draft.rename(view, path)?;
        }
        change.mode.map_or(Ok(()), |mode| self.draft.chmod(view, mode))
    }

    fn claim(&mut self, path: RepoPath) -> Result<()> {
        path.check()?;
        match self.claimed.replace(path) {
            Some(path) => fail!(Malformed, "two files would have the path {path:?}; give each its own"),
            None => Ok(()),
        }
    }

    /// Only a race should make two files claim one path.
    async fn check_claims(&self, client: &Client) -> Result<()> {
        for path in &self.claimed {
            match client
                .read(Target::Path(path.clone()), Wanted { lines: Some(0..0), ..Wanted::default() })
                .await
            {
                Ok(view) if !self.leaving.contains(&view.file) => {
                    fail!(Invalid, "{path:?} exists; read it and change it instead")
                }
                Err(error) if error.code != Code::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

impl Decide {
    fn decision(self) -> Result<Decision> {
        match (self.keep, self.all, self.text) {
            (Some(edit), false, None) => Ok(Decision::Keep(edit.parse()?)),
            (None, true, None) => Ok(Decision::All),
            (None, false, Some(text)) => Ok(Decision::File(text.into_bytes()?)),
            _ => fail!(Malformed, "a decision has exactly one of `keep`, `all` and `text`"),
        }
    }
}
