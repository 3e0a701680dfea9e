//! Changes and undo: from the agent's words to an operation, and from its outcome back to words.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use ogv_client::{Change, Client, Landed, Undone, Wish};
use ogv_core::api::{Filter, Target};
use ogv_core::{Code, Entry, Hash, Mode, RepoPath, Result, Wanted, fail};

use crate::Agent;
use crate::args::{self, Step, path};
use crate::conflicts::Listing;
use crate::memory::Memory;
use crate::page::{self, one_line};

/// Files read at once after a change.
const PARALLEL: usize = 16;

pub struct Why {
    pub message: String,
    pub model: Option<String>,
}

/// The changes of one call, and what the agent will know once they have landed.
#[derive(Default)]
struct Plan {
    changes: Vec<Change>,
    /// What it knows of these no longer holds.
    forgotten: Vec<RepoPath>,
    meant: Vec<Meant>,
}

/// The text that the agent means a path to have.
struct Meant {
    path: RepoPath,
    known: Bytes,
    has_read_all: bool,
}

impl Agent {
    /// A client with this agent's labels. An unconfirmed change is settled first, and then stops the call,
    /// which may well be that same change again.
    pub async fn writer(&self, memory: &mut Memory, model: Option<String>) -> Result<Client> {
        let client = self.client().await?;
        if let Some(earlier) = client.resend().await?.last() {
            let outcome = report(client, memory, earlier).await;
            fail!(Invalid, "this call did nothing, as your unconfirmed change came first. {outcome}");
        }
        memory.model = model.or(memory.model.take());
        let mut labels = self.config.labels.clone();
        labels.entry("model".into()).or_insert(memory.model.clone().unwrap_or("unknown".into()));
        Ok(client.with_labels(labels))
    }

    pub async fn change(&self, steps: Vec<Step>, why: Why) -> Result<String> {
        let memory = &mut *self.memory.lock().await;
        if steps.is_empty() {
            let client = self.client().await?;
            return Ok(match client.resend().await?.last() {
                Some(earlier) => report(client, memory, earlier).await,
                None => "No change is waiting to be confirmed.".into(),
            });
        }
        let client = self.writer(memory, why.model).await?;
        let mut by_path: BTreeMap<RepoPath, Vec<Wish>> = BTreeMap::new();
        for step in steps {
            let path = path(&step.path);
            let wish = step.wish(memory.files.get(&path).map_or(&[], |seen| &seen.known))?;
            by_path.entry(path).or_default().push(wish);
        }
        let mut plan = Plan::default();
        for (path, wishes) in by_path {
            plan.add(&client, memory, path, wishes).await?;
        }
        let draft = client.draft(plan.changes).await?;
        if draft.is_empty() {
            return Ok("Nothing was saved, as the change leaves everything as it is.".into());
        }
        let landed = client.land(draft, &why.message).await;
        if landed.as_ref().map_or_else(|error| error.code == Code::NotConfirmed, |_| true) {
            plan.forgotten.iter().for_each(|path| memory.files.remove(path));
        }
        let landed = landed?;
        let places = BTreeSet::from_iter(plan.forgotten);
        let moved =
            landed.files.iter().map(|file| &file.view.last_entry.path).filter(|it| !places.contains(*it));
        let moved = String::from_iter(
            moved.map(|path| format!("\nSomeone moved a file: it is now {}", one_line(path))),
        );
        remember(&client, memory, &landed, plan.meant).await;
        Ok(report(&client, memory, &landed).await + &moved)
    }

    pub async fn take_back(&self, undo: args::Undo) -> Result<String> {
        let (args::Undo { op, author, labels, message, model }, memory) =
            (undo, &mut *self.memory.lock().await);
        let client = self.writer(memory, model).await?;
        client.latest().await?;
        let undone = match (op, author.is_some() || !labels.is_empty()) {
            (Some(prefix), false) => Undone::Operation(client.find(&prefix).await?),
            (None, true) => Undone::Passing(Filter { author, labels, ..Filter::default() }),
            _ => fail!(Invalid, "give either `op`, or `author` or `labels`"),
        };
        let landed = client.undo(undone, &message).await?;
        Ok(report_unseen(&client, memory, &landed).await)
    }
}

impl Step {
    fn wish(self, known: &[u8]) -> Result<Wish> {
        Ok(match (self.old, self.new, self.content, self.move_to, self.delete) {
            (Some(old), Some(new), None, None, false) => replacement(known, old, new, self.all),
            (None, None, Some(content), None, false) => rewrite(known, content),
            (None, None, None, Some(to), false) => Wish::Move(path(&to)),
            (None, None, None, None, true) => Wish::Delete,
            _ => {
                fail!(Invalid, "give each change one of: `old` with `new`, `content`, `move_to` or `delete`")
            }
        })
    }
}

pub fn replacement(known: &[u8], old: String, new: String, every: bool) -> Wish {
    let [old, new] = with_endings_of(known, [old, new]);
    Wish::Replace { old, new, every }
}

pub fn rewrite(known: &[u8], content: String) -> Wish {
    let [content] = with_endings_of(known, [content]);
    Wish::Write(content)
}

/// Models write `\n`, also for a file in which every line ends in `\r\n`.
fn with_endings_of<const N: usize>(known: &[u8], texts: [String; N]) -> [Bytes; N] {
    let mut lines = ogv_core::split_lines(known).filter(|line| line.ends_with(b"\n")).peekable();
    let is_crlf = lines.peek().is_some() && lines.all(|line| line.ends_with(b"\r\n"));
    let converts = is_crlf && texts.iter().all(|text| !text.contains('\r'));
    texts.map(|text| if converts { text.replace('\n', "\r\n") } else { text }.into())
}

impl Plan {
    async fn add(
        &mut self,
        client: &Client,
        memory: &Memory,
        path: RepoPath,
        wishes: Vec<Wish>,
    ) -> Result<()> {
        self.forgotten.push(path.clone());
        let seen = match (memory.seen(&path), &wishes[..]) {
            (Err(_), [Wish::Write(bytes)]) => {
                self.meant.push(Meant { path: path.clone(), known: bytes.clone(), has_read_all: true });
                self.changes.push(Change::Create(Entry { path, mode: Mode::File }, bytes.clone()));
                return Ok(());
            }
            // A move loses no line, so it needs no read.
            (Err(_), [Wish::Move(to)]) => {
                client.latest().await?;
                let view = client.read(Target::Path(path), Wanted { lines: Some(0..0), ..Wanted::default() });
                self.forgotten.push(to.clone());
                self.changes.push(Change::To(Arc::new(view.await?), Wish::Move(to.clone())));
                return Ok(());
            }
            (seen, _) => seen?,
        };
        let (meant, mut place) = (seen.meant(&wishes)?, Some(path));
        if let Some(meant) = &meant {
            self.changes.push(Change::To(seen.view.clone(), Wish::Write(seen.onto(&seen.view, meant)?)));
        }
        for wish in wishes {
            place = match &wish {
                Wish::Move(to) => Some(to.clone()),
                Wish::Delete if seen.known != seen.view.lines.text => return seen.refuse_unseen(&seen.view),
                Wish::Delete => None,
                _ => continue,
            };
            self.forgotten.extend(place.clone());
            self.changes.push(Change::To(seen.view.clone(), wish));
        }
        let (known, has_read_all) = (meant.unwrap_or(seen.known.clone()), seen.unread.is_none());
        self.meant.extend(place.map(|path| Meant { path, known, has_read_all }));
        Ok(())
    }
}

/// Lets the agent go on editing without reading again, except where its edit is not in the tree.
async fn remember(client: &Client, memory: &mut Memory, landed: &Landed, mut meant: Vec<Meant>) {
    // Of a large change, only contested files are read back.
    meant.retain(|meant| landed.files.iter().any(|it| it.view.last_entry.path == meant.path));
    let read = |Meant { path, known, has_read_all }| {
        let client = client.clone();
        async move { (client.read_path(path).await, known, (!has_read_all).then_some(0)) }
    };
    let mut reads = stream::iter(Vec::from_iter(meant.into_iter().map(read))).buffer_unordered(PARALLEL);
    while let Some((view, known, unread)) = reads.next().await {
        let Ok(view) = view else { continue };
        let is_contested = |it: &ogv_client::Outcome| it.is_held() || !it.view.conflicts.is_empty();
        let outcome = landed.files.iter().find(|it| it.view.file == view.file);
        if outcome.is_none_or(is_contested) {
            continue;
        }
        match &view.lines.blob {
            None => memory.keep(view, known, unread),
            Some(blob) if blob.hash == Hash::of(&known) => memory.keep(view, Bytes::new(), None),
            Some(_) => {}
        }
    }
}

/// For an operation whose text the agent did not write, so that it must read those files again.
pub async fn report_unseen(client: &Client, memory: &mut Memory, landed: &Landed) -> String {
    let paths = Vec::from_iter(landed.files.iter().map(|file| &file.view.last_entry.path));
    paths.iter().for_each(|path| memory.files.remove(path));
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
