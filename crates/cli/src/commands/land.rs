use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::context::Context;
use crate::options::LabelArgs;
use crate::output::{Safe, follow, hint, progress, warn_skipped};

/// There is no `add`, so this many new files are named, for a stray one to be noticed.
const NAMED: usize = 8;

/// Sign the working copy's changes, and wait until they are saved
///
/// A contested edit is saved too: the command succeeds, and names the conflict. Your files are not touched.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv land -m 'Raise the limit'\n  ogv land -m 'Fix a typo' docs --label run=42"
)]
pub struct Args {
    /// Why
    #[arg(short, long, allow_hyphen_values = true)]
    message: String,
    /// Land only the changes here
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Also take the files there that an ignore rule hides
    #[arg(long, requires = "paths")]
    ignored: bool,
    #[command(flatten)]
    labels: LabelArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scopes = cx.paths(&args.paths)?;
    let mut copy = cx.working_copy().await?;
    copy.check_known(&scopes)?;
    let client = cx.connect_origin().await?.with_labels(args.labels.map());
    cx.resend(&client).await?;
    let landing =
        copy.land(&client, &scopes, args.ignored, &args.message, &follow(&progress("Landing"))).await?;
    warn_skipped("skipped", &landing.skipped);
    if !landing.added.is_empty() && !cx.json {
        let mut names =
            Vec::from_iter(landing.added.iter().take(NAMED).map(|path| Safe::new(&path.0).to_string()));
        names.extend(
            (landing.added.len() > NAMED).then(|| format!("and {} more", landing.added.len() - NAMED)),
        );
        hint(format!("new in the repository: {}", names.join(", ")));
    }
    match (landing.resent, landing.landed) {
        (Some(earlier), Some(mut landed)) => {
            hint(format!("the earlier land {} is confirmed too", earlier.op.short()));
            landed.conflicts.extend(earlier.conflicts);
            landed.conflicts.sort();
            landed.conflicts.dedup();
            landed.files.extend(earlier.files);
            landed.met.extend(earlier.met);
            cx.print_landed(&landed)
        }
        (Some(landed), None) | (None, Some(landed)) => cx.print_landed(&landed),
        (None, None) => {
            let nothing =
                json!({"op": null, "token": client.token().to_string(), "conflicts": [], "held": false});
            cx.print(&nothing, |out| Ok(writeln!(out, "Nothing to land")?))
        }
    }
}
