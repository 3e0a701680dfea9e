//! The figures of a run, from the records of all its processes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use ogv_core::api::CallFigures;
use ogv_core::{Digests, Result, fail};
use serde::Serialize;

use crate::backlog::{self, Backlog};
use crate::histogram::{Histogram, Percentiles};
use crate::load::Load;
use crate::meter::{self, Usage};
use crate::record::{Count, Record, RegionTimes, Slice, Timing};

const LAST_SECONDS: u32 = 300;

/// What to work out, beyond the usual figures.
#[derive(Default)]
pub struct Questions {
    /// In seconds from the start.
    pub windows: Vec<Range<u32>>,
    /// In milliseconds, for the pairs of regions 1-2, 1-3, 2-3, 1-4 and so on.
    pub round_trips: Vec<u32>,
}

impl Questions {
    /// Fails if a run of this length and this many regions could not answer them.
    pub fn check(&self, seconds: u32, regions: usize) -> Result<()> {
        if self.windows.iter().any(|window| window.start >= seconds) {
            fail!(Invalid, "the run ends at second {seconds}; give a window that begins before that");
        }
        self.nearest(regions).map(drop)
    }

    /// Each region's round trip to the nearest other, or nothing if none were given.
    fn nearest(&self, regions: usize) -> Result<Vec<Duration>> {
        let pairs = Vec::from_iter((0..regions).flat_map(|high| (0..high).map(move |low| [low, high])));
        if !self.round_trips.is_empty() && self.round_trips.len() != pairs.len() {
            fail!(Invalid, "the run has {regions} regions; give {} round trips", pairs.len());
        }
        let nearest = |region| {
            let own = pairs.iter().zip(&self.round_trips).filter(|(pair, _)| pair.contains(&region));
            own.map(|(_, &ms)| Duration::from_millis(ms.into())).min()
        };
        Ok((0..regions).filter_map(nearest).collect())
    }
}

/// What ended in a stretch of the run, widened to whole slices.
#[derive(Debug, Serialize)]
pub struct Window {
    pub from_second: u32,
    pub to_second: u32,
    #[serde(flatten)]
    pub figures: Figures,
}

#[derive(Debug, Serialize)]
pub struct Summary {
    #[serde(flatten)]
    pub whole: Figures,
    /// When the run ended.
    pub open_conflicts: u64,
    pub drain_ms: Option<f64>,
    pub load: Load,
    /// Whether every client's process is here, and ran to its end.
    pub complete: bool,
    /// The same in every region, unless `wrong` says otherwise.
    pub digests: Option<Digests>,
    /// The operations that the repository gained, for each that landed: decisions and the steps of claims too.
    pub saved_per_op: Option<f64>,
    pub last_5_minutes: Option<Figures>,
    /// The small writers, while the uneven work went on.
    pub meanwhile: Option<Figures>,
    pub windows: Vec<Window>,
    pub generator_cores: f64,
    pub servers: Option<Servers>,
    pub timeline: Vec<Moment>,
    pub backlog: Option<Backlog>,
    /// The rates that a search tried.
    pub steps: Vec<Step>,
    pub wrong_examples: Vec<String>,
    pub error_examples: Vec<String>,
}

/// Times run from due to landed, unless their names say otherwise.
#[derive(Debug, Serialize)]
pub struct Figures {
    pub landed_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub one_file_p99_ms: f64,
    pub several_files_p99_ms: f64,
    /// For one file, less the round trip from its client's region to the nearest other, if those are known.
    pub beyond_round_trip: Option<Percentiles>,
    /// For changes to several files, in those round trips.
    pub several_files_p99_round_trips: Option<f64>,
    pub submit_p99_ms: f64,
    pub hot_p99_ms: f64,
    pub ordinary_p99_ms: f64,
    pub visible_p99_ms: f64,
    /// How much longer than its region's median the slowest operation took.
    pub longest_stall_ms: f64,
    pub most_open_conflicts: u64,
    pub half_applied: u64,
    pub displaced_late: u64,
    pub wrong: u64,
    /// Begun and not landed.
    pub failed: u64,
    /// Those by their error's code, or as `unfinished` if the run ended first.
    pub failed_by: BTreeMap<String, u64>,
    /// Never begun.
    pub missed: u64,
    /// The failures of all other work, by what it was and the same causes.
    pub other_failed_by: BTreeMap<String, u64>,
    pub regions: Vec<Region>,
    pub times: BTreeMap<Timing, Percentiles>,
    pub counts: BTreeMap<Count, u64>,
}

#[derive(Debug, Serialize)]
pub struct Region {
    pub name: String,
    pub from_due: Percentiles,
    pub from_submit: Percentiles,
    pub beyond_round_trip: Option<Percentiles>,
}

#[derive(Debug, Serialize)]
pub struct Servers {
    pub cores: f64,
    /// For each landed operation, on all nodes together.
    pub cpu_us_per_op: f64,
    /// How much one region's disks grew for each acknowledged change.
    pub disk_bytes_per_op: f64,
    /// Between clients and nodes, for each landed operation.
    pub calls_per_op: f64,
    pub received_bytes_per_op: f64,
    pub sent_bytes_per_op: f64,
    /// Each kind of call, the costliest first.
    pub kinds: Vec<Kind>,
    #[serde(flatten)]
    pub usage: Usage,
}

/// The calls of one kind, on all nodes together.
#[derive(Debug, Serialize)]
pub struct Kind {
    pub kind: String,
    /// For each landed operation.
    pub calls_per_op: f64,
    pub cpu_us_per_op: f64,
    /// From arrival to answer, rounded up to a bound of the nodes' histograms.
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub put_off: u64,
    pub failed: u64,
}

impl Kind {
    fn all(calls: &BTreeMap<String, CallFigures>, landed: f64) -> Vec<Self> {
        let mut all = Vec::from_iter(calls.iter().filter(|(_, it)| it.calls() > 0));
        all.sort_by_key(|(_, it)| std::cmp::Reverse(it.cpu_micros));
        let kind = |(kind, it): (&String, &CallFigures)| Self {
            kind: kind.clone(),
            calls_per_op: it.calls() as f64 / landed,
            cpu_us_per_op: it.cpu_micros as f64 / landed,
            p50_ms: it.quantile_micros(0.5) as f64 / 1000.0,
            p99_ms: it.quantile_micros(0.99) as f64 / 1000.0,
            put_off: it.put_off,
            failed: it.failed,
        };
        all.into_iter().map(kind).collect()
    }
}

#[derive(Debug, Serialize)]
pub struct Moment {
    pub second: u32,
    pub landed_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub open_conflicts: u64,
    /// Failed or missed.
    pub not_landed: u64,
    /// Due and not ended, at the end of the step. That includes those in flight.
    pub backlog: u64,
}

#[derive(Debug, Serialize)]
pub struct Step {
    pub rate: f64,
    pub landed_per_s: f64,
    pub p99_ms: f64,
    pub held: bool,
}

impl Summary {
    pub fn of(records: &[Record], questions: &Questions) -> Result<Self> {
        let Some(Record { header, .. }) = records.first() else { fail!(Invalid, "give at least one report") };
        let (load, width) = (header.load.clone(), header.slice_seconds);
        let clients: u32 = records.iter().map(|record| record.header.clients).sum();
        let repeated =
            |at: usize| records[..at].iter().any(|other| other.header.share == records[at].header.share);
        if records.iter().any(|record| record.header.load != load || record.header.slice_seconds == 0)
            || clients > load.clients
            || (0..records.len()).any(repeated)
        {
            fail!(Invalid, "these reports are not different parts of one run; give each part's once");
        }
        let mut slices =
            vec![Slice::default(); records.iter().map(|record| record.slices.len()).fold(0, usize::max)];
        for record in records {
            slices.iter_mut().zip(&record.slices).for_each(|(sum, slice)| sum.merge(slice));
        }
        let loaded = |at: usize| load.seconds.saturating_sub(at as u32 * width).min(width);
        let over = |wanted: &dyn Fn(usize, &Slice) -> bool| {
            let (mut sum, mut seconds) = (Slice::default(), 0);
            for (at, slice) in slices.iter().enumerate().filter(|(at, slice)| wanted(*at, slice)) {
                sum.merge(slice);
                seconds += loaded(at);
            }
            (sum, seconds)
        };
        questions.check(slices.len() as u32 * width, header.regions.len())?;
        let nearest = questions.nearest(header.regions.len())?;
        let figures = |(sum, seconds): (Slice, u32)| Figures::of(&sum, seconds, &header.regions, &nearest);
        let window = |asked: &Range<u32>| {
            let within = asked.start / width..asked.end.div_ceil(width).min(slices.len() as u32);
            let figures = figures(over(&|at, _| within.contains(&(at as u32))));
            Window { from_second: within.start * width, to_second: within.end * width, figures }
        };

        let endings: Vec<_> = records.iter().filter_map(|record| record.ending.as_ref()).collect();
        let complete = clients == load.clients && endings.len() == records.len();
        let (mut whole, seconds) = over(&|_, _| true);
        let digests =
            endings.iter().filter_map(|ending| ending.digests).max_by_key(|digests| digests.operations);
        let before = records.iter().map(|record| record.header.operations).min().flatten();
        let acknowledged = whole.count(Count::Acknowledged);
        let saved = before.zip(digests).map(|(before, after)| after.operations.saturating_sub(before));
        let saved = saved.filter(|_| complete && endings.iter().all(|ending| ending.digests.is_some()));
        if let Some(saved) = saved.filter(|&saved| saved < acknowledged) {
            whole.note_wrong(format!(
                "{acknowledged} changes were acknowledged, and only {saved} operations saved"
            ));
        }
        let landed = (whole.count(Count::Landed) + whole.count(Count::LandedLate)).max(1) as f64;
        let servers = endings.iter().find_map(|ending| ending.servers.clone()).map(|usage| {
            let rise = |counter| usage.counters.get(counter).copied().unwrap_or(0.0);
            let cpu = rise(meter::CPU);
            let grown = (usage.disk_bytes - usage.disk_bytes_before) / header.regions.len() as f64;
            Servers {
                cores: cpu / f64::from(load.seconds),
                cpu_us_per_op: cpu * 1e6 / landed,
                disk_bytes_per_op: grown / acknowledged.max(1) as f64,
                calls_per_op: rise(meter::CALLS) / landed,
                received_bytes_per_op: rise(meter::RECEIVED) / landed,
                sent_bytes_per_op: rise(meter::SENT) / landed,
                kinds: Kind::all(&usage.calls, landed),
                usage,
            }
        });
        let generator: f64 = endings.iter().map(|ending| ending.generator_cpu_seconds).sum();
        let drains: Option<Vec<f64>> = endings.iter().map(|ending| ending.drain_ms).collect();
        let reached = load.seconds.min(slices.len() as u32 * width);
        let last = |at: usize, _: &Slice| at as u32 * width + LAST_SECONDS >= reached;
        Ok(Summary {
            open_conflicts: match endings.iter().map(|ending| ending.open_conflicts).max() {
                Some(open) => open,
                None => slices.last().map_or(0, |slice| slice.open_conflicts),
            },
            drain_ms: drains.and_then(|drains| drains.into_iter().reduce(f64::max)),
            complete,
            digests,
            saved_per_op: saved.map(|saved| saved as f64 / landed),
            last_5_minutes: (reached > LAST_SECONDS).then(|| figures(over(&last))),
            meanwhile: load.beside.map(|_| figures(over(&|_, slice| slice.count(Count::BesideActive) > 0))),
            windows: questions.windows.iter().map(window).collect(),
            generator_cores: generator / f64::from(load.seconds),
            servers,
            timeline: (0..)
                .zip(slices.iter().zip(backlog::after_each(&slices)))
                .map(|(at, (slice, backlog))| Moment {
                    backlog,
                    ..Moment::of(slice, at as u32 * width, loaded(at))
                })
                .collect(),
            backlog: Backlog::of(&slices, width, &load),
            steps: Vec::new(),
            wrong_examples: whole.wrong.clone(),
            error_examples: whole.errors.clone(),
            whole: figures((whole, seconds)),
            load,
        })
    }
}

fn all_regions(slice: &Slice) -> RegionTimes {
    let mut all = RegionTimes::default();
    slice.regions.values().for_each(|region| all.merge(region));
    all
}

fn landed_per_s(slice: &Slice, seconds: u32) -> f64 {
    slice.count(Count::Landed) as f64 / f64::from(seconds.max(1))
}

/// The p99 of changes to several files, each in its own region's round trips.
fn in_round_trips(slice: &Slice, nearest: &[Duration]) -> Option<f64> {
    // A second stands for a round trip.
    let mut scaled = Histogram::default();
    for (&at, times) in &slice.regions {
        let round_trip = nearest.get(at).filter(|time| !time.is_zero())?.as_secs_f64();
        scaled.merge_as(&times.several_files, |time| time.div_f64(round_trip));
    }
    Some(scaled.percentiles().p99_ms / 1000.0)
}

impl Figures {
    fn of(sum: &Slice, seconds: u32, names: &[String], nearest: &[Duration]) -> Self {
        let all = all_regions(sum);
        let Percentiles { p50_ms, p99_ms, p999_ms, .. } = all.due_to_landed();
        let times: BTreeMap<_, _> =
            sum.times.iter().map(|(&what, times)| (what, times.percentiles())).collect();
        let p99 = |what| times.get(&what).map_or(0.0, |times| times.p99_ms);
        let beyond = |wanted: &dyn Fn(usize) -> bool| {
            let mut beyond = Histogram::default();
            for (&at, times) in sum.regions.iter().filter(|(at, _)| wanted(**at)) {
                let round_trip = *nearest.get(at)?;
                beyond.merge_as(&times.one_file, |time| time.saturating_sub(round_trip));
            }
            Some(beyond.percentiles()).filter(|times| times.count > 0)
        };
        let regions = sum.regions.iter().map(|(&at, times)| Region {
            name: names.get(at).cloned().unwrap_or_default(),
            from_due: times.due_to_landed(),
            from_submit: times.from_submit.percentiles(),
            beyond_round_trip: beyond(&|region| region == at),
        });
        let regions: Vec<Region> = regions.collect();
        let stalls = regions.iter().map(|region| region.from_due.max_ms - region.from_due.p50_ms);
        let failures = |what| sum.failures.get(&what).cloned().unwrap_or_default();
        Figures {
            landed_per_s: landed_per_s(sum, seconds),
            p50_ms,
            p99_ms,
            p999_ms,
            one_file_p99_ms: all.one_file.percentiles().p99_ms,
            several_files_p99_ms: all.several_files.percentiles().p99_ms,
            beyond_round_trip: beyond(&|_| true),
            several_files_p99_round_trips: in_round_trips(sum, nearest),
            submit_p99_ms: all.from_submit.percentiles().p99_ms,
            hot_p99_ms: p99(Timing::Hot),
            ordinary_p99_ms: p99(Timing::Ordinary),
            visible_p99_ms: p99(Timing::Visible),
            longest_stall_ms: stalls.fold(0.0, f64::max).round(),
            most_open_conflicts: sum.open_conflicts,
            half_applied: sum.count(Count::HalfApplied),
            displaced_late: sum.count(Count::DisplacedLate),
            wrong: sum.count(Count::Wrong),
            failed: sum.count(Count::Failed),
            failed_by: failures(Count::Failed),
            missed: sum.count(Count::Missed),
            other_failed_by: failures(Count::OtherFailed),
            regions,
            times,
            counts: sum.counts.clone(),
        }
    }
}

impl Moment {
    pub(crate) fn of(slice: &Slice, second: u32, seconds: u32) -> Self {
        let Percentiles { p50_ms, p99_ms, p999_ms, max_ms, .. } = all_regions(slice).due_to_landed();
        Moment {
            second,
            landed_per_s: landed_per_s(slice, seconds),
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
            open_conflicts: slice.open_conflicts,
            not_landed: slice.count(Count::Failed) + slice.count(Count::Missed),
            backlog: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use ogv_core::{Code, Error};

    use super::*;
    use crate::failure::Failure;
    use crate::load::Options;
    use crate::record::{Header, RECORD_FORMAT};

    #[test]
    fn failures_are_told_apart_by_their_errors_and_from_what_was_unfinished_or_never_begun() {
        let (mut sum, refused) = (Slice::default(), Failure::from(Error::new(Code::Overloaded, "no room")));
        for failure in [refused.clone(), Failure::Unfinished, refused] {
            let mut slice = Slice::default();
            slice.note_failure(Count::Failed, failure.cause(), failure.to_string());
            slice.add(Count::Missed, 10);
            sum.merge(&serde_json::from_value(serde_json::json!(slice)).unwrap());
        }
        let Figures { failed, failed_by, missed, other_failed_by, .. } = Figures::of(&sum, 1, &[], &[]);
        assert_eq!((failed, missed, other_failed_by.len()), (3, 30, 0));
        assert_eq!(failed_by, [("overloaded".into(), 2), ("unfinished".into(), 1)].into());
    }

    #[test]
    fn a_window_has_its_own_rate_and_times_beyond_each_regions_round_trip() {
        let slice = |second: u64| {
            let mut slice = Slice::default();
            slice.add(Count::Landed, second);
            for region in 0..3 {
                let time = Duration::from_micros(if second == 7 { 524_287 } else { 131_071 });
                slice.regions.entry(region).or_default().one_file.record(time);
            }
            slice
        };
        let header = Header {
            format: RECORD_FORMAT,
            load: Options::default().load(100.0, 10).unwrap(),
            share: Default::default(),
            regions: ["a", "b", "c"].map(String::from).into(),
            clients: 64,
            slice_seconds: 1,
            operations: None,
        };
        let records = [Record { header, slices: (0..10).map(slice).collect(), ending: None }];
        let questions = Questions { windows: vec![2..5, 7..100], round_trips: vec![60, 100, 150] };
        let windows = Summary::of(&records, &questions).unwrap().windows;
        let [calm, fault] = [&windows[0].figures, &windows[1].figures];
        let beyond = calm.regions.iter().map(|region| region.beyond_round_trip.unwrap().p99_ms);
        assert_eq!(
            (calm.landed_per_s, Vec::from_iter(beyond.map(f64::round))),
            (3.0, vec![71.0, 71.0, 31.0])
        );
        assert_eq!((fault.landed_per_s, fault.p999_ms, windows[1].to_second), (8.0, 524.287, 10));
        assert!(Summary::of(&records, &Questions { windows: vec![0..1, 10..11], ..questions }).is_err());
    }
}
