//! `git push`. One push is one change, which goes on from its pusher's earlier ones or takes their place.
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
mod leases;
mod local;
mod pulls;
mod repeats;
mod to_main;
mod unfinished;
mod update;
mod works;

use std::collections::{BTreeMap, BTreeSet};

use gix::ObjectId;
use ogv_client::{BranchAt, Client, MAIN};
use ogv_core::branch::check_name;
use ogv_core::{Error, OpId, RepoPath, Result};
use ogv_lay::push_before;

pub(crate) use self::history::commits_behind;
use self::leases::Leases;
use self::local::References;
pub use self::local::{Local, unquoted};
pub(crate) use self::works::has_rivals;
use self::works::{Saved, changes_on, ids};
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
    remote: String,
    references: References,
    leases: Leases,
    labels: BTreeMap<String, String>,
    /// Whether it has written anything since it last heard from every group.
    is_behind: bool,
}

async fn branch(client: &Client, name: &str) -> Result<BranchAt> {
    Ok(client.branches_at(&[name.into()]).await?.remove(0))
}

impl<'a> Pusher<'a> {
    /// `remote` is the mirror, and `labels` go on all that it signs.
    #[ogv_core::boxed(?Send)]
    pub async fn new(
        client: &Client,
        local: &'a Local,
        remote: String,
        labels: BTreeMap<String, String>,
    ) -> Result<Pusher<'a>> {
        client.latest_to_act_on().await?;
        Ok(Self {
            client: client.with_outbox(&local.directory.join("ogv")).with_labels(labels.clone()),
            local,
            references: local.references(&remote)?,
            remote,
            leases: Leases::of(&local.directory),
            labels,
            is_behind: false,
        })
    }

    /// Sends what earlier pushes from this clone have left in doubt, and says whether there was any.
    async fn resend(&self) -> Result<bool> {
        let client = &self.client;
        let had_any = !client.unconfirmed()?.is_empty();
        // One that is refused is given up, and its push is worked out anew if it is repeated.
        while let (kept @ 1.., Err(cause)) = (client.unconfirmed()?.len(), client.resend().await) {
            if cause.retryable() || client.unconfirmed()?.len() >= kept {
                return Err(cause);
            }
        }
        Ok(had_any)
    }

    /// The references that Git should know of. A branch has the tip of this key's push if that is the last work there.
    ///
    /// Git compares that with its tracking reference, and with what it is to push. So main and release lines have none:
    /// they take a push from an old base. The mirror's tags are there so that `--follow-tags` does not push them.
    #[ogv_core::boxed(?Send)]
    pub async fn list(&self) -> Result<BTreeMap<String, Option<ObjectId>>> {
        // To ask for all the key's branches would cost the nodes a look at every open one.
        let References { mirrored, local, tracking, tags, .. } = &self.references;
        let mut listed =
            BTreeMap::from_iter(mirrored.iter().cloned().chain([MAIN.into()]).map(|name| (name, None)));
        let mut others = BTreeSet::from_iter(local.iter().chain(tracking.keys()).cloned());
        others.retain(|name| !listed.contains_key(name) && check_name(name).is_ok());
        for at in self.client.branches_at(&Vec::from_iter(others)).await? {
            let (Some(open), name) = (&at.facts().open, at.name()) else { continue };
            let saved = changes_on(&self.client, &at).await?;
            let is_sound = || {
                let works = ids(&saved);
                let is_whole = |it: &Saved| {
                    it.is_whole() && push_before(it.first()).is_none_or(|it| works.contains(&it))
                };
                saved.iter().all(is_whole) && !has_rivals(&at)
            };
            let tip = match (tracking.get(name), saved.last()) {
                // It may go on from the mirror's commit, of which Git cannot see that it has that push.
                (None, _) => None,
                _ if open.tag.is_some() => None,
                (_, Some(last)) if is_sound() => last.tip,
                // Git would call the push that mends it up to date, or its lease stale. So the helper checks that.
                (Some(&tracked), _) => {
                    self.leases.set(name, Some(tracked));
                    self.local.forget(&self.remote, name);
                    None
                }
            };
            listed.insert(name.into(), tip);
        }
        let mut theirs = BTreeSet::new();
        if tags.iter().any(|it| !it.is_ours) {
            theirs.extend(self.client.tags().await?.into_iter().map(|it| it.tag.name));
        }
        let tags = tags.iter().filter(|it| it.is_ours || theirs.contains(&it.name));
        let branches = listed.into_iter().map(|(name, tip)| (format!("refs/heads/{name}"), tip));
        Ok(branches.chain(tags.map(|it| (format!("refs/tags/{}", it.name), Some(it.id)))).collect())
    }

    /// Git gives a null lease if it has no tracking reference.
    fn lease(&self, name: &str, push: &Push<'_>) -> Option<ObjectId> {
        push.lease.map(|given| self.leases.get(name).filter(|_| given.is_null()).unwrap_or(given))
    }

    #[ogv_core::boxed(?Send)]
    pub async fn push(&mut self, push: &Push<'_>) -> Step<Pushed> {
        let has_resent = !push.is_dry_run && self.resend().await?;
        if std::mem::replace(&mut self.is_behind, true) || has_resent {
            self.client.latest_to_act_on().await?;
        }
        let Some(name) =
            ["refs/heads/", "refs/branches/"].iter().find_map(|it| push.reference.strip_prefix(it))
        else {
            fail_with!(None, "only branches can be pushed"; "make a tag with `ogv tag`");
        };
        let tip = push.source.map(|it| self.local.resolve(it)).transpose()?;
        let outcome = match tip {
            Some(tip) => self.update(name, tip, push).await,
            None if name == MAIN => {
                fail_with!(None, "main cannot be deleted"; "take a change back with `git revert`")
            }
            None => self.delete(name, push).await,
        };
        if !push.is_dry_run && name != MAIN && outcome.is_ok() {
            self.leases.set(name, tip);
        }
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
        if let (Some(lease), Some(last)) =
            (self.lease(name, push), changes_on(&self.client, &at).await?.pop())
            && last.tip != Some(lease)
        {
            fail_with!(Some(Refusal::StaleLease), "the branch {name} has changed since your last push"; "look at it first");
        }
        if !push.is_dry_run {
            self.client.close_branch(name, Some(&open.state.to_string()), "").await?;
        }
        Ok(Pushed { is_mirrored: open.tag.is_some(), ..Pushed::default() })
    }
}
