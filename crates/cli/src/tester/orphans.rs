//! Ends the processes that a test has left behind, for whoever has adopted them.

use std::io;

use rustix::process::{self, Pid, Signal, WaitOptions};

pub struct Process {
    pub id: Pid,
    parent: Option<Pid>,
    pub session: Option<Pid>,
    /// In ticks since the machine started.
    pub began: u64,
}

impl Process {
    pub fn of(id: Pid) -> Option<Self> {
        let stat = std::fs::read(format!("/proc/{}/stat", id.as_raw_nonzero())).ok()?;
        let stat = String::from_utf8_lossy(&stat);
        let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' '));
        let pid = |at: usize| Pid::from_raw(fields.get(at)?.parse().ok()?);
        Some(Self { id, parent: pid(1), session: pid(3), began: fields.get(19)?.parse().ok()? })
    }
}

/// Makes this process the parent of each descendant whose own has died.
pub fn adopt() -> io::Result<()> {
    Ok(process::set_child_subreaper(Some(process::getpid()))?)
}

/// Kills the children that are `left`, and then theirs. One that `sudo` has given to another user stays.
pub fn kill(left: impl Fn(&Process) -> bool) -> io::Result<()> {
    let child = |entry: io::Result<std::fs::DirEntry>| {
        let found = Process::of(Pid::from_raw(entry.ok()?.file_name().to_str()?.parse().ok()?)?)?;
        (found.parent == Some(process::getpid()) && left(&found)).then_some(found.id)
    };
    loop {
        let children = std::fs::read_dir("/proc")?.filter_map(child);
        let killed = Vec::from_iter(children.filter(|&pid| process::kill_process(pid, Signal::KILL).is_ok()));
        if killed.is_empty() {
            return Ok(());
        }
        for pid in killed {
            rustix::io::retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty()))?;
        }
    }
}
