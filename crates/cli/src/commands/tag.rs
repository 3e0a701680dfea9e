use std::io::Write;

use anyhow::Result;
use ogv_client::Client;
use ogv_client::report::Credit;
use ogv_core::api::Tagged;
use serde_json::json;

use crate::context::Context;
use crate::describe::{self, Who};
use crate::options::ReadArgs;
use crate::output::{Safe, style};

/// Name an exact set of operations, for good; or list the tags
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv tag v1.0\n  ogv cat README.md --at v1.0")]
pub struct Args {
    name: Option<String>,
    #[command(flatten)]
    cut: ReadArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let Some(name) = args.name else { return list(&cx.read(&args.cut).await?, cx).await };
    let client = cx.read_everything(&args.cut).await?;
    let (ack, token) = cx
        .repeatable(&client, &("tag", &name, client.is_exact().then(|| client.token())), async |client| {
            client.tag(&name).await
        })
        .await?;
    cx.print(&json!({"name": name, "op": ack.op, "token": token.to_string()}), |out| {
        Ok(writeln!(out, "Tagged {} at {token}", Safe::new(&name))?)
    })
}

async fn list(client: &Client, cx: &Context) -> Result<()> {
    let tags = client.tags().await?;
    let authors = client.authors(Vec::from_iter(tags.iter().map(|tagged| tagged.author))).await?;
    let who = |tagged: &Tagged| Credit::new(tagged.op, authors.get(tagged.author), None, tagged.stamp);
    let as_json = |each: &Tagged| {
        let (author, token) = (who(each).author, each.is_here.then(|| each.token.to_string()));
        json!({"name": each.tag.name, "op": each.op, "author": author, "stamp": each.stamp, "token": token})
    };
    cx.print(&json!({"tags": Vec::from_iter(tags.iter().map(as_json))}), |out| {
        for tagged in &tags {
            let name = out.palette.paint(style::BOLD, Safe::new(&tagged.tag.name));
            writeln!(out, "{name:20} {} {}", describe::time(tagged.stamp), Who(&who(tagged)))?;
        }
        Ok(())
    })
}
