//! Writes the tree at a cut as a commit. A branch only ever moves forward, and only over work that ogv has.

mod attributes;
mod branch;
mod follow;
mod fsck;
mod groups;
mod merges;
mod names;
mod objects;
mod others;
mod pack;
mod parents;
mod rush;
mod sharing;
mod steps;
mod tags;
pub(crate) mod trailers;
mod trees;
mod upkeep;

use std::collections::BTreeMap;
use std::path::Path;

use futures::TryStreamExt;
use gix::ObjectId;
use gix::actor::Signature;
use ogv_client::Client;
use ogv_core::api::Filter;
use ogv_core::{Error, RepoPath, Result, Token};

use self::branch::Branch;
pub use self::follow::Mirror;
pub use self::others::{Branches, Branching};
use self::parents::Imports;
pub use self::tags::{Tagging, Tags};
use self::trailers::{LAST_OP, OWN_EMAIL, exported_cut, may_differ, stale_in, trailers};
use self::trees::Trees;
use crate::source::Git;

/// What to export, and where to.
#[derive(Clone, Copy)]
pub struct Export<'a> {
    /// A Git repository. A bare one is made if there is nothing at this path.
    pub repository: &'a Path,
    pub branch: &'a str,
    pub message: &'a str,
}

#[derive(Debug)]
pub struct Exported {
    pub commit: ObjectId,
    /// How many commits were added. None if the branch already had this tree.
    pub commits: usize,
    pub token: Token,
    /// How many files were read from the cluster.
    pub files: usize,
    /// The files that some commit lacks, as their bytes are not what their authors said.
    pub false_blobs: Vec<RepoPath>,
    /// The files whose changes some commit of a mirror lacks, as Git would reject them, and why.
    pub rejected: BTreeMap<RepoPath, Error>,
}

/// Exports the client's cut as one commit. `progress` is told how many files are written, of how many.
pub async fn export(
    client: &Client,
    to: &Export<'_>,
    mut progress: impl FnMut(u64, u64),
) -> Result<Exported> {
    export_cut(client, to, &mut progress).await
}

#[ogv_core::boxed(?Send)]
async fn export_cut(
    client: &Client,
    to: &Export<'_>,
    progress: &mut dyn FnMut(u64, u64),
) -> Result<Exported> {
    let client = &client.snapshot().await?;
    let branch = Branch::open(to.repository, to.branch)?;
    let imports = Imports::find(client, &branch.git).await?;
    let mut writer = Writer::begin(client, &branch, to.message).await?;
    if writer.cut.is_none() {
        Imports::refuse_if_lost(client, &branch).await?;
        imports.refuse_if_behind(client, &branch).await?;
    }
    writer.commit_whole(client, &imports, "", progress).await?;
    // Unlike a mirror, which everyone depends on, this has someone at hand to put the file right.
    match writer.trees.rejected.pop_first() {
        Some((_, cause)) => Err(cause),
        None => writer.finish(),
    }
}

/// Adds commits to a branch, and moves it at the end.
struct Writer<'a> {
    branch: &'a Branch,
    message: &'a str,
    exporter: Signature,
    /// The last commit, and the cut whose tree it has, if that is known.
    tip: Option<ObjectId>,
    cut: Option<Token>,
    /// The last commit with the tree of a cut, while the tip has only a part of the next. The commit of that cut merges the two.
    fork: Option<ObjectId>,
    /// Whether the tip names a cut that the cluster lacks, and is to be followed even by the same tree. No push can rest on it.
    renews: bool,
    trees: Trees<'a>,
    commits: usize,
}

impl<'a> Writer<'a> {
    async fn begin(client: &Client, branch: &'a Branch, message: &'a str) -> Result<Self> {
        let name = client.live().welcome().await?.caller.grant.name;
        let exporter = signature(&name, None, client.cluster().now());
        let mut cut = branch
            .tip
            .map(|tip| exported_cut(&branch.git, client.signer().repository, tip))
            .transpose()?
            .flatten();
        if let Some(since) = &cut
            && (since.cluster != client.token().cluster || !client.cut().await?.0.covers(&since.packs))
        {
            cut = None;
        }
        let mut trees = Trees::new(&branch.git, branch.tip)?;
        trees.stale = stale_in(&branch.git, client.signer().repository, branch.tip)?;
        Ok(Self {
            branch,
            message,
            exporter,
            tip: branch.tip,
            cut,
            fork: None,
            renews: false,
            trees,
            commits: 0,
        })
    }

    fn git(&self) -> &'a Git {
        &self.branch.git
    }

    fn may_differ(&self, client: &Client, export: Option<ObjectId>) -> Result<bool> {
        export.map_or(Ok(false), |export| may_differ(self.git(), client.signer().repository, export))
    }

    /// The tree to go on from, after an earlier export.
    fn start(&self, export: Option<ObjectId>, imports: &Imports) -> Result<ObjectId> {
        match export.zip(imports.base).filter(|_| export != imports.followed_by) {
            Some((export, imported)) => self.trees.without_old_keys(export, imported),
            None => self.git().tree(export),
        }
    }

    /// Adds one commit for all that the client's cut has beyond the tip. `credits` are trailers that name its authors.
    async fn commit_whole(
        &mut self,
        client: &Client,
        imports: &Imports,
        credits: &str,
        progress: impl FnMut(u64, u64),
    ) -> Result<()> {
        let parents = imports.parents(self.branch, client.signer().repository, self.tip)?;
        let since = if self.may_differ(client, self.tip)? { None } else { self.cut.as_ref() };
        let start = since.map(|cut| self.start(self.tip, imports).map(|tree| (tree, cut))).transpose()?;
        let tree = self.trees.write_cut(client, start, imports.base, progress).await?;
        if std::mem::take(&mut self.renews)
            || self.fork.is_some()
            || parents != Vec::from_iter(self.tip)
            || parents.is_empty()
            || self.git().tree(self.tip)? != tree
        {
            self.commit_cut(client, credits, tree, parents).await?;
        }
        self.cut = Some(client.token());
        Ok(())
    }

    /// `tree` is that of the client's cut.
    async fn commit_cut(
        &mut self,
        client: &Client,
        credits: &str,
        tree: ObjectId,
        parents: Vec<ObjectId>,
    ) -> Result<()> {
        let last = client.log(Filter::default()).try_next().await?;
        let last = String::from_iter(last.map(|op| format!("{LAST_OP}{}\n", op.id)));
        let message = format!("{}\n\n{credits}{last}", self.message.trim_end());
        self.commit_as(client, (self.exporter.clone(), message), tree, parents)
    }

    /// `tree` is that of the client's cut. Only such commits are first parents, so this merges any parts before it.
    fn commit_as(
        &mut self,
        client: &Client,
        (author, message): (Signature, String),
        tree: ObjectId,
        mut parents: Vec<ObjectId>,
    ) -> Result<()> {
        if let Some((fork, parts)) = self.fork.take().zip(self.tip) {
            parents.retain(|it| *it != parts);
            parents = [vec![fork], parents, vec![parts]].concat();
        }
        self.commit(&author, &(message + &trailers(client, tree, true, &self.trees.stale)), tree, parents)
    }

    /// `tree` has only a part of what the client's cut brings.
    fn commit_part(
        &mut self,
        client: &Client,
        (author, message): (Signature, String),
        tree: ObjectId,
        mut parents: Vec<ObjectId>,
    ) -> Result<()> {
        if parents.is_empty() {
            let before = client.at(self.cut.clone().expect("a mirror starts at a cut"));
            let about = (self.exporter.clone(), format!("{}\n\n", self.message.trim_end()));
            let empty = self.trees.objects.write(&self.git().repo, &gix::objs::Tree::empty())?;
            self.commit_as(&before, about, empty, Vec::new())?;
            parents.extend(self.tip);
        }
        self.fork.get_or_insert(parents[0]);
        self.commit(&author, &(message + &trailers(client, tree, false, &self.trees.stale)), tree, parents)
    }

    fn commit(
        &mut self,
        author: &Signature,
        message: &str,
        tree: ObjectId,
        parents: Vec<ObjectId>,
    ) -> Result<()> {
        let commit = gix::objs::Commit {
            tree,
            parents: parents.into(),
            author: author.clone(),
            committer: self.exporter.clone(),
            encoding: None,
            message: message.replace('\0', " ").into(),
            extra_headers: Vec::new(),
        };
        let commit = self.trees.objects.write(&self.git().repo, &commit)?;
        (self.tip, self.commits) = (Some(commit), self.commits + 1);
        Ok(())
    }

    fn finish(self) -> Result<Exported> {
        let (commit, token) = self.tip.zip(self.cut).expect("a cut was written");
        if self.commits > 0 {
            let advance = || self.branch.advance(commit, self.exporter.to_ref(&mut Default::default()));
            self.trees.objects.publish(&self.branch.git.repo, advance)?;
        }
        Ok(Exported {
            commit,
            commits: self.commits,
            token,
            files: self.trees.files,
            false_blobs: self.trees.false_blobs.iter().cloned().collect(),
            rejected: self.trees.rejected,
        })
    }
}

/// In a form that `git fsck` accepts, whatever the name and the stamp.
fn signature(name: &str, email: Option<&str>, stamp: u64) -> Signature {
    const LAST_SECOND: u64 = 253_402_300_799;
    let plain = |text: &str| text.replace(['<', '>', '\n', '\0'], "").trim().to_owned();
    let name = Some(plain(name)).filter(|name| !name.is_empty()).unwrap_or_else(|| "unknown".into());
    let time = gix::date::Time::new((stamp / 1000).min(LAST_SECOND) as i64, 0);
    Signature { name: name.into(), email: plain(email.unwrap_or(OWN_EMAIL)).into(), time }
}
