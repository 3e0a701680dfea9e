//! Changes, decisions and undo: from the agent's words to an operation, and from its outcome back to words.

use std::collections::BTreeSet;

use ogv_client::reader::{Intent, Plan, Remarks, Step};
use ogv_client::{Client, Landed, Undone};
use ogv_core::api::Filter;
use ogv_core::{Hash, Result, codec, fail};
use ogv_edit::Draft;
use rmcp::model::RequestId;
use serde::Serialize;

use crate::args::{self, Why, path};
use crate::calls::{Call, News, Sent, unless_cancelled};
use crate::conflicts::Listing;
use crate::page::{self, one_line};
use crate::{Agent, Memory};

/// What a tool that writes is asked to do.
#[derive(Serialize)]
pub enum Request {
    Change(Vec<args::Step>),
    Decide(args::Decide),
    Undo(args::Undo),
}

impl Agent {
    pub async fn save(&self, call: &Call, request: Request, Why { message, model }: Why) -> Result<String> {
        let start = async { Ok((self.memory.lock().await, self.client().await?)) };
        let (mut memory, client) = unless_cancelled(call, start).await?;
        let (memory, named) = (&mut *memory, Hash::of(&codec::encode(&request)));
        let only_asks = matches!(&request, Request::Change(steps) if steps.is_empty());
        let comes_first =
            |it: &Sent| it.news == News::Unconfirmed || it.news == News::Lost && it.request == named;
        if let Some(earlier) = memory.sent.take(comes_first) {
            let (was_confirmed, is_same) = (earlier.news == News::Lost, earlier.request == named);
            let news = if is_same || only_asks { News::Delivered } else { News::Lost };
            let landed = send(client, memory, call, Sent { news, ..earlier }).await?;
            let outcome = report_unseen(client, memory, &landed).await;
            if only_asks || was_confirmed {
                return Ok(outcome);
            }
            fail!(Invalid, "this call did nothing, as your unconfirmed change came first. {outcome}");
        }
        if only_asks {
            return Ok("No change is waiting to be confirmed.".into());
        }

        memory.model = model.or(memory.model.take());
        let mut labels = self.config.labels.clone();
        labels.entry("model".into()).or_insert(memory.model.clone().unwrap_or("unknown".into()));
        let client = &client.with_labels(labels);
        let (draft, plan) = unless_cancelled(call, draft(client, memory, request)).await?;
        if draft.is_empty() {
            return Ok("Nothing was saved, as the change leaves everything as it is.".into());
        }
        let (change, paths) = (client.seal(draft, &message)?, plan.iter().flat_map(Plan::paths).cloned());
        let (call_id, news) = (call.id.clone(), News::Delivered);
        let sent = Sent { call: call_id, request: named, paths: BTreeSet::from_iter(paths), change, news };
        plan.iter().for_each(|plan| memory.files.sending(plan));
        let landed = send(client, memory, call, sent).await?;
        let Some(plan) = plan else { return Ok(report_unseen(client, memory, &landed).await) };
        let remarks = memory.files.landed(client, plan, &landed).await;
        Ok(report(client, memory, &landed).await + &in_words(remarks))
    }

    /// The host has dropped this call's answer, so the model does not know what it did to its files.
    pub async fn cancelled(&self, call: &RequestId) {
        let memory = &mut *self.memory.lock().await;
        if let Some(sent) = memory.sent.take(|it| it.call == *call && it.news != News::Unconfirmed) {
            sent.paths.iter().for_each(|path| memory.files.forget(path));
            memory.sent.add(Sent { news: News::Lost, ..sent });
        }
    }
}

async fn send(client: &Client, memory: &mut Memory, call: &Call, sent: Sent) -> Result<Landed> {
    let landed = client.land_sealed(&sent.change).await;
    let news = match &landed {
        Err(error) if error.retryable() => News::Unconfirmed,
        Err(_) => return landed,
        Ok(_) if call.ct.is_cancelled() => News::Lost,
        Ok(_) => sent.news,
    };
    memory.sent.add(Sent { call: call.id.clone(), news, ..sent });
    landed
}

async fn draft(client: &Client, memory: &mut Memory, request: Request) -> Result<(Draft, Option<Plan>)> {
    match request {
        Request::Change(steps) => {
            let steps = steps.into_iter().map(args::Step::parse).collect::<Result<_>>()?;
            let mut plan = memory.files.plan(client, steps).await?;
            Ok((client.draft(std::mem::take(&mut plan.changes)).await?, Some(plan)))
        }
        Request::Decide(asked) => Ok((crate::conflicts::deciding(client, memory, asked).await?, None)),
        Request::Undo(args::Undo { op, author, labels, .. }) => {
            client.latest().await?;
            let undone = match (op, author.is_some() || !labels.is_empty()) {
                (Some(prefix), false) => Undone::Operation(client.find(&prefix).await?),
                (None, true) => Undone::Passing(Filter { author, labels, ..Filter::default() }),
                _ => fail!(Invalid, "give either `op`, or `author` or `labels`"),
            };
            Ok((client.undoing(undone).await?, None))
        }
    }
}

impl args::Step {
    fn parse(self) -> Result<Step> {
        let intent = match (self.old, self.new, self.content, self.move_to, self.delete) {
            (Some(old), Some(new), None, None, false) => Intent::Replace { old, new, every: self.all },
            (None, None, Some(content), None, false) => Intent::Write(content),
            (None, None, None, Some(to), false) => Intent::Move(path(&to)),
            (None, None, None, None, true) => Intent::Delete,
            _ => {
                fail!(Invalid, "give each change one of: `old` with `new`, `content`, `move_to` or `delete`")
            }
        };
        Ok(Step { path: path(&self.path), version: self.version, intent })
    }
}

fn in_words(Remarks { moved, unreplaced }: Remarks) -> String {
    let moved = moved.iter().map(|path| format!("\nSomeone moved a file: it is now {}", one_line(path)));
    let unreplaced = unreplaced.iter().map(|(path, lines)| {
        let (path, lines) = (one_line(path), page::some(lines.iter().map(|line| (line + 1).to_string())));
        format!(
            "\nNot replaced in {path} at line {lines}, which you had not been shown. Read it, and edit again."
        )
    });
    moved.chain(unreplaced).collect()
}

/// For an operation whose text the agent did not write just now, so that it must read those files again.
async fn report_unseen(client: &Client, memory: &mut Memory, landed: &Landed) -> String {
    let paths = Vec::from_iter(landed.files.iter().map(|file| &file.view.last_entry.path));
    paths.iter().for_each(|path| memory.files.forget(path));
    let changed =
        if paths.is_empty() { "the files".into() } else { page::some(paths.into_iter().map(one_line)) };
    format!("{}\nRead again before you edit: {changed}", report(client, memory, landed).await)
}

/// The change is saved whatever happens here, so this cannot fail.
async fn report(client: &Client, memory: &mut Memory, landed: &Landed) -> String {
    let op = landed.op.short();
    if !landed.read_back {
        return format!("Saved as {op}, but its outcome could not be read. Look at `conflicts`.");
    }
    if landed.conflicts.is_empty() {
        return format!("Landed {op}.");
    }
    let mut listing = Listing::default();
    for file in landed.files.iter().filter(|file| !file.view.conflicts.is_empty()) {
        let is_ours = |conflict: &ogv_core::Conflict| landed.conflicts.contains(&conflict.id);
        if !listing.add(client, memory, file.view.file, &is_ours).await.unwrap_or(false) {
            break;
        }
    }
    let more = if listing.count < landed.conflicts.len() { "[more: `conflicts` with mine=true]" } else { "" };
    format!(
        "Saved as {op}, in a conflict. Use `decide`; do not make the edit again.\n{}{more}",
        listing.page.text
    )
}
