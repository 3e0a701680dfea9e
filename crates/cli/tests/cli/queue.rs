//! `ogv queue` and `ogv test`, and branches in a backup.

use std::process::Stdio;

use ogv_client::{Change, Home, Options};
use ogv_core::{Entry, Mode};
use serde_json::Value;

use crate::harness::{Cluster, Ogv, eventually};

/// Each branch adds a script to `src`, and the test runs them all.
const TEST: [&str; 6] = ["--as", "unit", "--", "sh", "-ec", "for each in src/*; do . $each; done"];

struct Scene {
    cluster: Cluster,
    author: Ogv,
    queue: Ogv,
}

impl Scene {
    fn new() -> Self {
        let cluster = Cluster::single();
        let (author, queue) = (
            cluster.ogv.with("OGV_KEY", cluster.ogv.dir.join("author.key").display()),
            cluster.agent("queue"),
        );
        cluster.ogv.ok(&["key", "new", "author.key", "--name", "author", "--agent", "--branches-only"]);
        cluster.ogv.ok(&["protect", "src", "--test", "unit", "--tester", "queue"]);
        Self { cluster, author, queue }
    }

    /// A branch that adds one file.
    fn write(&self, name: &str, path: &str, text: &str) {
        let variable = |name| self.author.variable(name).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (home, key) =
                (Home(variable("OGV_HOME").into()), ogv_client::read_key(variable("OGV_KEY").as_ref()));
            let client = home.connect(variable("OGV_URL"), key.unwrap(), Options::default()).await.unwrap();
            client.start_branch(name, None, "").await.unwrap();
            let (branch, entry) =
                (client.on_branch(name).unwrap(), Entry { path: path.into(), mode: Mode::File });
            let plan = branch.plan(vec![Change::Create(entry, format!("{text}\n").into())]).await.unwrap();
            branch.land(plan, "").await.unwrap();
        });
    }

    fn offer(&self, name: &str, script: &str) {
        self.write(name, &format!("src/{name}"), script);
        self.cluster.ogv.ok(&["approve", name]);
    }

    fn run(&self, options: &[&str]) -> Value {
        self.queue.json(&[&["queue", "--once"], options, &TEST].concat())
    }

    fn files(&self) -> String {
        Vec::from_iter(self.cluster.ogv.ok(&["ls", "src"]).lines().map(|line| line.replace("src/", "")))
            .join(" ")
    }
}

fn names(list: &Value) -> String {
    Vec::from_iter(list.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap())).join(" ")
}

#[test]
fn it_merges_all_but_the_branches_that_fail_alone_or_together() {
    for jobs in ["1", "3"] {
        let scene = Scene::new();
        // A test that found what an earlier one has left, or has changed, would fail.
        scene.offer("a", "mkdir taken; trap \"echo false > src/a\" EXIT");
        scene.offer("b", "true");
        scene.offer("bad", "echo It is broken; false");
        scene.offer("c", r#"test -z "$OGV_KEY$OGV_URL""#);
        scene.offer("clash", "mkdir taken");
        scene.offer("d", "true");
        scene.write("twin", "src/d", "true");
        scene.cluster.ogv.ok(&["approve", "twin"]);
        scene.write("unread", "src/unread", "true");

        let report = scene.run(&["--jobs", jobs]);
        assert_eq!(
            [names(&report["merged"]), names(&report["failed"]), scene.files()],
            ["a b c d", "bad clash", "a b c d"]
        );
        assert_eq!(report["failed"][0]["message"], "exit status: 1\n\nIt is broken");
        assert_eq!(names(&report["waiting"]), "bad clash twin");
        assert!(scene.cluster.ogv.ok(&["blame", "src/d"]).contains("author"));
        assert_eq!(names(&scene.run(&[])["failed"]), "");
        scene.cluster.ogv.ok(&["approve", "bad"]);
        assert_eq!(names(&scene.run(&[])["failed"]), "bad");
    }
}

#[test]
fn a_test_that_hangs_is_killed_or_cannot_start_fails_and_stops_nothing_else() {
    let scene = Scene::new();
    // An empty main fails the test by itself.
    scene.offer("base", "true");
    scene.run(&[]);
    scene.offer("hangs", "sleep 1000 & sleep 1000");
    assert_eq!(scene.run(&["--time-limit", "3"])["failed"][0]["message"], "it was killed after 3s");
    scene.offer("killed", "kill -KILL 0");
    scene.offer("leaves", "sleep 1000 &");
    let report = scene.run(&[]);
    assert_eq!([names(&report["merged"]), names(&report["failed"])], ["leaves", "killed"]);
    scene.offer("sound", "true");
    let report = scene.queue.json(&["queue", "--once", "--as", "unit", "--", "./missing"]);
    assert!(report["failed"][0]["message"].as_str().unwrap().contains("could not be started"));
}

#[test]
fn a_queue_that_is_killed_takes_its_test_along_and_two_at_once_merge_nothing_twice() {
    let scene = Scene::new();
    ["a", "b", "c"].iter().for_each(|name| scene.offer(name, "true"));
    let note = scene.queue.dir.join("notes/note");
    let allowed = format!("--allow-write={}", scene.queue.dir.join("notes").display());
    let hang = format!("echo /proc/$$/cwd $PWD > {0}.new; mv {0}.new {0}; exec sleep 1000", note.display());
    let mut first = scene
        .queue
        .command(&["queue", "--as", "unit", &allowed, "--", "sh", "-c", &hang])
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let traces = eventually("the test runs", || std::fs::read_to_string(&note).ok());
    first.kill().and(first.wait()).unwrap();
    eventually("the test and its tree are gone", || {
        traces.split_whitespace().all(|it| std::fs::metadata(it).is_err()).then_some(())
    });

    let reports = std::thread::scope(|scope| {
        [(); 2].map(|()| scope.spawn(|| scene.run(&[]))).map(|it| it.join().unwrap())
    });
    assert_eq!(reports.iter().map(|it| it["merged"].as_array().unwrap().len()).sum::<usize>(), 3);
    assert_eq!(scene.files(), "a b c");
}

#[test]
fn a_branch_is_submitted_once_a_tester_has_seen_it_pass() {
    let scene = Scene::new();
    scene.offer("fix", "echo Ran");
    let (admin, test) = (&scene.cluster.ogv, [&["test", "fix"][..], &TEST].concat());
    assert_eq!(scene.queue.run(&["test", "fix", "--as", "unit", "--", "false"]).code, Some(1));
    scene.author.ok(&test);
    assert!(admin.run(&["submit", "fix"]).stderr.contains("has failed the test \"unit\""));
    assert!(
        scene.author.run(&[&["queue"][..], &TEST].concat()).stderr.contains("takes no tests from \"author\"")
    );
    assert_eq!(scene.queue.run(&test).stderr, "Ran\n");
    assert!(scene.author.run(&["submit", "fix"]).stderr.contains("may only work on branches"));
    admin.ok(&["submit", "fix"]);
}

#[test]
fn a_backup_keeps_branches_reviews_and_rules_and_an_import_does_not_get_round_those() {
    let scene = Scene::new();
    scene.offer("merged", "true");
    scene.run(&[]);
    scene.offer("open", "true");
    scene.queue.ok(&[&["test", "open"][..], &TEST].concat());
    let (first, bundle) = (&scene.cluster.ogv, scene.cluster.ogv.dir.join("bundle").display().to_string());
    first.ok(&["bundle", "export", &bundle]);
    let cluster = scene.cluster.another(&["--nodes", "3", "--round-trips", "0", "--restore", &bundle]);
    let restored = &cluster.ogv;
    for question in [&["branch"][..], &["branch", "open"], &["branch", "merged"], &["protect"], &["digest"]] {
        let [was, is] =
            [first, restored].map(|ogv| ogv.json(question)).map(|mut it| (it["token"].take(), it).1);
        assert_eq!(was, is);
    }
    restored.ok(&["clone", &cluster.nodes[0].url, "copy"]);
    restored.write("copy/src/direct", "true\n");
    assert!(restored.cd("copy").run(&["land", "-m", "Direct"]).stderr.contains("is protected"));
    restored.ok(&["submit", "open"]);
    restored.ok(&["verify"]);

    restored.ok(&["bundle", "export", &bundle]);
    assert_eq!(first.json(&["replay", &bundle])["attribution"], restored.json(&["digest"])["attribution"]);
    assert!(first.run(&["bundle", "import", &bundle]).stderr.contains("--override-rules"));
    assert_eq!(scene.files(), "merged");
    first.ok(&["bundle", "import", &bundle, "--override-rules"]);
    assert_eq!([scene.files(), names(&first.json(&["branch"])["branches"])], ["merged open", ""]);
}
