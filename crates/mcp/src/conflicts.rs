//! Shows conflicts a page at a time, and waits for news of the agent's edits.

use std::time::Duration;

use ogv_client::reader::Reader;
use ogv_client::report::Conflict;
use ogv_client::{Bookmark, Client, Listing, Taken, Update, WatchedBranches, Watching};
use ogv_core::{Result, fail};

use crate::Agent;
use crate::args::{self, path};
use crate::page::{self, Page, one_line, word};
use crate::reading::none;
use crate::sides::rows;

/// What a listing shows of one conflict, and how many it shows.
const BRIEF_BYTES: usize = 800;
pub const LISTED: usize = 4;
/// Hosts give up on a call after a minute.
const LONGEST_WAIT: Duration = Duration::from_secs(50);

/// Each of these conflicts in brief.
pub async fn briefs(client: &Client, reader: &mut Reader, outlines: &[Conflict]) -> Result<String> {
    let mut text = String::new();
    for outline in outlines.iter().take(LISTED) {
        let (conflict, mut brief) = (client.sides(&outline.seen).await?, Page::new(BRIEF_BYTES));
        let (rows, needed) = rows(&conflict, client.signer().author);
        let shown = rows.iter().take_while(|row| brief.add(row)).count();
        if shown < rows.len() {
            brief.text += &format!("[cut short: `conflicts` with id={:?}]\n", conflict.id.short());
        }
        text.extend([&brief.text, "\n"]);
        reader.show_conflict(conflict, 0..shown, needed);
    }
    Ok(text)
}

impl Agent {
    pub async fn show_conflicts(&self, asked: args::Conflicts) -> Result<String> {
        let (reader, client) = (&mut self.memory().await.reader, &self.latest().await?);
        let number = asked.page.unwrap_or(1).clamp(1, u32::MAX as usize);
        let (text, more) = match &asked.id {
            Some(id) => whole(client, reader, id, number).await?,
            None if number > 1 => {
                fail!(Invalid, "`page` is for one conflict"; "go on with a list by `after`")
            }
            None => {
                let listing = Listing {
                    scope: path(&asked.path),
                    author: asked.mine.then_some(client.signer().author),
                };
                // No two conflicts start alike for as long as a short id.
                let after = asked.after.as_ref().map(|id| format!("{id:f<64}"));
                let page = client.conflict_page(&listing, after.as_deref(), LISTED as u32).await?;
                let last = page.conflicts.last().filter(|_| page.next.is_some());
                let more = last.map(|last| format!("after={:?}", last.id.short()));
                (briefs(client, reader, &page.conflicts).await?, more)
            }
        };
        Ok(match more {
            Some(more) => format!("{text}[more: {more}]"),
            None if !text.is_empty() => text,
            None if number == 1 && asked.after.is_none() => {
                none(client, "open conflicts", &asked.path).await?
            }
            None => "No more.".into(),
        })
    }

    pub async fn wait_for_news(&self, asked: args::Wait) -> Result<String> {
        let here = self.client().await?;
        let (client, author) = (&here.on_main(), here.signer().author);
        let branch = asked.branch.as_deref().or(here.branch_name().filter(|_| !asked.branches));
        let branches = WatchedBranches::asked(
            branch,
            asked.branches,
            asked.prefix.as_deref(),
            asked.mine.then_some(author),
        )?;
        client.latest().await?;
        let since = match &asked.after {
            Some(token) => Bookmark::named(token, client.at_own_tree_of(token).await?.token())?,
            None => self.memory().await.heard.get_or_insert_with(|| client.token().into()).clone(),
        };
        if let mut memory = self.memory().await
            && memory.heard.as_ref() == Some(&since)
            && !memory.untold.is_empty()
        {
            return Ok(page_of_news(&mut memory.untold, &since));
        }
        let watching = Watching { scope: Default::default(), author: Some(author) };
        let wait = Duration::from_secs(asked.seconds).min(LONGEST_WAIT);
        let update = match &branches {
            None => client.news_within(since.clone(), &watching, wait).await?,
            Some(branches) => client.all_news_within(since.clone(), &watching, branches, wait).await?,
        };
        let update = Update { since: since.cut, ..update };
        let mut setbacks = client.setbacks_in(&update).await?;
        setbacks.retain(|it| it.how != Taken::Removed);
        if update.is_empty() && setbacks.is_empty() {
            let what = if branches.is_some() { "edits or branches" } else { "edits" };
            return Ok(format!("Nothing new has happened to your {what}."));
        }
        let notices =
            update.notices.iter().map(|it| (it.op, &it.path, word(it.happened), it.conflict, &it.by));
        let news = notices.chain(setbacks.iter().map(|it| (it.op, &it.path, word(it.how), None, &it.by)));
        let rows = news.map(|(op, path, what, conflict, by)| {
            let conflict = String::from_iter(conflict.map(|id| format!(", conflict {}", id.short())));
            let by =
                String::from_iter(by.iter().map(|by| format!(", by {} of {}", by.op.short(), page::who(by))));
            format!("{} in {}: {what}{conflict}{by}", op.short(), one_line(path))
        });
        let rows = rows.chain(update.branches.iter().map(|event| format!("branch {}", one_line(event))));
        let (rows, mut memory) = (Vec::from_iter(rows), self.memory().await);
        (memory.heard, memory.untold) = (Some(update.bookmark.clone()), rows);
        Ok(page_of_news(&mut memory.untold, &update.bookmark))
    }
}

/// Takes as much of the `news` up to `token` as fits.
fn page_of_news(news: &mut Vec<String>, token: &Bookmark) -> String {
    let (text, shown) = page::nth(news, 1);
    news.drain(shown);
    let more =
        if news.is_empty() { String::new() } else { format!("and {} more; call `wait` again\n", news.len()) };
    format!("{text}{more}[next: after=\"{token}\"]")
}

/// The first page fetches the conflict, and the others go on with that same state of it.
async fn whole(
    client: &Client,
    reader: &mut Reader,
    prefix: &str,
    number: usize,
) -> Result<(String, Option<String>)> {
    let conflict = match reader.shown_conflict(prefix) {
        Some(shown) if number > 1 => shown.clone(),
        _ => client.conflict(prefix).await?,
    };
    let (rows, needed) = rows(&conflict, client.signer().author);
    let (text, shown) = page::nth(&rows, number);
    let more = (shown.end < rows.len()).then(|| format!("page={}", number + 1));
    reader.show_conflict(conflict, shown, needed);
    Ok((text, more))
}
