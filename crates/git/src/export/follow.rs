//! Keeps a branch up to date, with a commit for each change.
//!
//! A tree can be read after each pack, and a pack may hold several changes. Those become separate commits if they
//! touch different files.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use gix::ObjectId;
use ogv_client::{Authors, CheckedOut, Client};
use ogv_core::api::{Changed, Content, OpKind, Summary, Target};
use ogv_core::{Code, FileId, Result, Token, Wanted, split_lines};
use ogv_edit::{UNDO_KIND, diff_lines};

use super::branch::Branch;
use super::parents::Imports;
use super::steps::{Backlog, Kind, MOST_FILES, Step, backlog, has_few_authors, is_imported};
use super::trailers::{OP, OWN_EMAIL, exported_cut, trailers};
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
/// The text that one rush may read and store, to give lines of one file to several authors.
const SHARED_BYTES: usize = 16 << 20;

pub struct Mirror<'a> {
    to: Export<'a>,
    /// As of the last round.
    imports: Option<Imports>,
    /// A tip whose cut the cluster lacks, though it has all its work.
    survivor: Option<ObjectId>,
    was_rushed: bool,
    has_tags: bool,
}

/// What a step did to some of its files, and the operations that did it.
#[derive(Default)]
struct Group<'s> {
    ops: Vec<&'s Summary>,
    changed: Vec<Changed>,
    /// Those of its files that it leaves without some lines of later groups.
    partial: Vec<CheckedOut>,
}

impl<'a> Mirror<'a> {
    pub fn new(to: Export<'a>) -> Self {
        Self { to, imports: None, survivor: None, was_rushed: false, has_tags: true }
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
        if let Some(tip) = branch.tip
            && let Some(reached) = exported_cut(&branch.git, exact.signer().repository, tip)?
            && reached.cluster == token.cluster
            && !exact.cut().await?.0.covers(&reached.packs)
            && let now = exact.live().snapshot().await?
            && now.cut().await?.0.covers(&reached.packs)
        {
            token = now.token();
        }
        let exact = &exact.at(token);
        let mut writer = Writer::begin(exact, branch, self.to.message).await?;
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
            match writer.commit_steps(exact, &steps, since, &authors, imports).await {
                Err(error) if error.code != Code::Invalid => return Err(error),
                _ => {}
            }
            let rest = steps.iter().rev().take_while(|step| writer.cut.as_ref() != Some(&step.cut));
            credits = co_authors(&authors, rest.flat_map(Step::credited), "");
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
                self.commit_step(exact, authors, imports, (beside, false), files.clone()).await?;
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
                let credits = co_authors(authors, step.credited(), "");
                if !self.commit_rush(exact, authors, imports, step, &credits).await? {
                    self.commit_whole(exact, imports, &credits, |_, _| ()).await?;
                }
            } else if !changed.is_empty() {
                self.commit_step(
                    exact,
                    authors,
                    imports,
                    (groups(&step.ops, changed, files.is_some()), true),
                    files,
                )
                .await?;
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
        share_lines(exact, authors, (&step.ops, &exporter), &shared, &mut own).await?;
        if own.is_empty() || changes_attributes(&changed) {
            self.trees.foreseen = Some(([since, exact.token()], changed));
            return Ok(false);
        }
        let left = BTreeSet::from_iter(rest.iter().map(|it| it.file));
        for lot in in_lots(own.into_values()) {
            let wanted = lot.iter().flat_map(|group| arrivals(&group.changed));
            let files =
                exact.fetch(wanted.filter(|(file, _)| !left.contains(file)).collect()).try_concat().await?;
            self.commit_step(exact, authors, imports, (lot, false), Some(files)).await?;
        }
        let start = self.start(self.tip, imports)?;
        self.trees.foreseen = Some(([since.clone(), exact.token()], rest));
        let tree = self.trees.write_cut(exact, Some((start, &since)), imports.base, |_, _| ()).await?;
        let parents = imports.parents(self.branch, exact.signer().repository, self.tip)?;
        self.commit_cut(exact, credits, tree, parents).await.map(|()| true)
    }

    async fn commit_step(
        &mut self,
        exact: &Client,
        authors: &Authors,
        imports: &Imports,
        (groups, are_all): (Vec<Group<'_>>, bool),
        files: Option<Vec<CheckedOut>>,
    ) -> Result<()> {
        let (mut tree, mut made) = (self.git().tree(self.tip)?, Vec::new());
        let mut shares = Vec::new();
        for group in groups {
            shares.extend(self.by_writer(exact, authors, group, files.is_some()).await?);
        }
        for (author, group) in shares {
            let next = match &files {
                Some(files) => {
                    let own = BTreeSet::from_iter(group.changed.iter().map(|it| it.file));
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
            }
            tree = next;
        }
        // Only the last has the tree of a cut.
        let last = made.len().saturating_sub(1);
        for (number, ((author, message), tree)) in made.into_iter().enumerate() {
            let parents = match number {
                0 if self.commits == 0 => {
                    imports.parents(self.branch, exact.signer().repository, self.tip)?
                }
                _ => Vec::from_iter(self.tip),
            };
            self.commit(
                &author,
                &(message + &trailers(exact, tree, are_all && number == last, &self.trees.stale)),
                tree,
                parents,
            )?;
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
        let mut message =
            if messages.is_empty() { self.message.trim_end().into() } else { messages.join("\n\n") } + "\n\n";
        message += &co_authors(authors, group.ops.iter().copied(), author);
        message.extend(
            authors.get(last.author).sponsor.iter().map(|sponsor| format!("Ogv-Sponsor: {sponsor}\n")),
        );
        message.extend(group.ops.iter().map(|op| format!("{OP}{}\n", op.id)));
        (signature(author, record::email_of(last), record::date_of(last)), message)
    }

    /// Git's blame gives all the lines of a commit to its author. A decision or a merge brings in those of others, so each
    /// of its files goes to whoever wrote most of what is new in it.
    async fn by_writer<'s>(
        &self,
        exact: &Client,
        authors: &Authors,
        group: Group<'s>,
        may_split: bool,
    ) -> Result<BTreeMap<String, Group<'s>>> {
        let last = *group.ops.last().expect("a group has an operation");
        if last.kind != OpKind::Decision {
            return Ok([(name(authors, last), group)].into());
        }
        let together = if may_split && traders(&group.changed).is_empty() { 1 } else { usize::MAX };
        let mut shares = BTreeMap::<String, Group>::new();
        let mut writers = Vec::new();
        for changed in group.changed.chunks(together) {
            writers.push(self.main_writer(exact, changed).await?);
        }
        // What brings no line, such as a delete, makes no commit of its own.
        let first = writers.iter().flatten().next().cloned().unwrap_or_else(|| name(authors, last));
        for (changed, writer) in group.changed.chunks(together).zip(writers) {
            let writer = writer.unwrap_or_else(|| first.clone());
            let share =
                shares.entry(writer).or_insert_with(|| Group { ops: group.ops.clone(), ..Group::default() });
            share.changed.extend_from_slice(changed);
        }
        Ok(shares)
    }

    async fn main_writer(&self, exact: &Client, changed: &[Changed]) -> Result<Option<String>> {
        let mut lines = BTreeMap::<_, usize>::new();
        for changed in changed.iter().filter(|it| it.after.is_some()) {
            let view = exact.read(Target::File(changed.file), Wanted::default()).await?;
            let old = match self.cut.clone().filter(|_| changed.before.is_some()) {
                Some(before) => exact.at(before).contents(&[changed.file]).await?.pop(),
                None => None,
            };
            let old = if let Some(Content::Text(text)) = old { text } else { Default::default() };
            let writers = Vec::from_iter(view.authors(&view.lines));
            for line in diff_lines(&old, &view.lines.text).into_iter().flat_map(|change| change.after) {
                *lines.entry((writers[line].author, writers[line].vouched.clone())).or_default() += 1;
            }
        }
        Ok(match lines.into_iter().max_by_key(|(_, lines)| *lines) {
            Some(((grant, None), _)) => Some(exact.authors([grant]).await?.get(grant).grant.name.clone()),
            other => other.and_then(|((_, vouched), _)| vouched),
        })
    }
}

fn may_hold_or_release(op: &Summary) -> bool {
    op.kind == OpKind::Decision || op.labels.get(UNDO_KIND.0).is_some_and(|kind| kind == UNDO_KIND.1)
}

fn name(authors: &Authors, op: &Summary) -> String {
    op.vouched.clone().unwrap_or_else(|| authors.get(op.author).grant.name.clone())
}

/// A trailer for each author of these operations, but for the commit's own.
fn co_authors<'s>(authors: &Authors, ops: impl Iterator<Item = &'s Summary>, author: &str) -> String {
    let names = BTreeSet::from_iter(ops.map(|op| name(authors, op)).filter(|name| name != author));
    names.iter().map(|name| format!("Co-authored-by: {name} <{OWN_EMAIL}>\n")).collect()
}

/// Shares a step's files among its operations. Those that touch one file, or trade paths, stay together.
fn groups(ops: &[Summary], changed: Vec<Changed>, may_split: bool) -> Vec<Group<'_>> {
    if !may_split {
        return vec![Group { ops: ops.iter().collect(), changed, ..Group::default() }];
    }
    // Each operation points to the last one that it must go with, directly or not.
    let (mut next, mut last_on) = (Vec::from_iter(0..ops.len()), BTreeMap::<FileId, usize>::new());
    let end = |next: &[usize], at| {
        std::iter::successors(Some(at), |&at| Some(next[at]).filter(|&it| it != at)).last().unwrap_or(at)
    };
    let (traders, mut last_trader) = (traders(&changed), None);
    for (at, op) in ops.iter().enumerate() {
        let trades = op.files.iter().any(|(file, _)| traders.contains(file));
        let partner = if trades { last_trader.replace(at) } else { None };
        for earlier in op.files.iter().filter_map(|(file, _)| last_on.insert(*file, at)).chain(partner) {
            let earlier = end(&next, earlier);
            next[earlier] = at;
        }
    }
    let mut groups = BTreeMap::<usize, Group>::new();
    (0..ops.len()).for_each(|at| groups.entry(end(&next, at)).or_default().ops.push(&ops[at]));
    for each in changed {
        let trader = last_trader.filter(|_| traders.contains(&each.file));
        let at = last_on.get(&each.file).copied().or(trader).unwrap_or(ops.len() - 1);
        groups.entry(end(&next, at)).or_default().changed.push(each);
    }
    groups.into_values().filter(|group| !group.changed.is_empty()).collect()
}

/// A group for each author's own files, and the files that are left to the `exporter`. A decision or an undo brings in
/// others' lines, so its files are nobody's own.
fn by_author<'s>(
    authors: &Authors,
    ops: &'s [Summary],
    changed: &[Changed],
    exporter: &str,
) -> (BTreeMap<String, Group<'s>>, Vec<Changed>) {
    let mut owners = BTreeMap::from_iter(traders(changed).into_iter().map(|file| (file, None)));
    for op in ops {
        let author = Some(name(authors, op)).filter(|name| name != exporter && !may_hold_or_release(op));
        for (file, _) in &op.files {
            owners.entry(*file).or_insert(author.clone()).take_if(|owner| author.as_ref() != Some(owner));
        }
    }
    let (mut groups, mut rest) = (BTreeMap::<_, Group>::new(), Vec::new());
    let mut owned = BTreeMap::new();
    for each in changed {
        match owners.get(&each.file).and_then(Option::as_ref) {
            Some(owner) => {
                owned.insert(each.file, owner);
                groups.entry(owner.clone()).or_default().changed.push(each.clone());
            }
            None => rest.push(each.clone()),
        }
    }
    for op in ops {
        if let Some(owner) = op.files.iter().find_map(|(file, _)| owned.get(file)) {
            groups.entry(String::clone(owner)).or_default().ops.push(op);
        }
    }
    (groups, rest)
}

/// Lots whose files can be fetched at once. A group with more files than that becomes several.
fn in_lots<'s>(groups: impl Iterator<Item = Group<'s>>) -> Vec<Vec<Group<'s>>> {
    let (mut lots, mut room) = (Vec::new(), 0);
    for Group { ops, changed, mut partial } in groups {
        for some in changed.chunks(MOST_FILES) {
            if some.len() > room {
                lots.push(Vec::new());
                room = MOST_FILES;
            }
            room -= some.len();
            let files = BTreeSet::from_iter(some.iter().map(|it| it.file));
            let partial = partial.extract_if(.., |it| files.contains(&it.file)).collect();
            let group = Group { ops: ops.clone(), changed: some.to_vec(), partial };
            lots.last_mut().expect("one has room").push(group);
        }
    }
    lots
}

/// Gives each author their new lines in the `shared` files, as far as [`SHARED_BYTES`] go.
async fn share_lines<'s>(
    exact: &Client,
    authors: &Authors,
    (ops, exporter): (&'s [Summary], &str),
    shared: &[Changed],
    groups: &mut BTreeMap<String, Group<'s>>,
) -> Result<()> {
    let named = ops.iter().enumerate().map(|(place, op)| (op.id, (name(authors, op), place)));
    let named = BTreeMap::from_iter(named.filter(|(_, (name, _))| name != exporter));
    let worked_on = BTreeSet::from_iter(named.values().flat_map(|it| &ops[it.1].files).map(|it| it.0));
    let shared =
        Vec::from_iter(shared.iter().filter(|it| it.after.is_some() && worked_on.contains(&it.file)));
    let mut room = SHARED_BYTES;
    for some in shared.chunks(AHEAD) {
        let reads = some.iter().filter(|_| room > 0).map(|it| (Target::File(it.file), Wanted::default()));
        for (&changed, view) in some.iter().zip(exact.read_each(reads.collect()).await?) {
            let view = match view {
                Err(error) if error.code == Code::TooLarge => continue,
                view => view?,
            };
            let (text, entry) = (&view.lines.text, &view.last_entry);
            let writers = Vec::from_iter(view.authors(&view.lines).map(|it| named.get(&it.edit.op)));
            let names = BTreeSet::from_iter(writers.iter().flatten().map(|(name, _)| name));
            room = room.saturating_sub(text.len());
            if view.lines.blob.is_some() || text.len() * names.len() > room {
                continue;
            }
            room -= text.len() * names.len();
            for name in names {
                let lines =
                    split_lines(text).zip(&writers).filter(|(_, by)| by.is_none_or(|by| by.0 <= *name));
                let content = Content::Text(Vec::from_iter(lines.map(|it| it.0)).concat().into());
                let group = groups.entry(name.clone()).or_default();
                group.changed.push(changed.clone());
                group.partial.push(CheckedOut { file: view.file, entry: entry.clone(), content });
                group.ops.extend(writers.iter().flatten().filter(|by| by.0 == *name).map(|by| &ops[by.1]));
            }
        }
    }
    for group in groups.values_mut() {
        group.ops.sort_by_key(|op| named[&op.id].1);
        group.ops.dedup_by_key(|op| op.id);
    }
    Ok(())
}

/// The files that take a path, or a directory's, which another leaves, and those others.
fn traders(changed: &[Changed]) -> BTreeSet<FileId> {
    let paths =
        |it: &Changed| [&it.before, &it.after].map(|entry| entry.as_ref().map(|entry| entry.path.clone()));
    let moves =
        Vec::from_iter(changed.iter().map(|it| (it.file, paths(it))).filter(|(_, [old, new])| old != new));
    let [left, taken] = [0, 1].map(|side| {
        BTreeMap::from_iter(moves.iter().filter_map(|(file, it)| Some((it[side].as_ref()?, *file))))
    });
    let mut traders = BTreeSet::new();
    for (some, others) in [(&left, &taken), (&taken, &left)] {
        for (&path, &file) in some {
            let met =
                path.directories().chain([path.clone()]).filter_map(|above| others.get(&above).copied());
            traders.extend(met.flat_map(|other| [file, other]));
        }
    }
    traders
}
