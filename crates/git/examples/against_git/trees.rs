//! Compares imported and exported trees with Git's.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use ogv_client::Client;
use ogv_core::api::Content;
use ogv_core::{Lines, RepoPath};
use ogv_git::{Export, Record};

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
        let (then, mut ours) = (client.at(record.token(client)), Listing::new());
        for file in then.checkout(RepoPath::default()).try_concat().await? {
            let bytes = match file.content {
                Content::Text(text) => text,
                Content::Blob(blob) => then.bytes(&Lines { blob: Some(blob), ..Lines::default() }).await?,
            };
            ours.insert(file.entry.path, (file.entry.mode, blob_id(record.commit, &bytes)?));
        }
        let theirs = oracle.listing(record.commit)?;
        ensure!(ours == theirs, "at {}, these differ: {:?}", record.commit, differences(&ours, &theirs));
        let conflicted = then.conflicted(RepoPath::default(), None).try_next().await?;
        ensure!(conflicted.is_none(), "a conflict is open at {}", record.commit);
        files += ours.len();
    }
    println!("trees: {count} commits and their {files} files equal Git's, with no conflict open");
    Ok(())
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
