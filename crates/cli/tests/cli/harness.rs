//! Runs the binary in a temporary directory, with a real cluster that ends with the test.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

/// Runs `ogv` in one directory, with one home. Its methods give changed copies.
#[derive(Clone)]
pub struct Ogv {
    pub dir: PathBuf,
    env: Vec<(&'static str, String)>,
}

#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ogv {
    /// Works in `dir`, and keeps the user's key in `dir/home`.
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.into(), env: Vec::new() }.with("OGV_HOME", dir.join("home").display())
    }

    pub fn with(&self, variable: &'static str, value: impl ToString) -> Self {
        Self { env: [&self.env[..], &[(variable, value.to_string())]].concat(), ..self.clone() }
    }

    pub fn variable(&self, name: &str) -> Option<&str> {
        self.env.iter().rfind(|(variable, _)| *variable == name).map(|(_, value)| value.as_str())
    }

    pub fn cd(&self, dir: &str) -> Self {
        Self { dir: self.dir.join(dir), ..self.clone() }
    }

    pub fn write(&self, path: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.dir.join(path).parent().unwrap()).unwrap();
        fs::write(self.dir.join(path), bytes).unwrap();
    }

    pub fn read(&self, path: &str) -> String {
        fs::read_to_string(self.dir.join(path)).unwrap()
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ogv"));
        command.args(args).current_dir(&self.dir).env_clear().envs(self.env.iter().cloned());
        command.env("PATH", std::env::var_os("PATH").unwrap_or_default());
        command
    }

    pub fn run(&self, args: &[&str]) -> Ran {
        let output = self.command(args).output().unwrap();
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        Ran { code: output.status.code(), stdout: text(&output.stdout), stderr: text(&output.stderr) }
    }

    /// The standard output of a command that must succeed.
    #[track_caller]
    pub fn ok(&self, args: &[&str]) -> String {
        let ran = self.run(args);
        assert_eq!(ran.code, Some(0), "ogv {args:?}\n{}{}", ran.stdout, ran.stderr);
        ran.stdout
    }

    #[track_caller]
    pub fn json(&self, args: &[&str]) -> Value {
        serde_json::from_str(&self.ok(&[&["--json"], args].concat())).unwrap()
    }

    /// The `{"code", "message", "retryable"}` of a command that must fail, with the matching exit status.
    #[track_caller]
    pub fn error(&self, args: &[&str]) -> Value {
        let ran = self.run(&[&["--json"], args].concat());
        let error = serde_json::from_str::<Value>(&ran.stdout).unwrap_or_default()["error"].take();
        assert_eq!(ran.code, Some(if error["retryable"] == true { 75 } else { 1 }), "ogv {args:?}: {ran:?}");
        error
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Node {
    pub name: String,
    pub region: String,
    pub url: String,
    pub pid: u32,
    pub dir: PathBuf,
    pub monitor: String,
}

impl Node {
    /// Sends a signal such as `KILL`, `STOP` or `CONT`.
    pub fn signal(&self, name: &str) {
        let kill = format!("kill -{name} {}", self.pid);
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
        // On a busy machine, its other threads go on answering until one has run to take the signal.
        if name == "STOP" {
            eventually("every thread has stopped", || self.is_stopped().then_some(()));
        }
    }

    fn is_stopped(&self) -> bool {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.pid)).unwrap().flatten();
        let mut states =
            threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("stat")).ok());
        states.all(|stat| stat.contains(") T "))
    }
}

/// A cluster in `cluster/` of a temporary directory.
pub struct Cluster {
    /// Runs as the admin, in the temporary directory, with every node as `OGV_URL`.
    pub ogv: Ogv,
    pub nodes: Vec<Node>,
    _dir: TempDir,
}

impl Cluster {
    /// One node: the quickest to start.
    pub fn single() -> Self {
        Self::up(&["--nodes", "1"])
    }

    /// With these options of `cluster up`.
    #[track_caller]
    pub fn up(options: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        Self::up_as(Ogv::new(dir.path()), dir, options)
    }

    /// Another cluster with the same admin.
    #[track_caller]
    pub fn another(&self, options: &[&str]) -> Self {
        Self::of(&self.ogv, options)
    }

    #[track_caller]
    pub fn of(admin: &Ogv, options: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        Self::up_as(Ogv { dir: dir.path().into(), ..admin.clone() }, dir, options)
    }

    #[track_caller]
    fn up_as(ogv: Ogv, dir: TempDir, options: &[&str]) -> Self {
        let mut cluster = Self { ogv, nodes: Vec::new(), _dir: dir };
        cluster.start(options);
        cluster
    }

    /// Runs `cluster up` again, which starts the nodes that are not running.
    #[track_caller]
    pub fn start(&mut self, options: &[&str]) {
        let mut up = self.ogv.json(&[&["cluster", "up", "cluster"], options].concat());
        self.nodes = serde_json::from_value(up["nodes"].take()).unwrap();
        let urls: Vec<&str> = self.nodes.iter().map(|node| node.url.as_str()).collect();
        self.ogv = self.ogv.with("OGV_URL", urls.join(","));
    }

    /// The admin, as a client of one node. Nodes take turns among the regions east, west and north.
    pub fn at(&self, node: usize) -> Ogv {
        self.ogv.with("OGV_URL", &self.nodes[node].url)
    }

    /// A newly granted agent.
    pub fn agent(&self, name: &str) -> Ogv {
        let file = self.ogv.dir.join(format!("{name}.key")).display().to_string();
        self.ogv.ok(&["key", "new", &file, "--name", name, "--agent"]);
        self.ogv.with("OGV_KEY", file)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.ogv.run(&["cluster", "down", "cluster"]);
        for node in self.nodes.iter().filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(node.dir.with_file_name("node.log")).unwrap_or_default();
            log.lines().rev().take(15).for_each(|line| eprintln!("{}: {line}", node.name));
        }
    }
}

/// Waits until `attempt` gives something. The limit only keeps a broken test from hanging.
#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(started.elapsed() < Duration::from_secs(120), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
