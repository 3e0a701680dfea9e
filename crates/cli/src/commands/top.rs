use std::io::Write;

use anyhow::Result;
use futures::future::try_join;
use ogv_client::report::Credit;
use ogv_client::{Busiest, BusyKey, Contested};
use serde_json::json;

use crate::context::Context;
use crate::describe::{Who, parse_time};
use crate::output::{Out, Safe, style};

/// Name the busiest keys, and the files with the most open conflicts
///
/// It counts operations on main and on branches. At a high rate it counts only the newest 20,000, and says how long those took.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv top\n  ogv top --since 1h -n 30")]
pub struct Args {
    /// Count from this time on: an age such as 2h, or a date such as 2026-01-31
    #[arg(long, value_name = "TIME", value_parser = parse_time, default_value = "1m")]
    since: u64,
    /// List so many keys, and so many files
    #[arg(short = 'n', long, value_name = "N", default_value_t = 10)]
    limit: usize,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let client = cx.connect_latest().await?;
    let (mut busiest, mut contested) = try_join(client.busiest(args.since), client.most_contested()).await?;
    let left_out = [busiest.keys.len(), contested.files.len()].map(|all| all.saturating_sub(args.limit));
    busiest.keys.truncate(args.limit);
    contested.files.truncate(args.limit);
    let keys = busiest.keys.iter().map(|BusyKey { author, operations, on_branches }| {
        json!({
            "key": author.grant.key, "author": author.grant.name, "kind": author.grant.kind, "sponsor": author.sponsor,
            "operations": operations, "on_branches": on_branches,
        })
    });
    let files = contested.files.iter().map(|(path, open)| json!({"path": path.to_string(), "open": open}));
    let value = json!({
        "seconds": busiest.seconds, "operations": busiest.operations, "keys": Vec::from_iter(keys), "more_keys": left_out[0],
        "conflicts": {
            "open": contested.open, "exact": contested.is_exact, "files": Vec::from_iter(files), "more_files": left_out[1],
        },
    });
    cx.print(&value, |out| {
        write_keys(out, &busiest)?;
        write_rest(out, left_out[0])?;
        write_files(out, &contested)?;
        write_rest(out, left_out[1])
    })
}

fn write_keys(out: &mut Out, Busiest { operations, seconds, keys }: &Busiest) -> Result<()> {
    writeln!(out, "Operations in the last {seconds:.1} s: {operations}")?;
    for BusyKey { author, operations, on_branches } in keys {
        let (key, credit) = (author.grant.key.short(), Credit::new(author.id, author, None, 0));
        let (key, who) = (out.palette.paint(style::ID, key), out.palette.paint(style::NAME, Who(&credit)));
        let aside = if *on_branches > 0 { format!(", {on_branches} on branches") } else { String::new() };
        writeln!(out, "{operations:>7}  {key}  {who}{aside}")?;
    }
    Ok(())
}

fn write_files(out: &mut Out, Contested { is_exact, open, files }: &Contested) -> Result<()> {
    writeln!(out, "\nOpen conflicts{}: {open}", if *is_exact { "" } else { ", estimated" })?;
    files.iter().try_for_each(|(path, open)| Ok(writeln!(out, "{open:>7}  {}", Safe::new(&path.0))?))
}

fn write_rest(out: &mut Out, left_out: usize) -> Result<()> {
    if left_out > 0 {
        writeln!(out, "{:7}  and {left_out} more", "")?;
    }
    Ok(())
}
