//! Changes, decisions and undo: from the agent's words to an operation, and from its outcome back to words.

use futures::TryStreamExt;
use ogv_client::reader::{Intended, Intent, Reader, Remarks, Step, Verdict};
use ogv_client::{Change, Client, Conclusion, Landed, Lost, Plan, Seen, Undo, Wish};
use ogv_core::{Entry, Hash, Result, codec, fail};
use rmcp::model::RequestId;
use serde::Serialize;
use tokio::sync::MappedMutexGuard;

use crate::args::{self, Why, path};
use crate::calls::{Call, News, Sent, unless_cancelled, unless_cancelled_unsent};
use crate::conflicts::{LISTED, briefs};
use crate::page::{self, one_line};
use crate::{Agent, Memory};

/// What a tool that writes is asked to do.
#[derive(Serialize)]
pub enum Request {
    Change {
        steps: Vec<args::Step>,
        each_file: bool,
        anew: bool,
        if_unchanged: Option<String>,
        dry_run: bool,
    },
    Decide(args::Decide),
    Undo(args::Undo),
    Pick(String),
}

impl From<args::Step> for Request {
    fn from(step: args::Step) -> Self {
        Self::Change { steps: vec![step], each_file: false, anew: false, if_unchanged: None, dry_run: false }
    }
}

/// A request that is ready to land, and what the reader must hear of afterwards.
struct Prepared {
    plan: Plan,
    dry_run: bool,
    intended: Option<Intended>,
    decides: Option<Seen>,
}

impl Agent {
    pub async fn begin(&self, call: &Call) -> Result<(MappedMutexGuard<'_, Memory>, Client)> {
        unless_cancelled(call, async { Ok((self.memory().await, self.client().await?)) }).await
    }

    pub async fn save(&self, call: &Call, request: Request, Why { message, model }: Why) -> Result<String> {
        let (mut memory, client) = self.begin(call).await?;
        let (memory, client) = (&mut *memory, &client);
        if memory.switched.take_if(|(_, is_untold)| *is_untold).is_some() {
            let here = client.branch_name().unwrap_or(ogv_client::MAIN);
            fail!(Invalid, "nothing was saved: a cancelled `switch` had already taken you to {here}"; "call again to save there, or `switch` back");
        }
        let named = Hash::of(&codec::encode(&(&request, client.branch_name())));
        let only_asks = matches!(&request, Request::Change { steps, .. } if steps.is_empty());
        let is_lost = |it: &Sent| it.news == News::Lost && it.request == named;
        let mut has_changed = false;
        if let Some(lost) = memory.sent.find(is_lost) {
            let is_new;
            (has_changed, is_new) =
                unless_cancelled(call, since(client, &memory.reader, lost, &request)).await?;
            is_new.then(|| memory.sent.take(is_lost));
        }
        let comes_first = |it: &Sent| it.news == News::Unconfirmed || is_lost(it);
        if let Some(mut earlier) = memory.sent.take(comes_first) {
            let (was_confirmed, is_same) = (earlier.news == News::Lost, earlier.request == named);
            earlier.news = if is_same || only_asks { News::Delivered } else { News::Lost };
            let landed = match earlier.client.resend().await.map(|mut landed| landed.pop()).transpose() {
                Some(landed) => landed,
                None => client.outcome(earlier.op).await,
            };
            let landed = note(memory, call, earlier, landed)?;
            let outcome = report_unseen(client, &mut memory.reader, &landed).await;
            if was_confirmed && has_changed && !landed.held && landed.conflicts.is_empty() {
                let (op, files) = (landed.op.short(), files(&landed));
                return Ok(format!(
                    "Saved before as {op}, and changed since. Read again before you edit: {files}"
                ));
            }
            if only_asks || was_confirmed {
                return Ok(outcome);
            }
            fail!(Invalid, "this call did nothing, as your unconfirmed change came first. {outcome}");
        }
        if only_asks {
            return Ok("No change is waiting to be confirmed.".into());
        }

        if memory.heard.is_none() {
            memory.heard = Some(match client.first_token() {
                Some(_) => client.token().into(),
                None => unless_cancelled(call, client.latest()).await?.into(),
            });
        }
        let client = self.signing(client, memory, model);
        let Prepared { plan, dry_run, intended, decides } =
            unless_cancelled(call, prepare(&client, memory, request)).await?;
        if let Some(intended) = &intended {
            unless_cancelled(call, intended.refuse_outdated(&client, &mut memory.reader)).await?;
        }
        if plan.is_empty() {
            return Ok("Nothing was saved, as the change leaves everything as it is.".into());
        }
        if dry_run {
            let foreseen = client.dry_run(plan).await?;
            let (verdict, files) = (if foreseen.held { "be held" } else { "land" }, files(&foreseen));
            let opens = foreseen
                .conflicts
                .iter()
                .take(LISTED)
                .map(|id| format!("\nIt would open conflict {} again.", id.short()));
            let details = details(&foreseen) + &String::from_iter(opens);
            return Ok(format!("Nothing was saved. It would {verdict}, in {files}.{details}"));
        }
        let has_condition = plan.draft.claiming.read.is_some();
        let landed = unless_cancelled_unsent(call, &client, client.land(plan, &message)).await?;
        intended
            .iter()
            .filter(|_| landed.is_ok() || client.has_sent())
            .for_each(|it| memory.reader.sending(it));
        let (op, paths) = (Default::default(), intended.iter().flat_map(Intended::paths).cloned().collect());
        let sent = Sent {
            call: call.id.clone(),
            request: named,
            paths,
            op,
            token: client.token(),
            client: client.clone(),
            news: News::Delivered,
        };
        let (landed, reader) = (note(memory, call, sent, landed)?, &mut memory.reader);
        if has_condition && !landed.saved {
            let changed = files(&landed);
            fail!(Invalid, "nothing was saved, as {changed} changed after that search"; "search again, and make the change from that");
        }
        decides.iter().for_each(|seen| reader.forget_conflict(seen));
        let Some(intended) = intended else { return Ok(report_unseen(&client, reader, &landed).await) };
        let remarks = reader.landed(&client, intended, &landed).await;
        Ok(report(&client, reader, &landed).await + &in_words(remarks))
    }
}

impl Memory {
    /// The host has dropped this call's answer, so the model does not know what it did to its files.
    pub fn cancel(&mut self, call: &RequestId) {
        self.switched.iter_mut().for_each(|(switch, is_untold)| *is_untold |= switch == call);
        if let Some(sent) = self.sent.take(|it| it.call == *call && it.news != News::Unconfirmed) {
            sent.paths.iter().for_each(|path| self.reader.doubt(path));
            self.sent.add(Sent { news: News::Lost, ..sent });
        }
    }
}

/// For a request whose answer was `lost`: whether its files have changed since, and whether the same words are a new
/// request now, because the model has seen how things stand and they ask for more.
async fn since(client: &Client, reader: &Reader, lost: &Sent, request: &Request) -> Result<(bool, bool)> {
    client.latest().await?;
    match request {
        Request::Change { .. } => {
            for path in &lost.paths {
                let (since, scope) = (lost.token.clone(), path.clone());
                let has_changed = match client.branch_name() {
                    Some(_) => client.changed(since, scope).try_next().await?.is_some(),
                    // Only this passes over a copy that a retry has stored.
                    None => !client.update_since(since, &scope.into()).await?.changed.is_empty(),
                };
                if has_changed {
                    return Ok((true, lost.paths.iter().any(|path| reader.knows(path))));
                }
            }
            Ok((false, false))
        }
        Request::Decide(decide) => {
            let is_shown = reader.shown_conflict(&decide.id).is_some();
            Ok((false, is_shown && !client.outcome(lost.op).await?.held))
        }
        Request::Pick(_) => Ok((false, false)),
        Request::Undo(undo) => match client.plan_rest_of(&undo.parse()?, lost.op).await {
            Err(error) if error.retryable() => Err(error),
            rest => Ok((
                false,
                rest.is_ok_and(|it| !it.is_empty()) && client.outcome(lost.op).await?.conflicts.is_empty(),
            )),
        },
    }
}

/// Records a change that may be saved.
fn note(memory: &mut Memory, call: &Call, sent: Sent, landed: Result<Landed>) -> Result<Landed> {
    let (op, news) = match &landed {
        Ok(landed) if landed.saved => {
            (landed.op, if call.ct.is_cancelled() { News::Lost } else { sent.news })
        }
        Err(_) if !sent.client.unconfirmed()?.is_empty() => (sent.op, News::Unconfirmed),
        // It was saved before, and only its outcome could not be read.
        Err(_) if sent.op != Default::default() => (sent.op, News::Lost),
        _ => return landed,
    };
    let token = if op == sent.op { sent.token.clone() } else { sent.client.token() };
    memory.sent.add(Sent { call: call.id.clone(), op, news, token, ..sent });
    landed
}

async fn prepare(client: &Client, memory: &mut Memory, request: Request) -> Result<Prepared> {
    let reader = &mut memory.reader;
    Ok(match request {
        Request::Change { steps, each_file, anew, if_unchanged, dry_run } => {
            let named = Vec::from_iter(
                steps.iter().flat_map(|step| step.move_to.iter().chain([&step.path])).cloned(),
            );
            let directories = Vec::from_iter(named.iter().filter(|it| it.ends_with('/')).map(|it| path(it)));
            let steps = steps.into_iter().map(args::Step::parse).collect::<Result<_>>()?;
            let mut intended = reader.plan(client, steps).await?;
            for change in &intended.changes {
                let (Change::Create(Entry { path: new, .. }, _)
                | Change::To(_, Wish::Move(new))
                | Change::MoveDirectory { to: new, .. }) = change
                else {
                    continue;
                };
                if directories.contains(new) && !matches!(change, Change::MoveDirectory { .. }) {
                    fail!(Invalid, "\"{}/\" names a directory", one_line(new); "give the file's whole path");
                }
                if let Some(typed) = named.iter().find(|it| is_absolute(it) && path(it) == *new) {
                    fail!(Invalid, "nothing was saved: {typed:?} is an absolute path"; "count it from the repository's root, as `list` does");
                }
            }
            let changes = std::mem::take(&mut intended.changes);
            let mut plan =
                client.plan_since(client.first_token().filter(|_| !anew).as_slice(), changes).await?;
            plan.each_file = each_file;
            if let Some(cut) = if_unchanged {
                let (since, scope) = memory.searches.get(&cut)?;
                client.require_unchanged(&mut plan, since, vec![scope.clone()])?;
            }
            Prepared { plan, dry_run, intended: Some(intended), decides: None }
        }
        Request::Decide(args::Decide { id, state, keep, old, new, content, version, .. }) => {
            let verdict = match (keep, old, new, content) {
                (Some(all), None, None, None) if all == "all" => Verdict::All,
                (Some(merge), None, None, None) if merge == "merge" => Verdict::Words,
                (Some(tree), None, None, None) if tree == "tree" => Verdict::Drop,
                (Some(name), None, None, None) => Verdict::Keep(name),
                (None, Some(old), Some(new), None) => Verdict::Replace { old, new },
                (None, None, None, Some(text)) => Verdict::Content { text, version },
                _ => fail!(Invalid, "give one of: `keep`, `old` with `new`, or `content`"),
            };
            if reader.shown_conflict(&id).is_none() {
                fail!(Invalid, "a decision covers what you have seen"; "call `conflicts` with id={id:?} first");
            }
            let (seen, choice) = reader.choice(client, &id, state.as_deref(), verdict).await?;
            Prepared {
                plan: client.plan_decision(&seen, choice).await?,
                dry_run: false,
                intended: None,
                decides: Some(seen),
            }
        }
        Request::Pick(op) => {
            client.latest().await?;
            Prepared {
                plan: client.plan_pick(&op, None).await?,
                dry_run: false,
                intended: None,
                decides: None,
            }
        }
        Request::Undo(undo) => {
            client.latest().await?;
            Prepared {
                plan: client.plan_undo(&undo.parse()?).await?,
                dry_run: undo.dry_run,
                intended: None,
                decides: None,
            }
        }
    })
}

/// Whether it is a path on the model's own disk, by its looks. As a new path here, it would make a stray file.
fn is_absolute(path: &str) -> bool {
    matches!(path.as_bytes(), [b'/', ..] | [b'~', b'/', ..] | [b'A'..=b'Z' | b'a'..=b'z', b':', b'/' | b'\\', ..])
}

impl args::Undo {
    fn parse(&self) -> Result<Undo> {
        let paths = Undo::only(self.paths.as_ref().map(|all| all.iter().map(|it| path(it)).collect()))?;
        Ok(Undo {
            op: self.op.clone(),
            author: self.author.clone(),
            labels: self.labels.clone(),
            since: self.since.clone(),
            paths,
        })
    }
}

impl args::Step {
    fn parse(self) -> Result<Step> {
        let intent = match (self.old, self.new, self.content, self.move_to, self.delete) {
            _ if self.word && !self.all => fail!(Invalid, "`word` goes with `all`"),
            (Some(old), Some(new), None, None, false) if self.word => Intent::Rename { old, new },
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

fn files(landed: &Landed) -> String {
    if landed.files.is_empty() {
        "the files".into()
    } else {
        page::some(landed.files.iter().map(|it| one_line(&it.path)))
    }
}

/// Why it is held, whose lines it takes away, and what it could not do.
fn details(landed: &Landed) -> String {
    let held =
        landed.files.iter().filter_map(|it| Some(format!("{} ({})", one_line(&it.path), it.reason()?)));
    let lost = |it: &Lost| format!("{} by {} in {}", it.lines, page::who(&it.credit), one_line(&it.path));
    let left = landed.left.iter().map(|it| one_line(format!("{} ({})", it.path, it.reason)));
    let lists = [
        ("Not applied", Vec::from_iter(held)),
        ("Lines removed", landed.removed.iter().map(lost).collect()),
        ("Held lines dropped", landed.dropped.iter().map(lost).collect()),
        ("Not done as asked", left.collect()),
    ];
    let rows = lists.into_iter().filter(|(_, items)| !items.is_empty());
    rows.map(|(title, items)| format!("\n{title}: {}", page::some(items.into_iter()))).collect()
}

/// For an operation whose text the agent did not write just now, so that it must read those files again.
async fn report_unseen(client: &Client, reader: &mut Reader, landed: &Landed) -> String {
    landed.files.iter().for_each(|file| reader.forget(&file.path));
    format!("{}\nRead again before you edit: {}", report(client, reader, landed).await, files(landed))
}

/// The change is saved whatever happens here, so this cannot fail.
async fn report(client: &Client, reader: &mut Reader, landed: &Landed) -> String {
    let (op, details) = (landed.op.short(), details(landed));
    let held = match landed.conclusion() {
        Conclusion::Unsaved => {
            return format!("Not decided, and nothing was saved. Look at `conflicts` again.{details}");
        }
        Conclusion::Unknown => {
            return format!("Saved as {op}, but its outcome could not be read. Look at `conflicts`.");
        }
        Conclusion::Dropped => {
            return format!(
                "Dropped. It was saved as {op}, and a decision has left it out of the tree.{details}"
            );
        }
        Conclusion::MergedByHand => {
            return format!("Merged, perhaps by hand. It was saved as {op}.{details}");
        }
        Conclusion::Applied if landed.conflicts.is_empty() => return format!("Landed {op}.{details}"),
        Conclusion::Applied => "",
        Conclusion::Held => "Held. ",
    };
    let briefs = briefs(client, reader, &landed.met).await.unwrap_or_default();
    let more = if briefs.is_empty() || landed.met.len() > LISTED {
        "[more: `conflicts` with mine=true]"
    } else {
        ""
    };
    format!(
        "{held}Saved as {op}, in a conflict. Use `decide`; do not make the edit again.{details}\n{briefs}{more}"
    )
}
