//! Compares imported and exported trees with Git's.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use ogv_client::Client;
use ogv_core::api::Content;
use ogv_core::{Lines, RepoPath};
use ogv_git::{Export, ObjectId, Record};

use crate::oracle::{Listing, Oracle, blob_id, differences};

const SAMPLES: usize = 200;

async fn exact_commits(client: &Client) -> Result<Vec<Record>> {
    Ok(ogv_git::records(client).await?.into_iter().filter(|record| record.exact).collect())
}

/// At evenly spaced commits, the first and last among them.
pub async fn sample(client: &Client, oracle: &Oracle) -> Result<()> {
    let records = exact_commits(client).await?;
    let (count, mut files) = (SAMPLES.min(records.len()), 0);
    for record in (0..count).map(|n| &records[n * (records.len() - 1) / (count - 1).max(1)]) {
        files += compare(&client.at(record.token(client)), oracle, record.commit).await?;
    }
    println!("trees: {count} commits and their {files} files equal Git's, with no conflict open");
    Ok(())
}

/// Every tag that `HEAD` contains.
pub async fn tags(client: &Client, oracle: &Oracle) -> Result<()> {
    let names = String::from_utf8(oracle.run(&["tag", "--merged", "HEAD"])?)?;
    for name in names.lines() {
        let commit = oracle.ids(&["rev-parse", &format!("refs/tags/{name}^{{commit}}")])?[0][0];
        compare(&client.at_named(name).await?, oracle, commit).await?;
    }
    println!("tags: all {} have Git's tree", names.lines().count());
    Ok(())
}

/// Returns the number of files.
async fn compare(then: &Client, oracle: &Oracle, commit: ObjectId) -> Result<usize> {
    let mut ours = Listing::new();
    for file in then.checkout(RepoPath::default()).try_concat().await? {
        let bytes = match file.content {
            Content::Text(text) => text,
            Content::Blob(blob) => then.bytes(&Lines { blob: Some(blob), ..Lines::default() }).await?,
        };
        ours.insert(file.entry.path, (file.entry.mode, blob_id(commit, &bytes)?));
    }
    let theirs = oracle.listing(commit)?;
    ensure!(ours == theirs, "at {commit}, these differ: {:?}", differences(&ours, &theirs));
    let conflict = then.list_conflicts(Default::default()).try_next().await?;
    ensure!(conflict.is_none(), "a conflict is open at {commit}");
    Ok(ours.len())
}

/// Into an empty repository: the tree of ten commits ago, and then what has changed since.
pub async fn export(client: &Client, oracle: &Oracle) -> Result<()> {
    let (records, directory) = (exact_commits(client).await?, tempfile::tempdir()?);
    let to = Export { repository: directory.path(), branch: "ogv", message: "Check" };
    for record in [&records[records.len().saturating_sub(11)], records.last().context("no commits")?] {
        let start = Instant::now();
        let done = ogv_git::export(&client.at(record.token(client)), &to, |_, _| {}).await?;
        println!("export: {} files in {:.2?}", done.files, start.elapsed());
        let written = Oracle(directory.path().into());
        written.run(&["fsck", "--strict"])?;
        let (ours, theirs) = (written.listing(done.commit)?, oracle.listing(record.commit)?);
        ensure!(
            done.commit.kind() != record.commit.kind() || ours == theirs,
            "the export of {} differs",
            record.commit
        );
    }
    Ok(())
}
