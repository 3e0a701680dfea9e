//! The reads of the cluster that import and export share.

use futures::TryStreamExt;
use ogv_client::Client;
use ogv_core::api::{Call, Changed, Filter, Reply, Summary, Target};
use ogv_core::{
    Code, Entry, FileId, FileView, OpId, Position, RepoPath, Result, Signed, Token, Wanted, fail,
};

/// The cut that ends with one pack.
pub(crate) fn token_at(client: &Client, position: Position) -> Token {
    Token { cluster: client.cluster().layout().layout.cluster, packs: [position].into_iter().collect() }
}

pub(crate) async fn view(client: &Client, file: FileId) -> Result<FileView> {
    client.read(Target::File(file), Wanted::default()).await
}

/// Whether the client's cut has this operation.
pub(crate) async fn has(client: &Client, op: OpId) -> Result<bool> {
    match client.operation(op).await {
        Err(error) if error.code == Code::NotFound => Ok(false),
        found => found.map(|_| true),
    }
}

pub(crate) async fn history(client: &Client, file: FileId) -> Result<Vec<Summary>> {
    client.history(Target::File(file)).try_collect().await
}

pub(crate) async fn operations_on(client: &Client, file: FileId) -> Result<Vec<Signed>> {
    let ids = Vec::from_iter(history(client, file).await?.iter().map(|summary| summary.id));
    Ok(client.operations(&ids).await?.into_iter().map(|(signed, _)| signed).collect())
}

pub(crate) async fn tree(client: &Client) -> Result<Vec<(FileId, Entry)>> {
    let files = client.list(RepoPath::default(), true).try_filter_map(|listed| async move {
        Ok(listed.file.map(|(file, mode)| (file, Entry { path: listed.path, mode })))
    });
    files.try_collect().await
}

pub(crate) async fn changed(client: &Client, since: &Token) -> Result<Vec<Changed>> {
    client.changed(since.clone(), RepoPath::default()).try_collect().await
}

/// Shows `enough` each stream's operations, newest first, until it is done with that stream. The merged
/// log will not do: it orders streams by stamps, and Git's dates are in no order.
pub(crate) async fn scan(
    client: &Client,
    filter: Filter,
    mut enough: impl AsyncFnMut(Summary) -> Result<bool>,
) -> Result<()> {
    let (cut, token) = client.cut().await?;
    let client = client.at(token);
    for Position { stream, number } in cut.iter() {
        let (mut packs, mut limit) = (1..number + 1, 16);
        while !packs.is_empty() {
            let call = Call::Scan { stream, packs, filter: filter.clone(), limit };
            let Reply::Scan { found, rest } = client.call(call).await?.reply else {
                fail!(
                    UnsupportedVersion,
                    "a node did not answer a scan; use the same release as the cluster"
                );
            };
            packs = rest;
            for summary in found {
                if enough(summary).await? {
                    packs = 0..0;
                    break;
                }
            }
            limit = (2 * limit).min(1024);
        }
    }
    Ok(())
}
