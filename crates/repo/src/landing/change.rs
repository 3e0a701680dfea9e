//! Makes a draft of the changes that an agent states.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::TryStreamExt;
use ogv_core::api::{Listed, Sites, Target};
use ogv_core::limits;
use ogv_core::{DirectoryMove, FileId, FileView, Mode, RepoPath, Result, Token, Wanted, fail};
use ogv_edit::{Draft, is_binary};

use crate::landing::wish::{Change, Wish, rewritten, substitutions, written};
use crate::secrets::OwnKey;
use crate::{Client, Plan, Snapshot};

impl Client {
    /// The draft of [`Client::plan`].
    #[ogv_core::boxed]
    pub async fn draft(&self, changes: Vec<Change>) -> Result<Draft> {
        Ok(self.plan(changes).await?.draft)
    }

    /// Turns changes into one plan. Refuses a new path that is in use, which would displace a file.
    ///
    /// A new path follows a directory that others have moved since this client's first read, and the result says so.
    #[ogv_core::boxed]
    pub async fn plan(&self, changes: Vec<Change>) -> Result<Plan> {
        let seen = match changes.iter().any(Change::gives_a_path) {
            true => {
                Vec::from_iter(self.first_token().into_iter().chain(self.is_exact().then(|| self.token())))
            }
            false => Vec::new(),
        };
        self.through(self.calls.finishing()).plan_since(&seen, changes).await
    }

    /// As [`Client::plan`], but each path is taken as it is, so the old name of a moved directory is used again.
    #[ogv_core::boxed]
    pub async fn plan_anew(&self, changes: Vec<Change>) -> Result<Plan> {
        self.plan_since(&[], changes).await
    }

    /// As [`Client::plan`], where new paths follow the moves that any cut of `seen` lacks.
    #[doc(hidden)]
    #[ogv_core::boxed]
    pub async fn plan_since(&self, seen: &[Token], changes: Vec<Change>) -> Result<Plan> {
        let gives_paths = changes.iter().any(Change::gives_a_path);
        if gives_paths {
            Box::pin(self.refuse_secrets(&changes)).await?;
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
            apply_wishes(&mut plan.draft, view, wishes, self.own_key())?;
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
        if self.branch_name().is_none()
            && let Some((view, _)) = files.values().find(|(view, _)| plan.draft.needs_work_in(view))
        {
            fail!(
                Invalid, "nothing has landed, as {:?} was read on a branch, and this builds on its work", view.last_entry.path;
                "read it on main, and make the change again"
            );
        }
        let views = files.iter().filter(|it| self.branch_name().is_some() || plan.draft.only_inserts(*it.0));
        plan.views.extend(views.map(|(file, (view, _))| (*file, view.clone())));
        plan.draft.pass(&passed);
        self.know_rules(&plan).await?;
        files.values().try_for_each(|(view, _)| self.spend_if_generated(&mut plan.draft, view))?;
        if !gives_paths {
            return Ok(plan);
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

pub(crate) fn apply_wishes(draft: &mut Draft, view: &FileView, wishes: &[Wish], own: OwnKey) -> Result<()> {
    refuse_garbling(view, wishes)?;
    crate::secrets::refuse_becoming_a_key(view, wishes, own)?;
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
