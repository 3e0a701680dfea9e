//! Writes ogv's open branches beside main. Each gets one commit when its state has changed.
//!
//! A release line is `refs/heads/NAME`, and only moves forward. Any other is `refs/branches/NAME`, on top of main, and goes
//! when it ends. So no clone fetches thousands of them, and no pull replaces their authors' commits.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use gix::ObjectId;
use gix::refs::FullName;
use ogv_client::{BranchAt, BranchSummary, CheckedOut, Client};
use ogv_core::api::{BranchFilter, Changed};
use ogv_core::{Body, Code, Hash, RepoPath, Result, Token, fail};

use super::branch::Branch;
use super::groups::co_authors;
use super::names::mistaken;
use super::parents::Imports;
use super::tags::Line;
use super::trailers::{FOR_MAIN, Origin, of_branch, origin};
use super::trees::{arrivals, changes_attributes};
use super::{Export, Writer, signature};
use crate::push::has_rivals;
use crate::source::Explain;

const FOLLOWING: &str = "refs/branches/";
/// A list costs the nodes a look at every open branch. So the next waits this many times as long as the last has taken.
const REST: u32 = 10;
/// A round of a mirror writes no more, so that main does not wait long for them.
const EACH_ROUND: usize = 100;
/// Branches whose files are being fetched.
const AHEAD: usize = 16;
/// One that could not be written is tried again, since a change of main can end its conflict. It waits so long for each such.
const RETRY: Duration = Duration::from_millis(500);

pub struct Branches {
    /// With none, it takes all.
    prefixes: Vec<String>,
    /// The state that each name has in Git, by whether it is a release line's. It is read in the first round.
    written: Option<[BTreeMap<String, Option<Hash>>; 2]>,
    refused: BTreeMap<String, Refused>,
    /// The cut of the last list, and when the next may be made.
    listed: Option<(Token, Instant)>,
    /// The names that are still to be written.
    owed: Vec<String>,
}

struct Refused {
    state: Hash,
    reason: String,
    tried: (Token, Instant),
}

#[derive(Debug, Default, PartialEq)]
pub struct Branching {
    /// Each with its new commit, or with `None` if it has gone.
    pub moved: BTreeMap<String, Option<ObjectId>>,
    /// Each with the reason.
    pub refused: BTreeMap<String, String>,
}

/// What a branch's tree has beyond that of a commit.
struct Fetched {
    changed: Vec<Changed>,
    /// `None` if the whole tree must be read.
    files: Option<Vec<CheckedOut>>,
}

impl Branches {
    pub fn new(prefixes: Vec<String>) -> Self {
        Self { prefixes, written: None, refused: BTreeMap::new(), listed: None, owed: Vec::new() }
    }

    pub(super) fn takes(&self, name: &str) -> bool {
        !name.starts_with(FOR_MAIN)
            && (self.prefixes.is_empty() || self.prefixes.iter().any(|it| name.starts_with(it)))
    }

    /// Whether a round at `cut` has something left to do, now or soon.
    pub fn owes(&self, cut: &Token) -> bool {
        !self.owed.is_empty()
            || self.listed.as_ref().is_none_or(|(listed, _)| listed != cut)
            || self.refused.values().any(|it| it.tried.0 != *cut)
    }

    fn may_retry(&self, Refused { tried: (cut, time), .. }: &Refused, exact: &Client) -> bool {
        *cut != exact.token() && time.elapsed() > RETRY * self.refused.len() as u32
    }

    /// One round, at the client's cut, whose tree the export's branch must have. Unless it `is_due`, it may leave work for later.
    #[ogv_core::boxed(?Send)]
    pub async fn write(&mut self, exact: &Client, to: &Export<'_>, is_due: bool) -> Result<Branching> {
        let may_list =
            |(cut, next): &(Token, Instant)| *cut != exact.token() && (is_due || *next <= Instant::now());
        let lists = self.listed.as_ref().is_none_or(may_list);
        if self.owed.is_empty() {
            let again = self.refused.iter().filter(|(_, it)| self.may_retry(it, exact));
            self.owed = again.map(|(name, _)| name.clone()).collect();
        }
        if !lists && self.owed.is_empty() {
            return Ok(Branching::default());
        }
        let done = self.round(exact, to, lists, is_due).await;
        if done.is_err() {
            (self.written, self.listed) = (None, None);
        }
        done
    }

    async fn round(
        &mut self,
        exact: &Client,
        to: &Export<'_>,
        lists: bool,
        is_due: bool,
    ) -> Result<Branching> {
        let (main, mut done) = (Branch::open(to.repository, to.branch)?, Branching::default());
        let mut writer = Writer::begin(exact, &main, to.message).await?;
        let Some(tip) = main.tip else { return Ok(done) };
        // Another export may be ahead. The last imported commit names no cut, and stays the tip while it has main's tree.
        if writer.cut.is_none() && Imports::find(exact, &main.git).await?.base != Some(tip) {
            return Ok(done);
        }
        if self.written.is_none() {
            self.written = Some(states_in(exact, &main).await?);
        }
        let mut gone = if lists { self.list(exact).await? } else { Vec::new() };
        let names = Vec::from_iter(
            self.owed.drain(..self.owed.len().min(if is_due { usize::MAX } else { EACH_ROUND })),
        );
        let (mut made, [following, lines]) = (Vec::new(), self.written.as_mut().expect("it has been read"));
        gone.iter().for_each(|name| _ = following.remove(name));
        let fetch_own = async |at: BranchAt| {
            let is_plain = at.facts().open.as_ref().is_some_and(|it| it.tag.is_none());
            let fetched = if is_plain { Some(fetch(exact, &at, exact).await) } else { None };
            (at, fetched)
        };
        let mut all = stream::iter(exact.branches_at(&names).await?).map(fetch_own).buffered(AHEAD);
        while let Some((at, fetched)) = all.next().await {
            let name = at.name().to_owned();
            let Some(open) = &at.facts().open else {
                self.refused.remove(&name);
                continue;
            };
            let commit = async {
                refuse_nested(&name, if fetched.is_some() { following } else { lines })?;
                let Some(fetched) = fetched else { return writer.extend_line(exact, &at, to).await };
                let reference = reference(FOLLOWING, &name)?;
                Ok(Some((
                    reference,
                    writer.commit_branch(exact, &at, fetched?, [tip; 2], Some(tip), &[]).await?,
                )))
            };
            match commit.await {
                Ok(commit) => {
                    self.refused.remove(&name);
                    if open.tag.is_some() { &mut *lines } else { &mut *following }
                        .insert(name.clone(), Some(open.state));
                    made.extend(commit.map(|(reference, commit)| (name, reference, commit)));
                }
                Err(cause) if !cause.retryable() && cause.code != Code::Io => {
                    // Its old commit would pass for what it has now.
                    gone.extend(following.remove(&name).map(|_| name.clone()));
                    let refused = Refused {
                        state: open.state,
                        reason: cause.message.clone(),
                        tried: (exact.token(), Instant::now()),
                    };
                    if self
                        .refused
                        .insert(name.clone(), refused)
                        .is_none_or(|old| old.reason != cause.message)
                    {
                        done.refused.insert(name, cause.message);
                    }
                }
                Err(cause) => return Err(cause),
            }
        }
        for name in gone {
            main.remove(&reference(FOLLOWING, &name)?)?;
            done.moved.insert(name, None);
        }
        let set = |(name, reference, commit): (String, FullName, ObjectId)| {
            main.set(
                &reference,
                main.value_of(&reference)?,
                commit,
                writer.exporter.to_ref(&mut Default::default()),
            )?;
            done.moved.insert(name, Some(commit));
            Ok(())
        };
        if !made.is_empty() {
            writer.trees.objects.publish(&main.git.repo, || made.into_iter().try_for_each(set))?;
        }
        Ok(done)
    }

    /// Finds those whose state Git lacks. Gives those that are in Git, and have ended.
    async fn list(&mut self, exact: &Client) -> Result<Vec<String>> {
        let (began, mut open) = (Instant::now(), BTreeMap::<String, BranchSummary>::new());
        for prefix in if self.prefixes.is_empty() { vec![String::new()] } else { self.prefixes.clone() } {
            let found: Vec<_> = exact
                .branches(BranchFilter { prefix, ..BranchFilter::default() }, None)
                .try_collect()
                .await?;
            open.extend(found.into_iter().filter(|it| self.takes(&it.name)).map(|it| (it.name.clone(), it)));
        }
        self.listed = Some((exact.token(), Instant::now() + REST * began.elapsed()));
        self.refused.retain(|name, _| open.contains_key(name));
        let written = self.written.as_ref().expect("it has been read");
        let is_owed = |it: &&BranchSummary| {
            written[usize::from(it.release_line)].get(&it.name) != Some(&Some(it.state))
                && self
                    .refused
                    .get(&it.name)
                    .is_none_or(|old| old.state != it.state || self.may_retry(old, exact))
        };
        let mut owed = Vec::from_iter(open.values().filter(is_owed));
        owed.sort_by_key(|it| (!it.release_line, it.stamp));
        self.owed = owed.into_iter().map(|it| it.name.clone()).collect();
        let has_ended = |name: &&String| self.takes(name) && open.get(*name).is_none_or(|it| it.release_line);
        Ok(written[0].keys().filter(has_ended).cloned().collect())
    }
}

fn reference(prefix: &str, name: &str) -> Result<FullName> {
    match FullName::try_from(format!("{prefix}{name}")) {
        Ok(reference) => Ok(reference),
        Err(_) => fail!(Invalid, "Git allows no such name"),
    }
}

/// A reference is a file, so `a` and `a/b` cannot both exist.
fn refuse_nested(name: &str, taken: &BTreeMap<String, Option<Hash>>) -> Result<()> {
    let (mut above, directory) = (name.match_indices('/').map(|(at, _)| &name[..at]), format!("{name}/"));
    let beneath =
        taken.range(directory.clone()..).next().map(|it| &**it.0).filter(|it| it.starts_with(&directory));
    match above.find(|it| taken.contains_key(*it)).or(beneath) {
        Some(other) => fail!(Invalid, "Git cannot have it beside the branch {other}"),
        None => Ok(()),
    }
}

/// The references that an export has made. One has no state if the cluster lacks its cut, as after a restore.
async fn states_in(exact: &Client, main: &Branch) -> Result<[BTreeMap<String, Option<Hash>>; 2]> {
    let failed = || "cannot list Git's branches; run `git fsck`".to_owned();
    let (all, cut, mut states) =
        (main.git.repo.references().explain(failed)?, exact.cut().await?.0, [const { BTreeMap::new() }; 2]);
    for (prefix, states) in [FOLLOWING, "refs/heads/"].into_iter().zip(&mut states) {
        for found in all.prefixed(prefix).explain(failed)?.flatten() {
            let name = found.name().to_string()[prefix.len()..].to_owned();
            if let Some(Origin { token, state, .. }) =
                found.try_id().and_then(|id| own(exact, main, id.detach(), &name))
            {
                states.insert(name, state.filter(|_| cut.covers(&token.packs)));
            }
        }
    }
    Ok(states)
}

/// What a commit says of itself, if an export has made it of the branch `name`.
fn own(client: &Client, main: &Branch, commit: ObjectId, name: &str) -> Option<Origin> {
    let mut found = origin(&main.git.commit(commit).ok()?, client.signer().repository)?;
    // A restored cluster has the same packs.
    found.token.cluster = client.token().cluster;
    (found.branch.as_deref() == Some(name)).then_some(found)
}

/// From the tree that `old` reads.
async fn fetch(exact: &Client, at: &BranchAt, old: &Client) -> Result<Fetched> {
    let new = exact.following(at.name())?;
    if has_rivals(at) {
        fail!(Invalid, "two pushes have crossed there, or one is not finished");
    } else if let Some(file) = new.branch_at().await?.changes().await?.iter().find(|it| it.conflict.is_some())
    {
        fail!(Invalid, "it has a conflict in {:?}", file.path);
    }
    let changed = new.changed_from(old, RepoPath::default()).await?;
    let files = if changes_attributes(&changed) {
        None
    } else {
        Some(new.fetch(arrivals(&changed)).try_concat().await?)
    };
    Ok(Fetched { changed, files })
}

impl Writer<'_> {
    /// A release line's reference and its next commit, unless another export has gone further.
    async fn extend_line(
        &mut self,
        exact: &Client,
        at: &BranchAt,
        to: &Export<'_>,
    ) -> Result<Option<(FullName, ObjectId)>> {
        let (name, last) = (at.name(), Branch::open(to.repository, at.name())?.tip);
        match last.map(|id| own(exact, self.branch, id, name)) {
            Some(None) => fail!(Invalid, "Git has another branch of that name"),
            _ if name == to.branch => fail!(Invalid, "the mirror has main under that name"),
            _ if let Some(reason) = mistaken(self.git(), "refs/heads/", name) => fail!(Invalid, "{reason}"),
            None if exact.live().tags().await?.iter().any(|it| it.tag.name == name) => {
                fail!(Invalid, "a tag has that name, and one would hide the other")
            }
            Some(Some(Origin { token, .. }))
                if !exact.cut().await?.0.covers(&token.packs)
                    && exact.live().cut().await?.0.covers(&token.packs) =>
            {
                Ok(None)
            }
            _ => Ok(Some((reference("refs/heads/", name)?, self.commit_line(exact, at, last).await?))),
        }
    }

    /// A commit with the tree of a release line at the client's cut, for a tag. It is one of the line's own, if there is such.
    pub(super) async fn commit_for_line(&mut self, exact: &Client, at: &BranchAt) -> Result<ObjectId> {
        let (state, cut) = (at.open().await?.state, exact.cut().await?.0);
        let mut next = self.branch.value_of(&reference("refs/heads/", at.name())?)?;
        while let Some((id, origin)) = next.and_then(|id| Some((id, own(exact, self.branch, id, at.name())?)))
        {
            if origin.state == Some(state) {
                return Ok(id);
            } else if cut.covers(&origin.token.packs) {
                return self.commit_line(exact, at, Some(id)).await;
            }
            next = self.git().parents(id)?.first().copied();
        }
        self.commit_line(exact, at, None).await
    }

    /// On top of the line's `last` commit, or else of its tag's.
    async fn commit_line(
        &mut self,
        exact: &Client,
        at: &BranchAt,
        last: Option<ObjectId>,
    ) -> Result<ObjectId> {
        if let Some((id, Origin { token, .. })) =
            last.and_then(|id| Some((id, own(exact, self.branch, id, at.name())?)))
            && exact.cut().await?.0.covers(&token.packs)
        {
            let old = exact.at(token).following(at.name())?;
            let (fetched, then) = (fetch(exact, at, &old).await?, old.branch_at().await?);
            let told = Vec::from_iter(then.branch().works().iter().map(|it| it.id));
            return self.commit_branch(exact, at, fetched, [id; 2], last, &told).await;
        }
        let base = exact.at(at.base.token());
        let (fetched, git) = (fetch(exact, at, &base).await?, self.git());
        let mut start = self.commit_for(&base, &mut Line::of(self.branch, exact)).await?;
        // A tag that is not on the mirror's first parents has a commit of its own already.
        if let Some(tag) = at.branch().tag()
            && let Body::Tag(tag) = exact.operation(tag).await?.op.body
            && let Ok(tagged) = git.commit_named(&format!("refs/tags/{}", tag.name))
            && git.tree(Some(tagged))? == git.tree(Some(start))?
        {
            start = tagged;
        }
        let imported = Imports::find(&base, git).await?.base;
        self.commit_branch(exact, at, fetched, [start, last.unwrap_or(start)], imported, &[]).await
    }

    /// Its tree is made from that of `start`, and keeps what `model` has and ogv does not carry. Its message lacks those of the
    /// works that are `told`.
    async fn commit_branch(
        &mut self,
        exact: &Client,
        at: &BranchAt,
        Fetched { changed, files }: Fetched,
        [start, parent]: [ObjectId; 2],
        model: Option<ObjectId>,
        told: &[ogv_core::OpId],
    ) -> Result<ObjectId> {
        let (new, open, start) =
            (exact.following(at.name())?, at.open().await?, self.git().tree(Some(start))?);
        let tree = match files {
            Some(files) => self.trees.write_changes(&new, start, model, &changed, &files).await?,
            None => self.trees.write_cut(&new, None, model, |_, _| ()).await?,
        };
        let (rejected, false_blobs) =
            (std::mem::take(&mut self.trees.rejected), std::mem::take(&mut self.trees.false_blobs));
        if let Some(cause) = rejected.into_values().next() {
            return Err(cause);
        } else if let Some(path) = false_blobs.first() {
            fail!(Invalid, "the bytes of {path:?} lack the size and hash that its author gave");
        }
        let works = at.branch().works().iter().filter(|it| !told.contains(&it.id));
        let works = Vec::from_iter(works.filter(|it| !it.op.body.written().is_empty()).map(|it| &it.op));
        let name_of = |grant| open.authors.iter().find(|it| it.grant == grant).map(|it| it.name.as_str());
        let names = Vec::from_iter(works.iter().filter_map(|it| name_of(it.author)));
        let author = names.last().copied().or(open.authors.first().map(|it| &*it.name)).unwrap_or_default();
        let mut messages =
            Vec::from_iter(works.iter().map(|it| it.message.trim()).filter(|it| !it.is_empty()));
        messages.dedup();
        let mut message = match (&messages[..], &*open.title) {
            ([], "") => self.message.trim_end().into(),
            ([], title) => title.into(),
            _ => messages.join("\n\n"),
        };
        // No tree shows these, and a reviewer approves them too.
        for moved in at.bare_moves().await?.iter().filter(|_| open.tag.is_none()) {
            let (from, to) = (moved.before.as_ref().map_or(&moved.path, |it| &it.path), &moved.path);
            message +=
                &format!("\n\nThis moves {from:?} to {to:?}, with all that main has there by the merge.");
        }
        let credits =
            co_authors(BTreeSet::from_iter(names.iter().map(|it| it.to_string())).into_iter(), author);
        let message = format!("{message}\n\n{credits}{}", of_branch(exact, tree, at.name(), open.state));
        self.commit(&signature(author, None, open.changed), &message, tree, vec![parent])?;
        Ok(self.tip.expect("it has committed"))
    }
}
