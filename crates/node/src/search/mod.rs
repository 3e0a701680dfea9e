//! One view's part of a search. It gives way to requests, and runs in turns with other searches, and for a bounded time.

mod needs;
mod tuning;

use std::sync::Arc;

use futures::{StreamExt, stream};
use ogv_core::api::{FileHits, Hit, SearchCursor, SearchPage, Target, Unsearched};
use ogv_core::{Result, Wanted};
use ogv_pattern::{PAGE_TIME, Pattern, Reached};
use ogv_view::{Candidate, Effort, Hunt, Needs, Searchable, Snapshot, View};
use tokio::time::Instant;

use crate::cluster::SearchPart;
use crate::search::tuning::*;
use crate::views::LiveView;

struct Job {
    part: SearchPart,
    pattern: Option<Pattern>,
    hunt: Hunt,
    due: Instant,
}

/// The matches in `part.shards`. With no pattern it needs only names, so any view can answer for all shards.
pub async fn search(live: &LiveView, part: SearchPart, snapshot: Snapshot) -> Result<SearchPage> {
    let due = Instant::now() + PAGE_TIME;
    let (job, mut few) = in_turn(live, move |view| {
        let job = Job::new(part, snapshot, due)?;
        view.few_candidates(&job.hunt, &job.part.from).map(|few| (Arc::new(job), few))
    })
    .await?;
    if job.hunt.needs.is_selective() {
        live.note_search();
    }
    let (mut page, mut from, mut count) = (SearchPage::default(), job.part.from.clone(), CANDIDATES[0]);
    loop {
        let (candidates, reached) = match (few.take(), job.clone()) {
            (Some(few), _) => (few, None),
            (None, job) => in_turn(live, move |view| view.next_candidates(&job.hunt, &from, count)).await?,
        };
        let turns =
            Vec::from_iter(candidates.chunks(FILES_PER_TURN).map(|some| (job.clone(), some.to_vec())));
        let mut parts = stream::iter(turns)
            .map(|(job, some)| async move {
                let last = some[some.len() - 1].path.clone();
                (in_turn(live, move |view| job.search(view, some)).await, last)
            })
            .buffered(TURNS_AT_ONCE);
        while let Some((part, last)) = parts.next().await {
            let SearchPage { files, next } = part?;
            page.files.extend(files);
            page.next = next;
            if job.is_full(&page) || job.is_late() {
                page.next.get_or_insert(SearchCursor::past(last));
            }
            if page.next.is_some() {
                page.trim(job.part.limit as usize, PAGE_BYTES);
                return Ok(page);
            }
        }
        page.next = reached.map(SearchCursor::past);
        match page.next.take_if(|_| !job.is_late()) {
            Some(next) => (from, count) = (next, CANDIDATES[1].min(2 * count)),
            None => return Ok(page),
        }
    }
}

async fn in_turn<T: Send + 'static>(
    live: &LiveView,
    work: impl FnOnce(&View) -> Result<T> + Send + 'static,
) -> Result<T> {
    let budget = live.scheduler.budget.clone();
    live.slowly(move |view| {
        let _memory = budget.charge(THREAD_BYTES);
        work(view)
    })
    .await
}

impl Job {
    fn new(part: SearchPart, snapshot: Snapshot, due: Instant) -> Result<Job> {
        let searching = &part.searching;
        let pattern = searching.pattern.as_ref().map(|text| Pattern::new(text, searching)).transpose()?;
        let hunt = Hunt {
            snapshot,
            shards: part.shards,
            scopes: searching.paths.clone(),
            names: ogv_pattern::names(searching)?,
            needs: pattern.as_ref().map_or(Needs::NOTHING, |pattern| needs::needs(&pattern.parsed)),
        };
        Ok(Job { part, pattern, hunt, due })
    }

    fn is_late(&self) -> bool {
        Instant::now() >= self.due
    }

    fn is_full(&self, page: &SearchPage) -> bool {
        let bytes = page.files.iter().flat_map(|file| &file.hits).map(Hit::bytes).sum::<usize>();
        page.files.iter().map(FileHits::count).sum::<usize>() >= self.part.limit as usize
            || bytes >= PAGE_BYTES
    }

    /// The page has a `next` only if it ends before the last of `candidates` does.
    fn search(&self, view: &View, candidates: Vec<Candidate>) -> Result<SearchPage> {
        let (mut page, mut candidates) = (SearchPage::default(), candidates.into_iter().peekable());
        while page.next.is_none()
            && let Some(candidate) = candidates.next()
        {
            let (found, line) = self.search_file(view, &candidate)?;
            page.files.extend(found);
            let must_stop = candidates.peek().is_some() && (self.is_late() || self.is_full(&page));
            let line = line.or(must_stop.then_some(u32::MAX));
            page.next = line.map(|line| SearchCursor { path: candidate.path, line });
        }
        Ok(page)
    }

    /// Also gives the line to go on from, if it stopped early.
    fn search_file(&self, view: &View, candidate: &Candidate) -> Result<(Option<FileHits>, Option<u32>)> {
        let SearchPart { searching, from, limit, .. } = &self.part;
        let found = |hits, skipped| {
            Some(FileHits { file: candidate.file, path: candidate.path.clone(), hits, skipped })
        };
        let Some(pattern) = &self.pattern else { return Ok((found(Vec::new(), None), None)) };
        let text = match view.searchable(candidate, &self.hunt)? {
            Searchable::Text(text) if memchr::memchr(0, &text).is_none() => text,
            Searchable::Text(text) if let why @ Some(_) = Unsearched::for_encoding(&text) => {
                return Ok((found(Vec::new(), why), None));
            }
            Searchable::Skipped(why) => return Ok((found(Vec::new(), Some(why)), None)),
            _ => return Ok((None, None)),
        };
        let first = if candidate.path == from.path { from.line } else { 0 };
        let most = if searching.files_only { 1 } else { *limit as usize };
        let (matches, reached) = pattern.find(&text, first, most, || self.is_late());
        let (Some(top), Some(bottom)) = (matches.first(), matches.last()) else {
            return Ok(match reached {
                Reached::End => (None, None),
                Reached::Line(line) => (None, Some(line)),
                Reached::LongLine => (found(Vec::new(), Some(Unsearched::LongLine)), None),
            });
        };
        if searching.files_only {
            return Ok((found(Vec::new(), None), None));
        }
        let wanted = Wanted { lines: Some(top.number..bottom.number + 1), ..Wanted::default() };
        let read =
            view.read(&Target::File(candidate.file), &wanted, Some(&self.hunt.snapshot), Effort::Sweep)?;
        let (_, read) = read.expect("only a quick look gives up");
        let (mut writers, mut hits, mut bytes) = (read.authors(&read.lines).zip(top.number..), Vec::new(), 0);
        for each in &matches {
            if bytes >= PAGE_BYTES {
                return Ok((found(hits, None), Some(each.number)));
            }
            let (writer, _) =
                writers.find(|(_, line)| *line == each.number).expect("every line has a writer");
            let hit = each.hit(&text, searching.context, writer);
            bytes += hit.bytes();
            hits.push(hit);
        }
        let next = match reached {
            Reached::End => None,
            Reached::Line(line) => Some(line),
            // The next page names it as skipped.
            Reached::LongLine => Some(bottom.number + 1),
        };
        Ok((found(hits, None), next))
    }
}
