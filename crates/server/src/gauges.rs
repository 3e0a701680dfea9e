//! What the process uses of its machine.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::memory;

/// Measuring the directory takes a system call for each file, so the answer is kept this long.
const DISK_AGE: Duration = Duration::from_secs(1);

pub struct Gauges {
    data: PathBuf,
    disk: Mutex<Option<(Instant, u64)>>,
}

/// For how long the host of a virtual machine has kept one of its cores waiting, on average.
fn stolen_seconds() -> Option<f64> {
    const TICKS_PER_SECOND: f64 = 100.0;
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    let mut cores = stat.lines().take_while(|line| line.starts_with("cpu"));
    let ticks: f64 = cores.next()?.split_whitespace().nth(8)?.parse().ok()?;
    Some(ticks / TICKS_PER_SECOND / cores.count().max(1) as f64)
}

impl Gauges {
    pub fn new(data: PathBuf) -> Self {
        Self { data, disk: Mutex::default() }
    }

    pub fn read(&self) -> Vec<(String, f64)> {
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        let free = rustix::fs::statvfs(&self.data).ok().map(|disk| disk.f_bavail * disk.f_frsize);
        let gauges = [
            ("cpu_seconds_total", Some(cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9)),
            ("stolen_seconds_total", stolen_seconds()),
            ("resident_bytes", memory::resident().map(|(bytes, _)| bytes as f64)),
            ("disk_bytes", Some(self.disk_bytes() as f64)),
            ("disk_free_bytes", free.map(|bytes| bytes as f64)),
        ];
        gauges.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect()
    }

    fn disk_bytes(&self) -> u64 {
        let mut last = self.disk.lock();
        last.take_if(|(at, _)| at.elapsed() > DISK_AGE);
        let measure = || {
            // Files come and go meanwhile.
            let files = walkdir::WalkDir::new(&self.data).into_iter().flatten().flat_map(|it| it.metadata());
            (Instant::now(), files.map(|file| std::os::unix::fs::MetadataExt::blocks(&file) * 512).sum())
        };
        last.get_or_insert_with(measure).1
    }
}
