use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use ogv_server::Host;
use serde_json::Value;

use super::{assert_refused, client, creating, wait};
use crate::harness::{Cluster, Node, Ogv, eventually};

pub fn free_addresses(count: usize) -> Vec<String> {
    Host::local(count, &Host::regions(1), None).unwrap().into_iter().map(|host| host.address).collect()
}

/// The answer of a node's monitor, which is an error unless its status is 200.
pub fn get(nodes: &[Node], name: &str, path: &str) -> Result<String, String> {
    let mut socket =
        TcpStream::connect(&nodes.iter().find(|node| node.name == name).unwrap().monitor).unwrap();
    socket.write_all(format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes()).unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    if answer.starts_with("HTTP/1.1 200") { Ok(answer) } else { Err(answer) }
}

/// `ogv serve` or `ogv node`, killed when dropped.
pub struct Process(Child);

impl Process {
    pub fn start(ogv: &Ogv, args: &[&str]) -> Self {
        Self::of(ogv.command(args))
    }

    fn of(mut command: Command) -> Self {
        Self(command.arg("--json").stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap())
    }

    /// Waits until it is ready.
    pub fn url(&mut self) -> String {
        let line = BufReader::new(self.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        serde_json::from_str::<Value>(&line).unwrap()["url"].as_str().expect(&line).into()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn one_process_serves_a_repository_alone_and_comes_back_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let mut first = Process::start(&Ogv::new(dir.path()), &["serve", "repo"]);
    let url = first.url();
    assert!(url.contains("@127.0.0.1:"), "{url}");
    let ogv = Ogv::new(dir.path()).with("OGV_URL", &url);
    wait(client(&ogv).land(creating("f", "kept\n"), "")).unwrap();
    assert_refused(&ogv, &["serve", "repo", "--listen", "127.0.0.1:0"], "unavailable", "another process");
    assert_refused(&ogv, &["serve", "home"], "invalid", "holds other files");

    drop(first);
    assert_eq!(Process::start(&ogv, &["serve", "repo"]).url(), url);
    let mut moved = Process::start(&ogv, &["serve", "repo", "--listen", "127.0.0.1:0"]);
    assert_eq!(wait(client(&ogv.with("OGV_URL", moved.url())).cat("f")).unwrap(), "kept\n");
}

#[test]
fn a_repository_works_in_a_directory_whose_parent_cannot_be_listed() {
    let dir = tempfile::tempdir().unwrap();
    let (ogv, parent) = (Ogv::new(dir.path()), dir.path().join("srv"));
    let chmod = |path: &Path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    fs::create_dir_all(parent.join("repo")).unwrap();
    chmod(&parent, 0o311);
    // Root may list anything, unless it gives that power up.
    let as_user = |args: &[&str]| {
        let mut command = ogv.command(args);
        if dir.path().metadata().unwrap().uid() == 0 {
            let program = command.get_program().to_owned();
            command = Command::new("setpriv");
            command.arg("--bounding-set=-dac_override,-dac_read_search").arg(program).args(args);
            command.current_dir(dir.path()).env("OGV_HOME", ogv.variable("OGV_HOME").unwrap());
        }
        Process::of(command)
    };
    for args in [&["serve", "srv/repo"][..], &["node", "srv/repo/nodes/main", "--data", "srv/data"]] {
        if args[0] == "node" {
            assert!(as_user(&[args, &["--new-disk"]].concat()).0.wait().unwrap().success());
        }
        let mut server = as_user(args);
        let admin = client(&ogv.with("OGV_URL", server.url()));
        wait(admin.land(creating("f", "kept\n"), "")).unwrap();
        assert_eq!(wait(admin.cat("f")).unwrap(), "kept\n");
    }
    chmod(&parent, 0o700);
}

#[test]
fn planned_nodes_run_from_their_folders_and_a_stranger_cannot_take_a_seat() {
    let (dir, addresses) = (tempfile::tempdir().unwrap(), free_addresses(3));
    let ogv = Ogv::new(dir.path());
    let [a, b, c] = &addresses[..] else { unreachable!() };
    ogv.write(
        "hosts",
        format!("\u{feff}# name region address\r\na one {a}\r\n\r\nb\ttwo {b} # spare\r\nc three {c}"),
    );
    let ogv =
        ogv.with("OGV_URL", ogv.json(&["cluster", "plan", "hosts"])["nodes"][0]["url"].as_str().unwrap());
    ogv.ok(&["cluster", "plan", "hosts", "--out", "foreign"]);
    let start = |name: &str| {
        Process::start(&ogv, &["node", &format!("{name}/node.toml"), "--data", &format!("{name}-data")])
    };
    for name in ["a", "b", "c"] {
        fs::rename(dir.path().join("cluster/nodes").join(name), dir.path().join(name)).unwrap();
        ogv.ok(&["node", name, "--data", &format!("{name}-data"), "--new-disk"]);
    }
    let (mut first, second) = (start("a"), start("b"));
    first.url();
    let admin = client(&ogv);
    wait(admin.land(creating("secret", "for members\n"), "")).unwrap();

    // It has the layout and the shared secret, and trusts the cluster. Only its certificate is another's.
    let (real, foreign) = (ogv.read("c/secrets.toml"), ogv.read("foreign/nodes/c/secrets.toml"));
    let own_part = |secrets: &str| secrets.find("\ncertificate =").unwrap();
    ogv.write("c/secrets.toml", [&real[..own_part(&real)], &foreign[own_part(&foreign)..]].concat());
    let stranger = start("c");
    eventually("it listens", || TcpStream::connect(c).ok());
    drop(second);
    let hasty = admin.with_timeout(std::time::Duration::from_secs(2));
    assert_eq!(wait(hasty.land(creating("next", "\n"), "")).unwrap_err().code, ogv_core::Code::NotConfirmed);
    assert_eq!(ogv.json(&["cluster", "status"])["nodes"][2]["health"], "unreachable");

    drop(stranger);
    ogv.write("c/secrets.toml", real);
    let mut third = start("c");
    wait(admin.resend()).unwrap();
    assert_eq!(wait(client(&ogv.with("OGV_URL", third.url())).cat("secret")).unwrap(), "for members\n");
}

#[test]
fn a_mistake_in_the_hosts_is_named_and_leaves_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let ogv = Ogv::new(dir.path());
    for (hosts, code, words) in [
        ("a one\n", "invalid", "line 1 of hosts"),
        ("\na one 127.0.0.1\n", "malformed", "host:port"),
        ("../a one 127.0.0.1:1\n", "malformed", "cannot name"),
        ("a one 127.0.0.1:1\nA two 127.0.0.1:2\n", "invalid", "its own name"),
        ("# old\rb one 127.0.0.1:1\r\na one\r", "invalid", "line 3 of hosts"),
        ("a East h:1\nb east h:2\n", "invalid", "East and east"),
        ("a one [::1]:1\nb one [0::1]:1\n", "invalid", "its own name and address"),
        ("a one h:0\n", "malformed", "cannot call h:0"),
        ("a one 0.0.0.0:7420\n", "malformed", "cannot call"),
        ("a one 10.0.1.256:7420\n", "malformed", "not an address"),
        ("a one 10.0.1:7420\n", "malformed", "not an address"),
        ("a one ::1:7420\n", "malformed", "brackets"),
        ("a one db,1:7420\n", "malformed", "not an address"),
        ("a one h:1 h..x:2\n", "malformed", "not an address"),
        ("a one h:1 H:1\n", "invalid", "another port"),
        ("# none\n", "invalid", "one on each line"),
    ] {
        ogv.write("hosts", hosts);
        assert_refused(&ogv, &["cluster", "plan", "hosts"], code, words);
        assert!(dir.path().join("cluster").read_dir().map_or(true, |mut found| found.next().is_none()));
    }
}

#[test]
fn a_node_refuses_data_that_is_not_its_own_and_secrets_that_others_can_read() {
    let (mut cluster, other) = (Cluster::up(&[]), Cluster::single());
    let (ogv, up) = (cluster.ogv.clone(), ["cluster", "up", "cluster"]);
    assert_refused(&ogv, &["cluster", "up", "cluster", "--nodes", "9"], "invalid", "has 3 nodes");
    assert_eq!(ogv.json(&["cluster", "down", "cluster"])["stopped"], 3);
    other.ogv.ok(&["cluster", "down", "cluster"]);
    let cases = [
        (&other.nodes[0].dir, "wrong_repository", "another cluster"),
        (&cluster.nodes[1].dir, "invalid", "of node west-1"),
        (&ogv.dir, "invalid", "holds other files"),
    ];
    for (data, code, words) in cases {
        assert_refused(
            &ogv,
            &["node", "cluster/nodes/east-1", "--data", data.to_str().unwrap()],
            code,
            words,
        );
    }

    for file in ["cluster/nodes/east-1/data/owner.toml", "cluster/nodes/east-1/node.toml"] {
        let text = ogv.read(file);
        ogv.write(file, text.replace("format = 1", "format = 2"));
        assert_refused(&ogv, &up, "unsupported_version", "format 2");
        ogv.write(file, text);
    }
    let mode = |path: &str| ogv.dir.join(path).metadata().unwrap().permissions().mode() & 0o777;
    let secrets = "cluster/nodes/east-1/secrets.toml";
    assert_eq!(
        [secrets, "cluster/authority.toml", "cluster/nodes/east-1/data"].map(mode),
        [0o600, 0o600, 0o700]
    );
    let chmod = |mode| fs::set_permissions(ogv.dir.join(secrets), fs::Permissions::from_mode(mode)).unwrap();
    chmod(0o644);
    assert_refused(&ogv, &up, "forbidden", "chmod 600");
    chmod(0o600);
    cluster.start(&[]);
}

#[test]
fn the_monitor_shows_health_and_every_metric_that_an_alert_uses() {
    let cluster = Cluster::up(&[]);
    let east = |path| get(&cluster.nodes, "east-1", path);
    eventually("it is healthy", || east("/healthz").ok());
    assert!(east("/livez").is_ok() && east("/readyz").is_ok() && east("/files").is_err());
    let metrics = east("/metrics").unwrap();
    let words =
        include_str!("../../../../../deploy/alerts.yml").split(|c: char| !c.is_alphanumeric() && c != '_');
    for name in
        words.filter(|word| word.starts_with("ogv_")).chain(["ogv_cpu_seconds_total", "ogv_disk_bytes"])
    {
        assert!(metrics.contains(&format!("\n{name} ")), "{name} is not in {metrics}");
    }
    for series in [
        r#"ogv_calls_total{kind="peer_store",outcome="answered"} "#,
        r#"ogv_call_cpu_seconds_total{kind="peer_store"} "#,
        r#"ogv_call_seconds_bucket{le="+Inf",kind="peer_store"} "#,
    ] {
        let value = metrics.lines().find_map(|line| line.strip_prefix(series)?.parse::<f64>().ok());
        assert!(value > Some(0.0), "{series} has counted nothing in {metrics}");
    }
    let log = fs::read_to_string(cluster.nodes[0].dir.with_file_name("node.log")).unwrap();
    let first: Value = serde_json::from_str(log.lines().next().unwrap()).unwrap();
    assert_eq!(first["level"], "INFO");
}

#[test]
fn each_alert_fires_for_its_fault_and_only_then() {
    let rules = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.test.yml");
    let ran =
        Command::new("promtool").args(["test", "rules", rules]).output().expect("promtool is installed");
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&[ran.stdout, ran.stderr].concat()));
}

#[test]
fn the_demo_runs_to_its_end_and_leaves_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let shown = Ogv::new(dir.path()).with("TMPDIR", dir.path().display()).ok(&["demo"]);
    for words in
        ["landed 300 edits", "limit = 9   held", "agent-1   limit = 9", "north-1 is killed", "replay"]
    {
        assert!(shown.contains(words), "{words:?} is not in {shown}");
    }
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}
