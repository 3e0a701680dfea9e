//! Runs a cluster on this machine, with each node as a process of its own.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ogv_core::api::Health;
use ogv_core::{NodeInfo, fail};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

use super::ClusterDir;
use super::faults::{FAULTS, Faults};
use crate::monitor::is_serving;
use crate::process::Report;
use crate::server::POLL;
use crate::{Config, data, files};

pub(super) const LOG: &str = "node.log";
/// How long to wait for nodes that may be paused or cut off, and so may never get further.
const GRACE: Duration = Duration::from_secs(5);
const FEWEST_THREADS: usize = 4;
const THREADS: &str = "TOKIO_WORKER_THREADS";

#[derive(Serialize)]
pub struct Running {
    pub name: String,
    pub region: String,
    pub url: String,
    pub pid: u32,
    pub dir: PathBuf,
    pub log: PathBuf,
    pub monitor: Option<SocketAddr>,
}

impl ClusterDir {
    /// Starts each node that is not running, as `program node FOLDER`, and waits until all serve.
    pub async fn up(&self, program: &Path, patience: Duration) -> Result<Vec<Running>> {
        self.check_local()?;
        crate::process::raise_file_limit();
        let mut children: Vec<Option<Child>> = self.nodes().iter().map(|_| None).collect();
        let emptied = self.emptied();
        let (deadline, mut serving_since) = (Instant::now() + patience, None);
        loop {
            // A node that was just killed looks alive for a moment, and is started on a later round.
            sleep(2 * POLL).await;
            let reports = self.reports()?;
            for ((node, report), child) in self.nodes().iter().zip(&reports).zip(&mut children) {
                match (report, child.as_mut().map(Child::try_wait).transpose()?) {
                    (None, None) => {
                        if let Some(config) = emptied.iter().find(|it| it.name == node.name) {
                            crate::take_new_disk(config)?;
                        }
                        *child = Some(self.spawn(program, node)?);
                    }
                    (None, Some(Some(_exited))) => return Err(self.why_stopped(node)),
                    _ => {}
                }
            }
            let health = |report: &Option<Report>| report.map_or(Health::Unreachable, |report| report.health);
            let waiting =
                self.nodes().into_iter().zip(&reports).find(|(_, report)| !is_serving(health(report)));
            if let Some((node, _)) = waiting {
                if Instant::now() > deadline {
                    let log = self.folder(&node.name).join(LOG);
                    let advice = "heal any cut, or wait longer with --timeout";
                    fail!(
                        Unavailable,
                        "{} runs, but has not caught up; {advice}, and see {}",
                        node.name,
                        log.display()
                    );
                }
                continue;
            }
            let waited = serving_since.get_or_insert_with(Instant::now).elapsed();
            let settled = waited > GRACE || reports.iter().all(|report| health(report) == Health::Ready);
            if settled
                && !reports.iter().flatten().any(|report| is_dying(report.pid))
                && self.reports()? == reports
            {
                let running = self.nodes().into_iter().zip(reports.into_iter().flatten());
                return running.map(|(node, report)| self.describe(node, report)).collect();
            }
        }
    }

    /// The nodes whose data directories are gone from their folders. A mount point would be there, so `up` makes new
    /// ones, as at the first start. It never marks enough seats to found a group again.
    fn emptied(&self) -> Vec<Config> {
        let layout = &self.layout.layout;
        let config = |id| Config::load(&self.folder(&layout.node(id).name)).ok();
        let is_spared = |id| {
            layout.seat_of(id).map(|group| &layout.groups[group]).is_none_or(|group| {
                let is_unused = |&&seat: &&_| config(seat).is_none_or(|it| !data::has_served(&it.data));
                group.seats.iter().filter(is_unused).count() < group.majority()
            })
        };
        let is_gone =
            |it: &Config| it.data == it.folder.join(super::DATA) && it.data.symlink_metadata().is_err();
        layout.members().filter_map(|id| config(id).filter(|it| is_gone(it) && is_spared(id))).collect()
    }

    /// Stops every node, and returns how many ran.
    pub async fn down(&self) -> Result<usize> {
        self.check_local()?;
        let (started, ran) = (Instant::now(), self.signal(Signal::TERM)?);
        // A paused node takes the first signal once it is woken.
        while self.signal(if started.elapsed() > GRACE { Signal::KILL } else { Signal::CONT })? > 0 {
            sleep(POLL).await;
        }
        Ok(ran)
    }

    /// Kills a node as a crash would, and waits until it is gone.
    pub async fn kill(&self, name: &str) -> Result<()> {
        while let Some(report) = Report::read(&self.folder(name))? {
            send(report, Signal::KILL)?;
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Drops the traffic between `region` and the others.
    pub async fn cut(&self, region: &str) -> Result<()> {
        let regions = self.layout.layout.regions();
        if !regions.iter().any(|known| known == region) {
            fail!(NotFound, "the cluster has no region {region:?}; give one of {}", regions.join(", "));
        }
        self.change_faults(|faults| _ = faults.cut.insert(region.into())).await
    }

    pub async fn heal(&self) -> Result<()> {
        self.change_faults(|faults| faults.cut.clear()).await
    }

    pub async fn delay(&self, round_trips: Vec<u32>) -> Result<()> {
        self.change_faults(|faults| faults.round_trips = round_trips).await
    }

    /// Extends the faults to addresses that a new layout brought.
    pub async fn renew_faults(&self) -> Result<()> {
        self.change_faults(|_| ()).await
    }

    /// Returns once the running nodes obey the change.
    async fn change_faults(&self, change: impl FnOnce(&mut Faults)) -> Result<()> {
        self.check_local()?;
        let mut faults = Faults::read_from(&self.path.join(FAULTS))?;
        change(&mut faults);
        faults.version += 1;
        files::write_toml(&self.path.join(FAULTS), &faults)?;
        self.signal(Signal::HUP)?;
        let started = Instant::now();
        while started.elapsed() < GRACE
            && self.reports()?.iter().flatten().any(|it| it.faults < faults.version)
        {
            sleep(POLL).await;
        }
        Ok(())
    }

    fn check_local(&self) -> Result<()> {
        if !self.is_local() {
            let advice = "run it with `ogv serve`, or each of its nodes with `ogv node`";
            fail!(Invalid, "{} was not made by `ogv cluster up`; {advice}", self.path.display());
        }
        Ok(())
    }

    fn reports(&self) -> Result<Vec<Option<Report>>> {
        self.nodes().iter().map(|node| Report::read(&self.folder(&node.name))).collect()
    }

    /// Returns how many nodes there were to signal.
    fn signal(&self, signal: Signal) -> Result<usize> {
        let running: Vec<Report> = self.reports()?.into_iter().flatten().collect();
        running.iter().try_for_each(|report| send(*report, signal))?;
        Ok(running.len())
    }

    fn spawn(&self, program: &Path, node: &NodeInfo) -> Result<Child> {
        let folder = self.folder(&node.name);
        let log = File::options().create(true).append(true).open(folder.join(LOG));
        let log = log.with_context(|| format!("cannot start the node in {}", folder.display()))?;
        let mut command = Command::new(program);
        command.arg("node").arg(&folder).arg("--json").current_dir("/").process_group(0);
        let cores = std::thread::available_parallelism()?.get();
        let share = threads_of_each(self.nodes().len(), cores);
        if share < cores && std::env::var_os(THREADS).is_none() {
            command.env(THREADS, share.to_string());
        }
        Ok(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?)
    }

    /// A node that fails ends its log with the error, as JSON.
    fn why_stopped(&self, node: &NodeInfo) -> anyhow::Error {
        let log = self.folder(&node.name).join(LOG);
        let last_error = || -> Result<ogv_core::Error> {
            let text = fs::read_to_string(&log)?;
            let last: serde_json::Value = serde_json::from_str(text.lines().last().unwrap_or_default())?;
            let Some(message) = last["error"]["message"].as_str() else { bail!("it gave no reason") };
            Ok(ogv_core::Error::new(serde_json::from_value(last["error"]["code"].clone())?, message))
        };
        let cause = last_error().map_or_else(|_| anyhow::anyhow!("see {}", log.display()), Into::into);
        cause.context(format!("node {} stopped", node.name))
    }

    fn describe(&self, node: &NodeInfo, Report { pid, monitor, .. }: Report) -> Result<Running> {
        let (NodeInfo { name, region, .. }, config) = (node.clone(), Config::load(&self.folder(&node.name))?);
        let (url, log) = (self.url(node).to_string(), config.folder.join(LOG));
        Ok(Running { name, region, url, pid, dir: config.data, log, monitor })
    }
}

/// Nodes that share a machine share out its cores, and leave a share for their slow work and their clients. More threads
/// would only take each other's cores, with locks in hand. See `journal/a-full-machine.md`.
fn threads_of_each(nodes: usize, cores: usize) -> usize {
    if nodes == 1 { cores } else { (cores / (nodes + 1)).max(FEWEST_THREADS) }
}

fn send(Report { pid, .. }: Report, signal: Signal) -> Result<()> {
    match kill_process(Pid::from_raw(pid as i32).context("a node's process has no id")?, signal) {
        Err(rustix::io::Errno::SRCH) => Ok(()),
        sent => sent.with_context(|| format!("cannot signal process {pid}")),
    }
}

/// Whether Linux says that a process has been killed. It keeps its lock until its last thread has ended.
fn is_dying(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let pending =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    pending.is_some_and(|signals| signals >> (Signal::KILL.as_raw() - 1) & 1 == 1)
}
