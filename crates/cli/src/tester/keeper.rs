//! The process between a tester and one run of its command. It is this program again, under another name.
//!
//! It holds the command to its paths, and adopts every orphan of the command. It kills them all once the command has ended, or the
//! tester has closed its socket, as happens however the tester ends.

use std::ffi::OsString;
use std::io::{self, BufRead, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rustix::process::{self, DumpableBehavior, Pid, Resource, Rlimit, WaitOptions};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::signal::unix::{SignalKind, signal};

use super::orphans;
use super::reach::Reach;

/// A keeper's first argument.
pub const NAME: &str = "ogv-keeper";

/// The tester's one line.
#[derive(Serialize, Deserialize)]
pub(super) struct Order {
    pub command: Vec<OsString>,
    pub reach: Option<Reach>,
    /// The command's limit.
    pub open_files: Option<u64>,
}

/// The keeper's one line.
#[derive(Serialize, Deserialize)]
pub(super) enum Report {
    Refused(ogv_core::Error),
    NotStarted(String),
    /// The command's status, as `wait` gives it.
    Ended(i32),
    Broken(String),
}

/// Its standard input is the socket, and its standard error is for the command. It only holds its standard output open.
pub fn run() -> io::Result<()> {
    let socket = std::os::unix::net::UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let say = |report: Report| (&socket).write_all((serde_json::to_string(&report)? + "\n").as_bytes());
    // The command gets no terminal to wait at.
    process::setsid()?;
    rustix::thread::set_name(c"ogv")?;
    let line = io::stdin().lock().lines().next().ok_or(io::ErrorKind::UnexpectedEof)??;
    let order: Order = serde_json::from_str(&line)?;
    if let Some(Err(error)) = order.reach.as_ref().map(Reach::enter) {
        return say(Report::Refused(error));
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let report = runtime.block_on(watch(&order, socket.try_clone()?));
    orphans::kill(|_| true)?;
    report.unwrap_or_else(|cause| Some(Report::Broken(cause.to_string()))).map_or(Ok(()), say)
}

/// `None` if it was stopped before the command ended.
async fn watch(order: &Order, socket: std::os::unix::net::UnixStream) -> io::Result<Option<Report>> {
    process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    orphans::adopt()?;
    let limit = Rlimit { current: order.open_files, ..process::getrlimit(Resource::Nofile) };
    process::setrlimit(Resource::Nofile, limit)?;
    socket.set_nonblocking(true)?;
    let mut socket = UnixStream::from_std(socket)?;
    let (mut deaths, mut stop) = (signal(SignalKind::child())?, signal(SignalKind::terminate())?);
    let mut command = Command::new(&order.command[0]);
    command.args(&order.command[1..]).stdin(Stdio::null()).stdout(io::stderr());
    let leader = match command.process_group(0).spawn() {
        Ok(child) => Pid::from_child(&child),
        Err(cause) => return Ok(Some(Report::NotStarted(cause.to_string()))),
    };
    // For when the keeper is killed along with the tester.
    let _killer = super::at_our_end(r#"kill -KILL "-$1""#, leader.as_raw_nonzero().to_string())?;
    loop {
        tokio::select! {
            _ = deaths.recv() => {}
            _ = stop.recv() => return Ok(None),
            _ = socket.read_u8() => return Ok(None),
        }
        while let Some((pid, status)) = process::wait(WaitOptions::NOHANG)? {
            if pid == leader {
                return Ok(Some(Report::Ended(status.as_raw())));
            }
        }
    }
}
