use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Result;
use ogv_client::Client;
use ogv_git::{Checkout, is_working_tree, rule_files};
use ogv_workdir::InGit;
use serde_json::json;

use crate::context::Context;
use crate::describe;
use crate::options::LabelArgs;
use crate::output::{follow, progress, style, warn_skipped};

/// Add a directory's files, as the base of a repository
///
/// Takes every file and link byte for byte, and names what it skips. It skips files that an ignore rule hides, and
/// those that are plainly secrets, unless Git or a working copy has them committed.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv import ~/src/project --url URL")]
pub struct Args {
    dir: PathBuf,
    /// Also take ignored files, and those that look like secrets
    #[arg(long)]
    ignored: bool,
    /// Why
    #[arg(short, long, default_value = "Import", allow_hyphen_values = true)]
    message: String,
    #[command(flatten)]
    labels: LabelArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = cx.connect_latest().await?.with_labels(args.labels.map());
    cx.require_main("import")?;
    let patience = cx.client_options().timeout;
    let ask_git = |directory: &Path| {
        let in_git =
            || Checkout::of(directory)?.map(|it| InGit::new(&it.committed, it.rule_files)).transpose();
        let in_ogv = || InGit::of_working_copy(directory, rule_files, patience);
        // The nearer of the two knows which files are meant to be shared.
        let real = directory.canonicalize()?;
        let nearest = real.ancestors().find(|above| is_working_tree(above) || above.join(".ogv").exists());
        let own = if nearest.is_some_and(|top| !is_working_tree(top)) { in_ogv()? } else { None };
        own.map_or_else(in_git, |own| Ok(Some(own)))
    };
    let ask_git = (!args.ignored).then_some(&ask_git as _);
    let (bar, request) =
        (progress("Importing"), ("import", std::path::absolute(&args.dir)?.into_os_string()));
    let importing = async |client: &Client| {
        ogv_workdir::import(client, &args.dir, ask_git, rule_files, &args.message, &follow(&bar)).await
    };
    let imported = cx.repeatable(&client, &request, importing).await?;
    drop(bar);
    let op = imported.landed.op;
    if imported.landed.held {
        return cx.print_landed(&imported.landed);
    }
    warn_skipped("skipped", &imported.skipped);
    let (token, skipped) = (client.token().to_string(), describe::skipped(&imported.skipped));
    cx.print(&json!({"files": imported.files, "token": token, "op": op, "skipped": skipped}), |out| {
        let op = out.palette.paint(style::ID, op.short());
        Ok(writeln!(out, "Imported {} as {op}", describe::count(imported.files, "file"))?)
    })
}
