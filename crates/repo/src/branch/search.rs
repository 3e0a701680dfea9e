//! Searching a branch: the nodes search its base, and the client the files that it changes.

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ogv_core::api::{Call, FileHits, Query, SearchCursor, SearchPage, Searching, Unsearched};
use ogv_core::{Blob, Body, FileView, Mode, RepoPath, Result, limits};
use ogv_edit::branch::Laid;
use ogv_pattern::{PAGE_TIME, Pattern, Reached};
use ogv_transport::{PARALLEL, answer};
use tokio::time::Instant;

use super::BranchAt;
use super::tree::place_of;

impl BranchAt {
    pub(super) async fn search(
        &self,
        searching: Searching,
        from: SearchCursor,
        limit: u32,
    ) -> Result<SearchPage> {
        let query = Query::Search { searching: searching.clone(), from: from.clone(), limit };
        let (response, (_, laid)) = futures::try_join!(self.base.call(Call::Query(query)), self.laid())?;
        let mut page = answer!(response.reply, Search);
        page.files.retain(|it| !laid.files.contains_key(&it.file));
        // A glob can be slow on any path, and a pattern on any text.
        let own = self.base.sized(usize::MAX, || own_files(laid, &page, &searching, &from))?;
        let blobs = own.iter().map(|view| view.lines.blob.as_ref().filter(|_| searching.pattern.is_some()));
        let looks = stream::iter(Vec::from_iter(blobs.map(|blob| self.why_skipped(blob))));
        let skipped: Vec<_> = looks.buffered(PARALLEL).try_collect().boxed().await?;
        let own = own.into_iter().zip(skipped).collect();
        self.base.sized(usize::MAX, || search_own(own, page, &searching, &from, limit))
    }

    /// Why a search names this blob, unless it is binary.
    async fn why_skipped(&self, blob: Option<&Blob>) -> Result<Option<Unsearched>> {
        if blob.is_some_and(|it| it.size > limits::LINES as u64) {
            return Ok(Some(Unsearched::TooLarge));
        }
        let Some(&first) = blob.and_then(|it| it.chunks.first()) else { return Ok(None) };
        let chunk = Box::pin(async { self.base.at(self.token().clone()).operation(first).await }).await?;
        Ok(if let Body::Chunk(start) = &chunk.op.body { Unsearched::for_encoding(start) } else { None })
    }
}

/// The files of the branch that belong in this page of its base, by path.
fn own_files<'a>(
    laid: &'a Laid,
    page: &SearchPage,
    searching: &Searching,
    from: &SearchCursor,
) -> Result<Vec<&'a FileView>> {
    let fits = ogv_pattern::names(searching)?;
    let is_wanted = |path: &RepoPath| {
        (searching.paths.is_empty() || searching.paths.iter().any(|scope| path.is_within(scope)))
            && !from.is_past(&path.0)
            && page.next.as_ref().is_none_or(|next| *path <= next.path)
            && fits(&path.0)
    };
    let own = laid.files.values().filter_map(|it| it.view.as_ref());
    let mut own =
        Vec::from_iter(own.filter(|view| place_of(Some(view)).is_some_and(|it| is_wanted(&it.path))));
    own.sort_by_key(|view| &view.last_entry.path);
    Ok(own)
}

/// Adds the branch's own files to a page of its base. Each comes with why it is skipped, if it is.
fn search_own(
    own: Vec<(&FileView, Option<Unsearched>)>,
    mut page: SearchPage,
    searching: &Searching,
    from: &SearchCursor,
    limit: u32,
) -> Result<SearchPage> {
    let pattern = searching.pattern.as_ref().map(|text| Pattern::new(text, searching)).transpose()?;
    let (due, mut count) = (Instant::now() + PAGE_TIME, 0);
    for (view, skipped) in own {
        let path = &view.last_entry.path;
        let first = if *path == from.path { from.line } else { 0 };
        let (found, line) = match skipped {
            Some(_) => {
                (Some(FileHits { file: view.file, path: path.clone(), hits: Vec::new(), skipped }), None)
            }
            None => search_file(view, pattern.as_ref(), searching, first, limit, due),
        };
        count += found.as_ref().map_or(0, FileHits::count);
        page.files.extend(found);
        // The base's page may end within its own file at this path, whose lines are others.
        let is_last = page.next.as_ref().is_some_and(|next| next.path == *path);
        if line.is_some() || is_last || count > limit as usize || Instant::now() >= due {
            page.files.retain(|it| it.path <= *path);
            page.next = Some(SearchCursor { path: path.clone(), line: line.unwrap_or(u32::MAX) });
            break;
        }
    }
    page.files.sort_by(|a, b| a.path.cmp(&b.path));
    page.trim(limit as usize, limits::PAGE_BYTES);
    Ok(page)
}

/// Also gives the line to go on from, if it stopped early.
fn search_file(
    view: &FileView,
    pattern: Option<&Pattern>,
    searching: &Searching,
    first: u32,
    limit: u32,
    due: Instant,
) -> (Option<FileHits>, Option<u32>) {
    let (entry, text) = (&view.last_entry, &view.lines.text);
    let found = |hits, skipped| Some(FileHits { file: view.file, path: entry.path.clone(), hits, skipped });
    let Some(pattern) = pattern else { return (found(Vec::new(), None), None) };
    if entry.mode == Mode::Symlink || text.contains(&0) {
        return (Unsearched::for_encoding(text).and_then(|why| found(Vec::new(), Some(why))), None);
    }
    let most = if searching.files_only { 1 } else { limit as usize };
    let (matches, reached) = pattern.find(text, first, most, || Instant::now() >= due);
    let next = match (reached, matches.last()) {
        (_, Some(_)) if searching.files_only => return (found(Vec::new(), None), None),
        (Reached::LongLine, None) => return (found(Vec::new(), Some(Unsearched::LongLine)), None),
        (Reached::LongLine, Some(last)) => Some(last.number + 1),
        (Reached::Line(line), _) => Some(line),
        (Reached::End, _) => None,
    };
    let (writers, mut hits, mut bytes) = (Vec::from_iter(view.authors(&view.lines)), Vec::new(), 0);
    for each in &matches {
        if bytes >= limits::PAGE_BYTES {
            return (found(hits, None), Some(each.number));
        }
        let hit = each.hit(text, searching.context, writers[each.number as usize]);
        bytes += hit.bytes();
        hits.push(hit);
    }
    (found(hits, None).filter(|_| !matches.is_empty()), next)
}
