//! Files, directories, authors and history, a page at a time.

use std::ops::Range;

use futures::TryStreamExt;
use ogv_client::reader::is_shown_as_text;
use ogv_client::report::Credit;
use ogv_client::{Client, Search, Telling, reply};
use ogv_core::api::{Call, Listed, OpKind, Target};
use ogv_core::{FileView, Mode, RepoPath, Result, fail, split_lines};

use crate::Agent;
use crate::args::{self, path};
use crate::page::{self, LIST_BYTES, Page, TEXT_BYTES, one_line, word};

/// No page holds more lines or paths than this.
const MOST_ITEMS: u32 = 2000;
/// Of one operation.
const MOST_EDITS: usize = 500;

impl args::Lines {
    /// Counted from 0.
    fn range(&self) -> Result<Range<u32>> {
        let (start, end) = (self.start.unwrap_or(1).saturating_sub(1), self.end.unwrap_or(u32::MAX));
        if end <= start {
            fail!(Invalid, "`end` is before `start`; lines are counted from 1");
        }
        Ok(start..end.min(start.saturating_add(MOST_ITEMS)))
    }

    /// The line above a page that has the lines `shown`, and the one below if more were asked for.
    fn frame(&self, view: &FileView, shown: Range<u32>, page: &Page, version: Option<&str>) -> String {
        let (text, total) = (&view.lines.text, view.total_lines);
        let mut notes = vec![match &view.lines.blob {
            Some(blob) => format!("large or binary, {} bytes", blob.size),
            None if !is_shown_as_text(view) => format!("binary, {} bytes", text.len()),
            None if shown.is_empty() => format!("{total} lines"),
            None => format!("lines {}-{} of {total}", shown.start + 1, shown.end),
        }];
        let is_text = !shown.is_empty();
        let remarks = [
            (view.last_entry.mode != Mode::File, word(view.last_entry.mode)),
            (is_text && str::from_utf8(text).is_err(), "not UTF-8".into()),
            (is_text && shown.end == total && !text.ends_with(b"\n"), "no newline at the end".into()),
            (view.open_conflicts > 0, format!("{} open conflicts", view.open_conflicts)),
        ];
        notes.extend(remarks.into_iter().filter_map(|(holds, remark)| holds.then_some(remark)));
        notes.extend(version.map(|version| format!("version {version}")));
        let more = is_text && shown.end < self.end.unwrap_or(total).min(total);
        let rest = if more { format!("[more: start={}]", shown.end + 1) } else { String::new() };
        format!("{}: {}\n{}{rest}", one_line(&view.last_entry.path), notes.join(", "), page.text)
    }
}

/// A path to go on after, as a JSON string that needs no escape. `%` and two digits stand for a byte.
fn cursor(path: &RepoPath) -> String {
    let escaped = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("%{byte:02x}")));
    let chunks = path.0.utf8_chunks().flat_map(|chunk| {
        let valid =
            chunk.valid().chars().map(move |it| match it.is_control() || matches!(it, '%' | '"' | '\\') {
                true => escaped(it.to_string().as_bytes()),
                false => it.to_string(),
            });
        valid.chain([escaped(chunk.invalid())])
    });
    format!("\"{}\"", String::from_iter(chunks))
}

fn place(cursor: &str) -> RepoPath {
    RepoPath::as_typed(Vec::from_iter(percent_encoding::percent_decode_str(cursor)))
}

impl Agent {
    /// Fetches the whole file, so that a later change to any of it is against this moment.
    pub async fn read_lines(&self, asked: args::Read) -> Result<String> {
        let args::Read { path: named, start, end, version, at } = asked;
        let asked = args::Lines { path: named, start, end };
        if let Some(at) = at {
            // What is past gives no version, as a change against it would only be held.
            let view = self.latest().await?.at_own_tree_of(&at).await?.read_path(path(&asked.path)).await?;
            let (page, shown, _) = fill(&view, asked.range()?);
            return Ok(asked.frame(&view, shown, &page, None));
        }
        let (range, mut memory) = (asked.range()?, self.memory().await);
        let client = self.latest().await?;
        let view = client.read_path(path(&asked.path)).await;
        let view = view.inspect_err(|error| {
            if !error.retryable() {
                memory.reader.forget(&path(&asked.path));
            }
        })?;
        let (page, shown, read) = fill(&view, range);
        let version = memory.reader.show(view.clone(), read, version.as_deref());
        Ok(asked.frame(&view, shown, &page, Some(&version)))
    }

    pub async fn blame_lines(&self, asked: args::Lines) -> Result<String> {
        let range = asked.range()?;
        let blame = self.latest().await?.blame(Target::Path(path(&asked.path)), Some(range.clone())).await?;
        let (mut page, mut shown, mut last) = (Page::new(TEXT_BYTES), range.start..range.start, None);
        let is_text = is_shown_as_text(&blame.view);
        for line in blame.lines() {
            let (op, mut rows) = (line.source.edit.op, Vec::new());
            if last.replace(op) != Some(op) {
                rows.push(format!("{} {}", op.short(), page::who(&Credit::of(line.source, &blame.authors))));
            }
            rows.extend(is_text.then(|| format!("{}\t{}", line.number + 1, page::line(line.text, 200))));
            if !rows.is_empty() && !page.add(&rows.join("\n")) {
                break;
            }
            shown.end += u32::from(is_text);
        }
        Ok(asked.frame(&blame.view, shown, &page, None))
    }

    pub async fn list_paths(&self, asked: args::List) -> Result<String> {
        let (scope, after) = (path(&asked.path), asked.after.as_deref().map(place));
        let call = Call::List { scope: scope.clone(), recursive: asked.recursive, after, limit: MOST_ITEMS };
        let response = self.latest().await?.call(call).await?;
        let found = reply!(response.reply, List);
        let mut page = Page::new(LIST_BYTES);
        let fits = |Listed { path, file }: &&Listed| page.add(&(one_line(path) + file.map_or("/", |_| "")));
        let shown = found.items.iter().take_while(fits).count();
        match found.items[..shown].last() {
            None if scope.0.is_empty() || asked.after.is_some() => Ok("No files.".into()),
            None => fail!(NotFound, "the repository has nothing at {scope:?}; list its parent"),
            Some(last) if found.more || shown < found.items.len() => {
                Ok(format!("{}[more: after={}]", page.text, cursor(&last.path)))
            }
            Some(_) => Ok(page.text),
        }
    }

    pub async fn show_operation(&self, asked: args::Show) -> Result<String> {
        let mut told = self
            .latest()
            .await?
            .tell(&asked.op, Telling { edits: 0..MOST_EDITS, ..Telling::whole(true) })
            .await?;
        let (scope, number) = (path(&asked.path), asked.page.unwrap_or(1).max(1));
        told.edits.retain(|edit| edit.path.is_within(&scope));
        let mut rows = crate::sides::operation_rows(&told);
        rows.extend(
            (told.total > MOST_EDITS)
                .then(|| format!("[only the first {MOST_EDITS} of its {} edits]", told.total)),
        );
        Ok(match page::nth(&rows, number) {
            (text, shown) if shown.end < rows.len() => format!("{text}[more: page={}]", number + 1),
            (text, _) if text.is_empty() => "No more.".into(),
            (text, _) => text,
        })
    }

    pub async fn list_operations(&self, asked: args::Log) -> Result<String> {
        let (client, scope) = (&self.latest().await?, path(&asked.path));
        let after = match &asked.after {
            Some(prefix) => Some(client.find(prefix).await?),
            None => None,
        };
        let mut log = client.search_log(Search {
            scope,
            author: asked.author,
            labels: asked.labels,
            after,
            ..client.search_since(asked.since.as_deref()).await?
        });
        let (mut page, mut last) = (Page::new(LIST_BYTES), String::new());
        while let Some(op) = log.try_next().await? {
            let time =
                i64::try_from(op.credit.stamp).ok().and_then(|it| jiff::Timestamp::from_millisecond(it).ok());
            let is_plain = matches!(op.kind, OpKind::Edits | OpKind::Staged | OpKind::Publish);
            let mut parts = vec![
                op.credit.op.short(),
                time.map_or(String::new(), |time| time.strftime("%FT%RZ").to_string()),
                page::who(&op.credit),
                if is_plain { String::new() } else { word(op.kind) },
                if op.withdrawn { "withdrawn".into() } else { String::new() },
                page::subject(&op.message),
                page::some(op.labels.iter().map(|(key, value)| one_line(format!("{key}={value}")))),
                page::some(op.files.iter().map(|(_, path)| one_line(path))),
            ];
            parts.retain(|part| !part.is_empty());
            if !page.add(&parts.join(" ")) {
                return Ok(format!("{}[more: after={last:?}]", page.text));
            }
            last = op.credit.op.short();
        }
        if page.text.is_empty() { none(client, "operations", &asked.path).await } else { Ok(page.text) }
    }
}

/// A page from the start of `range`, the lines that it shows, and those that count as read.
fn fill(view: &FileView, range: Range<u32>) -> (Page, Range<u32>, Range<usize>) {
    let (mut page, mut shown, mut is_cut) = (Page::new(TEXT_BYTES), range.start..range.start, false);
    if !is_shown_as_text(view) {
        return (page, shown, 0..usize::MAX);
    }
    for line in split_lines(&view.lines.text).skip(range.start as usize).take(range.len()) {
        let text = page::line(line, TEXT_BYTES);
        if !page.add(&format!("{}\t{text}", shown.end + 1)) {
            break;
        }
        (shown.end, is_cut) = (shown.end + 1, text.len() > TEXT_BYTES);
    }
    // A line that is cut short fills a page alone, and does not count as read.
    let read = shown.start as usize..shown.end as usize - usize::from(is_cut);
    (page, shown, read)
}

/// An empty answer, which a misspelt path would give too.
pub async fn none(client: &Client, things: &str, scope: &str) -> Result<String> {
    let note = if client.has(&path(scope)).await? { "" } else { " The tree has nothing at that path." };
    Ok(format!("No {things}.{note}"))
}
