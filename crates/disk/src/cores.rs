//! How busy the cores are that this process may use, with anybody's work.

use std::ops::RangeInclusive;

pub struct Cores {
    own: Vec<RangeInclusive<usize>>,
    seen: Option<Ticks>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    busy: u64,
    free: u64,
}

impl Cores {
    pub fn of_this_process() -> Self {
        Self { own: allowed(&std::fs::read_to_string("/proc/self/status").unwrap_or_default()), seen: None }
    }

    /// The share of their time that was taken since the last look. It is `None` where the system does not tell.
    pub fn look(&mut self) -> Option<f64> {
        let now = self.ticks(&std::fs::read_to_string("/proc/stat").ok()?);
        let before = self.seen.replace(now)?;
        let (busy, free) = (now.busy.saturating_sub(before.busy), now.free.saturating_sub(before.free));
        (busy + free > 0).then(|| busy as f64 / (busy + free) as f64)
    }

    /// Work of a low priority gives way, so its time is free. What the host has stolen is neither.
    fn ticks(&self, stat: &str) -> Ticks {
        let mut sum = Ticks::default();
        for line in stat.lines().map_while(|line| line.strip_prefix("cpu")) {
            let mut words = line.split(' ').map(|word| word.parse::<u64>().ok());
            let core = words.next().flatten();
            if core.is_some_and(|core| self.own.iter().any(|own| own.contains(&(core as usize)))) {
                let [user, nice, system, idle, waiting, interrupts, soft] =
                    std::array::from_fn(|_| words.next().flatten().unwrap_or(0));
                sum.busy += user + system + interrupts + soft;
                sum.free += nice + idle + waiting;
            }
        }
        sum
    }
}

fn allowed(status: &str) -> Vec<RangeInclusive<usize>> {
    let list = status.lines().find_map(|it| it.strip_prefix("Cpus_allowed_list:")).unwrap_or_default();
    let range = |text: &str| {
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        Some(first.parse().ok()?..=last.parse().ok()?)
    };
    list.trim().split(',').filter_map(range).collect()
}

#[test]
fn only_the_allowed_cores_count_and_stolen_time_does_not() {
    let cores = Cores { own: allowed("Name:\togv\nCpus_allowed_list:\t0,2-3\n"), seen: None };
    let line = |name| format!("cpu{name} 1 20 2 40 80 4 8 1000 0 0\n");
    let stat = [" ", "0", "1", "2", "3"].map(line).concat() + "intr 5\n";
    assert_eq!(cores.ticks(&stat), Ticks { busy: 3 * 15, free: 3 * 140 });
    assert_eq!(cores.ticks("nonsense"), Ticks::default());
}
