use std::io::Write;

use anyhow::Result;
use rayon::prelude::*;
use serde_json::json;

use crate::context::Context;
use crate::output;

/// The failures that are printed with their reasons.
const SHOWN: usize = 10;

/// Run the fault simulator
///
/// Each run puts real nodes and clients on a simulated clock, disk and network, breaks things, heals them,
/// and checks the five promises. A seed replays its run exactly. A single run prints its faults.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv sim --runs 10000\n  ogv sim --seed 4711")]
pub struct Args {
    /// The seed of the first run; the others count up from it [default: 0]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// How many seeds to run, on all cores [default: 1 with --seed, or else 200]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    runs: Option<u64>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (first, runs) =
        (args.seed.unwrap_or(0), args.runs.unwrap_or(if args.seed.is_some() { 1 } else { 200 }));
    let bar = output::progress("Simulating");
    bar.set_length(runs);
    // A run makes runtimes of its own, so it needs a thread that is in none: one of Rayon's.
    let simulate = move || {
        let outcomes = (0..runs)
            .into_par_iter()
            .map(|run| first.wrapping_add(run))
            .map(|seed| (seed, ogv_sim::run(seed)));
        outcomes
            .inspect(|_| bar.inc(1))
            .filter(|(_, run)| runs == 1 || run.broken.is_some())
            .collect::<Vec<_>>()
    };
    let kept = tokio::task::spawn_blocking(move || rayon::scope(|_| simulate())).await?;
    let failed: Vec<(u64, &String)> =
        kept.iter().filter_map(|(seed, run)| Some((*seed, run.broken.as_ref()?))).collect();
    let seeds: Vec<u64> = failed.iter().map(|(seed, _)| *seed).collect();
    cx.print(&json!({ "runs": runs, "failed": failed.len(), "seeds": seeds }), |out| {
        if let (1, [(_, run)]) = (runs, &kept[..]) {
            writeln!(out, "{}", run.story.join("\n"))?;
            writeln!(
                out,
                "{} acknowledgements, {} reads, trace {:016x}",
                run.acknowledged, run.reads_checked, run.trace
            )?;
        }
        for (seed, reason) in failed.iter().take(SHOWN) {
            writeln!(out, "seed {seed}: {reason}")?;
        }
        Ok(writeln!(out, "{} of {runs} runs kept the promises", runs - failed.len() as u64)?)
    })?;
    if let Some(seed) = seeds.first() {
        // The report above is the one result, so no error is printed beside it.
        output::hint(format!("seed {seed} broke a promise; replay it with `ogv sim --seed {seed}`"));
        std::process::exit(1);
    }
    Ok(())
}
