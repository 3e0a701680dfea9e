//! Finds out which node has the file at a path, so that the read goes straight there.
//!
//! Any node would fetch the file from the right one. But that takes the cluster about eight packets and sends the
//! bytes twice, and asking first takes three. It is not worth a round trip from afar, nor new connections for a
//! process that is about to end. Whoever reads two files of a directory is likely to read more, and so asks about the rest.

use std::sync::atomic::Ordering::Relaxed;

use ogv_core::RepoPath;
use ogv_core::api::{Call, FILES_PER_READ, Reply, Request};

use crate::Client;
use crate::tuning::{NEAR, SHORT_LIFE};

/// A longer admission delay is not waited out, as the read will have its own.
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(1);

impl Client {
    /// Learns the shards of those `paths` that this process does not know, if that is worth a call.
    pub(crate) async fn locate<'a>(&self, paths: impl Iterator<Item = &'a RepoPath>) {
        if self.answerer.is_some()
            || self.node.is_some()
            || !self.cluster.routes().is_split_and_within(self.turn.region, NEAR)
        {
            return;
        }
        let unknown = paths.filter(|path| self.cluster.shard_of(path).is_none());
        let unknown = Vec::from_iter(unknown.take(FILES_PER_READ).cloned());
        if unknown.is_empty() || self.cluster.0.lookups.fetch_add(1, Relaxed) < SHORT_LIFE {
            return;
        }
        let directories = unknown.iter().filter_map(|path| path.directories().last());
        let directories =
            directories.filter(|it| self.cluster.is_worth_listing(it)).take(Call::DIRECTORIES).collect();
        let request = Request {
            token: Default::default(),
            exact: false,
            call: Call::Shards { paths: unknown, directories },
        };
        // Without an answer the read is only passed on.
        if let Ok(Reply::Shards(shards)) =
            Box::pin(self.without_retries().with_timeout(PATIENCE.min(self.timeout)).request(request))
                .await
                .map(|it| it.reply)
        {
            shards.iter().for_each(|(path, shard)| self.cluster.remember_shard(path, *shard));
        }
    }
}
