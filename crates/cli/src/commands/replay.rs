use std::path::PathBuf;

use anyhow::Result;
use ogv_bundle::{Chain, Part};
use ogv_core::{Pack, Signed, Sums};

use crate::context::Context;
use crate::output;

/// Compute the digests of bundles, with no server
///
/// It checks every signature and grant, and reduces each file by the plain definition. Several bundles of
/// one repository count as their union, and one that was made with --base needs its whole chain. Temporary files go to TMPDIR.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv replay backup.bundle")]
pub struct Args {
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (genesis, packs) = open(&args.files)?;
    super::digest::print(&sums(genesis, packs, Part::WHOLE).await?.finish(), None, cx)
}

/// The genesis that the bundles share, and the packs of one after another.
pub fn open(files: &[PathBuf]) -> Result<(Signed, impl Iterator<Item = ogv_core::Result<Pack>> + use<>)> {
    let chain = Chain::open(files)?;
    Ok((chain.genesis.clone(), chain.packs()))
}

pub async fn sums(
    genesis: Signed,
    packs: impl Iterator<Item = ogv_core::Result<Pack>> + Send + 'static,
    part: Part,
) -> Result<Sums> {
    let bar = output::progress("Replaying operations");
    let counted = packs.inspect(move |pack| bar.inc(pack.as_ref().map_or(0, |pack| pack.ops.len() as u64)));
    Ok(tokio::task::spawn_blocking(move || ogv_bundle::replay(&genesis, counted, part)).await??)
}
