use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use futures::StreamExt;
use ogv_bundle::Part;
use ogv_client::Client;
use ogv_core::{Cut, Signed, Sums, Token, fail};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::context::Context;
use crate::options::ReadArgs;

const PARTIAL_FORMAT: u8 = 1;

/// Replay everything, and compare with the cluster's digests
///
/// It downloads every operation, checks its signature and grant, and reduces each file by the plain
/// definition. Temporary files go to TMPDIR.
#[derive(clap::Args)]
#[command(after_help = "\
To split a large history among machines:
  ogv verify --at TOKEN --part 1/8 > 1.json     And so on, one part on each
  ogv verify --sum *.json --every-region")]
pub struct Args {
    #[command(flatten)]
    read: ReadArgs,
    /// Compare with each region, not only the nearest
    // It finds a region that has diverged. It is off because every region must then answer, and hash its files,
    // which was not measured by itself. Use it after a fault or an upgrade. See `journal/bundles-and-replay.md`.
    #[arg(long)]
    every_region: bool,
    /// Replay one share of the files and signatures, and print its sums
    #[arg(long, value_name = "I/N", requires = "at", conflicts_with = "every_region")]
    part: Option<Part>,
    /// Add up what every --part printed, and compare that
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["part", "at", "after"])]
    sum: Vec<PathBuf>,
}

#[derive(Serialize, Deserialize)]
struct Partial {
    format: u8,
    part: Part,
    token: String,
    sums: Sums,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (client, sums) = if args.sum.is_empty() {
        let client = cx.read_everything(&args.read).await?.snapshot().await?;
        let sums = replay(&client, args.part.unwrap_or(Part::WHOLE)).await?;
        (client, sums)
    } else {
        let (token, sums) = add_up(&args.sum)?;
        (cx.connect().await?.at(token), sums)
    };
    if let Some(part) = args.part {
        let partial =
            json!(Partial { format: PARTIAL_FORMAT, part, token: client.token().to_string(), sums });
        return cx.print(&partial, |out| Ok(writeln!(out, "{partial}")?));
    }
    let regions =
        if args.every_region { client.cluster().layout().layout.regions() } else { vec![client.region()] };
    let (replayed, token) = (sums.finish(), client.token());
    for region in regions {
        let (served, _) = client.digest_in(&region).await?;
        if served != replayed {
            fail!(
                Corrupt,
                "region {region} differs from a full replay at {token}: it has {}, and the replay {}; \
                 keep a bundle, and see `ogv cluster status`",
                json!(served),
                json!(replayed)
            );
        }
    }
    super::digest::print(&replayed, Some(&token), cx)
}

pub async fn replay(client: &Client, part: Part) -> Result<Sums> {
    let genesis = Signed::decode(client.cluster().layout().layout.genesis.clone())?;
    let (mut packs, runtime) = (client.packs(Cut::default()), tokio::runtime::Handle::current());
    super::replay::sums(genesis, std::iter::from_fn(move || runtime.block_on(packs.next())).fuse(), part)
        .await
}

fn add_up(files: &[PathBuf]) -> Result<(Token, Sums)> {
    let read = |file: &Path| -> Result<Partial> {
        let partial: Partial = serde_json::from_slice(&std::fs::read(file)?)?;
        if partial.format != PARTIAL_FORMAT {
            fail!(
                UnsupportedVersion,
                "it has format {}; use one release of ogv for all parts",
                partial.format
            );
        }
        Ok(partial)
    };
    let explained =
        |file: &PathBuf| read(file).with_context(|| format!("cannot read a part from {}", file.display()));
    let mut partials = files.iter().map(explained).collect::<Result<Vec<_>>>()?;
    partials.sort_by_key(|partial| partial.part);
    if !partials.iter().map(|partial| partial.part).eq(partials[0].part.siblings()) {
        let parts = Vec::from_iter(partials.iter().map(|partial| partial.part.to_string())).join(", ");
        fail!(Invalid, "the parts {parts} do not make a whole; give each part of one split once");
    }
    if partials.iter().any(|partial| partial.token != partials[0].token) {
        fail!(Invalid, "the parts were replayed at different cuts; give each the same --at");
    }
    let mut sums = Sums::default();
    partials.iter().for_each(|partial| sums.merge(&partial.sums));
    Ok((partials[0].token.parse()?, sums))
}
