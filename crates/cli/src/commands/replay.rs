use std::path::PathBuf;

use anyhow::Result;
use ogv_bundle::{Part, Reader};
use ogv_core::{Pack, Signed, Sums, fail};

use crate::context::Context;
use crate::output;

/// Compute the digests of bundles, with no server
///
/// It checks every signature and grant, and reduces each file by the plain definition. Several bundles of
/// one repository count as their union. Temporary files go to TMPDIR.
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
    let readers = readers(files)?;
    Ok((readers[0].genesis.clone(), readers.into_iter().flatten()))
}

/// Opens bundles that must be of one repository.
pub fn readers(files: &[PathBuf]) -> Result<Vec<Reader>> {
    let readers = files.iter().map(|file| Reader::open(file)).collect::<Result<Vec<_>, _>>()?;
    let genesis = readers[0].genesis.clone();
    if let Some(other) = readers.iter().position(|reader| reader.genesis.id != genesis.id) {
        let (first, other) = (files[0].display(), files[other].display());
        fail!(WrongRepository, "{first} and {other} are of different repositories; give them one at a time");
    }
    Ok(readers)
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
