//! Undoes the busiest author, and then that undo. The tree and its authors must be as before.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use ogv_client::{Client, Undo};

pub async fn there_and_back(client: &Client) -> Result<()> {
    let mut commits = BTreeMap::<_, usize>::new();
    for record in ogv_git::records(client).await? {
        *commits.entry(record.summary.vouched).or_default() += 1;
    }
    let (author, count) =
        commits.into_iter().max_by_key(|(_, count)| *count).context("nothing is imported")?;
    let (before, start) = (client.digest().await?.0, Instant::now());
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
    ensure!(!there.held && !back.held && between.tree != before.tree, "an undo did not land");
    ensure!(after.tree == before.tree, "the tree is not as before");
    ensure!(after.attribution == before.attribution, "the authors are not as before");
    Ok(())
}
