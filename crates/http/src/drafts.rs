//! Builds operations for callers that can sign but have no encoder. The rules for clients stay in one place.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_client::{Change, Choice, Client, Grain, Plan, Seen, Undo, Wish as Step};
use ogv_core::{Entry, Error, Mode, RepoPath, Result, Token, Wanted, fail, limits};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::contain::contained;
use crate::error::Answer;
use crate::json::Text;
use crate::operations::Envelope;
use crate::outcomes::Outcome;
use crate::query::{Caller, QUICK_BYTES, When, parse_body, target};

const CHANGES: usize = 10_000;
/// A draft is built in the node's memory, so these bound the files in the directories that it moves, and the text that it reads.
const MOVED_FILES: usize = 100_000;
const READ_BYTES: usize = 256 << 20;
/// About what a line takes while two texts are compared.
const LINE_BYTES: usize = 64;
/// So many take too little to ask for the rules.
const FEW_LINES: u32 = 1 << 15;
/// And each directory above a new path, while the draft is planned.
const DIRECTORY_BYTES: usize = 64;

/// Drafts that may take long, or much memory, take turns.
static SLOW_DRAFTS: Semaphore = Semaphore::const_new(4);
const SLOW_WAIT: Duration = Duration::from_secs(5);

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
    /// Directories to move, with every file that is in them now.
    #[serde(default)]
    move_directories: Vec<DirectoryMove>,
    /// Instead of those: takes back what is left of some operations.
    undo: Option<Undoing>,
    /// Instead: makes the change with this id again on the branch.
    pick: Option<String>,
    /// Instead: grants a key to an agent.
    grant: Option<crate::keys::NewKey>,
    /// Instead: stops this public key, and the agents that it has granted, for good.
    revoke: Option<String>,
    /// Instead: starts, reviews, tests, submits or closes the branch.
    act: Option<crate::branches::Act>,
    /// Lets each file apply or be held alone. Otherwise the change lands whole, or is held whole.
    #[serde(default)]
    each_file: bool,
    /// Takes each new path as it is. Otherwise it follows a directory that has moved since a token of this request.
    #[serde(default)]
    anew: bool,
    /// Lands only if nothing has changed since a cut. Otherwise its outcome is not `saved`, and it leaves no conflict.
    if_unchanged: Option<Unchanged>,
    /// Gives only `foreseen`, and no operations.
    #[serde(default)]
    dry_run: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct DirectoryMove {
    path: Text,
    to: Text,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Unchanged {
    /// A token or a tag.
    since: String,
    /// Only these files or directories count. The default is the whole tree.
    #[serde(default)]
    paths: Vec<Text>,
}

pub fn typed(paths: Vec<Text>) -> Result<Vec<RepoPath>> {
    paths.into_iter().map(|path| path.into_bytes().map(RepoPath::as_typed)).collect()
}

/// Either `op`, or `author` or `labels`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Undoing {
    op: Option<String>,
    /// A name, `SPONSOR/NAME` or a public key.
    author: Option<String>,
    #[serde(default)]
    labels: BTreeMap<String, String>,
    /// With `author` or `labels`: only those from then on. An age such as `10m`, or a time with its zone.
    since: Option<String>,
    /// Only these files or directories.
    paths: Option<Vec<Text>>,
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
    /// Or its id. A decision needs neither.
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

/// Exactly one of `keep`, `all`, `drop`, `merge`, `text`, `files`, and `old` with `new`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Decide {
    conflict: String,
    /// Keeps the contender with this `edit`, `op` or `author`.
    keep: Option<String>,
    /// Keeps every contender's lines, each block whole.
    #[serde(default)]
    all: bool,
    /// Records these bytes as the whole merged file.
    text: Option<Text>,
    /// Drops every held contender, and leaves the tree as it is.
    #[serde(default)]
    drop: bool,
    /// Combines changes to different words.
    #[serde(default)]
    merge: bool,
    /// As `text`, by path, for a held change with several contested files.
    files: Option<BTreeMap<String, Text>>,
    /// Text that stands once in the file. What the held contenders do elsewhere is kept.
    old: Option<Text>,
    /// What replaces `old`.
    new: Option<Text>,
}

#[derive(Serialize, ToSchema)]
pub struct Drafted {
    /// The change's id, which is that of the last operation. Null after a dry run, and for a decision that comes too late.
    op: Option<String>,
    /// Sign each, and send them in this order to `/v1/operations`, in one call or several.
    operations: Vec<Envelope>,
    /// What it would do now. It comes with a dry run, a decision, an undo, and a change that cannot be just as asked.
    #[serde(skip_serializing_if = "Option::is_none")]
    foreseen: Option<Outcome>,
}

/// Builds the operations for a change, for you to sign.
///
/// Nothing is saved. All the files become visible together, or the change is held.
#[utoipa::path(post, path = "/v1/drafts", params(When), request_body = Wish, responses((status = OK, body = Drafted)))]
pub async fn draft(Caller(client): Caller, body: Bytes) -> Answer<Drafted> {
    let is_large = body.len() > QUICK_BYTES;
    let wish: Wish = parse_body(body).await?;
    if wish.create.len() + wish.change.len() > CHANGES {
        fail!(TooLarge, "a draft has at most {CHANGES} files"; "split it, or use the Rust client");
    }
    // Comparing and merging texts may take long, so only small splices stay on the threads that answer requests.
    let is_splice = |change: &FileChange| change.text.is_none() && change.decide.is_none();
    let is_quick = !is_large
        && wish.undo.is_none()
        && wish.act.is_none()
        && wish.pick.is_none()
        && wish.move_directories.is_empty()
        && wish.change.iter().all(is_splice);
    let (drafting, runtime) = (Box::pin(wish.draft(client)), tokio::runtime::Handle::current());
    if is_quick {
        return Ok(Json(drafting.await?));
    }
    let Ok(turn) = timeout(SLOW_WAIT, SLOW_DRAFTS.acquire()).await else {
        fail!(Overloaded, "this node is building too many large drafts"; "wait a moment and try again");
    };
    let drafted = spawn_blocking(move || (runtime.block_on(contained(drafting)), turn).0).await;
    Ok(Json(drafted.map_err(|cause| Error::from(std::io::Error::from(cause)))???))
}

impl Wish {
    async fn draft(mut self, client: Client) -> Result<Drafted> {
        let given = Some(client.token()).filter(|token| !token.packs.is_empty());
        // An id does not cover its signature, so any key will do until the caller signs.
        let caller = client.welcome().await?.caller;
        let client = client
            .drafting_for(caller.id)
            .for_holder_of(caller.grant.key)
            .with_labels(std::mem::take(&mut self.labels));
        let (message, dry_run) = (std::mem::take(&mut self.message), self.dry_run);
        let has_files = self.create.len() + self.change.len() + self.move_directories.len() > 0;
        let others = [
            has_files,
            self.undo.is_some(),
            self.grant.is_some(),
            self.revoke.is_some(),
            self.if_unchanged.is_some(),
        ];
        if self.pick.is_some() && others.contains(&true) {
            fail!(Malformed, "a `pick` stands alone"; "make it a draft of its own");
        }
        if let Some(act) = self.act.take() {
            if dry_run || self.pick.is_some() || others.contains(&true) {
                fail!(Malformed, "an `act` stands alone"; "make it a draft of its own");
            }
            let sealed = Box::pin(act.sign(&client, &message)).await?;
            let operations = sealed.stages.iter().flatten().map(Envelope::unsigned).collect();
            return Ok(Drafted { op: Some(sealed.op.to_string()), operations, foreseen: None });
        }
        if self.grant.is_some() || self.revoke.is_some() {
            let is_alone = self.create.len() + self.change.len() + self.move_directories.len() == 0;
            let outgoing = match (self.grant, self.revoke) {
                (grant, revoke)
                    if !is_alone || dry_run || self.undo.is_some() || grant.is_some() && revoke.is_some() =>
                {
                    fail!(Malformed, "a `grant` or a `revoke` stands alone"; "make it a draft of its own")
                }
                (Some(new), _) => Box::pin(new.sign(&client, &message)).await?,
                (_, key) => client.sign_revocation(key.unwrap_or_default().parse()?, &message)?,
            };
            let (op, operations) =
                (Some(outgoing.signed.id.to_string()), vec![Envelope::unsigned(&outgoing)]);
            return Ok(Drafted { op, operations, foreseen: None });
        }
        let takes_away = self.undo.is_some() || self.change.iter().any(|change| change.decide.is_some());
        if takes_away || self.pick.is_some() {
            client.go_by_lines();
        }
        let condition = self.if_unchanged.take();
        if condition.is_some() && takes_away {
            fail!(Malformed, "`if_unchanged` is for edits, and not for a decision or an undo");
        }
        let mut plan = self.plan(&client, given).await?;
        if let Some(Unchanged { since, paths }) = condition {
            let since = Box::pin(client.at_own_tree_of(&since)).await?.token();
            let paths = paths.into_iter().map(|it| it.into_bytes().map(RepoPath)).collect::<Result<_>>()?;
            client.require_unchanged(&mut plan, &since, client.without_patterns(&since, paths).await?)?;
        }
        let (foreseen, plan) = if dry_run || takes_away || !plan.draft.account.left.is_empty() {
            let (foreseen, plan) = Box::pin(client.foresee(plan)).await?;
            (Some(foreseen.into()), plan)
        } else {
            (None, Some(plan))
        };
        let parcel = match plan.filter(|_| !dry_run) {
            Some(plan) => Some(client.sign_under_rules(plan, &message).await?),
            None => None,
        };
        let stages = parcel.iter().flat_map(|it| &it.sealed.stages);
        let operations = stages.flatten().map(Envelope::unsigned).collect();
        Ok(Drafted { op: parcel.map(|it| it.op().to_string()), operations, foreseen })
    }

    async fn plan(self, client: &Client, given: Option<Token>) -> Result<Plan> {
        if let Some(op) = &self.pick {
            return Box::pin(client.plan_pick(op, None)).await;
        }
        let Self { create, change, move_directories, undo, each_file, anew, .. } = self;
        if let Some(Undoing { op, author, labels, since, paths }) = undo {
            if create.len() + change.len() + move_directories.len() > 0 {
                fail!(Malformed, "an undo stands alone"; "make the other changes in a draft of their own");
            }
            let paths = Undo::only(paths.map(typed).transpose()?)?;
            return Box::pin(client.plan_undo(&Undo { op, author, labels, since, paths })).await;
        }
        change.iter().try_for_each(|it| require_own_branch(client, &it.at))?;
        let (decisions, edits): (Vec<_>, Vec<_>) =
            change.into_iter().partition(|change| change.decide.is_some());
        let mut seen = edits.iter().map(|it| it.at.parse()).collect::<Result<Vec<Token>>>()?;
        seen.extend(given);
        let reads = stream::iter(Vec::from_iter(edits.into_iter().map(|change| change.read(client))));
        let (mut changes, mut files) = (Vec::new(), BTreeSet::new());
        let (mut reads, mut bytes) = (reads.buffered(16), 0);
        while let Some((view, steps)) = reads.try_next().await? {
            bytes += view.lines.text.len();
            if bytes > READ_BYTES {
                fail!(TooLarge, "a draft changes at most {READ_BYTES} bytes of text"; "split it, or use the Rust client");
            }
            if !files.insert(view.file) {
                fail!(Malformed, "{:?} is changed twice", view.last_entry.path; "make it one change");
            }
            let weights = steps.iter().map(|step| match step {
                Step::Write(text) => weight_of_lines(text) + weight_of_lines(&view.lines.text),
                Step::Splice(_, text) => weight_of_lines(text),
                _ => 0,
            });
            client.count_for_good(weights.sum())?;
            // Any edit of a generated file spends every line.
            if view.total_lines > FEW_LINES
                && steps.iter().any(|it| matches!(it, Step::Splice(..)))
                && client.rules().await?.is_generated(&view.last_entry.path)
            {
                client.count_for_good(LINE_BYTES * view.total_lines as usize)?;
            }
            changes.extend(steps.into_iter().map(|step| Change::To(view.clone(), step)));
        }
        for NewFile { path, text, mode } in create {
            let entry = Entry { path: RepoPath(path.into_bytes()?), mode: mode.unwrap_or(Mode::File) };
            changes.push(Change::Create(entry, text.into_bytes()?));
        }
        let (mut moved, mut directories) = (0, BTreeSet::new());
        for DirectoryMove { path, to } in move_directories.into_iter().take(limits::CLAIM_PATHS + 1) {
            let (from, to) =
                (RepoPath::as_typed(path.into_bytes()?), RepoPath::as_typed_anew(to.into_bytes()?));
            if directories.insert(from.clone()) {
                let files = client.list(from.clone(), true).take(MOVED_FILES + 1);
                moved = files.try_fold(moved, async |count, _| Ok(count + 1)).await?;
            }
            if moved > MOVED_FILES {
                fail!(TooLarge, "a draft moves at most {MOVED_FILES} files"; "split it, or use `ogv mv`");
            }
            changes.push(Change::MoveDirectory { from, to });
        }
        client.count_for_good(changes.iter().map(weight_of_path).sum())?;
        let mut plan = client.plan_since(if anew { &[] } else { &seen }, changes).await?;
        for change in decisions {
            let FileChange {
                at,
                decide: Some(decide),
                text: None,
                splices: None,
                move_to: None,
                mode: None,
                delete: false,
                ..
            } = change
            else {
                fail!(Malformed, "{ONE_KIND}");
            };
            Box::pin(client.add_decision(
                &mut plan,
                &Seen::at(decide.conflict.parse()?, at.parse()?),
                decide.choice(client)?,
            ))
            .await?;
        }
        plan.each_file = each_file;
        Ok(plan)
    }
}

/// The token of a branch's tag reads that branch, so what was read with it says nothing of another.
/// What it takes to look at each directory above the path that a change gives.
fn weight_of_path(change: &Change) -> usize {
    match change {
        Change::Create(Entry { path, .. }, _) | Change::To(_, Step::Move(path)) => {
            DIRECTORY_BYTES * path.directories().count()
        }
        _ => 0,
    }
}

/// What it takes to compare a text by lines, beyond what the usual text of its size takes.
fn weight_of_lines(text: &[u8]) -> usize {
    (LINE_BYTES * ogv_core::count_lines(text) as usize).saturating_sub(2 * text.len())
}

pub fn require_own_branch(client: &Client, at: &str) -> Result<()> {
    if let Some(name) = Token::split_branch(at).1.filter(|name| client.branch_name() != Some(name)) {
        fail!(
            Invalid, "that `at` is of a tag of the branch {name:?}, and the draft is not for that branch";
            "give that `branch`, or read again where the draft is to land"
        );
    }
    Ok(())
}

const ONE_KIND: &str =
    "a change has one of `text`, `splices`, `delete` and `decide`, and the last two stand alone";

impl FileChange {
    /// The file as its author read it, and what is to be done to it.
    async fn read(self, client: &Client) -> Result<(Arc<ogv_core::FileView>, Vec<Step>)> {
        let target = target(self.path.as_deref(), self.file.as_deref())?;
        // Splices need only their own lines, and two before: one may lack its newline, and the other shows which kind.
        let spliced =
            self.splices.iter().flatten().map(|each| each.start.saturating_sub(2)..each.end.max(each.start));
        let lines = spliced.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end));
        let read_on = Token::read_on(&self.at);
        let is_elsewhere = read_on.as_deref() != client.branch_name();
        // A number means the same line there only if all before it are the same.
        let lines = lines.map(|it| if is_elsewhere { 0..it.end } else { it });
        let (client, wanted) = (client.at(self.at.parse()?), Wanted { lines, ..Wanted::default() });
        let view = client.read(target.clone(), wanted.clone()).await?;
        if is_elsewhere {
            let there = read_on.as_deref().unwrap_or(ogv_client::MAIN);
            let is_same = match client.following(there)?.read(target, wanted).await {
                // It cannot have been read there.
                Err(error) if error.code == ogv_core::Code::NotFound => true,
                seen => {
                    seen.map(|it| (it.lines.text, it.lines.blob))?
                        == (view.lines.text.clone(), view.lines.blob.clone())
                }
            };
            if !is_same {
                let path = &view.last_entry.path;
                fail!(
                    Invalid, "that `at` is from a read of {there}, where {path:?} has other lines";
                    "read it where the draft is to land, and give that answer's `token`"
                );
            }
        }
        let splice = |each: Splice| Ok(Step::Splice(each.start..each.end, each.text.into_bytes()?));
        let mut steps = match (self.text, self.splices, self.delete) {
            (None, splices, false) => splices.into_iter().flatten().map(splice).collect::<Result<_>>()?,
            (Some(text), None, false) => vec![Step::Write(text.into_bytes()?)],
            (None, None, true) if self.move_to.is_none() && self.mode.is_none() => vec![Step::Delete],
            _ => fail!(Malformed, "{ONE_KIND}"),
        };
        steps.extend(self.move_to.map(Text::into_bytes).transpose()?.map(|path| Step::Move(RepoPath(path))));
        steps.extend(self.mode.map(Step::Chmod));
        Ok((Arc::new(view), steps))
    }
}

impl Decide {
    fn choice(self, client: &Client) -> Result<Choice> {
        let bytes = |text: Text| client.with_lines_counted(text.into_bytes()?, 0);
        Ok(match (self.keep, [self.all, self.drop, self.merge], self.text, self.files, self.old, self.new) {
            (Some(name), [false, false, false], None, None, None, None) => Choice::Keep(name),
            (None, [true, false, false], None, None, None, None) => Choice::All,
            (None, [false, true, false], None, None, None, None) => Choice::Drop,
            (None, [false, false, true], None, None, None, None) => Choice::Merge(Grain::Words),
            (None, [false, false, false], Some(text), None, None, None) => Choice::File(bytes(text)?),
            (None, [false, false, false], None, Some(files), None, None) => {
                let file = |(path, text): (String, Text)| Ok((RepoPath::as_typed(path), bytes(text)?));
                Choice::Files(files.into_iter().map(file).collect::<Result<_>>()?)
            }
            (None, [false, false, false], None, None, Some(old), Some(new)) => {
                Choice::Replace { old: bytes(old)?, new: bytes(new)? }
            }
            _ => fail!(
                Malformed,
                "a decision has exactly one of `keep`, `all`, `drop`, `merge`, `text`, `files`, and `old` with `new`"
            ),
        })
    }
}
