//! How much memory a node may take, and keeping it within that.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ogv_net::Budget;
use rustix::process::{Resource, getrlimit};

/// How often the process's size is compared with its limit.
const PERIOD: Duration = Duration::from_millis(100);

/// The least of the machine's memory and the limits on this process, in bytes.
pub fn limit() -> u64 {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    // These count what is mapped, of which about half is ever used.
    let mapped = [Resource::As, Resource::Data].map(|resource| Some(getrlimit(resource).current? / 2));
    let limits =
        cgroup_limit(Path::new("/sys/fs/cgroup"), &groups).into_iter().chain(mapped.into_iter().flatten());
    limits.fold(system.total_memory(), u64::min)
}

/// The least limit on a process that is in these `groups`, or on any group above those.
fn cgroup_limit(root: &Path, groups: &str) -> Option<u64> {
    let mut limits = Vec::new();
    for line in groups.lines() {
        let (folder, group, files): (_, _, &[&str]) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("", group, &["memory.max", "memory.high"]),
            [_, "memory", group] => ("memory", group, &["memory.limit_in_bytes"]),
            _ => continue,
        };
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            let read = |file| std::fs::read_to_string(root.join(folder).join(group).join(file)).ok();
            limits.extend(files.iter().filter_map(|file| read(file)?.trim().parse::<u64>().ok()));
        }
    }
    limits.into_iter().min()
}

/// The process's resident bytes, and those of them that no file backs. Known on Linux only.
pub fn resident() -> Option<(usize, usize)> {
    let text = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut sizes =
        text.split(' ').skip(1).map(|pages| Some(pages.parse::<usize>().ok()? * rustix::param::page_size()));
    let (all, backed) = (sizes.next()??, sizes.next()??);
    Some((all, all.saturating_sub(backed)))
}

/// The budget counts only what is known to be large. So it narrows as the process nears `limit`, whatever the cause.
pub async fn keep_within(limit: usize, budget: Arc<Budget>) {
    let most = budget.room();
    while let Some((_, resident)) = resident() {
        let spare = (limit / 10 * 8 + budget.used()).saturating_sub(resident);
        budget.set_room(spare.clamp(most / 8, most));
        tokio::time::sleep(PERIOD).await;
    }
}

#[test]
fn the_limit_is_the_least_on_the_way_up_from_the_processs_own_group() {
    let root = tempfile::tempdir().unwrap();
    let files = [
        ("memory.max", "max"),
        ("system.slice/memory.high", "3000"),
        ("system.slice/ogv.service/memory.max", "2000"),
        ("system.slice/other.service/memory.max", "max"),
        ("memory/box/memory.limit_in_bytes", "1000"),
    ];
    for (name, text) in files {
        std::fs::create_dir_all(root.path().join(name).parent().unwrap()).unwrap();
        std::fs::write(root.path().join(name), format!("{text}\n")).unwrap();
    }
    let limit = |groups| cgroup_limit(root.path(), groups);
    assert_eq!(limit("0::/system.slice/ogv.service\n"), Some(2000));
    assert_eq!(limit("0::/system.slice/other.service\n"), Some(3000));
    assert_eq!([limit("4:cpu:/box\n3:memory:/box\n"), limit("0::/\n")], [Some(1000), None]);
}
