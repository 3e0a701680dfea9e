//! Changes as an agent states them, by text and by path, and the draft that they come to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ogv_core::api::{Call, Listed, Target};
use ogv_core::{Entry, FileId, FileView, Mode, RepoPath, Result, Wanted, count_lines, fail, split_lines};
use ogv_edit::{Draft, diff_lines};

use crate::{Client, Plan, reply};

/// Paths asked about at once. Each answer is tiny.
const LOOKS: usize = 128;

#[derive(Clone, Debug)]
pub enum Change {
    Create(Entry, Bytes),
    /// To a file, as it was read.
    To(Arc<FileView>, Wish),
    /// Moves every file that is under `from` now.
    MoveDirectory {
        from: RepoPath,
        to: RepoPath,
    },
}

/// Each is about the text as it was read, and not as other wishes leave it.
#[derive(Clone, Debug)]
pub enum Wish {
    /// `old` stands there exactly once or, with `every`, at least once.
    Replace {
        old: Bytes,
        new: Bytes,
        every: bool,
    },
    /// These lines, counted from 0 in the whole file, become this text.
    Splice(Range<u32>, Bytes),
    Write(Bytes),
    Move(RepoPath),
    Chmod(Mode),
    Delete,
}

impl Client {
    /// The draft of [`Client::plan`].
    pub async fn draft(&self, changes: Vec<Change>) -> Result<Draft> {
        Ok(self.plan(changes).await?.draft)
    }

    /// Turns changes into one plan. Refuses a new path that is in use, which would displace a file.
    pub async fn plan(&self, changes: Vec<Change>) -> Result<Plan> {
        let (mut plan, mut claimed, mut vacated) = (Plan::default(), Vec::new(), BTreeSet::new());
        let mut files: BTreeMap<FileId, (Arc<FileView>, Vec<Wish>)> = BTreeMap::new();
        let mut directories = Vec::new();
        for change in changes {
            match change {
                Change::Create(entry, bytes) => {
                    claimed.push(entry.path.clone());
                    plan.draft.create(entry, bytes)?;
                }
                Change::To(view, wish) => {
                    let (first, wishes) = files.entry(view.file).or_insert((view.clone(), Vec::new()));
                    if !Arc::ptr_eq(first, &view) && *first != view {
                        let path = &view.last_entry.path;
                        fail!(Invalid, "the changes to {path:?} rest on different reads"; "use one for all");
                    }
                    wishes.push(wish);
                }
                Change::MoveDirectory { from, to } => directories.push((from, to)),
            }
        }
        for (from, to) in directories {
            for (view, path) in self.moving(&from, &to).await? {
                files.entry(view.file).or_insert((Arc::new(view), Vec::new())).1.push(Wish::Move(path));
            }
        }
        for (view, wishes) in files.values() {
            apply_wishes(&mut plan.draft, view, wishes)?;
            for wish in wishes {
                match wish {
                    Wish::Move(path) => claimed.push(path.clone()),
                    Wish::Replace { old, every: true, .. } => plan.sweeps.push((view.file, old.clone())),
                    _ => {}
                }
                vacated.extend(matches!(wish, Wish::Move(_) | Wish::Delete).then_some(view.file));
            }
        }
        self.require_free(claimed, &vacated).await?;
        Ok(plan)
    }

    /// Each file under a directory, without its lines, and its new path.
    async fn moving(&self, from: &RepoPath, to: &RepoPath) -> Result<Vec<(FileView, RepoPath)>> {
        from.check().and(to.check())?;
        if to.is_within(from) {
            fail!(Invalid, "{from:?} cannot move into itself"; "choose a path outside it");
        }
        let exact = self.snapshot().await?;
        let listed: Vec<Listed> = exact.list(from.clone(), true).try_collect().await?;
        if listed.is_empty() {
            fail!(NotFound, "there is no file or directory at {from:?}");
        }
        let no_lines = Wanted { lines: Some(0..0), ..Wanted::default() };
        let reads = listed.iter().filter_map(|it| Some((Target::File(it.file?.0), no_lines.clone())));
        let moved = |view: FileView| {
            let path =
                RepoPath::new([to.as_bytes(), &view.last_entry.path.as_bytes()[from.0.len()..]].concat());
            (view, path)
        };
        Ok(exact.read_all(reads.collect()).await?.into_iter().map(moved).collect())
    }

    async fn require_free(&self, claimed: Vec<RepoPath>, vacated: &BTreeSet<FileId>) -> Result<()> {
        let directories = BTreeSet::from_iter(claimed.iter().flat_map(RepoPath::directories));
        let mut files = BTreeSet::new();
        for path in claimed {
            if directories.contains(&path) || !files.insert(path.clone()) {
                fail!(Invalid, "two of the changes need the path {path:?}; give one of them another");
            }
        }
        let mut above = self.first_within(directories, 1).await?;
        // Every path in a directory that is new is free.
        files.retain(|path| path.directories().last().is_none_or(|parent| !above[&parent].is_empty()));
        above.iter_mut().for_each(|(directory, found)| found.retain(|listed| listed.path == *directory));
        let at = self.first_within(files, vacated.len() as u32 + 1).await?;
        let mut found = above.into_values().chain(at.into_values()).flatten();
        match found.find(|listed| listed.file.is_some_and(|(file, _)| !vacated.contains(&file))) {
            Some(Listed { path, .. }) => {
                fail!(Invalid, "the file {path:?} exists; read it to change it, or choose another path")
            }
            None => Ok(()),
        }
    }

    async fn first_within(
        &self,
        scopes: BTreeSet<RepoPath>,
        limit: u32,
    ) -> Result<BTreeMap<RepoPath, Vec<Listed>>> {
        let look = |scope: RepoPath| {
            let client = self.live();
            async move {
                let call = Call::List { scope: scope.clone(), recursive: true, after: None, limit };
                Ok((scope, reply!(client.call(call).await?.reply, List).items))
            }
        };
        let looks = Vec::from_iter(scopes.into_iter().map(look));
        stream::iter(looks).buffer_unordered(LOOKS).boxed().try_collect().await
    }
}

pub(crate) fn apply_wishes(draft: &mut Draft, view: &FileView, wishes: &[Wish]) -> Result<()> {
    change_content(draft, view, wishes)?;
    let mut names = wishes.iter().filter(|wish| matches!(wish, Wish::Move(_) | Wish::Delete));
    match (names.next(), names.next()) {
        (_, Some(_)) => fail!(Invalid, "{:?} is moved or deleted twice", view.last_entry.path),
        (Some(Wish::Move(path)), _) => draft.rename(view, path.clone())?,
        (Some(_), _) => draft.delete(view)?,
        (None, _) => {}
    }
    wishes
        .iter()
        .try_for_each(|wish| if let Wish::Chmod(mode) = wish { draft.chmod(view, *mode) } else { Ok(()) })
}

/// Lines that stay keep their authors, so only what differs is replaced. Splices are taken as they are.
fn change_content(draft: &mut Draft, view: &FileView, wishes: &[Wish]) -> Result<()> {
    let splices = Vec::from_iter(wishes.iter().filter_map(|wish| match wish {
        Wish::Splice(lines, text) => Some((lines.clone(), text.clone())),
        _ => None,
    }));
    let (first, old) = (view.first_line, &view.lines.text);
    match rewritten(view, old, wishes)? {
        None if splices.is_empty() => Ok(()),
        None => draft.splice_all(view, splices),
        Some(new) if wishes.iter().any(|wish| matches!(wish, Wish::Write(_))) => draft.write(view, new),
        Some(new) if splices.is_empty() && count_lines(old) == view.total_lines => draft.write(view, new),
        Some(new) => {
            let lines = Vec::from_iter(split_lines(&new));
            let differences = diff_lines(old, &new).into_iter().map(|ogv_edit::Change { before, after }| {
                (first + before.start as u32..first + before.end as u32, lines[after].concat().into())
            });
            draft.splice_all(view, differences.chain(splices))
        }
    }
}

/// What the `Replace` and `Write` wishes make of `text`, which was read from `view`'s file, if there are any.
pub fn rewritten(view: &FileView, text: &[u8], wishes: &[Wish]) -> Result<Option<Bytes>> {
    let (path, mut parts) = (&view.last_entry.path, Vec::new());
    for wish in wishes {
        match wish {
            Wish::Replace { old, new, every } => {
                parts
                    .extend(places(view, text, old, *every)?.into_iter().map(|at| (at..at + old.len(), new)));
            }
            Wish::Write(new) => {
                let is_text =
                    |it: &&Wish| matches!(it, Wish::Write(_) | Wish::Replace { .. } | Wish::Splice(..));
                if wishes.iter().filter(is_text).count() > 1 {
                    fail!(Invalid, "{path:?} is both written whole and changed again; do one or the other");
                }
                return Ok(Some(new.clone()));
            }
            _ => {}
        }
    }
    parts.sort_by_key(|(at, _)| at.start);
    let (mut result, mut done) = (Vec::new(), 0);
    for (at, new) in &parts {
        if at.start < done {
            fail!(Invalid, "two replacements in {path:?} overlap; make them one");
        }
        result.extend_from_slice(&text[done..at.start]);
        result.extend_from_slice(new);
        done = at.end;
    }
    Ok((!parts.is_empty()).then(|| [&result, &text[done..]].concat().into()))
}

fn places(view: &FileView, text: &[u8], old: &[u8], every: bool) -> Result<Vec<usize>> {
    let path = &view.last_entry.path;
    if view.lines.blob.is_some() {
        fail!(Invalid, "{path:?} is large or binary, so it has no lines to replace; write it whole");
    }
    if old.is_empty() {
        fail!(Invalid, "the text to replace is empty; quote some of {path:?}");
    }
    let mut found = memchr::memmem::find_iter(text, old);
    let Some(first) = found.next() else {
        fail!(NotFound, "the text to replace is not in {path:?} as it was read; quote it exactly");
    };
    if every {
        return Ok([first].into_iter().chain(found).collect());
    }
    // Searched from the next byte, since two places may overlap.
    if let Some(gap) = memchr::memmem::find(&text[first + 1..], old) {
        let [one, other] = [first, first + 1 + gap].map(|at| view.first_line + count_lines(&text[..=at]));
        fail!(Ambiguous, "the text to replace is in {path:?} at lines {one} and {other}; quote more of it");
    }
    Ok(vec![first])
}
