use std::io::Write;

use anyhow::Result;
use ogv_ui::Ui;
use serde_json::json;

use crate::context::Context;
use crate::options::LabelArgs;
use crate::output::hint;

/// Serve a local web page: files and their authors, history, activity, conflicts and health
///
/// It listens on loopback, and prints a link that lets one browser in. Decisions made on the page are
/// signed by this process, with your key.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv ui\n  ogv ui --port 7400 --url URL")]
pub struct Args {
    /// The port to listen on [default: a free one]
    #[arg(long)]
    port: Option<u16>,
    #[command(flatten)]
    labels: LabelArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = cx.connect_latest().await?.with_labels(args.labels.map());
    let next_link = |link: &str| hint(format!("a browser has come in; for another, open {link}"));
    let ui = Ui::bind(args.port.unwrap_or(0), next_link).await?;
    let link = ui.link();
    cx.print(&json!({"url": link}), |out| Ok(writeln!(out, "Open {link}")?))?;
    if let Some(name) = cx.own_branch() {
        hint(format!("the page opens on main; {name} is under Branches"));
    }
    Ok(ui.serve(client).await?)
}
