//! Opens and moves the branch that an export goes to, without harm to anyone who uses its repository.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::time::Duration;

use gix::ObjectId;
use gix::actor::SignatureRef;
use gix::bstr::{BStr, ByteSlice};
use gix::lock::acquire::Fail;
use gix::refs::FullName;
use gix::refs::store::WriteReflog;
use ogv_core::{Result, fail};

use super::objects::flush;
use super::sharing::Sharing;
use super::upkeep;
use crate::source::{Explain, Git};

/// How long to wait for a lock of Git's.
const PATIENCE: Fail = Fail::AfterDurationWithBackoff(Duration::from_secs(1));
/// Exports take turns at this file in the Git repository. It names the branch that one is moving.
const TURN: &str = "ogv-export";
/// A new repository has this directory until it is whole.
const MAKING: &str = "ogv-making";

pub struct Branch {
    pub git: Git,
    name: FullName,
    /// Its last commit when it was opened.
    pub tip: Option<ObjectId>,
}

impl Branch {
    /// Makes a bare repository if there is nothing at that path.
    pub fn open(repository: &Path, branch: &str) -> Result<Self> {
        // `git branch` refuses these too, although they are sound as references.
        let is_reserved = branch == "HEAD" || branch.starts_with('-');
        let (Ok(name), false) = (FullName::try_from(format!("refs/heads/{branch}")), is_reserved) else {
            fail!(Invalid, "Git allows no branch named {branch:?}; choose another");
        };
        let mut git = open_or_create(repository, &name)?;
        git.repo.objects.enable_object_memory();
        if git.repo.git_dir_trust() != gix::sec::Trust::Full {
            fail!(
                Forbidden, "{} belongs to another user, who could not change what you write there", repository.display();
                "export as that user, or list it under Git's setting safe.directory"
            );
        }
        // An index that cannot be read or removed is Git's to mend, and need not stop an export.
        upkeep::drop_outdated_index(&git.repo.objects.store_ref().path().join("pack")).ok();
        refuse_if_checked_out(&git, &name)?;
        refuse_if_nested(&git, &name)?;
        let found = git.repo.try_find_reference(name.as_ref()).explain(|| format!("cannot read {name}"))?;
        let tip = found.map(|_| git.commit_named(&name.to_string())).transpose()?;
        Ok(Self { git, name, tip })
    }

    pub fn name(&self) -> &BStr {
        self.name.shorten()
    }

    /// Moves it on from its tip.
    pub fn advance(&self, commit: ObjectId, who: SignatureRef<'_>) -> Result<()> {
        self.set(&self.name, self.tip, commit, who)
    }

    /// Sets any reference of its repository. A transaction of `gix` syncs nothing, so a loss of power could leave one empty.
    /// It also locks `packed-refs`, which Git's own update does not, and nobody could tell whose that lock is after a kill.
    pub fn set(
        &self,
        name: &FullName,
        old: Option<ObjectId>,
        new: ObjectId,
        who: SignatureRef<'_>,
    ) -> Result<()> {
        let (repo, kind) =
            (&self.git.repo, if name.as_bstr().starts_with(b"refs/tags/") { "tag" } else { "branch" });
        let unsaved = || format!("cannot write to {}", repo.path().display());
        let unmoved =
            || format!("the {kind} {:?} is locked, or has moved meanwhile; export again", name.shorten());
        let (path, sharing) = (repo.common_dir().join(name.to_string()), Sharing::of(repo));
        let turn = self.take_turn(name, new).explain(unsaved)?;
        let replace = || {
            sharing.directory(path.parent().expect("it is in refs")).explain(unsaved)?;
            let mut lock = gix::lock::File::acquire_to_update_resource(&path, PATIENCE, None, sharing.0)
                .explain(unmoved)?;
            let found = repo.try_find_reference(name.as_ref()).explain(unmoved)?;
            match found.map(|it| it.try_id().map(gix::Id::detach)) {
                Some(Some(now)) if now == new => return Ok(()),
                now if now != old.map(Some) => fail!(Io, "{}", unmoved()),
                _ => {}
            }
            remove_empty_directories(&path).explain(unsaved)?;
            writeln!(lock, "{new}").explain(unsaved)?;
            sharing.apply(lock.lock_path()).and_then(|()| flush(lock.lock_path())).explain(unsaved)?;
            self.log(name, [old.unwrap_or(new.kind().null()), new], who).explain(unsaved)?;
            lock.commit().map(drop).map_err(|it| it.error).explain(unsaved)
        };
        let moved = replace();
        turn.set_len(0).explain(unsaved)?;
        moved?;
        let mut directories = path.ancestors().skip(1).take_while(|above| *above != repo.common_dir());
        directories.try_for_each(flush).explain(unsaved)
    }

    pub fn value_of(&self, name: &FullName) -> Result<Option<ObjectId>> {
        let found =
            self.git.repo.try_find_reference(name.as_ref()).explain(|| format!("cannot read {name}"))?;
        Ok(found.and_then(|it| it.try_id().map(gix::Id::detach)))
    }

    /// Removes any reference of its repository. It leaves `packed-refs` alone unless that has it.
    pub fn remove(&self, name: &FullName) -> Result<()> {
        let (repo, failed) = (&self.git.repo, || format!("cannot remove {name}"));
        let packed = repo.refs.cached_packed_buffer().explain(failed)?;
        if packed.is_some_and(|all| all.try_find(name.as_ref()).is_ok_and(|it| it.is_some())) {
            return repo.find_reference(name.as_ref()).explain(failed)?.delete().explain(failed);
        }
        match std::fs::remove_file(repo.common_dir().join(name.to_string())) {
            Err(cause) if cause.kind() == std::io::ErrorKind::NotFound => Ok(()),
            removed => removed.explain(failed),
        }
    }

    /// Adds to the branch's reflog, if Git would.
    fn log(&self, name: &FullName, [old, new]: [ObjectId; 2], who: SignatureRef<'_>) -> std::io::Result<()> {
        let repo = &self.git.repo;
        let path = repo.common_dir().join(format!("logs/{name}"));
        let is_kept = match repo.refs.write_reflog {
            WriteReflog::Always => true,
            WriteReflog::Normal => *name == self.name,
            WriteReflog::Disable => false,
        };
        remove_empty_directories(&path)?;
        if is_kept || path.try_exists()? {
            let mut line = format!("{old} {new} ").into_bytes();
            who.write_to(&mut line).and_then(|()| writeln!(line, "\togv git export"))?;
            Sharing::of(repo).open(&path)?.write_all(&line)?;
        }
        Ok(())
    }

    /// Git's lock on a branch is a file, which stays if its process is killed. So this removes the one of an export
    /// that never ended its turn, unless it holds what no export would have put there.
    fn take_turn(&self, name: &FullName, commit: ObjectId) -> std::io::Result<File> {
        let directory = self.git.repo.common_dir();
        let mut turn = Sharing::of(&self.git.repo).open(&directory.join(TURN))?;
        let mut unfinished = String::new();
        turn.lock().and_then(|()| turn.read_to_string(&mut unfinished))?;
        if let Some((commit, Ok(name))) =
            unfinished.split_once(' ').map(|(commit, name)| (commit, FullName::try_from(name)))
        {
            let lock = directory.join(format!("{name}.lock"));
            if std::fs::read(&lock).is_ok_and(|held| commit.as_bytes().starts_with(held.trim())) {
                std::fs::remove_file(lock)?;
            }
        }
        turn.set_len(0)?;
        write!(turn, "{commit} {name}").and_then(|()| turn.sync_data()).map(|()| turn)
    }
}

/// Git leaves them behind when it deletes or packs the references in them.
fn remove_empty_directories(path: &Path) -> std::io::Result<()> {
    if !path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
        return Ok(());
    }
    path.read_dir()?.try_for_each(|entry| remove_empty_directories(&entry?.path()))?;
    std::fs::remove_dir(path)
}

fn open_or_create(path: &Path, branch: &FullName) -> Result<Git> {
    let is_empty = path.read_dir().map_or(!path.exists(), |mut entries| entries.next().is_none());
    if is_empty || path.join(MAKING).exists() {
        create(path, branch).explain(|| format!("cannot make a Git repository at {}", path.display()))?;
    }
    Git::open(path)
}

/// It is made within `path`, as that may be a mount point, or in a directory that cannot be written.
fn create(path: &Path, branch: &FullName) -> std::io::Result<()> {
    let (making, new) = (path.join(MAKING), path.join(MAKING).join("repository"));
    let turn = std::fs::create_dir_all(path).and_then(|()| File::open(path))?;
    turn.lock()?;
    std::fs::create_dir_all(&new).and_then(|()| std::fs::remove_dir_all(&new))?;
    let options =
        gix::open::Options::default().config_overrides([format!("init.defaultBranch={}", branch.shorten())]);
    gix::ThreadSafeRepository::init_opts(&new, gix::create::Kind::Bare, Default::default(), options)
        .map_err(|cause| std::io::Error::other(cause.to_string()))?;
    for entry in new.read_dir()?.collect::<std::io::Result<Vec<_>>>()? {
        let place = path.join(entry.file_name());
        if !place.try_exists()? {
            std::fs::rename(entry.path(), place)?;
        }
    }
    std::fs::remove_dir_all(making)
}

/// A branch is a file, so `a` and `a/b` cannot both exist. The disk sees to that only for those that are not packed.
fn refuse_if_nested(git: &Git, branch: &FullName) -> Result<()> {
    let failed = || "cannot list Git's branches; run `git fsck`".to_owned();
    let is_beneath = |inner: &FullName, outer: &FullName| {
        inner.as_bstr().strip_prefix(outer.as_bstr().as_bytes()).is_some_and(|rest| rest.starts_with(b"/"))
    };
    for other in git.repo.references().explain(failed)?.local_branches().explain(failed)?.flatten() {
        let other = other.name().to_owned();
        if is_beneath(&other, branch) || is_beneath(branch, &other) {
            fail!(
                Invalid, "Git cannot have a branch {:?} beside its branch {:?}", branch.shorten(), other.shorten();
                "export to another `--branch`"
            );
        }
    }
    Ok(())
}

/// Moving a branch under a working tree would make its files look like a change that undoes the export.
fn refuse_if_checked_out(git: &Git, branch: &FullName) -> Result<()> {
    let failed = || "cannot list Git's working trees; run `git worktree prune`".to_owned();
    for repo in git.repo.worktrees_including_main().explain(failed)? {
        let repo = repo.explain(failed)?;
        let Some(directory) = repo.workdir() else { continue };
        // HEAD is detached meanwhile, and the branch is put back or replaced at the end.
        let names_it = |file: &&str| {
            let name = std::fs::read(repo.git_dir().join(file)).unwrap_or_default();
            [branch.as_bstr(), branch.shorten()].contains(&name.trim().as_bstr())
        };
        if ["rebase-merge/head-name", "rebase-apply/head-name", "BISECT_START"].iter().any(names_it) {
            fail!(
                Invalid,
                "the branch {:?} is being rebased or bisected in {}; finish that, or export to another `--branch`",
                branch.shorten(),
                directory.display()
            );
        }
        if repo.head_name().explain(failed)?.as_ref() == Some(branch) {
            fail!(
                Invalid,
                "the branch {:?} is checked out in {}; switch away from it there (`git switch --detach`), or \
                 export to another `--branch`",
                branch.shorten(),
                directory.display()
            );
        }
    }
    Ok(())
}
