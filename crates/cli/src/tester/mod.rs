//! Runs a test's command on a tree, for `ogv test`, `ogv queue` and `ogv bisect`.

mod builds;
pub mod keeper;
mod key_files;
mod orphans;
mod reach;
mod surroundings;
mod variables;

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ffi::{OsStr, OsString};
use std::io::{self, PipeWriter, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, ExitStatus, Stdio};
use std::time::Duration;

use ogv_client::secrets::{OwnKey, refuse_our_own};
use ogv_client::{QueueJob, TreeToTest};
use ogv_core::{Code, Result, fail};
use ogv_workdir::Scratch;
use rustix::process::{self, DumpableBehavior, Pid, Resource, Rlimit, Signal};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::pipe;
use tokio::process::{Child, Command};
use tokio::sync::Mutex;
use tokio::time::timeout;

use self::builds::Slot;
use self::keeper::{Order, Report};
use self::orphans::Process;
use self::surroundings::{AllowArgs, Surroundings};
use crate::context::Context;
use crate::output;

const SHELL: &str = "/bin/sh";
/// So much of the end of a failed test's output is recorded.
const TAIL_BYTES: usize = 2000;
/// No key file is longer.
const KEY_BYTES: usize = 512;
const HAS_A_KEY: &str = "(The output is left out, as it has a private key of ogv's.)";
/// How long output is still read once the command has ended. Something that could not be killed may hold the pipe open.
const DRAINING: Duration = Duration::from_secs(1);
/// How long a keeper may take to end what the test has left. That may keep stopping it.
const TIDYING: Duration = Duration::from_secs(10);
/// Follows the output of a failed test that speaks of a denial.
const DENIED: &str = "(A test may use only some paths. `--allow-read` and `--allow-write` give it more.)";

#[derive(clap::Args)]
pub struct TestArgs {
    /// The name by which rules ask for this test
    #[arg(long = "as", value_name = "TEST", default_value = "", hide_default_value = true, required = true)]
    pub test: String,
    #[command(flatten)]
    allowed: AllowArgs,
    #[command(flatten)]
    run: RunArgs,
}

impl TestArgs {
    /// What it finds will be signed, so its tests can read none of the keys that this command knows of.
    /// `scripts` are those that it will be asked to run in place of the command.
    pub fn tester(&self, jobs: usize, scripts: &[&str], signer: OwnKey, cx: &Context) -> Result<Tester<'_>> {
        let programs = match self.run.command.first() {
            Some(program) => check_name(&self.test).map(|()| vec![program.into()])?,
            None => scripts.iter().flat_map(|it| programs_in(it)).collect(),
        };
        let copy = cx.home().ok().flatten().and_then(|home| home.settings.key.clone());
        let (own, inherited) = (ogv_client::Home::locate()?.key_path(), std::env::var_os("OGV_KEY"));
        let keys = [cx.key.clone(), copy, inherited.map(Into::into), Some(own)];
        let mut keys: Vec<_> =
            keys.into_iter().flatten().map(std::path::absolute).collect::<io::Result<_>>()?;
        // A name such as `/dev/stdin` leads elsewhere in another process.
        keys.extend(Vec::from_iter(keys.iter().flat_map(|path| path.canonicalize())));
        let surroundings = Surroundings::new(&self.allowed, &programs, keys, signer)?;
        Tester::new(&self.run, jobs, Some(surroundings))
    }
}

/// The words of a shell's command that are the paths of programs.
fn programs_in(script: &str) -> Vec<PathBuf> {
    let words = script.split([';', '&', '|', '(', ')', '\n']).flat_map(shlex::Shlex::new).map(PathBuf::from);
    words.filter(|it| it.is_file() && rustix::fs::access(it, rustix::fs::Access::EXEC_OK).is_ok()).collect()
}

pub fn check_name(test: &str) -> Result<()> {
    if test.is_empty() || test.contains(char::is_control) {
        fail!(Malformed, "{test:?} cannot be the name of a test"; "give one such as `unit`");
    }
    Ok(())
}

/// What a queue says of one run.
#[derive(Default)]
pub struct Asked<'a> {
    pub job: QueueJob,
    /// For a shell, in place of the program and its arguments.
    pub script: Option<&'a str>,
}

#[derive(clap::Args)]
pub struct RunArgs {
    /// A test that takes longer is killed, and fails
    #[arg(long, value_name = "SECONDS", default_value = "1800", value_parser = crate::context::seconds)]
    time_limit: Duration,
    /// The program and its arguments. It runs at the root of a copy of the tree, and passes by exiting with 0.
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

pub struct Failure {
    pub why: String,
    /// If the command has exited.
    pub status: Option<i32>,
}

impl Failure {
    fn before_running(why: String) -> Self {
        Self { why, status: None }
    }
}

pub struct Tester<'a> {
    args: &'a RunArgs,
    /// The command's output goes to standard error as it comes.
    pub echoes: bool,
    /// Each job's copy of the tree, and where that is built.
    scratches: Vec<Mutex<(Scratch, Vec<Slot>)>>,
    /// The keepers that are running.
    keepers: RefCell<Vec<Pid>>,
    directory: TempDir,
    /// With none, the command has all that its user has.
    surroundings: Option<Surroundings>,
    /// The limit that this process was started with.
    open_files: Option<u64>,
    /// The directory is removed once this is closed here, and in every keeper.
    sweeper: ChildStdin,
}

/// It leaves alone what is mounted there, and the modes of files, which may have other names.
const SWEEP: &str = r#"grep -qF "/${1##*/}/" /proc/self/mountinfo && exit
find "$1" -type d ! -perm -700 -exec chmod u+rwx {} ';'; rm -rf "$1""#;

/// Runs `script` once the result is closed, as it is however this process ends.
fn at_our_end(script: &str, argument: impl AsRef<OsStr>) -> io::Result<ChildStdin> {
    Ok(on_closing(script, argument)?.stdin.expect("it is a pipe"))
}

/// A shell that runs `script` once its standard input is closed.
pub fn on_closing(script: &str, argument: impl AsRef<OsStr>) -> io::Result<std::process::Child> {
    let mut shell = std::process::Command::new(SHELL);
    shell.args(["-c", &format!("trap '' TERM; read _; {script}"), "sh"]).arg(argument).env_clear();
    shell.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    shell.spawn()
}

/// One of them may be a key file.
fn pass_on_no_open_files() -> io::Result<()> {
    for entry in std::fs::read_dir("/proc/self/fd")? {
        if let Ok(number @ 3..) = entry?.file_name().to_string_lossy().parse() {
            // SAFETY: if it has been closed meanwhile, this fails, or sets a flag that every file opened here has.
            #[allow(unsafe_code)]
            let file = unsafe { BorrowedFd::borrow_raw(number) };
            rustix::io::fcntl_setfd(file, rustix::io::FdFlags::CLOEXEC).ok();
        }
    }
    Ok(())
}

/// Gives a keeper its order, and waits for its report.
async fn direct(mut socket: UnixStream, order: &Order) -> io::Result<Option<Report>> {
    socket.write_all((serde_json::to_string(order)? + "\n").as_bytes()).await?;
    let line = BufReader::new(socket).lines().next_line().await?;
    Ok(line.map(|line| serde_json::from_str(&line)).transpose()?)
}

fn keeper_for(job: usize, root: &Path, own: &Path, surroundings: Option<&Surroundings>) -> Command {
    let mut keeper = Command::new("/proc/self/exe");
    match surroundings {
        Some(it) => keeper.env_clear().envs(it.variables.passed.clone()),
        None => keeper
            .env_clear()
            .envs(std::env::vars_os().filter(|it| !it.0.as_encoded_bytes().starts_with(b"OGV_"))),
    };
    keeper.env("OGV_HOME", own.join("ogv")).env("OGV_JOB", job.to_string());
    keeper.arg0(keeper::NAME).current_dir(root).env("PWD", root);
    keeper
}

/// Tells a queue's test what its tree is made of.
fn tell(keeper: &mut Command, job: &QueueJob, tree: &TreeToTest, own: &Path) -> io::Result<()> {
    if job.test.is_empty() {
        return Ok(());
    }
    keeper.env("OGV_TEST", &job.test).env("OGV_BASE", tree.base.token().to_string());
    let mut list = |variable, file, names: Vec<&[u8]>| {
        keeper.env(variable, own.join(file));
        std::fs::write(
            own.join(file),
            names.iter().flat_map(|name| [name, &b"\0"[..]]).collect::<Vec<_>>().concat(),
        )
    };
    list("OGV_BRANCHES", "branches", job.branches.iter().map(String::as_bytes).collect())?;
    if !job.branches.is_empty() {
        list("OGV_CHANGED", "changed", tree.changes.keys().map(|path| path.as_bytes()).collect())?;
    }
    Ok(())
}

impl Drop for Tester<'_> {
    /// As [`SWEEP`], it empties nothing that a test has left mounted.
    fn drop(&mut self) {
        let name = self.directory.path().file_name().unwrap_or_default().display();
        let (part, mounts) = (format!("/{name}/"), std::fs::read("/proc/self/mountinfo").unwrap_or_default());
        self.directory.disable_cleanup(String::from_utf8_lossy(&mounts).contains(&part));
    }
}

impl<'a> Tester<'a> {
    pub fn new(args: &'a RunArgs, jobs: usize, surroundings: Option<Surroundings>) -> Result<Self> {
        pass_on_no_open_files()?;
        // A test runs as the same user, who could otherwise read the key from this process's memory or open files.
        process::set_dumpable_behavior(DumpableBehavior::NotDumpable).map_err(io::Error::from)?;
        orphans::adopt()?;
        let Rlimit { current: open_files, maximum } = process::getrlimit(Resource::Nofile);
        process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
        let directory = TempDir::with_prefix("ogv-test-")?;
        let scratches = (0..jobs)
            .map(|job| (Scratch::new(directory.path().join(job.to_string())), Vec::new()).into())
            .collect();
        let sweeper = at_our_end(SWEEP, directory.path())?;
        Ok(Self {
            args,
            echoes: false,
            scratches,
            keepers: RefCell::default(),
            directory,
            surroundings,
            open_files,
            sweeper,
        })
    }

    /// Why the tree fails, if it does.
    pub async fn test(&self, asked: Asked<'_>, mut tree: TreeToTest) -> Result<Option<Failure>> {
        let (scratch, slots) = &mut *self.scratches[asked.job.number].lock().await;
        if self.surroundings.as_ref().map_or(Ok(false), |it| it.renew(slots))? {
            *scratch = Scratch::new(scratch.root().into());
        }
        match scratch.fill(&tree).await {
            // If main can be written, a branch has a file that this disk cannot hold.
            Err(error) if error.code == Code::Io && !tree.changes.is_empty() => {
                tree.changes.clear();
                scratch.fill(&tree).await.map(|_| Some(Failure::before_running(error.message)))
            }
            Err(error) => Err(error),
            Ok(left_out) => {
                if !left_out.is_empty() && tree.base.branch_name().is_some() {
                    let at = tree.base.branch_at().await?;
                    let changed = at.laid().await.map(|(base, laid)| laid.paths(base))?;
                    if let Some((path, why)) = left_out.iter().find(|(path, _)| changed.contains(path)) {
                        return Ok(Some(Failure::before_running(format!("cannot write {path:?}: {why}"))));
                    }
                }
                for (path, why) in left_out {
                    output::warn(&format!("the test runs without {path:?}: {why}"));
                }
                let outcome = self.run(&asked, &tree, scratch.root(), slots).await?;
                let shared = self.surroundings.as_ref().filter(|_| self.scratches.len() > 1);
                shared.map_or(Ok(()), Surroundings::check_apart).map(|()| outcome)
            }
        }
    }

    /// Each run has a directory for its home and its temporary files, so that it leaves nothing for the next.
    async fn run(
        &self,
        asked: &Asked<'_>,
        tree: &TreeToTest,
        root: &Path,
        slots: &[Slot],
    ) -> Result<Option<Failure>> {
        let own = TempDir::with_prefix_in("run-", self.directory.path())?.keep();
        let mut sweeper = on_closing(SWEEP, &own)?;
        let outcome = self.run_with(asked, tree, root, slots, &own).await;
        tokio::task::spawn_blocking(move || sweeper.wait()).await.map_err(io::Error::from)??;
        outcome
    }

    async fn run_with(
        &self,
        asked: &Asked<'_>,
        tree: &TreeToTest,
        root: &Path,
        slots: &[Slot],
        own: &Path,
    ) -> Result<Option<Failure>> {
        let (RunArgs { command, time_limit }, mut keeper) =
            (self.args, keeper_for(asked.job.number, root, own, self.surroundings.as_ref()));
        let command =
            asked.script.map_or_else(|| command.clone(), |it| [SHELL, "-c", it].map(Into::into).into());
        tell(&mut keeper, &asked.job, tree, own)?;
        let reach =
            self.surroundings.as_ref().map(|it| it.prepare(own, root, slots, &mut keeper)).transpose()?;
        let order = Order { command: command.clone(), reach, open_files: self.open_files };
        let (output, input) = io::pipe()?;
        let (output, mut tail) = (pipe::Receiver::from_owned_fd(output.into())?, VecDeque::new());
        let (mut keeper, socket) = self.start(keeper, input)?;
        let id = keeper.id().and_then(|id| Pid::from_raw(id as i32)).expect("it has not been waited for");
        let began = Process::of(id).map_or(0, |it| it.began);
        self.keepers.borrow_mut().push(id);
        let (ended, end) = {
            let mut reading = std::pin::pin!(futures::future::maybe_done(self.read(output, &mut tail)));
            let ended = {
                let mut waiting = std::pin::pin!(timeout(*time_limit, direct(socket, &order)));
                tokio::select! {
                    ended = &mut waiting => ended,
                    () = &mut reading => waiting.await,
                }
            };
            // Its socket is closed, so it leaves nothing of the test to disturb the next. The test may have stopped it.
            process::kill_process(id, Signal::CONT).ok();
            if timeout(TIDYING, keeper.wait()).await.is_err() {
                keeper.start_kill()?;
            }
            let end = keeper.wait().await?;
            self.keepers.borrow_mut().retain(|it| *it != id);
            if !end.success() {
                self.kill_orphans(began)?;
            }
            timeout(DRAINING, reading).await.ok();
            (ended, end)
        };
        let (why, status) = match ended.ok().transpose()? {
            None => (format!("it was killed after {time_limit:?}"), None),
            Some(None) => (format!("the process that watched it was stopped ({end})"), None),
            Some(Some(Report::Ended(0))) => return Ok(None),
            Some(Some(Report::Ended(status))) => {
                let status = ExitStatus::from_raw(status);
                (status.to_string(), status.code())
            }
            Some(Some(Report::NotStarted(cause))) => {
                (format!("{:?} could not be started: {cause}", command[0]), None)
            }
            Some(Some(Report::Refused(error))) => return Err(error),
            Some(Some(Report::Broken(cause))) => fail!(Io, "cannot run the test: {cause}"),
        };
        let mut why = format!("{why}\n\n{}", self.recordable(tail.make_contiguous())).trim_end().to_owned();
        if order.reach.is_some_and(|it| !it.is_everything())
            && why.to_lowercase().contains("permission denied")
        {
            why = format!("{why}\n\n{DENIED}");
            if self.echoes {
                output::warn(DENIED.trim_matches(['(', ')']));
            }
        }
        Ok(Some(Failure { why, status }))
    }

    /// A test can kill its keeper. All that it has started is then this process's, and in another session.
    fn kill_orphans(&self, since: u64) -> io::Result<()> {
        let (session, keepers) =
            (Process::of(process::getpid()).and_then(|it| it.session), self.keepers.borrow());
        orphans::kill(|it| it.session != session && it.began >= since && !keepers.contains(&it.id))
    }

    /// The end of a test's output, as history may have it.
    fn recordable(&self, output: &[u8]) -> String {
        let start = output.len().saturating_sub(TAIL_BYTES);
        match &self.surroundings {
            None => String::from_utf8_lossy(&output[start..]).into(),
            Some(it) if refuse_our_own(&Default::default(), output, it.signer).is_err() => HAS_A_KEY.into(),
            Some(it) => it.variables.blanked(output, start),
        }
    }

    fn start(&self, mut keeper: Command, output: PipeWriter) -> io::Result<(Child, UnixStream)> {
        let (own, other) = std::os::unix::net::UnixStream::pair()?;
        keeper.stdin(OwnedFd::from(other)).stdout(self.sweeper.as_fd().try_clone_to_owned()?).stderr(output);
        own.set_nonblocking(true)?;
        Ok((keeper.spawn()?, UnixStream::from_std(own)?))
    }

    async fn read(&self, mut output: pipe::Receiver, tail: &mut VecDeque<u8>) {
        let mut buffer = vec![0; 1 << 16];
        let kept = TAIL_BYTES
            + self.surroundings.as_ref().map_or(0, |it| it.variables.longest_secret()).max(KEY_BYTES);
        while let Ok(count @ 1..) = output.read(&mut buffer).await {
            if self.echoes {
                io::stderr().write_all(&buffer[..count]).ok();
            }
            tail.extend(&buffer[..count]);
            tail.drain(..tail.len().saturating_sub(kept));
        }
    }
}
