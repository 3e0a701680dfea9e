//! Searching, in small pages. A file that is found counts as read, as far as it is shown.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ogv_client::{Found, by_name};
use ogv_core::api::{FileHits, SearchCursor, Searching, Target};
use ogv_core::{Hash, RepoPath, Result, Token, Wanted, codec, count_lines, fail, split_lines};

use crate::Agent;
use crate::args::{self, path};
use crate::page::{self, Page, one_line};

const PAGE_BYTES: usize = 12_000;
/// More matches than this would not fit in a page.
const MOST_MATCHES: usize = 250;
/// What is shown of a line.
const LINE_BYTES: usize = 240;
const MOST_CONTEXT: u32 = 10;
const PATIENCE: Duration = Duration::from_secs(20);

/// So many searches can be named by a change.
const REMEMBERED: usize = 256;

/// The cut and the path of each recent search, by a name that is shorter than a token.
#[derive(Default)]
pub struct Cuts(VecDeque<(String, Token, RepoPath)>);

impl Cuts {
    fn name(&mut self, token: &Token, scope: &RepoPath) -> String {
        let name = format!("c{}", &Hash::of(&codec::encode(&(token, scope))).short()[..6]);
        self.0.push_front((name.clone(), token.clone(), scope.clone()));
        self.0.truncate(REMEMBERED);
        name
    }

    pub fn get(&self, name: &str) -> Result<(&Token, &RepoPath)> {
        match self.0.iter().find(|(known, ..)| known == name) {
            Some((_, token, scope)) => Ok((token, scope)),
            None => fail!(Invalid, "that is the `cut` of no recent search"; "search again"),
        }
    }
}

/// What a page has of one file.
struct Shown<'a> {
    file: &'a FileHits,
    rows: Vec<String>,
    /// The numbers of the lines that it has whole.
    read: Vec<u32>,
}

impl args::Search {
    fn searching(&self) -> Result<Searching> {
        let paths = vec![path(&self.path)];
        let named = self.name.as_ref().map(|name| by_name(name, paths.clone()));
        let Some(pattern) = self.pattern.clone() else {
            return named.map_or_else(|| fail!(Invalid, "give a `pattern`, a `name` or both"), Ok);
        };
        Ok(Searching {
            pattern: Some(pattern),
            fixed: self.fixed,
            word: self.word,
            ignore_case: self.ignore_case,
            paths,
            globs: named.map_or(Vec::new(), |named| named.globs),
            files_only: self.files_only,
            context: self.context.min(MOST_CONTEXT),
        })
    }
}

impl Agent {
    pub async fn search_tree(&self, asked: args::Search) -> Result<String> {
        let searching = asked.searching()?;
        let from = asked.after.as_deref().map_or(Ok(SearchCursor::default()), str::parse)?;
        let mut client = self.latest().await?;
        if let Some(at) = &asked.at {
            client = client.at_own_tree_of(at).await?;
        }
        let found = client.search(&searching, from, MOST_MATCHES, PATIENCE).await?;
        let (shown, next) = fill(&found);
        let mut rows = Vec::new();
        if searching.pattern.is_none() || asked.at.is_some() {
            rows.extend(
                shown.into_iter().flat_map(|it| [one_line(&it.file.path)].into_iter().chain(it.rows)),
            );
        } else {
            let mut memory = self.memory().await;
            let reads = shown.iter().map(|it| (Target::File(it.file.file), Wanted::default()));
            let views = client.at(found.token.clone()).read_all(reads.collect()).await?;
            // Later pages may be at later cuts, so only the first vouches for the whole search.
            let cut = asked.after.is_none().then(|| memory.searches.name(&found.token, &searching.paths[0]));
            rows.extend(cut.filter(|_| !shown.is_empty()).map(|cut| format!("cut {cut}")));
            for (Shown { file, rows: lines, read }, view) in shown.into_iter().zip(views) {
                let mut version = memory.reader.show(view.clone(), 0..0, None);
                for run in read.chunk_by(|a, b| a + 1 == *b) {
                    let lines = run[0] as usize..run[0] as usize + run.len();
                    version = memory.reader.show(view.clone(), lines, Some(&version));
                }
                rows.push(format!("{}: version {version}", one_line(&file.path)));
                rows.extend(lines);
            }
        }
        let skipped =
            found.skipped.iter().filter(|(path, _)| next.as_ref().is_none_or(|next| *path <= next.path));
        let skipped =
            Vec::from_iter(skipped.map(|(path, why)| format!("{} ({})", one_line(path), why.words())));
        if rows.is_empty() {
            rows.push(if next.is_some() { "Nothing found yet." } else { "Nothing found." }.into());
        }
        rows.extend(
            (!skipped.is_empty()).then(|| format!("[not searched: {}]", page::some(skipped.into_iter()))),
        );
        let more = next.map_or(String::new(), |next| format!("[more: after=\"{next}\"]"));
        Ok(format!("{}\n{more}", rows.join("\n")))
    }
}

/// As much as fits in a page, and where to go on.
fn fill(found: &Found) -> (Vec<Shown<'_>>, Option<SearchCursor>) {
    let (mut page, mut shown) = (Page::new(PAGE_BYTES), Vec::<Shown>::new());
    for file in &found.files {
        let stop = |line| Some(SearchCursor { path: file.path.clone(), line });
        let (mut this, mut last_author) = (Shown { file, rows: Vec::new(), read: Vec::new() }, None);
        let mut next_line = 0;
        if !page.add(&format!("{}: version v00000", file.path)) {
            return (shown, stop(file.hits.first().map_or(0, |hit| hit.line)));
        }
        for (index, hit) in file.hits.iter().enumerate() {
            let end = file.hits.get(index + 1).map_or(u32::MAX, |next| next.line);
            let lines = split_lines(&hit.above).chain([&hit.text[..]]).chain(split_lines(&hit.below));
            let mut lines = BTreeMap::from_iter((hit.line - count_lines(&hit.above)..).zip(lines));
            lines.retain(|number, _| (next_line..end).contains(number));
            let author = page::who(&found.credit(hit));
            let mut rows =
                Vec::from_iter((last_author.as_ref() != Some(&author)).then(|| format!("by {author}")));
            rows.extend(lines.iter().map(|(&number, line)| match number == hit.line {
                true => format!("{}\t{}", number + 1, near(line, hit.at.start as usize)),
                false => format!("{}-\t{}", number + 1, page::line(line, LINE_BYTES)),
            }));
            let is_first = shown.is_empty() && index == 0;
            if !page.add(&rows.join("\n")) && !is_first {
                shown.extend((index > 0).then_some(this));
                return (shown, stop(hit.line));
            }
            this.rows.extend(rows);
            this.read
                .extend(lines.iter().filter(|(_, line)| line.len() <= LINE_BYTES).map(|(number, _)| number));
            (last_author, next_line) = (Some(author), lines.keys().last().map_or(0, |last| last + 1));
        }
        shown.push(this);
    }
    (shown, found.next.clone())
}

/// A line, or the part of a long one that is near a match.
fn near(line: &[u8], at: usize) -> String {
    match at.saturating_sub(LINE_BYTES / 3) {
        start if start == 0 || line.len() <= LINE_BYTES => page::line(line, LINE_BYTES),
        start => format!("[{start} bytes not shown]{}", page::line(&line[start..], LINE_BYTES)),
    }
}
