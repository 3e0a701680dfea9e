//! What to run, and which share of it one process makes.

use ogv_core::{Result, fail};
use serde::{Deserialize, Serialize};

/// The peak load. A smaller run keeps its proportions.
const PEAK_RATE: f64 = 30_000.0;
const PEAK_CLIENTS: f64 = 9420.0;
const PEAK_HOT_RATE: f64 = 1000.0;
const PEAK_HOT_AGENTS: f64 = 300.0;
const PEAK_HOT_CONFLICTS: f64 = 1000.0;
const PEAK_ARBITERS: f64 = 40.0;
const PEAK_CHECKOUTS: f64 = 10.0;
/// A large change takes one file in this many: 60,000 of 1.5 million.
const LARGE_SHARE: u32 = 25;
/// A multiple of 10, so that an arbiter is in the region of the client that it is numbered after.
const FIRST_ARBITER: u32 = 1_000_000_000;
const LOCK_SHARE: f64 = 0.1;
const IN_FLIGHT: u32 = 3;
const MOST_IN_FLIGHT: u32 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// Agents on a monorepo, with a hot file, checkouts and retries
    #[default]
    Peak,
    /// The peak with ordinary clients: separate connections, slow authors, a lock file and conflicts left to others
    Fleet,
    /// The peak, but every hot agent appends to the end of one file
    Append,
    /// Writers that each read a file, edit it, land and read back, without a pause
    Simple,
}

/// Large or uneven work, done again and again through the middle half of a run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Beside {
    /// One change that rewrites parts of one file in 25
    Reformat,
    /// One change that moves one file in 25
    Move,
    /// A new 200 MiB binary
    Binary,
    /// A file that is one line of 3 MiB, rewritten
    LongLine,
    /// A client that returns with 2,000 operations, and sends the newest first
    Reversed,
    /// 100 checkouts at once, at past cuts
    Checkouts,
}

/// What the caller chose. The rest is scaled from the peak load.
#[derive(Clone, Debug, Default)]
pub struct Options {
    pub shape: Shape,
    pub seconds: Option<u32>,
    pub files: Option<u32>,
    pub file_lines: Option<u32>,
    pub clients: Option<u32>,
    pub hot_agents: Option<u32>,
    pub hot_rate: Option<f64>,
    pub lock_share: Option<f64>,
    pub in_flight: Option<u32>,
    pub seed: u64,
    pub beside: Option<Beside>,
    pub beside_files: Option<u32>,
}

/// The whole load, over all the processes that make it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub shape: Shape,
    /// Operations due each second, those on the hot file included. 0 for [`Shape::Simple`].
    pub rate: f64,
    pub seconds: u32,
    pub files: u32,
    /// The size of every file, in place of the uneven ones.
    pub file_lines: Option<u32>,
    /// Numbered from 0. The first `hot_agents` work on the hot file.
    pub clients: u32,
    pub hot_agents: u32,
    pub hot_rate: f64,
    /// How many conflicts the arbiters leave open on the hot file.
    pub hot_conflicts: u32,
    /// In a fleet, the share of the changes to several files that also edit the lock file.
    pub lock_share: f64,
    /// The most operations that a client has in hand. It takes a second only if that is overdue.
    pub in_flight: u32,
    pub checkouts_per_s: f64,
    pub seed: u64,
    pub beside: Option<Beside>,
    /// In a large change.
    pub beside_files: u32,
}

impl Options {
    pub fn load(&self, rate: f64, default_seconds: u32) -> Result<Load> {
        let (seconds, files) = (self.seconds.unwrap_or(default_seconds), self.files.unwrap_or(10_000));
        let Options { shape, seed, beside, .. } = *self;
        let mut load = Load {
            shape,
            rate: 0.0,
            seconds,
            files,
            file_lines: self.file_lines,
            clients: self.clients.unwrap_or(64),
            hot_agents: 0,
            hot_rate: 0.0,
            hot_conflicts: 0,
            lock_share: self.lock_share.unwrap_or(LOCK_SHARE),
            in_flight: self.in_flight.unwrap_or(IN_FLIGHT),
            checkouts_per_s: 0.0,
            seed,
            beside,
            beside_files: self.beside_files.unwrap_or(files.div_ceil(LARGE_SHARE)),
        };
        if seconds == 0 || files < 20 || load.clients == 0 {
            fail!(Invalid, "a run needs at least 1 second, 20 files and 1 client; raise what is too low");
        }
        if !(1..=files).contains(&load.beside_files) {
            fail!(
                Invalid,
                "a large change takes from 1 to all {files} files; change --beside-files or --files"
            );
        }
        if !(1..=MOST_IN_FLIGHT).contains(&load.in_flight) {
            fail!(Invalid, "a client has from 1 to {MOST_IN_FLIGHT} operations in hand; change --in-flight");
        }
        if !(0.0..=1.0).contains(&load.lock_share) {
            fail!(Invalid, "a share is from 0 to 1; change --lock-share");
        }
        if shape == Shape::Simple {
            return Ok(load);
        }
        if load.file_lines.is_some() {
            fail!(Invalid, "only the simple load has files of one size; add --shape simple");
        }
        let scale = rate / PEAK_RATE;
        let scaled_clients = self.clients.map_or((PEAK_CLIENTS * scale).max(64.0), f64::from);
        let scaled_hot = (scaled_clients * PEAK_HOT_AGENTS / PEAK_CLIENTS).round().max(2.0) as u32;
        load.rate = rate;
        load.hot_agents = self.hot_agents.unwrap_or(scaled_hot);
        load.clients = self.clients.unwrap_or(scaled_clients.round() as u32 - scaled_hot + load.hot_agents);
        load.hot_rate =
            self.hot_rate.unwrap_or(if load.hot_agents > 0 { PEAK_HOT_RATE * scale } else { 0.0 });
        if shape == Shape::Fleet {
            load.hot_conflicts = (PEAK_HOT_CONFLICTS * load.hot_rate / PEAK_HOT_RATE).round() as u32;
        }
        load.checkouts_per_s = (PEAK_CHECKOUTS * scale).max(1.0);
        if !(rate > 0.0 && rate.is_finite() && (0.0..=rate).contains(&load.hot_rate)) {
            fail!(Invalid, "the rate must be above 0, and no lower than the hot file's, which it includes");
        }
        let others = load.clients.checked_sub(load.hot_agents);
        if others.is_none_or(|others| others == 0 && load.hot_rate < rate)
            || load.hot_agents == 0 && load.hot_rate > 0.0
        {
            let Load { clients, hot_agents, .. } = load;
            fail!(
                Invalid,
                "of {clients} clients, {hot_agents} are hot: some work has nobody to do it; add more"
            );
        }
        Ok(load)
    }
}

impl Load {
    /// The size that a file starts with, and that edits steer it back to.
    pub fn lines(&self, file: u32) -> u32 {
        self.file_lines.unwrap_or_else(|| crate::tree::lines(file))
    }

    /// Whether a client thinks for a long time between reading and writing. A tenth of each region's do.
    pub fn is_slow(&self, client: u32) -> bool {
        self.shape == Shape::Fleet && (client / 10 + client).is_multiple_of(10)
    }

    /// The arbiters of a process that runs these clients. Their numbers lie above those of all clients.
    pub fn arbiters(&self, clients: &[u32]) -> Vec<u32> {
        let scale = (f64::from(self.clients) / PEAK_CLIENTS).max(self.hot_rate / PEAK_HOT_RATE);
        let count = (PEAK_ARBITERS * scale * clients.len() as f64 / f64::from(self.clients)).round().max(2.0)
            as usize;
        let own = clients.iter().take(if self.shape == Shape::Fleet { count } else { 0 });
        own.map(|client| FIRST_ARBITER + client).collect()
    }
}

/// The clients that one process runs. It makes their share of the rate, the import and the checkouts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// Only the clients of this region.
    pub region: Option<String>,
    /// Of those, every `parts`th from number `part`.
    pub part: u32,
    pub parts: u32,
}

impl Default for Share {
    fn default() -> Self {
        Self { region: None, part: 0, parts: 1 }
    }
}

/// The index of a client's region: 50:30:20 over three, and evenly over any other number.
pub fn region_of(client: u32, regions: usize) -> usize {
    match regions {
        3 => [0, 1, 2, 0, 1, 0, 0, 1, 2, 0][client as usize % 10],
        _ => client as usize % regions,
    }
}

impl Share {
    /// Ascending.
    pub fn clients(&self, clients: u32, regions: &[String]) -> Result<Vec<u32>> {
        if let Some(region) = self.region.as_ref().filter(|region| !regions.contains(region)) {
            fail!(NotFound, "there is no region {region:?}; choose one of {regions:?}");
        }
        let mut seen = vec![0; regions.len()];
        let own = (0..clients).filter(|&client| {
            let region = region_of(client, regions.len());
            seen[region] += 1;
            self.region.as_ref().is_none_or(|name| *name == regions[region])
                && (seen[region] - 1) % self.parts == self.part
        });
        let own: Vec<u32> = own.collect();
        if own.is_empty() {
            fail!(
                Invalid,
                "none of the {clients} clients falls to this part; use fewer parts or more clients"
            );
        }
        Ok(own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_peak_rate_gives_the_peak_load() {
        let load = Options::default().load(30_000.0, 10).unwrap();
        assert_eq!((load.clients, load.hot_agents), (9420, 300));
        assert_eq!((load.hot_rate, load.checkouts_per_s), (1000.0, 10.0));

        let fleet = Options { shape: Shape::Fleet, ..Options::default() }.load(30_000.0, 10).unwrap();
        let (clients, slow) = (Vec::from_iter(0..9420), (0..9420).filter(|&client| fleet.is_slow(client)));
        assert_eq!((fleet.hot_conflicts, fleet.arbiters(&clients).len(), slow.count()), (1000, 40, 942));
    }

    #[test]
    fn shares_cover_every_client_once() {
        let regions = ["a", "b", "c"].map(String::from);
        let (mut all, mut sizes) = (Vec::new(), Vec::new());
        for (region, parts) in regions.iter().zip([5, 3, 2]) {
            for part in 0..parts {
                let own =
                    Share { region: Some(region.clone()), part, parts }.clients(9420, &regions).unwrap();
                sizes.push(own.len());
                all.extend(own);
            }
        }
        all.sort_unstable();
        assert_eq!(all, Vec::from_iter(0..9420));
        assert_eq!(sizes, [942; 10]);
    }
}
