//! How a local node tells `ogv cluster` that it runs, and how far it has got.
//!
//! It holds a POSIX lock on `process.json`. The kernel names the holder, so a stale id is never signalled.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use ogv_core::api::Health;
use ogv_core::fail;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::sleep;

use crate::cluster::Faults;
use crate::server::{POLL, patiently};
use crate::{Server, node_named};

const FILE: &str = "process.json";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub pid: u32,
    /// Kept up to date only until it is first `Ready`.
    pub health: Health,
    pub monitor: Option<SocketAddr>,
    /// The version of the faults that it obeys.
    pub faults: u64,
}

impl Report {
    /// The report of the node in `folder`, if it is running.
    pub fn read(folder: &Path) -> Result<Option<Report>> {
        let file = match File::open(folder.join(FILE)) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        let holder = fcntl_getlk(&file, &Flock::from(FlockType::WriteLock))?.and_then(|lock| lock.pid);
        let Some(pid) = holder.map(|pid| Pid::as_raw(Some(pid)) as u32) else { return Ok(None) };
        let written = serde_json::from_slice::<Report>(&fs::read(folder.join(FILE))?).ok();
        let silent = Report { pid, health: Health::Starting, monitor: None, faults: 0 };
        Ok(Some(written.filter(|report| report.pid == pid).unwrap_or(silent)))
    }
}

pub struct Reporter {
    file: File,
    /// Says that the faults have changed.
    hangup: Signal,
}

impl Reporter {
    pub async fn new(folder: &Path) -> Result<Self> {
        let hangup = signal(SignalKind::hangup())?;
        let file = File::options().write(true).create(true).truncate(false).open(folder.join(FILE))?;
        patiently(|| async {
            if fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive).is_err() {
                fail!(Unavailable, "another process is running {}; stop it first", folder.display());
            }
            Ok(())
        })
        .await?;
        Ok(Self { file, hangup })
    }

    pub async fn run(mut self, server: &Server) -> Result<Infallible> {
        let mut last = None;
        loop {
            let (faults, layout) = (Faults::read(&server.config.folder)?, server.node.layout());
            faults.apply(&server.faults, &layout.layout, node_named(&layout.layout, &server.config.name)?);
            let (health, monitor) = (server.node.status().health, server.monitor);
            let report = Report { pid: std::process::id(), health, monitor, faults: faults.version };
            if last.replace(report) != Some(report) {
                // Always the same length, so one write replaces it.
                self.file.write_all_at(format!("{:127}\n", serde_json::to_string(&report)?).as_bytes(), 0)?;
            }
            tokio::select! {
                _ = self.hangup.recv() => {}
                () = sleep(2 * POLL), if health != Health::Ready => {}
            }
        }
    }
}
