use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Mutex;

use anyhow::Result;
use ogv_core::Placement;
use ogv_sim::{Cast, Counts, Run};
use rayon::prelude::*;
use serde_json::json;

use crate::commands::cluster::placements;
use crate::context::Context;
use crate::output;

/// The failures that are printed with their reasons.
const SHOWN: usize = 10;

/// Run the fault simulator
///
/// Each run puts real nodes and clients on a simulated clock, disk and network, breaks things, heals them,
/// and checks the promises. A seed replays its run exactly. A single run prints its faults.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  ogv sim --runs 10000\n  ogv sim --seed 4711")]
pub struct Args {
    /// The seed of the first run; the others count up from it [default: 0]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// How many seeds to run, on all cores [default: 1 with --seed, or else 200]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    runs: Option<u64>,
    /// Who works [default: each in turn, for every seed]
    #[arg(long)]
    cast: Option<Cast>,
    /// Pass over the seeds that have another placement
    #[arg(long, value_parser = placements())]
    placement: Option<Placement>,
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let (first, runs) =
        (args.seed.unwrap_or(0), args.runs.unwrap_or(if args.seed.is_some() { 1 } else { 200 }));
    let casts = args.cast.map_or(Cast::ALL.into(), |cast| vec![cast]);
    let (bar, counts) = (output::progress("Simulating"), Mutex::new(Counts::default()));
    bar.set_length(runs);
    let play = |seed| {
        let played = Vec::from_iter(casts.iter().map(|&cast| (seed, ogv_sim::run(seed, cast))));
        played.iter().for_each(|(_, run)| counts.lock().expect("nothing panics under it").merge(&run.counts));
        bar.inc(1);
        played.into_iter().filter(|(_, run)| runs == 1 || run.broken.is_some())
    };
    // A run makes runtimes of its own, so it needs a thread that is in none: one of Rayon's.
    let seeds = (0..).map(|run| first.wrapping_add(run));
    let seeds = seeds.filter(|&seed| args.placement.is_none_or(|it| it == ogv_sim::placement(seed)));
    let simulate = || seeds.take(runs as usize).par_bridge().flat_map_iter(play).collect();
    let mut kept: Vec<(u64, Run)> = rayon::scope(|_| simulate());
    kept.sort_by_key(|(seed, _)| *seed);
    drop(bar);
    let Counts(counts) = counts.into_inner()?;
    let failed: Vec<(u64, &String)> =
        kept.iter().filter_map(|(seed, run)| Some((*seed, run.broken.as_ref()?))).collect();
    let seeds = BTreeSet::from_iter(failed.iter().map(|(seed, _)| *seed));
    cx.print(&json!({ "runs": runs, "failed": seeds.len(), "seeds": seeds, "counts": counts }), |out| {
        for (_, run) in kept.iter().filter(|_| runs == 1) {
            let Run { acknowledged, reads_checked, trace, .. } = run;
            writeln!(out, "{}", run.story.join("\n"))?;
            writeln!(out, "{acknowledged} acknowledgements, {reads_checked} reads, trace {trace:016x}\n")?;
        }
        for (what, count) in &counts {
            writeln!(out, "{count:9} {what}")?;
        }
        for (seed, reason) in failed.iter().take(SHOWN) {
            writeln!(out, "seed {seed}: {reason}")?;
        }
        Ok(writeln!(out, "{} of {runs} seeds kept the promises", runs - seeds.len() as u64)?)
    })?;
    if let Some(seed) = seeds.first() {
        // The report above is the one result, so no error is printed beside it.
        output::hint(format!("seed {seed} broke a promise; replay it with `ogv sim --seed {seed}`"));
        std::process::exit(1);
    }
    Ok(())
}
