//! Checks ogv against Git itself, on any repository:
//!
//! `cargo run --release -p ogv-git --example against_git -- REPO [trees] [blame] [export] [tags] [undo] [merges]`
//!
//! All but `merges` first import the repository into a server of their own. It fails if a tree differs.

mod blame;
mod merges;
mod oracle;
mod trees;
mod undo;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use ogv_client::{Home, Options};
use ogv_git::{Git, Import};
use ogv_server::testing::TestServer;

use crate::oracle::Oracle;

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let path = PathBuf::from(arguments.next().context("give the path of a Git repository")?);
    let checks = Vec::from_iter(arguments);
    let wants = |check: &str| checks.is_empty() || checks.iter().any(|each| each == check);
    let (git, oracle) = (Git::open(&path)?, Oracle(path));

    if ["trees", "blame", "export", "tags", "undo"].into_iter().any(wants) {
        let (server, home) = (TestServer::start().await?, tempfile::tempdir()?);
        let client =
            Home(home.path().into()).connect(&server.url, server.admin.clone(), Options::default()).await?;
        let (tip, start) = (git.resolve("HEAD")?, Instant::now());
        let done = ogv_git::import(&client, &git, &Import { tip, tags: wants("tags") }, |_, _| {}).await?;
        println!(
            "import: {} commits, {} of them exact, in {:.2?}",
            done.commits,
            done.exact,
            start.elapsed()
        );
        if wants("trees") {
            trees::sample(&client, &oracle).await?;
        }
        if wants("blame") {
            blame::compare(&client, &oracle).await?;
        }
        if wants("export") {
            trees::export(&client, &oracle).await?;
        }
        if wants("tags") {
            trees::tags(&client, &oracle).await?;
        }
        if wants("undo") {
            undo::there_and_back(&client).await?;
        }
    }
    if wants("merges") {
        merges::replay(&oracle)?;
    }
    Ok(())
}
