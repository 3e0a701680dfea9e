//! Runs a test's command on a tree, for `ogv test` and `ogv queue`.

use std::collections::VecDeque;
use std::ffi::OsString;
use std::io::{self, Write};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use ogv_client::TreeToTest;
use ogv_core::{Code, Result, fail};
use ogv_workdir::Scratch;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use tempfile::TempDir;
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::process::{Child, Command};
use tokio::sync::Mutex;
use tokio::time::timeout;

/// So much of the end of a failed test's output is recorded.
const TAIL_BYTES: usize = 2000;
/// How long output is still read once the command has ended. Something that has left its group may hold the pipe open.
const DRAINING: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct TestArgs {
    /// The name by which rules ask for this test
    #[arg(long = "as", value_name = "TEST")]
    pub test: String,
    #[command(flatten)]
    run: RunArgs,
}

impl TestArgs {
    pub fn tester(&self, jobs: usize) -> Result<Tester<'_>> {
        if self.test.is_empty() || self.test.contains(char::is_control) {
            fail!(Malformed, "{:?} cannot be the name of a test", self.test; "give one such as `--as unit`");
        }
        Tester::new(&self.run, jobs)
    }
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

pub struct Tester<'a> {
    args: &'a RunArgs,
    /// The command's output goes to standard error as it comes.
    pub echoes: bool,
    scratches: Vec<Mutex<Scratch>>,
    directory: TempDir,
    _sweeper: Child,
}

/// Leads a new process group, and runs `script` once it is dropped or this process has ended, however that ends.
fn at_our_end(script: &str, argument: &Path) -> io::Result<Child> {
    let mut shell = Command::new("/bin/sh");
    shell
        .args(["-c", &format!("trap '' TERM; read _; {script}"), "sh"])
        .arg(argument)
        .env_clear()
        .process_group(0);
    shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()
}

impl<'a> Tester<'a> {
    pub fn new(args: &'a RunArgs, jobs: usize) -> Result<Self> {
        // A test runs as the same user, who could otherwise read the key from this process's memory or open files.
        set_dumpable_behavior(DumpableBehavior::NotDumpable).map_err(io::Error::from)?;
        let directory = TempDir::with_prefix("ogv-test-")?;
        let scratches =
            (0..jobs).map(|job| Scratch::new(directory.path().join(job.to_string())).into()).collect();
        let _sweeper = at_our_end(r#"chmod -R u+rwx "$1"; rm -rf "$1""#, directory.path())?;
        Ok(Self { args, echoes: false, scratches, directory, _sweeper })
    }

    /// Why the tree fails, if it does.
    pub async fn test(&self, job: usize, mut tree: TreeToTest) -> Result<Option<Failure>> {
        let mut scratch = self.scratches[job].lock().await;
        match scratch.fill(&tree).await {
            // If main can be written, a branch has a file that this disk cannot hold.
            Err(error) if error.code == Code::Io && !tree.changes.is_empty() => {
                tree.changes.clear();
                scratch.fill(&tree).await.map(|()| Some(Failure { why: error.message, status: None }))
            }
            Err(error) => Err(error),
            Ok(()) => self.run(job, scratch.root()).await,
        }
    }

    async fn run(&self, job: usize, root: &Path) -> Result<Option<Failure>> {
        let (RunArgs { command: words, time_limit }, (output, input)) = (self.args, io::pipe()?);
        let (mut killer, mut command) = (at_our_end("kill -KILL 0", root)?, Command::new(&words[0]));
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"OGV_"))
        {
            command.env_remove(name);
        }
        command
            .env("OGV_HOME", self.directory.path().join("home"))
            .env("OGV_JOB", job.to_string())
            .env("PWD", root);
        command
            .args(&words[1..])
            .current_dir(root)
            .process_group(killer.id().expect("it has not been waited for") as i32);
        let started =
            command.stdin(Stdio::null()).stdout(input.try_clone()?).stderr(input).kill_on_drop(true).spawn();
        drop(command);
        let mut child = match started {
            Ok(child) => child,
            Err(cause) => {
                return Ok(Some(Failure {
                    why: format!("{:?} could not be started: {cause}", words[0]),
                    status: None,
                }));
            }
        };

        let mut tail = VecDeque::new();
        let ended = {
            let mut reading = std::pin::pin!(futures::future::maybe_done(
                self.read(pipe::Receiver::from_owned_fd(output.into())?, &mut tail)
            ));
            let mut waiting = std::pin::pin!(timeout(*time_limit, child.wait()));
            let ended = tokio::select! {
                ended = &mut waiting => ended,
                () = &mut reading => waiting.await,
            };
            // This closes its input, so nothing of the test is left to disturb the next.
            killer.wait().await?;
            timeout(DRAINING, reading).await.ok();
            ended
        };
        let (why, status) = match ended.ok().transpose()? {
            Some(status) if status.success() => return Ok(None),
            Some(status) => (status.to_string(), status.code()),
            None => (format!("it was killed after {time_limit:?}"), None),
        };
        let why = format!("{why}\n\n{}", String::from_utf8_lossy(tail.make_contiguous())).trim_end().into();
        Ok(Some(Failure { why, status }))
    }

    async fn read(&self, mut output: pipe::Receiver, tail: &mut VecDeque<u8>) {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(count @ 1..) = output.read(&mut buffer).await {
            if self.echoes {
                io::stderr().write_all(&buffer[..count]).ok();
            }
            tail.extend(&buffer[..count]);
            tail.drain(..tail.len().saturating_sub(TAIL_BYTES));
        }
    }
}
