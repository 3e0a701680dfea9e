use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use ogv_client::{Client, ProtectionRule};
use ogv_core::branch::Protect;
use ogv_core::{PublicKey, RepoPath, fail};
use serde_json::json;

use crate::context::Context;
use crate::describe::count;
use crate::output::Safe;

/// Let some paths change only through reviewed or tested branches; or list the rules
///
/// The nodes enforce a rule against every key, an admin's too. Only an admin can make or end one. A new rule takes the
/// place of the old one for the same path.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  ogv protect
  ogv protect src --approvals 1 --test unit --tester ci
  ogv protect src --off")]
pub struct Args {
    /// Files and directories; the root protects the whole tree
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// How many reviewers must approve [default: 1]
    #[arg(long, value_name = "N", requires = "paths")]
    approvals: Option<u32>,
    /// Count only the reviews of these, each a name or a key [default: of anyone who may write the paths]
    #[arg(long = "reviewer", value_name = "WHO", requires = "paths")]
    reviewers: Vec<String>,
    /// A test that must pass, by the name that `--as` gives it
    #[arg(long = "test", value_name = "NAME", requires = "paths")]
    tests: Vec<String>,
    /// Count the tests of these, besides those of admins
    #[arg(long = "tester", value_name = "WHO", requires = "tests")]
    testers: Vec<String>,
    /// End the rules for these paths
    #[arg(long, requires = "paths", conflicts_with_all = ["approvals", "reviewers", "tests"])]
    off: bool,
    /// Why
    #[arg(short, long, requires = "paths")]
    message: Option<String>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (paths, message) = (cx.paths(&args.paths)?, args.message.unwrap_or_default());
    let client = cx.connect_latest().await?;
    let rules = if args.off {
        cx.repeatable(&client, &("unprotect", &paths), async |client| {
            client.finish(client.unprotect(&paths, &message).await?, client.protection_rules()).await
        })
        .await?
    } else if !paths.is_empty() {
        let (reviewers, testers) =
            (keys_of(&client, &args.reviewers).await?, keys_of(&client, &args.testers).await?);
        let (approvals, tests) = (args.approvals.unwrap_or(1), args.tests);
        let rule = Protect { paths, approvals, reviewers, tests, testers, ..Protect::default() };
        let rest = async {
            for path in &rule.paths {
                crate::session::hint_if_absent(&client, path).await?;
            }
            client.protection_rules().await
        };
        cx.repeatable(&client, &("protect", &rule), async |it| {
            it.finish(it.protect(rule.clone(), &message).await?, rest).await
        })
        .await?
    } else {
        client.protection_rules().await?
    };
    let as_json = |ProtectionRule { op, paths, approvals, reviewers, tests, testers }: &ProtectionRule| {
        let paths = Vec::from_iter(paths.iter().map(ToString::to_string));
        json!({"op": op, "paths": paths, "approvals": approvals, "reviewers": reviewers, "tests": tests, "testers": testers})
    };
    let value =
        json!({"rules": Vec::from_iter(rules.iter().map(as_json)), "token": client.token().to_string()});
    cx.print(&value, |out| {
        rules.iter().try_for_each(|rule| writeln!(out, "{}", Safe::new(&in_words(rule))))?;
        if rules.is_empty() {
            writeln!(out, "No path is protected")?;
        }
        Ok(())
    })
}

async fn keys_of(client: &Client, named: &[String]) -> Result<Vec<PublicKey>> {
    let mut keys = Vec::new();
    for who in named {
        let found = Vec::from_iter(client.who(who).await?.into_iter().filter(|it| !it.revoked));
        match found.first().map(|it| it.grant.key) {
            None => fail!(Invalid, "the key of {who:?} is revoked"; "name another"),
            // Each key of a rule has a voice of its own.
            Some(key) if found.iter().any(|it| it.grant.key != key) => {
                fail!(Ambiguous, "{who:?} has several keys"; "give one of those that `ogv key list` shows")
            }
            Some(key) => keys.push(key),
        }
    }
    Ok(keys)
}

fn in_words(rule: &ProtectionRule) -> String {
    let path = |it: &RepoPath| if it.0.is_empty() { "the whole tree".into() } else { it.to_string() };
    let mut words = format!(
        "{}: {}",
        Vec::from_iter(rule.paths.iter().map(path)).join(", "),
        count(rule.approvals as usize, "approval")
    );
    if !rule.reviewers.is_empty() {
        words += &format!(" from {}", rule.reviewers.join(" or "));
    }
    if !rule.tests.is_empty() {
        let testers = Vec::from_iter(rule.testers.iter().map(String::as_str).chain(["an admin"]));
        words += &format!("; must pass {}, run by {}", rule.tests.join(" and "), testers.join(" or "));
    }
    words
}
