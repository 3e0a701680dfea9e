//! `ogv bench`

use std::fs::{self, File};
use std::io::{IsTerminal, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context as _, Result, bail};
use ogv_bench::{Backlog, Kind, Questions, Summary, Watcher};
use ogv_bench::{Bench, Beside, Count, Event, Figures, Options, Percentiles, Record, Shape, Share};
use ogv_bundle::Part;
use serde_json::json;

use crate::context::Context;
use crate::output::{self, Out, Safe, style};

/// Run a load of agents against a repository, and check every answer
///
/// It grants its own keys and adds files under bench/ and bench-hot/, and history is never removed:
/// use a repository made for the purpose. It fails if any answer was wrong.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  ogv bench                                      Find the highest rate that holds
  ogv bench --rate 5000 --seconds 30 --json
  ogv bench --shape fleet --rate 5000 --seconds 60
  ogv bench --rate 3000 --hot-agents 300 --hot-rate 1000
  ogv bench --rate 30000 --region east --part 1/5 --start-at 1800000000 --report east-1.jsonl
  ogv bench --merge *.jsonl --round-trips 60,100,150 --window 600..660")]
pub struct Args {
    /// Operations due each second, over all parts [default: the highest that holds]
    #[arg(long, value_name = "N")]
    rate: Option<f64>,
    /// How long the load lasts [default: 10, or 2 for each step of a search]
    #[arg(long, value_name = "S")]
    seconds: Option<u32>,
    /// Files in the tree [default: 10000]
    #[arg(long, value_name = "N")]
    files: Option<u32>,
    /// Clients, each with its own key [default: 9420 for each 30000 of the rate, and at least 64]
    #[arg(long, value_name = "N")]
    clients: Option<u32>,
    /// Chooses the arrivals, the popular files and the edits
    #[arg(long, value_name = "N", default_value = "1")]
    seed: u64,
    /// How many of the clients work on the hot file [default: 300 of 9420]
    #[arg(long, value_name = "N")]
    hot_agents: Option<u32>,
    /// How much of the rate goes to the hot file [default: a thirtieth]
    #[arg(long, value_name = "N")]
    hot_rate: Option<f64>,
    /// In a fleet, the share of changes to several files that also edit the lock file [default: 0.1]
    #[arg(long, value_name = "SHARE")]
    lock_share: Option<f64>,
    /// The most operations that a client has in hand, while arrivals find no client free [default: 3]
    #[arg(long, value_name = "N")]
    in_flight: Option<u32>,
    /// With --shape simple, give every file this many lines [default: uneven sizes]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=30_000))]
    file_lines: Option<u32>,
    /// The kind of load
    #[arg(long, default_value = "peak")]
    shape: Shape,
    /// Do large or uneven work as well, through the middle half of the run
    #[arg(long, value_name = "WORK")]
    beside: Option<Beside>,
    /// Files in a reformat or a move [default: one in 25]
    #[arg(long, value_name = "N", requires = "beside")]
    beside_files: Option<u32>,
    /// Leave out the final comparison of the regions' digests and of the count of operations
    // It spares each region the hashing of all changed files. It is off because a diverged region would go unseen.
    // Use it for a profile, or for a load that something else checks. See `journal/full-run.md`.
    #[arg(long)]
    no_digests: bool,
    /// Give the figures for this stretch too, in seconds from the start; may be repeated
    #[arg(long, value_name = "FROM..TO", value_parser = window)]
    window: Vec<Range<u32>>,
    /// Give times beyond each region's nearest round trip, from those between regions 1-2, 1-3, 2-3 and so on
    #[arg(long, value_delimiter = ',', value_name = "MS,...")]
    round_trips: Vec<u32>,
    /// Run only this part of the clients, counted from 1
    #[arg(long, value_name = "I/N", default_value = "1/1", help_heading = SPLIT)]
    part: Part,
    /// Run only the clients of this region; --part then divides those
    #[arg(long, value_name = "NAME", help_heading = SPLIT)]
    region: Option<String>,
    /// Begin the load at this time, in seconds since 1970
    #[arg(long, value_name = "UNIX_TIME", help_heading = SPLIT)]
    start_at: Option<u32>,
    /// Only grant this part's keys and import its files
    #[arg(long, help_heading = SPLIT)]
    setup_only: bool,
    /// Write this part's counts and times to a file, as the run goes on
    #[arg(long, value_name = "FILE", help_heading = SPLIT)]
    report: Option<PathBuf>,
    /// Add up the reports of a run, finished or not, and run nothing
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["rate", "setup_only", "report"], help_heading = SPLIT)]
    merge: Vec<PathBuf>,
}

const SPLIT: &str = "Over several machines";

fn window(text: &str) -> Result<Range<u32>> {
    match text.split_once("..").map(|(from, to)| (from.parse(), to.parse())) {
        Some((Ok(from), Ok(to))) if from < to => Ok(from..to),
        _ => bail!("write a window as FROM..TO, in seconds, such as 600..660"),
    }
}

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let questions = Questions { windows: args.window, round_trips: args.round_trips };
    if !args.merge.is_empty() {
        let read = |file| Result::<_>::Ok(Record::parse(&fs::read(file)?)?);
        let records = args.merge.iter().map(|file| read(file).with_context(|| format!("reading {file:?}")));
        return conclude(&Summary::of(&records.collect::<Result<Vec<_>>>()?, &questions)?, cx);
    }
    let Args { shape, seconds, files, clients, hot_agents, hot_rate, seed, beside, beside_files, .. } = args;
    let in_flight = args.in_flight;
    let options = Options {
        shape,
        seconds,
        files,
        clients,
        hot_agents,
        hot_rate,
        file_lines: args.file_lines,
        lock_share: args.lock_share,
        in_flight,
        seed,
        beside,
        beside_files,
    };
    let (part, parts) = args.part.place();
    let share = Share { region: args.region, part, parts };
    let searches = args.rate.is_none() && shape != Shape::Simple && !args.setup_only;
    if searches && (share != Share::default() || args.start_at.is_some() || args.report.is_some()) {
        bail!("a run in parts, or with a report, needs a fixed rate; give --rate");
    }
    if searches && !(questions.windows.is_empty() && questions.round_trips.is_empty()) {
        bail!("--window and --round-trips need a fixed rate; give --rate");
    }
    if shape == Shape::Simple && args.rate.is_some() {
        bail!("simple writers never pause, so they have no rate; leave out --rate");
    }
    let load = options.load(args.rate.unwrap_or(hot_rate.unwrap_or(0.0).max(1000.0)), 10)?;
    let sponsor = cx.connect().await?;
    questions.check(load.seconds, sponsor.cluster().layout().layout.regions().len())?;
    let url = cx.repository_url()?.into();
    let bench = Bench { sponsor, url, share, digests: !args.no_digests, watcher: watcher() };
    if args.setup_only {
        bench.set_up(&load).await?;
        drop(bench);
        return cx
            .print(&json!({"load": load}), |out| Ok(writeln!(out, "This part's keys and files are in.")?));
    }
    let summary = if searches {
        bench.search(&options).await?
    } else {
        let report =
            args.report.map(|file| File::create(&file).with_context(|| format!("creating {file:?}")));
        let start = args.start_at.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds.into()));
        Summary::of(&[bench.run(&load, start, report.transpose()?).await?], &questions)?
    };
    drop(bench);
    conclude(&summary, cx)
}

fn watcher() -> Watcher {
    let bar = output::progress("connecting");
    Arc::new(move |event| {
        let (message, done, total) = match event {
            Event::Stage(doing) => (doing.into(), 0, 0),
            Event::Importing { done, total } => ("importing".into(), done, total),
            Event::Running { load, moment } => {
                let message = format!("{:.0} a second, p99 {:.0} ms", moment.landed_per_s, moment.p99_ms);
                (message, moment.second.into(), load.seconds.into())
            }
            Event::Tried(step) if std::io::stderr().is_terminal() => {
                let verdict = if step.held { "held" } else { "did not hold" };
                return bar
                    .println(format!("{:.0} a second {verdict}: p99 {:.0} ms", step.rate, step.p99_ms));
            }
            Event::Tried(_) => return,
        };
        bar.set_message(message);
        bar.set_length(total);
        bar.set_position(done);
    })
}

fn conclude(summary: &Summary, cx: &Context) -> Result<()> {
    cx.print(summary, |out| show(summary, out))?;
    if summary.whole.wrong > 0 {
        // The figures are this command's one JSON value, so the failure is not reported as another.
        output::to_stderr(style::BAD, "error", format!("{} answers were wrong", summary.whole.wrong));
        std::process::exit(1);
    }
    Ok(())
}

fn show(summary: &Summary, out: &mut Out) -> Result<()> {
    let Summary { whole, load, .. } = summary;
    writeln!(
        out,
        "{} clients on {} files, for {} s, seed {}",
        load.clients, load.files, load.seconds, load.seed
    )?;
    if !summary.complete {
        writeln!(out, "These are not all the parts, or some have not ended.")?;
    }
    if summary.steps.iter().all(|step| !step.held) && !summary.steps.is_empty() {
        writeln!(out, "No rate held. This is the last that was tried.")?;
    }
    headline(out, "Landed", whole)?;
    for (title, figures) in
        [("Last 5 minutes", &summary.last_5_minutes), ("Beside the work", &summary.meanwhile)]
    {
        figures.as_ref().map_or(Ok(()), |figures| headline(out, title, figures))?;
    }
    for window in &summary.windows {
        headline(out, &format!("From {} to {} s", window.from_second, window.to_second), &window.figures)?;
    }
    if let Some(Backlog { operations, at_second, gone_at_second }) = summary.backlog {
        let gone =
            gone_at_second.map_or("not gone by the end".into(), |second| format!("gone at {second} s"));
        writeln!(out, "Largest backlog: {operations} operations at {at_second} s; {gone}")?;
    }
    writeln!(
        out,
        "\n{:34}{:>10}{:>9}{:>9}{:>9}{:>9}",
        "Milliseconds", "count", "p50", "p99", "p99.9", "most"
    )?;
    for region in &whole.regions {
        row(out, &format!("{}: due to landed", region.name), &region.from_due)?;
        row(out, &format!("{}: submit to landed", region.name), &region.from_submit)?;
    }
    for (timing, times) in &whole.times {
        row(out, timing.words(), times)?;
    }
    if let Some(servers) = &summary.servers {
        writeln!(
            out,
            "\n{:20}{:>10}{:>14}{:>9}{:>9}{:>9}{:>9}",
            "Calls to nodes", "per op", "CPU µs per op", "p50 ms", "p99 ms", "put off", "failed"
        )?;
        for Kind { kind, calls_per_op, cpu_us_per_op, p50_ms, p99_ms, put_off, failed } in &servers.kinds {
            write!(out, "{kind:20}{calls_per_op:>10.3}{cpu_us_per_op:>14.1}")?;
            writeln!(out, "{p50_ms:>9}{p99_ms:>9}{put_off:>9}{failed:>9}")?;
        }
    }
    let count = |what| whole.counts.get(&what).copied().unwrap_or(0);
    let (held, decisions) = (count(Count::Held), count(Count::Decisions) + count(Count::RivalDecisions));
    write!(
        out,
        "\n{held} edits held, {decisions} decisions, at most {} conflicts open; ",
        whole.most_open_conflicts
    )?;
    match summary.drain_ms {
        Some(drain) => writeln!(out, "none {drain} ms after the load")?,
        None => writeln!(out, "{} still are", summary.open_conflicts)?,
    }
    let (half, several) = (whole.half_applied, count(Count::SeveralFiles));
    write!(out, "{half} of {several} changes to several files were seen half applied; ")?;
    writeln!(out, "{} edits were displaced, {} of them late", count(Count::Displaced), whole.displaced_late)?;
    if let Some(servers) = &summary.servers {
        let (cpu, disk, memory) =
            (servers.cpu_us_per_op, servers.disk_bytes_per_op, servers.usage.peak_memory_bytes);
        write!(out, "Servers: {:.1} cores and {:.0} MiB; ", servers.cores, memory / f64::from(1 << 20))?;
        writeln!(out, "each operation took {cpu:.0} µs, and {disk:.0} bytes of a region's disks")?;
        let (calls, received, sent) =
            (servers.calls_per_op, servers.received_bytes_per_op, servers.sent_bytes_per_op);
        writeln!(out, "  and {calls:.1} calls from clients, with {received:.0} bytes in and {sent:.0} out")?;
    }
    writeln!(out, "Generator: {:.2} cores", summary.generator_cores)?;
    let (wrong, failed, missed, other) = (whole.wrong, whole.failed, whole.missed, count(Count::OtherFailed));
    writeln!(
        out,
        "{wrong} wrong answers; {failed} operations failed, {missed} were never begun; {other} other calls failed"
    )?;
    for message in summary.wrong_examples.iter().chain(&summary.error_examples) {
        writeln!(out, "  {}", Safe::new(message))?;
    }
    Ok(())
}

fn headline(out: &mut Out, title: &str, figures: &Figures) -> Result<()> {
    let Figures { landed_per_s, p99_ms, submit_p99_ms, longest_stall_ms, .. } = figures;
    let rate = out.palette.paint(style::BOLD, format!("{landed_per_s:.0} a second"));
    write!(out, "{title}: {rate}; p99 {p99_ms:.1} ms from due, {submit_p99_ms:.1} ms from submit; ")?;
    writeln!(out, "p99.9 {:.1} ms; longest stall {longest_stall_ms} ms", figures.p999_ms)?;
    if let Some(all) = figures.beyond_round_trip {
        write!(out, "  p99 for one file, beyond the nearest round trip: {:.1} ms", all.p99_ms)?;
        for region in &figures.regions {
            let p99 = region.beyond_round_trip.unwrap_or_default().p99_ms;
            write!(out, "; {} {p99:.1}", Safe::new(&region.name))?;
        }
        writeln!(out)?;
    }
    write!(out, "  p99 for several files: {:.1} ms", figures.several_files_p99_ms)?;
    let round_trips = figures.several_files_p99_round_trips;
    writeln!(out, "{}", round_trips.map(|count| format!(", or {count:.1} round trips")).unwrap_or_default())?;
    Ok(())
}

fn row(out: &mut Out, name: &str, times: &Percentiles) -> Result<()> {
    let Percentiles { count, p50_ms, p99_ms, p999_ms, max_ms } = times;
    Ok(writeln!(out, "{:34}{count:10}{p50_ms:9.1}{p99_ms:9.1}{p999_ms:9.1}{max_ms:9.1}", Safe::new(name))?)
}
