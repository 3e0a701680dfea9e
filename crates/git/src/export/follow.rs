//! Keeps a branch up to date, with a commit for each change.
//!
//! A tree can be read after each pack, and a pack may hold several changes. Those become separate commits if they
//! touch different files. No cut had the trees between them, so they stand beside the branch, which merges them.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use gix::ObjectId;
use ogv_client::{Authors, CheckedOut, Client};
use ogv_core::api::Changed;
use ogv_core::{Code, Result, Token};

use super::branch::Branch;
use super::groups::{Group, Share, co_authors, groups, may_hold_or_release, name, traders};
use super::parents::Imports;
use super::rush::{SAVED_BYTES, SHARED_BYTES, by_author, in_lots, share_lines};
use super::steps::{Backlog, Kind, MOST_FILES, Step, backlog, has_few_authors, is_imported};
use super::trailers::{MERGE, OP, exported_cut};
use super::trees::{arrivals, changes_attributes};
use super::{Export, Exported, Writer, signature};
use crate::record;
use crate::remote;

/// Each round flushes the disk.
const PACE: Duration = Duration::from_millis(200);
/// A file that changes several times within a round is read and stored once.
const PACE_IN_A_RUSH: Duration = Duration::from_millis(1500);
/// Steps whose files are being fetched.
const AHEAD: usize = 32;

pub struct Mirror<'a> {
    to: Export<'a>,
    /// As of the last round.
    imports: Option<Imports>,
    /// A tip whose cut the cluster lacks, though it has all its work.
    survivor: Option<ObjectId>,
    was_rushed: bool,
    has_tags: bool,
    /// See [`share_lines`].
    room: usize,
}

impl<'a> Mirror<'a> {
    pub fn new(to: Export<'a>) -> Self {
        Self { to, imports: None, survivor: None, was_rushed: false, has_tags: true, room: SAVED_BYTES }
    }

    /// The least time from the start of the last round to that of the next.
    pub fn pace(&self) -> Duration {
        if self.was_rushed { PACE_IN_A_RUSH } else { PACE }
    }

    /// Whether its rounds may have met a tag since this was last asked.
    pub fn has_met_tags(&mut self) -> bool {
        std::mem::take(&mut self.has_tags)
    }

    /// Adds commits for all that the client's cut has beyond the branch. A new branch gets the whole history.
    #[ogv_core::boxed(?Send)]
    pub async fn catch_up(&mut self, client: &Client) -> Result<Exported> {
        let (exact, to) = (&client.snapshot().await?, self.to);
        let open = || Branch::open(to.repository, to.branch);
        loop {
            let branch = open()?;
            match self.add_to(&branch, exact).await {
                // Another export has moved the branch first.
                Err(_) if open()?.tip != branch.tip => self.imports = None,
                done => return done,
            }
        }
    }

    async fn add_to(&mut self, branch: &Branch, exact: &Client) -> Result<Exported> {
        // A mirror never takes the branch back, as it would if another one were ahead of it.
        let mut token = exact.token();
        let reached = branch.tip.map(|tip| exported_cut(&branch.git, exact.signer().repository, tip));
        let reached = reached.transpose()?.flatten();
        if let Some(reached) = &reached
            && reached.cluster == token.cluster
            && !exact.cut().await?.0.covers(&reached.packs)
            && let now = exact.live().snapshot().await?
            && now.cut().await?.0.covers(&reached.packs)
        {
            token = now.token();
        }
        let exact = &exact.at(token);
        let mut writer = Writer::begin(exact, branch, self.to.message).await?;
        if let Some(reached) = reached.filter(|_| writer.cut.is_none()) {
            writer.renews = !exact.cut().await?.0.covers(&reached.packs);
        }
        if writer.cut.is_none() && self.survivor != branch.tip {
            Imports::refuse_if_lost(exact, branch).await?;
            self.survivor = branch.tip;
        }
        let empty = Token { cluster: exact.token().cluster, ..Token::default() };
        writer.cut = writer.cut.take().or(branch.tip.is_none().then_some(empty));
        let mut imports = self.imports.take().filter(|known| known.held.is_none());
        let mut credits = String::new();
        self.has_tags |= writer.cut.is_none();
        if let Some(since) = writer.cut.clone() {
            let ahead = OptionFuture::from(self.was_rushed.then(|| remote::changed(exact, &since)));
            let (backlog, changed) =
                futures::join!(backlog(exact, &branch.git, since.clone(), self.was_rushed), ahead);
            let Backlog { steps, has_tags } = backlog?;
            writer.trees.foreseen =
                changed.transpose()?.map(|changed| ([since.clone(), exact.token()], changed));
            self.was_rushed = steps.iter().any(|step| step.kind == Kind::Rush);
            self.has_tags |= has_tags;
            if imports.is_none() {
                imports = Some(Imports::find(&exact.at(since.clone()), &branch.git).await?);
            }
            let imports = imports.as_mut().expect("it was just found");
            let authors = exact
                .authors(Vec::from_iter(steps.iter().flat_map(|it| &it.ops).map(|op| op.author)))
                .await?;
            // A later import may have brought a commit of Git's that is in the way. The rest is then one commit.
            self.room = SAVED_BYTES.min(self.room + SHARED_BYTES);
            match writer.commit_steps(exact, &steps, since, &authors, imports, &mut self.room).await {
                Err(error) if error.code != Code::Invalid => return Err(error),
                _ => {}
            }
            let rest = steps.iter().rev().take_while(|step| writer.cut.as_ref() != Some(&step.cut));
            credits = co_authors(rest.flat_map(Step::credited).map(|op| name(&authors, op)), "");
        }
        if writer.cut != Some(exact.token())
            || writer.tip.is_none()
            || imports.as_ref().is_some_and(|it| it.held.is_some())
        {
            let now = imports.insert(Imports::find(exact, &branch.git).await?);
            writer.commit_whole(exact, now, &credits, |_, _| ()).await?;
        }
        imports.iter_mut().filter(|_| writer.commits > 0).for_each(|it| it.followed_by = writer.tip);
        self.imports = imports;
        writer.finish()
    }
}

impl Writer<'_> {
    async fn commit_steps(
        &mut self,
        client: &Client,
        steps: &[Step],
        since: Token,
        authors: &Authors,
        imports: &mut Imports,
        room: &mut usize,
    ) -> Result<()> {
        if self.may_differ(client, self.tip)? {
            self.commit_whole(&client.at(since.clone()), imports, "", |_, _| ()).await?;
        }
        let starts = [&since].into_iter().chain(steps.iter().map(|step| &step.cut));
        let fetch = async |(step, start): (&Step, &Token)| {
            let exact = client.at(step.cut.clone());
            if step.kind == Kind::Rush || step.kind == Kind::Import && step.credited().next().is_none() {
                return Ok((Vec::new(), None));
            }
            let changed = remote::changed(&exact, start).await?;
            let is_simple = changed.len() <= MOST_FILES && !changes_attributes(&changed);
            let files =
                if is_simple { Some(exact.fetch(arrivals(&changed)).try_concat().await?) } else { None };
            Result::<_>::Ok((changed, files))
        };
        let mut fetched = stream::iter(steps.iter().zip(starts)).map(fetch).buffered(AHEAD);
        for step in steps {
            let (changed, files) = fetched.try_next().await?.expect("each step is fetched");
            let exact = &client.at(step.cut.clone());
            if step.kind == Kind::Import && files.is_some() && self.tip.is_some() {
                // What people did beside the import gets its own commits first.
                let mut beside = groups(&step.ops, changed.clone(), true);
                beside.retain(|group| !group.ops.iter().any(|op| is_imported(op)));
                let beside = self.shares(exact, authors, beside, true).await?;
                self.commit_step(exact, authors, imports, (beside, None), files.clone()).await?;
            }
            // A rush may have the oldest operations, of which only some were kept.
            if step.kind == Kind::Import
                || step.kind == Kind::Rush && step.ops.iter().any(|op| op.vouched.is_some())
                || imports.last.is_some() && step.ops.iter().any(may_hold_or_release)
            {
                *imports = Imports::find(exact, self.git()).await?;
                // It stops here, if the branch has a commit that is held now.
                if imports.held.is_some() {
                    imports.parents(self.branch, exact.signer().repository, self.tip)?;
                }
            }
            if step.kind != Kind::Changes || step.ops.is_empty() && !changed.is_empty() {
                let credits = co_authors(step.credited().map(|op| name(authors, op)), "");
                if !self.commit_rush(exact, authors, imports, step, &credits, room).await? {
                    self.commit_whole(exact, imports, &credits, |_, _| ()).await?;
                }
            } else if !changed.is_empty() {
                let groups = groups(&step.ops, changed.clone(), files.is_some());
                let shares = self.shares(exact, authors, groups, files.is_some()).await?;
                self.commit_step(exact, authors, imports, (shares, Some(&changed)), files).await?;
            }
            self.cut = Some(step.cut.clone());
        }
        Ok(())
    }

    /// Gives each author of a rush a commit for the files that only they have changed. Returns whether it did.
    async fn commit_rush(
        &mut self,
        exact: &Client,
        authors: &Authors,
        imports: &Imports,
        step: &Step,
        credits: &str,
        room: &mut usize,
    ) -> Result<bool> {
        let can_be_shared = step.kind == Kind::Rush
            && step.has_all
            && step.ops.iter().all(|op| op.vouched.is_none())
            && has_few_authors(&step.ops);
        let Some(since) = self.cut.clone().filter(|_| can_be_shared) else { return Ok(false) };
        let changed = self.trees.changed(exact, &since).await?;
        let exporter = self.exporter.name.to_string();
        let (mut own, rest) = by_author(authors, &step.ops, &changed, &exporter);
        // A file that takes another's path must wait for the commit in which that one leaves.
        let trading = traders(&changed);
        let shared = Vec::from_iter(rest.iter().filter(|it| !trading.contains(&it.file)).cloned());
        let before = exact.at(since.clone()).cut().await?.0;
        share_lines(exact, (&step.ops, &before, &exporter), &shared, &mut own, room).await?;
        if own.is_empty() || changes_attributes(&changed) {
            self.trees.foreseen = Some(([since, exact.token()], changed));
            return Ok(false);
        }
        let left = BTreeSet::from_iter(rest.iter().map(|it| it.file));
        for lot in in_lots(own.into_iter()) {
            let wanted = lot.iter().flat_map(|(_, group)| arrivals(&group.changed));
            let files =
                exact.fetch(wanted.filter(|(file, _)| !left.contains(file)).collect()).try_concat().await?;
            self.commit_step(exact, authors, imports, (lot, None), Some(files)).await?;
        }
        let start = self.start(self.tip, imports)?;
        self.trees.foreseen = Some(([since.clone(), exact.token()], rest));
        let tree = self.trees.write_cut(exact, Some((start, &since)), imports.base, |_, _| ()).await?;
        let parents = imports.parents(self.branch, exact.signer().repository, self.tip)?;
        self.commit_cut(exact, credits, tree, parents).await.map(|()| true)
    }

    /// `whole` is all that they change, if they lead to the client's cut.
    async fn commit_step(
        &mut self,
        exact: &Client,
        authors: &Authors,
        imports: &Imports,
        (shares, whole): (Vec<Share<'_>>, Option<&[Changed]>),
        files: Option<Vec<CheckedOut>>,
    ) -> Result<()> {
        let start = self.git().tree(self.tip)?;
        let (mut tree, mut made) = (start, Vec::new());
        let has_branches = shares.len() > 1 && shares.iter().any(|(_, group)| group.title.is_some());
        let (mut names, mut ops) = (Vec::new(), BTreeSet::new());
        for (author, group) in shares {
            let next = match &files {
                Some(files) => {
                    let mut own = BTreeSet::from_iter(
                        group.changed.iter().filter(|it| it.after.is_some()).map(|it| it.file),
                    );
                    group.partial.iter().for_each(|it| _ = own.remove(&it.file));
                    let files = files.iter().filter(|it| own.contains(&it.file)).chain(&group.partial);
                    let files = Vec::from_iter(files.cloned());
                    self.trees.write_changes(exact, tree, imports.base, &group.changed, &files).await?
                }
                None => {
                    self.trees
                        .write_cut(exact, self.cut.as_ref().map(|cut| (tree, cut)), imports.base, |_, _| ())
                        .await?
                }
            };
            if next != tree {
                made.push((self.describe(authors, &author, &group), next));
                names.extend(group.names(authors).chain([author]));
                ops.extend(group.ops.iter().map(|op| op.id));
            }
            tree = next;
        }
        // The trees between branches are worked out here, but that of a cut must be the nodes' own.
        let end = match whole.zip(files.as_ref()).filter(|_| has_branches) {
            Some((changed, files)) => {
                self.trees.write_changes(exact, start, imports.base, changed, files).await?
            }
            None => tree,
        };
        let parents = |writer: &Self| match writer.commits {
            0 => imports.parents(writer.branch, exact.signer().repository, writer.tip),
            _ => Ok(Vec::from_iter(writer.tip)),
        };
        let is_one = whole.is_some() && made.len() == 1 && end == tree;
        for (about, tree) in made {
            if is_one {
                return self.commit_as(exact, about, tree, parents(self)?);
            }
            self.commit_part(exact, about, tree, parents(self)?)?;
        }
        if whole.is_some() && (self.fork.is_some() || end != start) {
            let mut message = format!("{}\n\n{}", self.message.trim_end(), co_authors(names.into_iter(), ""));
            message.extend(ops.iter().map(|op| format!("{OP}{op}\n")));
            self.commit_as(exact, (self.exporter.clone(), message), end, parents(self)?)?;
        }
        Ok(())
    }

    /// The author, and the message up to its last trailers.
    fn describe(
        &self,
        authors: &Authors,
        author: &str,
        group: &Group<'_>,
    ) -> (gix::actor::Signature, String) {
        let last = *group.ops.last().expect("a group has an operation");
        let mut messages =
            Vec::from_iter(group.ops.iter().rev().map(|op| op.message.trim()).filter(|it| !it.is_empty()));
        messages.dedup();
        if let Some(title) = group.title.as_deref().map(str::trim).filter(|it| !it.is_empty()) {
            messages = vec![title];
        }
        let mut message =
            if messages.is_empty() { self.message.trim_end().into() } else { messages.join("\n\n") } + "\n\n";
        message += &co_authors(group.names(authors), author);
        message.extend(
            authors.get(last.author).sponsor.iter().map(|sponsor| format!("Ogv-Sponsor: {sponsor}\n")),
        );
        message.extend(group.part.map(|part| format!("{OP}{part}\n")));
        let name = if group.part.is_some() { MERGE } else { OP };
        message.extend(group.ops.iter().map(|op| format!("{name}{}\n", op.id)));
        (signature(author, record::email_of(last), record::date_of(last)), message)
    }
}
