//! Changes as an agent states them, by text and by path, and the draft that they come to.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use ogv_core::api::{Listed, Sites, Target};
use ogv_core::limits;
use ogv_core::{
    DirectoryMove, Entry, FileId, FileView, Mode, RepoPath, Result, Token, Wanted, count_lines, fail,
};
use ogv_edit::{Draft, is_binary, substituted};

use crate::{Client, Plan, Snapshot};

/// One thing to do to the tree. [`Client::plan`] makes one change of any number of them.
#[derive(Clone, Debug)]
pub enum Change {
    /// Adds a file with these bytes. Its path must be free.
    Create(Entry, Bytes),
    /// To a file, as it was read.
    To(Arc<FileView>, Wish),
    /// Moves every file that is under `from` now.
    MoveDirectory {
        /// The directory as it is.
        from: RepoPath,
        /// Its new path.
        to: RepoPath,
    },
}

impl Change {
    fn gives_a_path(&self) -> bool {
        !matches!(self, Self::To(_, wish) if !matches!(wish, Wish::Move(_) | Wish::Chmod(_)))
    }
}

/// What to do to a file. Each wish is about the text as it was read, and not as other wishes leave it.
#[derive(Clone, Debug)]
pub enum Wish {
    /// `old` stands there exactly once or, with `every`, at least once.
    Replace {
        /// The text to find.
        old: Bytes,
        /// What takes its place.
        new: Bytes,
        /// Whether to replace it wherever it stands.
        every: bool,
    },
    /// Replaces `old` wherever it is a whole word, which is at least once.
    Rename {
        /// The word to find.
        old: Bytes,
        /// What takes its place.
        new: Bytes,
    },
    /// These lines, counted from 0 in the whole file, become this text.
    Splice(Range<u32>, Bytes),
    /// Gives the whole file new bytes. Lines that stay keep their authors.
    Write(Bytes),
    /// Gives it a new path. Others' edits follow it there.
    Move(RepoPath),
    /// Makes it an ordinary file, an executable or a link.
    Chmod(Mode),
    /// Deletes it. The whole file must have been read.
    Delete,
}

impl Client {
    /// The draft of [`Client::plan`].
    pub async fn draft(&self, changes: Vec<Change>) -> Result<Draft> {
        Ok(self.plan(changes).await?.draft)
    }

    /// Turns changes into one plan. Refuses a new path that is in use, which would displace a file.
    ///
    /// A new path follows a directory that others have moved since this client's first read, and the result says so.
    pub async fn plan(&self, changes: Vec<Change>) -> Result<Plan> {
        self.plan_as_of(self.is_exact().then(|| self.token()), changes).await
    }

    /// As [`Client::plan`], but each path is taken as it is, so the old name of a moved directory is used again.
    pub async fn plan_anew(&self, changes: Vec<Change>) -> Result<Plan> {
        self.plan_since(&[], changes).await
    }

    /// As [`Client::plan`], where new paths follow the moves that any cut of `seen` lacks.
    #[doc(hidden)]
    pub async fn plan_since(&self, seen: &[Token], changes: Vec<Change>) -> Result<Plan> {
        let gives_paths = changes.iter().any(Change::gives_a_path);
        if gives_paths {
            Box::pin(self.refuse_ignored_secrets(&changes)).await?;
        }
        let (mut plan, mut claimed, mut vacated) =
            (Plan { knows_notes: true, ..Plan::default() }, Vec::new(), BTreeSet::new());
        let mut files: BTreeMap<FileId, (Arc<FileView>, Vec<Wish>)> = BTreeMap::new();
        let (mut directories, mut changes) = (Vec::new(), changes);
        let (mut passed, mut sites) = match gives_paths {
            true => Box::pin(self.follow_notes(seen, &mut changes, &mut plan)).await?,
            false => Default::default(),
        };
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
        refuse_overlaps(directories.iter().map(|(from, _)| from))?;
        let mut moves = Vec::new();
        for (from, to) in directories {
            let moving = Box::pin(self.moving(&from, &to)).await?;
            sites = Sites::default();
            passed.extend(self.live().notes_over(moving.iter().map(|it| &it.1)).await?.iter().cloned());
            moves.extend((moving[0].0.last_entry.path != from).then_some(DirectoryMove { from, to }));
            for (view, path) in moving {
                files.entry(view.file).or_insert((Arc::new(view), Vec::new())).1.push(Wish::Move(path));
            }
        }
        for (view, wishes) in files.values() {
            apply_wishes(&mut plan.draft, view, wishes)?;
            let read = view.lines.origins.iter().map(|run| run.count).sum::<u32>();
            if read < view.total_lines {
                let end = view.first_line + read;
                plan.windows
                    .insert(view.file, view.first_line..if end == view.total_lines { u32::MAX } else { end });
            }
            for wish in wishes {
                match wish {
                    Wish::Move(path) => claimed.push(path.clone()),
                    Wish::Replace { old, every: true, .. } => plan.sweeps.push((view.file, old.clone())),
                    _ => {}
                }
                vacated.extend(matches!(wish, Wish::Move(_) | Wish::Delete).then_some(view.file));
            }
        }
        if self.branch_name().is_some() {
            plan.views.extend(files.iter().map(|(file, (view, _))| (*file, view.clone())));
        }
        plan.draft.pass(&passed);
        if !gives_paths {
            return self.know_rules(&plan).await.map(|()| plan);
        }
        Box::pin(self.leave_notes(&mut plan.draft, moves)).await?;
        let staying = files
            .values()
            .filter(|(view, _)| !vacated.contains(&view.file))
            .map(|(view, _)| &view.last_entry.path);
        refuse_clashes(claimed.iter().chain(staying.filter(|_| !claimed.is_empty())))?;
        if let Some((_, path)) =
            self.live().occupants_given(&sites, claimed.into_iter().collect(), &vacated, 1).await?.first()
        {
            if let Some((followed, _)) =
                plan.draft.account.left.iter().find(|it| it.0.path.clashes_with(path))
            {
                fail!(
                    Invalid, "the file {path:?} exists, and a new one would follow its directory's move to {:?}", followed.path;
                    "read it to change it, or give `anew` to use the directory's old name"
                );
            }
            fail!(Invalid, "the file {path:?} exists"; "read it to change it, or choose another path");
        }
        self.know_rules(&plan).await?;
        Ok(plan)
    }
}

impl Snapshot {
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
            let path = view.last_entry.path.moved(from, to);
            (view, path)
        };
        Ok(exact.read_all(reads.collect()).await?.into_iter().map(moved).collect())
    }

    /// The files that are in the way of others at these paths, but for those that leave. Of the files under one
    /// of the paths, it gives at least `limit`.
    pub(crate) async fn occupants(
        &self,
        paths: BTreeSet<RepoPath>,
        vacated: &BTreeSet<FileId>,
        limit: u32,
    ) -> Result<Vec<(FileId, RepoPath)>> {
        let mut found = self.sites(paths, vacated.len() as u32 + limit).await?.occupants;
        found.retain(|(file, _)| !vacated.contains(file));
        Ok(found)
    }

    /// The same, with no call if `known` has these very paths, and enough of the files under them.
    pub(crate) async fn occupants_given(
        &self,
        known: &Sites,
        paths: BTreeSet<RepoPath>,
        vacated: &BTreeSet<FileId>,
        limit: u32,
    ) -> Result<Vec<(FileId, RepoPath)>> {
        let is_all = || known.occupants.is_empty() || known.paths.len() == paths.len();
        if !(known.covers(&paths) && is_all()) {
            return Box::pin(self.occupants(paths, vacated, limit)).await;
        }
        Ok(known.occupants.iter().filter(|(file, _)| !vacated.contains(file)).cloned().collect())
    }
}

/// Each directory is read whole, so this comes first.
fn refuse_overlaps<'a>(moved: impl ExactSizeIterator<Item = &'a RepoPath> + Clone) -> Result<()> {
    if moved.len() > limits::CLAIM_PATHS {
        fail!(TooLarge, "a change moves at most {} directories", limits::CLAIM_PATHS; "split it");
    }
    let mut all = BTreeSet::new();
    let repeated = moved.clone().find(|&path| !all.insert(path));
    moved.clone().try_for_each(RepoPath::check)?;
    match repeated.or_else(|| moved.into_iter().find(|path| path.directories().any(|it| all.contains(&it)))) {
        Some(path) => fail!(Invalid, "{path:?} is moved twice"; "move it once"),
        None => Ok(()),
    }
}

fn refuse_clashes<'a>(paths: impl Iterator<Item = &'a RepoPath> + Clone) -> Result<()> {
    let (directories, mut files) =
        (BTreeSet::from_iter(paths.clone().flat_map(RepoPath::directories)), BTreeSet::new());
    match paths.into_iter().find(|&path| directories.contains(path) || !files.insert(path)) {
        Some(path) => fail!(Invalid, "two of the changes need the path {path:?}"; "give one of them another"),
        None => Ok(()),
    }
}

pub(crate) fn apply_wishes(draft: &mut Draft, view: &FileView, wishes: &[Wish]) -> Result<()> {
    refuse_garbling(view, wishes)?;
    crate::secrets::refuse_becoming_a_key(view, wishes)?;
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

/// Lines mean nothing in a binary file, or in UTF-16. And a link holds a path, which is one line with no newline.
fn refuse_garbling(view: &FileView, wishes: &[Wish]) -> Result<()> {
    let (path, old) = (&view.last_entry.path, &view.lines.text);
    let splices = Vec::from_iter(
        wishes.iter().filter_map(|it| if let Wish::Splice(at, text) = it { Some((at, text)) } else { None }),
    );
    let is_utf16 = view.first_line == 0 && (old.starts_with(b"\xff\xfe") || old.starts_with(b"\xfe\xff"));
    if !splices.is_empty() && (is_utf16 || is_binary(old)) {
        fail!(Invalid, "{path:?} is binary or in UTF-16, so it has no lines to replace"; "write it whole");
    }
    let mode =
        wishes.iter().rev().find_map(|wish| if let Wish::Chmod(mode) = wish { Some(*mode) } else { None });
    if mode.unwrap_or(view.last_entry.mode) != Mode::Symlink {
        return Ok(());
    }
    let is_target = |text: &[u8]| !text.is_empty() && !text.contains(&b'\n') && !text.contains(&0);
    let is_sound = match (rewritten(view, old, wishes)?, &splices[..]) {
        (Some(new), _) => is_target(&new),
        (None, []) => {
            view.last_entry.mode == Mode::Symlink
                || old.is_empty() && view.total_lines == 1
                || is_target(old) && view.total_lines == 1
        }
        (None, [(at, text)]) => **at == (0..view.total_lines) && is_target(text),
        _ => false,
    };
    if !is_sound {
        fail!(Invalid, "{path:?} would be a link to no path"; "give it one line with no newline, or make it a regular file");
    }
    Ok(())
}

/// Lines that stay keep their authors, so only what differs is replaced. Splices are taken as they are.
fn change_content(draft: &mut Draft, view: &FileView, wishes: &[Wish]) -> Result<()> {
    let splices = Vec::from_iter(wishes.iter().filter_map(|wish| match wish {
        Wish::Splice(lines, text) => Some((lines.clone(), text.clone())),
        _ => None,
    }));
    match (written(view, wishes)?, substitutions(view, &view.lines.text, wishes)?) {
        (Some(new), _) => draft.write(view, new.clone()),
        (None, parts) if !parts.is_empty() => draft.substitute(view, &parts, splices),
        _ if splices.is_empty() => Ok(()),
        _ => draft.splice_all(view, splices),
    }
}

/// What the `Replace` and `Write` wishes make of `text`, which was read from `view`'s file, if there are any.
pub fn rewritten(view: &FileView, text: &[u8], wishes: &[Wish]) -> Result<Option<Bytes>> {
    if let Some(new) = written(view, wishes)? {
        return Ok(Some(new.clone()));
    }
    let parts = substitutions(view, text, wishes)?;
    Ok((!parts.is_empty()).then(|| substituted(text, &parts).0.into()))
}

/// The bytes of a `Write`, which must be the only wish about the file's text.
fn written<'a>(view: &FileView, wishes: &'a [Wish]) -> Result<Option<&'a Bytes>> {
    let is_text = |it: &&Wish| {
        matches!(it, Wish::Write(_) | Wish::Replace { .. } | Wish::Rename { .. } | Wish::Splice(..))
    };
    let new = wishes.iter().find_map(|wish| if let Wish::Write(new) = wish { Some(new) } else { None });
    if new.is_some() && wishes.iter().filter(is_text).count() > 1 {
        fail!(
            Invalid,
            "{:?} is both written whole and changed again; do one or the other",
            view.last_entry.path
        );
    }
    Ok(new)
}

/// The ranges of `text` that the `Replace` and `Rename` wishes name, in order, each with what takes its place.
fn substitutions<'a>(
    view: &FileView,
    text: &[u8],
    wishes: &'a [Wish],
) -> Result<Vec<(Range<usize>, &'a [u8])>> {
    let (path, mut parts) = (&view.last_entry.path, Vec::new());
    for wish in wishes {
        match wish {
            Wish::Replace { old, new, every } => {
                parts.extend(
                    places(view, text, old, *every)?.into_iter().map(|at| (at..at + old.len(), &new[..])),
                );
            }
            Wish::Rename { old, new } => {
                let (all, before) = (places(view, text, old, true)?.into_iter(), parts.len());
                parts.extend(
                    all.map(|at| at..at + old.len()).filter(|at| is_word(text, at)).map(|at| (at, &new[..])),
                );
                if parts.len() == before {
                    fail!(NotFound, "the text to replace is in {path:?} only within longer words");
                }
            }
            _ => {}
        }
    }
    parts.sort_by_key(|(at, _)| at.start);
    if parts.windows(2).any(|pair| pair[1].0.start < pair[0].0.end) {
        fail!(Invalid, "two replacements in {path:?} overlap; make them one");
    }
    Ok(parts)
}

/// Whether no letter, digit or `_` stands on either side. A byte that is not UTF-8 may be a letter.
fn is_word(text: &[u8], at: &Range<usize>) -> bool {
    let before = text[at.start.saturating_sub(4)..at.start].utf8_chunks().last();
    let after = text[at.end..text.len().min(at.end + 4)].utf8_chunks().next();
    let before = before.map(|it| it.valid().chars().last().filter(|_| it.invalid().is_empty()));
    let neighbours = [before, after.map(|it| it.valid().chars().next())];
    neighbours.into_iter().flatten().all(|it| it.is_some_and(|it| !regex_syntax::is_word_character(it)))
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
