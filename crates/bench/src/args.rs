//! The options of `ogv bench`, and the run that they ask for.

use std::fs::{self, File};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context as _, Result, bail};
use ogv_bundle::Part;
use ogv_client::Client;

use crate::{
    Bench, Beside, Ledger, Load, Options, Questions, Record, Search, Shape, Share, Summary, Watcher,
};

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
    /// Append the id of each change that is acknowledged to a file, for --find
    #[arg(long, value_name = "FILE", help_heading = SPLIT)]
    acknowledged: Option<PathBuf>,
    /// Look in every region for the operations that --acknowledged wrote to these files, and run nothing
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["rate", "setup_only", "report", "merge"], help_heading = SPLIT)]
    find: Vec<PathBuf>,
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

pub enum Outcome {
    SetUp(Load),
    Ran(Box<Summary>),
    Searched(Search),
}

impl Args {
    /// Does what the options say. `connect` gives a client that may grant keys, its URL, and who hears of the progress.
    pub async fn run(
        self,
        connect: impl Future<Output = Result<(Client, String, Watcher)>>,
    ) -> Result<Outcome> {
        let questions = Questions { windows: self.window, round_trips: self.round_trips };
        if !self.merge.is_empty() {
            let read = |file| Result::<_>::Ok(Record::parse(&fs::read(file)?)?);
            let records =
                self.merge.iter().map(|file| read(file).with_context(|| format!("reading {file:?}")));
            return Ok(Outcome::Ran(Summary::of(&records.collect::<Result<Vec<_>>>()?, &questions)?.into()));
        }
        if !self.find.is_empty() {
            return Ok(Outcome::Searched(Search::of(&connect.await?.0, &self.find).await?));
        }
        let Args { shape, seconds, files, clients, hot_agents, hot_rate, seed, beside, beside_files, .. } =
            self;
        let in_flight = self.in_flight;
        let options = Options {
            shape,
            seconds,
            files,
            clients,
            hot_agents,
            hot_rate,
            file_lines: self.file_lines,
            lock_share: self.lock_share,
            in_flight,
            seed,
            beside,
            beside_files,
        };
        let (part, parts) = self.part.place();
        let share = Share { region: self.region, part, parts };
        let searches = self.rate.is_none() && shape != Shape::Simple && !self.setup_only;
        if searches && (share != Share::default() || self.start_at.is_some() || self.report.is_some()) {
            bail!("a run in parts, or with a report, needs a fixed rate; give --rate");
        }
        if searches && !(questions.windows.is_empty() && questions.round_trips.is_empty()) {
            bail!("--window and --round-trips need a fixed rate; give --rate");
        }
        if shape == Shape::Simple && self.rate.is_some() {
            bail!("simple writers never pause, so they have no rate; leave out --rate");
        }
        let load = options.load(self.rate.unwrap_or(hot_rate.unwrap_or(0.0).max(1000.0)), 10)?;
        let (sponsor, url, watcher) = connect.await?;
        questions.check(load.seconds, sponsor.cluster().layout().layout.regions().len())?;
        let ledger = self.acknowledged.as_deref().map(Ledger::open).transpose()?.map(Into::into);
        let bench = Bench { sponsor, url, share, digests: !self.no_digests, ledger, watcher };
        if self.setup_only {
            bench.set_up(&load).await?;
            return Ok(Outcome::SetUp(load));
        }
        let summary = if searches {
            bench.search(&options).await?
        } else {
            let report =
                self.report.map(|file| File::create(&file).with_context(|| format!("creating {file:?}")));
            let start = self.start_at.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds.into()));
            Summary::of(&[bench.run(&load, start, report.transpose()?).await?], &questions)?
        };
        Ok(Outcome::Ran(summary.into()))
    }
}
