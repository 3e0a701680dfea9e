//! Questions about all of a view's files: which have changed, and which have conflicts.

use ogv_core::api::{Changed, Conflicted, Page};
use ogv_core::{Entry, FileId, OpId, RepoPath, Result, Wanted, WantedConflicts, codec, limits};
use serde::{Deserialize, Serialize};

use crate::files::{FileIx, Files};
use crate::read::Seen;
use crate::{Moment, View};

/// How many files a sweep looks at before it lets packs be applied.
const FILES_PER_LOCK: FileIx = 4096;
/// A scope with no more files than this is walked by path.
const FEW_FILES: usize = 2048;

/// Which files with open conflicts to list.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sought {
    pub scope: RepoPath,
    pub author: Option<OpId>,
    pub after: Option<FileId>,
    pub limit: u32,
    /// At the moment given. Otherwise each file is taken as it is when its turn comes.
    pub exact: bool,
}

/// Where the wanted files all are.
#[derive(Clone, Copy, PartialEq)]
pub enum Among {
    All,
    Restless,
}

impl View {
    /// The files of this view's shards that are `wanted` or may have a rival, by ascending id. It may leave
    /// out those that have never claimed a path within `scope`.
    pub(crate) fn select(
        &self,
        scope: &RepoPath,
        among: Among,
        wanted: impl Fn(&Files, FileIx) -> bool,
    ) -> Result<Vec<(FileId, FileIx)>> {
        let mut found = Vec::new();
        let mut take = |files: &Files, ix: FileIx| {
            let file = files.get(ix);
            if files.serves(ix) && (scope.0.is_empty() || file.paths().any(|path| path.is_within(scope))) {
                found.push((file.id, ix));
            }
        };
        let state = self.state()?;
        let (files, count) = (&state.files, state.files.len());
        let within = files.claimants(scope).iter().chain(files.beneath(scope).flat_map(|(_, files)| files));
        let few: Option<Vec<FileIx>> =
            (!scope.0.is_empty()).then(|| within.take(FEW_FILES + 1).copied().collect());
        if let Some(few) = few.filter(|few| few.len() <= FEW_FILES) {
            few.into_iter()
                .filter(|&ix| files.get(ix).shared || wanted(files, ix))
                .for_each(|ix| take(files, ix));
        } else if among == Among::Restless {
            let restless = files.restless().filter(|&ix| wanted(files, ix));
            files.shared().iter().copied().chain(restless).for_each(|ix| take(files, ix));
        } else {
            files.shared().iter().for_each(|&ix| take(files, ix));
            drop(state);
            for first in (0..count).step_by(FILES_PER_LOCK as usize) {
                let files = &self.state()?.files;
                let some = first..count.min(first + FILES_PER_LOCK);
                some.filter(|&ix| wanted(files, ix)).for_each(|ix| take(files, ix));
            }
        }
        found.sort_unstable();
        found.dedup();
        Ok(found)
    }

    pub fn changed(
        &self,
        since: &Moment,
        scope: &RepoPath,
        after: Option<FileId>,
        limit: usize,
        moment: &Moment,
    ) -> Result<Page<Changed>> {
        let first = since.lower.min(moment.lower);
        let mut candidates = self.select(scope, Among::All, |files, ix| {
            !files.is_calm_since(ix, first) && files.get(ix).touched() >= first
        })?;
        candidates.retain(|(file, _)| Some(*file) > after);
        let mut items = Vec::new();
        for (file, ix) in candidates {
            let before = self.with_names(since, |names| names.place(ix))?;
            let after = self.with_names(moment, |names| names.place(ix))?;
            let within =
                |entry: &Option<Entry>| entry.as_ref().is_some_and(|entry| entry.path.is_within(scope));
            if (within(&before) || within(&after))
                && (before != after || self.content_differs(ix, since, moment)?)
            {
                items.push(Changed { file, before, after });
            }
            if items.len() > limit {
                break;
            }
        }
        Ok(Page::of(items, limit))
    }

    /// Whether some patch of the file's content is in one moment and not the other.
    fn content_differs(&self, ix: FileIx, one: &Moment, other: &Moment) -> Result<bool> {
        let tail = self.state()?.files.get(ix).content.tail;
        for link in self.links(tail, one.lower.min(other.lower)) {
            let position = link?.1.position;
            if one.cut.contains(position) != other.cut.contains(position) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn conflicts(&self, sought: &Sought, moment: &Moment) -> Result<Page<Conflicted>> {
        let &Sought { ref scope, author, after, limit, exact } = sought;
        let is_calm =
            |files: &Files, ix| files.is_calm_since(ix, if exact { moment.lower } else { u64::MAX - 1 });
        let among = if exact { Among::All } else { Among::Restless };
        let mut candidates = self.select(scope, among, |files, ix| !is_calm(files, ix))?;
        candidates.retain(|(file, _)| Some(*file) > after);
        let outline = Wanted { lines: Some(0..0), conflicts: WantedConflicts::Outline, fates: Vec::new() };
        let (limit, mut items, mut bytes) = (limit as usize, Vec::new(), 0);
        for (_, ix) in candidates {
            let moment = &if exact { moment.clone() } else { self.now()? };
            if self.with_names(moment, |names| Ok(is_calm(names.files, ix) && names.rival(ix)?.is_none()))? {
                continue;
            }
            let look = |seen: Seen| {
                let is_open = seen.state.content.exists() && seen.state.open_conflicts()? > 0;
                Ok((is_open.then(|| seen.state.view(&outline)).transpose()?, seen.whole))
            };
            let (view, whole) = if exact { self.visit(ix, moment, look) } else { self.visit_now(ix, look) }?;
            let Some(view) = view else {
                whole.inspect(|&touched| self.state.read().files.set_calm(ix, touched));
                continue;
            };
            let path = self.with_names(moment, |names| names.last_path(ix))?;
            let mut contenders = view.conflicts.iter().flat_map(|conflict| &conflict.contenders);
            let is_theirs =
                author.is_none_or(|author| contenders.any(|it| view.source(it.source).author == author));
            if is_theirs && path.is_within(scope) {
                bytes += items.last().map_or(0, codec::size);
                items.push(Conflicted { path, view });
            }
            if items.len() > limit || bytes >= limits::PAGE_BYTES {
                break;
            }
        }
        Ok(Page::of(items, limit))
    }
}
