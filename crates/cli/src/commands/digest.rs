use std::io::Write;

use anyhow::Result;
use ogv_core::{Digests, Token};
use serde_json::json;

use crate::context::Context;
use crate::options::{MainArgs, ReadArgs};

/// Show the four digests and the count of operations
///
/// The region of the node that you name computes them, unless one of its nodes is down or behind.
/// Replicas that hold the same operations agree on all.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv digest --at v1.0 --url URL_OF_ANOTHER_REGION")]
pub struct Args {
    #[command(flatten)]
    read: ReadArgs,
    #[command(flatten)]
    main: MainArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = cx.connect().await?;
    args.main.require("digest", cx)?;
    let (digests, token) = cx.at_pin(client, &args.read).await?.digest().await?;
    print(&digests, Some(&token), cx)
}

pub fn print(digests: &Digests, token: Option<&Token>, cx: &Context) -> Result<()> {
    let mut value = json!(digests);
    if let Some(token) = token {
        value["token"] = token.to_string().into();
    }
    cx.print(&value, |out| {
        for (name, field) in value.as_object().into_iter().flatten() {
            writeln!(out, "{name:12} {}", field.to_string().trim_matches('"'))?;
        }
        Ok(())
    })
}
