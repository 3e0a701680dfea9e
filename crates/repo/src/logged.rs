//! History as users see it: each change once, with its author.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, future, stream};
use ogv_core::api::{By, Filter, LogFilter, OpKind, Summary};
use ogv_core::{FileId, OpId, RepoPath, Result, Token};

use crate::report::Credit;
use crate::{Client, Stream};

/// Which operations to list. One is listed if it meets every condition given.
#[derive(Clone, Debug, Default)]
pub struct Search {
    /// It changes a file that is or was within this. A file is followed across its renames.
    pub scope: RepoPath,
    /// A name, `SPONSOR/NAME` or a public key.
    pub author: Option<String>,
    /// It has all of these labels.
    pub labels: BTreeMap<String, String>,
    /// Its stamp is in this range, in milliseconds since 1970.
    pub stamps: Option<Range<u64>>,
    /// It is not in this cut.
    pub since: Option<Token>,
    /// Goes on after this operation, which an earlier page ended with.
    pub after: Option<OpId>,
    /// Also lists the operations that only carry a change, such as the parts of a large one.
    pub with_carriers: bool,
}

/// An operation without its text.
#[derive(Clone, Debug)]
pub struct Logged {
    /// Its id, author and time.
    pub credit: Credit,
    /// What sort of operation it is.
    pub kind: OpKind,
    /// Its author's message.
    pub message: String,
    /// Such as the model and the run.
    pub labels: BTreeMap<String, String>,
    /// The operations that it builds on.
    pub parents: Vec<OpId>,
    /// Each with its path, or the last that it had.
    pub files: Vec<(FileId, RepoPath)>,
}

impl Search {
    /// From a time on, and before another, either of which may be open.
    pub fn between(from: Option<u64>, until: Option<u64>) -> Option<Range<u64>> {
        from.or(until).map(|_| from.unwrap_or(0)..until.unwrap_or(u64::MAX))
    }
}

impl Client {
    /// The cut that a token, a tag, an operation or a time names, if one is given.
    pub async fn token_named(&self, name: Option<&str>) -> Result<Option<Token>> {
        let Some(name) = name else { return Ok(None) };
        Ok(Some(Box::pin(self.at_named(name)).await?.token()))
    }

    /// Operations, newest first, all at one cut.
    pub fn search_log(&self, search: Search) -> Stream<Logged> {
        let client = self.clone();
        stream::once(async move { client.start_search(search).await }).try_flatten().boxed()
    }

    async fn start_search(self, search: Search) -> Result<Stream<Logged>> {
        let Search { scope, mut author, labels, mut stamps, since, after, with_carriers } = search;
        // The log is in order of stamps, so only the operations with the same one are walked past again.
        let mut skipping = None;
        if let Some(op) = after {
            let (stamp, all) = (self.operation(op).await?.op.stamp, stamps.unwrap_or(0..u64::MAX));
            (skipping, stamps) = (Some((op, stamp)), Some(all.start..all.end.min(stamp.saturating_add(1))));
        }
        let mut grants = BTreeSet::new();
        // A plain name needs no look-up, and may be one that an import vouched for.
        let is_plain = |who: &str| !who.contains('/') && !who.bytes().all(|byte| byte.is_ascii_hexdigit());
        if let Some(who) = author.clone().filter(|who| !is_plain(who)) {
            let called = self.all_called(&who).await?;
            if called.iter().any(|each| each.grant.name != who) {
                let names = BTreeSet::from_iter(called.iter().map(|each| each.grant.name.clone()));
                author = names.first().filter(|_| names.len() == 1).cloned();
                grants.extend(called.iter().map(|each| each.id));
            }
        }
        let scope = (!scope.0.is_empty()).then_some(scope);
        // A large change is listed as what publishes it or, within a path, as its parts.
        let carrier = if scope.is_some() { OpKind::Publish } else { OpKind::Staged };
        let log = match since {
            Some(since) => self.log_since(since, Filter { author, labels, stamps, scope }),
            None if grants.is_empty() => self.log(Filter { author, labels, stamps, scope }),
            None => {
                let by = Some(By { grants: grants.iter().copied().collect(), vouched: None });
                self.indexed(LogFilter { by, labels, stamps, scope: scope.unwrap_or_default() })
            }
        };
        let mut is_wanted = move |op: &Summary| {
            if skipping.is_some_and(|(_, stamp)| op.stamp == stamp) {
                skipping.take_if(|(last, _)| *last == op.id);
                return false;
            }
            (with_carriers || op.kind != carrier && !op.kind.is_step())
                && (grants.is_empty() || grants.contains(&op.author))
        };
        let credited = log.try_filter(move |op| future::ready(is_wanted(op))).and_then(move |op| {
            let client = self.clone();
            async move { client.credited(op).await }
        });
        Ok(credited.boxed())
    }

    /// Looks up the author of one entry of [`Client::log`].
    pub async fn credited(&self, summary: Summary) -> Result<Logged> {
        let Summary { id, author, vouched, parents, stamp, message, labels, kind, files, .. } = summary;
        let credit = Credit::new(id, self.authors([author]).await?.get(author), vouched.as_deref(), stamp);
        Ok(Logged { credit, kind, message, labels, parents, files })
    }
}
