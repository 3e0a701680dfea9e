use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use ogv_client::Found;
use ogv_core::api::{Hit, SearchCursor, Searching};
use ogv_core::{RepoPath, count_lines, split_lines};
use serde_json::{Value, json};

use crate::context::Context;
use crate::describe::Who;
use crate::failure::NothingFound;
use crate::options::TreeArgs;
use crate::output::{self, Out, Safe, style};

/// What has been found is printed at least this often.
const PRINTING: Duration = Duration::from_millis(500);
/// Of the files that could not be searched, so many are named in text.
const NAMED: usize = 5;

/// Search the repository's files for lines that match a regular expression
///
/// The nodes do the search, so it needs no working copy, and does not see changes that you have not landed.
/// The exit status is 1 if nothing matches.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv grep 'fn (read|write)_' src\n  ogv grep -w --blame retries --at v1.0"
)]
pub struct Args {
    /// A regular expression, written as for ripgrep. Put `--` before one that starts with a dash
    pattern: String,
    /// Search only here
    paths: Vec<PathBuf>,
    /// Match in any case
    #[arg(short, long)]
    ignore_case: bool,
    /// Take the pattern as plain text
    #[arg(short = 'F', long)]
    fixed_strings: bool,
    /// Match only whole words
    #[arg(short, long)]
    word_regexp: bool,
    /// Print only the paths of the files that have a match
    #[arg(short = 'l', long)]
    files_with_matches: bool,
    /// Show this many lines around each match
    #[arg(short = 'C', long, value_name = "LINES", default_value_t = 0)]
    context: u32,
    /// Show this many lines after each match
    #[arg(short = 'A', long, value_name = "LINES")]
    after_context: Option<u32>,
    /// Show this many lines before each match
    #[arg(short = 'B', long, value_name = "LINES")]
    before_context: Option<u32>,
    /// Search only files that fit this, such as '*.py'. With `!` first, leave them out
    #[arg(short, long)]
    glob: Vec<String>,
    /// Show who wrote each line that matches
    #[arg(long)]
    blame: bool,
    /// Stop after this many matches
    #[arg(long, value_name = "N")]
    limit: Option<std::num::NonZero<usize>>,
    /// Lines are always numbered.
    #[arg(short = 'n', long, hide = true)]
    line_number: bool,
    /// Directories are always searched.
    #[arg(short, long, hide = true)]
    recursive: bool,
    /// Patterns are always extended.
    #[arg(short = 'E', long, hide = true)]
    extended_regexp: bool,
    #[command(flatten)]
    tree: TreeArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let context = [args.before_context, args.after_context].map(|lines| lines.unwrap_or(args.context));
    let searching = Searching {
        pattern: Some(args.pattern),
        fixed: args.fixed_strings,
        word: args.word_regexp,
        ignore_case: args.ignore_case,
        paths: cx.paths(&args.paths)?,
        globs: args.glob,
        files_only: args.files_with_matches,
        context: context[0].max(context[1]),
    };
    let lines = Lines { blame: args.blame, context, ..Lines::default() };
    print_all(&searching, args.limit.map_or(usize::MAX, Into::into), lines, &args.tree, cx).await
}

/// Prints a search's results as they come.
pub async fn print_all(
    searching: &Searching,
    mut limit: usize,
    mut lines: Lines,
    tree: &TreeArgs,
    cx: &Context,
) -> Result<()> {
    let (mut client, mut out) = (cx.read_tree(tree).await?, cx.paged());
    client.require_whole_tree().await?;
    let (mut from, mut skipped, mut is_empty) = (Some(SearchCursor::default()), Vec::new(), true);
    let has_lines = searching.pattern.is_some() && !searching.files_only;
    let mut items = Vec::new();
    while let Some(cursor) = from.take_if(|_| limit > 0) {
        let mut found =
            client.search(searching, cursor, limit.min(Searching::PAGE as usize), PRINTING).await?;
        client = client.at(found.token.clone());
        found.files.iter_mut().flat_map(|file| &mut file.hits).for_each(|hit| lines.trim(hit));
        for file in &found.files {
            (is_empty, limit) = (false, limit - file.count());
            match (has_lines, cx.json) {
                (true, true) => items.extend(file.hits.iter().map(|hit| as_json(&file.path, hit, &found))),
                (true, false) => lines.add(&file.path, &file.hits, &found, &mut out)?,
                (false, true) => items.push(json!({"path": file.path.to_string()})),
                (false, false) => writeln!(out, "{}", Safe::new(&file.path.0))?,
            }
        }
        out.flush()?;
        from = found.next;
        skipped.extend(found.skipped);
    }
    if cx.json {
        let skipped =
            skipped.iter().map(|(path, why)| json!({"path": path.to_string(), "reason": why.words()}));
        let (name, token) = (if has_lines { "matches" } else { "files" }, client.token().to_string());
        out.json(
            &json!({name: items, "skipped": Vec::from_iter(skipped), "more": from.is_some(), "token": token}),
        )?;
    } else {
        lines.print(u32::MAX, &mut out)?;
    }
    out.finish()?;
    for (path, why) in skipped.iter().take(NAMED).filter(|_| !cx.json) {
        output::warn(&format!("{} was not searched: {}", Safe::new(&path.0), why.words()));
    }
    if skipped.len() > NAMED && !cx.json {
        output::warn(&format!("nor were {} more files; --json lists them", skipped.len() - NAMED));
    }
    if is_empty { Err(NothingFound.into()) } else { Ok(()) }
}

fn without_newline(line: &[u8]) -> &[u8] {
    line.strip_suffix(b"\n").unwrap_or(line)
}

fn as_json(path: &RepoPath, hit: &Hit, found: &Found) -> Value {
    let lines = |text| Vec::from_iter(split_lines(text).map(String::from_utf8_lossy));
    Who(&found.credit(hit)).json(json!({
        "path": path.to_string(),
        "line": hit.line + 1,
        "text": String::from_utf8_lossy(&hit.text),
        "above": lines(&hit.above),
        "below": lines(&hit.below),
    }))
}

/// Prints each line once, though the contexts of matches overlap.
#[derive(Default)]
pub struct Lines {
    blame: bool,
    /// How many lines to show above a match, and below it.
    context: [u32; 2],
    path: RepoPath,
    /// Lines of context that a later match may yet turn out to be, by number.
    waiting: BTreeMap<u32, Vec<u8>>,
    /// The line after the last that was printed, if any was. It is 0 if that was in another file.
    next: Option<u32>,
}

impl Lines {
    /// The nodes give as much context on one side as on the other.
    fn trim(&self, Hit { above, below, .. }: &mut Hit) {
        let start = |text: &[u8], lines: u32| split_lines(text).take(lines as usize).map(<[u8]>::len).sum();
        *above = above.slice(start(above, count_lines(above).saturating_sub(self.context[0]))..);
        below.truncate(start(below, self.context[1]));
    }

    fn add(&mut self, path: &RepoPath, hits: &[Hit], found: &Found, out: &mut Out) -> Result<()> {
        if *path != self.path {
            self.print(u32::MAX, out)?;
            (self.path, self.next) = (path.clone(), self.next.and(Some(0)));
        }
        for hit in hits {
            let above = (hit.line - count_lines(&hit.above)..).zip(split_lines(&hit.above));
            let unprinted = above.filter(|(number, _)| Some(*number) >= self.next);
            self.waiting.extend(Vec::from_iter(unprinted.map(|(number, line)| (number, line.into()))));
            self.print(hit.line, out)?;
            self.begin(hit.line, ':', out)?;
            if self.blame {
                let credit = found.credit(hit);
                let op = out.palette.paint(style::ID, credit.op.short());
                write!(out, "{op} {}:", out.palette.paint(style::NAME, Who(&credit)))?;
            }
            let text = without_newline(&hit.text);
            let text = text.strip_suffix(b"\r").filter(|_| out.terminal).unwrap_or(text);
            let [start, end] = [hit.at.start, hit.at.end].map(|at| text.len().min(at as usize));
            let found = out.palette.style(style::BAD.bold());
            out.content(&text[..start])?;
            write!(out, "{found}")?;
            out.content(&text[start..end])?;
            write!(out, "{found:#}")?;
            out.content(&text[end..])?;
            writeln!(out)?;
            self.waiting = (hit.line + 1..).zip(split_lines(&hit.below).map(Vec::from)).collect();
        }
        Ok(())
    }

    /// Prints the context above line `end`, and forgets the rest.
    fn print(&mut self, end: u32, out: &mut Out) -> Result<()> {
        for (number, line) in std::mem::take(&mut self.waiting).range(..end) {
            self.begin(*number, '-', out)?;
            out.content(without_newline(line))?;
            writeln!(out)?;
        }
        Ok(())
    }

    fn begin(&mut self, number: u32, mark: char, out: &mut Out) -> Result<()> {
        if self.next.replace(number + 1).is_some_and(|next| next == 0 || next != number)
            && self.context != [0, 0]
        {
            writeln!(out, "--")?;
        }
        let (path, palette) = (Safe::new(&self.path.0), out.palette);
        Ok(write!(
            out,
            "{}{mark}{}{mark}",
            palette.paint(style::NAME, path),
            palette.paint(style::GOOD, number + 1)
        )?)
    }
}
