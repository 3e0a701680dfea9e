//! Writes the tree at a cut as a commit. A branch only ever moves forward, and only over work that ogv has.

use std::path::Path;

use futures::TryStreamExt;
use gix::ObjectId;
use gix::bstr::ByteSlice;
use gix::objs::tree::EntryKind;
use gix::refs::FullName;
use gix::refs::transaction::{PreviousValue, RefEdit};
use gix::validate::path::component;
use ogv_client::Client;
use ogv_core::api::Content;
use ogv_core::{Entry, FileId, Lines, Mode, RepoPath, Result, Token, fail};
use rayon::prelude::*;

use crate::source::{Explain, Git};
use crate::{record, remote};

/// Loose objects are all made in one directory, and more threads only spin on its lock.
const WRITERS: usize = 4;

/// What to export, and where to.
pub struct Export<'a> {
    /// A Git repository. A bare one is made if there is nothing at this path.
    pub repository: &'a Path,
    pub branch: &'a str,
    pub message: &'a str,
}

#[derive(Debug)]
pub struct Exported {
    pub commit: ObjectId,
    /// False if the branch already had this tree.
    pub is_new: bool,
    pub token: Token,
    /// How many files were read from the cluster.
    pub files: usize,
}

/// Exports the client's cut. `progress` is told how many files are written, of how many.
pub async fn export(client: &Client, to: &Export<'_>, progress: impl FnMut(u64, u64)) -> Result<Exported> {
    let client = &client.snapshot().await?;
    // `git branch` refuses these too, although they are sound as references.
    let is_reserved = to.branch == "HEAD" || to.branch.starts_with('-');
    let (Ok(name), false) = (FullName::try_from(format!("refs/heads/{}", to.branch)), is_reserved) else {
        fail!(Invalid, "Git allows no branch named {:?}; choose another", to.branch);
    };
    let git = open_or_create(to.repository, &name)?;
    refuse_if_checked_out(&git, &name)?;
    let found = git.repo.try_find_reference(name.as_ref()).explain(|| format!("cannot read {name}"))?;
    let tip = found.map(|_| git.resolve(&name.to_string())).transpose()?;
    let imported = record::progress(client).await?.last.map(|last| last.commit).filter(|&id| git.has(id));
    let Base { parents, since } = base(client, &git, to, tip, imported).await?;

    let failed = || format!("cannot write a tree to {}", to.repository.display());
    let mut tree = git.repo.edit_tree(git.tree(tip.filter(|_| since.is_some()))?).explain(failed)?;
    let files = match &since {
        Some(since) => {
            let changed = remote::changed(client, since).await?;
            for old in changed.iter().filter_map(|changed| changed.before.as_ref()) {
                tree.remove(old.path.as_bytes().as_bstr()).explain(failed)?;
            }
            changed.into_iter().filter_map(|changed| Some((changed.file, changed.after?))).collect()
        }
        None => {
            for (path, (kind, id)) in not_carried(&git, imported)? {
                tree.upsert(path.as_bytes().as_bstr(), kind, id).explain(failed)?;
            }
            remote::tree(client).await?
        }
    };
    let written = write_blobs(client, &git, files, progress).await?;
    let files = written.len();
    for (entry, blob) in written {
        let kind = match entry.mode {
            Mode::File => EntryKind::Blob,
            Mode::Executable => EntryKind::BlobExecutable,
            Mode::Symlink => EntryKind::Link,
        };
        tree.upsert(entry.path.as_bytes().as_bstr(), kind, blob).explain(failed)?;
    }
    let tree = tree.write().explain(failed)?.detach();

    if let Some(tip) = tip.filter(|&tip| parents == [tip])
        && git.tree(Some(tip))? == tree
    {
        return Ok(Exported { commit: tip, is_new: false, token: client.token(), files });
    }
    let (who, mut time) = (exporter(client).await?, Default::default());
    let who = who.to_ref(&mut time);
    let message = format!("{}\n\n{}{TOKEN}{}\n", to.message.trim_end(), seal(client, tree), client.token());
    let commit = git.repo.new_commit_as(who, who, message, tree, parents).explain(failed)?.id;
    let expected =
        tip.map_or(PreviousValue::MustNotExist, |tip| PreviousValue::MustExistAndMatch(tip.into()));
    let moved =
        git.repo.edit_references_as([RefEdit::update(name, commit, expected, "ogv git export")], Some(who));
    moved.explain(|| {
        let causes = "is locked, moved meanwhile, or clashes with another's name, as `a/b` does with `a`";
        format!("the branch {:?} {causes}; export again, or to another `--branch`", to.branch)
    })?;
    Ok(Exported { commit, is_new: true, token: client.token(), files })
}

/// What the import left out of a commit. Merging an export that lacks it would delete it in Git.
fn not_carried(git: &Git, commit: Option<ObjectId>) -> Result<Vec<(RepoPath, (EntryKind, ObjectId))>> {
    let all = git.changes(git.tree(None)?, git.tree(commit)?)?;
    let rules = component::Options { protect_windows: false, protect_hfs: true, protect_ntfs: true };
    let git_allows = |part: &[u8]| component(part.as_bstr(), None, rules).is_ok();
    let refused = all.refused.into_iter().filter(|it| it.path.0.split_str("/").all(git_allows));
    let submodules = all.submodules.into_iter().map(|(path, id)| (path, (EntryKind::Commit, id)));
    Ok(refused.map(|it| (it.path, it.entry)).chain(submodules).collect())
}

const TOKEN: &str = "Ogv-Token: ";

/// The trailers by which we know our own commit. One that was amended has another tree.
fn seal(client: &Client, tree: ObjectId) -> String {
    format!("Ogv-Repository: {}\nOgv-Tree: {tree}\n", client.cluster().repository())
}

struct Base {
    parents: Vec<ObjectId>,
    /// The cut that the branch has, if only what changed since then needs writing.
    since: Option<Token>,
}

/// The last imported commit is always an ancestor, so that Git can merge the branch.
async fn base(
    client: &Client,
    git: &Git,
    to: &Export<'_>,
    tip: Option<ObjectId>,
    imported: Option<ObjectId>,
) -> Result<Base> {
    let descends = |new, old| {
        git.repo.is_ancestor(old, new).explain(|| "cannot walk the history; run `git fsck`".into())
    };
    let tip = match (tip, imported) {
        (Some(tip), Some(imported)) if descends(imported, tip)? => None,
        _ => tip,
    };
    let Some(tip) = tip else { return Ok(Base { parents: Vec::from_iter(imported), since: None }) };
    let commit = git.commit(tip)?;
    let trailer = commit.message.rsplit_once(&format!("{}{TOKEN}", seal(client, commit.tree)));
    let Some(since) = trailer.and_then(|(_, rest)| rest.lines().next()?.parse::<Token>().ok()) else {
        fail!(
            Invalid,
            "the branch {:?} ends in {tip}, which ogv neither exported nor imported; bring it in with `ogv git \
             import`, or export to another `--branch`",
            to.branch
        );
    };
    if let Some(imported) = imported
        && !descends(tip, imported)?
    {
        return Ok(Base { parents: vec![tip, imported], since: None });
    }
    Ok(Base { parents: vec![tip], since: follows(client, &since).await?.then_some(since) })
}

async fn write_blobs(
    client: &Client,
    git: &Git,
    files: Vec<(FileId, Entry)>,
    mut progress: impl FnMut(u64, u64),
) -> Result<Vec<(Entry, ObjectId)>> {
    let (shared, total, mut written) = (git.repo.clone().into_sync(), files.len() as u64, Vec::new());
    let write = |repo: &gix::Repository, entry: &Entry, bytes: &[u8]| {
        let id = repo.write_blob(bytes).explain(|| format!("cannot write to {}", repo.path().display()))?;
        Ok((entry.clone(), id.detach()))
    };
    let mut batches = client.fetch(files);
    while let Some(batch) = batches.try_next().await? {
        let texts =
            batch.par_iter().with_min_len(batch.len().div_ceil(WRITERS)).filter_map(|file| {
                match &file.content {
                    Content::Text(text) => Some((&file.entry, text)),
                    Content::Blob(_) => None,
                }
            });
        let texts =
            texts.map_init(|| shared.to_thread_local(), |repo, (entry, text)| write(repo, entry, text));
        written.extend(texts.collect::<Result<Vec<_>>>()?);
        // Large files go one at a time, as each is whole in memory.
        for file in &batch {
            if let Content::Blob(blob) = &file.content {
                let bytes = client.bytes(&Lines { blob: Some(blob.clone()), ..Lines::default() }).await?;
                written.push(write(&git.repo, &file.entry, &bytes)?);
            }
        }
        progress(written.len() as u64, total);
    }
    Ok(written)
}

/// Whether `since` is a cut of this cluster that the client's cut holds.
async fn follows(client: &Client, since: &Token) -> Result<bool> {
    Ok(since.cluster == client.token().cluster && client.cut().await?.0.covers(&since.packs))
}

async fn exporter(client: &Client) -> Result<gix::actor::Signature> {
    let name = client.live().welcome().await?.caller.grant.name.replace(['<', '>'], "");
    let time = gix::date::Time::new((client.cluster().now() / 1000) as i64, 0);
    Ok(gix::actor::Signature { name: name.into(), email: "ogv@invalid".into(), time })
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
