//! Working copies and the everyday commands, on a running cluster.

mod branching;
mod branching_at_random;
mod breakages;
mod deciding;
mod faults;
mod files;
mod guarding;
mod guidance;
mod ignoring;
mod keeping;
mod landing;
mod merging;
mod reading;
mod searching;
mod syncing;
mod tutorial;
mod whole;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::harness::{Cluster, Ogv};

/// A repository of `files`, and working copies of it that belong to the agents `ann` and `bob`.
fn story(files: &[(&str, &str)]) -> (Cluster, Ogv, Ogv) {
    story_on(Cluster::single(), files)
}

fn story_on(cluster: Cluster, files: &[(&str, &str)]) -> (Cluster, Ogv, Ogv) {
    for (path, words) in files {
        cluster.ogv.write(&format!("base/{path}"), lines(words));
    }
    if !files.is_empty() {
        cluster.ogv.ok(&["import", "base", "--ignored"]);
    }
    let [ann, bob] = ["ann", "bob"].map(|name| copy(&cluster, name));
    (cluster, ann, bob)
}

fn copy(cluster: &Cluster, name: &str) -> Ogv {
    let agent = cluster.agent(name);
    agent.ok(&["clone", &cluster.nodes[0].url, name]);
    agent.cd(name)
}

/// A line for each word.
fn lines(words: &str) -> String {
    words.split_whitespace().map(|word| format!("{word}\n")).collect()
}

fn strings(list: &Value, field: &str) -> Vec<String> {
    list.as_array().unwrap().iter().map(|item| item[field].as_str().unwrap().into()).collect()
}

impl Ogv {
    fn put(&self, path: &str, words: &str) -> &Self {
        self.write(path, lines(words));
        self
    }

    /// Returns the conflicts that it met.
    #[track_caller]
    fn land(&self) -> Vec<String> {
        serde_json::from_value(self.json(&["land", "-m", "Change"])["conflicts"].take()).unwrap()
    }

    /// A file in the repository, as words. Those not from the import have `@` and their author.
    #[track_caller]
    fn credited(&self, path: &str) -> String {
        let blame = &self.json(&["blame", path])["lines"];
        let word = |(text, author): (String, String)| match &*author {
            "ann" | "bob" => format!("{}@{author}", text.trim_end()),
            _ => text.trim_end().into(),
        };
        Vec::from_iter(strings(blame, "text").into_iter().zip(strings(blame, "author")).map(word)).join(" ")
    }

    #[track_caller]
    fn open_conflicts(&self) -> Vec<Value> {
        serde_json::from_value(self.json(&["conflicts"])["conflicts"].take()).unwrap()
    }

    #[track_caller]
    fn changes(&self) -> Vec<String> {
        let changes = &self.json(&["status"])["changes"];
        let each = strings(changes, "change").into_iter().zip(strings(changes, "path"));
        each.map(|(change, path)| format!("{change} {path}")).collect()
    }

    #[track_caller]
    fn assert_clean(&self) {
        assert_eq!(self.changes(), [""; 0]);
    }

    fn at(&self, path: &str) -> PathBuf {
        self.dir.join(path)
    }
}

/// Each file's kind and bytes, and each link's target.
fn snapshot(root: &Path) -> BTreeMap<PathBuf, (&'static str, Vec<u8>)> {
    let (mut found, mut directories) = (BTreeMap::new(), vec![root.to_owned()]);
    while let Some(directory) = directories.pop() {
        for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
            let (name, about) =
                (path.strip_prefix(root).unwrap().to_owned(), path.symlink_metadata().unwrap());
            if about.is_symlink() {
                found.insert(name, ("link", path.read_link().unwrap().as_os_str().as_bytes().into()));
            } else if about.is_file() {
                let kind = if about.permissions().mode() & 0o100 == 0 { "file" } else { "executable" };
                found.insert(name, (kind, fs::read(path).unwrap()));
            } else if about.is_dir() && !path.ends_with(".ogv") {
                directories.push(path);
            }
        }
    }
    found
}

fn make_executable(path: PathBuf) {
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

/// For what no command would send. The client is the admin's, and has seen everything.
fn with_client(cluster: &Cluster, work: impl AsyncFnOnce(ogv_client::Client)) {
    let home = ogv_client::Home(cluster.ogv.at("home"));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            home.connect(&cluster.nodes[0].url, home.key().unwrap(), Default::default()).await.unwrap();
        client.latest().await.unwrap();
        work(client).await;
    });
}
