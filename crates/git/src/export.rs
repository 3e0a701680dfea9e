//! Writes the tree at a cut as a commit. A branch only ever moves forward, and only over work that ogv has.

use std::path::Path;

use futures::TryStreamExt;
use gix::ObjectId;
use gix::bstr::ByteSlice;
use gix::objs::Kind;
use gix::objs::tree::EntryKind;
use ogv_client::Client;
use ogv_core::api::Content;
use ogv_core::{Entry, FileId, Lines, Mode, RepoPath, Result, Token, fail};
use rayon::prelude::*;

use crate::branch::Branch;
use crate::source::{self, Explain, Git, Version};
use crate::{fsck, record, remote};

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
    let branch = Branch::open(to.repository, to.branch)?;
    let (git, tip) = (&branch.git, branch.tip);
    let imported = record::progress(client).await?.last.map(|last| last.commit).filter(|&id| git.has(id));
    let Base { parents, since } = base(client, git, to, tip, imported).await?;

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
            for (path, (kind, id)) in not_carried(git, imported)? {
                tree.upsert(path.as_bytes().as_bstr(), kind, id).explain(failed)?;
            }
            remote::tree(client).await?
        }
    };
    let written = write_blobs(client, git, imported, files, progress).await?;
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
    // This reads the new trees back, in case one was there already, and torn.
    git.changes(git.tree(tip)?, tree)?;

    if let Some(tip) = tip.filter(|&tip| parents == [tip])
        && git.tree(Some(tip))? == tree
    {
        return Ok(Exported { commit: tip, is_new: false, token: client.token(), files });
    }
    let (who, mut time) = (exporter(client).await?, Default::default());
    let who = who.to_ref(&mut time);
    let message = format!("{}\n\n{}{TOKEN}{}\n", to.message.trim_end(), seal(client, tree), client.token());
    let commit = git.repo.new_commit_as(who, who, message, tree, parents).explain(failed)?.id;
    branch.advance(commit, who)?;
    Ok(Exported { commit, is_new: true, token: client.token(), files })
}

/// What the import left out of a commit. Merging an export that lacks it would delete it in Git.
fn not_carried(git: &Git, commit: Option<ObjectId>) -> Result<Vec<(RepoPath, (EntryKind, ObjectId))>> {
    let all = git.changes(git.tree(None)?, git.tree(commit)?)?;
    let refused = all.refused.into_iter().filter(|it| it.path.0.split_str("/").all(fsck::allows_name));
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
    imported: Option<ObjectId>,
    files: Vec<(FileId, Entry)>,
    mut progress: impl FnMut(u64, u64),
) -> Result<Vec<(Entry, ObjectId)>> {
    let (shared, total, mut written) = (git.repo.clone().into_sync(), files.len() as u64, Vec::new());
    let imported = git.tree(imported)?;
    let write = |repo: &gix::Repository, entry: &Entry, bytes: &[u8]| {
        write_blob(repo, imported, entry, bytes).map(|id| (entry.clone(), id))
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

/// `imported` is the tree of the last imported commit.
fn write_blob(repo: &gix::Repository, imported: ObjectId, entry: &Entry, bytes: &[u8]) -> Result<ObjectId> {
    let failed = || format!("cannot write to {}", repo.path().display());
    let id = gix::objs::compute_hash(repo.object_hash(), Kind::Blob, bytes).explain(failed)?;
    if let Some(objection) = fsck::objection(entry, bytes) {
        // What the history has already can do no new harm.
        if source::find(repo, imported, &entry.path)? != Some(Version { entry: entry.clone(), blob: id }) {
            fail!(
                Invalid,
                "Git would reject {:?}: {objection}; correct or remove it, and export again",
                entry.path
            );
        }
    }
    // An export that lost its power may have left a torn object, which would pass for this one.
    let hex = id.to_string();
    let loose = repo.objects.store_ref().path().join(&hex[..2]).join(&hex[2..]);
    if loose.exists() && !repo.find_blob(id).is_ok_and(|found| found.data == bytes) {
        std::fs::remove_file(loose).explain(failed)?;
    }
    Ok(repo.write_blob(bytes).explain(failed)?.detach())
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
