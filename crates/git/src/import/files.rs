//! Which file stands for each of Git's paths, and a bounded cache of those files' views.

use std::collections::BTreeMap;

use gix::ObjectId;
use ogv_client::Client;
use ogv_core::api::Changed;
use ogv_core::{Entry, FileId, FileView, RepoPath, Result, Source, Token};
use rustc_hash::{FxHashMap, FxHashSet};

use super::blame::{Blame, Text, has_text, is_text};
use crate::remote;

/// A file as it will be once all that has been signed has landed.
#[derive(Clone)]
pub(super) struct Known {
    pub view: FileView,
    /// Unlike the view's origins, it knows the authors of lines that this import has brought back.
    pub blame: Blame,
    /// The Git blob that has the same bytes, if that is known.
    pub blob: Option<ObjectId>,
}

impl Known {
    pub fn of(view: FileView) -> Self {
        Self { blame: Blame::of_view(&view), view, blob: None }
    }

    /// Whether both it and that version are followed line by line.
    pub fn goes_by_lines_to(&self, next: &Text) -> bool {
        (has_text(&self.view) || self.text().is_usable()) && (is_text(&next.bytes) || next.is_usable())
    }

    pub fn text(&self) -> Text {
        Text { bytes: self.view.lines.text.clone(), blame: self.blame.clone() }
    }
}

#[derive(Default)]
pub(super) struct Files {
    /// The last file that had each path. A side branch may still use a path that a file has since left.
    owners: FxHashMap<RepoPath, FileId>,
    /// The paths whose owners this import has set or found out. The others have ogv's file of the last import's cut.
    placed: FxHashSet<RepoPath>,
    /// Where each file is in the last exact commit.
    paths: FxHashMap<FileId, RepoPath>,
    /// Files that people have added or moved since the last import, by their new paths.
    arrivals: FxHashMap<RepoPath, FileId>,
    /// The tree in ogv, once all that has been signed has landed.
    standing: BTreeMap<RepoPath, FileId>,
    /// Whether an earlier import has brought commits.
    pub is_resumed: bool,
    /// Whether that is so, or the tree had files.
    pub has_a_past: bool,
    cache: FxHashMap<FileId, Known>,
    cached_bytes: usize,
}

impl Files {
    pub async fn load(client: &Client, resumed: Option<Token>) -> Result<Self> {
        let mut files = Self::default();
        let then = resumed.clone().map_or(client.clone(), |token| client.at(token));
        for (file, entry) in remote::tree(&then).await? {
            files.standing.insert(entry.path.clone(), file);
            files.owners.insert(entry.path.clone(), file);
            files.paths.insert(file, entry.path);
        }
        if let Some(since) = &resumed {
            for Changed { file, before, after } in remote::changed(client, since).await? {
                files.arrivals.extend(after.as_ref().map(|new| (new.path.clone(), file)));
                files.stands(file, before.as_ref(), after.as_ref());
            }
        }
        let is_resumed = resumed.is_some();
        Ok(Self { is_resumed, has_a_past: is_resumed || !files.standing.is_empty(), ..files })
    }

    pub fn place(&mut self, file: FileId, path: Option<RepoPath>) {
        match path {
            Some(path) => {
                self.owners.insert(path.clone(), file);
                self.placed.extend(self.is_resumed.then(|| path.clone()));
                self.paths.insert(file, path)
            }
            None => self.paths.remove(&file),
        };
    }

    pub fn is_placed(&self, path: &RepoPath) -> bool {
        self.placed.contains(path)
    }

    /// Notes where a file is in ogv.
    pub fn stands(&mut self, file: FileId, before: Option<&Entry>, after: Option<&Entry>) {
        if let Some(old) = before.filter(|old| self.standing.get(&old.path) == Some(&file)) {
            self.standing.remove(&old.path);
        }
        self.standing.extend(after.map(|new| (new.path.clone(), file)));
    }

    /// Whether ogv has no file at `path`, above it or beneath it.
    pub fn is_free(&self, path: &RepoPath) -> bool {
        self.is_free_for(path, None)
    }

    /// The same, but for the file that is `moved` there.
    pub fn is_free_for(&self, path: &RepoPath, moved: Option<FileId>) -> bool {
        let beneath = self.standing.range(RepoPath::new([path.as_bytes(), b"/"].concat())..);
        let beneath = beneath.take_while(|(it, _)| it.is_within(path)).map(|(_, file)| *file);
        let above = path.directories().chain([path.clone()]).filter_map(|it| self.standing_at(&it));
        above.chain(beneath).all(|file| Some(file) == moved)
    }

    pub fn standing_at(&self, path: &RepoPath) -> Option<FileId> {
        self.standing.get(path).copied()
    }

    pub fn path(&self, file: FileId) -> Option<&RepoPath> {
        self.paths.get(&file)
    }

    /// The file that may already stand at a path that Git is about to fill.
    pub fn occupant(&self, path: &RepoPath) -> Option<FileId> {
        let owner = self.owners.get(path).filter(|file| self.paths.get(file) == Some(path));
        self.arrivals.get(path).or(owner).copied()
    }

    /// The files that are known to have this path, or to have had it.
    pub fn known_at(&self, path: &RepoPath) -> impl Iterator<Item = FileId> {
        self.owners.get(path).into_iter().chain(self.arrivals.get(path)).copied()
    }

    /// The file that has this path, or was the last to have it, as far as is known.
    pub fn owner(&self, path: &RepoPath) -> Option<FileId> {
        self.owners.get(path).copied()
    }

    /// Notes the last file that had a path which none has now.
    pub fn had(&mut self, path: RepoPath, file: FileId) {
        self.owners.insert(path, file);
    }

    /// Notes that Git means `file` by this path, though people have moved or deleted it. One that they have put there
    /// instead is theirs.
    pub fn reclaim(&mut self, path: RepoPath, file: FileId) {
        if let Some(other) =
            self.owner(&path).filter(|other| *other != file && self.path(*other) == Some(&path))
        {
            self.paths.remove(&other);
            self.arrivals.extend(self.standing.get(&path).map(|standing| (path.clone(), *standing)));
        }
        self.place(file, Some(path));
    }

    pub fn take(&mut self, file: FileId) -> Option<Known> {
        self.cache.remove(&file).inspect(|known| self.cached_bytes -= weight(&known.view))
    }

    pub fn keep(&mut self, known: Known) {
        self.cached_bytes += weight(&known.view);
        self.cache.insert(known.view.file, known);
    }

    pub fn cached_bytes(&self) -> usize {
        self.cached_bytes
    }

    /// Views are read again from the cluster, so all that was signed must have landed first.
    pub fn forget_views(&mut self) {
        self.cache.clear();
        self.cached_bytes = 0;
    }
}

fn weight(view: &FileView) -> usize {
    let runs = view.gaps.len() + view.lines.origins.len();
    size_of::<Known>() + view.lines.text.len() + size_of::<Source>() * view.sources.len() + 12 * runs
}
