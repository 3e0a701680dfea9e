//! Who has been busiest, and where the open conflicts are. Each costs the same at any rate and size.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, future};
use ogv_core::api::{Author, LogFilter};
use ogv_core::{PublicKey, RepoPath, Result};

use crate::report::Conflict;
use crate::{Listing, Snapshot};

/// So many of the newest operations are counted, at most.
const OPERATIONS: usize = 20_000;
/// So many open conflicts are counted, at most.
const CONFLICTS: usize = 1_000;

/// The newest operations, counted by the key that signed them.
#[derive(Clone, Debug)]
pub struct Busiest {
    /// How many were counted.
    pub operations: usize,
    /// The time that those span. At a high rate it is less than was asked for.
    pub seconds: f64,
    /// Busiest first.
    pub keys: Vec<BusyKey>,
}

/// One key's share of [`Busiest`].
#[derive(Clone, Debug)]
pub struct BusyKey {
    /// The grant under which it last signed.
    pub author: Author,
    /// On main and on branches together.
    pub operations: usize,
    /// Of those, its work, reviews and other acts on branches.
    pub on_branches: usize,
}

/// Files by their open conflicts.
#[derive(Clone, Debug)]
pub struct Contested {
    /// Otherwise the numbers are estimates, from a sample.
    pub is_exact: bool,
    /// All the open conflicts.
    pub open: u64,
    /// Each with its open conflicts, most first. A conflict over several files counts for the one that names it.
    pub files: Vec<(RepoPath, u64)>,
}

impl Snapshot {
    /// Counts what was saved from `since` on, by the nodes' clocks, so that no key can hide behind false stamps.
    #[ogv_core::boxed]
    pub async fn busiest(&self, since: u64) -> Result<Busiest> {
        let client = self.on_main().snapshot().await?;
        let newest = |on_branches| {
            let log = client.indexed(LogFilter { on_branches, ..LogFilter::default() });
            let recent = log.try_take_while(move |op| future::ok(op.listed.time >= since));
            recent.take(OPERATIONS + 1).map_ok(move |op| (op.listed, op.author, on_branches)).try_collect()
        };
        let (mut all, on_branches): (Vec<_>, Vec<_>) = future::try_join(newest(false), newest(true)).await?;
        all.extend(on_branches);
        all.sort_by_key(|(listed, ..)| Reverse(*listed));
        let millis = match all.get(OPERATIONS) {
            Some((first_left_out, ..)) => all[0].0.time - first_left_out.time,
            None => self.cluster().now().saturating_sub(since),
        };
        all.truncate(OPERATIONS);
        let authors = client.authors(Vec::from_iter(all.iter().map(|(_, grant, _)| *grant))).await?;
        let mut keys = BTreeMap::<PublicKey, BusyKey>::new();
        for (_, grant, is_on_branch) in &all {
            let author = authors.get(*grant);
            let idle = || BusyKey { author: author.clone(), operations: 0, on_branches: 0 };
            let key = keys.entry(author.grant.key).or_insert_with(idle);
            key.operations += 1;
            key.on_branches += usize::from(*is_on_branch);
        }
        let mut keys = Vec::from_iter(keys.into_values());
        keys.sort_by_key(|key| Reverse(key.operations));
        Ok(Busiest { operations: all.len(), seconds: millis as f64 / 1000.0, keys })
    }

    /// Ranks main's files by their open conflicts.
    #[ogv_core::boxed]
    pub async fn most_contested(&self) -> Result<Contested> {
        let listed = self.on_main().list_conflicts(Listing::default());
        let mut sample: Vec<Conflict> = listed.take(CONFLICTS + 1).try_collect().await?;
        // They come by ascending id, which is a hash. So the first are a fair sample, and the next id tells its share.
        let share = sample.get(CONFLICTS).map(|next| {
            next.id.0[..8].iter().rev().fold(0.0, |share, byte| (share + f64::from(*byte)) / 256.0)
        });
        sample.truncate(CONFLICTS);
        let scaled = |count: usize| (count as f64 / share.unwrap_or(1.0)).round() as u64;
        let mut counts = BTreeMap::<&RepoPath, usize>::new();
        sample.iter().for_each(|conflict| *counts.entry(&conflict.path).or_default() += 1);
        let mut files = Vec::from_iter(counts.into_iter().map(|(path, count)| (path.clone(), scaled(count))));
        files.sort_by_key(|(_, open)| Reverse(*open));
        Ok(Contested { is_exact: share.is_none(), open: scaled(sample.len()), files })
    }
}
