use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use futures::TryStreamExt;
use ogv_client::{Bisection, Logged, Search, Snapshot, TreeToTest};
use ogv_core::api::OpKind;
use serde_json::json;

use super::log;
use crate::context::Context;
use crate::describe::count;
use crate::options::{MainArgs, NOW, at_cut};
use crate::tester::{Failure, RunArgs, Tester};

/// As in Git, a command exits with this if it cannot judge a tree.
const SKIP: i32 = 125;

/// Find the change that made a test fail
///
/// It runs the command on trees between two cuts, in a copy of its own, and saves nothing. A command that cannot judge
/// a tree exits with 125.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ogv bisect --good 2h src -- make check")]
pub struct Args {
    /// Where the test passes: a token, a tag, an operation or a time
    #[arg(long, value_name = "CUT")]
    good: String,
    /// Where it fails
    #[arg(long, value_name = "CUT", default_value = NOW)]
    bad: String,
    /// Try the changes within these first
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    on: MainArgs,
    #[command(flatten)]
    run: RunArgs,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (client, mut tester, mut tests) = (cx.connect_latest().await?, Tester::new(&args.run, 1, None)?, 0);
    args.on.require("bisect", cx)?;
    tester.echoes = true;
    let mut passes = async |tree| {
        tests += 1;
        Ok(match tester.test(Default::default(), tree).await? {
            Some(Failure { status: Some(SKIP), .. }) => None,
            failure => Some(failure.is_none()),
        })
    };
    let (good, bad) = (at_cut(&client, &args.good).await?, at_cut(&client, &args.bad).await?);
    let cut_passes =
        async |cut: &Snapshot| passes(TreeToTest { base: cut.clone(), changes: Default::default() }).await;
    let ends = Bisection::between([&good, &bad], &cx.paths(&args.paths)?, cut_passes).await?;
    let (acquitted, Bisection { good, bad, .. }) = (ends.acquit(passes).await?, ends);
    let between = bad.search_log(Search { since: Some(good.token()), ..Search::default() });
    let mut suspects: Vec<Logged> = between.try_collect().await?;
    suspects.retain(|op| !op.withdrawn && (!op.files.is_empty() || op.kind == OpKind::Publish));
    suspects.retain(|op| !acquitted.contains(&op.credit.op));
    let (good, bad) = (good.token().to_string(), bad.token().to_string());
    let operations = Vec::from_iter(suspects.iter().map(log::as_json));
    cx.print(&json!({"operations": operations, "good": good, "bad": bad, "tests": tests}), |out| {
        match suspects.len() {
            1 => writeln!(out, "The test fails from this change on:")?,
            all => writeln!(
                out,
                "The test fails after {} that could not be tested apart:",
                count(all, "change")
            )?,
        }
        suspects.iter().try_for_each(|op| log::write(out, op, true))?;
        Ok(writeln!(out, "See the lines with: ogv diff --from {good} --to {bad}")?)
    })
}
