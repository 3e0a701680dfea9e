//! A branch's files and directories, as a node would give main's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_core::api::{Call, Content, Listed, Page, Reading, Sites, Target};
use ogv_core::{
    Edit, Entry, FileId, FileView, Note, NoteSet, RepoPath, Result, SourceIx, Span, Wanted, error, fail,
    split_lines,
};
use ogv_edit::branch::Laid;

use super::BranchAt;
use crate::{reply, wrong_reply};

/// Where a file is in the branch's tree, if it is.
pub(super) fn place_of(view: Option<&FileView>) -> Option<&Entry> {
    view.filter(|it| it.in_tree && !it.last_entry.is_note())?.entry.as_ref()
}

fn placed(laid: &Laid) -> impl Iterator<Item = (FileId, &Entry)> {
    laid.files.iter().filter_map(|(id, file)| Some((*id, place_of(file.view.as_ref())?)))
}

fn base_name(path: &RepoPath) -> Option<&[u8]> {
    path.0.rsplit(|&byte| byte == b'/').next()
}

/// A directory is listed where its files would be.
fn order(Listed { path, file }: &Listed) -> Vec<u8> {
    [path.as_bytes(), if file.is_some() { b"" } else { b"/" }].concat()
}

impl BranchAt {
    /// The files that the branch changes come whole, whatever lines are wanted.
    pub(super) async fn read(&self, readings: &[Reading]) -> Result<Vec<Result<FileView>>> {
        let (works, mut targets) =
            (&self.state.works, Vec::from_iter(readings.iter().map(|it| it.target.clone())));
        if self.may_give_a_path_of(&targets) {
            let given =
                BTreeMap::from_iter(placed(self.names().await?).map(|(file, entry)| (&entry.path, file)));
            for target in &mut targets {
                if let Target::Path(path) = &*target
                    && let Some(&file) = given.get(path)
                {
                    *target = Target::File(file);
                }
            }
        }
        let own = |target: &Target| match target {
            Target::File(file) => Some(*file).filter(|file| self.may_change(*file)),
            Target::Path(_) => None,
        };
        let others = targets.iter().zip(readings).filter(|(target, _)| own(target).is_none());
        let lines = |it: &Reading| Wanted { lines: it.wanted.lines.clone(), ..Wanted::default() };
        let others = Vec::from_iter(others.map(|(target, reading)| (target.clone(), lines(reading))));
        let mut bases = self.base.read_each(others).await?.into_iter();
        let (mut views, mut rest) = (Vec::new(), Vec::new());
        for (place, target) in targets.iter().enumerate() {
            let found =
                own(target).map_or_else(|| Ok(bases.next().unwrap_or_else(|| Err(wrong_reply()))), Err);
            views.push(match found {
                Ok(Err(error)) => Some(Err(error)),
                Ok(Ok(view)) if !self.may_change(view.file) => {
                    Some(Ok(FileView { open_conflicts: 0, ..view }))
                }
                Ok(Ok(view))
                    if is_whole(&view) && !works.moves_directories && !works.named.contains(&view.file) =>
                {
                    self.lay_lines(&view).view.map(Ok)
                }
                Ok(Ok(FileView { file, .. })) | Err(file) => {
                    rest.push((place, file));
                    None
                }
            });
        }
        let (places, files): (Vec<usize>, Vec<FileId>) = rest.into_iter().unzip();
        for (place, file) in places.into_iter().zip(self.files(&files).await?) {
            views[place] = file.view.map(Ok);
        }
        let checked = |(view, reading): (Option<Result<FileView>>, &Reading)| match (
            view.transpose()?,
            &reading.target,
        ) {
            (view, Target::File(file)) => view.ok_or_else(|| error!(NotFound, "there is no file {file}")),
            (Some(view), Target::Path(path)) if place_of(Some(&view)).is_some_and(|it| it.path == *path) => {
                Ok(view)
            }
            (_, Target::Path(path)) => {
                fail!(NotFound, "there is no file {path:?} on the branch {}", self.name())
            }
        };
        Ok(views.into_iter().zip(readings).map(checked).collect())
    }

    /// A directory's move takes along whatever its base has there.
    fn may_change(&self, file: FileId) -> bool {
        self.state.works.moves_directories || self.state.works.touched.contains(&file)
    }

    /// A file may follow its directory, but keeps its own name.
    fn may_give_a_path_of(&self, targets: &[Target]) -> bool {
        let paths =
            targets.iter().filter_map(|it| if let Target::Path(path) = it { Some(path) } else { None });
        let (asked, works) = (BTreeSet::from_iter(paths.map(base_name)), &self.state.works);
        let mut given =
            works.signed.values().flat_map(|(work, _)| work.op.body.written()).filter_map(Edit::entry);
        works.moves_directories || given.any(|entry| asked.contains(&base_name(&entry.path)))
    }

    pub(super) async fn contents(&self, files: &[FileId]) -> Result<Vec<Content>> {
        let is_own = |file: &FileId| self.state.works.touched.contains(file);
        let (own, others): (Vec<FileId>, Vec<FileId>) = files.iter().copied().partition(is_own);
        let mut own = self.files(&own).await?.into_iter();
        let mut others = match others.is_empty() {
            true => Vec::new().into_iter(),
            false => {
                reply!(self.base.call(Call::Contents { files: others, packed: false }).await?.reply, Contents)
                    .into_iter()
            }
        };
        let content = |file: &FileId| match is_own(file).then(|| own.next()?.view) {
            None => others.next().map(Ok),
            Some(None) => Some(Err(error!(NotFound, "there is no file {file}"))),
            Some(Some(FileView { lines, .. })) => {
                Some(Ok(lines.blob.map_or(Content::Text(lines.text), Content::Blob)))
            }
        };
        files.iter().map_while(content).collect()
    }

    pub(super) async fn sites(&self, paths: Vec<RepoPath>, limit: u32) -> Result<Sites> {
        let (names, paths) = (self.names().await?, BTreeSet::from_iter(paths));
        let mut sites =
            self.base.sites(paths.clone(), limit.saturating_add(names.files.len() as u32)).await?;
        sites.occupants.retain(|(file, _)| !names.files.contains_key(file));
        let above = BTreeSet::from_iter(paths.iter().flat_map(RepoPath::directories));
        let is_met = |path: &RepoPath| {
            above.contains(path) || paths.contains(path) || path.directories().any(|it| paths.contains(&it))
        };
        let own = placed(names).filter(|(_, entry)| is_met(&entry.path));
        sites.occupants.extend(own.map(|(file, entry)| (file, entry.path.clone())));
        sites.notes = self.with_own_notes(&sites.notes).await?;
        Ok(sites)
    }

    /// Some of the base's notes without those that the branch takes away, and with all that it leaves.
    pub(super) async fn with_own_notes(&self, notes: &NoteSet) -> Result<NoteSet> {
        let names = self.names().await?;
        let is_own = |note: &&Note| names.files.contains_key(&note.file);
        Ok(notes.iter().filter(|it| !is_own(it)).chain(names.notes.iter().filter(is_own)).cloned().collect())
    }

    pub(super) async fn list(
        &self,
        scope: RepoPath,
        recursive: bool,
        after: Option<RepoPath>,
        limit: u32,
    ) -> Result<Page<Listed>> {
        let names = self.names().await?;
        let start = match &after {
            Some(last) if !recursive && self.directories_among(vec![last.clone()]).await?.contains(last) => {
                order(&Listed { path: last.clone(), file: None })
            }
            last => last.iter().flat_map(RepoPath::as_bytes).copied().collect(),
        };
        // Each file that the branch renames takes away at most one of the base's items.
        let (within, enough) = (scope.clone(), limit.saturating_add(names.files.len() as u32 + 1));
        // The base may have a directory where the branch has this file, and would then pass over what sorts between them.
        let first = after.filter(|last| recursive || placed(names).all(|(_, entry)| entry.path != *last));
        let call = move |last: Option<&Listed>, _| {
            let after = last.map(|it| it.path.clone()).or(first.clone());
            Call::List { scope: within.clone(), recursive, after, limit: enough }
        };
        let pages = self.base.pages(call, |reply| Ok(reply!(reply, List)));
        let (items, from) =
            (pages.map_ok(|page| stream::iter(page).map(Result::<_>::Ok)).try_flatten(), start.clone());
        let items = items.try_filter(move |it| future::ready(order(it) > from)).take(enough as usize).boxed();
        let mut items: Vec<Listed> = items.try_collect().await?;

        let doubtful = items.iter().filter(|it| it.file.is_none() && self.may_vacate(&it.path));
        let doubtful = BTreeSet::from_iter(doubtful.map(|it| it.path.clone()));
        let emptied = &doubtful - &self.directories_among(doubtful.iter().cloned().collect()).await?;
        items.retain(|it| {
            it.file.map_or(!emptied.contains(&it.path), |(file, _)| !names.files.contains_key(&file))
        });
        items.extend(placed(names).filter(|(_, entry)| entry.path.is_within(&scope)).map(|(file, entry)| {
            match entry.path.directories().find(|it| !recursive && it.0.len() > scope.0.len()) {
                Some(path) => Listed { path, file: None },
                None => Listed { path: entry.path.clone(), file: Some((file, entry.mode)) },
            }
        }));
        let sorted =
            BTreeMap::from_iter(items.into_iter().map(|it| (order(&it), it)).filter(|it| it.0 > start));
        Ok(Page::of(sorted.into_values(), limit as usize))
    }

    /// Whether the branch may have taken a file out of this directory.
    fn may_vacate(&self, directory: &RepoPath) -> bool {
        let works = self.state.works.signed.values().filter_map(|(work, _)| work.op.work());
        let mut former = works.flat_map(|work| &work.anchors).filter_map(|anchor| anchor.was.as_ref());
        self.state.works.moves_directories || former.any(|entry| entry.path.is_within(directory))
    }

    async fn directories_among(&self, paths: Vec<RepoPath>) -> Result<BTreeSet<RepoPath>> {
        let occupants = self.sites(paths, 1).await?.occupants;
        Ok(occupants.iter().flat_map(|(_, path)| path.directories()).collect())
    }
}

pub(super) fn is_whole(view: &FileView) -> bool {
    view.lines.origins.iter().map(|run| run.count).sum::<u32>() == view.total_lines
}

/// Cuts a whole file down to the lines that are wanted. Any other has just those already.
pub(super) fn as_wanted(mut view: FileView, wanted: &Wanted) -> FileView {
    let Some(lines) = wanted.lines.as_ref().filter(|_| is_whole(&view)) else { return view };
    let start = lines.start.min(view.total_lines);
    let end = lines.end.clamp(start, view.total_lines);
    let offset =
        |line: u32| split_lines(&view.lines.text).take(line as usize).map(<[u8]>::len).sum::<usize>();
    view.lines.text = view.lines.text.slice(offset(start)..offset(end));
    view.lines.blob.take_if(|_| start == end);
    view.lines.origins = some_of(&view.lines.origins, start..end);
    FileView { first_line: start, gaps: some_of(&view.gaps, start..end + 1), ..view }
}

fn some_of(runs: &[Span<SourceIx>], wanted: Range<u32>) -> Vec<Span<SourceIx>> {
    let mut next = 0;
    let part = |run: &Span<SourceIx>| {
        let first = next;
        next += run.count;
        let (start, end) = (wanted.start.max(first), wanted.end.min(next));
        (start < end).then(|| Span { edit: run.edit, start: run.start + (start - first), count: end - start })
    };
    runs.iter().filter_map(part).collect()
}
