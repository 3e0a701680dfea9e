use std::io::Write;

use anyhow::Result;
use ogv_client::{Leftover, Repair, Repaired};
use serde_json::json;

use crate::context::Context;
use crate::describe::{fixed_time, joined};
use crate::output::{Out, Safe, hint};

/// Stop a rogue key, and take back what it and the keys that it granted have done
///
/// For admins. It undoes their work on main, takes it off open branches, and reopens the branches that they closed. Work in
/// protected paths is undone on a branch, for review. It lists what it has left, and can be run again.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  ogv repair fixer\n  ogv repair 3b6a27bc --since 2026-01-31T09:00Z --yes"
)]
pub struct Args {
    /// A name, SPONSOR/NAME, or a public key or six or more of its first digits
    who: String,
    /// Only what it has done from this time on, and the keys that it has granted since
    #[arg(long, value_name = "TIME", value_parser = fixed_time)]
    since: Option<u64>,
    /// Do it; without this, it only lists what it would do
    #[arg(long)]
    yes: bool,
}

pub async fn run(Args { who, since, yes }: Args, cx: &Context) -> Result<()> {
    let (client, asked) = (cx.connect().await?, Repair { who, since, is_dry_run: !yes });
    let done = match yes {
        true => cx.repeatable(&client, &("repair", &asked.who), async |it| it.repair(&asked).await).await?,
        false => client.repair(&asked).await?,
    };
    let value = joined(json!(done), json!({"saved": yes, "token": client.token().to_string()}));
    cx.print(&value, |out| describe(out, &done, yes))?;
    if !yes && !cx.json {
        hint("nothing is done yet; add --yes");
    }
    Ok(())
}

fn describe(out: &mut Out, done: &Repaired, is_saved: bool) -> Result<()> {
    let mut row = |past, would, what: &str| {
        writeln!(out, "{} {}", if is_saved { past } else { would }, Safe::new(what))
    };
    for it in &done.revoked {
        row("Revoked", "Would revoke", &format!("{}, the key of {}", it.key.short(), it.name))?;
    }
    done.undone.iter().try_for_each(|it| row("Undid their work in", "Would undo their work in", it))?;
    done.undos.iter().try_for_each(|it| row("The undo is", "", &it.short()))?;
    let [past, would] = ["Took their work off the branch", "Would take their work off the branch"];
    done.removed_from.iter().try_for_each(|it| row(past, would, it))?;
    done.reopened.iter().try_for_each(|it| row("Reopened the branch", "Would reopen the branch", it))?;
    let [past, would] =
        ["For protected paths, review and submit the branch", "Would undo protected paths on the branch"];
    done.revert_branch.iter().try_for_each(|it| row(past, would, it))?;
    write_left(out, &done.left)
}

pub fn write_left(out: &mut Out, left: &[Leftover]) -> Result<()> {
    for Leftover { name, op, reason, .. } in left {
        let op = op.map(|op| format!(" ({})", op.short())).unwrap_or_default();
        writeln!(out, "Left: {}{op}: {}", Safe::new(name), Safe::new(reason))?;
    }
    Ok(())
}
