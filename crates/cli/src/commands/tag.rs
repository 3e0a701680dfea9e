use std::io::Write;

use anyhow::Result;
use ogv_client::Client;
use ogv_client::report::Credit;
use ogv_core::api::Tagged;
use ogv_core::{Token, fail};
use serde_json::json;

use crate::context::Context;
use crate::describe::{self, Who};
use crate::options::{BranchArgs, ReadArgs};
use crate::output::{Safe, style};

/// Name an exact set of operations, for good; or list the tags
///
/// In a working copy it names the tree that the copy has, and elsewhere the newest.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv tag v1.0\n  ogv cat README.md --at v1.0")]
pub struct Args {
    name: Option<String>,
    #[command(flatten)]
    on: BranchArgs,
    #[command(flatten)]
    cut: ReadArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let Some(name) = args.name else { return list(&cx.read(&args.cut).await?, cx).await };
    let client = cut_to_name(&name, &args.on, &args.cut, cx).await?;
    let request = ("tag", &name, client.branch_name(), client.is_exact().then(|| client.token()));
    let (ack, token) = cx.repeatable(&client, &request, async |client| client.tag(&name).await).await?;
    let token = token.text_on(client.branch_name());
    cx.print(&json!({"name": name, "op": ack.op, "token": token}), |out| {
        Ok(writeln!(out, "Tagged {} at {token}", Safe::new(&name))?)
    })
}

/// In a working copy, that is the copy's own cut unless another is given. A tag never moves, so this refuses if that
/// cut is not what the files have, or if the user may have meant the newest and that differs.
async fn cut_to_name(name: &str, on: &BranchArgs, cut: &ReadArgs, cx: &Context) -> Result<Client> {
    let client =
        if on.branch.is_some() { cx.read_everything(cut).await? } else { cx.read_whole_tree(cut).await? };
    // Another tag says itself whose tree it is.
    if let Some(at) = &cut.at
        && match at.parse::<Token>() {
            Ok(_) => Token::split_branch(at).1.is_some(),
            Err(_) => client.has_tag(at).await?,
        }
    {
        return Ok(client);
    }
    let client = on.aim(client, cx)?;
    if on.branch.is_some() {
        return Ok(client);
    }
    let given = cut.at.as_ref().and_then(|at| at.parse::<Token>().ok());
    if cx.session.client.get().is_none() || cut.is_given() && given.is_none() {
        return Ok(client);
    }
    let mut copy = cx.working_copy().await?;
    if given.as_ref().is_some_and(|given| given != copy.cut()) {
        return Ok(client);
    }
    let own = client.at(copy.cut().clone());
    // A repeat of a tag that was saved and not confirmed must succeed.
    if client.has_tag(name).await? {
        return Ok(own);
    }
    if let Some(path) = copy.first_difference(&own).await? {
        fail!(
            Invalid, "nothing is tagged, as this working copy does not have {path:?} as its cut does";
            "run `ogv sync`, test, and tag again"
        );
    }
    if given.is_some() {
        return Ok(own);
    }
    let survey = copy.survey(&[], false)?;
    if let Some(change) = copy.choose(survey)?.files.iter().find(|change| change.was.is_some()) {
        fail!(
            Invalid, "nothing is tagged, as your change to {:?} has not landed", change.path();
            "land it, or leave it out with `--at \"$(cat .ogv/token)\"`"
        );
    }
    if !copy.is_pinned()
        && let Some(path) = copy.first_difference(&client.snapshot().await?).await?
    {
        fail!(
            Invalid, "nothing is tagged, as {path:?} has changed since this working copy's last sync";
            "give `--at \"$(cat .ogv/token)\"` for the tree that you have, or `--at now` for the newest"
        );
    }
    Ok(own)
}

async fn list(client: &Client, cx: &Context) -> Result<()> {
    let tags = client.tags_with_tokens().await?;
    let authors = client.authors(Vec::from_iter(tags.iter().map(|(tagged, _)| tagged.author))).await?;
    let who = |tagged: &Tagged| Credit::new(tagged.op, authors.get(tagged.author), None, tagged.stamp);
    let as_json = |(each, token): &(Tagged, Option<String>)| {
        let author = who(each).author;
        json!({"name": each.tag.name, "op": each.op, "author": author, "stamp": each.stamp, "token": token})
    };
    cx.print(&json!({"tags": Vec::from_iter(tags.iter().map(as_json))}), |out| {
        for (tagged, _) in &tags {
            let name = out.palette.paint(style::BOLD, Safe::new(&tagged.tag.name));
            writeln!(out, "{name:20} {} {}", describe::time(tagged.stamp), Who(&who(tagged)))?;
        }
        Ok(())
    })
}
