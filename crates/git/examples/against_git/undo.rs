//! Undoes the busiest author, and then that undo. The tree and its authors must be as before.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use ogv_client::{Client, Undo};
use ogv_core::RepoPath;

pub async fn there_and_back(client: &Client) -> Result<()> {
    let mut commits = BTreeMap::<_, usize>::new();
    // A bot that only merges has next to no lines.
    let records = ogv_git::records(client).await?.into_iter();
    for record in records.filter(|it| !it.summary.labels.contains_key("git.parents")) {
        *commits.entry(record.summary.vouched).or_default() += 1;
    }
    let (author, count) =
        commits.into_iter().max_by_key(|(_, count)| *count).context("nothing is imported")?;
    let (then, start) = (client.snapshot().await?, Instant::now());
    let before = then.digest().await?.0;
    let undo = async |what: Undo| client.land(client.plan_undo(&what).await?, "").await;
    let there = undo(Undo { author: author.clone(), ..Undo::default() }).await?;
    let (between, first) = (client.digest().await?.0, start.elapsed());
    let back = undo(Undo { op: Some(there.op.to_string()), ..Undo::default() }).await?;
    let after = client.digest().await?.0;
    println!(
        "undo: {count} operations of {author:?} in {first:.2?}, leaving {} places; back in {:.2?}, leaving {}",
        there.left.len(),
        start.elapsed() - first,
        back.left.len()
    );
    let held = there.files.iter().chain(&back.files).filter(|file| file.why.is_some());
    ensure!(
        !there.held && !back.held,
        "an undo is held: {:?}",
        Vec::from_iter(held.map(|it| (&it.path, it.why)))
    );
    ensure!(between.tree != before.tree, "the undo changed nothing");
    if after.tree != before.tree {
        let [old, new] = [contents(&then).await?, contents(client).await?];
        bail!(
            "these are not as before: {:?}",
            BTreeSet::from_iter(old.symmetric_difference(&new).map(|it| &it.0))
        );
    }
    ensure!(after.attribution == before.attribution, "the authors are not as before");
    Ok(())
}

async fn contents(client: &Client) -> Result<BTreeSet<(RepoPath, String)>> {
    let files = client.checkout(RepoPath::default()).try_concat().await?;
    Ok(files
        .into_iter()
        .map(|file| (file.entry.path.clone(), format!("{:?}", (file.entry, file.content))))
        .collect())
}
