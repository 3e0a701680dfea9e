use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::TryFutureExt;
use ogv_client::{Client, Queue, QueueJob, QueueRound};
use ogv_core::fail;
use serde_json::json;
use tokio::time::sleep;

use crate::context::Context;
use crate::output::{self, Safe};
use crate::tester::{Asked, TestArgs, check_name};

/// The pause after a round that found nothing to do, or could not reach the cluster.
const PAUSE: Duration = Duration::from_millis(500);

/// Test approved branches in batches, and merge those that pass
///
/// A branch that is at fault gets a failed test, and waits until it changes or is approved again. The queue can be
/// killed at any time, and several can run at once.
#[derive(clap::Args)]
#[command(
    after_help = "\
Examples:
  ogv queue src --as unit --jobs 8 -- make check
  ogv queue --test unit='make check' --test docs='make docs'",
    mut_arg("test", |it| it.required(false).required_unless_present("tests")),
    mut_arg("command", |it| it.required(false).required_unless_present("tests"))
)]
pub struct Args {
    /// Take only the branches that change something within these [default: the whole tree]
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Take only the branches whose names start with this
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// Run so many tests at once, each in a copy of its own, to find a branch at fault sooner
    // It gains rounds in the search of a failed batch, which was not measured by itself. It is off because tests that
    // share a port or a file would fail each other. Use it if they do not. See `journal/the-gate-and-the-queue.md`.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: u16,
    /// A test's name and its shell command, in place of --as and a program. Repeat it to run several in turn.
    #[arg(long = "test", value_name = "TEST=COMMAND", value_parser = named, conflicts_with_all = ["test", "command"])]
    tests: Vec<(String, String)>,
    /// End once no branch is ready
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    test: TestArgs,
}

fn named(text: &str) -> Result<(String, String)> {
    match text.split_once('=').filter(|(_, script)| !script.trim().is_empty()) {
        Some((name, script)) => Ok(check_name(name).map(|()| (name.into(), script.into()))?),
        None => bail!("write a name and a command, as in unit='make check'"),
    }
}

/// What has happened since the last report.
#[derive(Default)]
struct News {
    rounds: Vec<QueueRound>,
    waiting: BTreeMap<String, String>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let scripts = BTreeMap::from_iter(args.tests.iter().cloned());
    if scripts.len() < args.tests.len() {
        fail!(Malformed, "two tests have one name"; "name each otherwise, or join their commands with `&&`");
    }
    let client = cx.connect().await?;
    let tester = args.test.tester(
        args.jobs.into(),
        &Vec::from_iter(scripts.values().map(String::as_str)),
        client.own_key(),
        cx,
    )?;
    let scopes = if args.paths.is_empty() { vec![Default::default()] } else { cx.paths(&args.paths)? };
    let (mut queue, mut news) = (Queue::new(&client, scopes, &args.test.test), News::default());
    (queue.jobs, queue.prefix) = (args.jobs.into(), args.prefix.unwrap_or_default());
    if !scripts.is_empty() {
        queue.tests = args.tests.into_iter().map(|(name, _)| name).collect();
    }
    let test = |job: QueueJob, tree| {
        let script = scripts.get(&job.test).map(String::as_str);
        tester.test(Asked { job, script }, tree).map_ok(|it| Some(it?.why))
    };
    loop {
        let round = match queue.round(test).await {
            Err(error) if error.retryable() && !args.once => {
                output::warn(&format!("{}; trying again", error.message));
                sleep(PAUSE).await;
                continue;
            }
            round => round?,
        };
        let (is_idle, is_last) = (round.is_idle, round.is_idle && args.once);
        news.rounds.extend((round.merged.is_some() || round.failed.is_some()).then_some(round));
        if is_last || !(args.once && cx.json) {
            news.report(&queue, &client, (is_idle, is_last), cx)?;
        }
        if is_last {
            return Ok(());
        } else if is_idle {
            sleep(PAUSE).await;
        }
    }
}

impl News {
    /// While it is busy, a branch may only be waiting for its turn.
    fn report(
        &mut self,
        queue: &Queue,
        client: &Client,
        (is_idle, is_last): (bool, bool),
        cx: &Context,
    ) -> Result<()> {
        let (rounds, before) = (std::mem::take(&mut self.rounds), self.waiting.clone());
        if is_idle {
            self.waiting = queue.waiting().map(|(name, why)| (name.into(), why.into())).collect();
        }
        if rounds.is_empty() && self.waiting == before && !is_last {
            return Ok(());
        }
        let merged = || {
            rounds
                .iter()
                .flat_map(|it| &it.merged)
                .flat_map(|(op, names)| names.iter().map(move |name| (name, op)))
        };
        let failed = || rounds.iter().filter_map(|it| it.failed.as_ref().zip(it.failed_test.as_ref()));
        let value = json!({
            "merged": Vec::from_iter(merged().map(|(name, op)| json!({"name": name, "op": op}))),
            "failed": Vec::from_iter(failed().map(|((name, why), test)| json!({"name": name, "test": test, "message": why}))),
            "waiting": Vec::from_iter(queue.waiting().map(|(name, why)| json!({"name": name, "message": why}))),
            "token": client.token().to_string(),
        });
        cx.print(&value, |out| {
            for (name, op) in merged() {
                writeln!(out, "Merged {name}, in {}.", op.short())?;
            }
            for ((name, why), test) in failed() {
                let test = if queue.tests.len() > 1 { format!(" in {test}") } else { String::new() };
                writeln!(out, "Failed {name}{}: {}", Safe::new(&test), Safe::lines(why))?;
            }
            for (name, why) in self.waiting.iter().filter(|(name, why)| before.get(*name) != Some(why)) {
                writeln!(out, "Waiting {name}: {}.", Safe::new(why))?;
            }
            Ok(if is_last { writeln!(out, "No more branches are ready.") } else { Ok(()) }?)
        })
    }
}
