//! Writes tags as Git's annotated ones. Each leads to a commit with exactly its tree.
//!
//! A cut need not lie on the one line of commits that the branch has. Such a tag gets a commit beside that line.

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use gix::refs::FullName;
use ogv_client::{BranchAt, Client};
use ogv_core::{Code, OpId, Result, Token};

use super::branch::Branch;
use super::names::mistaken;
use super::others::{Branches, Branching};
use super::parents::Imports;
use super::trailers::{cut_of_export, stale_in};
use super::{Export, Writer, signature};
use crate::source::Git;

const LONGEST_FILE_NAME: usize = 255;

#[derive(Default)]
pub struct Tags {
    /// The names that it has dealt with.
    done: BTreeSet<String>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Tagging {
    pub made: Vec<String>,
    /// Each with the reason.
    pub refused: BTreeMap<String, String>,
}

/// The branch's commits that have the tree of a cut, newest first, as far as they have been needed.
pub(super) struct Line {
    read: Vec<(ObjectId, Token)>,
    next: Option<ObjectId>,
    repository: OpId,
}

impl Line {
    pub fn of(branch: &Branch, client: &Client) -> Self {
        Self { read: Vec::new(), next: branch.tip, repository: client.signer().repository }
    }
}

impl Tags {
    /// Writes those whose cuts are within the client's, which the branch must have reached. A tag of Git's is never moved.
    pub async fn write(&mut self, exact: &Client, to: &Export<'_>) -> Result<Tagging> {
        self.write_some(exact, to, None, true).await
    }

    /// The same with a round of `branches`, and the tags of their release lines. A line starts at a tag's commit, and its own
    /// tags are on its commits.
    #[ogv_core::boxed(?Send)]
    pub async fn write_with(
        &mut self,
        exact: &Client,
        to: &Export<'_>,
        branches: &mut Branches,
    ) -> Result<(Tagging, Branching)> {
        let mut tagging = self.write_some(exact, to, Some(branches), false).await?;
        let branching = branches.write(exact, to, true).await?;
        let Tagging { made, refused } = self.write_some(exact, to, Some(branches), true).await?;
        tagging.made.extend(made);
        tagging.refused.extend(refused);
        Ok((tagging, branching))
    }

    #[ogv_core::boxed(?Send)]
    async fn write_some(
        &mut self,
        exact: &Client,
        to: &Export<'_>,
        branches: Option<&Branches>,
        is_last: bool,
    ) -> Result<Tagging> {
        let mut tags = exact.live().tags().await?;
        tags.retain(|it| !self.done.contains(&it.tag.name));
        let (branch, reached) = (Branch::open(to.repository, to.branch)?, exact.cut().await?.0);
        let mut taken = branch.git.tag_names()?;
        let mut writer = Writer::begin(exact, &branch, to.message).await?;
        let mut line = Line::of(&branch, exact);
        let (mut tagging, mut written) = (Tagging::default(), Vec::new());
        for tagged in tags {
            let name = tagged.tag.name;
            if taken.contains(&name) {
                continue;
            }
            let (reference, at, of) = match meaning(exact, &name, (&branch.git, branches), &taken).await? {
                Ok((_, cut, of)) if !reached.covers(&cut.packs) || of.is_some() && !is_last => continue,
                Ok((reference, cut, of)) => (reference, exact.at(cut), of),
                Err(reason) => {
                    tagging.refused.insert(name, reason);
                    continue;
                }
            };
            let target = match of {
                None => writer.commit_for(&at, &mut line).await?,
                Some(of) => match writer.commit_for_line(&at, &of).await {
                    Err(cause) if cause.code == Code::Invalid => {
                        tagging.refused.insert(name, cause.message);
                        continue;
                    }
                    commit => commit?,
                },
            };
            if let Some((_, cause)) = std::mem::take(&mut writer.trees.rejected).pop_first() {
                tagging.refused.insert(name, cause.message);
                continue;
            }
            let authors = exact.live().authors([tagged.author]).await?;
            let tag = gix::objs::Tag {
                target,
                target_kind: gix::objs::Kind::Commit,
                name: name.as_str().into(),
                tagger: Some(signature(&authors.get(tagged.author).grant.name, None, tagged.stamp)),
                message: format!("{name}\n").into(),
                signature: None,
            };
            written.push((reference, writer.trees.objects.write(&branch.git.repo, &tag)?));
            taken.insert(name.clone());
            tagging.made.push(name);
        }
        let set = |(name, tag): &(FullName, _)| {
            // Whoever has made that tag meanwhile keeps it.
            match branch.set(name, None, *tag, writer.exporter.to_ref(&mut Default::default())) {
                Err(_) if branch.git.repo.find_reference(name.as_ref()).is_ok() => {
                    tagging.made.retain(|made| made.as_str() != name.shorten());
                    Ok(())
                }
                done => done,
            }
        };
        writer.trees.objects.publish(&branch.git.repo, || written.iter().try_for_each(set))?;
        self.done.extend(taken.into_iter().chain(tagging.refused.keys().cloned()));
        Ok(tagging)
    }
}

/// A tag's reference, its cut and any release line that it is of, or why Git cannot have it.
async fn meaning(
    client: &Client,
    name: &str,
    (git, branches): (&Git, Option<&Branches>),
    taken: &BTreeSet<String>,
) -> Result<Result<(FullName, Token, Option<BranchAt>), String>> {
    let (Ok(reference), false) =
        (FullName::try_from(format!("refs/tags/{name}")), name == "HEAD" || name.starts_with('-'))
    else {
        return Ok(Err("Git allows no such name".into()));
    };
    if format!("{name}.lock").split('/').any(|part| part.len() > LONGEST_FILE_NAME) {
        return Ok(Err("Git keeps a tag in a file, and no file can have so long a name".into()));
    } else if let Some(reason) = mistaken(git, "refs/tags/", name) {
        return Ok(Err(reason));
    }
    let (above, directory) =
        (name.match_indices('/').filter_map(|(at, _)| taken.get(&name[..at])), format!("{name}/"));
    let beneath = taken.range(directory.clone()..).next().filter(|other| other.starts_with(&directory));
    if let Some(other) = above.chain(beneath).next() {
        return Ok(Err(format!("Git cannot have it beside its tag {other:?}")));
    }
    Ok(match client.at_named(name).await {
        Ok(tree) => {
            let cut = Token { cluster: client.token().cluster, ..tree.token() };
            match (tree.branch_name(), branches) {
                (None, _) => Ok((reference, cut, None)),
                (Some(_), None) => Err("it is of a branch, and only main is exported".into()),
                (Some(name), Some(branches)) => match tree.branch_at().await? {
                    at if at.branch().tag().is_some() && branches.takes(name) => {
                        Ok((reference, cut, Some(at)))
                    }
                    _ => Err("it is of a branch that is no exported release line".into()),
                },
            }
        }
        Err(error) if matches!(error.code, Code::Ambiguous | Code::NotFound) => Err(error.message),
        Err(error) => return Err(error),
    })
}

impl Writer<'_> {
    /// A commit with the tree of the client's cut.
    pub(super) async fn commit_for(&mut self, at: &Client, line: &mut Line) -> Result<ObjectId> {
        let (git, cut, imports) = (self.git(), at.cut().await?.0, Imports::find(at, self.git()).await?);
        let mut within = line.read.iter().position(|(_, token)| cut.covers(&token.packs));
        while within.is_none()
            && let Some(id) = line.next.take()
            && let commit = git.commit(id)?
            && let Some((token, is_whole)) = cut_of_export(&commit, line.repository, || Ok(false))?
            && token.cluster == at.token().cluster
        {
            within = (is_whole && cut.covers(&token.packs)).then_some(line.read.len());
            line.read.extend(is_whole.then_some((id, token)));
            line.next = commit.parents.first().copied();
        }
        let within = within.map(|place| &line.read[place]);
        let earlier = within.or(line.read.last());
        let earlier = if self.may_differ(at, earlier.map(|(id, _)| *id))? { None } else { earlier };
        self.trees.stale = stale_in(git, line.repository, earlier.map(|(id, _)| *id))?;
        let start = earlier.map(|(id, token)| self.start(Some(*id), &imports).map(|tree| (tree, token)));
        let tree = self.trees.write_cut(at, start.transpose()?, imports.base, |_, _| ()).await?;
        // Git takes a commit to hold all of its ancestors, so those must be within the cut.
        let parents = match imports.parents(self.branch, line.repository, within.map(|(id, _)| *id)) {
            Err(error) if error.code == Code::Invalid => Vec::from_iter(imports.base),
            parents => parents?,
        };
        match parents[..] {
            [only] if git.tree(Some(only))? == tree => Ok(only),
            _ => self.commit_cut(at, "", tree, parents).await.map(|()| self.tip.expect("it has committed")),
        }
    }
}
