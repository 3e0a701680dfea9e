//! What one process saw. As a file it is JSON lines, only ever appended to, so a killed run keeps its part.

use std::collections::BTreeMap;

use ogv_core::{Digests, Result, fail};
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::load::{Load, Share};
use crate::meter::Usage;

pub const RECORD_FORMAT: u32 = 4;
/// Different messages kept in one slice, of each kind.
const MESSAGES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    /// By the schedule, whether or not they were begun.
    Due,
    Landed,
    /// Due within the run, and landed after its end. No rate counts these.
    LandedLate,
    /// Refused for good, or not landed in time.
    Failed,
    /// Never begun, because every client stayed busy.
    Missed,
    Wrong,
    /// Decisions, checkouts and checks that got no answer.
    OtherFailed,
    /// Landed in a conflict, and not in the tree.
    Held,
    HotLanded,
    Decisions,
    RivalDecisions,
    /// Given up because they could not be applied again.
    NotTaken,
    SentTwice,
    SentEarly,
    /// Distinct operations of any kind.
    Sent,
    Acknowledged,
    Reads,
    BytesRead,
    FilesChanged,
    NewLines,
    NewBytes,
    OperationBytes,
    CheckoutsRepeated,
    /// Not 0 while the uneven work is going on.
    BesideActive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Timing {
    /// From due to landed, outside the hot file.
    Ordinary,
    Hot,
    /// From due until a client began it.
    Waiting,
    Acknowledge,
    ReadBack,
    Visible,
    Checkout,
    /// From an append being due until its line is in the tree.
    Appended,
    Beside,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RegionTimes {
    pub from_due: Histogram,
    pub from_submit: Histogram,
}

impl RegionTimes {
    pub fn merge(&mut self, other: &RegionTimes) {
        self.from_due.merge(&other.from_due);
        self.from_submit.merge(&other.from_submit);
    }
}

/// What ended within one stretch of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slice {
    pub counts: BTreeMap<Count, u64>,
    pub times: BTreeMap<Timing, Histogram>,
    pub regions: BTreeMap<usize, RegionTimes>,
    /// The most that were seen at once, in the whole tree.
    pub open_conflicts: u64,
    /// Examples of what was counted as wrong, and as failed.
    pub wrong: Vec<String>,
    pub errors: Vec<String>,
}

impl Slice {
    pub fn count(&self, what: Count) -> u64 {
        self.counts.get(&what).copied().unwrap_or(0)
    }

    pub fn add(&mut self, what: Count, amount: u64) {
        *self.counts.entry(what).or_default() += amount;
    }

    pub fn time(&mut self, what: Timing) -> &mut Histogram {
        self.times.entry(what).or_default()
    }

    pub fn note_wrong(&mut self, message: String) {
        self.add(Count::Wrong, 1);
        keep(&mut self.wrong, message);
    }

    pub fn note_error(&mut self, what: Count, amount: u64, message: String) {
        self.add(what, amount);
        keep(&mut self.errors, message);
    }

    pub fn merge(&mut self, other: &Slice) {
        other.counts.iter().for_each(|(&what, &amount)| self.add(what, amount));
        other.times.iter().for_each(|(&what, times)| self.time(what).merge(times));
        other.regions.iter().for_each(|(&at, times)| self.regions.entry(at).or_default().merge(times));
        self.open_conflicts = self.open_conflicts.max(other.open_conflicts);
        other.wrong.iter().for_each(|message| keep(&mut self.wrong, message.clone()));
        other.errors.iter().for_each(|message| keep(&mut self.errors, message.clone()));
    }
}

fn keep(messages: &mut Vec<String>, message: String) {
    if messages.len() < MESSAGES && !messages.contains(&message) {
        messages.push(message);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub format: u32,
    pub load: Load,
    pub share: Share,
    pub regions: Vec<String>,
    /// How many of the clients this process ran.
    pub clients: u32,
    pub slice_seconds: u32,
    /// In the repository before this process began its load.
    pub operations: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    /// From the end of the load until no conflict was open, if that came.
    pub drain_ms: Option<f64>,
    pub open_conflicts: u64,
    /// If every region answered.
    pub digests: Option<Digests>,
    /// By keys outside the load, as far as they explain a surplus.
    pub other_operations: u64,
    pub generator_cpu_seconds: f64,
    /// Only one of a run's processes asks the nodes.
    pub servers: Option<Usage>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    Header(Header),
    Slice(Slice),
    Ending(Ending),
}

#[derive(Clone, Debug)]
pub struct Record {
    pub header: Header,
    pub slices: Vec<Slice>,
    /// Missing while the process runs, or if it was killed.
    pub ending: Option<Ending>,
}

impl Record {
    /// Reads a file that `--report` wrote or is still writing.
    pub fn parse(text: &[u8]) -> Result<Self> {
        let mut lines = ogv_core::split_lines(text).filter(|line| line.ends_with(b"\n"));
        let first: serde_json::Value =
            serde_json::from_slice(lines.next().unwrap_or(b"")).unwrap_or_default();
        if let Some(format) = first["header"]["format"].as_u64().filter(|&at| at != u64::from(RECORD_FORMAT))
        {
            fail!(UnsupportedVersion, "the report has format {format}; merge it with the ogv that wrote it");
        }
        let Ok(Line::Header(header)) = serde_json::from_value(first) else {
            fail!(Malformed, "this is not a report; give a file that `ogv bench --report` wrote");
        };
        let mut record = Record { header, slices: Vec::new(), ending: None };
        for (number, line) in (2..).zip(lines) {
            match serde_json::from_slice(line) {
                Ok(Line::Slice(slice)) => record.slices.push(slice),
                Ok(Line::Ending(ending)) => record.ending = Some(ending),
                _ => fail!(Malformed, "line {number} of the report is damaged; copy the file again"),
            }
        }
        Ok(record)
    }
}
