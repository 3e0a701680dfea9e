//! Which file stands for each of Git's paths, and a bounded cache of those files' views.

use std::collections::BTreeMap;

use gix::ObjectId;
use ogv_client::Client;
use ogv_core::api::{Changed, Filter};
use ogv_core::{EditId, Entry, FileId, FileView, RepoPath, Result, Source, Token};
use rustc_hash::FxHashMap;

use super::blame::{Blame, Text};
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

    pub fn text(&self) -> Text {
        Text { bytes: self.view.lines.text.clone(), blame: self.blame.clone() }
    }
}

#[derive(Default)]
pub(super) struct Files {
    /// The last file that had each path. A side branch may still use a path that a file has since left.
    owners: FxHashMap<RepoPath, FileId>,
    /// Where each file is in the last exact commit.
    paths: FxHashMap<FileId, RepoPath>,
    /// Files that people have added or moved since the last import, by their new paths.
    arrivals: FxHashMap<RepoPath, FileId>,
    /// The tree in ogv, once all that has been signed has landed.
    standing: BTreeMap<RepoPath, FileId>,
    /// The cut at which the last import ended.
    resumed: Option<Token>,
    cache: FxHashMap<FileId, Known>,
    cached_bytes: usize,
}

impl Files {
    pub async fn load(client: &Client, resumed: Option<Token>) -> Result<Self> {
        let mut files = Self::default();
        let then = resumed.clone().map_or(client.clone(), |token| client.at(token));
        for (file, entry) in remote::tree(&then).await? {
            files.standing.insert(entry.path.clone(), file);
            files.place(file, Some(entry.path));
        }
        if let Some(since) = &resumed {
            for Changed { file, before, after } in remote::changed(client, since).await? {
                files.arrivals.extend(after.as_ref().map(|new| (new.path.clone(), file)));
                files.stands(file, before.as_ref(), after.as_ref());
            }
        }
        Ok(Self { resumed, ..files })
    }

    pub fn place(&mut self, file: FileId, path: Option<RepoPath>) {
        match path {
            Some(path) => {
                self.owners.insert(path.clone(), file);
                self.paths.insert(file, path)
            }
            None => self.paths.remove(&file),
        };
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
        let beneath = self.standing.range(RepoPath::new([path.as_bytes(), b"/"].concat())..).next();
        beneath.is_none_or(|(first, _)| !first.is_within(path))
            && path.directories().chain([path.clone()]).all(|above| !self.standing.contains_key(&above))
    }

    /// Whether an earlier import has brought commits.
    pub fn is_resumed(&self) -> bool {
        self.resumed.is_some()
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

    /// The file that has this path, or was the last to have it. `in_git` tells whether the last exact
    /// commit has a path.
    pub async fn owner(
        &mut self,
        client: &Client,
        path: &RepoPath,
        in_git: impl Fn(&RepoPath) -> Result<bool>,
    ) -> Result<Option<FileId>> {
        if let (None, Some(resumed)) = (self.owners.get(path), &self.resumed)
            && let Some(file) = last_holder(&client.at(resumed.clone()), path).await?
        {
            self.owners.insert(path.clone(), file);
            // People moved or deleted it, and Git still has it where it was.
            if in_git(path)? && !self.path(file).map_or(Ok(false), &in_git)? {
                self.paths.insert(file, path.clone());
            }
        }
        Ok(self.owners.get(path).copied())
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

/// Searches history for the file that was moved away from `path`, or deleted there.
async fn last_holder(client: &Client, path: &RepoPath) -> Result<Option<FileId>> {
    let mut candidates = Vec::new();
    remote::scan(client, Filter { scope: Some(path.clone()), ..Filter::default() }, |summary| {
        candidates.push((summary.vouched.is_some(), summary.position.number, summary.id));
        false
    })
    .await?;
    // An imported file is a better guess than one that somebody made, and the newer the better.
    candidates.sort_unstable_by(|a, b| b.cmp(a));
    for page in candidates.chunks(64) {
        for (signed, _) in client.operations(&Vec::from_iter(page.iter().map(|found| found.2))).await? {
            // An import's parts only hold lines that are in no tree.
            if signed.op.vouched.is_some() && signed.op.is_claimed() {
                continue;
            }
            let mut edits = (0..).zip(signed.op.edits());
            if let Some((index, edit)) =
                edits.find(|(_, edit)| edit.entry().is_some_and(|to| to.path == *path))
            {
                return Ok(Some(edit.file(EditId { op: signed.id, index })));
            }
        }
    }
    Ok(None)
}
