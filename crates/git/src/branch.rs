//! Opens and moves the branch that an export goes to, without harm to anyone who uses its repository.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Duration;

use gix::ObjectId;
use gix::actor::SignatureRef;
use gix::bstr::ByteSlice;
use gix::lock::acquire::Fail;
use gix::refs::FullName;
use gix::refs::transaction::{PreviousValue, RefEdit};
use ogv_core::{Result, fail};

use crate::source::{Explain, Git};

/// How long to wait for a lock of Git's.
const PATIENCE: Fail = Fail::AfterDurationWithBackoff(Duration::from_secs(1));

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
        let git = open_or_create(repository, &name)?;
        refuse_if_checked_out(&git, &name)?;
        let found = git.repo.try_find_reference(name.as_ref()).explain(|| format!("cannot read {name}"))?;
        let tip = found.map(|_| git.resolve(&name.to_string())).transpose()?;
        Ok(Self { git, name, tip })
    }

    /// Moves it on from its tip. `gix` syncs nothing, and a loss of power must leave neither a branch that points at
    /// torn objects nor an empty one.
    pub fn advance(&self, commit: ObjectId, who: SignatureRef<'_>) -> Result<()> {
        let (repo, name) = (&self.git.repo, &self.name);
        let unsaved = || format!("cannot write to {}", repo.path().display());
        let unmoved = || {
            let causes = "is locked, moved meanwhile, or clashes with another's name, as `a/b` does with `a`";
            format!("the branch {:?} {causes}; export again, or to another `--branch`", name.shorten())
        };
        flush_disk(repo.objects.store_ref().path()).explain(unsaved)?;
        let expected =
            self.tip.map_or(PreviousValue::MustNotExist, |tip| PreviousValue::MustExistAndMatch(tip.into()));
        let edit = RefEdit::update(name.clone(), commit, expected, "ogv git export");
        let prepared = repo.refs.transaction().prepare([edit], PATIENCE, PATIENCE).explain(unmoved)?;
        let lock = repo.common_dir().join(format!("{name}.lock"));
        flush(&lock).explain(unsaved)?;
        prepared.commit(who).explain(unmoved)?;
        let mut directories = lock.ancestors().skip(1).take_while(|above| *above != repo.common_dir());
        directories.try_for_each(flush).explain(unsaved)
    }
}

fn flush(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// That is quicker than a flush for each object, and covers those that a killed export left.
fn flush_disk(directory: &Path) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::syncfs(File::open(directory)?)?;
    #[cfg(not(target_os = "linux"))]
    rustix::fs::sync();
    flush(directory)
}

fn open_or_create(path: &Path, branch: &FullName) -> Result<Git> {
    if path.read_dir().map_or(!path.exists(), |mut entries| entries.next().is_none()) {
        let options = gix::open::Options::default()
            .config_overrides([format!("init.defaultBranch={}", branch.shorten())]);
        gix::ThreadSafeRepository::init_opts(path, gix::create::Kind::Bare, Default::default(), options)
            .explain(|| format!("cannot make a Git repository at {}", path.display()))?;
    }
    Git::open(path)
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
