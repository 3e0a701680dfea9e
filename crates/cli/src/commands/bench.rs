//! `ogv bench`

use std::io::{IsTerminal, Write};
use std::sync::Arc;

use anyhow::Result;
use ogv_bench::{Backlog, Count, Event, Figures, Kind, Outcome, Percentiles, Summary, Watcher};
use serde_json::json;

use crate::context::Context;
use crate::output::{self, Out, Safe, style};

pub use ogv_bench::Args;

pub async fn run(args: Args, cx: &Context) -> Result<()> {
    let connect = async { Ok((cx.connect().await?, cx.repository_url()?.into(), watcher())) };
    match args.run(connect).await? {
        Outcome::SetUp(load) => {
            cx.print(&json!({"load": load}), |out| Ok(writeln!(out, "This part's keys and files are in.")?))
        }
        Outcome::Ran(summary) => conclude(&summary, cx),
        Outcome::Searched(search) => {
            cx.print(&search, |out| {
                writeln!(
                    out,
                    "{} look-ups in all regions, of which {} found nothing",
                    search.sought, search.missing
                )?;
                search.missing_examples.iter().try_for_each(|it| Ok(writeln!(out, "  {it}")?))
            })?;
            fail_if_any(search.missing, "acknowledged operations are missing")
        }
    }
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
    fail_if_any(summary.whole.wrong, "answers were wrong")
}

fn fail_if_any(count: u64, what: &str) -> Result<()> {
    if count > 0 {
        // The figures are this command's one JSON value, so the failure is not reported as another.
        output::to_stderr(style::BAD, "error", format!("{count} {what}"));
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
    let nodes = count(Count::SeveralFilesNodes) as f64 / several.max(1) as f64;
    writeln!(out, "A change to several files met {nodes:.1} nodes of its region")?;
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
    let of_operations =
        whole.failed_by.iter().map(|(cause, count)| (format!("an operation: {cause}"), count));
    for (cause, count) in
        of_operations.chain(whole.other_failed_by.iter().map(|(cause, count)| (cause.clone(), count)))
    {
        writeln!(out, "{count:10}  {}", Safe::new(&cause))?;
    }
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
