//! `git push`. One push is one change, from its base to its tip, which takes the place of its pusher's earlier ones.
//!
//! The labels of its work are the only record, so a push can be repeated from any clone. What has had no answer is kept
//! in the clone, and is sent again before the next push looks at anything.

/// As `fail!`, with the reason that Git is to give.
macro_rules! fail_with {
    ($reason:expr, $($words:tt)+) => {
        return Err($crate::push::Rejection { reason: $reason, cause: ogv_core::error!(Invalid, $($words)+) })
    };
}

mod changes;
mod history;
mod local;
mod repeats;
mod unfinished;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gix::ObjectId;
use ogv_client::{BranchAt, BranchFile, Client, MAIN};
use ogv_core::branch::{Act, Branch, KEPT_LABEL, PUSH_LABEL, check_name, hash_of_state, incomplete};
use ogv_core::{Body, Error, OpId, RepoPath, Result, Signed, error};
use ogv_edit::Sealed;

use self::history::{Base, History, short};
pub use self::local::Local;
use self::local::References;
use crate::export::trailers::FOR_MAIN;

/// On each work of a push, the name of its branch.
const BRANCH: &str = "git.branch";

/// One reference to update.
#[derive(Default)]
pub struct Push<'a> {
    /// A revision of the clone's, or `None` to delete.
    pub source: Option<&'a str>,
    /// A whole name, such as `refs/heads/main`.
    pub reference: &'a str,
    pub is_forced: bool,
    /// With `--force-with-lease`, the tip that the last push must have had. It is null if there must be none.
    pub lease: Option<ObjectId>,
    /// The tag that a new release line starts from.
    pub from: Option<&'a str>,
    /// A commit of the mirror to take for the base, in place of the newest.
    pub base: Option<&'a str>,
    pub is_dry_run: bool,
}

#[derive(Default)]
pub struct Pushed {
    /// Whether the mirror has a branch of that name, whose tracking reference only a fetch may move.
    pub is_mirrored: bool,
    /// The change by which main has it.
    pub merged_as: Option<OpId>,
    /// The files in which the branch has a conflict.
    pub clashes: Vec<RepoPath>,
}

/// A refusal that Git has its own words and remedy for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Refusal {
    /// The other side has work that must be fetched first.
    Behind,
    NotFastForward,
    StaleLease,
}

#[derive(Debug)]
pub struct Rejection {
    pub reason: Option<Refusal>,
    pub cause: Error,
}

impl From<Error> for Rejection {
    fn from(cause: Error) -> Self {
        Self { reason: None, cause }
    }
}

type Step<T> = std::result::Result<T, Rejection>;

pub struct Pusher<'a> {
    client: Client,
    local: &'a Local,
    labels: BTreeMap<String, String>,
    /// Whether it has written anything since it last heard from every group.
    is_behind: bool,
}

async fn is_own(client: &Client, grant: OpId) -> Result<bool> {
    let own = client.signer();
    Ok(grant == own.author || client.authors([grant]).await?.get(grant).grant.key == own.key.public())
}

/// The tip that a work is a push of, if the client's key has made it.
async fn own_tip(client: &Client, work: &Signed) -> Result<Option<ObjectId>> {
    Ok(match work.op.labels.get(PUSH_LABEL).and_then(|it| it.parse().ok()) {
        Some(tip) if is_own(client, work.op.author).await? => Some(tip),
        _ => None,
    })
}

fn edits_on(at: &BranchAt) -> impl DoubleEndedIterator<Item = &Arc<Signed>> {
    at.branch().works().iter().filter(|it| !it.op.body.written().is_empty())
}

fn has_rivals(at: &BranchAt) -> bool {
    let pushes = Vec::from_iter(edits_on(at).filter(|it| it.op.labels.contains_key(PUSH_LABEL)));
    pushes.iter().any(|one| pushes.iter().any(|other| ogv_lay::are_rival_pushes(one, other)))
}

async fn branch(client: &Client, name: &str) -> Result<BranchAt> {
    Ok(client.branches_at(&[name.into()]).await?.remove(0))
}

impl<'a> Pusher<'a> {
    /// Finishes what earlier pushes from this clone have left in doubt. `labels` go on all that it signs.
    #[ogv_core::boxed(?Send)]
    pub async fn new(
        client: &Client,
        local: &'a Local,
        labels: BTreeMap<String, String>,
    ) -> Result<Pusher<'a>> {
        let outbox = local.directory.join("ogv");
        let earlier = client.apart().with_outbox(&outbox);
        // One that is refused is given up, and its push is worked out anew if it is repeated.
        while let (kept @ 1.., Err(cause)) = (earlier.unconfirmed()?.len(), earlier.resend().await) {
            if cause.retryable() || earlier.unconfirmed()?.len() >= kept {
                return Err(cause);
            }
        }
        client.latest_to_act_on().await?;
        Ok(Self {
            client: client.with_outbox(&outbox).with_labels(labels.clone()),
            local,
            labels,
            is_behind: false,
        })
    }

    /// The references that Git should know of. A branch has the tip of this key's push if that is the last work there.
    ///
    /// Git compares that with its tracking reference, and with what it is to push. So main and release lines have none:
    /// they take a push from an old base. The mirror's tags are there so that `--follow-tags` does not push them.
    #[ogv_core::boxed(?Send)]
    pub async fn list(&self, remote: &str) -> Result<BTreeMap<String, Option<ObjectId>>> {
        // To ask for all the key's branches would cost the nodes a look at every open one.
        let References { mirrored, mut others, pushed, tags } = self.local.references(remote)?;
        let mut listed =
            BTreeMap::from_iter(mirrored.into_iter().chain([MAIN.into()]).map(|name| (name, None)));
        others.retain(|name| !listed.contains_key(name) && check_name(name).is_ok());
        for at in self.client.branches_at(&Vec::from_iter(others)).await? {
            let Some(open) = &at.facts().open else { continue };
            let is_whole = incomplete(edits_on(&at).map(|it| &**it)).is_empty();
            let tip = match edits_on(&at).next_back() {
                // It may go on from the mirror's commit, of which Git cannot see that it has that push.
                _ if !pushed.contains(at.name()) => None,
                Some(last) if is_whole && open.tag.is_none() && !has_rivals(&at) => {
                    own_tip(&self.client, last).await?
                }
                Some(_) => None,
                // A push that was cut short has withdrawn the last one. Git would refuse its repeat for a stale lease.
                None => {
                    self.local.forget(remote, at.name());
                    None
                }
            };
            listed.insert(at.name().into(), tip);
        }
        let branches = listed.into_iter().map(|(name, tip)| (format!("refs/heads/{name}"), tip));
        Ok(branches.chain(tags.into_iter().map(|(name, id)| (name, Some(id)))).collect())
    }

    #[ogv_core::boxed(?Send)]
    pub async fn push(&mut self, push: &Push<'_>) -> Step<Pushed> {
        if std::mem::replace(&mut self.is_behind, true) {
            self.client.latest_to_act_on().await?;
        }
        let Some(name) =
            ["refs/heads/", "refs/branches/"].iter().find_map(|it| push.reference.strip_prefix(it))
        else {
            fail_with!(None, "only branches can be pushed"; "make a tag with `ogv tag`");
        };
        let outcome = match push.source {
            Some(source) => self.update(name, self.local.resolve(source)?, push).await,
            None if name == MAIN => {
                fail_with!(None, "main cannot be deleted"; "take a change back with `git revert`")
            }
            None => self.delete(name, push).await,
        };
        if !push.is_dry_run && !outcome.as_ref().is_err_and(|it| it.cause.retryable()) {
            // What this cannot close is left to the next push.
            unfinished::close(&self.client, &self.local.directory).await.ok();
        }
        outcome
    }

    async fn delete(&self, name: &str, push: &Push<'_>) -> Step<Pushed> {
        let at = branch(&self.client, name).await?;
        let Some(open) = &at.facts().open else {
            self.client.confirm_seen().await?;
            return Ok(Pushed::default());
        };
        if let (Some(lease), Some(last)) = (push.lease, edits_on(&at).next_back())
            && own_tip(&self.client, last).await? != Some(lease)
        {
            fail_with!(Some(Refusal::StaleLease), "the branch {name} has changed since your last push"; "look at it first");
        }
        if !push.is_dry_run {
            self.client.close_branch(name, Some(&open.state.to_string()), "").await?;
        }
        Ok(Pushed { is_mirrored: open.tag.is_some(), ..Pushed::default() })
    }

    async fn update(&self, target: &str, tip: ObjectId, push: &Push<'_>) -> Step<Pushed> {
        let (client, is_main) = (&self.client, target == MAIN);
        let name = &if is_main { format!("{FOR_MAIN}{}", short(tip)) } else { target.to_owned() };
        check_name(name)?;
        if target.starts_with(FOR_MAIN) {
            fail_with!(None, "names that start with `{FOR_MAIN}` are for pushes to main"; "choose another name");
        }
        if is_main && push.from.is_some() {
            fail_with!(None, "main starts from no tag"; "give `-o from=TAG` with the name of a new release line");
        }
        let begin = || unfinished::begin(&self.local.directory, name);
        let _running = (is_main && !push.is_dry_run).then(begin).transpose()?;
        let at = branch(client, name).await?;
        let now = client.at(at.token().clone());
        let given = push.base.map(|it| self.local.resolve(it)).transpose()?;
        let history = History::of(&now, self.local, tip, given).await?;
        let is_line = push.from.is_some() || at.branch().tag().is_some();
        let mut pushed = Pushed { is_mirrored: is_main || is_line, ..Pushed::default() };
        let earlier =
            if is_line { Default::default() } else { repeats::earlier(&now, &history, &at).await? };
        if earlier.merged_as.is_some() {
            // Another clone may have pushed the same at the same time.
            let mut copies = BTreeSet::new();
            for work in edits_on(&at).filter(|_| !is_main && !push.is_dry_run) {
                copies.extend((own_tip(client, work).await? == Some(tip)).then_some(work.id));
            }
            self.withdraw(&at, &copies).await?;
            client.confirm_seen().await?;
            return Ok(Pushed { merged_as: earlier.merged_as, ..pushed });
        }
        let (then, kept) = self.tree_of(&history.base, &at, push.from).await?;
        let replaced = self.replaced(&at, &history, &kept, tip, push).await?;
        let message = history.message(&earlier.landed);

        let is_there =
            replaced.iter().all(|(work, of)| *of == tip && work.op.is_fellow_of(&replaced[0].0.op))
                && incomplete(replaced.iter().map(|it| &**it.0)).is_empty()
                && !replaced.is_empty();
        let mut works = BTreeSet::from_iter(replaced.iter().map(|it| it.0.id));
        let (mut work, tree) = (None, self.local.commit(tip)?.tree);
        if !is_there {
            let changes = changes::between(&then, self.local, &history.base, tree).await?;
            let mut labels = self.labels.clone();
            labels.extend(history.labels(tip, &earlier.landed));
            labels.extend(repeats::picked(&history));
            labels.insert(BRANCH.into(), name.clone());
            let numbers = edits_on(&at).filter(|it| kept.contains(&it.id)).filter_map(|it| it.op.branch());
            labels.extend(numbers.map(|it| it.number).max().map(|it| (KEPT_LABEL.into(), it.to_string())));
            let (signer, changes) = (client.with_labels(labels), (changes.files, changes.directories));
            work = signer.sign_from_base(&at, push.from, &then, changes, &message).await?;
        }
        if !is_line {
            let saved = replaced.iter().filter(|_| is_there && is_main).map(|it| &**it.0);
            let works = Vec::from_iter(work.iter().flat_map(Sealed::operations).chain(saved));
            repeats::refuse_entries_twice(&now, &then, &history, name, &works).await?;
        }
        if push.is_dry_run || is_main && !is_there && work.is_none() {
            return Ok(pushed);
        }

        for left in &earlier.left {
            client.close_branch(left, None, "").await?;
        }
        // Work opens a name that has never been used. A start keeps the branch open while its work is replaced.
        if at.facts().open.is_none() && !(is_main && at.facts().next_number == 0) {
            client.start_branch(name, push.from, message.lines().next().unwrap_or_default()).await?;
        }
        if is_there {
            client.confirm_seen().await?;
        } else {
            // In this order, since a merge of both would double their lines.
            self.withdraw(&at, &works).await?;
            if !works.is_empty() && works.len() == at.branch().works().len() {
                // It had no start, so that has closed it.
                return Box::pin(self.update(target, tip, push)).await;
            }
            works = work
                .iter()
                .flat_map(Sealed::operations)
                .filter(|it| it.op.work().is_some())
                .map(|it| it.id)
                .collect();
            if let Some(work) = work {
                client.once_signed(&work.op.clone(), async { Ok(work) }).await?;
            }
        }

        let at = branch(client, name).await?;
        for other in edits_on(&at).filter(|it| !works.contains(&it.id) && !kept.contains(&it.id)) {
            if is_main || own_tip(client, other).await?.is_some() {
                self.withdraw(&at, &works).await?;
                fail_with!(Some(Refusal::Behind), "another push has reached the branch {name} at the same time"; "push again");
            }
        }
        let has_conflict = |file: BranchFile| file.conflict.map(|_| file.path);
        pushed.clashes = at.changes().await?.into_iter().filter_map(has_conflict).collect();
        if is_main {
            pushed.merged_as = self.merge(&at, &works, &pushed.clashes, &message).await?;
        }
        Ok(pushed)
    }

    /// A client for the tree that the base names, and the works of the branch that are in that.
    async fn tree_of(
        &self,
        base: &Base,
        at: &BranchAt,
        from: Option<&str>,
    ) -> Step<(Client, BTreeSet<OpId>)> {
        let (then, name, id) = (self.client.at(base.token.clone()), at.name(), short(base.commit.id));
        let start = match from {
            Some(tag)
                if at.facts().open.is_some()
                    && at.branch().tag() != Some(self.client.tag_of_main(tag).await?) =>
            {
                fail_with!(None, "the branch {name} is open, and does not start from {tag}"; "choose another name")
            }
            Some(tag) => Some(self.client.at_own_tree_of(tag).await?.token()),
            None => at.branch().tag().map(|_| at.base.token()),
        };
        let Some(of) = &base.branch else {
            let Some(start) = start.map(|it| self.client.at(it)) else { return Ok((then, BTreeSet::new())) };
            if !start.differences_from(&then, RepoPath::default()).await?.is_empty() {
                fail_with!(None, "it rests on {id}, which is of main, and not of the release line {name}"; "rebase it onto origin/{name}, or onto the tag of a new line");
            }
            return Ok((start, BTreeSet::new()));
        };
        if of != name {
            fail_with!(None, "it rests on {id}, which is of the branch {of}"; "push to that branch, or run `git rebase --onto origin/main {id}`");
        }
        let kept = BTreeSet::from_iter(branch(&then, name).await?.branch().works().iter().map(|it| it.id));
        let has = BTreeSet::from_iter(at.branch().works().iter().map(|it| it.id));
        if has.is_empty() {
            fail_with!(None, "it rests on {id}, which is of a branch that has ended"; "run `git rebase --onto origin/main {id}`");
        } else if !kept.is_subset(&has) {
            fail_with!(
                Some(Refusal::Behind), "it rests on {id}, which has work that the branch {name} has given up";
                "run `git fetch origin {}`, and then `git rebase --onto FETCH_HEAD {id}`", fetched_as(at)
            );
        }
        Ok((then.following(name)?, kept))
    }

    /// This key's pushes that the base lacks, each with its tip. It refuses any other work.
    async fn replaced<'b>(
        &self,
        at: &'b BranchAt,
        history: &History,
        kept: &BTreeSet<OpId>,
        tip: ObjectId,
        push: &Push<'_>,
    ) -> Step<Vec<(&'b Arc<Signed>, ObjectId)>> {
        let (name, mut replaced, mut last) = (at.name(), Vec::new(), None);
        for work in edits_on(at) {
            let own = own_tip(&self.client, work).await?;
            last = own.or(last);
            match own {
                _ if kept.contains(&work.id) => {}
                Some(tip) => replaced.push((work, tip)),
                None => {
                    let is_pushed = |id: &ObjectId| history.own.iter().any(|it| it.commit.id == *id);
                    let since = short(last.filter(is_pushed).unwrap_or(history.base.commit.id));
                    fail_with!(
                        Some(Refusal::Behind), "the branch {name} has work that is neither in your base nor your own push";
                        "run `git fetch origin {}`, and then `git rebase --onto FETCH_HEAD {since}`", fetched_as(at)
                    )
                }
            }
        }
        let is_ancestor = |id: ObjectId| id == tip || history.own.iter().any(|it| it.commit.id == id);
        match (replaced.iter().map(|it| it.1).rfind(|it| !is_ancestor(*it)), push.lease) {
            (Some(last), Some(lease)) if last != lease && !push.is_forced => {
                fail_with!(Some(Refusal::StaleLease), "your last push to {name} was {}", short(last); "to replace it, give `--force`")
            }
            (Some(last), None) if !push.is_forced => fail_with!(
                Some(Refusal::NotFastForward), "your last push to {name}, {}, is no ancestor of this one", short(last);
                "to replace it, give `--force`"
            ),
            _ => Ok(replaced),
        }
    }

    /// Takes some works off a branch, or fails if a merge has taken them first.
    async fn withdraw(&self, at: &BranchAt, works: &BTreeSet<OpId>) -> Step<()> {
        if works.is_empty() {
            return Ok(());
        }
        let (client, act) = (&self.client, Act::Close(works.iter().copied().collect()));
        let close = Branch { name: at.name().into(), number: at.facts().next_number, act };
        let outgoing = client
            .signer()
            .sign(Body::Branch(close.clone().into()), &client.about("Give way to a later push"))?;
        let op = outgoing.signed.id;
        client.once_signed(&op, async { Ok(Sealed { op, stages: vec![vec![outgoing]] }) }).await?;
        match client.require_in_time(op, &close).await {
            Err(cause) if !cause.retryable() => fail_with!(
                Some(Refusal::Behind), "the branch {} was merged a moment ago, with your last push", at.name();
                "once the mirror has that, run `git pull --rebase origin main`"
            ),
            done => Ok(done?),
        }
    }

    /// Submits the branch of a push to main, and closes it if that is refused.
    async fn merge(
        &self,
        at: &BranchAt,
        works: &BTreeSet<OpId>,
        clashes: &[RepoPath],
        message: &str,
    ) -> Step<Option<OpId>> {
        let (client, name) = (&self.client, at.name());
        let state = hash_of_state(at.branch().works().iter().map(|it| it.id)).to_string();
        let is_open =
            at.facts().open.as_ref().is_some_and(|open| works.iter().all(|it| open.works.contains(it)));
        let cause = match clashes {
            _ if !is_open => {
                Some(error!(Invalid, "another push has taken its place on the branch {name}"; "push again"))
            }
            [] if at.changes().await?.is_empty() => None,
            [] => match client.submit_branch(name, Some(&state), message).await {
                Ok(landed) => return Ok(Some(landed.op)),
                Err(cause) if cause.retryable() => return Err(cause.into()),
                Err(cause) => Some(cause),
            },
            _ => None,
        };
        let report = client.branch(name).await?;
        if let Some(work) = works.first()
            && let Some(merge) = client.merge_of_work(name, *work).await?
        {
            return Ok(Some(merge));
        } else if report.state.is_some() && is_open {
            client.close_branch(name, None, "").await?;
        }
        let clash =
            report.files.iter().find(|it| it.conflict.is_some()).map(|it| &it.path).or(clashes.first());
        match (clash, report.needs.iter().find(|it| it.kind != "push"), cause) {
            (Some(path), ..) => fail_with!(
                Some(Refusal::Behind), "it clashes with what main has in {path:?}";
                "run `git pull --rebase origin main`, or push to a branch, where a clash is saved"
            ),
            (None, _, None) => Ok(None),
            (None, Some(need), _) => fail_with!(
                None, "main takes it only from a branch: {}", need.message; "push to a branch, as with `git push origin HEAD:NAME`"
            ),
            (None, None, Some(cause)) => Err(cause.into()),
        }
    }
}

/// What `git fetch` calls a branch in the mirror.
fn fetched_as(at: &BranchAt) -> String {
    format!("{}{}", if at.branch().tag().is_some() { "" } else { "branches/" }, at.name())
}
